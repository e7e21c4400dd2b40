// Decides which streams are open at which edges. client/viewer_{route,hedge,stream}.go
// follow the same rules and explain each timeout. Times are in ms.
import type { Ladder } from "./ladder.js";
import type { Edge } from "./protocol.js";
import { addJitter } from "./session.js";
import type { EdgeState, Stream } from "./stream.js";

export const SILENCE_TIMEOUT = 460;
export const ANSWER_TIMEOUT = 1500;
export const OUTAGE_TIMEOUT = 2000;
const CONGESTED_TIMEOUT = 800;
const ORIGIN_TIMEOUT = 1400;
const ORIGIN_SPREAD = 400;
const POOR_SERVICE_TIMEOUT = 500;
const POOR_SERVICE_SPREAD = 3000;
const LATE_AUDIO_AGE = 1400;
const MAX_HEDGES = 3;
const HEDGE_INTERVAL = 300;
const MAX_HEDGE_INTERVAL = 4800;
const HEDGE_TIMEOUT = 3000;
const MIN_LEAD = 300;
const MIN_BACKOFF = 2000;
const MAX_BACKOFF = 32_000;
const BACKOFF_TIMEOUT = 1300;
/** This long between two checks shows that the page was not running. */
const MIN_PAUSE = 100;
const MAX_GRACE = 300;
const MIN_RETRY_DELAY = 100;
const MAX_RETIRED_DURATION = 5000;

export type StreamTracks = Pick<Stream, "hasAudio" | "video">;

/** What the router reads from, and asks of, the viewer. */
export interface RouterHost {
  readonly nextAudio: number;
  readonly nextVideo: number;
  readonly videoTrack: number;
  /** When the last audio part arrived, and its age then. */
  readonly audioTime: number;
  readonly audioAge: number;
  /** Audio has arrived without a SILENCE_TIMEOUT since this time. */
  readonly audioResumeTime: number;
  readonly hasHeartbeats: boolean;
  /** One bit for each of the host's renditions. */
  readonly declaredVideo: number;
  /** True if the channel has video but the serving edge can deliver none. */
  readonly lacksAllVideo: boolean;
  readonly degraded: boolean;
  /** When any response last delivered bytes. */
  readonly readTime: number;
  readonly ladder: Pick<Ladder, "isConstrained">;
  openStream(now: number, edge: Edge, tracks: StreamTracks, role: Stream["role"]): Stream;
}

export class Router {
  streams: Stream[] = [];
  /** Set when nothing arrives any more. The viewer withholds video, and clears it when audio plays again. */
  isInOutage = false;
  #failureCount = 0;
  #videoFailureCount = 0;
  #retryTime = 0;
  #hedgeTime = 0;
  #hedgeDelay = 0;
  #hedgeCount = 0;
  #spreadShare = Math.random();
  #wellServedTime = 0;
  #checkTime = Infinity;
  #graceEnd = 0;
  #backoff = 0;
  #backoffEnd = 0;

  /** edge is the serving edge, and alternates are the others in the order in which to try them. */
  constructor(
    readonly host: RouterHost,
    public edge: Edge,
    public alternates: Edge[],
  ) {}

  closeStreams(matches: (stream: Stream) => boolean): void {
    const closed = this.streams.filter(matches);
    this.streams = this.streams.filter((stream) => !closed.includes(stream));
    for (const stream of closed) stream.controller.abort();
  }

