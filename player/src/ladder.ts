// The rendition ladder. internal/ladder/ladder.go is the same state machine and
// explains each constant; both pass internal/ladder/testdata. Times are in ms.

/** The rendition of a ladder that requests no video. */
export const AUDIO_ONLY = -1;
/** The shortest incomplete transfer that counts as a measurement. */
export const MIN_BACKLOG_DURATION = 200;

const UP_HEADROOM = 1.2;
const DOWN_HEADROOM = 1.02;
const ABANDON_RATIO = 0.8;
const CATCH_UP_RATIO = 2;
const MAX_VIDEO_LAG = 700;
const MIN_DWELL = 2000;
const MAX_DWELL = 32_000;
const FAILURE_WINDOW = 8000;
const SWITCH_BUDGET = 3;
const SWITCH_WINDOW = 60_000;
const EXHAUSTED_DWELL = 25_000;
const MIN_PROBE_INTERVAL = 600;
const MAX_PROBE_INTERVAL = 2400;
const FAST_SAMPLE_COUNT = 4;
const SLOW_SAMPLE_COUNT = 10;
const AUDIO_SAMPLE_COUNT = 3;

/** One video rendition. Index 0 is the top rendition. */
export interface Rendition {
  /** In bit/s, audio included. 0 if the host does not declare the rendition. */
  bitrate: number;
  available: boolean;
}

/** byteCount bytes that arrived in duration. */
export interface Transfer {
  byteCount: number;
  duration: number;
}

function computeRate({ byteCount, duration }: Transfer): number {
  return (byteCount * 8e6) / (Math.max(duration, 1) * 1000);
}

/** Selects the rendition to request: down at once, up after a measurement shows room. */
export class Ladder {
  /** The rendition to request, or AUDIO_ONLY. */
  rendition = AUDIO_ONLY;
  #renditions: Rendition[] = [];
  #samples: Transfer[] = [];
  /** The estimate while there is no sample. */
  #initialRate: number;
  #dwell = MIN_DWELL;
  #lastStepUp = -Infinity;
  /** Newest first. */
  #switchTimes: number[] = [];
  #probeInterval = MIN_PROBE_INTERVAL;
  #nextProbe = 0;
  #audioRates: number[] = [];

  /** With an initialBandwidth of 0 the ladder starts at the top. */
  constructor(initialBandwidth: number) {
    this.#initialRate = initialBandwidth > 0 ? initialBandwidth : Infinity;
  }

  /** The estimated throughput in bit/s, or 0 if it is unknown. */
  get bandwidth(): number {
    const estimate = this.#estimateRate(SLOW_SAMPLE_COUNT);
    return estimate === Infinity ? 0 : Math.floor(estimate);
  }

  /** The lowest available rendition, else the lowest declared one, else AUDIO_ONLY. */
  get lowest(): number {
    const lowest = this.#findLowest(true);
    return lowest === AUDIO_ONLY ? this.#findLowest(false) : lowest;
  }

