// Replays the steps that client/publisher_vectors_test.go has recorded from the Go publisher.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import xxhash from "xxhash-wasm";
import { Backlog } from "../src/backlog";
import { ClusterClock } from "../src/cluster-clock";
import { type Acknowledgement, type HostMessage, isVideoTrack, MessageReader, MessageWriter } from "../src/protocol";
import { Sender } from "../src/sender";
import { Takeover } from "../src/takeover";
import { VideoWindow } from "../src/window";

const { h64Raw } = await xxhash();

/** Calls the handler that each step names, with the step's other elements. */
function replayVectors(name: string, handlers: Record<string, (...values: never[]) => void>): void {
  const steps: [string, ...never[]][] = JSON.parse(readFileSync(`test/vectors/${name}.json`, "utf8"));
  assert.deepEqual(new Set(steps.map(([handler]) => handler)), new Set(Object.keys(handlers)));
  for (const [index, [handler, ...values]] of steps.entries()) {
    try {
      handlers[handler]?.(...values);
    } catch (cause) {
      throw new Error(`line ${index + 2} of ${name}.json: ${cause}`);
    }
  }
}

test("messages have the encoding of the Go package, wherever the stream is cut", () => {
  const reader = new MessageReader();
  replayVectors("messages", {
    host: (hex: string, message: HostMessage) => {
      const writer = new MessageWriter();
      writer.write(message);
      assert.equal(Buffer.from(writer.take()).toString("hex"), hex);
    },
    node: (hex: string, message: { hash?: string }) => {
      const expected = message.hash ? { ...message, hash: BigInt(message.hash) } : message;
      const unknownMessage = "7f00020102";
      const bytes = Buffer.from(unknownMessage + hex, "hex");
      assert.deepEqual(reader.read(bytes), [expected]);
      assert.deepEqual(
        [...bytes].flatMap((byte) => reader.read(Uint8Array.of(byte))),
        [expected],
      );
    },
  });
  assert.throws(() => reader.read(Uint8Array.of(5, 0, 1, 0x80)), /truncated/);
});

test("the backlog and the sender produce the bytes and the outcomes of the Go publisher", () => {
  type Outcome = [track: number, firstFrame: number, frameCount: number, saved: boolean];
  const listOutcomes = (reports: Acknowledgement[]) =>
    reports.map((report) => [report.track, report.firstFrame, report.frameCount, report.saved]);
  const [writer, finish] = [new MessageWriter(), { endShow: true }];
  const describeBytes = () => `${writer.length}:${(h64Raw(writer.take()) >> 40n).toString(16)}`;
  let [backlog, now] = [new Backlog(0), 0];
  let sender = new Sender(backlog, 0);
  replayVectors("sender", {
    open: (maxByteCount: number) => {
      [backlog, now] = [new Backlog(maxByteCount), 1];
      sender = new Sender(backlog, 0);
    },
    configure: (track: number, byte: number) => {
      backlog.getQueue(track).config = Uint8Array.of(byte);
    },
    write: (time: number, track: number, size: number, keyframe: boolean, discontinuity: number, expected: Outcome[]) => {
      now = time;
      const data = new Uint8Array(size).fill(0xff);
      const times = { decodeTime: 1000 * now, compositionOffset: 0, captureOffset: -1000 * now, discontinuity };
      backlog.add({ track, keyframe, ...times, checksum: isVideoTrack(track) ? h64Raw(data) : 0n }, data, now);
      assert.deepEqual(listOutcomes([...backlog.discardUndecodable(), ...backlog.enforceLimits(now)]), expected);
    },
    control: (isFinished: boolean, expected: string) => {
      sender.skipToLivePoint(now);
      sender.writeControlLane(writer, isFinished ? finish : undefined);
      assert.equal(describeBytes(), expected);
    },
    video: (limit: number, ...expected: unknown[]) => {
      sender.writeVideoLane(writer, now, limit);
      assert.deepEqual([describeBytes(), sender.planCreditRequest()], expected);
    },
    acknowledge: ([track, firstFrame, frameCount, saved]: Outcome, ...expected: unknown[]) => {
      const outcomes = listOutcomes(backlog.acknowledge({ track, firstFrame, frameCount, saved, partIndex: 0, hash: 0n }));
      assert.deepEqual([outcomes, backlog.byteCount, backlog.measureAudioDelay(), backlog.measureVideoDelay()], expected);
    },
    credit: (byteCount: number, renditionCount: number) => {
      sender.isResumed = true;
      sender.addCredit(byteCount, renditionCount);
    },
    start: (expected: Outcome[]) => {
      backlog.requireKeyframes();
      assert.deepEqual(listOutcomes(backlog.discardUndecodable()), expected);
      sender = new Sender(backlog, now);
    },
  });
});

test("the video window has the sizes of the Go publisher", () => {
  const window = new VideoWindow(0, 0);
  replayVectors("window", {
    send: (now: number, available: number, byteCount: number, needsPing: boolean) =>
      assert.deepEqual([window.countAvailable(now), window.addSent(byteCount)], [available, needsPing]),
    confirm: (delivered: number, now: number, minRoundTrip: number, hasDrained: boolean) =>
      assert.equal(window.confirmDelivery(delivered, now, minRoundTrip), hasDrained),
    adjust: (sentAt: number, roundTrip: number, minRoundTrip: number, ...expected: number[]) =>
      assert.deepEqual([window.adjust(sentAt, roundTrip, minRoundTrip), window.size], expected),
    drain: (sentAt: number) => window.startDrain(sentAt),
  });
});

test("the cluster clock has the estimates of the Go publisher", () => {
  let clock = new ClusterClock();
  replayVectors("clock", {
    open: () => {
      clock = new ClusterClock();
    },
    sample: (sentAt: number, receivedAt: number, clusterTime: number, ...expected: unknown[]) => {
      clock.addSample(sentAt, receivedAt, clusterTime);
      assert.deepEqual([clock.start, clock.isSettled], expected);
    },
  });
});

test("a late origin causes the claims of the Go publisher", () => {
  let takeover = new Takeover(0);
  replayVectors("takeover", {
    change: (now: number, dwell: number) => {
      takeover = new Takeover(now, takeover);
      assert.equal(takeover.dwell, dwell);
    },
    check: (
      now: number,
      roundTrip: number,
      minRoundTrip: number,
      audioDelay: number,
      videoDelay: number,
      links: [number, number, number][],
      expected: number[],
    ) => {
      takeover.observeRoundTrip(roundTrip, minRoundTrip);
      const standbys = links.map(([pongAge, queueAge, roundTrip], index) => {
        return { index, pongSentAt: now - pongAge, queuedAt: now - queueAge, roundTrip, minRoundTrip: 0 };
      });
      const claim = takeover.planClaim(audioDelay, videoDelay, standbys, now);
      assert.deepEqual(claim ? [claim[0].index, claim[1]] : [], expected);
    },
  });
});
