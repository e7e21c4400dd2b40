import assert from "node:assert/strict";
import { test } from "node:test";
import { ClusterClock } from "../src/clock.js";
import { EventQueue } from "../src/event-queue.js";

test("a repeated event is released once, and a reused ID again", () => {
  const queue = new EventQueue();
  for (const programTime of [1000, 1000, 302_000, 302_000]) queue.add({ id: "lot-1", type: "bid", programTime, data: null });
  const releaseTimes = (until: number): number[] => [...queue.release(until)].map(({ programTime }) => programTime);
  assert.deepEqual([releaseTimes(999), releaseTimes(1000), releaseTimes(Infinity)], [[], [1000], [302_000]]);
});

test("events are released in order of program time", () => {
  const queue = new EventQueue();
  for (const [id, programTime] of Object.entries({ a: 300, b: 100, c: 300, d: 200 }))
    queue.add({ id, type: "", programTime, data: null });
  const releaseIds = (until: number): string => [...queue.release(until)].map(({ id }) => id).join("");
  assert.deepEqual([releaseIds(200), releaseIds(Infinity)], ["bd", "ac"]);
});

test("a hole across generations covers their overlap", async () => {
  const [queue, queries] = [new EventQueue(), [] as string[]];
  for (const position of [
    { index: 50, captureTime: 100_000 },
    { index: 2 ** 32 + 2, captureTime: 99_000 },
  ])
    queue.observeEntries(position, position, false);
  await queue.recover(async (query) => {
    queries.push(query);
    return { events: [] };
  });
  assert.deepEqual(queries, ["from_us=94000000"]);
});

test("a hole across generations ends although every page is full", async () => {
  const [queue, clock] = [new EventQueue(), new ClusterClock()];
  clock.observeServerTime(performance.now(), 110_000);
  const startTime = performance.now();
  for (const position of [
    { index: 50, captureTime: 100_000 },
    { index: 2 ** 32 + 2, captureTime: 109_000 },
  ])
    queue.observeEntries(position, position, false);
  const foundTime = 110_000 + performance.now() - startTime;
  await queue.recover(async () => ({ events: [], next_us: 110_000_000 }), clock);
  assert.ok(queue.isHolding);
  await queue.recover(async () => ({ events: [], next_us: (foundTime + 10_000) * 1000 }), clock);
  assert.ok(!queue.isHolding);
});
