// Appends video to its SourceBuffer in order. Missing video is replaced by filler on the
// same timeline, so it cannot stop the audio. Times are in ms.
import {
  createFillerInit,
  type DisplaySize,
  encodeFiller,
  encodePreroll,
  FILLER_INIT,
  type Init,
  MAX_FILLER_DURATION,
  readDisplaySize,
  readSamples,
} from "./fmp4.js";
import { isNonIdrPicture } from "./h264.js";
import type { Part } from "./playout.js";
import { type Bytes, TRACK_ENTRIES, VIDEO_TIMESCALE } from "./protocol.js";
import { RandomAccess } from "./random-access.js";
import type { TrackBuffer } from "./track-buffer.js";

/** Rounding error between timelines in different timescales. */
export const TOLERANCE = 1;
/** How far filler reaches ahead of the playhead. */
export const FILLER_LEAD = 170;
/** How long a late video part is awaited while the audio goes on. */
export const VIDEO_GRACE = 400;
/** The media that is kept behind the playhead. Video is kept from the keyframe before that. */
export const BACK_BUFFER = 20_000;
/** Bounds the parts that are kept for decoding forward, at 10 s. */
const MAX_SEQUENCE_LENGTH = 50;

/** An appended range. The track of filler is TRACK_ENTRIES. */
interface VideoRange extends Pick<Part, "start" | "end" | "track" | "index" | "keyframe"> {
  /** The presentation time of the keyframe, if it starts an open GOP that was appended as the continuation of another. */
  dependentKeyframeTime?: number | undefined;
}

/** Returns the presentation time of the keyframe of part, if that starts an open GOP. */
function findOpenGopStart(part: Part): number | undefined {
  if (!part.keyframe) return undefined;
  const { start, samples } = readSamples(part.data);
  return samples[0] && isNonIdrPicture(samples[0].data) ? ((start + samples[0].offset) * 1000) / VIDEO_TIMESCALE : undefined;
}

export class VideoQueue {
  ranges: VideoRange[] = [];
  /** Decodable parts that are not appended yet. */
  #pending: { part: Part; isProvisional: boolean }[] = [];
  /** The parts from the last keyframe on, whether they were appended or came too late. */
  #sequence: Part[] = [];
  /** The latest parts of any GOP. */
  #history: Part[] = [];
  /** Converts the parts of the current GOP, if that is open and the decoder starts with it. */
  #randomAccess: RandomAccess | undefined;
  #lastFragment: Bytes | undefined;
  #fillerInit: Init;

  /** size is that of the show, until a part gives it. */
  constructor(
    readonly buffer: TrackBuffer,
    size?: DisplaySize,
  ) {
    this.#fillerInit = size ? createFillerInit(size) : FILLER_INIT;
  }

  get hasPending(): boolean {
    return this.#pending.length > 0;
  }

  /**
   * Adds a decodable part, which replaces pending parts from its index on. A provisional
   * part is appended as late as possible, since another rendition may replace it.
   */
  add(part: Part, isProvisional: boolean): void {
    this.#pending = [...this.#pending.filter((pending) => pending.part.index < part.index), { part, isProvisional }];
  }

  /** Appends the parts that are due. position is the playhead. */
  appendParts(position: number, isPlaying: boolean): void {
    for (let next = this.#pending[0]; next; next = this.#pending[0]) {
      if (next.isProvisional && isPlaying && next.part.start - position > FILLER_LEAD) return;
      this.#pending.shift();
      this.#appendPart(next.part, position);
    }
  }

  /** Appends filler up to end. */
  appendFiller(end: number, position: number): void {
    // Filler far behind the playhead would never be shown.
    let start = Math.max(this.ranges.at(-1)?.end ?? 0, Math.min(end, position) - 2 * VIDEO_GRACE);
    if (end - start <= TOLERANCE || end - start > BACK_BUFFER) return;
    this.ranges.push({ start, end, track: TRACK_ENTRIES, index: 0, keyframe: true });
    for (let count = Math.ceil((end - start) / MAX_FILLER_DURATION); count > 0; count--) {
      const fragmentEnd = start + (end - start) / count;
      this.#append(this.#fillerInit, encodeFiller(start, fragmentEnd));
      start = fragmentEnd;
    }
  }

