// A viewer's decisions about edges. internal/playback/failover has the same rules and
// explains each; both pass internal/playback/failover/testdata. Times are in ms.

export const SILENCE_TIMEOUT = 460;
const CONGESTED_TIMEOUT = 800;
const ORIGIN_TIMEOUT = 1000;
const MAX_BUFFERED = 400;
const ORIGIN_SPREAD = 400;
const MAX_HEDGES = 3;
const MIN_INTERVAL = 300;
const MAX_INTERVAL = 4800;
const MIN_LEAD = 300;
const BACKOFF_DURATION = 3000;
const BACKOFF_TIMEOUT = 1300;
const MIN_PAUSE = 50;
const MAX_GRACE = 300;
const REJECTION_TIMEOUT = 10_000;
const MIN_JOIN_INTERVAL = 100;
const MAX_JOIN_INTERVAL = 1000;

/** Returns from 1 to 1.5 times duration. spread is in [0, 1). */
export function addJitter(duration: number, spread = Math.random()): number {
  return duration * (1 + spread / 2);
}

/** Where a hedge goes. "" is nowhere. */
export type HedgeTarget = "" | "serving_edge" | "alternate" | "other_site";

/** A snapshot of what a viewer receives. */
export interface Reception {
  /** The time since the last new audio part. */
  missing: number;
  /** The audio that had not played when the last arrived. */
  buffered: number;
  /** The time since the last byte of the serving edge's audio stream, of any of its streams, and of any edge. */
  silence: number;
  edgeSilence: number;
  linkSilence: number;
  isConstrained: boolean;
  isIsolated: boolean;
  /** True if the path has delivered data, but ever later. */
  isBehind: boolean;
  hedgeCount: number;
}

/** Decides when a viewer whose audio is missing requests it from a second edge. */
export class Hedger {
  #nextTime = 0;
  #interval = 0;
  #count = 0;
  #backoffEnd = 0;
  #graceEnd = 0;

  constructor(readonly spread = Math.random()) {}

