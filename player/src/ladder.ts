// The rendition ladder. internal/playback/ladder/ladder.go is the same state machine and
// explains each constant; both pass internal/playback/ladder/testdata. Times are in ms.

/** The rendition of a ladder that requests no video. */
export const AUDIO_ONLY = -1;
/** The shortest incomplete transfer that counts as a measurement. */
export const MIN_BACKLOG_DURATION = 140;

export const UP_HEADROOM = 1.1;
const SLOW_RATIO = 0.8;
const LOWEST_SLOW_RATIO = 0.6;
const COLLAPSE_RATIO = 0.1;
const CONFIRMATION_TIME = 40;
export const MAX_VIDEO_LAG = 700;
const CATCH_UP_RATIO = 1.5;
const CONGESTED_SHARE = 0.7;
const CONSTRAINT_RATIO = 3;
const CONSTRAINT_MEMORY = 20_000;
const RESERVE_MEMORY = 1500;
/** The reserve for a step down that the player decides. */
export const STEP_DOWN_RESERVE = 450;
const MAX_EDGE_OVERLOAD = 200;
const MAX_AUDIO_LAG = 1100;
const MAX_COLLAPSE_LAG = 200;
const DIRECT_RATIO = 0.6;
const MIN_OWN_DURATION = 15_000;
const MAX_OWN_DURATION = 480_000;
const MIN_DWELL = 2000;
const MAX_DWELL = 32_000;
const FAILURE_WINDOW = 8000;
const JOIN_DURATION = 1500;
const JOIN_STEP_UP_DURATION = 800;
const JOIN_HEADROOM = 1.25;
const SESSION_HEADROOM = 1.2;
const MIN_SESSION_BYTES = 2000;
const MIN_SESSION_DURATION = 3;
const SWITCH_COST = 16_000;
const SAFE_HEADROOM = 1.35;
const MAX_CREDIT = 60_000;
const PROBE_RATIO = 0.9;
const RESERVE_TIME = 4000;
const MIN_PROBE_INTERVAL = 600;
const MAX_PROBE_INTERVAL = 1200;
const FAST_SAMPLE_COUNT = 3;
const SLOW_SAMPLE_COUNT = 7;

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

export function computeRate({ byteCount, duration }: Transfer): number {
  return (byteCount * 8e6) / (Math.max(duration, 1) * 1000);
}

function findLowerMedian(rates: number[]): number | undefined {
  return [...rates].sort((first, second) => first - second)[(rates.length - 1) >> 1];
}

/** Selects the rendition to request: down at once, up after a measurement shows room. */
export class Ladder {
  /** The rendition to request, or AUDIO_ONLY. */
  rendition = AUDIO_ONLY;
  /** Whether the serving edge can select the rendition. */
  edgeAdapts = false;
  /** How much later the next audio is than the earliest has been. The caller keeps it current. */
  audioLag = 0;
  /** Whether the session has shown the first rendition, so that the edge need not. */
  isMeasured = false;
  /** Whether no proxy is between the viewer and the edge. */
  edgeSeesLink = false;
  #delegationTime = -Infinity;
  #overloadTime: number | undefined;
  #overrideTime = -Infinity;
  #ownDuration = MIN_OWN_DURATION;
  #renditions: Rendition[] = [];
  /** The rates of recent transfers, newest first. */
  #samples: number[] = [];
  /** The estimate while there is no sample. */
  #initialRate: number;
  #dwell = MIN_DWELL;
  #lastStepUp = -Infinity;
  /** When the current rendition last became unavailable. */
  #displacementTime = -Infinity;
  #lastSwitch = -Infinity;
  #lastVideo = AUDIO_ONLY;
  #slowSince: number | undefined;
  #constrainedTime = -Infinity;
  #joinTime = 0;
  #hasPlayed = false;
  #creditTime = 0;
  #probeInterval = MIN_PROBE_INTERVAL;
  #nextProbe = 0;
  #audioRates: number[] = [];

