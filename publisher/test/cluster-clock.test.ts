import assert from "node:assert/strict";
import { test } from "node:test";
import { ClusterClock } from "../src/cluster-clock";

// A starting node holds the first ping until it knows cluster time.
test("the session of a host with a backlog ignores a held ping", () => {
  const [start, sentAt, delay] = [1_800_000_000_000_000, 16_000, 10];
  for (let holdDuration = 0; holdDuration < 1000; holdDuration += 50) {
    const clock = new ClusterClock();
    const receivedAt = sentAt + holdDuration + 2 * delay;
    clock.addSample(sentAt, receivedAt, start + 1000 * (receivedAt - delay));
    if (!clock.isSettled) clock.addSample(receivedAt, receivedAt + 2 * delay, start + 1000 * (receivedAt + delay));
    assert.deepEqual([clock.start, clock.isSettled], [start, true], `the ping was held for ${holdDuration} ms`);
  }
});

test("the session of a host that connects at once ignores a held ping", () => {
  const clock = new ClusterClock();
  clock.addSample(100, 500, 1_490_000);
  assert.equal(clock.isSettled, false);
  clock.addSample(500, 520, 1_510_000);
  assert.deepEqual([clock.start, clock.isSettled], [1_000_000, true]);
});
