// The vectors are shared with internal/playback/ladder/vectors_test.go, which describes their fields.
import assert from "node:assert/strict";
import { test } from "node:test";
import ladderVectors from "../../internal/playback/ladder/testdata/ladder.json";
import pacerVectors from "../../internal/playback/ladder/testdata/pacer.json";
import pathVectors from "../../internal/playback/ladder/testdata/path.json";
import plannerVectors from "../../internal/playback/ladder/testdata/planner.json";
import { Ladder, type Rendition } from "../src/ladder.js";
import { Pacer } from "../src/pacer.js";
import { PathMonitor } from "../src/path.js";
import { Planner, type Transition } from "../src/planner.js";

interface LadderStep {
  at: number;
  do: string;
  renditions?: Rendition[];
  bytes?: number;
  duration?: number;
  lag?: number;
  repeat?: number;
  result?: boolean;
  constrained?: boolean;
  delegated?: boolean;
  audio_lag?: number;
  reserve?: number;
  highest?: number;
  rendition: number;
}

type PacerStep = Partial<
  Record<"at" | "age" | "repeat" | "reserve" | "delay" | "rate" | "overdue" | "announced" | "target", number>
>;

interface PlannerStep {
  do: Transition | "late" | "interim" | "predecessor";
  speed: number;
  successor_speed?: number;
  next?: number;
  late_count?: number;
  from?: number;
  result: boolean;
}

function applyStep(ladder: Ladder, now: number, step: LadderStep): unknown {
  const transfer = { byteCount: step.bytes ?? 0, duration: step.duration ?? 0 };
  const methods: Record<string, () => unknown> = {
    renditions: () => ladder.setRenditions(now, step.renditions ?? []),
    transfer: () => ladder.observeTransfer(now, transfer),
    audio: () => ladder.observeAudio(transfer),
    backlog: () => ladder.observeBacklog(now, step.lag ?? 0, transfer),
    follow: () => ladder.follow(now, step.rendition),
    session: () => {
      ladder.observeSession(transfer);
      return ladder.isMeasured;
    },
    round_trips: () => ladder.observeRoundTrips(transfer.duration, step.lag ?? 0),
    start_playout: () => ladder.startPlayout(),
    start_probe: () => ladder.startProbe(now),
    probe: () => ladder.observeProbe(now, transfer),
  };
  return (methods[step.do] ?? assert.fail(`unknown step ${step.do}`))();
}

type PathStep = Record<"at" | "audio_end" | "bytes", number> &
  Partial<Record<"status" | "throughput", number> & Record<"behind" | "excludes_video", boolean>>;

for (const vector of pathVectors) {
  test(`path: ${vector.name}`, () => {
    const monitor = new PathMonitor();
    const { bitrate = 0, has_heartbeats: hasHeartbeats = false, catch_up_time: catchUpTime = 0 } = vector;
    for (const step of vector.steps as PathStep[]) {
      monitor.observeStatus(step.status ?? 0);
      const sample = { audioEnd: step.audio_end, byteCount: step.bytes, bitrate, hasHeartbeats, catchUpTime };
      const actual = [monitor.observe(step.at, sample), monitor.isBehind, monitor.excludesVideo];
      assert.deepEqual(actual, [step.throughput, step.behind ?? false, step.excludes_video ?? false], `at ${step.at}`);
    }
  });
}

for (const vector of ladderVectors) {
  test(`ladder: ${vector.name}`, () => {
    const ladder = new Ladder(vector.initial_bandwidth ?? 0, vector.max_bitrate);
    ladder.edgeAdapts = vector.edge_adapts ?? false;
    ladder.observeRoundTrips(1000, 1000);
    for (const step of vector.steps as LadderStep[]) {
      ladder.audioLag = step.audio_lag ?? 0;
      const results = Array.from({ length: step.repeat ?? 1 }, (_, repetition) =>
        applyStep(ladder, step.at + 200 * repetition, step),
      );
      assert.equal(results.at(-1) ?? false, step.result ?? false, `result of ${step.do} at ${step.at}`);
      if ("constrained" in step) assert.equal(ladder.isConstrained(step.at), step.constrained, `constraint at ${step.at}`);
      if ("delegated" in step) assert.equal(ladder.isDelegated(step.at), step.delegated, `delegation at ${step.at}`);
      if ("highest" in step) assert.equal(ladder.highest, step.highest, `highest rendition at ${step.at}`);
      if ("reserve" in step) assert.equal(ladder.findReserve(step.at), step.reserve, `reserve at ${step.at}`);
      assert.equal(ladder.rendition, step.rendition, `rendition after ${step.do} at ${step.at}`);
    }
  });
}

for (const vector of pacerVectors) {
  test(`pacer: ${vector.name}`, () => {
    const pacer = new Pacer(vector.min_delay ?? 0, vector.tolerance ?? 15);
    pacer.isImmediate = vector.immediate ?? false;
    pacer.budget = vector.budget ?? 0;
    for (const step of vector.steps as PacerStep[]) {
      if ("restart" in step) pacer.restart();
      pacer.reserve = step.reserve ?? 0;
      if (step.age) {
        for (let repetition = 0; repetition < (step.repeat ?? 1); repetition++) {
          const now = (step.at ?? 0) + 400 * repetition;
          if (step.announced) pacer.observeAnnouncement(now, step.announced);
          pacer.observeArrival(now, step.age);
        }
      } else assert.equal(pacer.updateRate(step.delay ?? 0), step.rate);
      if (step.overdue) assert.equal(pacer.overdueAge, step.overdue);
      assert.equal(pacer.target, step.target);
    }
  });
}

for (const { name, position, steps } of plannerVectors) {
  test(`planner: ${name}`, () => {
    const { keyframe_interval, has_started, round_trip } = position;
    const planner = new Planner({
      ...position,
      keyframeInterval: keyframe_interval,
      hasStarted: has_started,
      roundTrip: round_trip,
    });
    for (const step of steps as PlannerStep[]) {
      const [speed, next] = [step.speed || Infinity, step.next ?? 0];
      if (step.do === "late") assert.equal(planner.keepsLateStream(next, speed, step.late_count ?? 0), step.result);
      else if (step.do === "interim") assert.equal(planner.needsInterimRendition(speed, step.successor_speed ?? 0), step.result);
      else if (step.do === "predecessor")
        assert.equal(planner.keepsPredecessor(next, speed, step.successor_speed ?? 0), step.result);
      else assert.deepEqual(planner.findStart(step.do, speed), [step.from, step.result]);
    }
  });
}
