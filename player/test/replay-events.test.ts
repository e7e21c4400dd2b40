import assert from "node:assert/strict";
import { test } from "node:test";
import { RELOAD_INTERVAL, ReplayEvents } from "../watch/replay-events.js";

test("a replay lists no event from before a file that it could not load", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const files = [0, 10_000, 60_000].map((time) => ({ name: String(time), time: new Date(time).toISOString(), count: 1 }));
  const failingNames = new Set(["10000", "60000"]);
  const replay = new ReplayEvents(async (name) => {
    if (failingNames.has(name)) throw new TypeError("Failed to fetch");
    return [{ id: name, type: "bid", time: new Date(Number(name)).toISOString() }];
  });
  const listIds = async (programTime: number) => {
    replay.list(files, programTime);
    await new Promise(setImmediate);
    const { events, isComplete } = replay.list(files, programTime);
    return [events.map(({ id }) => id), isComplete];
  };
  assert.deepEqual(await listIds(1000), [["0"], true]);
  assert.deepEqual(await listIds(61_000), [[], false]);
  failingNames.delete("60000");
  context.mock.timers.tick(RELOAD_INTERVAL);
  assert.deepEqual(await listIds(61_000), [["60000"], false]);
  failingNames.clear();
  context.mock.timers.tick(RELOAD_INTERVAL);
  assert.deepEqual(await listIds(61_000), [["0", "10000", "60000"], true]);
});