  /** Replaces the renditions, and leaves the current one if it is unavailable. */
  setRenditions(now: number, renditions: Rendition[]): void {
    const hadVideo = this.#findLowest(false) !== AUDIO_ONLY;
    this.#renditions = renditions;
    if (this.rendition === AUDIO_ONLY ? hadVideo : this.#isAvailable(this.rendition)) return;
    let selected = this.#selectRendition(this.#estimateRate(SLOW_SAMPLE_COUNT));
    if (selected === AUDIO_ONLY) selected = this.lowest;
    if (hadVideo) this.#switchTo(now, selected);
    else this.rendition = selected;
  }

  /** Records the transfer of one whole video part. */
  observeTransfer(now: number, { byteCount, duration }: Transfer): void {
    if (this.rendition === AUDIO_ONLY) return;
    this.#samples = [...this.#samples.slice(1 - SLOW_SAMPLE_COUNT), { byteCount, duration: Math.max(duration, 1) }];
    if (this.#samples.length < FAST_SAMPLE_COUNT) return;
    const fast = this.#estimateRate(FAST_SAMPLE_COUNT);
    if (fast < DOWN_HEADROOM * this.#getBitrate(this.rendition)) {
      this.#stepDown(now, fast);
      return;
    }
    const selected = this.#selectRendition(this.#estimateRate(SLOW_SAMPLE_COUNT));
    if (
      selected !== AUDIO_ONLY &&
      selected < this.rendition &&
      selected === this.#selectRendition(fast) &&
      this.#mayStepUp(now)
    ) {
      this.#lastStepUp = now;
      this.#switchTo(now, selected);
    }
  }

  /** Records that video trails audio by lag. Returns true if the caller must abandon the transfer. */
  observeBacklog(now: number, lag: number, transfer: Transfer): boolean {
    if (this.rendition === AUDIO_ONLY) return false;
    const bitrate = this.#getBitrate(this.rendition);
    const rate = computeRate(transfer);
    if (transfer.duration >= MIN_BACKLOG_DURATION && rate < ABANDON_RATIO * bitrate) {
      this.#stepDown(now, rate);
    } else if (lag >= MAX_VIDEO_LAG && rate < CATCH_UP_RATIO * bitrate) {
      this.#stepDown(now, this.#estimateRate(FAST_SAMPLE_COUNT));
    } else {
      return false;
    }
    return true;
  }

  /** Records the transfer of an audio part. No probe starts while the last ones all show a slow link. */
  observeAudio(transfer: Transfer): void {
    this.#audioRates = [computeRate(transfer), ...this.#audioRates.slice(0, AUDIO_SAMPLE_COUNT - 1)];
  }

  /** Returns true if the caller should now fetch a recent part of the lowest rendition. */
  startProbe(now: number): boolean {
    if (this.rendition !== AUDIO_ONLY || now < this.#nextProbe || this.#findLowest(true) === AUDIO_ONLY) return false;
    if (Math.max(0, ...this.#audioRates) < this.#getBitrate(this.lowest)) return false;
    this.#nextProbe = now + MAX_PROBE_INTERVAL;
    return true;
  }

  /** Records the outcome of a probe. byteCount is 0 if it failed or timed out. */
  observeProbe(now: number, transfer: Transfer): void {
    const lowest = this.lowest;
    if (this.rendition !== AUDIO_ONLY || lowest === AUDIO_ONLY) return;
    this.#nextProbe = now + this.#probeInterval;
    const rate = computeRate(transfer);
    if (rate >= DOWN_HEADROOM * this.#getBitrate(lowest)) {
      this.#resetSamples(rate);
      this.#lastStepUp = now;
      this.#switchTo(now, lowest);
    }
  }

  #stepDown(now: number, bandwidth: number): void {
    let selected = AUDIO_ONLY;
    for (let index = this.rendition + 1; index < this.#renditions.length; index++) {
      if (this.#isAvailable(index) && bandwidth >= ABANDON_RATIO * this.#getBitrate(index)) {
        selected = index;
        if (bandwidth >= UP_HEADROOM * this.#getBitrate(index)) break;
      }
    }
    if (now - this.#lastStepUp < FAILURE_WINDOW) {
      this.#dwell = Math.min(2 * this.#dwell, MAX_DWELL);
      this.#probeInterval = Math.min(2 * this.#probeInterval, MAX_PROBE_INTERVAL);
    } else if (this.#measureSinceSwitch(now, 0) >= FAILURE_WINDOW) {
      this.#dwell = MIN_DWELL;
      this.#probeInterval = MIN_PROBE_INTERVAL;
    }
    this.#lastStepUp = -Infinity;
    this.#nextProbe = now + this.#probeInterval;
    this.#resetSamples(bandwidth);
    this.#switchTo(now, selected);
  }

  #mayStepUp(now: number): boolean {
    const isExhausted = this.#measureSinceSwitch(now, SWITCH_BUDGET - 1) < SWITCH_WINDOW;
    return this.#measureSinceSwitch(now, 0) >= Math.max(this.#dwell, isExhausted ? EXHAUSTED_DWELL : 0);
  }

  #measureSinceSwitch(now: number, switchIndex: number): number {
    return now - (this.#switchTimes[switchIndex] ?? -Infinity);
  }

  #switchTo(now: number, rendition: number): void {
    if (rendition === this.rendition) return;
    this.rendition = rendition;
    this.#switchTimes = [now, ...this.#switchTimes.slice(0, SWITCH_BUDGET - 1)];
  }

  #resetSamples(initialRate: number): void {
    this.#initialRate = initialRate;
    this.#samples = [];
  }

  #estimateRate(sampleCount: number): number {
    if (this.#samples.length === 0) return this.#initialRate;
    const total = { byteCount: 0, duration: 0 };
    for (const sample of this.#samples.slice(-sampleCount)) {
      total.byteCount += sample.byteCount;
      total.duration += sample.duration;
    }
    return computeRate(total);
  }

  #selectRendition(bandwidth: number): number {
    return this.#renditions.findIndex(({ bitrate }, index) => this.#isAvailable(index) && bandwidth >= UP_HEADROOM * bitrate);
  }

  #findLowest(mustBeAvailable: boolean): number {
    return this.#renditions.findLastIndex(({ bitrate, available }) => bitrate > 0 && (available || !mustBeAvailable));
  }

  #getBitrate(index: number): number {
    return this.#renditions[index]?.bitrate ?? 0;
  }

  #isAvailable(index: number): boolean {
    return this.#getBitrate(index) > 0 && this.#renditions[index]?.available === true;
  }
}
