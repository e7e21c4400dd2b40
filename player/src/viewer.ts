// One viewing of one timeline: takes spans from the router's streams, feeds the
// ladder and passes decodable media to the playout. Times are in ms.
import { AudioLag } from "./audio-lag.js";
import { ConnectionCheck, hasSecondConnection } from "./connection.js";
import type { EventQueue } from "./event-queue.js";
import { isRejectionFinal, SILENCE_TIMEOUT } from "./failover.js";
import { readHls } from "./hls-reader.js";
import {
  AUDIO_ONLY,
  Ladder,
  MAX_VIDEO_LAG,
  MIN_BACKLOG_DURATION,
  STEP_DOWN_RESERVE,
  type Transfer,
  UP_HEADROOM,
} from "./ladder.js";
import { HANDOVER_MEMORY, HANDOVER_RESERVE, MAX_TARGET } from "./pacer.js";
import { PART_DURATION, type Transition } from "./planner.js";
import type { Playout } from "./playout.js";
import { probeLink } from "./probe.js";
import {
  type Edge,
  formatChannelUrl,
  GENERATION_SIZE,
  type Session,
  type SessionTrack,
  TRACK_AUDIO,
  TRACK_ENTRIES,
  TRACK_NAMES,
  TRACK_VIDEO_0,
} from "./protocol.js";
import { readPush } from "./push-reader.js";
import { ANSWER_TIMEOUT, OUTAGE_TIMEOUT, Router, type RouterHost, type StreamTracks } from "./router.js";
import { abortLimitedSignals, type ChannelSource, fetchSession, type LiveSession } from "./session.js";
import { type AudioSpan, type Span, trimAudio } from "./span.js";
import {
  addTransfers,
  EMPTY_INIT,
  NO_TRANSFER,
  type PlaylistPosition,
  StatusError,
  type Stream,
  type StreamSink,
  type StreamStart,
  TransferMeter,
} from "./stream.js";
import { VideoCursor } from "./video-cursor.js";
import { VideoPosition } from "./video-position.js";

/** The wait before a part or a chunk that shows that it is not part of a backlog. */
const MIN_LIVE_IDLE = 30;
const MIN_LIVE_CHUNK_IDLE = 5;
/** The most by which live video trails the audio. */
const MAX_LIVE_PARTS = 4;
/** Reaches from the newest part back to the highest playout target. */
const JOIN_AUDIO_PARTS = 5;
/** The audio that fills the buffer after an outage. Older audio would only delay it. */
const OUTAGE_BACKLOG = 500;
/** With TLS a probe costs a handshake, or else its rest arrives before the audio. This lets the audio catch up. */
const FAILED_PROBE_INTERVAL = 3000;
/** A replacement whose audio trails by more, as without chunks, needs a buffer that covers the wait for a part. */
const MAX_REPLACEMENT_LAG = 100;
const PART_BUFFER = PART_DURATION + 30;
/** From this round trip on, audio has its own connection: leaving a shared one after a collapse of the link takes nearly 2 s. */
const DISTANT_ROUND_TRIP = 150;
/** Beyond a round trip, how long a join waits for the edge to select a higher rendition. */
const SWITCH_MARGIN = 125;
const SPARE_HEADROOM = 1.5;
/** A session refresh carries CMCD, and renews the alternates. LL-HLS needs it to learn of available tracks. */
const SESSION_REFRESH_INTERVAL = 30_000;
const AVAILABILITY_REFRESH_INTERVAL = 1500;
/** If push delivers nothing for this long after a session arrived, a proxy is buffering or refusing it. */
const FALLBACK_TIMEOUT = 2500;
/** How far back an edge has the entries, and so the events, that a previous viewing did not receive. */
const MAX_RESUME_PARTS = 25;

/** While the player selects the rendition, "push" uses one response for audio and one for video, and "push-single" one for both. */
export type Protocol = "push" | "push-single" | "hls";

export interface ViewerOptions {
  source: ChannelSource;
  session: LiveSession;
  playout: Playout;
  protocol: Protocol | "auto";
  initialBandwidth: number;
  /** The first index that the previous viewing of the channel did not receive, or Infinity. */
  resumeIndex: number;
  maxBitrate?: number | undefined;
  formatCmcd: () => string;
  events: EventQueue;
  /** The viewer cannot go on: the show ended (410), the token failed (401), or a new timeline needs a new join. */
  onEnd: (reason: unknown) => void;
}

export class Viewer implements RouterHost {
  readonly ladder: Ladder;
  readonly router: Router;
  protocol: Protocol;
  tracks: SessionTrack[] = [];
  receivedBytes = 0;
  readTime = 0;
  nextAudio: number;
  videoTime = 0;
  audioTime: number;
  timelyAudioTime: number;
  bufferedAudio = 0;
  readonly #audioLag: AudioLag;
  /** The origin has announced a handover that ends by this time. */
  #handoverEnd = 0;
  audioResumeTime: number;
  available = 0;
  degraded = false;
  hasLiveChunks = false;
  /** Selects the lowest rendition, in one response, until playback starts. */
  isPreloading = false;
  /** The edge that delivered the newest entry or the show's end, so it is not cut off from the replicas. */
  entryEdgeUrl: string;