  /** With an initialBandwidth of 0 the ladder starts at the top. maxBitrate excludes higher renditions, except the lowest available one. */
  constructor(
    initialBandwidth: number,
    readonly maxBitrate = 0,
  ) {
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

  /** Reports whether a step down is likely, so that the caller should keep a reserve in its buffer. */
  isConstrained(now: number): boolean {
    return now - this.#constrainedTime < CONSTRAINT_MEMORY;
  }

  /** Returns the buffer that covers the ladder's own step down, or audio alone, on a constrained link. */
  findReserve(now: number): number {
    if (this.rendition === AUDIO_ONLY && this.isConstrained(now)) return STEP_DOWN_RESERVE;
    return now - this.#constrainedTime < RESERVE_MEMORY && !this.isDelegated(now) ? STEP_DOWN_RESERVE : 0;
  }

  /**
   * Reports whether the edge selects the rendition. The caller then requests audio and video in one
   * response, up to highest, and passes each switch to follow. The ladder only checks that video keeps up.
   * That needs a path without a proxy, in whose buffer audio would wait behind video.
   */
  isDelegated(now: number): boolean {
    return this.edgeAdapts && this.edgeSeesLink && now >= this.#delegationTime && this.#findLowest(false) !== AUDIO_ONLY;
  }

  /** True if no rendition within maxBitrate is available. */
  get exceedsMaxBitrate(): boolean {
    return this.#getBitrate(this.lowest) > (this.maxBitrate || Infinity);
  }

  /** The highest rendition within maxBitrate, or else the lowest. Availability does not change it, since that would need a new request. */
  get highest(): number {
    if (this.maxBitrate <= 0) return 0;
    const highest = this.#renditions.findIndex(({ bitrate }) => bitrate > 0 && bitrate <= this.maxBitrate);
    return highest >= 0 ? highest : Math.max(this.#findLowest(false), 0);
  }

  /** Records that the edge continues with rendition or AUDIO_ONLY, and reports whether the ladder has that rung. */
  follow(now: number, rendition: number): boolean {
    if (rendition !== AUDIO_ONLY && this.#getBitrate(rendition) === 0) return false;
    [this.rendition, this.#lastSwitch, this.#overloadTime] = [rendition, now, undefined];
    if (rendition !== AUDIO_ONLY) this.#lastVideo = rendition;
    this.#omitExcludedRenditions(now);
    return true;
  }

  /** Replaces the renditions, and leaves the current one if it is unavailable. */
  setRenditions(now: number, renditions: Rendition[]): void {
    const formerLowest = this.#findLowest(false);
    const hadVideo = formerLowest !== AUDIO_ONLY;
    this.#renditions = renditions;
    this.#omitExcludedRenditions(now);
    if (this.rendition === AUDIO_ONLY && hadVideo && this.#findLowest(true) > formerLowest && !this.isDelegated(now)) {
      // A transcoder has added what the edge lacked when it sent too much, so the edge may decide again.
      const added = this.#selectRendition(this.#estimateRate(SLOW_SAMPLE_COUNT), 1);
      if (added > formerLowest) {
        this.#delegationTime = Math.min(this.#delegationTime, now);
        this.#switchTo(now, added);
      }
    }
    if (this.rendition === AUDIO_ONLY ? hadVideo : this.#isAvailable(this.rendition)) return;
    if (this.isDelegated(now) && this.#getBitrate(this.rendition) > 0) return;
    if (hadVideo) {
      this.#displacementTime = now;
      this.#switchTo(now, this.#selectVideo(UP_HEADROOM));
      return;
    }
    const selected = this.#selectFirstRendition(now);
    [this.rendition, this.#lastVideo, this.#joinTime, this.#creditTime] = [selected, selected, now, now];
  }

  /** Omits those above maxBitrate, except the lowest and a current one that the edge will leave by itself. */
  #omitExcludedRenditions(now: number): void {
    const { lowest } = this;
    this.#renditions = this.#renditions.map((rendition, index) =>
      index < lowest && rendition.bitrate > (this.maxBitrate || Infinity) && (index !== this.rendition || !this.isDelegated(now))
        ? { bitrate: 0, available: false }
        : rendition,
    );
  }

  /** Returns the best rendition that the estimate carries with headroom, or else the lowest. */
  #selectVideo(headroom: number): number {
    const selected = this.#selectRendition(this.#estimateRate(SLOW_SAMPLE_COUNT), headroom);
    return selected === AUDIO_ONLY ? this.lowest : selected;
  }

  #selectFirstRendition(now: number): number {
    if (this.isMeasured && this.bandwidth < SLOW_RATIO * this.#getBitrate(this.lowest)) {
      this.#constrainedTime = now;
      return AUDIO_ONLY;
    }
    if (this.isMeasured) return this.#selectVideo(SESSION_HEADROOM);
    const spareRate = CONSTRAINT_RATIO * Math.max(...this.#renditions.map(({ bitrate }) => bitrate));
    return this.isDelegated(now) && this.bandwidth < spareRate ? this.lowest : this.#selectVideo(UP_HEADROOM);
  }

  /** Records, before setRenditions, the transfer of the join's session after its first packet. */
  observeSession(transfer: Transfer): void {
    this.isMeasured = transfer.byteCount >= MIN_SESSION_BYTES && transfer.duration >= MIN_SESSION_DURATION;
    if (this.isMeasured) this.#resetSamples(computeRate(transfer));
  }

  /** Takes the round trip to the serving edge, as the viewer and as the edge have measured it. */
  observeRoundTrips(atViewer: number, atEdge: number): void {
    this.edgeSeesLink = atEdge > DIRECT_RATIO * atViewer;
  }

  /** Records the transfer of one whole video part. */
  observeTransfer(now: number, transfer: Transfer): void {
    if (this.rendition === AUDIO_ONLY) return;
    this.#slowSince = undefined;
    this.#samples = [computeRate(transfer), ...this.#samples.slice(0, SLOW_SAMPLE_COUNT - 1)];
    const isDelegated = this.isDelegated(now);
    if ((!isDelegated && this.#correctJoin(now)) || this.#samples.length < FAST_SAMPLE_COUNT) return;
    const [fast, slow] = [this.#estimateRate(FAST_SAMPLE_COUNT), this.#estimateRate(SLOW_SAMPLE_COUNT)];
    const spareRate = CONSTRAINT_RATIO * Math.max(...this.#renditions.map(({ bitrate }) => bitrate));
    if (Math.max(fast, slow) < spareRate) this.#constrainedTime = now;
    const joinHeadroom = this.#isJoining(now) && this.rendition < this.lowest ? UP_HEADROOM : 1;
    if (Math.max(...this.#samples.slice(0, FAST_SAMPLE_COUNT)) < joinHeadroom * this.#getBitrate(this.rendition)) {
      if (this.rendition < this.lowest || slow < SLOW_RATIO * this.#getBitrate(this.rendition)) this.#stepDown(now, fast);
      return;
    }
    this.#overloadTime = undefined;
    if (isDelegated) return;
    const credit = now - this.#creditTime;
    const hasCredit = credit >= SWITCH_COST || Math.min(fast, slow) >= spareRate;
    const headroom = credit < 2 * SWITCH_COST ? SAFE_HEADROOM : UP_HEADROOM;
    const selected = this.#selectRendition(slow, headroom);
    const isHigher = selected !== AUDIO_ONLY && selected < this.rendition && selected === this.#selectRendition(fast, headroom);
    if (isHigher && hasCredit && now - this.#lastSwitch >= this.#dwell) {
      this.#lastStepUp = now;
      this.#switchTo(now, selected);
    }
  }

  /** Ends the join. From then on, a switch is visible and costs credit. */
  startPlayout(): void {
    this.#hasPlayed = true;
  }

  /** Records that video trails audio by lag, and the progress of the latest transfer. Returns true after a step down. */
  observeBacklog(now: number, lag: number, transfer: Transfer): boolean {
    if (this.rendition === AUDIO_ONLY) return false;
    const [rate, bitrate] = [computeRate(transfer), this.#getBitrate(this.rendition)];
    const isLowest = this.rendition >= this.lowest;
    if (lag >= MAX_VIDEO_LAG && rate < (isLowest ? SLOW_RATIO : CATCH_UP_RATIO) * bitrate)
      return this.#stepDown(now, this.#estimateRate(FAST_SAMPLE_COUNT));
    const minRatio = isLowest ? LOWEST_SLOW_RATIO : this.#isJoining(now) ? 1 : SLOW_RATIO;
    const isSlow = transfer.duration >= MIN_BACKLOG_DURATION && rate < minRatio * bitrate;
    this.#slowSince = isSlow ? (this.#slowSince ?? now) : undefined;
    if (!isSlow || (rate >= COLLAPSE_RATIO * bitrate && now - (this.#slowSince ?? now) < CONFIRMATION_TIME)) return false;
    return this.#stepDown(now, rate);
  }

  /** Records that the path has fallen behind while it delivered throughput bit/s in all. */
  observeCongestion(now: number, throughput: number): void {
    this.#constrainedTime = now;
    if (this.rendition !== AUDIO_ONLY) this.#stepDown(now, CONGESTED_SHARE * throughput);
  }

  /** Keeps the ladder from adding load to a path that is behind at now. */
  postponeStepUp(now: number): void {
    [this.#lastSwitch, this.#nextProbe] = [now, Math.max(this.#nextProbe, now + this.#probeInterval)];
  }

  /** Records that a keyframe did not reach the edge in time. Returns true after a step down. */
  observeLateKeyframe(now: number): boolean {
    const lower = this.#renditions.findIndex((_, index) => index > this.rendition && this.#isAvailable(index));
    if (this.rendition === AUDIO_ONLY || lower < 0) return false;
    [this.#lastStepUp, this.#lastVideo] = [-Infinity, lower];
    this.#switchTo(now, lower);
    return true;
  }

  /** Records the transfer of an audio part. No probe starts while the last ones all show a slow link. */
  observeAudio(transfer: Transfer): void {
    this.#audioRates = [computeRate(transfer), ...this.#audioRates.slice(0, FAST_SAMPLE_COUNT - 1)];
  }

  /** Returns true if the caller should now fetch a recent part of the lowest rendition. */
  startProbe(now: number): boolean {
    if (this.rendition !== AUDIO_ONLY || now < this.#nextProbe || this.#findLowest(true) === AUDIO_ONLY) return false;
    if (this.isDelegated(now)) return false;
    if (this.#audioRates.length < FAST_SAMPLE_COUNT || Math.max(...this.#audioRates) < this.#getBitrate(this.lowest))
      return false;
    if (now - this.#lastSwitch < RESERVE_TIME && (findLowerMedian(this.#audioRates) ?? 0) < this.#getBitrate(this.lowest))
      return false;
    this.#nextProbe = now + MAX_PROBE_INTERVAL;
    return true;
  }

  /** Records the outcome of a probe. byteCount is 0 if it failed or timed out. */
  observeProbe(now: number, transfer: Transfer): void {
    const lowest = this.lowest;
    if (this.rendition !== AUDIO_ONLY || lowest === AUDIO_ONLY) return;
    this.#nextProbe = now + this.#probeInterval;
    const rate = computeRate(transfer);
    if (rate >= PROBE_RATIO * this.#getBitrate(lowest)) {
      this.#resetSamples(rate);
      this.#lastStepUp = now;
      this.#switchTo(now, lowest);
    }
  }

  #isJoining(now: number): boolean {
    return !this.#hasPlayed && now - this.#joinTime < JOIN_DURATION;
  }

  /** Steps up, once, if the join's backlog shows that the first estimate was too low. */
  #correctJoin(now: number): boolean {
    if (this.#hasPlayed || now - this.#joinTime >= JOIN_STEP_UP_DURATION || this.#lastStepUp > -Infinity) return false;
    const selected = this.#selectRendition(this.#estimateRate(FAST_SAMPLE_COUNT), JOIN_HEADROOM);
    if (this.#samples.length < 2 || selected === AUDIO_ONLY || selected >= this.rendition) return false;
    this.#lastStepUp = now;
    this.#switchTo(now, selected);
    return true;
  }

  /** Reports whether the ladder leaves the edge's rendition. If it has done so recently, it also ends the delegation for a while. */
  #overrideEdge(now: number, bandwidth: number): boolean {
    if (this.#overloadTime === undefined || this.audioLag < MAX_AUDIO_LAG) this.#overloadTime = now;
    this.#constrainedTime = now;
    // The edge cannot recall what it has sent into a link that has collapsed.
    const isCollapse = this.audioLag >= MAX_COLLAPSE_LAG && bandwidth < COLLAPSE_RATIO * this.#getBitrate(this.rendition);
    if (now - this.#overloadTime < MAX_EDGE_OVERLOAD && !isCollapse) return false;
    // One overload may be the end of an outage.
    if (now - this.#overrideTime < CONSTRAINT_MEMORY)
      [this.#delegationTime, this.#ownDuration] = [now + this.#ownDuration, Math.min(2 * this.#ownDuration, MAX_OWN_DURATION)];
    [this.#overloadTime, this.#overrideTime] = [undefined, now];
    return true;
  }

  #stepDown(now: number, bandwidth: number): boolean {
    if (this.isDelegated(now) && !this.#overrideEdge(now, bandwidth)) return false;
    let selected = AUDIO_ONLY;
    for (let index = this.rendition + 1; index < this.#renditions.length; index++) {
      if (this.#isAvailable(index) && bandwidth >= SLOW_RATIO * this.#getBitrate(index)) {
        selected = index;
        if (bandwidth >= UP_HEADROOM * this.#getBitrate(index)) break;
      }
    }
    if (now - this.#lastStepUp < FAILURE_WINDOW) {
      this.#dwell = Math.min(2 * this.#dwell, MAX_DWELL);
      this.#probeInterval = Math.min(2 * this.#probeInterval, MAX_PROBE_INTERVAL);
    } else if (now - this.#lastSwitch >= FAILURE_WINDOW) {
      this.#dwell = MIN_DWELL;
      this.#probeInterval = MIN_PROBE_INTERVAL;
    }
    [this.#lastStepUp, this.#slowSince, this.#constrainedTime] = [-Infinity, undefined, now];
    this.#nextProbe = now + this.#probeInterval;
    this.#resetSamples(bandwidth);
    this.#audioRates = [];
    this.#switchTo(now, selected);
    return true;
  }

  #switchTo(now: number, rendition: number): void {
    if (rendition === this.rendition) return;
    [this.rendition, this.#lastSwitch] = [rendition, now];
    if (rendition === AUDIO_ONLY || rendition === this.#lastVideo) return;
    // A rendition's absence is no oscillation of the ladder. The step that it forces, and those that correct a step up beyond the link, are free.
    const sinceDisplacement = now - this.#displacementTime;
    const isForced = sinceDisplacement === 0 || (sinceDisplacement < FAILURE_WINDOW && rendition > this.#lastVideo);
    this.#lastVideo = rendition;
    if (this.#isJoining(now) || isForced) return;
    this.#creditTime = Math.min(Math.max(this.#creditTime, now - MAX_CREDIT), now) + SWITCH_COST;
  }

  #resetSamples(initialRate: number): void {
    this.#initialRate = initialRate;
    this.#samples = [];
  }

  #estimateRate(sampleCount: number): number {
    return findLowerMedian(this.#samples.slice(0, sampleCount)) ?? this.#initialRate;
  }

  #selectRendition(bandwidth: number, headroom = UP_HEADROOM): number {
    return this.#renditions.findIndex(({ bitrate }, index) => this.#isAvailable(index) && bandwidth >= headroom * bitrate);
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
