// The twin of client/publisher_takeover.go. Times are in ms since the publisher's start.
//
// An origin behind a narrow or lossy link keeps answering, so its replicas see no failure.
// Only the host can tell that media is late there and that the path to another replica is free.
import type { LinkState } from "./link";
import { ClaimReason } from "./protocol";
import { MAINTENANCE_INTERVAL, MAX_QUEUE_DELAY } from "./window";

/** From this wait for an acknowledgement on, the standby links are measured. */
const SUSPECT_DELAY = 500;
/** From this wait on, a standby is asked to take over. */
export const TAKEOVER_DELAY = 750;
/** How long a standby link must have had no queue. A bottleneck that all paths share shows on it when it begins. */
const STANDBY_QUEUE_MEMORY = 3000;
/** The time that a new origin has to save the backlog. It doubles with each origin that is never in time. */
const MIN_DWELL = 2000;
const MAX_DWELL = 60_000;

type Standby = Pick<LinkState, "pongSentAt" | "queuedAt" | "roundTrip" | "minRoundTrip">;

/** Decides when one origin is replaced although it answers. */
export class Takeover {
  /** When the delay passed SUSPECT_DELAY, unless it is below. */
  lateSince: number | undefined;
  /** How long the origin is kept. */
  dwell = MIN_DWELL;
  private suspectedAt: number;
  private claimCount = 0;
  /** The shortest round trip to the origin, or 0. */
  private baseRoundTrip = 0;
  /** How much longer than that the latest pings took. */
  private addedDelays = new Array<number>(TAKEOVER_DELAY / MAINTENANCE_INTERVAL).fill(0);

  constructor(
    private readonly originChangedAt: number,
    previous?: Takeover,
  ) {
    this.suspectedAt = originChangedAt;
    if (previous?.claimCount) this.dwell = Math.min(Math.max(2 * previous.dwell, MIN_DWELL), MAX_DWELL);
  }

  observeRoundTrip(roundTrip: number, minRoundTrip: number): void {
    this.baseRoundTrip = Math.min(this.baseRoundTrip || minRoundTrip, minRoundTrip);
    this.addedDelays = [...this.addedDelays.slice(1), roundTrip - this.baseRoundTrip];
  }

  /** Takes the waits for acknowledgements, and returns the standby to send a Claim, if any. standbys are nearest first. */
  planClaim<T extends Standby>(audioDelay: number, videoDelay: number, standbys: T[], now: number): [T, number] | undefined {
    const delay = Math.max(audioDelay, videoDelay) - this.baseRoundTrip;
    if (delay >= SUSPECT_DELAY) this.suspectedAt = now;
    else if (now - this.suspectedAt >= MIN_DWELL) this.dwell = 0;
    const { lateSince } = this;
    this.lateSince = delay >= SUSPECT_DELAY && now - this.originChangedAt >= this.dwell ? (lateSince ?? now) : undefined;
    if (lateSince === undefined || this.lateSince === undefined || delay < TAKEOVER_DELAY) return undefined;

    // A delay that every path has is on the host's uplink, and a move would only add load.
    const free = standbys.filter(({ pongSentAt, queuedAt }) => pongSentAt >= lateSince && now - queuedAt > STANDBY_QUEUE_MEMORY);
    const selectStandby = (addedDelay: number, reason: number): [T, number] | undefined => {
      const faster = free.filter(({ roundTrip, minRoundTrip }) => addedDelay > roundTrip - minRoundTrip + MAX_QUEUE_DELAY);
      // The nearest gets two claims, and then the other gets two.
      const standby = faster[Math.floor(this.claimCount / 2) % faster.length];
      return standby && [standby, reason];
    };
    let claim = selectStandby(Math.min(...this.addedDelays), ClaimReason.lateMedia);
    // Only a replica can tell whether late audio waits in a queue between the regions that this host would avoid.
    if (audioDelay - this.baseRoundTrip >= TAKEOVER_DELAY) claim ??= selectStandby(TAKEOVER_DELAY, ClaimReason.lateSaves);
    if (claim) this.claimCount++;
    return claim;
  }
}
