import assert from "node:assert/strict";
import { test } from "node:test";
import type { FragLoadedData, Level } from "hls.js";
import { LevelBitrates } from "../src/hls-bitrates.js";

const CHANNEL_URL = "https://edge.example/live/ch/token/secret/";
const TRACKS = [
  { name: "audio", bitrate: 64_000 },
  { name: "v0", bitrate: 2_500_000 },
  { name: "v1", bitrate: 400_000 },
  { name: "slate", bitrate: 12_000 },
];

function createLevels(...bitrates: number[]): Level[] {
  return ["slate", "v1", "v0"].map(
    (name, index) =>
      ({ uri: `${CHANNEL_URL}${name}/media.m3u8`, bitrate: bitrates[index], averageBitrate: bitrates[index] }) as Level,
  );
}

/** Returns a part of 200 ms of v0. */
function createPart(byteCount: number): FragLoadedData {
  const part = { relurl: "4294967299.m4s", duration: 0.2, stats: { loaded: byteCount } };
  return { frag: { type: "main", level: 2 }, part } as FragLoadedData;
}

test("the levels of hls.js take the bitrates that follow a still picture", async (t) => {
  const request = t.mock.method(globalThis, "fetch", async () => Response.json({ tracks: TRACKS }));
  let levels = createLevels(76_000, 75_000, 81_000);
  const bitrates = new LevelBitrates(() => levels);
  bitrates.observeMedia(createPart(62_500));
  for (let pathway = 0; pathway < 2; pathway++) {
    await bitrates.update(new AbortController().signal);
    assert.deepEqual(
      levels.flatMap((level) => [level.averageBitrate, level.bitrate]),
      [76_000, 76_000, 464_000, 580_000, 2_564_000, 3_205_000],
    );
    levels = createLevels(76_000, 75_000, 81_000);
  }
  assert.deepEqual(
    request.mock.calls.map((call) => call.arguments[0]),
    [`${CHANNEL_URL}session?from=4294967299`],
  );
});

test("the controller requests no session while the parts fit their level's bitrate", async (t) => {
  const request = t.mock.method(globalThis, "fetch", async () => Response.json({ tracks: TRACKS }));
  const levels = createLevels(76_000, 464_000, 2_564_000);
  const bitrates = new LevelBitrates(() => levels);
  for (let index = 0; index < 300; index++) {
    bitrates.observeMedia(createPart(index % 10 === 0 ? 310_000 : 35_000));
    await bitrates.update(new AbortController().signal);
  }
  assert.equal(request.mock.callCount(), 0);
});