  /** Returns where to open a hedge now. If the caller opens one, it calls observeHedge. */
  selectTarget(now: number, reception: Reception): HedgeTarget {
    const { missing, silence, hedgeCount } = reception;
    if (missing < SILENCE_TIMEOUT || now < this.#nextTime || this.isInGrace(now) || hedgeCount >= MAX_HEDGES) return "";
    if (this.isInBackoff(now) && missing < BACKOFF_TIMEOUT) return "";
    // A hedge would wait in the same queue, and lengthen it.
    if (reception.isBehind && (hedgeCount > 0 || reception.linkSilence < CONGESTED_TIMEOUT)) return "";
    const originTimeout = ORIGIN_TIMEOUT + Math.min(reception.buffered, MAX_BUFFERED) + this.spread * ORIGIN_SPREAD;
    if (silence < SILENCE_TIMEOUT) return reception.isIsolated || missing >= originTimeout ? "other_site" : "";
    if (hedgeCount > 0) return "alternate";
    const isCongested = reception.isConstrained || reception.linkSilence < SILENCE_TIMEOUT / 2;
    if (isCongested && silence < CONGESTED_TIMEOUT) return "";
    return reception.edgeSilence < SILENCE_TIMEOUT - 100 ? "serving_edge" : "alternate";
  }

  /** Reports whether the next hedge, for target, should leave the serving edge's region. */
  prefersOtherRegion(now: number, target: HedgeTarget, isIsolated: boolean): boolean {
    if (this.#count === 0) return target === "other_site" && !isIsolated;
    return this.#count === MAX_HEDGES - 1 || (this.#count === 1 && this.isInBackoff(now));
  }

  observeHedge(now: number): void {
    if (++this.#count === 1) this.#interval = MIN_INTERVAL;
    else if (this.#count >= MAX_HEDGES) this.#interval = Math.min(2 * this.#interval, MAX_INTERVAL);
    this.#nextTime = now + addJitter(this.#interval, this.spread);
  }

  /** Records a hedge's first status. */
  observeAnswer(now: number, isIsolated: boolean): void {
    this.#backoffEnd = now + addJitter(BACKOFF_DURATION, this.spread);
    if (isIsolated) return;
    this.#interval = Math.min(2 * this.#interval, MAX_INTERVAL);
    this.#nextTime = Math.max(this.#nextTime, now + addJitter(this.#interval, this.spread));
  }

  /** Records a new audio part, which ends the fault. */
  observeAudio(now: number): void {
    if (this.#count > 0) [this.#count, this.#nextTime] = [0, Math.min(this.#nextTime, now + MIN_INTERVAL)];
  }

  /** Records the first answer after an outage of the last mile. */
  observeReconnect(now: number): void {
    this.#nextTime = now + BACKOFF_TIMEOUT;
  }

  /** Records that a timer fired late by lateness. The last read was at readTime. */
  observePause(now: number, lateness: number, readTime: number): void {
    if (lateness >= MIN_PAUSE && this.#graceEnd <= readTime) this.#graceEnd = now + Math.min(lateness, MAX_GRACE);
  }

  isInGrace(now: number): boolean {
    return now < this.#graceEnd;
  }

  isInBackoff(now: number): boolean {
    return now < this.#backoffEnd;
  }
}

/** Describes a hedge that has just delivered a new audio part. */
export interface Lead {
  duration: number;
  silence: number;
  isIsolated: boolean;
  isInBackoff: boolean;
  hasWaited: boolean;
}

export function replacesServingEdge({ duration, silence, isIsolated, isInBackoff, hasWaited }: Lead): boolean {
  return isIsolated || duration >= MIN_LEAD || (silence >= SILENCE_TIMEOUT && !isInBackoff && !hasWaited);
}

/** Reports whether an edge's rejection of the token or the channel ends a viewing. */
export function isRejectionFinal(isAudioEdge: boolean, sinceAccepted: number): boolean {
  return isAudioEdge || sinceAccepted >= REJECTION_TIMEOUT;
}

/** One request for admission, with its redirects. */
export interface Attempt {
  outcome: "live" | "offline" | "refused" | "rejected" | "failed";
  duration: number;
  retryAfter?: number | undefined;
  /** The first alternate of a session without a show. */
  alternate?: string | undefined;
}

/** Decides at which edge a viewer asks for admission, and when. */
export class Joiner {
  readonly #edgeUrls: string[];
  #index = 0;
  #waitIndex = Infinity;
  #attemptCount = 0;
  #hasAlternate = false;
  #hasReturned = false;
  /** The last outcome at each edge, and the last one other than "failed". */
  readonly #outcomes = new Map<string, Attempt["outcome"]>();
  readonly #answers = new Map<string, { outcome: Attempt["outcome"]; time: number }>();
  /** The sum of the attempts and of the delays between them. delay follows the last attempt. */
  #elapsed = 0;
  #delay = 0;

  constructor(
    edgeUrls: string[],
    readonly spread = Math.random(),
  ) {
    this.#edgeUrls = [...edgeUrls];
  }

  get edgeUrl(): string {
    return this.#edgeUrls[this.#index] ?? "";
  }

  /** True if the first edge that has answered rejects the viewer, and every other edge does too or fails. */
  get isRejected(): boolean {
    // An answer other than a rejection counts for REJECTION_TIMEOUT.
    const firstAnswer = this.#edgeUrls
      .map((url) => this.#answers.get(url))
      .find((last) => last && (last.outcome === "rejected" || this.#elapsed - last.time < REJECTION_TIMEOUT))?.outcome;
    const outcomes = this.#edgeUrls.map((url) => this.#outcomes.get(url));
    return firstAnswer === "rejected" && outcomes.every((outcome) => outcome === "rejected" || outcome === "failed");
  }

  /** Returns the wait before the next attempt. The viewer plays the session of a live attempt, unless this changes edgeUrl. */
  observe(attempt: Attempt): number {
    const { outcome, duration } = attempt;
    this.#elapsed += this.#delay + duration;
    this.#outcomes.set(this.edgeUrl, outcome);
    if (outcome !== "failed") this.#answers.set(this.edgeUrl, { outcome, time: this.#elapsed });
    this.#delay = this.#planNextAttempt(attempt);
    return this.#delay;
  }

  #planNextAttempt({ outcome, duration, retryAfter = 0, alternate }: Attempt): number {
    const urls = this.#edgeUrls;
    if (outcome === "live") {
      // The show may have started since the preferred edge was last asked. That edge holds the request until the show reaches it.
      if (this.#index > this.#waitIndex && !this.#hasReturned) [this.#index, this.#hasReturned] = [this.#waitIndex, true];
      return 0;
    }
    if (outcome === "refused") return addJitter(Math.max(retryAfter, MAX_JOIN_INTERVAL), this.spread);
    if (outcome === "offline") this.#waitIndex = Math.min(this.#waitIndex, this.#index);
    if (outcome === "offline" && alternate && !this.#hasAlternate && !urls.includes(alternate)) {
      urls.splice(this.#index + 1, 0, alternate);
      this.#hasAlternate = true;
    }
    const interval = Math.min(MIN_JOIN_INTERVAL * 2 ** Math.floor(this.#attemptCount++ / urls.length), MAX_JOIN_INTERVAL);
    this.#index = (this.#index + 1) % urls.length;
    return addJitter(Math.max(interval - duration, MIN_JOIN_INTERVAL, retryAfter), this.spread);
  }
}
