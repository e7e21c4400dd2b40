// Returns a viewer to the site of its join after a fault. internal/playback/failover/return.go has the same timer. Times are in ms.
import { addJitter } from "./failover.js";
import type { Edge } from "./protocol.js";
import { type ChannelSource, fetchSession } from "./session.js";

/** A site can look healthy only because its viewers have left, so each attempt doubles the next delay. */
const MIN_RETURN_DELAY = 60_000;
const MAX_RETURN_DELAY = 16 * MIN_RETURN_DELAY;

export class SiteReturn {
  #delay = MIN_RETURN_DELAY;
  #dueTime: number | undefined;

  constructor(readonly joinEdge: Edge) {}

  /** Asks for admission when that is due. onAdmitted receives an edge of the site that is healthy and has every track. */
  update(now: number, source: ChannelSource, servingEdge: Edge, onAdmitted: (edge: Edge) => void): void {
    const { site, url } = this.joinEdge;
    this.#dueTime = servingEdge.site === site ? undefined : (this.#dueTime ?? now + addJitter(this.#delay));
    if (now < (this.#dueTime ?? Infinity)) return;
    [this.#dueTime, this.#delay] = [undefined, Math.min(2 * this.#delay, MAX_RETURN_DELAY)];
    fetchSession(source, url, "").then(
      ({ edge, state, position, tracks }) => {
        if (edge.site === site && state !== "degraded" && position && tracks?.every(({ available }) => available))
          onAdmitted(edge);
      },
      () => {}, // A refusal costs the viewer nothing.
    );
  }
}
