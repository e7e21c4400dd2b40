// The playout target and rate. internal/playback/ladder/pacer.go is the same state machine
// and explains each constant; both pass internal/playback/ladder/testdata. Times are in ms.

/** The delay above which a player skips to its target, if it has newer audio. */
export const MAX_DELAY = 1800;
/** The reserve for the pause in which an origin moves, and how long it lasts after an entry that announces that. */
export const HANDOVER_RESERVE = 300;
export const HANDOVER_MEMORY = 3000;

const MAX_BUDGET = 1500;
const BUDGET_MARGIN = 120;
export const MAX_TARGET = MAX_BUDGET - BUDGET_MARGIN;
const DEFAULT_MARGIN = 100;
const IMMEDIATE_MARGIN = 50;
const OVERDUE_MARGIN = 25;
const PERIOD_DURATION = 400;
const PERIOD_COUNT = 10;
const IGNORED_COUNT = 2;
const DECAY_DIVISOR = 100;
const RELEASE_MARGIN = 30;
const ANNOUNCEMENT_MEMORY = 1500;
/** The excess delay at which catch-up starts. With the Go viewer's 15 ms, Chromium starts one every few seconds and drops frames. */
const TOLERANCE = 30;

/** Adapts the playout target to the age at which parts and chunks arrive, and steers the delay to it. */
export class Pacer {
  /** Added to the target for a pause that the caller foresees. */
  reserve = 0;
  /** The channel's delay budget, or 0 if it is unknown. */
  budget = 0;
  /** Whether the channel shows frames before they are saved. */
  isImmediate = false;
  #periodStart = 0;
  #arrivalTime = 0;
  /** The highest age of each period, newest first. */
  #ages: number[] = [];
  #lowestAge = 0;
  #highestAge = 0;
  #arrivalTarget = 0;
  #rate = 1;
  /** Until this time, each arrival counts as at least #announcedAge old. */
  #announcementEnd = 0;
  #announcedAge = 0;

  constructor(
    readonly minDelay: number,
    readonly tolerance = TOLERANCE,
  ) {}

  /** The delay from capture at which to play. */
  get target(): number {
    const limit = Math.min(this.budget || MAX_BUDGET, MAX_BUDGET) - BUDGET_MARGIN;
    return Math.max(this.minTarget, Math.floor(Math.min(this.#arrivalTarget + this.reserve, limit)));
  }

  /** The target without the reserve. */
  get minTarget(): number {
    return Math.floor(Math.max(this.#arrivalTarget, this.minDelay));
  }

  /** The age from which missing audio is later than this path's usual arrivals. */
  get overdueAge(): number {
    return this.#highestAge + OVERDUE_MARGIN;
  }

  /** Records that a live part or chunk arrived measuredAge after the capture of its first sample. */
  observeArrival(now: number, measuredAge: number): void {
    const age = now < this.#announcementEnd ? Math.max(measuredAge, this.#announcedAge) : measuredAge;
    const isFirst = this.#ages.length === 0;
    if (isFirst || now - this.#periodStart >= PERIOD_DURATION) {
      this.#ages = [age, ...this.#ages.slice(0, PERIOD_COUNT - 1)];
      this.#periodStart = now;
    }
    this.#ages[0] = Math.max(this.#ages[0] ?? age, age);
    const sorted = [...this.#ages].sort((first, second) => first - second);
    this.#lowestAge = Math.min(...this.#ages.slice(Math.min(1, this.#ages.length - 1)));
    this.#highestAge = Math.max(sorted.at(-1 - IGNORED_COUNT) ?? 0, this.#lowestAge);
    const range = this.#highestAge - this.#lowestAge;
    const margin = this.isImmediate ? IMMEDIATE_MARGIN : DEFAULT_MARGIN;
    const isAlwaysLate = this.#ages.length === PERIOD_COUNT && this.#lowestAge > MAX_TARGET;
    const jitterTarget = Math.min(this.#highestAge + margin + range / 2, isAlwaysLate ? Infinity : MAX_TARGET);
    const target = Math.max(jitterTarget, Math.min(age, this.#ages[1] ?? age) + margin);
    const held = Math.min(this.#arrivalTarget - (now - this.#arrivalTime) / DECAY_DIVISOR, MAX_TARGET);
    this.#arrivalTarget = !isFirst && held - target <= RELEASE_MARGIN + 2 * range ? Math.max(target, held) : target;
    this.#arrivalTime = now;
  }

  /** Forgets the arrivals, for a path that is known to have changed. The next one sets the target. */
  restart(): void {
    [this.#ages, this.#announcementEnd] = [[], 0];
  }

  /** Records that the edge expects later arrivals, by increase. Repeating it does not add to the target. */
  observeAnnouncement(now: number, increase: number): void {
    if (this.#ages.length === 0) return;
    if (now >= this.#announcementEnd)
      [this.#ages, this.#announcedAge] = [this.#ages.map((age) => age + increase), this.#lowestAge + increase];
    this.#announcementEnd = now + ANNOUNCEMENT_MEMORY;
  }

  /** Returns the playback rate for the current delay. */
  updateRate(delay: number): number {
    const excess = delay - this.target;
    const widening = Math.min((this.#highestAge - this.#lowestAge) / 2, Math.max(MAX_TARGET - this.target, 0));
    if (excess > 4 * this.tolerance + widening) this.#rate = 1.25;
    else if (excess > this.tolerance + widening || (excess > this.tolerance / 3 && this.#rate > 1)) this.#rate = 1.08;
    else if (excess < -60) this.#rate = 0.85;
    else if (excess < -15 || (excess < -5 && this.#rate < 1)) this.#rate = 0.94;
    else this.#rate = 1;
    return this.#rate;
  }
}
