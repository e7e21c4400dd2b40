// Refreshes the session of a viewing, and applies it. Times are in ms.
import { ExcessMeter } from "./excess-meter.js";
import { SILENCE_TIMEOUT } from "./failover.js";
import type { Session } from "./protocol.js";
import { fetchSession } from "./session.js";
import type { Span } from "./span.js";
import { StatusError } from "./stream.js";
import type { Viewer, ViewerOptions } from "./viewer.js";

/** A session refresh carries CMCD, and renews the alternates. LL-HLS needs it to learn of available tracks. */
const SESSION_REFRESH_INTERVAL = 30_000;
const AVAILABILITY_REFRESH_INTERVAL = 1500;
/** If push delivers nothing for this long after a session arrived, a proxy is buffering or refusing it. */
const FALLBACK_TIMEOUT = 2500;
/** From this round trip on, audio has its own connection: leaving a shared one after a collapse of the link takes nearly 2 s. */
const DISTANT_ROUND_TRIP = 150;

export class SessionKeeper {
  /** The index from which the tracks may differ from the last session's, and when the viewer noticed. */
  trackChange: { index: number; time: number } | undefined;
  /** What the edge measured at the last session. */
  edgeRoundTrip = 0;
  /** True if the edge has seen a proxy in the last session's request, or cannot tell. */
  isProxied = false;
  /** When the last session was requested or applied. */
  #time = 0;
  /** When the first session arrived during the latest silence of all streams. */
  #arrivalTime = 0;
  readonly #excessMeter = new ExcessMeter();

  constructor(
    readonly viewer: Viewer,
    readonly options: ViewerOptions,
  ) {}

  get #canFallBack(): boolean {
    return this.options.protocol === "auto" && this.viewer.protocol !== "hls";
  }

  /** Reports whether push delivers nothing on a path that delivers sessions. */
  isPushBlocked(now: number): boolean {
    if (!this.#canFallBack) return false;
    if (!this.viewer.audio.lastPart) return now - this.viewer.video.position.joinTime >= FALLBACK_TIMEOUT;
    return this.#arrivalTime > this.viewer.readTime && now - this.#arrivalTime >= FALLBACK_TIMEOUT;
  }

  /** Takes the session of the join. */
  start(session: Session): void {
    this.#applyEdge(session);
    this.#applyTracks(session);
  }

  #applyEdge({ edge, alternates, state, budget_ms, adapts, immediate, round_trip_us }: Session): void {
    this.isProxied = !adapts;
    this.edgeRoundTrip = (round_trip_us ?? 0) / 1000;
    this.viewer.ladder.edgeAdapts =
      adapts === true && this.viewer.protocol !== "hls" && this.options.source.clock.roundTrip < DISTANT_ROUND_TRIP;
    this.viewer.ladder.observeRoundTrips(this.options.source.clock.roundTrip, this.edgeRoundTrip);
    this.options.playout.pacer.budget = budget_ms ?? 0;
    this.options.playout.pacer.isImmediate = immediate === true && this.viewer.protocol !== "hls";
    [this.#time, this.viewer.router.edge, this.viewer.degraded] = [performance.now(), edge, state === "degraded"];
    // During a fault, the order of the alternates records which ones have been tried.
    if (this.viewer.router.alternates.length === 0 || this.#time - this.viewer.audio.timelyTime < SILENCE_TIMEOUT)
      this.viewer.router.alternates = alternates ?? [];
  }

  #applyTracks({ position, tracks }: Session): void {
    if (!tracks?.length) return;
    if (position && position.index >= (this.trackChange?.index ?? 0)) this.trackChange = undefined;
    this.viewer.tracks.setDescribed(tracks);
  }

  /** Notices from an LL-HLS part that the bitrates of the last session are too low. */
  observeVideoSize(now: number, { track, data, start, end, index }: Span): void {
    if (!this.#excessMeter.addPart(data.length, end - start, this.viewer.tracks.getBitrate(track))) return;
    this.trackChange ??= { index, time: now };
  }

  isDue(now: number): boolean {
    if (this.#canFallBack && now - Math.max(this.viewer.readTime, this.#time) >= FALLBACK_TIMEOUT) return true;
    if (this.trackChange) {
      const interval = AVAILABILITY_REFRESH_INTERVAL / (this.trackChange.time > this.#time ? 4 : 1);
      if (now - this.#time >= interval) return true;
    }
    // A transcoder adds renditions without a discontinuity.
    const needsLower =
      (this.viewer.tracks.declaredVideo !== 0 && this.viewer.selectedVideo === 0) || this.viewer.ladder.exceedsMaxBitrate;
    const lacksTrack =
      this.viewer.protocol === "hls" &&
      (needsLower ||
        this.viewer.video.gapTime > this.#time ||
        (this.viewer.tracks.declaredVideo & ~this.viewer.tracks.available) !== 0);
    const lackInterval =
      AVAILABILITY_REFRESH_INTERVAL / (this.viewer.video.gapTime > this.#time && !this.viewer.tracks.lacksAllVideo ? 4 : 1);
    // LL-HLS has no heartbeat, so a viewer without audio asks for the edge's state, once.
    const stateTime = this.viewer.audio.time + AVAILABILITY_REFRESH_INTERVAL;
    const needsState = this.viewer.protocol === "hls" && now >= stateTime && this.#time < stateTime;
    return needsState || now - this.#time >= (lacksTrack ? lackInterval : SESSION_REFRESH_INTERVAL);
  }

  refresh(now: number): void {
    const { source, playout, formatCmcd, onEnd } = this.options;
    const [{ url }, { token }] = [this.viewer.router.edge, source];
    this.#time = now;
    fetchSession(source, url, `from=${this.viewer.audio.nextIndex}&${formatCmcd()}`).then(
      (session) => {
        const isFirstInSilence = now - this.viewer.readTime >= FALLBACK_TIMEOUT && this.#arrivalTime <= this.viewer.readTime;
        if (isFirstInSilence) this.#arrivalTime = performance.now();
        if (url !== this.viewer.router.edge.url && !this.trackChange) return;
        if (url === this.viewer.router.edge.url) this.#applyEdge(session);
        this.#applyTracks(session);
        this.viewer.checkTracks();
      },
      (error) => {
        // The streams detect a failed edge and a show's end, but their 404 does not say what is unknown.
        const isUnknown = error instanceof StatusError && error.status === 404;
        if (isUnknown && !playout.isPlaying && this.viewer.isRejectionFinal(url, token)) onEnd(error);
      },
    );
  }
}
