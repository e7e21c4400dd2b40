import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { closeDecodeGap, encodeFragment, FILLER_INIT, readTiming } from "../src/fmp4.js";
import { Player, type PlayerOptions } from "../src/player.js";
import { TRACK_AUDIO, TRACK_VIDEO_0, VIDEO_TIMESCALE } from "../src/protocol.js";
import { trimAudio } from "../src/span.js";
import type { Stream } from "../src/stream.js";
import { VideoCursor } from "../src/video-cursor.js";
import { installBrowser } from "./mock-browser.js";
import { MockEdges } from "./mock-edge.js";
import { CHUNK_AGE, FRAME_DURATION, listFrames, MockPush } from "./mock-push.js";

/** Plays a show with two renditions at the site west-1 for 6 s. */
async function startPlayer(
  context: TestContext,
  protocol: PlayerOptions["protocol"],
  push = new MockPush(),
  isBehindProxy = false,
) {
  const { element, advanceTime } = installBrowser(context);
  const edges = Object.assign(new MockEdges(), { push, videoBitrates: [2000, 1000], isBehindProxy });
  context.mock.method(globalThis, "fetch", (url: string, { signal }: Request) => edges.handleRequest(new URL(url), signal));
  const player = new Player(element, { edgeUrls: ["http://west-1"], protocol, minDelay: 1 });
  player.load("show");
  await advanceTime(6000);
  /** Asserts that each SourceBuffer got every frame once, up to the age maxAge. */
  const assertCompleteFrames = (maxAge: number, kinds: ("audio" | "video")[] = ["audio", "video"]) => {
    for (const kind of kinds) {
      const numbers = listFrames(element.source[kind].appended).map(({ number }) => number);
      const [first = 0, last = 0] = [numbers[0], numbers.at(-1)];
      assert.deepEqual(
        numbers,
        numbers.map((_, offset) => first + offset),
        kind,
      );
      assert.ok(first * FRAME_DURATION <= 10_000, `${kind} starts with frame ${first}`);
      assert.ok(performance.now() - last * FRAME_DURATION <= maxAge, `${kind} ends with frame ${last}`);
    }
  };
  return { player, element, edges, push, advanceTime, assertCompleteFrames };
}

const MAX_CHUNK_AGE = CHUNK_AGE + 2 * FRAME_DURATION;

