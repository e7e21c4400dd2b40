// Measures how much later audio arrives than it has at best. Times are in ms.
import type { ClusterClock } from "./clock.js";
import type { AudioSpan } from "./span.js";

/** Beyond the jitter of a path that carries its rendition. */
const MIN_QUEUE_DELAY = 350;

export class AudioLag {
  /** True while audio keeps arriving more than MIN_QUEUE_DELAY late, as behind video in a proxy's buffer. */
  isQueued = false;
  #lowestAge: number;

  /** endCaptureTime is that of the join's position, until audio has arrived. */
  constructor(
    readonly clock: ClusterClock,
    public endCaptureTime: number,
  ) {
    this.#lowestAge = clock.measureAge(performance.now(), endCaptureTime) + 2 * clock.roundTrip;
  }

  /** Returns the lag of the next audio. */
  measure(now: number): number {
    return this.clock.measureAge(now, this.endCaptureTime) - this.#lowestAge;
  }

  observe(now: number, span: AudioSpan): void {
    this.#lowestAge = Math.min(this.#lowestAge, this.clock.measureAge(now, span.captureTime));
    this.endCaptureTime = Math.max(this.endCaptureTime, span.captureTime + span.end - span.start);
    this.isQueued = this.measure(now) >= MIN_QUEUE_DELAY;
  }
}
