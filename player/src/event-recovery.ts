// Times are in ms.
import type { EventQueue, Hole } from "./event-queue.js";
import { addJitter } from "./failover.js";
import { decodeBase64 } from "./fmp4.js";
import { decodeEventData, type EventPage } from "./protocol.js";
import { StatusError } from "./stream.js";

const MIN_RETRY_DELAY = 100;
const MAX_RETRY_DELAY = 5000;

function formatQuery({ from, to, since }: Hole): string {
  return `from_sequence=${from}${to ? `&to_sequence=${to}` : ""}${since ? `&from_us=${Math.floor(since * 1000)}` : ""}`;
}

/** Requests the events that a player has missed, one page at a time. */
export class EventRecovery {
  /** No page is requested before requestTime. */
  #requestTime = 0;
  #failureCount = 0;

  /** Requests the next page of the first hole of queue, if that is due. */
  async update(queue: EventQueue, fetchPage: (query: string) => Promise<EventPage>): Promise<void> {
    const hole = queue.findHole();
    if (!hole || performance.now() < this.#requestTime) return;
    this.#requestTime = Infinity;
    try {
      const page = await fetchPage(formatQuery(hole));
      const events = page.events.map(({ sequence, id, type, program_time_us, data }) => ({
        sequence,
        id,
        type,
        programTime: program_time_us / 1000,
        data: decodeEventData(decodeBase64(data ?? "")),
      }));
      queue.observePage(performance.now(), hole, events, page.next_sequence ?? 0);
      [this.#requestTime, this.#failureCount] = [0, 0];
    } catch (error) {
      queue.observeFailure(performance.now(), hole, error instanceof StatusError && error.status < 500 && error.status !== 401);
      this.#requestTime = performance.now() + addJitter(Math.min(MIN_RETRY_DELAY * 2 ** this.#failureCount++, MAX_RETRY_DELAY));
    }
  }
}
