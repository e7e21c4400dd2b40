// Reads the timing of fMP4 data, and writes filler and preroll video (ISO/IEC 14496-12).
import { type Bytes, VIDEO_TIMESCALE } from "./protocol.js";

/** An initialization section and its RFC 6381 codec. */
export interface Init {
  codec: string;
  data: Bytes;
}

/** In ms on the timeline. */
export interface FrameTime {
  decodeTime: number;
  presentationTime: number;
}

/** The range of a fragment on the timeline, in ms. */
export interface Timing {
  start: number;
  end: number;
  keyframe: boolean;
  /** The time from start to the earliest presentation of a sample. */
  offset: number;
  /** In decode order. */
  frames: FrameTime[];
}

const SAMPLE_IS_NOT_SYNC = 0x10000;

/** Returns a function that reads the 32-bit fields of the box at path, or fallback for a field that is absent. */
function openBox(data: Bytes, ...path: string[]): (isPresent?: unknown, fallback?: number) => number {
  const view = new DataView(data.buffer, data.byteOffset, data.length);
  let offset = 0;
  for (const type of path) {
    while (String.fromCharCode(...data.subarray(offset + 4, offset + 8)) !== type) offset += Math.max(view.getUint32(offset), 8);
    offset += 8;
  }
  return (isPresent = true, fallback = 0) => {
    if (!isPresent) return fallback;
    offset += 4;
    return view.getUint32(offset - 4);
  };
}

/** Returns the timescale of an initialization section. Throws RangeError if it is malformed. */
export function readTimescale(init: Bytes): number {
  const read = openBox(init, "moov", "trak", "mdia", "mdhd");
  for (let skipped = read() >>> 24 === 1 ? 4 : 2; skipped > 0; skipped--) read();
  return read();
}

/** The size at which a picture is displayed, in pixels. */
export interface DisplaySize {
  width: number;
  height: number;
}

/** Returns the display size in the track header of an initialization section. Throws RangeError if it is malformed. */
export function readDisplaySize(init: Bytes): DisplaySize {
  const read = openBox(init, "moov", "trak", "tkhd");
  for (let skipped = read() >>> 24 === 1 ? 21 : 18; skipped > 0; skipped--) read();
  return { width: read() >>> 16, height: read() >>> 16 };
}

/** One frame. Times are in ticks. */
interface Sample {
  duration: number;
  flags: number;
  offset: number;
  data: Bytes;
}

export function isKeyframe(sample: Sample | undefined): boolean {
  return ((sample?.flags ?? 0) & SAMPLE_IS_NOT_SYNC) === 0;
}

/** Returns the decode time of a part in ticks, and its samples. Throws RangeError if it is malformed. */
export function readSamples(part: Bytes): { start: number; samples: Sample[] } {
  const readHeader = openBox(part, "moof", "traf", "tfhd");
  const headerFlags = readHeader();
  for (const isPresent of [true, headerFlags & 1, headerFlags & 1, headerFlags & 2]) readHeader(isPresent);
  const [defaultDuration, defaultSize, defaultFlags] = [
    readHeader(headerFlags & 8),
    readHeader(headerFlags & 0x10),
    readHeader(headerFlags & 0x20),
  ];

  const readTime = openBox(part, "moof", "traf", "tfdt");
  const start = readTime(readTime() >>> 24 === 1) * 2 ** 32 + readTime();

  const readRun = openBox(part, "moof", "traf", "trun");
  const [flags, sampleCount] = [readRun(), readRun()];
  let position = readRun(flags & 1);
  const firstFlags = readRun(flags & 4, defaultFlags);
  const samples = Array.from({ length: Math.min(sampleCount, part.length) }, (_, index) => {
    const [duration, size] = [readRun(flags & 0x100, defaultDuration), readRun(flags & 0x200, defaultSize)];
    const [sampleFlags, offset] = [readRun(flags & 0x400, index === 0 ? firstFlags : defaultFlags), readRun(flags & 0x800) | 0];
    position += size;
    return { duration, flags: sampleFlags, offset, data: part.subarray(position - size, position) };
  });
  return { start, samples };
}

