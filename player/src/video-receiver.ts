// Passes the video of overlapping streams to the playout, and their speed to the ladder. Times are in ms.
import { AUDIO_ONLY, MAX_VIDEO_LAG, MIN_BACKLOG_DURATION, type Transfer, UP_HEADROOM } from "./ladder.js";
import { MAX_TARGET } from "./pacer.js";
import { PART_DURATION, type Planner, type Transition } from "./planner.js";
import { GENERATION_SIZE, TRACK_ENTRIES, TRACK_VIDEO_0 } from "./protocol.js";
import { ANSWER_TIMEOUT } from "./router.js";
import type { AudioSpan, Span } from "./span.js";
import { addTransfers, MIN_LIVE_CHUNK_IDLE, MIN_LIVE_IDLE, NO_TRANSFER, type Stream, type StreamStart } from "./stream.js";
import { VideoCursor } from "./video-cursor.js";
import { VideoPosition } from "./video-position.js";
import type { Viewer, ViewerOptions } from "./viewer.js";

/** The most by which live video trails the audio. */
const MAX_LIVE_PARTS = 4;
/** Over two packets. */
const MIN_BURST_BYTES = 3000;
/** Beyond a round trip, how long a join waits for the edge to select a higher rendition. */
const SWITCH_MARGIN = 125;
/** This many late streams in a row without a timely part show that the link carries a rendition's mean bitrate, but not its keyframes. */
const MAX_LATE_STREAMS = 3;

export class VideoReceiver {
  readonly position: VideoPosition;
  readonly cursor: VideoCursor;
  /** When the last frames of track arrived, and the last gap. */
  time = 0;
  gapTime = -Infinity;
  /** The streams of the selected rendition that have been abandoned since a video part was in time. */
  #lateStreamCount = 0;

  constructor(
    readonly viewer: Viewer,
    readonly options: ViewerOptions,
  ) {
    this.position = new VideoPosition(options.session.position, options.source.clock, options.playout);
    this.cursor = new VideoCursor(this.position.keyframe);
  }

  get track(): number {
    return this.cursor.track;
  }

  get nextIndex(): number {
    return this.cursor.nextIndex;
  }

  /** Whether a stream delivers the current rendition. */
  get isFed(): boolean {
    return this.viewer.router.streams.some(({ video }) => video > 0 && video === this.track);
  }

  /** Returns the track that a join plays until a distant keyframe of video, or 0. */
  selectInterimTrack(now: number, video: number): number {
    const lowest = TRACK_VIDEO_0 + this.viewer.ladder.lowest;
    if (this.viewer.router.streams.some((stream) => stream.video === lowest)) return 0;
    const planner = this.#createPlanner(now);
    return planner.needsInterimRendition(this.viewer.tracks.measureSpeed(video), this.viewer.tracks.measureSpeed(lowest))
      ? lowest
      : 0;
  }

  /** Returns where a new stream of the track video starts. */
  findStart(now: number, video: number): Pick<StreamStart, "videoFrom" | "alignToKeyframe" | "videoAfter" | "videoCaptureEnd"> {
    let transition: Transition = "restart";
    if (video === this.track) transition = this.cursor.hasGap ? "restart" : "same_track";
    else if (this.isFed) transition = video < this.track ? "step_up" : "step_down";
    const planner = this.#createPlanner(now);
    const followsInterim =
      !planner.position.hasStarted && this.viewer.router.streams.some((stream) => stream.isInterim && stream.video !== video);
    const [videoFrom, alignToKeyframe] = followsInterim
      ? [planner.position.newest + 1, true]
      : planner.findStart(transition, this.viewer.tracks.measureSpeed(video));
    const firstIndex = this.viewer.audio.nextIndex - (this.viewer.audio.nextIndex % GENERATION_SIZE);
    const videoAfter = alignToKeyframe ? "" : this.cursor.nextPosition;
    return { videoFrom: Math.max(videoFrom, firstIndex), alignToKeyframe, videoAfter, videoCaptureEnd: this.cursor.captureEnd };
  }

  /** Records that stream omits video up to the index to. */
  observeGap(now: number, stream: Stream, to: number): void {
    this.cursor.observeGap(stream, to);
    [stream.nextVideo, this.gapTime] = [to, now];
    this.options.playout.isLive ||= to >= this.viewer.audio.nextIndex && now - this.viewer.audio.resumeTime > 2 * PART_DURATION;
  }