  readonly #options: ViewerOptions;
  readonly #position: VideoPosition;
  readonly #cursor: VideoCursor;
  /** The first part to play. Earlier ones are requested only for their events. */
  readonly #firstAudio: number;
  #bitrates = new Map<number, number>();
  #listed: PlaylistPosition;
  /** The newest audio part, and the value of audio_after. */
  #lastAudio: AudioSpan | undefined;
  #audioAfter = "";
  /** The end of the audio that has arrived, on the timeline. */
  #audioEnd = -Infinity;
  #sessionTime = 0;
  /** When the first session arrived during the latest silence of all streams. */
  #sessionArrivalTime = 0;
  /** The index from which the tracks may differ from the last session's, and when the viewer noticed. */
  #trackChange: { index: number; time: number } | undefined;
  /** The edge that delivered the last audio part, and when any edge last sent its state. */
  #audioEdgeUrl: string;
  #stateTime = 0;
  #gapTime = -Infinity;
  /** No probe starts before this time. */
  #probeTime = 0;
  /** The latest check during the current silence of all responses, which started at readTime. */
  #silence: { check: ConnectionCheck; readTime: number } | undefined;
  #isClosed = false;

  constructor(options: ViewerOptions) {
    const { session, source, protocol } = options;
    const { index, segment, part } = session.position;
    this.#options = options;
    this.protocol = protocol === "auto" ? "push" : protocol;
    this.ladder = new Ladder(options.initialBandwidth, options.maxBitrate);
    this.router = new Router(this, session.edge, []);
    this.#position = new VideoPosition(session.position, source.clock, options.playout);
    this.#audioLag = new AudioLag(source.clock, session.position.capture_time_us / 1000);
    this.#cursor = new VideoCursor(this.#position.keyframe);
    this.nextAudio = Math.max(this.nextVideo, index - JOIN_AUDIO_PARTS);
    this.#firstAudio = this.nextAudio;
    if (options.resumeIndex >= index - MAX_RESUME_PARTS) this.nextAudio = Math.min(this.nextAudio, options.resumeIndex);
    this.#audioEdgeUrl = this.entryEdgeUrl = session.edge.url;
    this.#listed = { segment, part };
    this.audioResumeTime = performance.now();
    this.audioTime = this.timelyAudioTime = this.audioResumeTime + 2 * source.clock.roundTrip;
    this.ladder.observeSession(session.transfer ?? NO_TRANSFER);
    this.#applyEdge(session);
    this.#applyTracks(session);
  }

  get videoTrack(): number {
    return this.#cursor.track;
  }

  get nextVideo(): number {
    return this.#cursor.nextIndex;
  }

  get timelyAudioEnd(): number {
    const { playout } = this.#options;
    return this.#audioEnd - Math.max(MAX_REPLACEMENT_LAG, playout.isPlaying ? playout.playableLength - PART_BUFFER : Infinity);
  }

  get declaredVideo(): number {
    return [...this.#bitrates.keys()].reduce((bits, track) => (track >= TRACK_VIDEO_0 ? bits | (1 << track) : bits), 0);
  }

  get hasHeartbeats(): boolean {
    return this.protocol !== "hls";
  }

  get lacksAllVideo(): boolean {
    return this.declaredVideo !== 0 && (this.declaredVideo & this.available) === 0;
  }

  /** The track that the ladder requests, or 0. */
  get #selectedVideo(): number {
    const { rendition, lowest } = this.ladder;
    return rendition === AUDIO_ONLY ? 0 : TRACK_VIDEO_0 + (this.isPreloading ? lowest : rendition);
  }

