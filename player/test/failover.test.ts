// The vectors are shared with internal/playback/failover/vectors_test.go, which describes their fields.
import assert from "node:assert/strict";
import { test } from "node:test";
import hedgerVectors from "../../internal/playback/failover/testdata/hedger.json";
import joinerVectors from "../../internal/playback/failover/testdata/joiner.json";
import { type Attempt, Hedger, Joiner, type Lead, type Reception, replacesServingEdge } from "../src/failover.js";
import { Router, type RouterHost, type StreamTracks } from "../src/router.js";
import type { Stream } from "../src/stream.js";

interface HedgerStep {
  at: number;
  do: string;
  reception?: object;
  target?: string;
  lead?: object;
  replaces?: boolean;
  isolated?: boolean;
  lateness?: number;
  read?: number;
}

/** Returns fields with their snake_case keys in camelCase. */
function convertKeys<Result>(fields: object = {}): Result {
  const convertKey = (key: string) => key.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase());
  return Object.fromEntries(Object.entries(fields).map(([key, value]) => [convertKey(key), value])) as Result;
}

function applyStep(hedger: Hedger, step: HedgerStep): void {
  const methods: Record<string, () => void> = {
    select: () => {
      assert.equal(hedger.selectTarget(step.at, convertKeys<Reception>(step.reception)), step.target, `target at ${step.at}`);
      if (step.target) hedger.observeHedge(step.at);
    },
    answer: () => hedger.observeAnswer(step.at, step.isolated ?? false),
    audio: () => hedger.observeAudio(step.at),
    reconnect: () => hedger.observeReconnect(step.at),
    pause: () => hedger.observePause(step.at, step.lateness ?? 0, step.read ?? 0),
    lead: () => assert.equal(replacesServingEdge(convertKeys<Lead>(step.lead)), step.replaces, JSON.stringify(step.lead)),
  };
  (methods[step.do] ?? assert.fail(`unknown step ${step.do}`))();
}

for (const { name, spread, steps } of hedgerVectors) {
  test(`hedger: ${name}`, () => {
    const hedger = new Hedger(spread);
    for (const step of steps) applyStep(hedger, step);
  });
}

for (const { name, spread, edge_urls, steps } of joinerVectors) {
  test(`joiner: ${name}`, () => {
    const joiner = new Joiner(edge_urls, spread);
    for (const [index, { url, attempt, delay, accepted }] of steps.entries()) {
      assert.equal(joiner.edgeUrl, url, `edge of step ${index}`);
      assert.equal(joiner.observe(convertKeys<Attempt>(attempt)), delay, `delay after step ${index}`);
      assert.equal(attempt.outcome === "live" && joiner.edgeUrl === url, accepted, `result of step ${index}`);
    }
  });
}

test("a retired rendition that still plays stays open until a distant keyframe of its successor", () => {
  const edge = { url: "http://a", site: "a" };
  const host = {
    audio: { nextIndex: 0, timelyEnd: 0, timelyTime: 0, buffered: 0 },
    video: { nextIndex: 1, track: 3, time: 0, selectInterimTrack: () => 0 },
    hasHeartbeats: true,
    readTime: 0,
    roundTrip: 0,
    hasLiveChunks: false,
    ladder: { isConstrained: () => false },
    path: { isBehind: false },
    cancelBackgroundRequests: () => {},
    openStream: (roleTime: number, _: unknown, tracks: StreamTracks) =>
      ({ ...tracks, edge, roleTime, nextVideo: 0, meter: { readTime: 0 }, controller: new AbortController() }) as Stream,
  };
  const router = new Router(host, edge, []);
  const requireVideo = (now: number, video: number): number[] => {
    router.reconcile(now, [{ hasAudio: false, video, maxVideo: 0 }]);
    return router.streams.map((stream) => stream.video);
  };
  requireVideo(0, 3);
  requireVideo(0, 4);
  host.video.time = 8000;
  assert.deepEqual(requireVideo(8000, 4), [3, 4]);
  // Heartbeats and slates are no video.
  for (const { meter } of router.streams) meter.readTime = 14_000;
  assert.deepEqual(requireVideo(14_000, 4), [4]);
});

for (const [lagParts, expectedUrl] of [
  [0, "http://a"],
  [2, "http://b"],
] as const) {
  test(`a late edge that trails a late hedge by ${lagParts} parts and 20 ms leaves the viewer at ${expectedUrl}`, () => {
    const createStream = (url: string, role: Stream["role"]) =>
      ({
        edge: { url },
        role,
        hasAudio: true,
        nextAudio: 0,
        meter: { readTime: 0 },
        controller: new AbortController(),
      }) as Stream;
    const [serving, hedge] = [createStream("http://a", "active"), createStream("http://b", "hedge")];
    const host = { audio: { nextIndex: 0 }, hasHeartbeats: true };
    const router = new Router(host as RouterHost, serving.edge, [hedge.edge]);
    router.streams = [serving, hedge];
    for (let index = 2; index < 12; index++) {
      hedge.nextAudio = index + 1;
      router.observeAudio(200 * index, hedge, true, true);
      host.audio.nextIndex = index + 1;
      [serving.nextAudio, serving.meter.readTime] = [index + 1 - lagParts, 200 * index + 20];
      router.observeAudio(200 * index + 20, serving, false, true);
    }
    assert.equal(router.edge.url, expectedUrl);
  });
}
