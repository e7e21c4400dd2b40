// Appends video to its SourceBuffer in order. Missing video is replaced by filler on the
// same timeline, so it cannot stop the audio. Times are in ms.
import {
  closeDecodeGap,
  createFillerInit,
  type DisplaySize,
  encodeFiller,
  encodePreroll,
  FILLER_INIT,
  type Init,
  MAX_FILLER_DURATION,
  readDisplaySize,
  readSamples,
  readTiming,
} from "./fmp4.js";
import { isNonIdrPicture } from "./h264.js";
import { PresentationOrder } from "./presentation-order.js";
import { type Bytes, TRACK_ENTRIES, VIDEO_TIMESCALE } from "./protocol.js";
import { RandomAccess } from "./random-access.js";
import { type Span, sliceFrames, TOLERANCE } from "./span.js";
import type { TrackBuffer } from "./track-buffer.js";

/** How far filler reaches ahead of the playhead. */
export const FILLER_LEAD = 170;
/** How long a late video span is awaited while the audio goes on. */
export const VIDEO_GRACE = 400;
/** The media that is kept behind the playhead. Video is kept from the keyframe before that. */
export const BACK_BUFFER = 20_000;
/** Bounds the video that is kept for decoding forward. */
const MAX_SEQUENCE_DURATION = 10_000;

/** Its start and end are those of its display. */
export interface VideoSpan extends Span {
  /** One more than the previous span's if no frame lies between them and the rendition is the same. Otherwise higher. */
  ordinal: number;
}

/** An appended range. The track of filler is TRACK_ENTRIES. */
interface VideoRange extends Pick<VideoSpan, "start" | "end" | "track" | "ordinal"> {
  /** The decode time of the last frame. */
  decodeTime: number;
}

/** An appended keyframe. */
interface Keyframe {
  presentationTime: number;
  /** The ordinal of its span, if it starts an open GOP that was appended as the continuation of another. */
  dependentOrdinal: number | undefined;
}

/** Returns the presentation time of the keyframe of span, if that starts an open GOP. */
function findOpenGopStart(span: VideoSpan): number | undefined {
  if (!span.keyframe) return undefined;
  const { start, samples } = readSamples(span.data);
  return samples[0] && isNonIdrPicture(samples[0].data) ? ((start + samples[0].offset) * 1000) / VIDEO_TIMESCALE : undefined;
}

function followsFrame(span: Span, frame: { decodeTime: number } | undefined): boolean {
  return (span.frames[0]?.decodeTime ?? 0) > (frame?.decodeTime ?? 0) + TOLERANCE;
}

export class VideoQueue {
  ranges: VideoRange[] = [];
  #keyframes: Keyframe[] = [];
  #order = new PresentationOrder();
  /** Decodable spans that are not appended yet. */
  #pending: { span: VideoSpan; isProvisional: boolean }[] = [];
  /** The spans from the last keyframe on, whether they were appended or came too late. */
  #sequence: VideoSpan[] = [];
  /** The latest spans of any GOP. */
  #history: VideoSpan[] = [];
  /** Converts the spans of the current GOP, if that is open and the decoder starts with it. */
  #randomAccess: RandomAccess | undefined;
  /** The target of the latest seek. The decoder starts with the last keyframe up to it, which may arrive later. */
  #seekPosition = -Infinity;
  #lastFragment: Bytes | undefined;
  #fillerInit: Init;

  /** size is that of the show, until a span gives it. */
  constructor(
    readonly buffer: TrackBuffer,
    size?: DisplaySize,
  ) {
    this.#fillerInit = size ? createFillerInit(size) : FILLER_INIT;
  }

  get hasPending(): boolean {
    return this.#pending.length > 0;
  }

  /** The end of the latest decodable span, even if filler has taken its place. */
  get decodableEnd(): number {
    return this.#sequence.at(-1)?.end ?? -Infinity;
  }

