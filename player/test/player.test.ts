import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Player, type PlayerOptions } from "../src/player.js";
import { installBrowser } from "./mock-browser.js";
import { findNewestIndex, MockEdges } from "./mock-edge.js";

/** Loads a channel at the site west-1, and lets 4 s pass. states has the states from then on. */
async function startPlayer(
  context: TestContext,
  protocol: PlayerOptions["protocol"] = "hls",
  edges = new MockEdges(),
  scheme = "http",
) {
  const { element, advanceTime } = installBrowser(context);
  context.mock.method(globalThis, "fetch", (url: string, { signal }: Request) => edges.handleRequest(new URL(url), signal));
  const player = new Player(element, { edgeUrls: [`${scheme}://west-1`], protocol });
  const [eventIds, states] = [[] as number[], new Set<string>()];
  player.on("timedevent", ({ id }) => eventIds.push(Number(id)));
  player.load("show", "first");
  await advanceTime(4000);
  for (const name of ["statechange", "progress"] as const) player.on(name, ({ state }) => states.add(state));
  return { player, element, edges, eventIds, states, advanceTime };
}

function assertCompleteEvents(eventIds: number[]): void {
  assert.ok((eventIds.at(-1) ?? 0) > findNewestIndex() - 10, `last event ${eventIds.at(-1)}`);
  assert.deepEqual(
    eventIds,
    eventIds.map((_, index) => (eventIds[0] ?? 0) + index),
  );
}

test("the state is hold while the element does not play its buffered audio", async (context) => {
  const { player, element, advanceTime } = await startPlayer(context);
  Object.assign(element, { seeking: true, readyState: 1 });
  await advanceTime(1000);
  assert.equal(player.status.state, "hold");
  Object.assign(element, { seeking: false, readyState: 4 });
  await advanceTime(100);
  assert.equal(player.status.state, "playing");
});

test("a new token interrupts neither playback nor events", async (context) => {
  const { player, edges, eventIds, states, advanceTime } = await startPlayer(context);
  player.load("show", "second");
  await advanceTime(3000);
  assert.deepEqual([...states], ["playing"]);
  assertCompleteEvents(eventIds);
  assert.ok(edges.requests.slice(-10).every(({ pathname }) => pathname.includes("/token/second/")));
});

test("events continue after a short stop", async (context) => {
  const { player, eventIds, advanceTime } = await startPlayer(context);
  player.stop();
  await advanceTime(2000);
  player.load("show", "first");
  await advanceTime(3000);
  assertCompleteEvents(eventIds);
});

for (const protocol of ["push", "hls"] as const) {
  test(`events continue over ${protocol} after a long outage and a long stop`, async (context) => {
    const { player, edges, eventIds, advanceTime } = await startPlayer(context, protocol);
    edges.isPartitioned = true;
    await advanceTime(15_000);
    edges.isPartitioned = false;
    await advanceTime(5000);
    assertCompleteEvents(eventIds);
    player.stop();
    await advanceTime(70_000);
    player.load("show", "first");
    await advanceTime(5000);
    assertCompleteEvents(eventIds);
  });

  test(`a show that ends during an outage has its last events over ${protocol}`, async (context) => {
    const { edges, eventIds, advanceTime } = await startPlayer(context, protocol);
    Object.assign(edges, { isPartitioned: true, isLive: false, endIndex: findNewestIndex() + 30 });
    await advanceTime(15_000);
    edges.isPartitioned = false;
    await advanceTime(5000);
    const [first = 0] = eventIds;
    assert.deepEqual(
      eventIds,
      Array.from({ length: edges.endIndex - first + 1 }, (_, offset) => first + offset),
    );
  });
}

test("a show that ends during a stop has its last events", async (context) => {
  const { player, edges, eventIds, advanceTime } = await startPlayer(context);
  player.stop();
  Object.assign(edges, { isLive: false, endIndex: findNewestIndex() + 5 });
  await advanceTime(2000);
  player.load("show", "first");
  await advanceTime(2000);
  assert.equal(eventIds.at(-1), edges.endIndex);
  assert.equal(eventIds.length, edges.endIndex - (eventIds[0] ?? 0) + 1);
});

test("events come once if a show only seems to have ended during a stop", async (context) => {
  const { player, edges, eventIds, advanceTime } = await startPlayer(context);
  player.stop();
  await advanceTime(90_000);
  Object.assign(edges, { isLive: false, endIndex: findNewestIndex() });
  player.load("show", "first");
  await advanceTime(10_000);
  Object.assign(edges, { isLive: true, endIndex: Infinity });
  await advanceTime(8000);
  assertCompleteEvents(eventIds);
});

