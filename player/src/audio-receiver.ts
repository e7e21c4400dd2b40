// Merges the audio of overlapping streams into the master clock. Times are in ms.
import { AudioLag } from "./audio-lag.js";
import { SILENCE_TIMEOUT } from "./failover.js";
import { MAX_TARGET } from "./pacer.js";
import { PART_DURATION } from "./planner.js";
import { type FrameNumbers, GENERATION_SIZE, TRACK_AUDIO, TRACK_ENTRIES } from "./protocol.js";
import { type AudioSpan, findKnownAudioEnd, type Span, trimAudio } from "./span.js";
import { EMPTY_INIT, MIN_LIVE_CHUNK_IDLE, MIN_LIVE_IDLE, type Stream } from "./stream.js";
import type { Viewer, ViewerOptions } from "./viewer.js";

/** Reaches from the newest part back to the highest playout target. */
const JOIN_AUDIO_PARTS = 5;
/** How far back an edge has the entries, and so the events, that a previous viewing did not receive. */
const MAX_RESUME_PARTS = 25;
/** A replacement whose audio trails by more, as without chunks, needs a buffer that covers the wait for a part. */
const MAX_REPLACEMENT_LAG = 100;
const PART_BUFFER = PART_DURATION + 30;

export class AudioReceiver {
  nextIndex: number;
  /** The newest part, and the value of audio_after. */
  lastPart: AudioSpan | undefined;
  nextPosition = "";
  /** The end of the audio that has arrived, on the timeline. */
  end = -Infinity;
  /** When the last audio arrived, and the last that was not late at a degraded edge. */
  time: number;
  timelyTime: number;
  /** Audio has arrived without a SILENCE_TIMEOUT since this time. */
  resumeTime = performance.now();
  /** The audio that could still play when the last arrived. */
  buffered = 0;
  /** The edge that delivered the last audio. */
  edgeUrl: string;
  readonly lag: AudioLag;
  /** The latest frames of the host that have arrived. */
  #numbers: FrameNumbers | undefined;
  /** The first part to play. Earlier ones are requested only for their events. */
  readonly #firstIndex: number;

  constructor(
    readonly viewer: Viewer,
    readonly options: ViewerOptions,
  ) {
    const { session, source, resumeIndex } = options;
    const { index, capture_time_us } = session.position;
    this.lag = new AudioLag(source.clock, capture_time_us / 1000);
    this.nextIndex = this.#firstIndex = Math.max(viewer.video.nextIndex, index - JOIN_AUDIO_PARTS);
    if (resumeIndex >= index - MAX_RESUME_PARTS) this.nextIndex = Math.min(this.nextIndex, resumeIndex);
    this.edgeUrl = session.edge.url;
    this.time = this.timelyTime = this.resumeTime + 2 * source.clock.roundTrip;
  }

  /** The position on the timeline that the audio of a stream must have reached before it is the only one. */
  get timelyEnd(): number {
    const { playout } = this.options;
    return this.end - Math.max(MAX_REPLACEMENT_LAG, playout.isPlaying ? playout.playableLength - PART_BUFFER : Infinity);
  }

  /** On a link that is too slow for video, the headers of chunks would add half of the bitrate, and their single packets measure nothing. */
  needsWholeParts(): boolean {
    const { playout } = this.options;
    if (
      this.viewer.selectedVideo ||
      this.viewer.tracks.declaredVideo === 0 ||
      this.nextPosition === "" ||
      this.viewer.protocol === "hls"
    )
      return false;
    return (
      !playout.isPlaying ||
      this.viewer.path.isBehind ||
      playout.playableLength >= PART_BUFFER + MAX_REPLACEMENT_LAG ||
      this.viewer.router.streams.some(({ isWhole }) => isWhole)
    );
  }

  receive(now: number, stream: Stream, span: AudioSpan): void {
    const { source, playout, onEnd } = this.options;
    const isNewIndex = span.index >= this.nextIndex;
    const isNewPart = isNewIndex && !span.chunk;
    const frames = trimAudio(span, findKnownAudioEnd(span, this.end, this.#numbers));
    const isFirstCopy = isNewPart || frames !== undefined;
    const isLate = stream.state?.degraded === true && source.clock.measureAge(now, span.captureTime) > MAX_TARGET;
    const hasWaited = span.chunk ? stream.meter.idle >= MIN_LIVE_CHUNK_IDLE : now - stream.audioTime >= MIN_LIVE_IDLE;
    stream.isLive ||= stream.audioEnd > -Infinity && hasWaited;
    [stream.audioEnd, stream.audioTime] = [Math.max(stream.audioEnd, span.end), now];
    if (!span.chunk) stream.nextAudio = span.index + 1;
    this.viewer.router.observeAudio(now, stream, isFirstCopy, isLate);
    this.viewer.applyState(stream);
    if (isNewIndex && Math.floor(span.index / GENERATION_SIZE) !== Math.floor(this.nextIndex / GENERATION_SIZE)) {
      onEnd(new Error("the channel continues on a new timeline"));
      return;
    }
    // The buffer adapts to a slower replacement while the stream that it replaces still delivers.
    const isReplacement = stream.role === "active" && span.end > span.start && span.track === TRACK_AUDIO;
    const awaitsVideo =
      (this.viewer.tracks.available & this.viewer.tracks.declaredVideo) !== 0 &&
      this.viewer.selectedVideo > 0 &&
      !this.viewer.router.isInOutage;
    playout.isLive ||= stream.isLive && isFirstCopy && !awaitsVideo;
    if (stream.isLive && (frames || isReplacement))
      this.viewer.observeArrival(now, span, (frames ?? span).captureTime, hasWaited);
    if (!isFirstCopy) return;
    if (now - this.time >= SILENCE_TIMEOUT) this.resumeTime = now;
    if (!isLate) this.timelyTime = now;
    [this.edgeUrl, this.time] = [stream.edge.url, now];
    if (isNewPart) {
      if (this.lastPart && span.discontinuity !== this.lastPart.discontinuity)
        this.viewer.sessions.trackChange = { index: span.index, time: now };
      [this.nextIndex, this.lastPart] = [span.index + 1, span];
    }
    if (frames) this.#add(now, frames);
    // A check at each chunk would keep the ladder from confirming a slow transfer.
    if (isNewPart) this.viewer.video.checkStream(now, span);
    this.viewer.update(now);
  }

  #add(now: number, span: AudioSpan): void {
    [this.end, this.#numbers] = [span.end, span.numbers ?? this.#numbers];
    this.lag.observe(now, span);
    if (span.chunk) this.nextPosition = span.chunk.nextPosition;
    if (span.chunk || span.index >= this.#firstIndex) this.options.playout.addAudio(now, span);
    this.buffered = this.options.playout.playableLength;
  }

  /** In a channel without audio, a video chunk advances the clock ahead of its entry. */
  advanceClock(now: number, { start, end, index }: Span, captureTime: number): void {
    const timing = { start, end, keyframe: true, offset: 0, frames: [] };
    const clock = { ...timing, track: TRACK_ENTRIES, index, init: EMPTY_INIT, data: EMPTY_INIT.data, captureTime, hold: false };
    const span = trimAudio(clock, this.end);
    if (span) this.#add(now, { ...span, index: Math.max(index, this.#firstIndex) });
  }
}
