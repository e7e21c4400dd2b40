// Appends video to its SourceBuffer in order. Missing video is replaced by filler on the
// same timeline, so it cannot stop the audio. Times are in ms.
import { encodeFiller, encodePreroll, FILLER_INIT, type Init, MAX_FILLER_DURATION, removeLeadingFrames } from "./fmp4.js";
import type { Part } from "./playout.js";
import { type Bytes, TRACK_ENTRIES } from "./protocol.js";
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
type VideoRange = Pick<Part, "start" | "end" | "track" | "index" | "keyframe">;

export class VideoQueue {
  ranges: VideoRange[] = [];
  /** Decodable parts that are not appended yet. */
  #pending: { part: Part; isProvisional: boolean }[] = [];
  /** The parts from the last keyframe on, whether they were appended or came too late. */
  #sequence: Part[] = [];
  #lastFragment: Bytes | undefined;

  constructor(readonly buffer: TrackBuffer) {}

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
      this.#append(FILLER_INIT, encodeFiller(start, fragmentEnd));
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
    if (this.ranges.length > 0) this.buffer.removeBefore(Infinity);
    [this.ranges, this.#pending, this.#sequence] = [[], [], []];
  }

  #append(init: Init, fragment: Bytes): void {
    this.buffer.append(init, fragment);
    this.#lastFragment = fragment;
  }

  #appendPart(received: Part, position: number): void {
    const [last, earlier] = [this.ranges.at(-1), received.keyframe ? [] : this.#sequence];
    // Filler between consecutive parts would reset the decoder, whose state an open GOP needs.
    const isConsecutive = last?.track === received.track && last.index === received.index - 1;
    const part = received.keyframe && !isConsecutive ? { ...received, data: removeLeadingFrames(received.data) } : received;
    const isDecodable = part.keyframe || earlier.at(-1)?.index === part.index - 1;
    this.#sequence = isDecodable && earlier.length < MAX_SEQUENCE_LENGTH ? [...earlier, part] : [];
    if (!isConsecutive) {
      const followsLast =
        !last || part.start >= last.end - TOLERANCE || (part.index > last.index && last.track !== TRACK_ENTRIES);
      if (!isDecodable || !followsLast) return;
      if (last) this.appendFiller(part.start, position);
      // An element decodes forward only in a seek, which interrupts the audio. So the frames
      // since the keyframe are moved to just before part, where they are never shown.
      if (earlier[0] && this.#lastFragment) {
        const fragments = earlier.map(({ data }) => data);
        this.#append(earlier[0].init, encodePreroll(this.#lastFragment, fragments, part.data));
      }
    }
    this.#append(part.init, part.data);
    this.ranges.push({ start: part.start, end: part.end, track: part.track, index: part.index, keyframe: part.keyframe });
  }
}