  /** Whether a stream delivers the current rendition. */
  get #isFed(): boolean {
    return this.router.streams.some(({ video }) => video > 0 && video === this.videoTrack);
  }

  get #canFallBack(): boolean {
    return this.#options.protocol === "auto" && this.protocol !== "hls";
  }

  /** Reports whether push delivers nothing on a path that delivers sessions. */
  #isPushBlocked(now: number): boolean {
    if (!this.#lastAudio) return now - this.#position.joinTime >= FALLBACK_TIMEOUT;
    return this.#sessionArrivalTime > this.readTime && now - this.#sessionArrivalTime >= FALLBACK_TIMEOUT;
  }

  /** Acts on the current state. The caller runs it every few tens of ms. */
  update(now: number): void {
    const { playout } = this.#options;
    if (!this.#isClosed) {
      this.#checkAdaptation(now);
      if (this.#canFallBack && this.#isPushBlocked(now)) {
        [this.protocol, this.ladder.edgeAdapts] = ["hls", false];
        this.router.closeStreams(() => true);
      }
      this.router.isInOutage &&= !playout.isPlaying;
      this.router.checkLiveness(now);
      if (this.ladder.isDelegated(now) && !this.isPreloading) this.router.leaveCollapsedStream(now, this.#selectedVideo);
      this.router.reconcile(now, this.#listRequiredStreams(now));
      if (now >= this.router.resetEndTime) this.#startBackgroundRequests(now);
    }
    playout.isVideoInterrupted =
      this.#cursor.hasGap || !(this.#isFed || this.router.streams.some(({ video, maxVideo }) => video && maxVideo));
    playout.pacer.reserve = this.#findReserve(now);
    playout.update(now);
    if (!playout.hasStarted) return;
    this.ladder.startPlayout();
    this.isPreloading = false;
  }

  /** Takes the ladder back from an edge that does not adapt. */
  #checkAdaptation(now: number): void {
    this.ladder.audioLag = this.#audioLag.measure(now);
    const stream = this.router.streams.find(({ role, maxVideo }) => role === "active" && maxVideo > 0);
    if (!stream) return;
    // An edge of an earlier release ignores adapt.
    if (!stream.hasSwitch && (stream.nextVideo > 0 || (stream.nextAudio > 0 && now - stream.roleTime > ANSWER_TIMEOUT)))
      this.ladder.edgeAdapts = false;
    // A link that has collapsed drops packets, and then delivers nothing for a while.
    const progress = stream.meter.measureProgress(now);
    if (progress && stream.video > 0) this.#observeBacklog(now, stream, 0, progress);
    // A proxy that buffers hides a slow link from the edge, and delivers in bursts that the ladder cannot measure.
    if (stream.isLive && stream.video > 0 && this.#audioLag.isQueued)
      this.#observeBacklog(now, stream, MAX_VIDEO_LAG, NO_TRANSFER);
  }

  #listRequiredStreams(now: number): StreamTracks[] {
    const video = this.router.isInOutage ? 0 : this.#selectedVideo;
    if (this.ladder.isDelegated(now) && !this.router.isInOutage && !this.isPreloading)
      return [{ hasAudio: true, video, maxVideo: TRACK_VIDEO_0 + this.ladder.highest }];
    if (!video) return [{ hasAudio: true, video, maxVideo: 0, isWhole: this.#needsWholeAudio() }];
    const isCombined = this.protocol === "push-single" || (this.isPreloading && this.protocol === "push");
    if (isCombined) return [{ hasAudio: true, video, maxVideo: 0 }];
    return [
      { hasAudio: false, video, maxVideo: 0 },
      { hasAudio: true, video: 0, maxVideo: 0 },
    ];
  }

  /** On a link that is too slow for video, the headers of chunks would add half of the bitrate, and their single packets measure nothing. */
  #needsWholeAudio(): boolean {
    const { playout } = this.#options;
    if (this.#selectedVideo || this.declaredVideo === 0 || this.#audioAfter === "" || this.protocol === "hls") return false;
    return (
      !playout.isPlaying ||
      playout.playableLength >= PART_BUFFER + MAX_REPLACEMENT_LAG ||
      this.router.streams.some(({ isWhole }) => isWhole)
    );
  }

  /** Returns the buffer for the longest pause that the viewer foresees. */
  #findReserve(now: number): number {
    if (this.lacksAllVideo) return STEP_DOWN_RESERVE;
    return Math.max(this.ladder.findReserve(now), now < this.#handoverEnd ? HANDOVER_RESERVE : 0);
  }

  /** Returns the bit/s that the link has left beside the viewer's rendition and its keyframes. */
  measureSpareBitrate(): number {
    if (this.lacksAllVideo || (!this.#selectedVideo && this.declaredVideo !== 0)) return -Infinity;
    return (this.ladder.bandwidth || Infinity) - SPARE_HEADROOM * this.#getTotalBitrate(this.#selectedVideo);
  }

  /** Closes all streams. Buffered media plays on. */
  close(): void {
    this.#isClosed = true;
    this.#silence?.check.finish("cancelled");
    this.router.closeStreams(() => true);
  }

  cancelBackgroundRequests(): void {
    abortLimitedSignals(this.#options.source.signal);
    this.#silence?.check.finish("timed_out");
  }

  selectInterimVideo(now: number, video: number): number {
    const lowest = TRACK_VIDEO_0 + this.ladder.lowest;
    if (this.router.streams.some((stream) => stream.video === lowest)) return 0;
    const planner = this.#position.createPlanner(now, this.#lastAudio, this.nextVideo);
    return planner.needsInterimRendition(this.#measureSpeed(video), this.#measureSpeed(lowest)) ? lowest : 0;
  }

  openStream(now: number, edge: Edge, tracks: StreamTracks, role: Stream["role"]): Stream {
    const { source, formatCmcd } = this.#options;
    const start = this.#findStart(now, tracks.video);
    const stream: Stream = {
      ...tracks,
      edge,
      role,
      channelUrl: formatChannelUrl(edge.url, source.channel, source.token),
      start,
      meter: new TransferMeter(this, (progress) => stream.video && this.#observeBacklog(performance.now(), stream, 0, progress)),
      controller: new AbortController(),
      roleTime: now,
      audioTime: now,
      nextAudio: 0,
      nextVideo: 0,
      audioEnd: -Infinity,
      videoDecodeTime: this.#cursor.decodeTime,
      hasVideoGap: start.alignToKeyframe,
      chunkTransfer: NO_TRANSFER,
      isLive: false,
      isLate: false,
      lateCount: 0,
    };
    const { token } = source;
    const handleEnd = (reason: unknown) => {
      if (stream.controller.signal.aborted) return;
      const status = reason instanceof StatusError ? reason.status : 0;
      if (status === 404 && stream.role === "active") this.#trackChange ??= { index: this.nextAudio, time: performance.now() };
      // The origin confirms an end, so that of a hedge counts.
      const hasEnded = status === 410 && stream.hasAudio && stream.role !== "retired";
      if (hasEnded) this.entryEdgeUrl = edge.url;
      if (hasEnded || (status === 401 && this.#isRejectionFinal(edge.url, token))) this.#options.onEnd(reason);
      else this.router.handleFailure(performance.now(), stream);
    };
    const sink = this.#createSink(stream);
    (this.protocol === "hls" ? readHls(stream, sink, source.clock) : readPush(stream, sink, formatCmcd())).then(
      handleEnd,
      handleEnd,
    );
    return stream;
  }

  /** Reports whether the viewing ends because the edge at url has rejected a request with token. */
  #isRejectionFinal(url: string, token: string | undefined): boolean {
    const sinceAccepted = performance.now() - Math.max(this.#stateTime, this.audioTime);
    return token === this.#options.source.token && isRejectionFinal(url === this.#audioEdgeUrl, sinceAccepted);
  }

  #findStart(now: number, video: number): StreamStart {
    let transition: Transition = "restart";
    if (video === this.videoTrack) transition = this.#cursor.hasGap ? "restart" : "same_track";
    else if (this.#isFed) transition = video < this.videoTrack ? "step_up" : "step_down";
    const planner = this.#position.createPlanner(now, this.#lastAudio, this.nextVideo);
    const followsInterim =
      !planner.position.hasStarted && this.router.streams.some((stream) => stream.isInterim && stream.video !== video);
    const [videoFrom, alignToKeyframe] = followsInterim
      ? [planner.position.newest + 1, true]
      : planner.findStart(transition, this.#measureSpeed(video));
    const firstIndex = this.nextAudio - (this.nextAudio % GENERATION_SIZE);
    // A request after a reset waits for a new connection on a slow link.
    const isInterrupted = now - this.audioTime >= OUTAGE_TIMEOUT || this.audioTime < this.router.resetEndTime;
    const maxBacklog = isInterrupted ? OUTAGE_BACKLOG : 0;
    return {
      from: this.nextAudio,
      videoFrom: Math.max(videoFrom, firstIndex),
      alignToKeyframe,
      maxBacklog,
      isJoin: !planner.position.hasStarted && !this.ladder.isMeasured,
      audioAfter: this.#audioAfter,
      videoAfter: alignToKeyframe ? "" : this.#cursor.nextPosition,
      videoCaptureEnd: this.#cursor.captureEnd,
      listed: this.#listed,
    };
  }

  /** Returns the throughput as a multiple of the bitrate of track. */
  #measureSpeed(track: number): number {
    return (this.ladder.bandwidth || Infinity) / this.#getTotalBitrate(track);
  }

  /** Returns the bitrate of track with the audio's, or 0 if the host does not declare it. */
  #getTotalBitrate(track: number): number {
    const bitrate = this.#bitrates.get(track);
    return bitrate === undefined ? 0 : Math.max(bitrate, 1) + (this.#bitrates.get(TRACK_AUDIO) ?? 0);
  }

  #createSink(stream: Stream): StreamSink {
    const { source, playout, events } = this.#options;
    return {
      findCodec: (track) => this.tracks.find(({ name }) => name === TRACK_NAMES[track])?.codec ?? "",
      onState: (state) => {
        if (!stream.state) source.clock.observeRoundTrip(performance.now() - stream.roleTime);
        if (state.serverTime) source.clock.observeServerTime(performance.now(), state.serverTime);
        this.#stateTime = performance.now();
        if (state.delayIncrease && stream.role === "active" && !stream.isWhole)
          playout.pacer.observeAnnouncement(this.#stateTime, state.delayIncrease);
        this.router.observeState(this.#stateTime, stream, state);
        this.#applyState(stream);
      },
      onBitrates: (index, bitrates) => {
        if (index < this.#position.join.index) return; // The session is newer.
        this.#bitrates = bitrates;
        this.#updateRenditions();
        this.#checkTracks();
      },
      onListed: ({ segment, part }) => {
        if ((segment - this.#listed.segment || part - this.#listed.part) <= 0) return;
        this.#listed = { segment, part };
        stream.wasAhead ||= !stream.state;
      },
      onHandoverDue: () => {
        this.#handoverEnd = performance.now() + HANDOVER_MEMORY;
      },
      onWithdrawn: () => {
        this.available &= ~(1 << stream.video);
        this.#updateRenditions();
      },
      onLateKeyframe: () => {
        if (stream.video === this.#selectedVideo && this.ladder.observeLateKeyframe(performance.now()))
          this.router.closeStreams((other) => other === stream);
      },
      onKeyframe: (index) => this.#position.observeKeyframe(index),
      onEntries: (last, listed) => {
        if (events.observeEntries(performance.now(), last, listed)) this.entryEdgeUrl = stream.edge.url;
      },
      onAudio: (span, transfer) => {
        if (!span.chunk && (transfer || span.track === TRACK_ENTRIES))
          this.ladder.observeAudio(transfer ?? { byteCount: Infinity, duration: 0 });
        this.#handleAudio(performance.now(), stream, span);
      },
      onVideo: (span, transfer) => this.#handleVideo(performance.now(), stream, span, transfer),
      onVideoGap: (to) => {
        this.#cursor.observeGap(stream, to);
        [stream.nextVideo, this.#gapTime] = [to, performance.now()];
        playout.isLive ||= to >= this.nextAudio && this.#gapTime - this.audioResumeTime > 2 * PART_DURATION;
      },
      onSwitch: (video, index) => this.#handleSwitch(performance.now(), stream, video, index),
      onMove: (url, site = "") => this.router.handleMove(stream, { url, site }),
    };
  }

  /** Follows the edge, which continues stream on another track. */
  #handleSwitch(now: number, stream: Stream, video: number, index: number): void {
    const isSelected = stream.role === "active" && stream.video === this.#selectedVideo;
    // A stream that the ladder has left is replaced, and carries the audio until then.
    if (isSelected) this.ladder.follow(now, video ? video - TRACK_VIDEO_0 : AUDIO_ONLY);
    stream.hasSwitch = true;
    if (video === stream.video && index === Math.max(stream.nextVideo, stream.start.videoFrom)) return;
    [stream.video, stream.nextVideo, stream.hasVideoGap] = [video, index, true];
    [stream.chunkTransfer, stream.isLate, stream.lateCount] = [NO_TRANSFER, false, 0];
    if (!isSelected || this.#options.playout.hasStarted || this.videoTrack === 0) return;
    stream.isLive = false;
    this.#restartJoin();
  }

  #handleAudio(now: number, stream: Stream, span: AudioSpan): void {
    const { source, playout, onEnd } = this.#options;
    const isNewIndex = span.index >= this.nextAudio;
    const isNewPart = isNewIndex && !span.chunk;
    const frames = trimAudio(span, this.#audioEnd);
    const isFirstCopy = isNewPart || frames !== undefined;
    const isLate = stream.state?.degraded === true && source.clock.measureAge(now, span.captureTime) > MAX_TARGET;
    const hasWaited = span.chunk ? stream.meter.idle >= MIN_LIVE_CHUNK_IDLE : now - stream.audioTime >= MIN_LIVE_IDLE;
    stream.isLive ||= stream.audioEnd > -Infinity && hasWaited;
    [stream.audioEnd, stream.audioTime] = [Math.max(stream.audioEnd, span.end), now];
    if (!span.chunk) stream.nextAudio = span.index + 1;
    this.router.observeAudio(now, stream, isFirstCopy, isLate);
    this.#applyState(stream);
    if (isNewIndex && Math.floor(span.index / GENERATION_SIZE) !== Math.floor(this.nextAudio / GENERATION_SIZE)) {
      onEnd(new Error("the channel continues on a new timeline"));
      return;
    }
    // The buffer adapts to a slower replacement while the stream that it replaces still delivers.
    const isReplacement = stream.role === "active" && span.end > span.start && span.track === TRACK_AUDIO;
    const awaitsVideo = (this.available & this.declaredVideo) !== 0 && this.#selectedVideo > 0 && !this.router.isInOutage;
    playout.isLive ||= stream.isLive && isFirstCopy && !awaitsVideo;
    if (stream.isLive && (frames || isReplacement)) this.#observeArrival(now, span, (frames ?? span).captureTime, hasWaited);
    if (!isFirstCopy) return;
    if (now - this.audioTime >= SILENCE_TIMEOUT) this.audioResumeTime = now;
    if (!isLate) this.timelyAudioTime = now;
    [this.#audioEdgeUrl, this.audioTime] = [stream.edge.url, now];
    if (isNewPart) {
      if (this.#lastAudio && span.discontinuity !== this.#lastAudio.discontinuity)
        this.#trackChange = { index: span.index, time: now };
      [this.nextAudio, this.#lastAudio] = [span.index + 1, span];
    }
    if (frames) this.#addAudio(now, frames);
    // A check at each chunk would keep the ladder from confirming a slow transfer.
    if (isNewPart) this.#checkVideoStream(now, span);
    this.update(now);
  }

  /** A video stream that is silent while audio arrives has stalled. */
  #checkVideoStream(now: number, audio: AudioSpan): void {
    const video = this.router.streams.find(({ role, hasAudio }) => role === "active" && !hasAudio);
    if (!video) return;
    const lag = now - Math.max(video.meter.readTime, this.audioResumeTime);
    if (this.#isAudioDelayedBy(now, video, audio)) this.#observeBacklog(now, video, MAX_VIDEO_LAG, NO_TRANSFER);
    else if (video.state || lag >= ANSWER_TIMEOUT) this.#observeBacklog(now, video, lag, NO_TRANSFER);
  }

  /** Passes a span of a live stream to the pacer, unless the join's backlog has delayed it. */
  #observeArrival(now: number, span: Span, captureTime: number, hasWaited: boolean): void {
    const { playout } = this.#options;
    if (!playout.isLive && !playout.hasStarted) return;
    if (span.chunk && !this.hasLiveChunks) {
      if (!hasWaited) return;
      // The whole parts with which a join begins are older.
      this.hasLiveChunks = true;
      playout.pacer.restart();
    }
    playout.observeArrival(now, span.track, captureTime);
  }

  #addAudio(now: number, span: AudioSpan): void {
    this.#audioEnd = span.end;
    this.#audioLag.observe(now, span);
    if (span.chunk) this.#audioAfter = span.chunk.nextPosition;
    if (span.chunk || span.index >= this.#firstAudio) this.#options.playout.addAudio(now, span);
    this.bufferedAudio = this.#options.playout.playableLength;
  }

  /** In a channel without audio, a video chunk advances the clock ahead of its entry. */
  #advanceClock(now: number, { start, end, index }: Span, captureTime: number): void {
    const timing = { start, end, keyframe: true, offset: 0, frames: [] };
    const clock = { ...timing, track: TRACK_ENTRIES, index, init: EMPTY_INIT, data: EMPTY_INIT.data, captureTime, hold: false };
    const span = trimAudio(clock, this.#audioEnd);
    if (span) this.#addAudio(now, { ...span, index: Math.max(index, this.#firstAudio) });
  }

  /** LL-HLS over HTTP/2 has one queue for both tracks, so video that the link cannot carry does not trail audio but delays it. */
  #isAudioDelayedBy(now: number, stream: Stream, audio: AudioSpan): boolean {
    const { source, playout } = this.#options;
    const sharesQueue = this.protocol === "hls" && stream.edge.url.startsWith("https:") && stream.nextVideo > 0;
    const isLate = playout.hasStarted && source.clock.measureAge(now, audio.captureTime) > MAX_TARGET - PART_DURATION;
    return sharesQueue && isLate && this.#measureSpeed(stream.video) < UP_HEADROOM;
  }

  #handleVideo(now: number, stream: Stream, span: Span, transfer: Transfer): void {
    const [{ playout, source }, cursor] = [this.#options, this.#cursor];
    const hasFrames = span.frames.length > 0;
    const hasWaited = stream.meter.idle >= (span.chunk ? MIN_LIVE_CHUNK_IDLE : MIN_LIVE_IDLE);
    stream.isLive ||= stream.nextVideo > 0 && hasWaited && span.index + MAX_LIVE_PARTS > this.nextAudio;
    stream.nextVideo = Math.max(stream.nextVideo, span.chunk ? span.index : span.index + 1);
    this.router.observeVideo();
    const [isSelected, hasHole] = [span.track === this.#selectedVideo, cursor.hasHoleBefore(span)];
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
    const isLive = stream.isLive && (!stream.hasAudio || span.end > this.#audioEnd - PART_DURATION);
    if ((isLive || isPlayed) && hasFrames && this.#lastAudio && span.track === cursor.track) {
      playout.isLive = true;
      this.#observeArrival(now, span, this.#lastAudio.captureTime + span.start - this.#lastAudio.start, hasWaited);
    }
    if (frames) {
      this.videoTime = now;
      if (frames.keyframe && !span.chunk) this.#position.observeKeyframe(span.index);
      if (span.chunk && this.#lastAudio?.track === TRACK_ENTRIES) this.#advanceClock(now, span, span.chunk.captureTime);
      playout.addVideo(frames, frames.keyframe && !isSelected && !hasHole && !startsInterim);
    }
    if (hasFrames)
      stream.isLate = playout.isPlaying && (frames ?? span).start < (span.chunk ? playout.position : playout.videoDeadline);
    stream.chunkTransfer = addTransfers(stream.chunkTransfer, transfer);
    if (hasFrames && playout.isPlaying && span.end < playout.position && !hasWaited)
      this.#observeBacklog(now, stream, (this.nextAudio - span.index) * PART_DURATION, stream.chunkTransfer);
    else if (span.chunk && stream.chunkTransfer.duration >= MIN_BACKLOG_DURATION)
      this.#observeBacklog(now, stream, 0, stream.chunkTransfer);
    if (!span.chunk) this.#finishVideoPart(now, stream);
    this.update(now);
  }

  #finishVideoPart(now: number, stream: Stream): void {
    const transfer = stream.chunkTransfer;
    [stream.chunkTransfer, stream.lateCount] = [NO_TRANSFER, stream.isLate ? stream.lateCount + 1 : 0];
    if (!stream.controller.signal.aborted && transfer.byteCount > 0) this.ladder.observeTransfer(now, transfer);
    this.#abandonLateVideo(now, stream);
  }

  /** Passes the progress of the video of stream to the ladder, and abandons it if it is too slow. */
  #observeBacklog(now: number, stream: Stream, lag: number, progress: Transfer): void {
    const isSelected = stream.video === this.#selectedVideo;
    // A predecessor that was expected to keep up may have slowed further.
    if (isSelected ? !this.ladder.observeBacklog(now, lag, progress) : progress.duration < 3 * MIN_BACKLOG_DURATION) return;
    if (isSelected && progress.byteCount === 0) this.router.closeStreams((other) => other === stream);
    this.#abandonLateVideo(now, stream);
  }

  /** Closes stream if a keyframe brings video sooner than it does: after a step down, or when it is behind the playhead. */
  #abandonLateVideo(now: number, stream: Stream): void {
    const { playout } = this.#options;
    const [selected, next] = [this.#selectedVideo, Math.max(stream.nextVideo, stream.start.videoFrom)];
    if (stream.maxVideo && this.ladder.isDelegated(now)) return;
    if (stream.controller.signal.aborted || (selected && stream.video > selected && (playout.hasStarted || stream.isInterim)))
      return;
    const [planner, speed] = [
      this.#position.createPlanner(now, this.#lastAudio, this.nextVideo),
      this.#measureSpeed(stream.video),
    ];
    const isPredecessor = selected > 0 && stream.video === this.videoTrack;
    const isKept =
      stream.video === selected
        ? planner.keepsLateStream(next, speed, stream.lateCount)
        : isPredecessor && planner.keepsPredecessor(next, speed, this.#measureSpeed(selected));
    if (isKept) return;
    this.router.closeStreams(({ video }) => video === stream.video);
    if (!playout.hasStarted) this.#restartJoin();
  }

  #restartJoin(): void {
    this.#options.playout.restartJoin();
    this.#cursor.track = 0;
  }

  #applyState({ role, hasAudio, state, nextAudio }: Stream): void {
    if (role !== "active" || !hasAudio || !state) return;
    this.degraded = state.degraded;
    // A cold edge reports no track until its first entry.
    if (state.available !== undefined && state.available !== this.available && nextAudio > 0) {
      this.available = state.available;
      this.#updateRenditions();
    }
  }

  #checkTracks(): void {
    const { playout, onEnd } = this.#options;
    if (!playout.accepts(this.#bitrates.has(TRACK_AUDIO), this.declaredVideo !== 0)) onEnd(new Error("tracks changed"));
  }

  #applyEdge({ edge, alternates, state, budget_ms, adapts, immediate, round_trip_us }: Session): void {
    this.ladder.observeRoundTrips(this.#options.source.clock.roundTrip, (round_trip_us ?? 0) / 1000);
    this.ladder.edgeAdapts =
      adapts === true && this.protocol !== "hls" && this.#options.source.clock.roundTrip < DISTANT_ROUND_TRIP;
    this.#options.playout.pacer.budget = budget_ms ?? 0;
    this.#options.playout.pacer.isImmediate = immediate === true && this.protocol !== "hls";
    [this.#sessionTime, this.router.edge, this.degraded] = [performance.now(), edge, state === "degraded"];
    // During a fault, the order of the alternates records which ones have been tried.
    if (this.router.alternates.length === 0 || this.#sessionTime - this.timelyAudioTime < SILENCE_TIMEOUT)
      this.router.alternates = alternates ?? [];
  }

  #applyTracks({ position, tracks }: Session): void {
    if (!tracks?.length) return;
    if (position && position.index >= (this.#trackChange?.index ?? 0)) this.#trackChange = undefined;
    this.tracks = tracks;
    this.#bitrates = new Map(tracks.map(({ name, bitrate }) => [TRACK_NAMES.indexOf(name), bitrate]));
    this.available = tracks.reduce((bits, { name, available }) => bits | (Number(available) << TRACK_NAMES.indexOf(name)), 0);
    this.#updateRenditions();
  }

  #updateRenditions(): void {
    const renditions = TRACK_NAMES.map((_, track) => ({
      bitrate: this.#getTotalBitrate(track),
      available: (this.available & (1 << track)) !== 0,
    }));
    this.ladder.setRenditions(performance.now(), renditions.slice(TRACK_VIDEO_0));
  }

  #isSessionDue(now: number): boolean {
    if (this.#canFallBack && now - Math.max(this.readTime, this.#sessionTime) >= FALLBACK_TIMEOUT) return true;
    if (this.#trackChange) {
      const interval = AVAILABILITY_REFRESH_INTERVAL / (this.#trackChange.time > this.#sessionTime ? 4 : 1);
      if (now - this.#sessionTime >= interval) return true;
    }
    // A transcoder adds renditions without a discontinuity.
    const needsLower = this.declaredVideo !== 0 && this.#selectedVideo === 0;
    const lacksTrack =
      this.protocol === "hls" &&
      (needsLower || this.#gapTime > this.#sessionTime || (this.declaredVideo & ~this.available) !== 0);
    const lackInterval = AVAILABILITY_REFRESH_INTERVAL / (this.#gapTime > this.#sessionTime && !this.lacksAllVideo ? 4 : 1);
    // LL-HLS has no heartbeat, so a viewer without audio asks for the edge's state, once.
    const stateTime = this.audioTime + AVAILABILITY_REFRESH_INTERVAL;
    const needsState = this.protocol === "hls" && now >= stateTime && this.#sessionTime < stateTime;
    return needsState || now - this.#sessionTime >= (lacksTrack ? lackInterval : SESSION_REFRESH_INTERVAL);
  }

  #refreshSession(now: number): void {
    const { source, playout, formatCmcd, onEnd } = this.#options;
    const [{ url }, { token }] = [this.router.edge, source];
    this.#sessionTime = now;
    fetchSession(source, url, `from=${this.nextAudio}&${formatCmcd()}`).then(
      (session) => {
        const isFirstInSilence = now - this.readTime >= FALLBACK_TIMEOUT && this.#sessionArrivalTime <= this.readTime;
        if (isFirstInSilence) this.#sessionArrivalTime = performance.now();
        if (url !== this.router.edge.url && !this.#trackChange) return;
        if (url === this.router.edge.url) this.#applyEdge(session);
        this.#applyTracks(session);
        this.#checkTracks();
      },
      (error) => {
        // The streams detect a failed edge and a show's end, but their 404 does not say what is unknown.
        const isUnknown = error instanceof StatusError && error.status === 404;
        if (isUnknown && !playout.isPlaying && this.#isRejectionFinal(url, token)) onEnd(error);
      },
    );
  }

  /** Leaves the connection to the serving edge if nothing arrives over it, and the page's other connection works. */
  #checkConnection(now: number): void {
    const [{ url }, { readTime }, { source }] = [this.router.edge, this, this.#options];
    if (this.#silence?.readTime !== readTime) this.#silence?.check.finish("cancelled");
    else if (this.#silence.check.result !== "timed_out") return;
    // On a constrained link, a request would prevent the router's reset, and a handshake would delay audio.
    const timeout = this.ladder.isConstrained(now) ? ANSWER_TIMEOUT : SILENCE_TIMEOUT;
    if (readTime === 0 || now - readTime < timeout || !hasSecondConnection(url)) return;
    const sessionUrl = `${formatChannelUrl(url, source.channel, source.token)}session?from=${this.nextAudio}`;
    const check = new ConnectionCheck(sessionUrl, source.clock.roundTrip, () => this.router.abandonConnection(url));
    this.#silence = { check, readTime };
  }

  #startBackgroundRequests(now: number): void {
    const { url } = this.router.edge;
    this.#checkConnection(now);
    if (this.#isSessionDue(now)) this.#refreshSession(now);
    if (now - this.audioTime < SILENCE_TIMEOUT / 2 && now >= this.#probeTime && this.ladder.startProbe(now)) this.#probeLink(url);
  }

  /** Measures the transfer of a recent part of the lowest rendition. The newest may still be on its way to the site. */
  async #probeLink(edgeUrl: string): Promise<void> {
    const { source } = this.#options;
    const url = `${formatChannelUrl(edgeUrl, source.channel, source.token)}v${this.ladder.lowest}/${this.nextAudio - 2}.m4s`;
    const transfer = await probeLink(source, url, this).catch((error) => {
      if (url.startsWith("https:") && !(error instanceof StatusError))
        this.#probeTime = performance.now() + FAILED_PROBE_INTERVAL;
      return NO_TRANSFER;
    });
    this.ladder.observeProbe(performance.now(), transfer);
  }
}
