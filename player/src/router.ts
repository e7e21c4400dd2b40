// Decides which streams are open at which edges. client/viewer_{route,hedge,stream}.go
// follow the same rules and explain each timeout. Times are in ms.
import type { AudioReceiver } from "./audio-receiver.js";
import { fetchUncached, markConnectionBlocked, usesHttp2 } from "./connection.js";
import { addJitter, Hedger, type HedgeTarget, replacesServingEdge, SILENCE_TIMEOUT } from "./failover.js";
import type { Ladder } from "./ladder.js";
import { type PathMonitor, REQUEST_ROUND_TRIPS } from "./path.js";
import type { Edge } from "./protocol.js";
import type { EdgeState, Stream } from "./stream.js";
import type { VideoReceiver } from "./video-receiver.js";

export const ANSWER_TIMEOUT = 1500;
export const OUTAGE_TIMEOUT = 2000;
const HEDGE_TIMEOUT = 3000;
const MIN_MOVE_INTERVAL = 500;
/** The longest time between two checks while the page is running. */
const MAX_CHECK_INTERVAL = 50;
/** Audio that is silent this long, this soon after video was cancelled, waits behind that video. */
const BLOCKED_AUDIO_TIMEOUT = 600;
const CANCELLED_VIDEO_MEMORY = 2000;
/** Separates a reset from the requests before and after it, any of which would prevent it. */
const RESET_MARGIN = 50;
/** A new edge may deliver its first chunks in time, and then pause while it fetches the channels of other viewers. */
const MIN_MOVE_OVERLAP = 1000;
const MIN_RETRY_DELAY = 100;
const MAX_RETIRED_DURATION = 5000;

export type StreamTracks = Pick<Stream, "hasAudio" | "video" | "maxVideo" | "isWhole">;

interface Cancellation {
  url: string;
  time: number;
}

function hasTracks(stream: Stream, { hasAudio, video, maxVideo, isWhole }: StreamTracks): boolean {
  return stream.hasAudio === hasAudio && stream.video === video && stream.maxVideo === maxVideo && !stream.isWhole === !isWhole;
}

/** What the router reads from, and asks of, the viewer. */
export interface RouterHost {
  readonly audio: Readonly<Pick<AudioReceiver, "nextIndex" | "timelyEnd" | "timelyTime" | "buffered">>;
  readonly video: Readonly<Pick<VideoReceiver, "nextIndex" | "track" | "time" | "selectInterimTrack">>;
  readonly hasLiveChunks: boolean;
  readonly hasHeartbeats: boolean;
  /** When any response last delivered bytes. */
  readonly readTime: number;
  readonly roundTrip: number;
  readonly ladder: Pick<Ladder, "isConstrained">;
  readonly path: Readonly<Pick<PathMonitor, "isBehind">>;
  openStream(now: number, edge: Edge, tracks: StreamTracks, role: Stream["role"]): Stream;
  /** Cancels the requests that belong to no stream. */
  cancelBackgroundRequests(): void;
}

export class Router {
  streams: Stream[] = [];
  /** Set when nothing arrives any more. The viewer withholds video, and clears it when audio plays again. */
  isInOutage = false;
  /** A request that starts before this time would prevent a reset of the connection. */
  resetEndTime = 0;
  /** The edge whose connection still delivers cancelled responses. A request would only lengthen that queue. */
  drainingUrl = "";
  #failureCount = 0;
  #videoFailureCount = 0;
  #retryTime = 0;
  /** The last video, and the last silent audio, that was cancelled in the page's connection. */
  #cancelledVideo: Cancellation | undefined;
  #cancelledAudio: Cancellation | undefined;
  #checkTime = Infinity;
  readonly #hedger = new Hedger();
  /** The retired streams that must not become active again. */
  readonly #movedStreams = new WeakSet<Stream>();

  /** edge is the serving edge, and alternates are the others in the order in which to try them. */
  constructor(
    readonly host: RouterHost,
    public edge: Edge,
    public alternates: Edge[],
  ) {}

  closeStreams(matches: (stream: Stream) => boolean): void {
    const closed = this.streams.filter(matches);
    this.streams = this.streams.filter((stream) => !closed.includes(stream));
    for (const stream of closed) {
      stream.controller.abort();
      if (stream.hasOwnConnection) continue;
      const cancellation = { url: stream.edge.url, time: performance.now() };
      if (stream.video && stream.state) this.#cancelledVideo = cancellation;
      else if (cancellation.time - stream.meter.readTime >= SILENCE_TIMEOUT) this.#cancelledAudio = cancellation;
    }
  }

