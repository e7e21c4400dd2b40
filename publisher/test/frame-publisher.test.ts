import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { FramePublisher } from "../src/frame-publisher";
import { type Acknowledgement, AUDIO_TRACK, VIDEO_TRACK } from "../src/protocol";
import { MockCluster } from "./mock-cluster";

const STEP = 20;

/** A host that writes one audio frame each STEP, and one picture with every second one. */
async function startShow(context: TestContext, socketUrls = ["ws://a"]) {
  const cluster = new MockCluster(context);
  const acknowledgements: Acknowledgement[] = [];
  const publisher = await FramePublisher.open({
    socketUrls,
    channel: "ch0",
    streamKey: "key",
    onAcknowledgement: (item) => acknowledgements.push(item),
  });
  context.after(() => publisher.close());
  publisher.configure(AUDIO_TRACK, Uint8Array.of(1));
  publisher.configure(VIDEO_TRACK, Uint8Array.of(2));
  let count = 0;
  const run = async (duration: number) => {
    for (const end = count + duration / STEP; count < end; count++) {
      const times = { decodeTime: 1000 * STEP * count, captureTime: performance.now() };
      publisher.writeFrame({ track: AUDIO_TRACK, keyframe: true, ...times, data: new Uint8Array(100) });
      if (count % 2 === 0)
        publisher.writeFrame({ track: VIDEO_TRACK, keyframe: count % 50 === 0, ...times, data: new Uint8Array(3000) });
      await cluster.advance(STEP);
    }
  };
  const finish = async () => {
    const finished = publisher.finish(true);
    await cluster.advance(5000);
    const { writtenFrames, savedFrames } = publisher.getStats();
    assert.deepEqual([savedFrames, cluster.frames.size, cluster.hasEnded], [writtenFrames, writtenFrames, true]);
    assert.equal(acknowledgements.length, writtenFrames, "each frame has one outcome");
    await finished;
    assert.equal(cluster.sockets.size, 0, "open sockets");
  };
  return { cluster, publisher, run, finish };
}

test("any node leads to the origin, and only the replicas stay connected", async (context) => {
  const { cluster, publisher, run, finish } = await startShow(context, ["ws://down", "ws://d"]);
  await run(2000);
  assert.equal(publisher.getStats().originUrl, "ws://a");
  assert.deepEqual([...cluster.sockets].map(({ url }) => url).sort(), [
    "ws://a",
    "ws://a",
    "ws://b",
    "ws://b",
    "ws://c",
    "ws://c",
  ]);
  await finish();
});

test("a publisher replaces no host before its first frame", async (context) => {
  const { cluster, publisher, run, finish } = await startShow(context);
  await cluster.advance(2000);
  cluster.moveOrigin("ws://b");
  await cluster.advance(2000);
  assert.deepEqual([publisher.getStats().originUrl, cluster.sessions.size], ["ws://b", 0]);
  await run(1000);
  await finish();
});

for (const isReachable of [false, true]) {
  test(`the session starts with the first frame if the nodes are ${isReachable ? "reachable" : "unreachable"}`, async (context) => {
    const { cluster, run, finish } = await startShow(context);
    if (!isReachable) cluster.silentUrls.add("ws://a");
    await cluster.advance(2000);
    const expected = cluster.clockOffset + 1000 * performance.now();
    await run(200);
    cluster.silentUrls.delete("ws://a");
    await run(2000);
    assert.deepEqual([[...cluster.sessions], [...cluster.discontinuities]], [[expected], [0]]);
    await finish();
  });
}

for (const endShow of [false, true]) {
  test(`finish(${endShow}) without a frame ${endShow ? "ends the show" : "replaces no host"}`, async (context) => {
    const { cluster, publisher } = await startShow(context);
    await cluster.advance(2000);
    await Promise.all([publisher.finish(endShow), cluster.advance(1000)]);
    assert.deepEqual([cluster.hasEnded, cluster.sessions.size], [endShow, Number(endShow)]);
  });
}

test("a new origin gets the unacknowledged frames unchanged and live", async (context) => {
  const { cluster, publisher, run, finish } = await startShow(context);
  await run(2000);
  cluster.losesAcknowledgements = true;
  await run(400);
  cluster.losesAcknowledgements = false;
  cluster.moveOrigin("ws://b");
  await run(1000);
  assert.equal(publisher.getStats().originUrl, "ws://b");
  assert.ok(cluster.resentCount >= 30, `${cluster.resentCount} frames were resent`);
  assert.equal(cluster.backlogCount, 0);
  await finish();
});

test("a standby that had a queue while video is late is not reported", async (context) => {
  const { cluster, run } = await startShow(context);
  await run(3000);
  cluster.starvesVideo = true;
  await run(2000);
  assert.equal(cluster.standbyCount, 2);
  cluster.silentUrls.add("ws://b");
  await run(500);
  cluster.silentUrls.delete("ws://b");
  await run(5000);
  assert.equal(cluster.standbyCount, 1);
});

test("the origin after starved video starts with the smallest video window", async (context) => {
  const { cluster, run } = await startShow(context);
  await run(3000);
  cluster.starvesVideo = true;
  await run(3500);
  cluster.moveOrigin("ws://b");
  await run(STEP);
  cluster.unsavedVideoBytes = 0;
  await run(2 * STEP);
  assert.ok(cluster.unsavedVideoBytes < 8000, `${cluster.unsavedVideoBytes} bytes of video in the first round trip`);
});

test("a silent origin is replaced by a claim within 2 s", async (context) => {
  const { cluster, publisher, run, finish } = await startShow(context);
  await run(2000);
  cluster.silentUrls.add("ws://a");
  await run(1500);
  assert.equal(publisher.getStats().originUrl, "ws://b");
  await finish();
});

