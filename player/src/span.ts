// The unit of playout: consecutive frames of one track, from a part or from a chunk. Times are in ms.
import { encodeFragment, type Init, readSamples, readTimescale, readTiming, type Timing } from "./fmp4.js";
import type { Bytes, FrameNumbers } from "./protocol.js";

/** Rounding error between timelines in different timescales. */
export const TOLERANCE = 1;

/** Its track is TRACK_ENTRIES, and it has no data, in the clock of a channel without audio. */
export interface Span extends Timing {
  track: number;
  /** For a chunk, the lowest index of a part that can have its first frame. */
  index: number;
  init: Init;
  data: Bytes;
  /** The host's session for video over push. It is absent or 0 if unknown. */
  session?: number;
  /** Absent if the edge has not stated them. Filler has none, so audio may have more frames than numbers. */
  numbers?: FrameNumbers | undefined;
  /** Set only for a chunk. */
  chunk?: {
    captureTime: number;
    /** The value of audio_after or video_after with which a response continues after the chunk. */
    nextPosition: string;
  };
}

/** A span of the master clock. */
export interface AudioSpan extends Span {
  captureTime: number;
  /** True if the origin wrote it while the host was silent. */
  hold: boolean;
  /** The discontinuity sequence number, over LL-HLS. */
  discontinuity?: number;
}

/** Returns the frames [from, to) of span, which must be at least one. */
export function sliceFrames<Kind extends Span>(span: Kind, from: number, to = span.frames.length): Kind {
  if (to - from === span.frames.length) return span;
  const { start, samples } = readSamples(span.data);
  const sliceStart = samples.slice(0, from).reduce((time, { duration }) => time + duration, start);
  const data = encodeFragment(sliceStart, samples.slice(from, to));
  return { ...span, ...readTiming(data, readTimescale(span.init.data)), data };
}

/** Returns how many frames at the start of span are not after those of last, or undefined if the numbers cannot tell. */
export function countKnownFrames({ numbers, frames }: Span, last: FrameNumbers | undefined): number | undefined {
  if (!numbers || numbers.session !== last?.session) return undefined;
  // Any filler is taken to precede the host's frames, as it does where a track resumes.
  return last.end <= numbers.first ? 0 : frames.length - Math.max(numbers.end - last.end, 0);
}

/**
 * Returns the position up to which a viewer has the frames of span, if its audio reaches end and the frames of last.
 * A new origin can list known frames again at later positions.
 */
export function findKnownAudioEnd(span: AudioSpan, end: number, last: FrameNumbers | undefined): number {
  const count = span.start < end - TOLERANCE ? 0 : countKnownFrames(span, last);
  return count ? span.start + ((span.end - span.start) * count) / span.frames.length : end;
}

/** Returns the frames of span that lie mostly after position, or undefined if it has none. */
export function trimAudio(span: AudioSpan, position: number): AudioSpan | undefined {
  if (span.end <= position + TOLERANCE || span.end === span.start) return undefined;
  if (span.start >= position - TOLERANCE) return span;
  const frameCount = span.frames.length;
  const count = Math.round(((position - span.start) * frameCount) / (span.end - span.start));
  if (frameCount > 0 && count === frameCount) return undefined;
  const trimmed = frameCount > 0 ? sliceFrames(span, count) : { ...span, start: position };
  return { ...trimmed, captureTime: span.captureTime + trimmed.start - span.start };
}
