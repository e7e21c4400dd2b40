// The twin of client/publisher_window.go. Times are in ms since the publisher's start.

/** The interval of maintenance, and of the pings to the origin. */
export const MAINTENANCE_INTERVAL = 250;
export const MIN_VIDEO_WINDOW = 2 << 10;
const INITIAL_VIDEO_WINDOW = 256 << 10;
/** The queue that video may keep on a full uplink. */
const TARGET_QUEUE_DELAY = 50;
/** The rise in the control lane's round-trip time at which video is taken to be delaying audio. */
export const MAX_QUEUE_DELAY = 100;
/** Lets the ping after a drain leave before video does. */
const PROBE_LEAD = 10;
/** The longest round trip that a route without a queue is taken to have. */
const MAX_ROUTE_ROUND_TRIP = 1000;
/** The shortest period over which the delivery rate is measured. */
const RATE_INTERVAL = 400;

/** Returns how long one lost packet delays a connection. */
export function findRetransmissionTime(roundTrip: number): number {
  return (roundTrip * 5) / 4;
}

/**
 * Limits the video bytes in flight, so that they cannot build a queue on the uplink in which audio would wait.
 * When the control lane's round-trip time rises, the window drains and restarts at the delivery rate. If the
 * round trip is still long on the empty path, the cause was a longer route, and the earlier size returns.
 */
export class VideoWindow {
  size = INITIAL_VIDEO_WINDOW;
  /** The mean delay above the minimum of the pings that showed no queue. */
  jitter = 0;
  /** "draining" sends no video until all of it is delivered, and "probing" waits for a ping with no video ahead of it. */
  private phase: "sending" | "draining" | "probing" = "sending";
  private sizeBeforeDrain = 0;
  private probed: number;
  private delivered: number;
  private drainedAt = 0;
  private lastRoundTrip = 0;
  /** When the latest ping that showed no queue was sent. */
  private promptAt = 0;
  /** True if size has held back a frame since it last changed. */
  private wasFull = false;
  /** Measured up to measuredAt, when measuredBytes were delivered. */
  private bytesPerMillisecond = INITIAL_VIDEO_WINDOW / TARGET_QUEUE_DELAY;
  private measuredBytes: number;

  /** sent counts the bytes of the video lane, which its pings carry. */
  constructor(
    public sent: number,
    private measuredAt: number,
  ) {
    this.probed = this.delivered = this.measuredBytes = sent;
  }

  /** Returns the number of bytes that may be sent. */
  countAvailable(now: number): number {
    if (this.phase === "draining" || (this.phase === "probing" && now - this.drainedAt < PROBE_LEAD)) return 0;
    const available = this.size - (this.sent - this.delivered);
    this.wasFull ||= available <= 0;
    return available;
  }

  /** Reports whether a ping on the video lane should follow the bytes. */
  addSent(byteCount: number): boolean {
    this.sent += byteCount;
    const unprobed = this.sent - this.probed;
    if (unprobed === 0 || (unprobed < Math.floor(this.size / 4) && this.phase !== "draining")) return false;
    this.probed = this.sent;
    return true;
  }

  /** Reports whether the window has drained, in which case the caller pings the control lane at now. */
  confirmDelivery(delivered: number, now: number, minRoundTrip: number): boolean {
    this.delivered = Math.min(Math.max(this.delivered, delivered), this.sent);
    if (now - this.measuredAt >= RATE_INTERVAL) {
      this.bytesPerMillisecond = (this.delivered - this.measuredBytes) / (now - this.measuredAt);
      [this.measuredAt, this.measuredBytes] = [now, this.delivered];
    }
    if (this.phase !== "draining" || this.delivered < this.sent) return false;
    // Deliveries are confirmed a quarter of the window at a time, hence the factor.
    const sustained = (this.bytesPerMillisecond * (minRoundTrip + this.jitter + TARGET_QUEUE_DELAY) * 4) / 3;
    [this.phase, this.drainedAt, this.wasFull, this.sizeBeforeDrain] = ["probing", now, false, this.size];
    this.size = Math.max(Math.floor(Math.min((this.size * 7) / 8, sustained)), MIN_VIDEO_WINDOW);
    return true;
  }

  /** Takes the evidence of a queue from a ping that was sent at sentAt. */
  startDrain(sentAt: number): void {
    if (this.phase === "sending" && sentAt > this.drainedAt && this.delivered < this.sent) this.phase = "draining";
  }

  /** Takes the round trip of the control lane's ping that was sent at sentAt, and returns the path's without a queue. */
  adjust(sentAt: number, roundTrip: number, minRoundTrip: number): number {
    const [previousRoundTrip, queueDelay] = [this.lastRoundTrip, roundTrip - minRoundTrip];
    this.lastRoundTrip = roundTrip;
    if (queueDelay <= MAX_QUEUE_DELAY) {
      this.promptAt = sentAt;
      this.jitter += (queueDelay - this.jitter) / 8;
    }
    const retransmissionTime = findRetransmissionTime(minRoundTrip + this.jitter);
    // A queue delays consecutive pings, whereas jitter and a lost packet delay single ones.
    const sharedDelay = Math.max(Math.min(roundTrip, previousRoundTrip) - minRoundTrip, 0);
    if (this.phase === "probing" && sentAt >= this.drainedAt) {
      this.phase = "sending";
      // A backlog of audio also delays the ping, but then the round trip is long or falling.
      if (queueDelay > TARGET_QUEUE_DELAY && roundTrip < MAX_ROUTE_ROUND_TRIP && previousRoundTrip - roundTrip < queueDelay / 4) {
        this.size = this.sizeBeforeDrain;
        return roundTrip;
      }
    } else if (queueDelay > MAX_QUEUE_DELAY) {
      const isLasting = sentAt - this.promptAt > MAINTENANCE_INTERVAL + retransmissionTime;
      if (isLasting || queueDelay > this.jitter + (retransmissionTime * 3) / 2) this.startDrain(sentAt);
    } else if (sharedDelay < TARGET_QUEUE_DELAY && this.wasFull && this.phase === "sending") {
      // The window grows fast on an empty path, and slowly near the target.
      this.size += Math.floor(this.size * (1 - sharedDelay / TARGET_QUEUE_DELAY)) + MIN_VIDEO_WINDOW / 4;
      this.wasFull = false;
    }
    return minRoundTrip;
  }
}
