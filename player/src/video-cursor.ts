// Merges the video of overlapping streams into one decodable sequence, in which each frame occurs once. Times are in ms.
import type { FrameTime } from "./fmp4.js";
import { PART_DURATION } from "./planner.js";
import type { FrameNumbers } from "./protocol.js";
import { countKnownFrames, type Span, sliceFrames, TOLERANCE } from "./span.js";
import type { Stream } from "./stream.js";
import type { VideoSpan } from "./video-queue.js";

export class VideoCursor {
  /** The rendition of the last frame, or 0. */
  track = 0;
  /** The value of video_after that continues track, or "". */
  nextPosition = "";
  /** The capture time of the end of the chunk that nextPosition follows. */
  captureEnd = 0;
  /** True from a gap in the video until more of it arrives. */
  hasGap = false;
  #lastFrame: FrameTime | undefined;
  /** The stream that delivered the last frame. */
  #lastStream: Stream | undefined;
  /** The host's session of the last frame, or 0 if it is unknown. */
  #session = 0;
  /** The numbers of the last frames of track that had any. */
  #numbers: FrameNumbers | undefined;
  #end = -Infinity;
  #ordinal = 0;
  /** B-frames delay the display of all video by the keyframe's composition offset. */
  #reorderDelay = 0;

  /** nextIndex is the first index whose part the viewer lacks, wholly or in part. */
  constructor(public nextIndex: number) {}

  /** The decode time of the last frame. */
  get decodeTime(): number {
    return this.#lastFrame?.decodeTime ?? -Infinity;
  }

  /** Reports whether the viewer has every frame before the next one of stream. */
  #isConnected(stream: Stream): boolean {
    return stream.video === this.track && !stream.hasVideoGap && stream.videoDecodeTime <= this.decodeTime + TOLERANCE;
  }

  /** Records that stream omits video up to the index to. */
  observeGap(stream: Stream, to: number): void {
    this.hasGap ||= stream.video === this.track && (to > this.nextIndex || stream.videoDecodeTime === this.decodeTime);
    stream.hasVideoGap = true;
  }

  /** Reports whether video is missing before span. */
  hasHoleBefore(span: Span): boolean {
    return span.index > this.nextIndex && span.start - this.#end > PART_DURATION / 2;
  }

  /** Returns the new frames of span, the next of stream, or undefined if none can be decoded. startsTrack selects span's rendition. */
  advance(stream: Stream, span: Span, startsTrack: boolean): VideoSpan | undefined {
    // A gap does not revoke the chunks of its indexes, and the edge continues those only if no frame is missing.
    if (span.chunk && !span.keyframe) stream.hasVideoGap = false;
    if (startsTrack) this.#numbers = undefined;
    const numberedCount = span.track === this.track ? countKnownFrames(span, this.#numbers) : undefined;
    const overlapCount = startsTrack || numberedCount ? 0 : this.#countOverlappingFrames(span);
    const startsOver = () => numberedCount === 0 || this.#startsSession(stream, span, overlapCount);
    const restarts = startsTrack || (overlapCount > 0 && span.keyframe && startsOver());
    const knownCount = restarts ? 0 : (numberedCount ?? overlapCount);
    const isDecodable = startsTrack || this.#isConnected(stream) || (span.keyframe && span.track === this.track);
    const isContinuation = !restarts && (knownCount > 0 || this.#isConnected(stream));
    const isNew = isDecodable && knownCount < span.frames.length;
    if (isNew) [this.track, this.#lastFrame, this.#end, this.hasGap] = [span.track, span.frames.at(-1), span.end, false];
    if (startsTrack) [this.nextIndex, this.nextPosition] = [span.index, ""];
    // Known frames can have another decode time in a part than in a chunk.
    const lastTime = span.frames.at(-1)?.decodeTime ?? stream.videoDecodeTime;
    stream.videoDecodeTime = knownCount === span.frames.length && knownCount > 0 ? Math.min(lastTime, this.decodeTime) : lastTime;
    stream.hasVideoGap &&= span.frames.length === 0;
    if (this.#isConnected(stream)) this.nextIndex = Math.max(this.nextIndex, span.chunk ? span.index : span.index + 1);
    if (!isNew) return undefined;
    [this.#lastStream, this.#session, this.#numbers] = [stream, span.session ?? 0, span.numbers ?? this.#numbers];
    if (span.chunk)
      [this.nextPosition, this.captureEnd] = [span.chunk.nextPosition, span.chunk.captureTime + span.end - span.start];
    const frames = sliceFrames(span, knownCount);
    if (frames.keyframe) this.#reorderDelay = frames.offset;
    this.#ordinal += isContinuation ? 1 : 2;
    return { ...frames, start: frames.start + this.#reorderDelay, end: frames.end + this.#reorderDelay, ordinal: this.#ordinal };
  }

  /** Reports whether span, whose first overlapCount frames are not after the last frame, starts a new session of the host. */
  #startsSession(stream: Stream, span: Span, overlapCount: number): boolean {
    // A stream repeats no frame.
    if (stream === this.#lastStream) return true;
    if (span.session && this.#session) return span.session > this.#session;
    // LL-HLS and edges of an earlier release state no session. A copy that surrounds the last frame has it.
    return overlapCount < span.frames.length && this.#findLastFrame(span) < 0;
  }

  /** Returns the number of frames at the start of span that are not after the last frame on the timeline. */
  #countOverlappingFrames(span: Span): number {
    if (!this.#lastFrame || span.track !== this.track) return 0;
    if (span.session && span.session < this.#session) return span.frames.length;
    const position = this.#findLastFrame(span);
    return position >= 0 ? position + 1 : span.frames.filter(({ decodeTime }) => decodeTime < this.decodeTime).length;
  }

  /** Returns the index of the last frame in span, or -1. A frame has one presentation time in every copy. */
  #findLastFrame({ frames }: Span): number {
    const lastTime = this.#lastFrame?.presentationTime ?? -Infinity;
    return frames.findIndex(({ presentationTime }) => Math.abs(presentationTime - lastTime) < TOLERANCE / 2);
  }
}
