import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { ClusterClock } from "../src/clock.js";
import { encodeFiller, encodeFragment, FILLER_INIT, readSamples, readTiming } from "../src/fmp4.js";
import { Playout } from "../src/playout.js";
import { type Bytes, TRACK_AUDIO, TRACK_ENTRIES, TRACK_VIDEO_0, VIDEO_TIMESCALE } from "../src/protocol.js";
import type { TrackBuffer } from "../src/track-buffer.js";
import { VideoQueue, type VideoSpan } from "../src/video-queue.js";
import { installBrowser } from "./mock-browser.js";

/** A sample with one NAL unit, of type 1. */
const NON_IDR_SLICE = Uint8Array.of(0, 0, 0, 1, 1);
const IDR_SLICE = Uint8Array.of(0, 0, 0, 1, 5);
const NOT_SYNC = 0x10000;

/** Returns the span with the index ordinal, among spans of duration ms. */
function createPart(track: number, ordinal: number, keyframe: boolean, duration = 200): VideoSpan {
  const [start, end, index] = [duration * ordinal, duration * (ordinal + 1), Math.floor((duration * ordinal) / 200)];
  const filler = readSamples(encodeFiller(start, end));
  const data = encodeFragment(
    filler.start,
    filler.samples.map((sample) => (keyframe ? sample : { ...sample, flags: NOT_SYNC })),
  );
  return { ...readTiming(data, VIDEO_TIMESCALE), track, index, ordinal, keyframe, init: FILLER_INIT, data };
}

/** Runs body with whole parts, and with chunks of 50 ms. */
function testEachForm(name: string, body: (context: TestContext, spanDuration: number) => Promise<void>): void {
  test(`${name}, with parts`, (context) => body(context, 200));
  test(`${name}, with chunks`, (context) => body(context, 50));
}

function startPlayout(context: TestContext, spanDuration: number, age = 400) {
  const { element, advanceTime } = installBrowser(context);
  const [clock, joinTime] = [new ClusterClock(), performance.now()];
  clock.observeServerTime(joinTime, age);
  const onError = assert.ifError;
  const playout = new Playout({ element, clock, minDelay: 720, audioCodec: "mp4a.40.2", hasVideo: true, onError });
  playout.attach(joinTime);
  playout.isLive = true;
  let index = 0;
  /** Lets partCount parts pass, and delivers those of tracks. Only part 0 has a video keyframe. */
  const deliverParts = async (partCount: number, ...tracks: number[]) => {
    for (const end = index + (partCount * 200) / spanDuration; index < end; index++) {
      const audio = { ...createPart(TRACK_AUDIO, index, true, spanDuration), captureTime: spanDuration * index, hold: false };
      if (tracks.includes(TRACK_AUDIO)) playout.addAudio(performance.now(), audio);
      if (tracks.includes(TRACK_VIDEO_0)) playout.addVideo(createPart(TRACK_VIDEO_0, index, index === 0, spanDuration), false);
      playout.update(performance.now());
      await advanceTime(spanDuration);
    }
  };
  return { element, playout, deliverParts };
}

testEachForm("audio without video resumes after a hole", async (context, spanDuration) => {
  const { element, playout, deliverParts } = startPlayout(context, spanDuration);
  await deliverParts(10, TRACK_AUDIO);
  Object.assign(element, { bufferedEnd: 2, readyState: 2 }).dispatchEvent(new Event("waiting"));
  await deliverParts(15);
  await deliverParts(3, TRACK_AUDIO);
  assert.ok(playout.position >= 5000, `position ${playout.position}`);
});

testEachForm("a join without buffered video starts at its audio", async (context, spanDuration) => {
  const { element, playout, deliverParts } = startPlayout(context, spanDuration);
  Object.assign(element, { bufferedEnd: 0, readyState: 1 });
  await deliverParts(25);
  await deliverParts(5, TRACK_AUDIO);
  assert.ok(playout.position >= 5000, `position ${playout.position}`);
});