for (const protocol of ["push", "push-single"] as const) {
  test(`${protocol} appends each chunk on arrival`, async (context) => {
    const { player, assertCompleteFrames } = await startPlayer(context, protocol);
    assertCompleteFrames(MAX_CHUNK_AGE);
    assert.equal(player.status.rung, "v0");
  });

  for (const videoLag of [150, 300, 500]) {
    for (const phase of [0, 70, 140]) {
      test(`${protocol} waits ${3000 + phase} ms for a show and plays video that lags by ${videoLag} ms`, async (context) => {
        const { element, advanceTime } = installBrowser(context);
        const push = Object.assign(new MockPush(), { videoLag });
        const edges = Object.assign(new MockEdges(), { push, videoBitrates: [2000, 1000], isLive: false });
        context.mock.method(globalThis, "fetch", (url: string, { signal }: Request) => edges.handleRequest(new URL(url), signal));
        const player = new Player(element, { edgeUrls: ["http://west-1"], protocol });
        player.load("show");
        await advanceTime(3000 + phase);
        edges.isLive = true;
        await advanceTime(6000);
        const numbers = listFrames(element.source.video.appended).map(({ number }) => number);
        const firstAudio = listFrames(element.source.audio.appended)[0]?.number ?? 0;
        assert.ok((numbers[0] ?? Infinity) - firstAudio < 1000 / FRAME_DURATION, `video starts with frame ${numbers[0]}`);
        assert.deepEqual(
          numbers,
          numbers.map((_, offset) => (numbers[0] ?? 0) + offset),
        );
        assert.ok(numbers.length * FRAME_DURATION > 4000, `${numbers.length} pictures`);
      });
    }
  }

  test(`${protocol} continues at its next frame after a move and after a silent failure`, async (context) => {
    const { player, edges, push, advanceTime, assertCompleteFrames } = await startPlayer(context, protocol);
    push.moves.set("west-1", "http://west-2");
    await advanceTime(1075);
    assert.equal(player.status.edgeUrl, "http://west-2");
    const queries = edges.requests.filter(({ host, pathname }) => host === "west-2" && pathname.endsWith("/push")).join();
    for (const name of ["audio_after", "video_after"]) assert.match(queries, new RegExp(`${name}=7\\.39\\d\\.15\\d{6}&`));
    assertCompleteFrames(MAX_CHUNK_AGE);
    push.moves.clear();
    push.silentSites.add("west-2");
    await advanceTime(3000);
    assert.notEqual(player.status.edgeUrl, "http://west-2");
    assertCompleteFrames(MAX_CHUNK_AGE, ["audio"]);
    assert.equal(player.status.rung, "v0");
  });

  for (const phase of [0, 50, 100, 150]) {
    test(`${protocol} omits the frames of whole parts that chunks delivered, at phase ${phase} ms`, async (context) => {
      const { player, push, advanceTime, assertCompleteFrames } = await startPlayer(context, protocol);
      push.sitesWithoutChunks.add("west-2");
      await advanceTime(phase);
      push.moves.set("west-1", "http://west-2");
      await advanceTime(8000);
      assertCompleteFrames(500);
      push.moves.clear();
      push.moves.set("west-2", "http://west-3");
      await advanceTime(2000);
      assert.equal(player.status.edgeUrl, "http://west-3");
      assertCompleteFrames(MAX_CHUNK_AGE);
    });
  }

  test(`${protocol} changes its rendition between two chunks`, async (context) => {
    const { element, push, advanceTime, assertCompleteFrames } = await startPlayer(context, protocol);
    push.available &= ~(1 << TRACK_VIDEO_0);
    await advanceTime(3000);
    assert.equal(listFrames(element.source.video.appended).at(-1)?.track, TRACK_VIDEO_0 + 1);
    assertCompleteFrames(MAX_CHUNK_AGE);
  });
}

test("an edge that adapts changes the rendition within one response", async (context) => {
  const adapting = Object.assign(new MockPush(), { selectedTrack: TRACK_VIDEO_0 });
  const { player, element, edges, push, advanceTime, assertCompleteFrames } = await startPlayer(context, "auto", adapting);
  await advanceTime(500);
  push.selectedTrack = TRACK_VIDEO_0 + 1;
  await advanceTime(300);
  assert.equal(listFrames(element.source.video.appended).at(-1)?.track, TRACK_VIDEO_0 + 1);
  assertCompleteFrames(MAX_CHUNK_AGE);
  for (const [track, rung] of [
    [TRACK_AUDIO, "audio-only"],
    [TRACK_VIDEO_0 + 1, "v1"],
    [TRACK_VIDEO_0, "v0"],
  ] as const) {
    push.selectedTrack = track;
    await advanceTime(2100);
    assert.equal(player.status.rung, rung);
  }
  assertCompleteFrames(MAX_CHUNK_AGE, ["audio"]);
  assert.equal(edges.requests.length, 2);
});

test("audio has a response of its own behind a proxy, although the edge adapts", async (context) => {
  const adapting = Object.assign(new MockPush(), { selectedTrack: TRACK_VIDEO_0 });
  const { edges, assertCompleteFrames } = await startPlayer(context, "auto", adapting, true);
  assert.deepEqual(
    edges.requests.map(({ searchParams }) => searchParams.get("tracks")),
    [null, "v0", "audio"],
  );
  assertCompleteFrames(MAX_CHUNK_AGE);
});

