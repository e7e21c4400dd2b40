import assert from "node:assert/strict";
import { test } from "node:test";
import { BLOCK_DURATION, BLOCK_SAMPLES, SAMPLE_RATE } from "../src/media-clock";
import { BlockAssembler } from "../src/microphone";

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