test("a player that waits for a show gets its first events", async (context) => {
  const { edges, eventIds, advanceTime } = await startPlayer(context, "push", Object.assign(new MockEdges(), { isLive: false }));
  const firstIndex = findNewestIndex();
  edges.isLive = true;
  await advanceTime(5000);
  assert.ok(eventIds.includes(firstIndex), `first event ${eventIds[0]}, expected ${firstIndex}`);
  assertCompleteEvents(eventIds);
});

for (const outageDuration of [0, 6000, 20_000]) {
  test(`a player that waits at an ended channel gets the first events despite an outage of ${outageDuration} ms`, async (context) => {
    const closedEdges = new MockEdges();
    closedEdges.rejections.set("west-1", 410);
    const { edges, eventIds, advanceTime } = await startPlayer(context, "push", closedEdges);
    const firstIndex = findNewestIndex();
    edges.rejections.clear();
    edges.isPartitioned = true;
    await advanceTime(outageDuration);
    edges.isPartitioned = false;
    await advanceTime(8000);
    assert.ok(eventIds.includes(firstIndex), `first event ${eventIds[0]}, expected ${firstIndex}`);
    assertCompleteEvents(eventIds);
  });
}

test("push continues from its last entry after a short stop", async (context) => {
  const { player, edges, advanceTime } = await startPlayer(context, "push");
  const nextIndex = findNewestIndex() + 1;
  player.stop();
  await advanceTime(2000);
  player.load("show", "first");
  await advanceTime(200);
  assert.equal(edges.requests.at(-1)?.searchParams.get("from"), String(nextIndex));
});

test("LL-HLS learns the tracks after a discontinuity", async (context) => {
  const { player, edges, advanceTime } = await startPlayer(context);
  edges.discontinuityIndex = findNewestIndex() + 1;
  await advanceTime(1000);
  assert.equal(player.status.bitrate, 128_000);
});

test("auto changes to LL-HLS when push stops after the join", async (context) => {
  const { player, edges, advanceTime } = await startPlayer(context, "auto");
  assert.equal(player.status.protocol, "push");
  edges.isBuffering = true;
  await advanceTime(6000);
  assert.equal(player.status.protocol, "hls");
});

test("a waiting viewer ignores the 404 of an alternate", async (context) => {
  const edges = Object.assign(new MockEdges(), { isLive: false });
  edges.rejections.set("west-2", 404);
  const { player, advanceTime } = await startPlayer(context, "hls", edges);
  edges.isLive = true;
  await advanceTime(6000);
  assert.equal(player.status.state, "playing");
});

test("a waiting viewer is rejected after its first edge is lost", async (context) => {
  const edges = Object.assign(new MockEdges(), { isLive: false });
  edges.rejections.set("west-2", 401);
  const { player, advanceTime } = await startPlayer(context, "hls", edges);
  edges.rejections.set("west-1", 502);
  await advanceTime(5000);
  assert.equal(player.status.state, "offline");
  await advanceTime(10_000);
  assert.equal(player.status.state, "failed");
});

test("the end of a show counts from a hedge", async (context) => {
  const { player, edges, advanceTime } = await startPlayer(context, "push");
  edges.lastIndexes.set("west-1", findNewestIndex());
  Object.assign(edges, { isLive: false, endIndex: findNewestIndex() });
  await advanceTime(1500);
  assert.equal(player.status.state, "offline");
});

test("a 401 is final from the serving edge, but not from a hedge", async (context) => {
  const { player, edges, advanceTime } = await startPlayer(context);
  edges.rejections.set("west-2", 401);
  edges.lastIndexes.set("west-1", findNewestIndex());
  await advanceTime(4000);
  assert.equal(player.status.state, "playing");
  edges.rejections.set(new URL(player.status.edgeUrl ?? "").host, 401);
  await advanceTime(500);
  assert.equal(player.status.state, "failed");
});

test("a viewer leaves a partitioned region within 2 s", async (context) => {
  context.mock.method(Math, "random", () => 0.99);
  const { player, edges, advanceTime } = await startPlayer(context);
  for (const site of ["west-1", "west-2", "west-3", "west-4"]) edges.lastIndexes.set(site, findNewestIndex());
  await advanceTime(2000);
  assert.equal(player.status.edgeUrl, "http://east-1");
});

