const BUCKET_DURATION = 30_000;
/** Limits the error from a first sample that waited in a queue. */
export const MAX_ROUND_TRIP = 300;

/**
 * Converts between performance.now() and cluster time, in ms.
 *
 * A server timestamp minus its arrival time is a lower bound on the offset, and
 * queueing only lowers it. So the estimate is the highest recent bound plus half
 * the lowest round trip. Old bounds expire, which follows drift in both directions.
 */
export class ClusterClock {
  #bound = -Infinity;
  #previousBound = -Infinity;
  #bucketStart = -Infinity;
  #roundTrip = Infinity;

  /** The lowest observed round trip, or 0. */
  get roundTrip(): number {
    return this.#roundTrip === Infinity ? 0 : this.#roundTrip;
  }

  observeRoundTrip(roundTrip: number): void {
    if (roundTrip > 0) this.#roundTrip = Math.min(this.#roundTrip, roundTrip, MAX_ROUND_TRIP);
  }

  /** Records that a message written at serverTime arrived at now. */
  observeServerTime(now: number, serverTime: number): void {
    if (now - this.#bucketStart >= BUCKET_DURATION) {
      [this.#previousBound, this.#bound, this.#bucketStart] = [this.#bound, -Infinity, now];
    }
    this.#bound = Math.max(this.#bound, serverTime - now);
  }

  /** Returns the time that has passed at now since clusterTime. */
  measureAge(now: number, clusterTime: number): number {
    return now + Math.max(this.#bound, this.#previousBound) + this.roundTrip / 2 - clusterTime;
  }
}