  /** Opens the required streams at the serving edge, and closes the others once they are replaced. */
  reconcile(now: number, required: StreamTracks[]): void {
    const { host } = this;
    const carries = (stream: Stream, tracks: StreamTracks) =>
      stream.hasAudio === tracks.hasAudio && stream.video === tracks.video && stream.edge.url === this.edge.url;
    for (const stream of this.streams) {
      if (stream.role === "active" && !required.some((tracks) => carries(stream, tracks)))
        [stream.role, stream.roleTime] = ["retired", now];
    }
    let hasAudio = false;
    let hasVideo = required.every(({ video }) => !video);
    for (const tracks of required) {
      const isReusable = (stream: Stream) =>
        stream.role === "retired" && stream.video === host.videoTrack && now - stream.meter.readTime < SILENCE_TIMEOUT / 2;
      const candidates = this.streams.filter((stream) => carries(stream, tracks));
      let stream = candidates.find(({ role }) => role === "active") ?? candidates.find(isReusable);
      if (!stream && now < this.#retryTime) continue;
      stream ??= this.#open(now, this.edge, tracks, "active");
      stream.role = "active";
      hasAudio ||= tracks.hasAudio && stream.nextAudio >= host.nextAudio;
      hasVideo ||= tracks.video > 0 && tracks.video === host.videoTrack && stream.nextVideo >= host.nextVideo;
    }
    this.closeStreams((stream) => {
      const isReplaced = (hasAudio || !stream.hasAudio) && (hasVideo || !stream.video);
      return stream.role === "retired" && (isReplaced || now - stream.roleTime > MAX_RETIRED_DURATION);
    });
  }

  /** Opens hedges while audio is missing or the edge serves poorly. The serving edge's streams stay open. */
  checkLiveness(now: number): void {
    const pause = now - this.#checkTime;
    this.#checkTime = now;
    if (pause >= MIN_PAUSE && this.#graceEnd <= this.host.readTime) this.#graceEnd = now + Math.min(pause, MAX_GRACE);
    if (!this.#isPoorlyServed()) this.#wellServedTime = now;
    if (now < this.#graceEnd) return;
    const active = this.streams.filter(({ role }) => role === "active");
    const audio = active.find(({ hasAudio }) => hasAudio);
    const audioSilence = now - (audio?.meter.readTime ?? now);
    if (audio && audioSilence >= (audio.state ? OUTAGE_TIMEOUT : ANSWER_TIMEOUT)) {
      // If nothing at all arrives, the last mile may be at fault, and the hedges try the other edges.
      this.isInOutage = now - this.host.readTime >= ANSWER_TIMEOUT;
      if (this.isInOutage) this.closeStreams(({ role }) => role !== "hedge");
      else this.handleFailure(now, audio);
      return;
    }
    this.closeStreams(
      ({ role, roleTime, state }) => role === "hedge" && now - roleTime >= (state ? HEDGE_TIMEOUT : ANSWER_TIMEOUT),
    );
    const openCount = this.streams.filter(({ role }) => role === "hedge").length;
    const isInBackoff = now < this.#backoffEnd;
    if (!audio || now < this.#hedgeTime || openCount >= MAX_HEDGES) return;
    if (isInBackoff && now - this.host.audioTime < BACKOFF_TIMEOUT) return;
    const edge = this.#selectHedgeEdge(now, audio, openCount);
    if (!edge) return;
    if (++this.#hedgeCount === 1) [this.#hedgeDelay, this.#spreadShare] = [HEDGE_INTERVAL, Math.random()];
    else if (this.#hedgeCount >= MAX_HEDGES) this.#hedgeDelay = Math.min(2 * this.#hedgeDelay, MAX_HEDGE_INTERVAL);
    this.#hedgeTime = now + addJitter(this.#hedgeDelay);
    this.#open(now, edge, { hasAudio: true, video: 0 }, "hedge").isInBackoff = isInBackoff;
  }

  /** Returns the edge for a hedge, if one is due. openCount hedges are open. */
  #selectHedgeEdge(now: number, serving: Stream, openCount: number): Edge | undefined {
    const { host } = this;
    const [missing, silence] = [now - host.audioTime, now - serving.meter.readTime];
    if (missing >= SILENCE_TIMEOUT && silence >= SILENCE_TIMEOUT) {
      const isCongested = host.ladder.isConstrained(now) || now - host.readTime < SILENCE_TIMEOUT / 2;
      if (isCongested && openCount === 0 && silence < CONGESTED_TIMEOUT) return undefined;
      const isEdgeSilent = this.streams.every(
        ({ role, meter }) => role !== "active" || now - meter.readTime >= SILENCE_TIMEOUT - 100,
      );
      return isEdgeSilent || openCount > 0 ? this.#takeAlternate() : this.edge;
    }
    const isMissing = missing >= (serving.state?.isolated ? SILENCE_TIMEOUT : ORIGIN_TIMEOUT + this.#spreadShare * ORIGIN_SPREAD);
    const poorDuration =
      openCount > 0 || missing >= SILENCE_TIMEOUT ? 0 : now - Math.max(this.#wellServedTime, host.audioResumeTime);
    if (!isMissing && poorDuration < POOR_SERVICE_TIMEOUT + this.#spreadShare * POOR_SERVICE_SPREAD) return undefined;
    // Another region has no capacity for all viewers of a region that lacks video.
    const mayLeaveRegion = isMissing || host.audioAge >= LATE_AUDIO_AGE;
    const edge = this.#takeAlternate(
      ({ site, region }) => site !== this.edge.site && (mayLeaveRegion || region === this.edge.region),
    );
    return edge === this.edge ? undefined : edge;
  }

  /** Takes note of an audio part. isFirstCopy is false if another stream has delivered it already. */
  observeAudio(now: number, stream: Stream, isFirstCopy: boolean): void {
    if (isFirstCopy && this.#hedgeCount > 0)
      [this.#hedgeCount, this.#hedgeTime] = [0, Math.min(this.#hedgeTime, now + HEDGE_INTERVAL)];
    if (stream.role === "active" && stream.nextAudio >= this.host.nextAudio) {
      this.#failureCount = 0;
      if (!this.#isPoorlyServed()) this.closeStreams(({ role }) => role === "hedge");
      for (const other of this.streams) delete other.leadTime;
    }
    if (stream.role !== "hedge" || !this.#isClearlyBetter(now, stream, isFirstCopy)) return;
    for (const other of this.streams) {
      if (other.role === "active" && other.hasAudio) [other.role, other.roleTime] = ["retired", now];
    }
    stream.role = "active";
    this.closeStreams((other) => other.role === "hedge" || (other !== stream && now - other.meter.readTime >= SILENCE_TIMEOUT));
    this.#moveTo(stream.edge);
  }

  /** Reports whether hedge, which has just delivered audio, replaces the serving edge. */
  #isClearlyBetter(now: number, hedge: Stream, isFirstCopy: boolean): boolean {
    const { host } = this;
    const offersVideo = !hedge.state?.degraded && ((hedge.state?.available ?? -1) & host.declaredVideo) !== 0;
    if (hedge.nextAudio >= host.nextAudio && host.lacksAllVideo && offersVideo) return true;
    if (!isFirstCopy) return false;
    hedge.leadTime ??= now;
    const serving = this.streams.find(({ role, hasAudio }) => role === "active" && hasAudio);
    if (!serving || serving.state?.isolated || now - hedge.leadTime >= MIN_LEAD) return true;
    return (
      !hedge.isInBackoff && now - serving.meter.readTime >= SILENCE_TIMEOUT && (host.hasHeartbeats || hedge.wasAhead === true)
    );
  }

  /** Records the state that the edge of stream has sent. A hedge that is answered starts a backoff. */
  observeState(now: number, stream: Stream, state: EdgeState): void {
    if (stream.role === "hedge" && !stream.state) {
      const previous = now - this.#backoffEnd > MAX_BACKOFF ? 0 : this.#backoff;
      this.#backoff = Math.min(Math.max(2 * previous, MIN_BACKOFF), MAX_BACKOFF);
      this.#backoffEnd = now + addJitter(this.#backoff);
      if (!state.isolated) {
        this.#hedgeDelay = Math.min(2 * this.#hedgeDelay, MAX_HEDGE_INTERVAL);
        this.#hedgeTime = Math.max(this.#hedgeTime, now + addJitter(this.#hedgeDelay));
      }
    }
    if (this.isInOutage && !stream.state && !state.degraded) {
      // The first edge to answer gets the last mile to itself.
      [stream.role, this.#hedgeTime] = ["active", now + BACKOFF_TIMEOUT];
      this.closeStreams((other) => other !== stream);
      this.#moveTo(stream.edge);
    }
    stream.state = state;
  }

  observeVideo(): void {
    this.#videoFailureCount = 0;
  }

  /** Leaves a draining edge for suggestedUrl, or for an alternate if it is empty. */
  handleMove(stream: Stream, suggestedUrl: string): void {
    if (stream.role === "hedge") {
      this.closeStreams((other) => other === stream);
    } else if (stream.edge.url === this.edge.url) {
      const suggested = this.alternates.find(({ url }) => url === suggestedUrl) ?? { url: suggestedUrl, site: "" };
      this.#moveTo(suggestedUrl ? suggested : this.#takeAlternate());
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
    this.#moveTo(this.#takeAlternate());
    const excess = ++this.#failureCount - this.alternates.length - 2;
    if (excess >= 0) this.#retryTime = now + addJitter(MIN_RETRY_DELAY << Math.min(excess, 2));
  }

  #open(now: number, edge: Edge, tracks: StreamTracks, role: Stream["role"]): Stream {
    const stream = this.host.openStream(now, edge, tracks, role);
    this.streams.push(stream);
    return stream;
  }

  #isPoorlyServed(): boolean {
    const { degraded, audioAge, lacksAllVideo } = this.host;
    return degraded && (audioAge >= LATE_AUDIO_AGE || lacksAllVideo);
  }

  /** Returns the first eligible alternate without a hedge and moves it to the end, or else the serving edge. */
  #takeAlternate(isEligible: (edge: Edge) => boolean = () => true): Edge {
    const edge = this.alternates.find(
      (other) => isEligible(other) && !this.streams.some((stream) => stream.role === "hedge" && stream.edge.url === other.url),
    );
    if (edge) this.alternates = [...this.alternates.filter((other) => other !== edge), edge];
    return edge ?? this.edge;
  }

  #moveTo(edge: Edge): void {
    if (edge.url !== this.edge.url) {
      this.alternates = [...this.alternates.filter(({ url }) => url !== edge.url), this.edge];
      this.edge = edge;
    }
    [this.#retryTime, this.#videoFailureCount] = [0, 0];
  }
}
