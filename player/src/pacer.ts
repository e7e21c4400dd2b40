// The playout target and rate. internal/playback/ladder/pacer.go is the same state machine
// and explains each constant; both pass internal/playback/ladder/testdata. Times are in ms.

const DEFAULT_MIN_DELAY = 720;
/** The delay above which a player skips to its target, if it has newer audio. */
export const MAX_DELAY = 1800;

const MAX_BUDGET = 1500;
const BUDGET_MARGIN = 120;
export const MAX_TARGET = MAX_BUDGET - BUDGET_MARGIN;
const ARRIVAL_MARGIN = 100;
const REROUTE_MARGIN = 280;
const MAX_REROUTE_TARGET = 930;
const PERIOD_DURATION = 400;
const PERIOD_COUNT = 10;
const IGNORED_COUNT = 2;
/** The excess delay at which catch-up starts. With the Go viewer's 15 ms, Chromium starts one every few seconds and drops frames. */
const TOLERANCE = 50;

/** Adapts the playout target to the age at which parts arrive, and steers the delay to it. */
export class Pacer {
  /** Raises the target to the most that the budget allows. */
  keepsReserve = false;
  /** The channel's delay budget, or 0 if it is unknown. */
  budget = 0;
  #periodStart = 0;
  /** The highest age of each period, newest first. */
  #ages: number[] = [];
  #arrivalTarget = 0;
  #rerouteTarget = 0;
  #rate = 1;

  /** With a minDelay of 0, the budget selects the lowest target. */
  constructor(
    readonly minDelay: number,
    readonly tolerance = TOLERANCE,
  ) {}

  get #limitedBudget(): number {
    return Math.min(this.budget || MAX_BUDGET, MAX_BUDGET);
  }

  /** The delay from capture at which to play. */
  get target(): number {
    return Math.max(this.minTarget, this.keepsReserve ? this.#limitedBudget - BUDGET_MARGIN : 0);
  }

  /** The target without a reserve. */
  get minTarget(): number {
    const minDelay = this.minDelay || Math.min(DEFAULT_MIN_DELAY, this.#limitedBudget / 2);
    return Math.floor(
      Math.max(this.#arrivalTarget, Math.min(this.#rerouteTarget, this.#limitedBudget - BUDGET_MARGIN), minDelay),
    );
  }

  /** Records that a live part arrived age after the capture of its first sample. */
  observeArrival(now: number, age: number): void {
    if (this.#ages.length === 0 || now - this.#periodStart >= PERIOD_DURATION) {
      this.#ages = [age, ...this.#ages.slice(0, PERIOD_COUNT - 1)];
      this.#periodStart = now;
    }
    this.#ages[0] = Math.max(this.#ages[0] ?? age, age);
    const sorted = [...this.#ages].sort((first, second) => first - second);
    const lowest = sorted[0] ?? age;
    const highest = sorted.at(-1 - IGNORED_COUNT) ?? lowest;
    const jitterTarget = Math.min(highest + ARRIVAL_MARGIN + (highest - lowest) / 2, MAX_TARGET);
    this.#arrivalTarget = Math.max(jitterTarget, Math.min(age, this.#ages[1] ?? age) + ARRIVAL_MARGIN);
    this.#rerouteTarget = Math.min(lowest + REROUTE_MARGIN, MAX_REROUTE_TARGET);
  }

  /** Returns the playback rate for the current delay. */
  updateRate(delay: number): number {
    const excess = delay - this.target;
    if (excess > 4 * this.tolerance) this.#rate = 1.25;
    else if (excess > this.tolerance || (excess > this.tolerance / 3 && this.#rate > 1)) this.#rate = 1.08;
    else if (excess < -120) this.#rate = 0.85;
    else if (excess < -30 || (excess < -10 && this.#rate < 1)) this.#rate = 0.94;
    else this.#rate = 1;
    return this.#rate;
  }
}
