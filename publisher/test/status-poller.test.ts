import assert from "node:assert/strict";
import { test } from "node:test";
import { StatusPoller } from "../page/status-poller";

test("a broadcast gets the events of its own show, and none of the previous one", async (context) => {
  const responses: [originUrl: string | undefined, state: string, sequences: number[]][] = [
    ["ws://a", "ended", [1, 2]],
    ["ws://a", "live", [3]],
    ["ws://a", "ended", [4]],
    [undefined, "ended", [4, 5]],
    ["ws://a", "ended", [5]],
    ["ws://a", "live", [6]],
  ];
  context.mock.method(globalThis, "setTimeout", setImmediate);
  context.mock.method(globalThis, "fetch", async () => {
    const [, state, sequences = []] = responses[0] ?? [];
    return Response.json({ state, socket_urls: [], events: sequences.map((sequence) => ({ sequence })) });
  });
  const [poller, shown] = [new StatusPoller("ws://a", { channel: "ch0", streamKey: "key" }), [] as number[]];
  const running = poller.run(
    () => responses[0]?.[0],
    () => {
      shown.push(...(poller.status?.events ?? []).map(({ sequence }) => sequence));
      if (responses.shift() && responses.length === 0) throw new Error("no more responses");
    },
  );
  await assert.rejects(running, /no more responses/);
  assert.deepEqual(shown, [3, 4, 6]);
});
