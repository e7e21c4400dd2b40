import assert from "node:assert/strict";
import { test } from "node:test";
import { ClusterClock } from "../src/clock.js";
import {
  createFillerInit,
  encodeFiller,
  encodePreroll,
  FILLER_INIT,
  readDisplaySize,
  readSamples,
  readTimescale,
  readTiming,
} from "../src/fmp4.js";
import { parsePlaylist } from "../src/hls-reader.js";
import { type Bytes, PushDecoder, VIDEO_TIMESCALE } from "../src/protocol.js";

function encodeVarint(value: number): number[] {
  return value < 128 ? [value] : [(value % 128) + 128, ...encodeVarint(Math.floor(value / 128))];
}

function encodeMessage(type: number, ...body: number[]): number[] {
  return [type, ...encodeVarint(body.length), ...body];
}

test("the push decoder gives the same messages for every chunk size, and skips unknown types", () => {
  const [index, data] = [2 ** 32 + 7, new Uint8Array(300).fill(9)];
  const body = new Uint8Array([
    ...encodeMessage(1, ...encodeVarint(1_800_000_000_000_000), 50, 1, 0b1010),
    ...encodeMessage(99, 1, 2, 3),
    ...encodeMessage(98),
    ...encodeMessage(4, 3, ...encodeVarint(index), ...data),
    ...encodeMessage(5, 3, 2, 10, 12),
    ...encodeMessage(7, 1),
  ]);
  for (let size = 1; size <= body.length; size++) {
    let partCount = 0;
    const decoder = new PushDecoder(() => partCount++);
    const chunks = Array.from({ length: Math.ceil(body.length / size) }, (_, chunk) =>
      body.subarray(chunk * size, (chunk + 1) * size),
    );
    assert.deepEqual(
      chunks.flatMap((chunk) => [...decoder.decode(chunk)]),
      [
        { type: "status", serverTime: 1_800_000_000_000, degraded: true, available: 0b1010, isolated: false, delayIncrease: 0 },
        { type: "part", track: 3, index, data },
        { type: "gap", track: 3, cause: 2, from: 10, to: 12 },
        { type: "end", reason: 1 },
      ],
    );
    assert.equal(partCount, 1);
  }
});

test("the push decoder rejects truncated and oversized messages", () => {
  for (const body of [
    encodeMessage(2, 1, 0),
    encodeMessage(6, 5, 65),
    [4, ...encodeVarint(1 << 30)],
    [4, 255, 255, 255, 255, 255],
  ]) {
    assert.throws(() => [...new PushDecoder(() => {}).decode(new Uint8Array(body))], RangeError);
  }
});

test("filler covers its range exactly, after 32 bits of ticks too", () => {
  const start = 14 * 3600 * 1000;
  assert.equal(readTimescale(FILLER_INIT.data), VIDEO_TIMESCALE);
  for (const end of [start + 2, start + 100, start + 130]) {
    const { frames: _frames, ...timing } = readTiming(encodeFiller(start, end), VIDEO_TIMESCALE);
    assert.deepEqual(timing, { start, end, keyframe: true, offset: 0 });
  }
  assert.throws(() => readTiming(encodeFiller(0, 100).slice(0, 60), VIDEO_TIMESCALE), RangeError);
});

test("a preroll keeps its frames, and ends where the next part starts", () => {
  const start = 14 * 3600 * 1000;
  const parts = [encodeFiller(start, start + 130), encodeFiller(start + 130, start + 200)];
  const data = encodePreroll(encodeFiller(start + 100, start + 200), parts, encodeFiller(start + 200, start + 300));
  const listFrames = (part: Bytes) => readSamples(part).samples.map(({ flags, data }) => [flags, ...data]);
  assert.deepEqual(listFrames(data), parts.flatMap(listFrames));
  const timing = readTiming(data, VIDEO_TIMESCALE);
  assert.equal(timing.end, start + 200);
  const lastFrameStart = timing.end - ((readSamples(data).samples.at(-1)?.duration ?? 0) * 1000) / VIDEO_TIMESCALE;
  assert.ok(
    timing.start > start + 166.67 && lastFrameStart < start + 167.66,
    "all frames start within 1 ms of the last one before",
  );
});

test("a playlist gives each part's position and capture time, and its events", () => {
  const { parts, events, nextSequence, ended } = parsePlaylist(`#EXTM3U
#EXT-X-MEDIA-SEQUENCE:20
#EXT-X-MAP:URI="init-000000a0.mp4"
#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:00:01.000Z
#EXT-X-PART:DURATION=0.20000,URI="100.m4s?fallback=slate",INDEPENDENT=YES
#EXTINF:0.20000,
s20.m4s
#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:00:01.200Z
#EXT-X-DATERANGE:ID="a%22b",CLASS="com.livedge.event",START-DATE="1970-01-01T00:00:01.250Z",DURATION=0,X-TYPE="bid",X-DATA="eyJhIjo1fQ==",X-SEQUENCE="4294967297"
#LIVEDGE-NEXT-EVENT-SEQUENCE:4294967298
#EXT-X-PART:DURATION=0.10000,URI="101.m4s"
#EXT-X-PART:DURATION=0.20000,URI="102.m4s"
#EXT-X-ENDLIST
`);
  const initName = "init-000000a0.mp4";
  assert.deepEqual(parts[0], {
    index: 100,
    segment: 20,
    part: 0,
    initName,
    independent: true,
    captureTime: 1000,
    discontinuity: 0,
  });
  assert.deepEqual(parts[2], {
    index: 102,
    segment: 21,
    part: 1,
    initName,
    independent: false,
    captureTime: 1300,
    discontinuity: 0,
  });
  assert.deepEqual(events, [{ sequence: 2 ** 32 + 1, id: 'a"b', type: "bid", programTime: 1250, data: { a: 5 } }]);
  assert.equal(nextSequence, 2 ** 32 + 2);
  assert.ok(ended);
});

test("the clock ignores queueing and follows drift", () => {
  const clock = new ClusterClock();
  clock.observeRoundTrip(40);
  const readServerTime = (now: number) => 1_800_000_000_000 + now * 0.9999;
  for (let now = 0; now < 8 * 3600 * 1000; now += 1000) {
    clock.observeServerTime(now + 20 + (now % 5000) / 10, readServerTime(now));
    assert.ok(Math.abs(clock.measureAge(now, readServerTime(now))) < 7);
  }
});

test("filler declares the display size of the show", () => {
  assert.deepEqual(readDisplaySize(FILLER_INIT.data), { width: 64, height: 36 });
  assert.deepEqual(readDisplaySize(createFillerInit({ width: 720, height: 1280 }).data), { width: 720, height: 1280 });
});
