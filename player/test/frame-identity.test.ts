import assert from "node:assert/strict";
import { test } from "node:test";
import { encodeFragment, FILLER_INIT, readTiming } from "../src/fmp4.js";
import { TRACK_VIDEO_0, VIDEO_TIMESCALE } from "../src/protocol.js";
import { type AudioSpan, findKnownAudioEnd } from "../src/span.js";
import type { Stream } from "../src/stream.js";
import { VideoCursor } from "../src/video-cursor.js";

/** Returns the frames of session from first on, each 20 ms long, at the position start. */
function createSpan(start: number, first: number, count: number, session = 7): AudioSpan {
  const data = encodeFragment(start * 90, Array(count).fill({ duration: 1800, flags: 0, offset: 0, data: Uint8Array.of(1) }));
  const numbers = { session, first, end: first + count };
  const timing = readTiming(data, VIDEO_TIMESCALE);
  return { ...timing, track: TRACK_VIDEO_0, index: 0, init: FILLER_INIT, data, session, numbers, captureTime: 0, hold: false };
}

function createStream(): Stream {
  return { video: TRACK_VIDEO_0, videoDecodeTime: -Infinity, hasVideoGap: false } as Stream;
}

test("pictures that a new origin lists again at later positions play once", () => {
  for (let knownCount = 1; knownCount < 30; knownCount++) {
    const [cursor, second] = [new VideoCursor(0), createStream()];
    cursor.advance(createStream(), createSpan(0, 0, knownCount), true);
    const counts = [0, 10, 20].map(
      (first) => cursor.advance(second, createSpan(1000 + 20 * first, first, 10), false)?.frames.length ?? 0,
    );
    assert.equal(knownCount + counts.reduce((sum, count) => sum + count), 30);
  }
});

test("later pictures are kept although an origin of an earlier release gives them known positions", () => {
  const cursor = new VideoCursor(0);
  cursor.advance(createStream(), createSpan(0, 0, 10), true);
  assert.equal(cursor.advance(createStream(), createSpan(100, 200, 10), false)?.frames.length, 10);
});

test("audio that a new origin lists again at later positions is known by its numbers", () => {
  const { numbers, end } = createSpan(0, 0, 14);
  const spans = [createSpan(1000, 0, 10), createSpan(1200, 10, 10), createSpan(1400, 20, 10), createSpan(1000, 0, 10, 8)];
  assert.deepEqual(
    spans.map((span) => findKnownAudioEnd(span, end, numbers)),
    [1200, 1280, end, end],
  );
});