/** Returns the timing of a fragment. Throws RangeError if it is malformed. */
export function readTiming(fragment: Bytes, timescale: number): Timing {
  const { start, samples } = readSamples(fragment);
  const toTime = (ticks: number) => (ticks * 1000) / timescale;
  let [end, lowestOffset] = [start, samples[0]?.offset ?? 0];
  const frames = samples.map(({ duration, offset }) => {
    const decodeTicks = end;
    [end, lowestOffset] = [end + duration, Math.min(lowestOffset, end - start + offset)];
    return { decodeTime: toTime(decodeTicks), presentationTime: toTime(decodeTicks + offset) };
  });
  return { start: toTime(start), end: toTime(end), offset: toTime(lowestOffset), keyframe: isKeyframe(samples[0]), frames };
}

export function decodeBase64(text: string): Bytes {
  return Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
}

/** Returns a box whose body is 32-bit fields and bytes. */
function encodeBox(type: string, ...items: (number | Bytes)[]): Bytes {
  const box = new Uint8Array(items.reduce<number>((size, item) => size + (typeof item === "number" ? 4 : item.length), 8));
  const view = new DataView(box.buffer);
  let offset = 0;
  for (const item of [box.length, new TextEncoder().encode(type), ...items]) {
    if (typeof item === "number") view.setUint32(offset, item);
    else box.set(item, offset);
    offset += typeof item === "number" ? 4 : item.length;
  }
  return box;
}

/** Returns a fragment with one track, whose decode time is start ticks. */
export function encodeFragment(start: number, samples: Sample[]): Bytes {
  const table = samples.flatMap(({ duration, data, flags, offset }) => [duration, data.length, flags, offset]);
  const encodeHeader = (dataOffset: number) =>
    encodeBox(
      "moof",
      encodeBox("mfhd", 0, 1),
      encodeBox(
        "traf",
        encodeBox("tfhd", 0x020000, 1),
        encodeBox("tfdt", 1 << 24, Math.floor(start / 2 ** 32), start % 2 ** 32),
        encodeBox("trun", (1 << 24) | 0xf01, samples.length, dataOffset, ...table),
      ),
    );
  const [header, body] = [encodeHeader(encodeHeader(0).length + 8), encodeBox("mdat", ...samples.map(({ data }) => data))];
  const fragment = new Uint8Array(header.length + body.length);
  fragment.set(header);
  fragment.set(body, header.length);
  return fragment;
}

/**
 * Returns fragment with its first frame decoded where previous ends, if that is earlier, and shown at its own time. A chunk's
 * duration is a prediction, and after a gap of one more duration a SourceBuffer discards all video up to the next keyframe.
 */
export function closeDecodeGap(previous: Bytes, fragment: Bytes): Bytes {
  const [before, { start, samples }] = [readSamples(previous), readSamples(fragment)];
  const gap = before.samples.reduce((remainder, { duration }) => remainder - duration, start - before.start);
  const [first, ...others] = samples;
  if (gap <= 0 || !first) return fragment;
  return encodeFragment(start - gap, [{ ...first, duration: first.duration + gap, offset: first.offset + gap }, ...others]);
}

/** Chromium decodes but never shows a frame within 1 ms of another. This is less, in ticks. */
const PREROLL_SPAN = 80;

/**
 * Returns one fragment with the frames of the video parts, for between the fragments previous and next.
 * They all start within PREROLL_SPAN of the last frame of previous, and the last one ends where next starts.
 */
export function encodePreroll(previous: Bytes, parts: Bytes[], next: Bytes): Bytes {
  const { start: previousStart, samples: previousSamples } = readSamples(previous);
  let [time, lastShown] = [previousStart, -Infinity];
  for (const { duration, offset } of previousSamples) [time, lastShown] = [time + duration, Math.max(lastShown, time + offset)];
  const frames = parts.flatMap((part) => readSamples(part).samples);
  const [offset, end] = [frames[0]?.offset ?? 0, readSamples(next).start];
  const start = Math.min(lastShown + 1 - offset, end - 2 * PREROLL_SPAN);
  const findFrameTime = (index: number) =>
    index < frames.length ? start + Math.ceil((index * PREROLL_SPAN) / frames.length) : end;
  return encodeFragment(
    start,
    frames.map((frame, index) => ({ ...frame, duration: findFrameTime(index + 1) - findFrameTime(index), offset })),
  );
}

