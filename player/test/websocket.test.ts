import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Player } from "../src/player.js";
import { sleep } from "../src/session.js";
import { installBrowser } from "./mock-browser.js";
import { MockEdges } from "./mock-edge.js";
import { MockPush } from "./mock-push.js";

/** What a new WebSocket does: open after that many ms, or have only an error event. */
type Handshake = number | "blocked";

let originCount = 0;

/** Plays from one HTTPS edge. Each test has its own origin, since failures are remembered for the page. */
function startPlayer(context: TestContext, handshake: Handshake, roundTrip = 25) {
  const { element, advanceTime } = installBrowser(context);
  const edgeUrl = `https://west-1:${++originCount}`;
  const edges = Object.assign(new MockEdges(), { push: new MockPush(), videoBitrates: [2000, 1000], roundTrip });
  const network = { handshake, attemptCount: 0, videoRequests: [] as { isWebSocket: boolean; signal: AbortSignal }[] };
  const request = async (url: string, signal: AbortSignal, isWebSocket: boolean) => {
    if (!url.includes(`:${originCount}/`)) throw new TypeError("network error");
    if (/tracks=[^&]*v\d/.test(url)) network.videoRequests.push({ isWebSocket, signal });
    return edges.handleRequest(new URL(url.replace(`:${originCount}/`, "/")), signal);
  };
  context.mock.method(globalThis, "fetch", (url: string, { signal, method }: Request) =>
    method === "HEAD" ? sleep(roundTrip).then(() => new Response()) : request(url, signal, false),
  );
  const createElement = () => {
    const controller = new AbortController();
    class MockWebSocket {
      readonly OPEN = 1;
      readyState = 0;
      onopen = () => {};
      onerror = () => {};
      onmessage = (_: { data: Uint8Array }) => {};

      constructor(readonly url: string) {
        network.attemptCount++;
        if (network.handshake === "blocked") setTimeout(() => this.onerror(), 1);
        else setTimeout(() => controller.signal.aborted || this.open(), network.handshake);
      }

      open(): void {
        this.readyState = this.OPEN;
        this.onopen();
        if (this.url.includes("?")) this.receive(this.url).catch(() => {});
      }

      send(query: string): void {
        this.receive(`${this.url}?${query}`).catch(() => {});
      }

      async receive(url: string): Promise<void> {
        const reader = (await request(url, controller.signal, true)).body?.getReader();
        for (let result = await reader?.read(); result?.value; result = await reader?.read())
          this.onmessage({ data: result.value });
      }
    }
    return { contentWindow: { WebSocket: MockWebSocket }, remove: () => controller.abort() };
  };
  Object.assign(globalThis, { document: { createElement, head: { append() {} } } });
  context.after(() => Reflect.deleteProperty(globalThis, "document"));
  const player = new Player(element, { edgeUrls: [edgeUrl], protocol: "push" });
  player.load("show");
  const listOpenVideo = () => network.videoRequests.filter(({ signal }) => !signal.aborted).map(({ isWebSocket }) => isWebSocket);
  return { player, network, advanceTime, listOpenVideo };
}

for (const handshake of ["blocked", 1800, 4500, 1e9] as const)
  test(`video plays if the handshake of a WebSocket is ${handshake}, and returns to one that opens`, async (context) => {
    const { player, network, advanceTime, listOpenVideo } = startPlayer(context, handshake);
    await advanceTime(3000);
    assert.equal(player.status.rung, "v0");
    assert.deepEqual(listOpenVideo(), [false]);
    network.handshake = 75;
    await advanceTime(15_000);
    assert.equal(player.status.rung, "v0");
    assert.deepEqual(listOpenVideo(), [true]);
  });

test("a distant viewer keeps a WebSocket that is only as slow as its path", async (context) => {
  const { network, advanceTime, listOpenVideo } = startPlayer(context, 1950, 400);
  await advanceTime(1000);
  network.handshake = 800;
  await advanceTime(7000);
  assert.deepEqual(listOpenVideo(), [true]);
  assert.ok(network.videoRequests.every(({ isWebSocket }) => isWebSocket));
});

test("a distant viewer leaves WebSockets that never open", async (context) => {
  const { player, advanceTime } = startPlayer(context, 1e9, 400);
  await advanceTime(8000);
  assert.match(player.status.rung, /^v/);
});

test("blocked WebSockets are tried ever more rarely, and do not interrupt the video", async (context) => {
  const { network, advanceTime } = startPlayer(context, "blocked");
  await advanceTime(60_000);
  assert.ok(network.attemptCount <= 6, `${network.attemptCount} attempts`);
  assert.equal(network.videoRequests.length, 1);
});