  /** Removes the video before the last keyframe up to end. A SourceBuffer also removes the frames that depend on removed ones. */
  removeBefore(end: number): void {
    const first = this.ranges.findLast(({ keyframe, start }) => keyframe && start <= end);
    if (first && first.start > TOLERANCE) this.buffer.removeBefore(first.start - TOLERANCE);
    this.ranges = this.ranges.filter((range, index, ranges) => range.end > end || index === ranges.length - 1);
  }

  /** Removes all video. */
  clear(): void {
    this.#removeRanges();
    [this.#pending, this.#sequence, this.#history] = [[], [], []];
  }

  /** Removes the appended video if the browser has evicted some after position. The next part decodes forward from its keyframe. */
  handleEviction(position: number): void {
    if (this.ranges.some((range) => range.end > position && !this.buffer.hasRange(range))) this.#removeRanges();
  }

  /**
   * A seek restarts the decoder at the keyframe before position. If that depends on
   * the GOP before it, this appends the video again from there, and returns true.
   */
  prepareSeek(position: number): boolean {
    const first = this.ranges.findLast(
      ({ keyframe, start, dependentKeyframeTime = start }) => keyframe && dependentKeyframeTime <= position,
    );
    if (first?.dependentKeyframeTime === undefined) return false;
    const [parts, pending] = [this.#history.filter(({ index }) => index >= first.index), this.#pending];
    this.clear();
    for (const part of parts) this.#appendPart(part, position);
    this.#pending = pending;
    return true;
  }

  #removeRanges(): void {
    if (this.ranges.length > 0) this.buffer.removeBefore(Infinity);
    this.ranges = [];
  }

  #append(init: Init, fragment: Bytes): void {
    this.buffer.append(init, fragment);
    this.#lastFragment = fragment;
  }

  #convertPart({ data }: Part): Bytes | undefined {
    return this.#randomAccess ? this.#randomAccess.convertPart(data) : data;
  }

  #appendPart(part: Part, position: number): void {
    const [last, earlier] = [this.ranges.at(-1), part.keyframe ? [] : this.#sequence];
    const isDecodable = part.keyframe || earlier.at(-1)?.index === part.index - 1;
    this.#sequence = isDecodable && earlier.length < MAX_SEQUENCE_LENGTH ? [...earlier, part] : [];
    this.#history = [...this.#history.slice(1 - MAX_SEQUENCE_LENGTH), part];
    if (part.keyframe) this.#fillerInit = createFillerInit(readDisplaySize(part.init.data));
    const range: VideoRange = { start: part.start, end: part.end, track: part.track, index: part.index, keyframe: part.keyframe };
    // Filler between consecutive parts would reset the decoder, whose state an open GOP needs.
    if (last?.track === part.track && last.index === part.index - 1) {
      if (part.keyframe) [this.#randomAccess, range.dependentKeyframeTime] = [undefined, findOpenGopStart(part)];
      const fragment = this.#convertPart(part);
      if (fragment) this.#append(part.init, fragment);
      this.ranges.push(range);
      return;
    }
    const followsLast = !last || part.start >= last.end - TOLERANCE || (part.index > last.index && last.track !== TRACK_ENTRIES);
    if (!isDecodable || !followsLast) return;
    const openGopStart = findOpenGopStart(earlier[0] ?? part);
    this.#randomAccess = openGopStart === undefined ? undefined : new RandomAccess();
    const [preroll, fragment] = [earlier.flatMap((other) => this.#convertPart(other) ?? []), this.#convertPart(part)];
    if (!fragment) return;
    range.start = Math.max(range.start, openGopStart ?? 0);
    if (last) this.appendFiller(range.start, position);
    // An element decodes forward only in a seek, which interrupts the audio. So the frames
    // since the keyframe are moved to just before part, where they are never shown.
    if (earlier[0] && this.#lastFragment) this.#append(earlier[0].init, encodePreroll(this.#lastFragment, preroll, fragment));
    this.#append(part.init, fragment);
    this.ranges.push(range);
  }
}
