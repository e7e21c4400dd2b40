// One viewing of one timeline: opens the streams that the ladder and the router select,
// and passes what they deliver to its receivers. Times are in ms.

import { AudioReceiver } from "./audio-receiver.js";
import type { EventQueue } from "./event-queue.js";
import { isRejectionFinal } from "./failover.js";
import { readHls } from "./hls-reader.js";
import { AUDIO_ONLY, Ladder, STEP_DOWN_RESERVE } from "./ladder.js";
import { LinkChecker } from "./link-checker.js";
import { HANDOVER_MEMORY, HANDOVER_RESERVE } from "./pacer.js";
import { PathMonitor, REQUEST_ROUND_TRIPS } from "./path.js";
import type { Playout } from "./playout.js";
import { type Edge, formatChannelUrl, TRACK_ENTRIES, TRACK_VIDEO_0 } from "./protocol.js";
import { readPush } from "./push-reader.js";
import { OUTAGE_TIMEOUT, Router, type RouterHost, type StreamTracks } from "./router.js";
import { abortLimitedSignals, type ChannelSource, type LiveSession } from "./session.js";
import { SessionKeeper } from "./session-keeper.js";
import type { Span } from "./span.js";
import {
  NO_TRANSFER,
  type PlaylistPosition,
  StatusError,
  type Stream,
  type StreamSink,
  type StreamStart,
  TransferMeter,
} from "./stream.js";
import { TrackList } from "./track-list.js";
import { VideoReceiver } from "./video-receiver.js";

