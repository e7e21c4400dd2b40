import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { readSamples } from "../src/fmp4.js";
import { isNonIdrPicture } from "../src/h264.js";
import type { Bytes } from "../src/protocol.js";
import { RandomAccess } from "../src/random-access.js";

const FRAME_COUNT = 90;
const KEYFRAME_INTERVAL = 24;
const skip = spawnSync("ffmpeg", ["-version"]).error ? "ffmpeg is not installed" : false;

function runFfmpeg(options: string, input: Uint8Array = new Uint8Array()): Bytes {
  const { status, stdout, stderr } = spawnSync("ffmpeg", ["-v", "error", ...options.split(" "), "-"], { input });
  assert.equal(status, 0, `ffmpeg ${options}: ${stderr}`);
  return new Uint8Array(stdout);
}

/** Returns an initialization section and parts of three frames. Each keyframe starts a part and has its parameter sets. */
function encodeParts(x264Parameters: string): { init: Bytes; parts: Bytes[] } {
  const stream = runFfmpeg(
    `-f lavfi -i testsrc2=s=128x96:r=15,fade=in:0:${FRAME_COUNT} -frames:v ${FRAME_COUNT} -c:v libx264 -threads 1 -pix_fmt yuv420p ` +
      `-x264-params open-gop=1:keyint=${KEYFRAME_INTERVAL}:scenecut=0:b-adapt=0:${x264Parameters} -f mpegts`,
  );
  const file = runFfmpeg(
    "-i - -c copy -movflags frag_keyframe+empty_moov+default_base_moof+skip_trailer -frag_duration 200000 -f mp4",
    stream,
  );
  const starts: number[] = [];
  for (let offset = 0; offset < file.length; offset += new DataView(file.buffer).getUint32(offset))
    if (String.fromCharCode(...file.subarray(offset + 4, offset + 8)) === "moof") starts.push(offset);
  return { init: file.slice(0, starts[0]), parts: starts.map((start, index) => file.slice(start, starts[index + 1])) };
}

/** Returns the hash of each picture. Like Chromium, the decoder stops at the first error. */
function decodeParts(init: Bytes, parts: Bytes[]): string[] {
  const output = runFfmpeg(
    "-xerror -err_detect explode -threads 1 -i - -fps_mode passthrough -f framemd5",
    Buffer.concat([init, ...parts]),
  );
  return new TextDecoder().decode(output).match(/\b[0-9a-f]{32}$/gm) ?? [];
}

for (const x264Parameters of [
  "bframes=3",
  "bframes=4:cabac=0:slices=3",
  "bframes=7:ref=6:weightp=2:cqm=jvt",
  "bframes=5:b-pyramid=strict:no-deblock=1",
  "bframes=3:interlaced=1",
  "bframes=2:b-pyramid=none",
]) {
  test(`an open GOP with ${x264Parameters} decodes from each keyframe to the same pictures`, { skip }, () => {
    const { init, parts } = encodeParts(x264Parameters);
    const expected = decodeParts(init, parts);
    const keyframes = parts.flatMap((part, index) => ((readSamples(part).samples[0]?.flags ?? 0) & 0x10000 ? [] : [index]));
    assert.equal(keyframes.length, Math.ceil(FRAME_COUNT / KEYFRAME_INTERVAL));
    for (const [gopNumber, first] of [...keyframes.entries()].slice(1)) {
      assert.ok(isNonIdrPicture(readSamples(parts[first] as Bytes).samples[0]?.data as Bytes));
      const [access, end] = [new RandomAccess(), keyframes[gopNumber + 1] ?? parts.length];
      const converted = parts.slice(first, end).flatMap((part) => access.convertPart(part) ?? []);
      assert.deepEqual(decodeParts(init, [...converted, ...parts.slice(end)]), expected.slice(gopNumber * KEYFRAME_INTERVAL));
      const fragments = converted.map(readSamples);
      for (const [index, { start, samples }] of fragments.slice(0, -1).entries())
        assert.equal(
          samples.reduce((time, { duration }) => time + duration, start),
          fragments[index + 1]?.start,
        );
    }
  });
}
