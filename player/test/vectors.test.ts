// The vectors are shared with internal/ladder/vectors_test.go, which describes their fields.
import assert from "node:assert/strict";
import { test } from "node:test";
import ladderVectors from "../../internal/ladder/testdata/ladder.json";
import pacerVectors from "../../internal/ladder/testdata/pacer.json";
import { Ladder, type Rendition } from "../src/ladder.js";
import { DEFAULT_MIN_DELAY, Pacer } from "../src/pacer.js";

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
  rendition: number;
}

function applyStep(ladder: Ladder, now: number, step: LadderStep): unknown {
  const transfer = { byteCount: step.bytes ?? 0, duration: step.duration ?? 0 };
  const methods: Record<string, () => unknown> = {
    renditions: () => ladder.setRenditions(now, step.renditions ?? []),
    transfer: () => ladder.observeTransfer(now, transfer),
    audio: () => ladder.observeAudio(transfer),
    backlog: () => ladder.observeBacklog(now, step.lag ?? 0, transfer),
    start_probe: () => ladder.startProbe(now),
    probe: () => ladder.observeProbe(now, transfer),
  };
  return (methods[step.do] ?? assert.fail(`unknown step ${step.do}`))();
}

for (const vector of ladderVectors) {
  test(`ladder: ${vector.name}`, () => {
    const ladder = new Ladder(vector.initial_bandwidth);
    for (const step of vector.steps as LadderStep[]) {
      const results = Array.from({ length: step.repeat ?? 1 }, (_, repetition) =>
        applyStep(ladder, step.at + 200 * repetition, step),
      );
      assert.equal(results.at(-1), step.result, `result of ${step.do} at ${step.at}`);
      if ("constrained" in step) assert.equal(ladder.isConstrained(step.at), step.constrained, `constraint at ${step.at}`);
      assert.equal(ladder.rendition, step.rendition, `rendition after ${step.do} at ${step.at}`);
    }
  });
}

for (const vector of pacerVectors) {
  test(`pacer: ${vector.name}`, () => {
    const pacer = new Pacer(DEFAULT_MIN_DELAY);
    for (const step of vector.steps) {
      pacer.keepsReserve = "reserve" in step;
      if ("age" in step) pacer.observeArrival(step.at, step.age);
      else assert.equal(pacer.updateRate(step.delay), step.rate);
      assert.equal(pacer.target, step.target);
    }
  });
}
