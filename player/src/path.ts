// Detects that audio waits in the path from the edge. internal/playback/ladder/path.go is the same state
// machine and explains each constant; both pass internal/playback/ladder/testdata. Times are in ms.
import { computeRate } from "./ladder.js";

export const REQUEST_ROUND_TRIPS = 4;
const MAX_CALM_LAG = 350;
const MIN_BEHIND_LAG = 600;
const MAX_TOLERATED_LAG = 1000;
const MIN_PATH_BYTES = 1000;
const MIN_PATH_DURATION = 150;
const MIN_PATH_SILENCE = 460;
const RETRY_DURATION = 1500;
const MAX_BEHIND_DURATION = 4000;

/** What a viewer has received so far. */
export interface PathSample {
  /** The capture time of the end of the audio. */
  audioEnd: number;
  /** That of all responses but hedges. */
  byteCount: number;
  /** That of the selected rendition, or 0 without video. */
  bitrate: number;
  /** True if the edge sends something also while it waits for media. */
  hasHeartbeats: boolean;
  /** How long the protocol takes to deliver a backlog over an idle path. */
  catchUpTime: number;
}

export class PathMonitor {
  /** True while the caller must keep the path free for one response with audio. */
  isBehind = false;
  #isSilent = false;
  /** When the newest data of the audio's response would have arrived over an idle path. */
  #freshTime = 0;
  #previous: PathSample | undefined;
  /** The first read since the lag exceeded MAX_CALM_LAG. */
  #start: { time: number; byteCount: number } | undefined;
  #behindTime = 0;
  #reportTime = 0;
  #readTime = 0;

  /** Whether the path is behind, or has been silent and has not caught up since. */
  get excludesVideo(): boolean {
    return this.isBehind || this.#isSilent;
  }

  /** Records a status on a response with audio, which an idle path would have delivered at freshTime. */
  observeStatus(freshTime: number): void {
    this.#freshTime = Math.max(this.#freshTime, freshTime);
  }

  /** Reports whether a new request brings current audio sooner than the response that is behind. */
  isRequestSooner(now: number, roundTrip: number): boolean {
    return now - this.#freshTime > REQUEST_ROUND_TRIPS * roundTrip;
  }

  /** Returns the path's throughput in bit/s if it has just fallen behind. */
  observe(now: number, sample: PathSample): number | undefined {
    const previous = this.#previous;
    const restarts = !previous || (this.isBehind && now - this.#behindTime >= MAX_BEHIND_DURATION);
    this.#freshTime = restarts ? now : Math.min(this.#freshTime + sample.audioEnd - previous.audioEnd, now);
    const [lag, hasRead] = [now - this.#freshTime, sample.byteCount > (previous?.byteCount ?? 0)];
    this.#previous = sample;
    // Without heartbeats, the edge may have been waiting for media.
    if (hasRead && !sample.hasHeartbeats && now - this.#readTime >= MIN_PATH_SILENCE) this.#start = undefined;
    if (hasRead) this.#readTime = now;
    this.#isSilent ||= sample.hasHeartbeats && lag >= MIN_BEHIND_LAG && now - this.#readTime >= MIN_PATH_SILENCE;
    if (lag < MAX_CALM_LAG) [this.#start, this.isBehind, this.#isSilent] = [undefined, false, false];
    else if (hasRead) this.#start ??= { time: now, byteCount: sample.byteCount };
    if (this.isBehind && (lag < MAX_TOLERATED_LAG || now - this.#reportTime < RETRY_DURATION || !hasRead)) return undefined;
    if (!this.#start || lag < MIN_BEHIND_LAG) return undefined;
    const transfer = { duration: now - this.#start.time, byteCount: sample.byteCount - this.#start.byteCount };
    if (transfer.byteCount < MIN_PATH_BYTES || transfer.duration < MIN_PATH_DURATION + sample.catchUpTime) return undefined;
    const throughput = Math.floor(computeRate(transfer));
    if (throughput >= sample.bitrate && lag < MAX_TOLERATED_LAG) return undefined;
    if (!this.isBehind) [this.isBehind, this.#behindTime] = [true, now];
    this.#reportTime = now;
    return throughput;
  }
}