/** The audio that fills the buffer after an outage. Older audio would only delay it. */
const OUTAGE_BACKLOG = 500;
const SPARE_HEADROOM = 1.5;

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
  readonly tracks: TrackList;
  readonly video: VideoReceiver;
  readonly audio: AudioReceiver;
  readonly sessions: SessionKeeper;
  protocol: Protocol;
  path = new PathMonitor();
  receivedBytes = 0;
  readTime = 0;
  degraded = false;
  hasLiveChunks = false;
  /** Selects the lowest rendition, in one response, until playback starts. */
  isPreloading = false;
  /** The edge that delivered the newest entry or the show's end, so it is not cut off from the replicas. */
  entryEdgeUrl: string;

  readonly #options: ViewerOptions;
  readonly #linkChecker: LinkChecker;
  #listed: PlaylistPosition;
  /** The origin or the edge has announced a handover that ends by this time. */
  #handoverEnd = 0;
  /** When any edge last sent its state. */
  #stateTime = 0;
  /** receivedBytes without hedges and probes. */
  #servedBytes = 0;
  #isClosed = false;

  constructor(options: ViewerOptions) {
    const { session, protocol } = options;
    this.#options = options;
    this.protocol = protocol === "auto" ? "push" : protocol;
    this.ladder = new Ladder(options.initialBandwidth, options.maxBitrate);
    this.router = new Router(this, session.edge, []);
    this.tracks = new TrackList(this.ladder);
    this.video = new VideoReceiver(this, options);
    this.audio = new AudioReceiver(this, options);
    this.sessions = new SessionKeeper(this, options);
    this.#linkChecker = new LinkChecker(this, options);
    this.entryEdgeUrl = session.edge.url;
    this.#listed = { segment: session.position.segment, part: session.position.part };
    this.ladder.observeSession(session.transfer ?? NO_TRANSFER);
    this.sessions.start(session);
  }

  get hasHeartbeats(): boolean {
    return this.protocol !== "hls";
  }

  get roundTrip(): number {
    return this.#options.source.clock.roundTrip;
  }

  /** The track that the ladder requests, or 0. */
  get selectedVideo(): number {
    const { rendition, lowest } = this.ladder;
    return rendition === AUDIO_ONLY ? 0 : TRACK_VIDEO_0 + (this.isPreloading ? lowest : rendition);
  }

  /** Acts on the current state. The caller runs it every few tens of ms. */
  update(now: number): void {
    const { playout } = this.#options;
    if (!this.#isClosed) {
      // A retransmission may have prolonged the session's own round trip, which later responses correct.
      this.ladder.observeRoundTrips(this.#options.source.clock.roundTrip, this.sessions.edgeRoundTrip);
      this.video.checkAdaptation(now);
      if (this.sessions.isPushBlocked(now)) {
        [this.protocol, this.ladder.edgeAdapts] = ["hls", false];
        this.router.closeStreams(() => true);
      }
      this.router.isInOutage &&= !playout.isPlaying;
      this.router.observeCheck(now);
      this.#checkPath(now);
      this.#linkChecker.waitForCancelledResponses(now);
      this.router.checkLiveness(now);
      if (this.ladder.isDelegated(now) && !this.isPreloading) this.router.leaveCollapsedStream(now, this.selectedVideo);
      this.#linkChecker.waitForCancelledResponses(now);
      this.router.reconcile(now, this.#listRequiredStreams(now));
      if (now >= this.router.resetEndTime) this.#startBackgroundRequests(now);
    }
    playout.isVideoInterrupted =
      this.video.cursor.hasGap || !(this.video.isFed || this.router.streams.some(({ video, maxVideo }) => video && maxVideo));
    playout.pacer.reserve = this.#findReserve(now);
    playout.update(now);
    if (!playout.hasStarted) return;
    this.ladder.startPlayout();
    this.isPreloading = false;
  }

  /** Leaves the path to one response with audio if that has fallen behind. An edge that selects the rendition does so itself. */
  #checkPath(now: number): void {
    const { playout, source } = this.#options;
    const isConnecting = !playout.hasStarted && now - this.video.position.joinTime < REQUEST_ROUND_TRIPS * source.clock.roundTrip;
    if (isConnecting || this.isPreloading || this.ladder.isDelegated(now) || !this.tracks.hasAudio) {
      this.path = new PathMonitor();
      return;
    }
    if (this.router.isInGrace(now)) return;
    const throughput = this.path.observe(now, {
      audioEnd: this.audio.lag.endCaptureTime,
      byteCount: this.#servedBytes,
      bitrate: this.tracks.getTotalBitrate(this.selectedVideo),
      hasHeartbeats: this.hasHeartbeats,
      // A playlist precedes its parts.
      catchUpTime: this.hasHeartbeats ? 0 : 2 * source.clock.roundTrip,
    });
    if (!this.path.excludesVideo) return;
    if (throughput !== undefined) {
      this.ladder.observeCongestion(now, throughput);
      this.router.relievePath(now, this.#listRequiredStreams(now), this.path.isRequestSooner(now, source.clock.roundTrip));
    }
    this.ladder.postponeStepUp(now);
    this.router.closeStreams(({ hasAudio }) => !hasAudio);
    if (!playout.hasStarted) this.video.restartJoin();
  }

  #listRequiredStreams(now: number): StreamTracks[] {
    const excludesVideo = this.protocol === "push-single" ? this.path.isBehind : this.path.excludesVideo;
    const video = this.router.isInOutage || excludesVideo ? 0 : this.selectedVideo;
    if (this.ladder.isDelegated(now) && !this.router.isInOutage && !this.isPreloading)
      return [{ hasAudio: true, video, maxVideo: TRACK_VIDEO_0 + this.ladder.highest }];
    if (!video) return [{ hasAudio: true, video, maxVideo: 0, isWhole: this.audio.needsWholeParts() }];
    const isCombined = this.protocol === "push-single" || (this.isPreloading && this.protocol === "push");
    if (isCombined) return [{ hasAudio: true, video, maxVideo: 0 }];
    return [
      { hasAudio: false, video, maxVideo: 0 },
      { hasAudio: true, video: 0, maxVideo: 0 },
    ];
  }

  /** Returns the buffer for the longest pause that the viewer foresees. */
  #findReserve(now: number): number {
    if (this.tracks.lacksAllVideo) return STEP_DOWN_RESERVE;
    return Math.max(this.ladder.findReserve(now), now < this.#handoverEnd ? HANDOVER_RESERVE : 0);
  }

  /** Returns the bit/s that the link has left beside the viewer's rendition and its keyframes. */
  measureSpareBitrate(): number {
    if (this.tracks.lacksAllVideo || (!this.selectedVideo && this.tracks.declaredVideo !== 0)) return -Infinity;
    return (this.ladder.bandwidth || Infinity) - SPARE_HEADROOM * this.tracks.getTotalBitrate(this.selectedVideo);
  }

  /** Closes all streams. Buffered media plays on. */
  close(): void {
    this.#isClosed = true;
    this.#linkChecker.finishCheck("cancelled");
    this.router.closeStreams(() => true);
  }

  cancelBackgroundRequests(): void {
    abortLimitedSignals(this.#options.source.signal);
    this.#linkChecker.finishCheck("timed_out");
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
      meter: new TransferMeter(
        this,
        (progress) => stream.video && this.video.observeBacklog(performance.now(), stream, 0, progress),
        (byteCount) => {
          if (stream.role !== "hedge") this.#servedBytes += byteCount;
        },
      ),
      controller: new AbortController(),
      roleTime: now,
      audioTime: now,
      nextAudio: 0,
      nextVideo: 0,
      audioEnd: -Infinity,
      videoDecodeTime: this.video.cursor.decodeTime,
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
      if (status === 404 && stream.role === "active")
        this.sessions.trackChange ??= { index: this.audio.nextIndex, time: performance.now() };
      // The origin confirms an end, so that of a hedge counts.
      const hasEnded = status === 410 && stream.hasAudio && stream.role !== "retired";
      if (hasEnded) this.entryEdgeUrl = edge.url;
      if (hasEnded || (status === 401 && this.isRejectionFinal(edge.url, token))) this.#options.onEnd(reason);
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
  isRejectionFinal(url: string, token: string | undefined): boolean {
    const sinceAccepted = performance.now() - Math.max(this.#stateTime, this.audio.time);
    return token === this.#options.source.token && isRejectionFinal(url === this.audio.edgeUrl, sinceAccepted);
  }

  #findStart(now: number, video: number): StreamStart {
    // A request after a reset waits for a new connection on a slow link.
    const isInterrupted =
      now - this.audio.time >= OUTAGE_TIMEOUT || this.path.isBehind || this.audio.time < this.router.resetEndTime;
    return {
      ...this.video.findStart(now, video),
      from: this.audio.nextIndex,
      maxBacklog: isInterrupted ? OUTAGE_BACKLOG : 0,
      isJoin: !this.#options.playout.hasStarted && !this.ladder.isMeasured,
      audioAfter: this.audio.nextPosition,
      listed: this.#listed,
    };
  }

  #startBackgroundRequests(now: number): void {
    if (this.router.drainingUrl === this.router.edge.url) return;
    this.#linkChecker.checkConnection(now);
    if (this.path.isBehind) return;
    if (this.sessions.isDue(now)) this.sessions.refresh(now);
    this.#linkChecker.restoreWebSocket(now);
    this.#linkChecker.startProbe(now);
  }

  #createSink(stream: Stream): StreamSink {
    const { source, playout, events } = this.#options;
    return {
      findCodec: (track) => this.tracks.findCodec(track),
      onState: (state) => {
        if (!stream.state) source.clock.observeRoundTrip(performance.now() - stream.roleTime);
        if (state.serverTime) source.clock.observeServerTime(performance.now(), state.serverTime);
        this.#stateTime = performance.now();
        if (state.serverTime && stream.hasAudio)
          this.path.observeStatus(
            this.#stateTime - source.clock.measureAge(this.#stateTime, state.serverTime) + source.clock.roundTrip / 2,
          );
        if (state.delayIncrease && stream.role === "active" && !stream.isWhole)
          playout.pacer.observeAnnouncement(this.#stateTime, state.delayIncrease);
        this.router.observeState(this.#stateTime, stream, state);
        this.applyState(stream);
      },
      onBitrates: (index, bitrates) => {
        if (index < this.video.position.join.index) return; // The session is newer.
        this.tracks.setBitrates(bitrates);
        this.checkTracks();
      },
      onListed: ({ segment, part }) => {
        if ((segment - this.#listed.segment || part - this.#listed.part) <= 0) return;
        this.#listed = { segment, part };
        stream.wasAhead ||= !stream.state;
      },
      onHandoverDue: () => {
        this.#handoverEnd = performance.now() + HANDOVER_MEMORY;
      },
      onWithdrawn: () => this.tracks.setAvailable(this.tracks.available & ~(1 << stream.video)),
      onLateKeyframe: () => {
        if (stream.video === this.selectedVideo && this.ladder.observeLateKeyframe(performance.now()))
          this.router.closeStreams((other) => other === stream);
      },
      onKeyframe: (index) => this.video.position.observeKeyframe(index),
      onEntries: (last, listed) => {
        if (events.observeEntries(performance.now(), last, listed)) this.entryEdgeUrl = stream.edge.url;
      },
      onAudio: (span, transfer) => {
        if (!span.chunk && (transfer || span.track === TRACK_ENTRIES))
          this.ladder.observeAudio(transfer ?? { byteCount: Infinity, duration: 0 });
        this.audio.receive(performance.now(), stream, span);
      },
      onVideo: (span, transfer) => this.video.receive(performance.now(), stream, span, transfer),
      onVideoGap: (to) => this.video.observeGap(performance.now(), stream, to),
      onSwitch: (video, index) => this.video.followSwitch(performance.now(), stream, video, index),
      onMove: (url, site = "") => {
        // The next edge may pause while it fetches the channels of all the viewers who move.
        if (stream.role === "active") this.#handoverEnd = performance.now() + HANDOVER_MEMORY;
        this.router.handleMove(stream, { url, site });
      },
    };
  }

  /** Passes a span of a live stream to the pacer, unless the join's backlog has delayed it. */
  observeArrival(now: number, span: Span, captureTime: number, hasWaited: boolean): void {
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

  applyState({ role, hasAudio, state, nextAudio }: Stream): void {
    if (role !== "active" || !hasAudio || !state) return;
    this.degraded = state.degraded;
    // A cold edge reports no track until its first entry.
    if (state.available !== undefined && state.available !== this.tracks.available && nextAudio > 0)
      this.tracks.setAvailable(state.available);
  }

  checkTracks(): void {
    const { playout, onEnd } = this.#options;
    if (!playout.accepts(this.tracks.hasAudio, this.tracks.declaredVideo !== 0)) onEnd(new Error("tracks changed"));
  }
}
