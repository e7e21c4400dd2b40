import assert from "node:assert/strict";
import { test } from "node:test";
import { describeEventData, describeOutcome, describeUplink, describeViewers, getChannelState } from "../page/text";
import { type BroadcastStats, PublishError } from "../src/publisher";

const HEALTHY: BroadcastStats = {
  originUrl: "ws://a",
  connectionError: "",
  roundTripMs: 40.4,
  targetBitrate: 1e7,
  backlogBytes: 60_000,
  saveDelayMs: 250,
  isReplaced: false,
  writtenFrames: 100,
  savedFrames: 90,
  discardedFrames: 0,
  videoBitrate: 2e6,
  maxVideoBitrate: 2e6,
  videoSize: undefined,
  videoError: "",
};

test("the uplink is weak at a low bitrate or with late saves, and offline without an origin", () => {
  assert.deepEqual(describeUplink(HEALTHY), { health: "good", title: "Good connection", detail: "2.0 Mbit/s · 40 ms" });
  assert.equal(describeUplink({ ...HEALTHY, videoBitrate: 5e5 }).health, "weak");
  assert.equal(describeUplink({ ...HEALTHY, saveDelayMs: 3000 }).health, "weak");
  assert.deepEqual(describeUplink({ ...HEALTHY, originUrl: undefined, backlogBytes: 2.5e6, discardedFrames: 7 }), {
    health: "offline",
    title: "No connection",
    detail: "2.5 MB to upload · 7 frames not recorded",
  });
});

test("an unknown or partial viewer count is marked", () => {
  const status = { state: "live", viewer_count: 1200, has_all_viewers: true, socket_urls: [] };
  const statuses = [status, { ...status, has_all_viewers: false }, { ...status, viewer_count: null }, undefined];
  assert.deepEqual(statuses.map(describeViewers), ["1,200 viewers", "1,200+ viewers", "Viewers unknown", "Viewers unknown"]);
});

test("a broadcast that stops early names its cause and counts its unsaved frames", () => {
  for (const [error, expectedTitle] of [
    [new PublishError("replaced", "a newer publisher"), "Another device has taken over this show"],
    [new PublishError("unauthorized", "the channel has ended"), "An operator has ended the show"],
    [new PublishError("unauthorized", "the stream key is not accepted"), "This link does not let you go live"],
    [new PublishError("closed", "the publisher is closed"), "The upload was stopped"],
  ] as const) {
    const [title, detail] = describeOutcome(error, HEALTHY);
    assert.equal(title, expectedTitle);
    assert.match(detail, /^Up to 10 frames/);
    assert.doesNotMatch(describeOutcome(error, { ...HEALTHY, savedFrames: 100 })[1], /frames/);
  }
});

test("the show that this tab has just left is interrupted, not live from another device", () => {
  const states = ["live", "degraded", "reconnecting", "ended"];
  const listStates = (disconnectAge: number) => states.map((state) => getChannelState(state, disconnectAge));
  assert.deepEqual(listStates(1000), ["interrupted", "interrupted", "interrupted", "off-air"]);
  assert.deepEqual(listStates(60_000), ["other-host", "other-host", "interrupted", "off-air"]);
});

test("any JSON is one line", () => {
  const values = [undefined, null, 0, "text", [1], { amount: 40, by: { id: 1 } }];
  assert.deepEqual(values.map(describeEventData), ["", "", "0", "text", "[1]", 'amount: 40, by: {"id":1}']);
});

test("a name cannot reverse or move the amount", () => {
  assert.equal(describeEventData({ name: "\u2069\u202eevil", amount: 1250 }), "name: evil, amount: 1250");
  assert.equal(describeEventData({ "\u05e9\n\u05dd": 7, amount: 1250 }), "\u2068\u05e9 \u05dd\u2069: 7, amount: 1250");
});
