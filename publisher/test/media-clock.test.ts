import assert from "node:assert/strict";
import { test } from "node:test";
import { BLOCK_DURATION, DeviceClock, MediaClock } from "../src/media-clock";

/** Returns the largest distance of a block's time from its true one after the first second, and the positions. */
function runDevice(getEndTime: (index: number) => number, blockCount: number): { maxError: number; positions: number[] } {
  const [clock, positions] = [new MediaClock(), [] as number[]];
  let maxError = 0;
  for (let index = 0; index < blockCount; index++) {
    // The device delivers two blocks at once.
    const position = clock.placeBlock(Math.max(getEndTime(index), Math.min(getEndTime(index | 1), getEndTime(index) + 30)));
    if (position === undefined) continue;
    positions.push(position);
    const error = Math.abs(clock.toLocalTime((position + 1) * BLOCK_DURATION) - getEndTime(index));
    if (index > blockCount / 2) maxError = Math.max(maxError, error);
  }
  return { maxError, positions };
}

for (const rate of [1, 0.997, 1.003]) {
  test(`an hour of a device at ${rate} times real time has no gap and keeps its capture times`, () => {
    const { maxError, positions } = runDevice((index) => 5000 + index * BLOCK_DURATION * rate, 170_000);
    assert.ok(maxError < 3, `error ${maxError} ms`);
    assert.ok(positions.length >= 170_000 - 1);
    assert.equal(positions.at(-1), positions.length - 1);
  });
}

for (const step of [-110, -50, 40, 130, 900, 60_000]) {
  test(`capture times are right again after a step of ${step} ms`, () => {
    const { maxError, positions } = runDevice((index) => 5000 + index * BLOCK_DURATION + (index >= 100 ? step : 0), 500);
    assert.ok(maxError < 3, `error ${maxError} ms`);
    assert.ok(positions.every((position, index) => Number.isInteger(position) && position > (positions[index - 1] ?? -1)));
  });
}

test("a picture that is read late keeps its capture time", () => {
  const clock = new DeviceClock();
  const times = [0, 0, 80, 47, 14, 0].map((delay, index) => clock.toLocalTime(9e6 + 33 * index, 1000 + 33 * index + delay));
  assert.deepEqual(times, [1000, 1033, 1066, 1099, 1132, 1165]);
});