testEachForm("video that blocks a skip is replaced by filler", async (context, spanDuration) => {
  const { element, playout, deliverParts } = startPlayout(context, spanDuration);
  await deliverParts(10, TRACK_AUDIO, TRACK_VIDEO_0);
  Object.assign(element, { seeking: true, readyState: 1 });
  await deliverParts(10, TRACK_AUDIO, TRACK_VIDEO_0);
  assert.equal(playout.videoTrack, TRACK_ENTRIES);
});

testEachForm("trimming keeps the keyframe of the playing video", async (context, spanDuration) => {
  const { element, deliverParts } = startPlayout(context, spanDuration);
  await deliverParts(200, TRACK_AUDIO, TRACK_VIDEO_0);
  assert.ok(element.source.audio.removedEnd > 0);
  assert.equal(element.source.video.removedEnd, 0);
});

testEachForm("a source that opens late gets only recent parts", async (context, spanDuration) => {
  const { element, deliverParts } = startPlayout(context, spanDuration);
  element.isHidden = true;
  await deliverParts(300, TRACK_AUDIO, TRACK_VIDEO_0);
  element.isHidden = false;
  await deliverParts(2, TRACK_AUDIO, TRACK_VIDEO_0);
  for (const { appended } of [element.source.audio, element.source.video])
    assert.ok(appended.length > 0 && appended.length < 4000 / spanDuration, `${appended.length} appends`);
});

testEachForm(
  "an open GOP loses its leading frames only if the previous part is missing, and follows no filler",
  async (context, spanDuration) => {
    const { element, playout, deliverParts } = startPlayout(context, spanDuration);
    for (const index of [0, 1]) {
      const samples = [18_000, 0, 0].map((offset) => ({ duration: 6000, flags: 0, offset, data: NON_IDR_SLICE }));
      const part = { ...createPart(TRACK_VIDEO_0, index, true), data: encodeFragment(18_000 * index, samples) };
      playout.addVideo({ ...part, start: part.start + 67 * index }, false);
    }
    await deliverParts(2, TRACK_AUDIO);
    const fragments = element.source.video.appended.slice(1).map((data) => readSamples(data as Bytes));
    assert.deepEqual(
      fragments.map(({ start, samples }) => ({ start, offsets: samples.map(({ offset }) => offset) })),
      [
        { start: 12_000, offsets: [6000] },
        { start: 18_000, offsets: [18_000, 0, 0] },
      ],
    );
  },
);

testEachForm("audio that the browser evicts before it has played is appended again", async (context, spanDuration) => {
  const { element, playout, deliverParts } = startPlayout(context, spanDuration);
  await deliverParts(10, TRACK_AUDIO, TRACK_VIDEO_0);
  const { audio, video } = element.source;
  const [audioCount, videoCount] = [audio.appended.length, video.appended.length];
  assert.ok(playout.position < 1800, `position ${playout.position}`);
  audio.evictFrom(1.8);
  for (let count = 0; count < 2; count++) playout.update(performance.now());
  const createData = (_: unknown, offset: number) =>
    createPart(TRACK_AUDIO, 1800 / spanDuration + offset, true, spanDuration).data;
  assert.deepEqual(audio.appended.slice(audioCount), Array.from({ length: 200 / spanDuration }, createData));
  assert.equal(video.appended.length, videoCount);
});

testEachForm("video that the browser evicts continues by decoding forward from its keyframe", async (context, spanDuration) => {
  const { element, playout, deliverParts } = startPlayout(context, spanDuration);
  await deliverParts(10, TRACK_AUDIO, TRACK_VIDEO_0);
  const { video } = element.source;
  video.evictFrom(1);
  playout.update(performance.now());
  assert.equal(playout.videoTrack, TRACK_ENTRIES);
  await deliverParts(1, TRACK_AUDIO, TRACK_VIDEO_0);
  const countSamples = (data?: Uint8Array) => readSamples(data as Bytes).samples.length;
  assert.equal(
    countSamples(video.appended.at(-1 - 200 / spanDuration)),
    (2000 / spanDuration) * countSamples(video.appended.at(-1)),
  );
  await deliverParts(5, TRACK_AUDIO, TRACK_VIDEO_0);
  assert.equal(playout.videoTrack, TRACK_VIDEO_0);
});