test("the player selects the rendition after a move to an edge that does not adapt", async (context) => {
  const adapting = Object.assign(new MockPush(), { selectedTrack: TRACK_VIDEO_0 });
  const { player, push, advanceTime, assertCompleteFrames } = await startPlayer(context, "auto", adapting);
  push.selectedTrack = 0;
  push.moves.set("west-1", "http://west-2");
  await advanceTime(1000);
  push.available &= ~(1 << TRACK_VIDEO_0);
  await advanceTime(3000);
  assert.equal(player.status.rung, "v1");
  assertCompleteFrames(MAX_CHUNK_AGE);
});

test("video returns after a move, on audio-only, to an edge that does not adapt", async (context) => {
  const adapting = Object.assign(new MockPush(), { selectedTrack: TRACK_VIDEO_0 });
  const { player, push, advanceTime } = await startPlayer(context, "auto", adapting);
  push.selectedTrack = TRACK_AUDIO;
  await advanceTime(1000);
  push.selectedTrack = 0;
  push.moves.set("west-1", "http://west-2");
  await advanceTime(10_000);
  assert.match(player.status.rung, /^v/);
});

test("a preload is attempted again after a failure", async (context) => {
  const { player, edges, advanceTime } = await startPlayer(context, "auto");
  edges.rejections.set("west-1", 503);
  player.preload("a");
  await advanceTime(100);
  edges.rejections.clear();
  player.preload("a");
  await advanceTime(100);
  assert.equal(countRequests(edges, "a/push"), 1);
});

function countRequests(edges: MockEdges, path: string): number {
  return edges.requests.filter(({ pathname }) => pathname === `/live/${path}`).length;
}

test("a preloaded channel starts without a request, on its lowest rendition, and then steps up", async (context) => {
  const { player, edges, advanceTime } = await startPlayer(context, "auto");
  player.preload("next");
  await advanceTime(5000);
  assert.deepEqual([countRequests(edges, "next/session"), countRequests(edges, "next/push")], [1, 1]);
  edges.roundTrip = 200;
  player.load("next");
  await advanceTime(50);
  assert.deepEqual([player.status.state, player.status.rung], ["playing", "v1"]);
  await advanceTime(3000);
  assert.deepEqual([player.status.rung, countRequests(edges, "next/session")], ["v0", 1]);
});

test("preloads end after their timeout, at a third channel, at a stop and on audio-only", async (context) => {
  const { player, push, advanceTime } = await startPlayer(context, "push-single");
  const listOpenChannels = () => push.responses.filter(({ signal }) => !signal.aborted).map(({ channel }) => channel);
  for (const channel of ["show", "a", "b", "c"]) player.preload(channel);
  await advanceTime(20_000);
  assert.deepEqual(listOpenChannels(), ["show", "b", "c"]);
  player.preload("b");
  await advanceTime(15_000);
  assert.deepEqual(listOpenChannels(), ["show", "b"]);
  player.stop();
  assert.deepEqual(listOpenChannels(), []);
  player.load("show");
  player.preload("a");
  await advanceTime(2000);
  push.available = 1 << TRACK_AUDIO;
  await advanceTime(6000);
  assert.deepEqual(listOpenChannels(), ["show"]);
});

test("load joins anew after a preload that failed or had another token", async (context) => {
  const { player, edges, advanceTime } = await startPlayer(context, "auto");
  edges.rejections.set("west-1", 401);
  player.preload("a");
  await advanceTime(100);
  edges.rejections.clear();
  player.preload("b", "expired");
  for (const channel of ["a", "b"]) {
    await advanceTime(1000);
    player.load(channel);
    await advanceTime(2000);
    assert.equal(player.status.state, "playing");
  }
  assert.deepEqual([countRequests(edges, "a/session"), countRequests(edges, "b/session")], [2, 1]);
});

function encodeFrames(start: number, frameCount: number) {
  const sample = { duration: 1800, flags: 0, offset: 900, data: Uint8Array.of(1) };
  return encodeFragment(start * 90, Array(frameCount).fill(sample));
}