  /**
   * Over HTTP/2, which browsers use with TLS, cancelled video that the edge has written still arrives,
   * and audio waits for it. Only the edge can close that connection. Reports whether it was asked to.
   */
  #resetBlockedConnection(now: number, audioSilence: number): boolean {
    if (this.drainingUrl || audioSilence < BLOCKED_AUDIO_TIMEOUT || !this.#isRecent(now, this.#cancelledVideo)) return false;
    const { url } = this.edge;
    this.abandonConnection(url);
    this.host.cancelBackgroundRequests();
    // The reset may end this request too.
    setTimeout(() => fetchUncached(`${url}/reset`).catch(() => {}), RESET_MARGIN);
    this.#retryTime = this.resetEndTime = now + 2 * RESET_MARGIN;
    return true;
  }

  /** Closes the streams at url, whose connection the page has left. */
  abandonConnection(url: string): void {
    this.closeStreams(({ edge, hasOwnConnection }) => edge.url === url && !hasOwnConnection);
    this.#cancelledVideo = this.#cancelledAudio = undefined;
  }

  /**
   * Closes the stream whose rendition the edge selects, unless it carries selectedVideo. The ladder
   * leaves that rendition only when audio waits behind it. The replacement gets the link to itself.
   */
  leaveCollapsedStream(now: number, selectedVideo: number): void {
    const left = this.streams.find(({ role, maxVideo, video }) => role === "active" && maxVideo > 0 && video !== selectedVideo);
    if (!left) return;
    this.closeStreams((stream) => stream === left || stream.role === "hedge");
    this.#hedger.observeReconnect(now);
  }

  /** Leaves a path that has fallen behind to one response with audio, which is a new one if replacesAudio. */
  relievePath(now: number, required: StreamTracks[], replacesAudio: boolean): void {
    const isNew = (stream: Stream) =>
      stream.role === "active" && now - stream.roleTime < SILENCE_TIMEOUT && required.some((tracks) => hasTracks(stream, tracks));
    this.closeStreams((stream) => (replacesAudio ? !isNew(stream) : stream.role === "hedge" || stream.video > 0));
    this.#hedger.observeReconnect(now);
  }

  /** Replaces every stream by a new request. Each continues until its replacement has caught up. */
  renewStreams(now: number): void {
    for (const stream of this.streams) {
      [stream.role, stream.roleTime] = ["retired", now];
      this.#movedStreams.add(stream);
    }
  }