  /** Takes the ladder back from an edge that does not adapt. */
  checkAdaptation(now: number): void {
    this.viewer.ladder.audioLag = this.viewer.audio.lag.measure(now);
    const stream = this.viewer.router.streams.find(({ role, maxVideo }) => role === "active" && maxVideo > 0);
    if (!stream) return;
    // An edge of an earlier release ignores adapt.
    if (!stream.hasSwitch && (stream.nextVideo > 0 || (stream.nextAudio > 0 && now - stream.roleTime > ANSWER_TIMEOUT)))
      this.viewer.ladder.edgeAdapts = false;
    // A link that has collapsed drops packets, and then delivers nothing for a while.
    const progress = stream.meter.measureProgress(now);
    if (progress && stream.video > 0) this.observeBacklog(now, stream, 0, progress);
    // A proxy that buffers hides a slow link from the edge, and delivers in bursts that the ladder cannot measure.
    if (stream.isLive && stream.video > 0 && this.viewer.audio.lag.isQueued)
      this.observeBacklog(now, stream, MAX_VIDEO_LAG, NO_TRANSFER);
  }

  /** Follows the edge, which continues stream on another track. */
  followSwitch(now: number, stream: Stream, video: number, index: number): void {
    const isSelected = stream.role === "active" && stream.video === this.viewer.selectedVideo;
    // A stream that the ladder has left is replaced, and carries the audio until then.
    if (isSelected) this.viewer.ladder.follow(now, video ? video - TRACK_VIDEO_0 : AUDIO_ONLY);
    stream.hasSwitch = true;
    if (video === stream.video && index === Math.max(stream.nextVideo, stream.start.videoFrom)) return;
    [stream.video, stream.nextVideo, stream.hasVideoGap] = [video, index, true];
    [stream.chunkTransfer, stream.isLate, stream.lateCount] = [NO_TRANSFER, false, 0];
    if (!isSelected || this.options.playout.hasStarted || this.track === 0) return;
    stream.isLive = false;
    this.restartJoin();
  }

  /** A video stream that is silent while audio arrives has stalled. */
  checkStream(now: number, audio: AudioSpan): void {
    const video = this.viewer.router.streams.find(({ role, hasAudio }) => role === "active" && !hasAudio);
    if (!video) return;
    const lag = now - Math.max(video.meter.readTime, this.viewer.audio.resumeTime);
    if (this.#isAudioDelayedBy(now, video, audio)) this.observeBacklog(now, video, MAX_VIDEO_LAG, NO_TRANSFER);
    else if (video.state || lag >= ANSWER_TIMEOUT) this.observeBacklog(now, video, lag, NO_TRANSFER);
  }

  /** LL-HLS over HTTP/2 has one queue for both tracks, so video that the link cannot carry does not trail audio but delays it. */
  #isAudioDelayedBy(now: number, stream: Stream, audio: AudioSpan): boolean {
    const { source, playout } = this.options;
    const sharesQueue = this.viewer.protocol === "hls" && stream.edge.url.startsWith("https:") && stream.nextVideo > 0;
    const isLate = playout.hasStarted && source.clock.measureAge(now, audio.captureTime) > MAX_TARGET - PART_DURATION;
    return sharesQueue && isLate && this.viewer.tracks.measureSpeed(stream.video) < UP_HEADROOM;
  }

  receive(now: number, stream: Stream, span: Span, transfer: Transfer): void {
    const [{ playout, source }, cursor] = [this.options, this.cursor];
    const hasFrames = span.frames.length > 0;
    const hasWaited = stream.meter.idle >= (span.chunk ? MIN_LIVE_CHUNK_IDLE : MIN_LIVE_IDLE);
    stream.isLive ||= stream.nextVideo > 0 && hasWaited && span.index + MAX_LIVE_PARTS > this.viewer.audio.nextIndex;
    stream.nextVideo = Math.max(stream.nextVideo, span.chunk ? span.index : span.index + 1);
    this.viewer.router.observeVideo();
    if (this.viewer.protocol === "hls") this.viewer.sessions.observeVideoSize(now, span);
    const [isSelected, hasHole] = [span.track === this.viewer.selectedVideo, cursor.hasHoleBefore(span)];
    // After a hole, the first keyframe of any rendition is used.
    const startsInterim = stream.isInterim === true && cursor.track === 0;
    const isSwitch = span.track !== cursor.track && span.keyframe && (isSelected || hasHole || startsInterim);
    // The edge may restart a join on a higher rendition once it has seen the first acknowledgements.
    if (isSwitch && stream.start.isJoin && stream.maxVideo > 0 && span.track > stream.maxVideo)
      playout.startTime ||= now + source.clock.roundTrip + SWITCH_MARGIN;
    const frames = cursor.advance(stream, span, isSwitch);
    // Playback must not outrun a backlog from which it plays.
    const isPlayed = playout.isPlaying && frames !== undefined && frames.start > playout.position;
    // In one response, audio overtakes the backlog of video.
    const isLive = stream.isLive && (!stream.hasAudio || span.end > this.viewer.audio.end - PART_DURATION);
    if ((isLive || isPlayed) && hasFrames && this.viewer.audio.lastPart && span.track === cursor.track) {
      playout.isLive = true;
      this.viewer.observeArrival(
        now,
        span,
        this.viewer.audio.lastPart.captureTime + span.start - this.viewer.audio.lastPart.start,
        hasWaited,
      );
    }
    if (frames) {
      this.time = now;
      if (frames.keyframe && !span.chunk) this.position.observeKeyframe(span.index);
      if (span.chunk && this.viewer.audio.lastPart?.track === TRACK_ENTRIES)
        this.viewer.audio.advanceClock(now, span, span.chunk.captureTime);
      playout.addVideo(frames, frames.keyframe && !isSelected && !hasHole && !startsInterim);
    }
    if (hasFrames)
      stream.isLate = playout.isPlaying && (frames ?? span).start < (span.chunk ? playout.position : playout.videoDeadline);
    stream.chunkTransfer = addTransfers(stream.chunkTransfer, transfer);
    stream.hasBurst ||= span.data.length >= (span.chunk ? MIN_BURST_BYTES : 1);
    if (hasFrames && playout.isPlaying && span.end < playout.position && !hasWaited)
      this.observeBacklog(now, stream, (this.viewer.audio.nextIndex - span.index) * PART_DURATION, stream.chunkTransfer);
    else if (span.chunk && stream.chunkTransfer.duration >= MIN_BACKLOG_DURATION)
      this.observeBacklog(now, stream, 0, stream.chunkTransfer);
    if (!span.chunk) this.#finishPart(now, stream);
    this.viewer.update(now);
  }