test("LL-HLS leaves a rendition whose keyframes are late, and returns to it", async (context) => {
  const edges = Object.assign(new MockEdges(), { videoBitrates: [400_000, 200_000] });
  const { player, advanceTime } = await startPlayer(context, "hls", edges);
  assert.equal(player.status.rung, "v0");
  edges.lateRendition = "v0";
  await advanceTime(3500);
  assert.equal(player.status.rung, "v1");
  await advanceTime(41_000);
  edges.lateRendition = "";
  await advanceTime(6000);
  assert.equal(player.status.rung, "v0");
});

test("LL-HLS leaves a rendition whose keyframes always arrive late", async (context) => {
  const edges = Object.assign(new MockEdges(), { videoBitrates: [900_000, 400_000] });
  const { player, advanceTime } = await startPlayer(context, "hls", edges);
  assert.equal(player.status.rung, "v0");
  [edges.hasLargeKeyframes, edges.videoTransferDuration] = [true, 25];
  const rungs = [];
  for (let count = 0; count < 40; count++) {
    await advanceTime(500);
    rungs.push(player.status.rung);
  }
  assert.ok(rungs.includes("v1"), rungs.join());
});

test("LL-HLS learns the bitrates that follow a still picture", async (context) => {
  const edges = Object.assign(new MockEdges(), { videoBitrates: [4000, 2000] });
  const { player, advanceTime } = await startPlayer(context, "hls", edges);
  edges.videoBitrates = [400_000, 200_000];
  const countSessions = () => edges.requests.filter(({ pathname }) => pathname.endsWith("/session")).length;
  const sessionCount = countSessions();
  await advanceTime(2000);
  assert.ok(countSessions() > sessionCount, "no session after the rise");
  const settledCount = countSessions();
  await advanceTime(20_000);
  assert.deepEqual([player.status.rung, countSessions()], ["v0", settledCount]);
});

test("the target delay has a reserve on a slow link, and is normal 5 s after its recovery", async (context) => {
  const edges = Object.assign(new MockEdges(), { videoBitrates: [400_000] });
  const { player, advanceTime } = await startPlayer(context, "hls", edges);
  const { targetDelay = Infinity } = player.status;
  assert.ok(targetDelay < 1000, `target delay ${targetDelay}`);
  edges.videoTransferDuration = 50;
  await advanceTime(5000);
  assert.ok((player.status.targetDelay ?? 0) >= targetDelay + 450, `target delay ${player.status.targetDelay}`);
  edges.videoTransferDuration = 0;
  await advanceTime(5000);
  assert.equal(player.status.targetDelay, targetDelay);
});

test("LL-HLS keeps up with a round trip of three parts", async (context) => {
  const { states, advanceTime } = await startPlayer(context, "hls", Object.assign(new MockEdges(), { roundTrip: 600 }));
  await advanceTime(5000);
  states.clear();
  await advanceTime(15_000);
  assert.deepEqual([...states], ["playing"]);
});

for (const scheme of ["http", "https"]) {
  test(`LL-HLS over ${scheme} keeps up with a round trip that rises to 500 ms`, async (context) => {
    const { edges, states, advanceTime } = await startPlayer(context, "hls", new MockEdges(), scheme);
    for (const site of ["west-2", "west-3", "west-4", "east-1"]) edges.rejections.set(site, 503);
    edges.roundTrip = 500;
    await advanceTime(5000);
    states.clear();
    edges.requests.length = 0;
    await advanceTime(15_000);
    const paths = edges.requests.filter(({ host }) => host === "west-1").map(({ pathname }) => pathname);
    assert.ok(!paths.some((path) => path.endsWith("init.mp4")), "the stream has restarted");
    assert.ok(
      paths.some((path) => path.endsWith(`/${findNewestIndex()}.m4s`)),
      "the stream is behind",
    );
    assert.deepEqual([...states], ["playing"]);
  });
}

test("LL-HLS with TLS leaves video that fills the link once audio is late", async (context) => {
  const edges = Object.assign(new MockEdges(), { videoBitrates: [340_000], videoTransferDuration: 100 });
  const { player, advanceTime } = await startPlayer(context, "hls", edges, "https");
  const hasProbed = () => edges.requests.some(({ href }) => /v0\/\d+\.m4s$/.test(href));
  await advanceTime(3000);
  assert.deepEqual([player.status.rung, hasProbed()], ["v0", false]);
  // Both tracks fall behind together.
  for (; edges.queueDelay < 1000; edges.queueDelay += 25) await advanceTime(200);
  assert.ok(hasProbed());
});