  /** Opens the required streams at the serving edge, and closes the others once they are replaced. */
  reconcile(now: number, required: StreamTracks[]): void {
    const { host } = this;
    const isMoveDue = ({ role, roleTime, hasPendingMove }: Stream) =>
      role === "active" && hasPendingMove && now - roleTime >= MIN_MOVE_INTERVAL;
    if (this.streams.some(isMoveDue)) this.renewStreams(now);
    const carries = (stream: Stream, tracks: StreamTracks) => hasTracks(stream, tracks) && stream.edge.url === this.edge.url;
    for (const stream of this.streams) {
      if (stream.role === "active" && !required.some((tracks) => carries(stream, tracks)))
        [stream.role, stream.roleTime] = ["retired", now];
    }
    let hasAudio = false;
    let hasVideo = required.every(({ video }) => !video);
    for (const tracks of required) {
      const isReusable = (stream: Stream) =>
        stream.role === "retired" &&
        !this.#movedStreams.has(stream) &&
        stream.video === host.video.track &&
        now - stream.meter.readTime < SILENCE_TIMEOUT / 2;
      const candidates = this.streams.filter((stream) => carries(stream, tracks));
      let stream = candidates.find(({ role }) => role === "active") ?? candidates.find(isReusable);
      if (!stream && (now < this.#retryTime || this.edge.url === this.drainingUrl)) continue;
      // A stream that is retired from the start ends at the first keyframe of the required one.
      const interimVideo = stream || tracks.hasAudio ? 0 : host.video.selectInterimTrack(now, tracks.video);
      if (interimVideo)
        this.#open(now, this.edge, { hasAudio: false, video: interimVideo, maxVideo: 0 }, "retired").isInterim = true;
      if (!stream) {
        stream = this.#open(now, this.edge, tracks, "active");
        if (tracks.isWhole) this.#closeSharedAudio(stream);
      }
      stream.role = "active";
      hasAudio ||= tracks.hasAudio && stream.nextAudio >= host.audio.nextIndex && stream.audioEnd >= host.audio.timelyEnd;
      hasVideo ||= tracks.video > 0 && tracks.video === host.video.track && stream.nextVideo >= host.video.nextIndex;
    }
    this.closeStreams((stream) => {
      const overlaps =
        host.hasLiveChunks &&
        stream.edge.url !== this.edge.url &&
        now - stream.roleTime < MIN_MOVE_OVERLAP &&
        !host.ladder.isConstrained(now);
      const isReplaced = !overlaps && (hasAudio || !stream.hasAudio) && (hasVideo || !stream.video);
      // The replacement of the playing rendition waits for a keyframe, which may be any time away.
      const awaitsKeyframe =
        stream.video > 0 &&
        stream.video === host.video.track &&
        required.some(({ video }) => video > 0 && video !== stream.video);
      const since = awaitsKeyframe ? Math.max(stream.roleTime, host.video.time) : stream.roleTime;
      return stream.role === "retired" && (isReplaced || now - since > MAX_RETIRED_DURATION);
    });
  }

  /**
   * A link that is too slow for video may not carry two copies of the audio. Over HTTP/2 none is
   * needed: the request of successor and the cancellation of the others reach the edge together.
   */
  #closeSharedAudio(successor: Stream): void {
    if (successor.hasOwnConnection || !usesHttp2(successor.edge.url)) return;
    this.closeStreams(
      ({ role, video, edge, hasOwnConnection }) =>
        role === "retired" && !video && edge.url === successor.edge.url && !hasOwnConnection,
    );
  }

  /** Precedes each round of checks. */
  observeCheck(now: number): void {
    this.#hedger.observePause(now, now - this.#checkTime - MAX_CHECK_INTERVAL, this.host.readTime);
    this.#checkTime = now;
  }

  /** Reports whether the page was paused, and must read its connections before it judges them. */
  isInGrace(now: number): boolean {
    return this.#hedger.isInGrace(now);
  }

  /** Reports whether a response was just cancelled on a congested link, with data left in the page's connection to the serving edge. */
  hasUndrainedResponse(now: number): boolean {
    return this.#isRecent(now, this.#cancelledVideo) || this.#isRecent(now, this.#cancelledAudio);
  }

  /** Opens no stream at the serving edge until the caller clears drainingUrl. */
  startDraining(): void {
    [this.drainingUrl, this.#cancelledVideo, this.#cancelledAudio] = [this.edge.url, undefined, undefined];
  }

  #isRecent(now: number, { url, time }: Cancellation = { url: "", time: 0 }): boolean {
    return (
      url === this.edge.url &&
      url.startsWith("https:") &&
      now - time <= CANCELLED_VIDEO_MEMORY &&
      this.host.ladder.isConstrained(now)
    );
  }

  /** Opens hedges while audio is missing. The serving edge's streams stay open. */
  checkLiveness(now: number): void {
    const { host } = this;
    if (this.isInGrace(now)) return;
    const active = this.streams.filter(({ role }) => role === "active");
    const audio = active.find(({ hasAudio }) => hasAudio);
    const audioSilence = now - (audio?.meter.readTime ?? now);
    // On a congested link, a request that is about to be answered is sooner than its replacement.
    const answerTimeout = ANSWER_TIMEOUT + (host.ladder.isConstrained(now) ? REQUEST_ROUND_TRIPS * host.roundTrip : 0);
    if (audio && !audio.hasOwnConnection && audioSilence >= SILENCE_TIMEOUT + (audio.state ? 0 : 2 * host.roundTrip))
      markConnectionBlocked(audio.edge.url);
    if (this.#resetBlockedConnection(now, audioSilence)) return;
    if (audio && audioSilence >= (audio.state ? OUTAGE_TIMEOUT : answerTimeout)) {
      // If nothing at all arrives, the last mile may be at fault, and the hedges try the other edges.
      this.isInOutage = now - this.host.readTime >= ANSWER_TIMEOUT;
      if (this.isInOutage) this.closeStreams(({ role }) => role !== "hedge");
      else this.handleFailure(now, audio);
      return;
    }
    this.closeStreams(
      ({ role, roleTime, state }) => role === "hedge" && now - roleTime >= (state ? HEDGE_TIMEOUT : answerTimeout),
    );
    if (!audio) return;
    const target = this.#hedger.selectTarget(now, {
      missing: now - host.audio.timelyTime,
      buffered: host.audio.buffered,
      silence: audioSilence,
      edgeSilence: now - Math.max(...active.map(({ meter }) => meter.readTime)),
      linkSilence: now - host.readTime,
      isConstrained: host.ladder.isConstrained(now),
      isIsolated: audio.state?.isolated ?? false,
      isBehind: host.path.isBehind,
      hedgeCount: this.streams.filter(({ role }) => role === "hedge").length,
    });
    if (!target) return;
    const prefersOtherRegion = this.#hedger.prefersOtherRegion(now, target, audio.state?.isolated ?? false);
    const edge = target === "serving_edge" ? this.edge : this.#takeAlternate(target, prefersOtherRegion);
    if ((target === "other_site" && edge === this.edge) || edge.url === this.drainingUrl) return;
    this.#hedger.observeHedge(now);
    const tracks = { hasAudio: true, video: 0, maxVideo: 0, isWhole: audio.isWhole ?? false };
    this.#open(now, edge, tracks, "hedge").isInBackoff = this.#hedger.isInBackoff(now);
  }

