import type { TimedEvent } from "./protocol.js";

/** Longer than any playlist lists an event or any reconnect repeats one, and shorter than an ID is reserved. */
const EVENT_MEMORY = 60_000;

/** Holds the timed events of a channel until playout reaches them. */
export class EventQueue {
  #pending: TimedEvent[] = [];
  /** The program time of each recent event, by ID, oldest first. */
  readonly #seen = new Map<string, number>();

  /** Adds event, unless it is a repetition. */
  add(event: TimedEvent): void {
    for (const [id, programTime] of this.#seen) {
      if (event.programTime - programTime <= EVENT_MEMORY) break;
      this.#seen.delete(id);
    }
    if (this.#seen.has(event.id)) return;
    this.#seen.set(event.id, event.programTime);
    this.#pending.push(event);
  }

  /** Removes and yields the events up to programTime, in order. */
  *release(programTime: number): Generator<TimedEvent> {
    for (let event = this.#pending[0]; event && event.programTime <= programTime; event = this.#pending[0]) {
      this.#pending.shift();
      yield event;
    }
  }

  clear(): void {
    this.#pending = [];
    this.#seen.clear();
  }
}
