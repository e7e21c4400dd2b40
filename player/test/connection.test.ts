import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Player, type PlayerOptions } from "../src/player.js";
import { installBrowser } from "./mock-browser.js";
import { findNewestIndex, MockEdges } from "./mock-edge.js";

const EDGE_URL = "https://west-1";

/** Plays from the only reachable edge, which has the page's origin and one connection for each value of credentials. */
async function startPlayer(context: TestContext, protocol: PlayerOptions["protocol"] = "push") {
  const { element, advanceTime } = installBrowser(context);
  const edges = new MockEdges();
  const network = { usedCredentials: "", silentCredentials: "", requiresCredentials: false };
  Object.assign(globalThis, { origin: EDGE_URL });
  context.mock.method(globalThis, "fetch", async (url: string, { signal, credentials, method }: Request) => {
    const waitIfSilent = () => credentials === network.silentCredentials && new Promise(() => {});
    if (!url.startsWith(EDGE_URL)) throw new TypeError("network error");
    if (method !== "HEAD") network.usedCredentials = credentials;
    await waitIfSilent();
    if (network.requiresCredentials && credentials === "omit") return new Response(null, { status: 401 });
    const response = await edges.handleRequest(new URL(url), signal);
    const transform = async (chunk: Uint8Array, controller: TransformStreamDefaultController) => {
      await waitIfSilent();
      controller.enqueue(chunk);
    };
    return new Response(response.body?.pipeThrough(new TransformStream({ transform })), response);
  });
  const player = new Player(element, { edgeUrls: [EDGE_URL], protocol });
  let playedIndex = 0;
  player.on("timedevent", ({ id }) => {
    playedIndex = Number(id);
  });
  const assertLiveAfter = async (duration: number) => {
    await advanceTime(duration);
    assert.equal(player.status.state, "playing");
    assert.ok(playedIndex > findNewestIndex() - 8, `index ${playedIndex} is playing`);
  };
  player.load("show");
  await assertLiveAfter(4000);
  return { player, edges, network, advanceTime, assertLiveAfter };
}

for (const protocol of ["push", "hls"] as const) {
  test(`${protocol} leaves each silent connection within 2 s`, async (context) => {
    const { network, assertLiveAfter } = await startPlayer(context, protocol);
    for (let count = 0; count < 2; count++) {
      network.silentCredentials = network.usedCredentials;
      await assertLiveAfter(2000);
      await assertLiveAfter(5000);
    }
  });
}

test("a stalled show causes one check, and no second connection", async (context) => {
  const { edges, advanceTime } = await startPlayer(context, "hls");
  edges.lastIndexes.set("west-1", findNewestIndex());
  await advanceTime(10_000);
  assert.equal(edges.requests.filter(({ href }) => /session\?from=\d+$/.test(href)).length, 1);
});

test("a proxy that requires credentials gets them", async (context) => {
  const { player, network, advanceTime, assertLiveAfter } = await startPlayer(context);
  Object.assign(network, { silentCredentials: "same-origin", requiresCredentials: true });
  await advanceTime(5000);
  assert.equal(network.usedCredentials, "same-origin");
  network.requiresCredentials = false;
  await assertLiveAfter(5000);
  Object.assign(network, { silentCredentials: "", requiresCredentials: true });
  player.load("other");
  await assertLiveAfter(2000);
});