test("a frame that is later than predicted continues the decode times and keeps its presentation time", () => {
  const { frames, end } = readTiming(closeDecodeGap(encodeFrames(0, 1), encodeFrames(100, 2)), VIDEO_TIMESCALE);
  assert.deepEqual(frames, [
    { decodeTime: 20, presentationTime: 110 },
    { decodeTime: 120, presentationTime: 130 },
  ]);
  assert.equal(end, 140);
  const early = encodeFrames(15, 1);
  assert.equal(closeDecodeGap(encodeFrames(0, 1), early), early);
});

test("audio keeps the frames that lie mostly after a position", () => {
  const data = encodeFrames(100, 3);
  const span = {
    ...readTiming(data, VIDEO_TIMESCALE),
    track: TRACK_AUDIO,
    index: 0,
    init: FILLER_INIT,
    data,
    captureTime: 5000,
    hold: false,
  };
  const captureTimes = [0, 100, 109, 111, 140, 151, 160].map((position) => trimAudio(span, position)?.captureTime);
  assert.deepEqual(captureTimes, [5000, 5000, 5000, 5020, 5040, undefined, undefined]);
});

test("a new session's keyframe is kept although it is decoded before the last chunk", () => {
  const [cursor, stream] = [
    new VideoCursor(0),
    { video: TRACK_VIDEO_0, videoDecodeTime: -Infinity, hasVideoGap: false } as Stream,
  ];
  const advance = (start: number, startsTrack: boolean) => {
    const data = encodeFrames(start, 10);
    return cursor.advance(
      stream,
      { ...readTiming(data, VIDEO_TIMESCALE), track: TRACK_VIDEO_0, index: 0, init: FILLER_INIT, data },
      startsTrack,
    );
  };
  const [first, second] = [advance(0, true), advance(95, false)];
  assert.equal(second?.frames.length, 10);
  assert.equal(second?.ordinal, (first?.ordinal ?? 0) + 2);
});

test("a new session's keyframe is kept after a reconnect, and a second copy of known frames is not", () => {
  const advanceAfterReconnect = (start: number) => {
    const cursor = new VideoCursor(0);
    const advance = (spanStart: number, startsTrack: boolean) => {
      const [stream, data] = [{ video: TRACK_VIDEO_0, videoDecodeTime: -Infinity } as Stream, encodeFrames(spanStart, 10)];
      const span = { ...readTiming(data, VIDEO_TIMESCALE), track: TRACK_VIDEO_0, index: 0, init: FILLER_INIT, data };
      return cursor.advance(stream, span, startsTrack);
    };
    advance(0, true);
    return advance(start, false);
  };
  assert.equal(advanceAfterReconnect(95)?.frames.length, 10);
  assert.equal(advanceAfterReconnect(0), undefined);
});

test("the session decides whether an overlapping keyframe of another response is new", () => {
  const advanceAfterReconnect = (start: number, frameCount: number, session: number) => {
    const cursor = new VideoCursor(0);
    const advance = (data: Uint8Array<ArrayBuffer>, spanSession: number, startsTrack: boolean) => {
      const stream = { video: TRACK_VIDEO_0, videoDecodeTime: -Infinity } as Stream;
      const span = { ...readTiming(data, VIDEO_TIMESCALE), track: TRACK_VIDEO_0, index: 0, init: FILLER_INIT, data };
      return cursor.advance(stream, { ...span, session: spanSession }, startsTrack);
    };
    advance(encodeFrames(0, 10), 7, true);
    return advance(encodeFrames(start, frameCount), session, false)?.frames.length ?? 0;
  };
  assert.equal(advanceAfterReconnect(100, 10, 8), 10, "a new session on the frame times of the previous one");
  assert.equal(advanceAfterReconnect(95, 1, 8), 1, "a new session's chunk that ends before the last frame");
  assert.equal(advanceAfterReconnect(100, 10, 7), 5, "a second copy");
  assert.equal(advanceAfterReconnect(95, 10, 6), 0, "the previous session, from a slower edge");
});
