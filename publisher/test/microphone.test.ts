import assert from "node:assert/strict";
import { test } from "node:test";
import { BLOCK_DURATION, BLOCK_SAMPLES, SAMPLE_RATE } from "../src/media-clock";
import { BlockAssembler, StallDetector } from "../src/microphone";

for (const [sampleRate, tolerance] of [
  [48000, 1e-7],
  [44100, 1e-3],
  [16000, 2e-3],
  [96000, 1e-7],
] as const) {
  test(`a tone at ${sampleRate} Hz keeps its shape and its time`, () => {
    const getTone = (seconds: number) => Math.sin(2 * Math.PI * 997 * seconds);
    let blockCount = 0;
    const assembler = new BlockAssembler((samples, endTime) => {
      const errors = samples.map((sample, index) =>
        Math.abs(sample - getTone((blockCount * BLOCK_SAMPLES + index) / SAMPLE_RATE)),
      );
      // The first samples are interpolated from the silence before the tone.
      assert.ok(blockCount === 0 || Math.max(...errors) < tolerance, `error ${Math.max(...errors)} in block ${blockCount}`);
      assert.ok(Math.abs(endTime - ++blockCount * BLOCK_DURATION) < 0.1);
    });
    for (let [start, size] = [0, 1]; start < 2 * sampleRate; [start, size] = [start + size, 1 + ((size * 31) % 997)]) {
      const samples = Float32Array.from({ length: size }, (_, index) => getTone((start + index) / sampleRate));
      assembler.addSamples(samples, sampleRate, (1000 * (start + size)) / sampleRate);
    }
    assert.ok(blockCount >= 93);
  });
}

/** Returns the stalls in 1,000 blocks of a context that renders every callbackInterval, and getDelay late. */
function countStalls(callbackInterval: number, getDelay: (time: number) => number): number {
  const detector = new StallDetector();
  return Array.from({ length: 1000 }, (_, index) => {
    const renderedAt = Math.ceil(((index + 1) * BLOCK_DURATION) / callbackInterval) * callbackInterval;
    return detector.addBlock(renderedAt + getDelay(renderedAt));
  }).filter(Boolean).length;
}

test("only time that a context has not caught up is a stall", () => {
  for (const callbackInterval of [2.7, 10, 21, 42, 85]) {
    const delays = [
      () => 0,
      (time: number) => (time > 5000 ? Math.max(5200 - time, 0) : 0),
      (time: number) => (time > 5000 ? 100 : 0),
    ];
    const counts = delays.map((getDelay) => countStalls(callbackInterval, getDelay));
    assert.deepEqual(counts, [0, 0, 1], `callbacks every ${callbackInterval} ms`);
  }
});

test("short stalls add up", () => {
  const getDelay = (time: number) => 11 * Math.floor(time / 5000);
  assert.equal(countStalls(2.7, getDelay), 1);
});