test("an open GOP loses its leading frames if a seek to it has preceded its arrival", () => {
  const appended: Bytes[] = [];
  const queue = new VideoQueue({ append: (_: unknown, fragment: Bytes) => appended.push(fragment) } as unknown as TrackBuffer);
  queue.add(createPart(TRACK_VIDEO_0, 0, true), false);
  queue.appendSpans(0, false);
  queue.prepareSeek(450);
  const samples = [18_000, 0, 0].map((offset) => ({ duration: 6000, flags: 0, offset, data: NON_IDR_SLICE }));
  queue.add({ ...createPart(TRACK_VIDEO_0, 1, true), data: encodeFragment(18_000, samples) }, false);
  queue.appendSpans(450, false);
  assert.equal(readSamples(appended.at(-1) as Bytes).samples.length, 1);
});

testEachForm("the seek after a stall does not return to a picture before the one on screen", async (context, spanDuration) => {
  const { element, playout, deliverParts } = startPlayout(context, spanDuration);
  await deliverParts(10, TRACK_AUDIO, TRACK_VIDEO_0);
  const stallPosition = playout.position;
  Object.assign(element, { readyState: 2 }).dispatchEvent(new Event("waiting"));
  await deliverParts(1, TRACK_AUDIO, TRACK_VIDEO_0);
  const skipped = playout.position - stallPosition;
  assert.ok(playout.isPlaying && skipped > 1000 / 60 && skipped < 50, `skipped ${skipped} ms`);
});

test("no frame from a keyframe on is presented before a frame that precedes that keyframe", () => {
  const appended: Bytes[] = [];
  const queue = new VideoQueue({ append: (_: unknown, fragment: Bytes) => appended.push(fragment) } as unknown as TrackBuffer);
  // A B-pyramid in decoding order, as the presentation index of each frame. Each frame lasts 40 ms.
  const addFrame = (presentationIndex: number, ordinal: number) => {
    const offset = 3600 * (presentationIndex + 2 - ordinal);
    const data = encodeFragment(3600 * ordinal, [{ duration: 3600, flags: ordinal ? NOT_SYNC : 0, offset, data: IDR_SLICE }]);
    const timing = readTiming(data, VIDEO_TIMESCALE);
    const [start, end] = [timing.start + 80, timing.end + 80];
    queue.add({ ...timing, start, end, track: TRACK_VIDEO_0, index: 0, ordinal, init: FILLER_INIT, data }, false);
    queue.appendSpans(0, true);
  };
  for (const [ordinal, presentationIndex] of [0, 4, 2, 1, 3, 8, 6, 5, 7].entries()) {
    addFrame(presentationIndex, ordinal);
    if (ordinal === 1) queue.appendFiller(190, 0);
  }
  const frames = appended.flatMap((fragment) => {
    const { frames, keyframe } = readTiming(fragment, VIDEO_TIMESCALE);
    return frames.map(({ presentationTime }, index) => ({ presentationTime, isKeyframe: keyframe && index === 0 }));
  });
  const times = frames.map(({ presentationTime }) => presentationTime);
  assert.equal(frames.filter(({ isKeyframe }) => isKeyframe).length, 4);
  for (const [index, { isKeyframe }] of frames.entries())
    if (isKeyframe) assert.ok(Math.max(...times.slice(0, index)) < Math.min(...times.slice(index)), `${index} in ${times}`);
  assert.deepEqual(times.slice(-4), [400, 320, 280, 360]);
});

for (const age of [1900, 2800, 5500])
  testEachForm(`audio that is always ${age} ms old plays, and resumes at once after a stall`, async (context, spanDuration) => {
    const { element, playout, deliverParts } = startPlayout(context, spanDuration, age);
    playout.pacer.observeArrival(performance.now(), age + 200);
    await deliverParts(9, TRACK_AUDIO, TRACK_VIDEO_0);
    assert.ok(!playout.isPlaying, "old audio may be the head of a backlog");
    await deliverParts(4, TRACK_AUDIO, TRACK_VIDEO_0);
    assert.ok(playout.isPlaying);
    Object.assign(element, { readyState: 2 }).dispatchEvent(new Event("waiting"));
    await deliverParts(2, TRACK_AUDIO, TRACK_VIDEO_0);
    assert.ok(playout.isPlaying);
  });
