// The twin of client/publisher_clock.go.

/** The assumed bound on the relative rate error of two clocks, as a divisor. */
const CLOCK_DRIFT_BOUND = 2000;

/** Maps the publisher's clock to cluster time, by the sample with the smallest error bound. */
export class ClusterClock {
  /** The cluster time of the publisher's start in µs, or 0. */
  start = 0;
  /** False while the only samples may have waited in one outage, or at a starting node, until firstPongAt. */
  isSettled = false;
  private firstPongAt = 0;
  private errorBound = 0;
  private sampledAt = 0;

  /** Takes a ping's times in ms since the publisher's start, and the cluster time of its pong in µs. */
  addSample(sentAt: number, receivedAt: number, clusterTime: number): void {
    const errorBound = (receivedAt - sentAt) / 2;
    const start = clusterTime - Math.round(1000 * (sentAt + errorBound));
    const currentBound = this.errorBound + (receivedAt - this.sampledAt) / CLOCK_DRIFT_BOUND;
    // Disjoint intervals mean that a clock has stepped, as after a suspend.
    if (this.start === 0 || errorBound <= currentBound || Math.abs(start - this.start) / 1000 > errorBound + currentBound) {
      [this.start, this.errorBound, this.sampledAt] = [start, errorBound, receivedAt];
    }
    this.firstPongAt ||= receivedAt;
    this.isSettled ||= sentAt >= this.firstPongAt;
  }
}
