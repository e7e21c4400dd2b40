// Times are in ms.
import type { EventQueue, Hole } from "./event-queue.js";
import { addJitter } from "./failover.js";
import { decodeBase64 } from "./fmp4.js";
import { decodeEventData, type Edge, type EventPage } from "./protocol.js";
import { StatusError } from "./stream.js";

const MIN_RETRY_DELAY = 100;
const MAX_RETRY_DELAY = 5000;
/** From this failure on, every second request goes to another edge. */
const MIN_ALTERNATE_FAILURE_COUNT = 3;

/** Reports whether a retry of a request that failed with error would get the same status. */
function isRefusal(error: unknown): boolean {
  return error instanceof StatusError && error.status < 500 && ![401, 408, 429].includes(error.status);
}

function formatQuery({ from, to, since, isDeferred }: Hole): string {
  const range = `from_sequence=${from}${to ? `&to_sequence=${to}` : ""}${since ? `&from_us=${Math.floor(since * 1000)}` : ""}`;
  return isDeferred ? range : `${range}&allow_unknown=1`;
}

/** Requests the events that a player has missed, one page at a time. */
export class EventRecovery {
  /** No page is requested before requestTime. */
  #requestTime = 0;
  #failureCount = 0;

  /** Returns the edge to ask in place of the one that delivers entries, which it can do without reaching a replica. */
  #selectAlternate(alternates: Edge[]): Edge | undefined {
    const excess = this.#failureCount - MIN_ALTERNATE_FAILURE_COUNT;
    return excess >= 0 && excess % 2 === 0 ? alternates[(excess / 2) % alternates.length] : undefined;
  }

  /** Requests the next page of the first hole of queue, if that is due. */
  async update(
    queue: EventQueue,
    edgeUrl: string,
    alternates: Edge[],
    fetchPage: (edgeUrl: string, query: string) => Promise<EventPage>,
  ): Promise<void> {
    const hole = queue.findHole();
    if (!hole) this.#failureCount = 0;
    if (!hole || performance.now() < this.#requestTime) return;
    this.#requestTime = Infinity;
    const alternate = this.#selectAlternate(alternates);
    try {
      const page = await fetchPage(alternate?.url ?? edgeUrl, formatQuery(hole));
      const events = page.events.map(({ sequence, id, type, program_time_us, data }) => ({
        sequence,
        id,
        type,
        programTime: program_time_us / 1000,
        data: decodeEventData(decodeBase64(data ?? "")),
      }));
      queue.observeUnknownEnd(hole, events, page.unknown_to_sequence ?? 0);
      queue.observePage(hole, events, page.next_sequence ?? 0);
      this.#requestTime = 0;
    } catch (error) {
      // An alternate may have a stale directory, or be of an earlier release.
      queue.observeFailure(performance.now(), hole, !alternate && isRefusal(error));
      this.#requestTime = performance.now() + addJitter(Math.min(MIN_RETRY_DELAY * 2 ** this.#failureCount++, MAX_RETRY_DELAY));
    }
  }
}