test("LL-HLS requests an initialization section before its parts", async (context) => {
  const { edges } = await startPlayer(context);
  assert.match(edges.requests.find(({ pathname }) => /\.(mp4|m4s)$/.test(pathname))?.pathname ?? "", /init/);
});

test("no other request is open when a connection is reset", async (context) => {
  const edges = Object.assign(new MockEdges(), { videoBitrates: [400_000], reportInterval: 25 });
  const { advanceTime } = await startPlayer(context, "hls", edges, "https");
  edges.videoTransferDuration = 10_000;
  await advanceTime(1500);
  edges.isPartitioned = true;
  for (let count = 0; !edges.requests.some(({ pathname }) => pathname === "/reset"); count++) {
    assert.ok(count < 200, "no reset");
    await advanceTime(25);
  }
  assert.ok(edges.reportSignals.length > 0 && edges.reportSignals.every(({ aborted }) => aborted));
});

test("a connection with TLS is reset once if audio waits behind cancelled video", async (context) => {
  const edges = Object.assign(new MockEdges(), { videoBitrates: [400_000] });
  const { advanceTime } = await startPlayer(context, "hls", edges, "https");
  const countResets = () => edges.requests.filter(({ pathname }) => pathname === "/reset").length;
  edges.videoTransferDuration = 10_000;
  await advanceTime(1500);
  assert.equal(countResets(), 0);
  edges.isPartitioned = true;
  await advanceTime(5000);
  assert.equal(countResets(), 1);
});

test("an unknown channel is joining until it fails, and never offline", async (context) => {
  const { element, advanceTime } = installBrowser(context);
  context.mock.method(globalThis, "fetch", async () => new Response(null, { status: 404 }));
  const player = new Player(element, { edgeUrls: ["http://west-1"] });
  const states = new Set<string>();
  player.on("statechange", ({ state }) => states.add(state));
  player.load("unknown");
  await advanceTime(5000);
  assert.deepEqual([...states], ["joining", "failed"]);
});

test("the status names a silent host as the cause of a hold", async (context) => {
  const { player, edges, advanceTime } = await startPlayer(context, "push");
  const readStatus = () => [player.status.state, player.status.isHostSilent];
  edges.isHostSilent = true;
  await advanceTime(2000);
  assert.deepEqual(readStatus(), ["hold", true]);
  edges.isHostSilent = false;
  await advanceTime(2000);
  assert.deepEqual(readStatus(), ["playing", false]);
});

for (const videoBitrates of [[], [400_000]]) {
  test(`hasVideo describes a show with ${videoBitrates.length} renditions, also on audio-only`, async (context) => {
    const { player } = await startPlayer(context, "hls", Object.assign(new MockEdges(), { videoBitrates, lateRendition: "v0" }));
    assert.deepEqual([player.status.rung, player.status.hasVideo], ["audio-only", videoBitrates.length > 0]);
  });
}

for (const pauseDuration of [3000, 45_000]) {
  test(`play() after a pause() of ${pauseDuration} ms resumes at the live point`, async (context) => {
    const { player, element, advanceTime } = await startPlayer(context);
    element.paused = true;
    await advanceTime(pauseDuration);
    assert.equal(player.status.state, "hold");
    await element.play();
    await advanceTime(1000);
    assert.equal(player.status.state, "playing");
    assert.ok((player.status.delay ?? Infinity) < 1500, `delay ${player.status.delay}`);
  });
}

test("a viewer returns to its site without an interruption, also after a change of channel", async (context) => {
  context.mock.method(Math, "random", () => 0);
  const { player, edges, states, advanceTime } = await startPlayer(context, "push");
  edges.lastIndexes.set("west-1", findNewestIndex());
  edges.rejections.set("west-1", 503);
  await advanceTime(4000);
  player.load("other");
  await advanceTime(4000);
  states.clear();
  await advanceTime(60_000);
  edges.lastIndexes.clear();
  edges.rejections.clear();
  await advanceTime(100_000);
  assert.notEqual(player.status.edgeUrl, "http://west-1");
  await advanceTime(20_000);
  assert.equal(player.status.edgeUrl, "http://west-1");
  assert.deepEqual([...states], ["playing"]);
});