  /**
   * Adds a decodable span, which replaces the pending spans that do not precede it. A provisional
   * span is appended as late as possible, since another rendition may replace it.
   */
  add(span: VideoSpan, isProvisional: boolean): void {
    const earlier = this.#pending.filter(
      (pending) => pending.span.track === span.track || followsFrame(span, pending.span.frames[0]),
    );
    this.#pending = [...earlier, { span, isProvisional }];
  }

  /** Appends the spans that are due. position is the playhead. */
  appendSpans(position: number, isPlaying: boolean): void {
    for (let next = this.#pending[0]; next; next = this.#pending[0]) {
      if (next.isProvisional && isPlaying && next.span.start - position > FILLER_LEAD) return;
      this.#pending.shift();
      this.#appendSpan(next.span, position);
    }
  }

  /** Appends filler up to end. */
  appendFiller(end: number, position: number): void {
    // Filler far behind the playhead would never be shown.
    let start = Math.max(this.ranges.at(-1)?.end ?? 0, Math.min(end, position) - 2 * VIDEO_GRACE);
    if (end - start <= TOLERANCE || end - start > BACK_BUFFER) return;
    this.ranges.push({ start, end, track: TRACK_ENTRIES, ordinal: 0, decodeTime: end });
    for (let count = Math.ceil((end - start) / MAX_FILLER_DURATION); count > 0; count--) {
      const fragmentEnd = start + (end - start) / count;
      this.#append(this.#fillerInit, encodeFiller(start, fragmentEnd));
      start = fragmentEnd;
    }
  }

  /** Removes the video before the last keyframe up to end. A SourceBuffer also removes the frames that depend on removed ones. */
  removeBefore(end: number): void {
    const firstTime = this.#findKeyframe(end)?.presentationTime ?? 0;
    if (firstTime > TOLERANCE) this.buffer.removeBefore(firstTime - TOLERANCE);
    this.#keyframes = this.#keyframes.filter(({ presentationTime }) => presentationTime >= firstTime);
    this.ranges = this.ranges.filter((range, index, ranges) => range.end > end || index === ranges.length - 1);
  }

  /** Removes all video. */
  clear(): void {
    this.#removeRanges();
    [this.#pending, this.#sequence, this.#history] = [[], [], []];
  }

  /** Removes the appended video if the browser has evicted some after position. The next span decodes forward from its keyframe. */
  handleEviction(position: number): void {
    if (this.ranges.some((range) => range.end > position && !this.buffer.hasRange(range))) this.#removeRanges();
  }

  /**
   * A seek restarts the decoder at the keyframe before position. If that depends on
   * the GOP before it, this appends the video again from there, and returns true.
   */
  prepareSeek(position: number): boolean {
    this.#seekPosition = position;
    const firstOrdinal = this.#findKeyframe(position)?.dependentOrdinal;
    if (firstOrdinal === undefined) return false;
    const [spans, pending] = [this.#history.filter(({ ordinal }) => ordinal >= firstOrdinal), this.#pending];
    this.clear();
    for (const span of spans) this.#appendSpan(span, position);
    this.#pending = pending;
    return true;
  }

  #removeRanges(): void {
    if (this.ranges.length > 0) this.buffer.removeBefore(Infinity);
    [this.ranges, this.#keyframes, this.#order] = [[], [], new PresentationOrder()];
  }

  /** Returns the keyframe with which a decoder starts at position. */
  #findKeyframe(position: number): Keyframe | undefined {
    return this.#keyframes.findLast(({ presentationTime }) => presentationTime <= position);
  }

  #append(init: Init, fragment: Bytes, dependentOrdinal?: number): void {
    this.#lastFragment = this.#order.delayEarlyFrames(fragment);
    this.buffer.append(init, this.#lastFragment);
    const { keyframe, frames } = readTiming(this.#lastFragment, VIDEO_TIMESCALE);
    if (keyframe && frames[0]) this.#keyframes.push({ presentationTime: frames[0].presentationTime, dependentOrdinal });
  }

  #convertSpan({ data }: VideoSpan): Bytes | undefined {
    return this.#randomAccess ? this.#randomAccess.convertPart(data) : data;
  }

  #appendSpan(span: VideoSpan, position: number): void {
    const [last, earlier] = [this.ranges.at(-1), span.keyframe ? [] : this.#sequence];
    const isDecodable = span.keyframe || earlier.at(-1)?.ordinal === span.ordinal - 1;
    const isRecent = ({ start }: VideoSpan) => span.end - start <= MAX_SEQUENCE_DURATION;
    this.#sequence = isDecodable && isRecent(earlier[0] ?? span) ? [...earlier, span] : [];
    this.#history = [...this.#history.filter(isRecent), span];
    if (span.keyframe) this.#fillerInit = createFillerInit(readDisplaySize(span.init.data));
    const { start, end, track, ordinal } = span;
    const range: VideoRange = { start, end, track, ordinal, decodeTime: span.frames.at(-1)?.decodeTime ?? start };
    // Filler between consecutive spans would reset the decoder, whose state an open GOP needs.
    const openGopStart = findOpenGopStart(span);
    if (last?.track === track && last.ordinal === ordinal - 1 && (openGopStart ?? Infinity) > this.#seekPosition) {
      if (span.keyframe) this.#randomAccess = undefined;
      const [previous, fragment] = [this.#lastFragment, this.#convertSpan(span)];
      const dependentOrdinal = openGopStart === undefined ? undefined : ordinal;
      if (fragment) this.#append(span.init, previous ? closeDecodeGap(previous, fragment) : fragment, dependentOrdinal);
      this.ranges.push(range);
      return;
    }
    if (isDecodable) this.#restartDecoder(earlier, span, range, position);
  }

  /** Appends the frames of span that follow the appended video. earlier has the spans from its keyframe on. */
  #restartDecoder(earlier: VideoSpan[], span: VideoSpan, range: VideoRange, position: number): void {
    const [last, reorderDelay] = [this.ranges.at(-1), span.start - (span.frames[0]?.decodeTime ?? 0)];
    const shownIndex = span.frames.findIndex(
      ({ decodeTime }) =>
        !last ||
        decodeTime + reorderDelay >= last.end - TOLERANCE ||
        (last.track !== TRACK_ENTRIES && decodeTime > last.decodeTime + TOLERANCE),
    );
    if (shownIndex < 0) return;
    const hidden = [...earlier, ...(shownIndex > 0 ? [sliceFrames(span, 0, shownIndex)] : [])];
    const openGopStart = findOpenGopStart(earlier[0] ?? span);
    this.#randomAccess = openGopStart === undefined ? undefined : new RandomAccess();
    const preroll = hidden.flatMap((other) => this.#convertSpan(other) ?? []);
    const fragment = this.#convertSpan(sliceFrames(span, shownIndex));
    if (!fragment) return;
    range.start = Math.max((span.frames[shownIndex]?.decodeTime ?? 0) + reorderDelay, openGopStart ?? 0);
    // Across a short gap the last picture stays, since filler would flash.
    const isAdjacent = last !== undefined && last.track !== TRACK_ENTRIES && range.start - last.end <= MAX_FILLER_DURATION;
    if (last && !isAdjacent) this.appendFiller(range.start, position);
    const previous = this.#lastFragment;
    // An element decodes forward only in a seek, which interrupts the audio. So the frames
    // since the keyframe are moved to just before fragment, where they are never shown.
    if (hidden[0] && previous) this.#append(hidden[0].init, encodePreroll(previous, preroll, fragment));
    this.#append(span.init, isAdjacent && previous && !hidden[0] ? closeDecodeGap(previous, fragment) : fragment);
    this.ranges.push(range);
  }
}