  /** Takes note of an audio span. isFirstCopy is false if another stream has delivered it already. A late span ends no fault. */
  observeAudio(now: number, stream: Stream, isFirstCopy: boolean, isLate: boolean): void {
    if (isFirstCopy && !isLate) this.#hedger.observeAudio(now);
    if (stream.role === "active" && stream.nextAudio >= this.host.audio.nextIndex) {
      this.#failureCount = 0;
      if (!isLate) this.closeStreams(({ role }) => role === "hedge");
      // The serving edge has caught up, so no hedge is ahead any more.
      for (const other of this.streams) other.leadTime = undefined;
    }
    if (stream.role !== "hedge" || !isFirstCopy) return;
    stream.leadTime ??= now;
    const serving = this.streams.find(({ role, hasAudio }) => role === "active" && hasAudio);
    if (serving) {
      const isReplaced = replacesServingEdge({
        duration: now - stream.leadTime,
        silence: now - serving.meter.readTime,
        isIsolated: serving.state?.isolated ?? false,
        isInBackoff: stream.isInBackoff ?? false,
        hasWaited: !this.host.hasHeartbeats && !stream.wasAhead,
      });
      if (!isReplaced) return;
      [serving.role, serving.roleTime] = ["retired", now];
    }
    stream.role = "active";
    this.closeStreams((other) => other.role === "hedge" || (other !== stream && now - other.meter.readTime >= SILENCE_TIMEOUT));
    this.moveTo(stream.edge);
  }

  /** Records the state that the edge of stream has sent. */
  observeState(now: number, stream: Stream, state: EdgeState): void {
    if (stream.role === "hedge" && !stream.state) this.#hedger.observeAnswer(now, state.isolated ?? false);
    if (this.isInOutage && !stream.state && !state.degraded) {
      stream.role = "active";
      this.#hedger.observeReconnect(now);
      this.closeStreams((other) => other !== stream);
      this.moveTo(stream.edge);
    }
    stream.state = state;
  }

  observeVideo(): void {
    this.#videoFailureCount = 0;
  }

  /** Leaves the edge of stream for target, or for an alternate if its URL is empty. */
  handleMove(stream: Stream, target: Edge): void {
    if (stream.role === "hedge") this.closeStreams((other) => other === stream);
    if (stream.role !== "active") return;
    if (target.url !== this.edge.url) {
      this.moveTo(target.url ? (this.alternates.find(({ url }) => url === target.url) ?? target) : this.#takeAlternate());
    } else {
      // The URL is a load balancer's, so new requests reach another node.
      stream.hasPendingMove = true;
    }
  }

  /** Continues at the next edge after an audio stream fails: at once, and with a backoff after each has failed. */
  handleFailure(now: number, stream: Stream): void {
    this.closeStreams((other) => other === stream);
    if (stream.role !== "active") return;
    if (!stream.hasAudio) {
      this.#retryTime = now + addJitter(MIN_RETRY_DELAY << Math.min(this.#videoFailureCount++, 3));
      return;
    }
    this.moveTo(this.#takeAlternate());
    const excess = ++this.#failureCount - this.alternates.length - 2;
    if (excess >= 0) this.#retryTime = now + addJitter(MIN_RETRY_DELAY << Math.min(excess, 2));
  }

  #open(now: number, edge: Edge, tracks: StreamTracks, role: Stream["role"]): Stream {
    const stream = this.host.openStream(now, edge, tracks, role);
    this.streams.push(stream);
    return stream;
  }

  /** Returns the first alternate for target without a hedge and moves it to the end, or else the serving edge. */
  #takeAlternate(target: HedgeTarget = "alternate", prefersOtherRegion = false): Edge {
    const eligible = this.alternates.filter(
      ({ site, url }) =>
        (target !== "other_site" || site !== this.edge.site) &&
        !this.streams.some((stream) => stream.role === "hedge" && stream.edge.url === url),
    );
    const edge = eligible.find(({ region }) => prefersOtherRegion && region !== this.edge.region) ?? eligible[0];
    if (edge) this.alternates = [...this.alternates.filter((other) => other !== edge), edge];
    return edge ?? this.edge;
  }

  /** Makes edge the serving edge. The streams at the previous one continue until they are replaced. */
  moveTo(edge: Edge): void {
    if (edge.url !== this.edge.url) {
      this.alternates = [...this.alternates.filter(({ url }) => url !== edge.url), this.edge];
      this.edge = edge;
    }
    [this.#retryTime, this.#videoFailureCount] = [0, 0];
  }
}