test("after an outage of the host's network the origin stays, and the rest follows as backlog", async (context) => {
  const { cluster, publisher, run, finish } = await startShow(context);
  await run(2000);
  for (const url of cluster.replicaUrls) cluster.silentUrls.add(url);
  await run(20_000);
  assert.deepEqual([publisher.getStats().originUrl, publisher.measureVideoWait()], [undefined, 0]);
  cluster.silentUrls.clear();
  await run(2000);
  assert.equal(publisher.getStats().originUrl, "ws://a");
  await finish();
  assert.ok(cluster.backlogCount > 1400, `${cluster.backlogCount} backlog frames`);
});

test("a reconnect keeps the session", async (context) => {
  const { cluster, publisher, run, finish } = await startShow(context);
  await run(1000);
  publisher.reconnect();
  await run(1000);
  await finish();
  assert.equal(cluster.sessions.size, 1);
});

test("a step of the cluster's clock is a discontinuity", async (context) => {
  const { cluster, run, finish } = await startShow(context);
  await run(1000);
  cluster.clockOffset += 60e6;
  await run(1000);
  await finish();
  assert.deepEqual([...cluster.discontinuities], [0, 1]);
});

test("only the origin's refusal of the key stops the publisher", async (context) => {
  const { cluster, publisher, run } = await startShow(context);
  await run(1000);
  cluster.refuse("ws://b", 1);
  await run(1000);
  assert.equal(publisher.getStats().originUrl, "ws://a");
  cluster.refuse("ws://a", 1);
  await run(1000);
  assert.equal((await publisher.done)?.code, "unauthorized");
  assert.equal(cluster.sockets.size, 0);
  await assert.rejects(publisher.finish(true), { code: "unauthorized" });
});

for (const origin of ["current", "earlier release"] as const) {
  test(`a publisher that is replaced in an outage stops after its backlog (${origin})`, async (context) => {
    const { cluster, publisher, run } = await startShow(context);
    await run(2000);
    for (const url of cluster.replicaUrls) cluster.silentUrls.add(url);
    await run(10_000);
    const writtenBeforeReturn = publisher.getStats().writtenFrames;
    cluster.replacedOrigin = origin;
    cluster.silentUrls.clear();
    await run(5000);
    const { savedFrames, isReplaced } = publisher.getStats();
    assert.deepEqual([savedFrames >= writtenBeforeReturn, isReplaced, cluster.sockets.size], [origin === "current", true, 0]);
    assert.equal((await publisher.done)?.code, "replaced");
  });
}

test("the backlog of a replaced publisher does not age while it waits for the Resume", async (context) => {
  const { cluster, publisher, run } = await startShow(context);
  await run(2000);
  for (const url of cluster.replicaUrls) cluster.silentUrls.add(url);
  await run(10_000);
  const writtenBeforeReturn = publisher.getStats().writtenFrames;
  cluster.replacedOrigin = "current";
  cluster.withholdsResume = true;
  cluster.silentUrls.clear();
  await run(5000);
  await cluster.advance(7 * 60_000);
  cluster.withholdsResume = false;
  cluster.moveOrigin("ws://b");
  await cluster.advance(10_000);
  assert.ok(publisher.getStats().savedFrames >= writtenBeforeReturn);
  assert.equal((await publisher.done)?.code, "replaced");
});

test("a backlog does not age while it waits for credit", async (context) => {
  const { cluster, run, finish } = await startShow(context);
  await run(2000);
  for (const url of cluster.replicaUrls) cluster.silentUrls.add(url);
  await run(5000);
  cluster.withholdsCredit = true;
  cluster.silentUrls.clear();
  await run(2000);
  await cluster.advance(7 * 60_000);
  cluster.withholdsCredit = false;
  cluster.moveOrigin("ws://b");
  await finish();
});

test("frames do not age while the origin has them and cannot save them", async (context) => {
  const { cluster, run, finish } = await startShow(context);
  await run(2000);
  cluster.losesAcknowledgements = true;
  await run(2000);
  await cluster.advance(7 * 60_000);
  cluster.losesAcknowledgements = false;
  cluster.moveOrigin("ws://b");
  await finish();
});

test("the publisher never returns to an earlier generation", async (context) => {
  const { cluster, publisher, run } = await startShow(context);
  await run(1000);
  cluster.generation--;
  cluster.moveOrigin("ws://b");
  await run(1000);
  assert.equal(publisher.getStats().originUrl, undefined);
  await run(16_000);
  assert.equal((await publisher.done)?.code, "cluster-restored");
});

test("bad input names its cause", async (context) => {
  const options = { socketUrls: ["ws://a"], channel: "ch0", streamKey: "key" };
  await assert.rejects(FramePublisher.open({ ...options, socketUrls: ["livedge://a:1"] }), /must start with ws:/);
  await assert.rejects(FramePublisher.open({ ...options, streamKey: "" }), /streamKey length 0/);
  const { publisher } = await startShow(context);
  const frame = { track: AUDIO_TRACK, keyframe: true, decodeTime: 0, captureTime: 0, data: new Uint8Array(1) };
  assert.throws(() => publisher.configure(2, frame.data), /track 2/);
  assert.throws(() => publisher.writeFrame({ ...frame, track: VIDEO_TRACK + 1 }), /no configuration/);
  assert.throws(() => publisher.writeFrame({ ...frame, data: new Uint8Array(6145) }), /frame size 6145/);
  assert.throws(() => publisher.writeFrame({ ...frame, decodeTime: 0.5 }), /decodeTime 0.5/);
});