  #finishPart(now: number, stream: Stream): void {
    // Single packets arrive at once over any link.
    if (stream.hasBurst) [stream.burstTransfer, stream.hasBurst] = [stream.chunkTransfer, false];
    const transfer = stream.chunkTransfer.byteCount > 0 ? (stream.burstTransfer ?? NO_TRANSFER) : NO_TRANSFER;
    [stream.chunkTransfer, stream.lateCount] = [NO_TRANSFER, stream.isLate ? stream.lateCount + 1 : 0];
    if (!stream.isLate) this.#lateStreamCount = 0;
    if (!stream.controller.signal.aborted && transfer.byteCount > 0) this.viewer.ladder.observeTransfer(now, transfer);
    this.#abandonLateVideo(now, stream);
  }

  /** Passes the progress of the video of stream to the ladder, and abandons it if it is too slow. */
  observeBacklog(now: number, stream: Stream, lag: number, progress: Transfer): void {
    const isSelected = stream.video === this.viewer.selectedVideo;
    // A predecessor that was expected to keep up may have slowed further.
    if (isSelected ? !this.viewer.ladder.observeBacklog(now, lag, progress) : progress.duration < 3 * MIN_BACKLOG_DURATION)
      return;
    if (isSelected && progress.byteCount === 0) this.viewer.router.closeStreams((other) => other === stream);
    this.#abandonLateVideo(now, stream);
  }

  /** Closes stream if a keyframe brings video sooner than it does: after a step down, or when it is behind the playhead. */
  #abandonLateVideo(now: number, stream: Stream): void {
    const { playout } = this.options;
    const [selected, next] = [this.viewer.selectedVideo, Math.max(stream.nextVideo, stream.start.videoFrom)];
    if (stream.maxVideo && this.viewer.ladder.isDelegated(now)) return;
    if (stream.controller.signal.aborted || (selected && stream.video > selected && (playout.hasStarted || stream.isInterim)))
      return;
    const [planner, speed] = [this.#createPlanner(now), this.viewer.tracks.measureSpeed(stream.video)];
    const isPredecessor = selected > 0 && stream.video === this.track;
    const isKept =
      stream.video === selected
        ? planner.keepsLateStream(next, speed, stream.lateCount)
        : isPredecessor && planner.keepsPredecessor(next, speed, this.viewer.tracks.measureSpeed(selected));
    if (isKept) return;
    if (
      stream.video === selected &&
      ++this.#lateStreamCount >= MAX_LATE_STREAMS &&
      playout.hasStarted &&
      this.viewer.ladder.isConstrained(now)
    ) {
      this.#lateStreamCount = 0;
      this.viewer.ladder.observeCongestion(now, this.viewer.ladder.bandwidth);
    }
    this.viewer.router.closeStreams(({ video }) => video === stream.video);
    if (!playout.hasStarted) this.restartJoin();
  }

  /** Drops the video of a join that has not started to play. */
  restartJoin(): void {
    this.options.playout.restartJoin();
    this.cursor.track = 0;
  }

  #createPlanner(now: number): Planner {
    return this.position.createPlanner(now, this.viewer.audio.lastPart, this.nextIndex);
  }
}