/** The filler is the 64x36 slate of internal/media/filler: a keyframe and skip frames. */
export const FILLER_INIT: Init = {
  codec: "avc1.42c01f",
  data: decodeBase64(
    "AAAAIGZ0eXBtcDQyAAAAAW1wNDFtcDQyaXNvbWhsc2YAAAJ/bW9vdgAAAGxtdmhkAAAAAAAAAAAAAAAAAAAD6AAAAAAAAQAAAQAAAAAAAAAAAAAAAAEAAAAAAAAAAAAAAAAAAAABAAAAAAAAAAAAAAAAAABAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA/////wAAAeN0cmFrAAAAXHRraGQAAAADAAAAAAAAAAAAAAABAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAEAAAAAAAAAAAAAAAAAAAABAAAAAAAAAAAAAAAAAABAAAAAAEAAAAAkAAAAAAF/bWRpYQAAACBtZGhkAAAAAAAAAAAAAAAAAAFfkAAAAABVxAAAAAAALWhkbHIAAAAAAAAAAHZpZGUAAAAAAAAAAAAAAABWaWRlb0hhbmRsZXIAAAABKm1pbmYAAAAUdm1oZAAAAAEAAAAAAAAAAAAAACRkaW5mAAAAHGRyZWYAAAAAAAAAAQAAAAx1cmwgAAAAAQAAAOpzdGJsAAAAnnN0c2QAAAAAAAAAAQAAAI5hdmMxAAAAAAAAAAEAAAAAAAAAAAAAAAAAAAAAAEAAJABIAAAASAAAAAAAAAABAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAGP//AAAAJGF2Y0MBQsAf/+EADWdCwB+NaEf54B4kTUABAARozjyAAAAAFGJ0cnQAAAAAAA9CQAAPQkAAAAAQc3R0cwAAAAAAAAAAAAAAEHN0c2MAAAAAAAAAAAAAABRzdHN6AAAAAAAAAAAAAAAAAAAAEHN0Y28AAAAAAAAAAAAAAChtdmV4AAAAIHRyZXgAAAAAAAAAAQAAAAEAAAAAAAAAAAAAAAA=",
  ),
};
/** The position of the width and the height in the track header of FILLER_INIT. */
const FILLER_SIZE_OFFSET = 240;

/** Returns FILLER_INIT with a display size, so that an element keeps the show's aspect ratio on audio-only. */
export function createFillerInit({ width, height }: DisplaySize): Init {
  const data = FILLER_INIT.data.slice();
  const view = new DataView(data.buffer);
  view.setUint16(FILLER_SIZE_OFFSET, width);
  view.setUint16(FILLER_SIZE_OFFSET + 4, height);
  return { codec: FILLER_INIT.codec, data };
}

const FILLER_FRAMES = [
  "AAAADWdCwB+NaEf54B4kTUAAAAAEaM48gAAAABJliIAASidra2tPa2trT2tra4A=",
  "AAAABkGaAAIobA==",
  "AAAABkGaAAQobA==",
  "AAAABkGaAAYobA==",
].map(decodeBase64);

/** The longest filler fragment that has frames of ordinary length, in ms. */
export const MAX_FILLER_DURATION = 130;

/** Returns one fragment of filler from start to end on the timeline, in ms. */
export function encodeFiller(start: number, end: number): Bytes {
  const toTicks = (time: number) => Math.round((time * VIDEO_TIMESCALE) / 1000);
  const frames = FILLER_FRAMES.slice(0, Math.ceil((end - start) / 33.4));
  const findFrameTime = (index: number) => toTicks(start + ((end - start) * index) / frames.length);
  const samples = frames.map((data, index) => ({
    duration: findFrameTime(index + 1) - findFrameTime(index),
    flags: index === 0 ? 0 : SAMPLE_IS_NOT_SYNC,
    offset: 0,
    data,
  }));
  return encodeFragment(toTicks(start), samples);
}
