// The playout target and rate. internal/ladder/pacer.go is the same state machine
// and explains each constant; both pass internal/ladder/testdata. Times are in ms.

export const DEFAULT_MIN_DELAY = 720;
/** The delay above which a player skips to its target, if it has newer audio. */
export const MAX_DELAY = 1800;

export const MAX_TARGET = 1380;
const ARRIVAL_MARGIN = 100;
const REROUTE_MARGIN = 300;
const MAX_REROUTE_TARGET = 930;
const BUCKET_DURATION = 2000;
const BUCKET_COUNT = 8;
const INCIDENT_AGE = 3;

interface AgeRange {
  lowest: number;
  highest: number;
}

/** Adapts the playout target to the age at which parts arrive, and steers the delay to it. */
export class Pacer {
  /** Raises the target to the most that the budget allows. */
  keepsReserve = false;
  #bucketStart = 0;
  /** Newest first. */
  #buckets: AgeRange[] = [];
  #rate = 1;

  constructor(readonly minDelay: number) {}

  /** The delay from capture at which to play. */
  get target(): number {
    return Math.max(this.minTarget, this.keepsReserve ? MAX_TARGET : 0);
  }

  /** The target without a reserve. */
  get minTarget(): number {
    const lows = this.#buckets.map(({ lowest }) => lowest);
    const highs = this.#buckets.map(({ highest }) => highest);
    if (highs.length === 0) return this.minDelay;
    const worst = highs.indexOf(Math.max(...highs));
    const isIgnored = (position: number) =>
      highs.length > 1 && Math.abs(position - worst) <= (Math.min(position, worst) >= INCIDENT_AGE ? 1 : 0);
    const highest = Math.max(...highs.filter((_, position) => !isIgnored(position)));
    const target = Math.min(highest + ARRIVAL_MARGIN + (highest - Math.min(...lows)) / 4, MAX_TARGET);
    const rerouteTarget = Math.min(Math.min(...lows) + REROUTE_MARGIN, MAX_REROUTE_TARGET);
    return Math.floor(Math.max(target, rerouteTarget, Math.min(...lows.slice(0, 2)) + ARRIVAL_MARGIN, this.minDelay));
  }

  /** Records that a live part arrived age after the capture of its first sample. */
  observeArrival(now: number, age: number): void {
    const current = this.#buckets[0];
    if (current && now - this.#bucketStart < BUCKET_DURATION) {
      this.#buckets[0] = { lowest: Math.min(current.lowest, age), highest: Math.max(current.highest, age) };
    } else {
      this.#buckets = [{ lowest: age, highest: age }, ...this.#buckets.slice(0, BUCKET_COUNT - 1)];
      this.#bucketStart = now;
    }
  }

  /** Returns the playback rate for the current delay. */
  updateRate(delay: number): number {
    const excess = delay - this.target;
    if (excess > 200) this.#rate = 1.25;
    else if (excess > 50 || (excess > 10 && this.#rate > 1)) this.#rate = 1.08;
    else if (excess < -120) this.#rate = 0.85;
    else if (excess < -40 || (excess < -10 && this.#rate < 1)) this.#rate = 0.94;
    else this.#rate = 1;
    return this.#rate;
  }
}
