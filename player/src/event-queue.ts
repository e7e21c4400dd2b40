// client/viewer_events.go and client/viewer_event_recovery.go follow the same rules. Times are in ms.
import type { ClusterClock } from "./clock.js";
import { addJitter } from "./failover.js";
import { decodeBase64 } from "./fmp4.js";
import { decodeEventData, type EventPage, GENERATION_SIZE, type TimedEvent } from "./protocol.js";
import { StatusError } from "./stream.js";

/** Longer than any playlist lists an event or any reconnect repeats one, and shorter than an ID is reserved. */
const EVENT_MEMORY = 60_000;
/** How far back an edge returns events. */
export const MAX_EVENT_AGE = 300_000;
/** How long the events after a hole wait for the next page of its events. */
const MAX_EVENT_HOLD = 6000;
/** Covers the frames that a host sends again in a new generation. */
const GENERATION_OVERLAP = 5000;
/** How long after its first capture an edge may still lack a show. */
const MAX_SHOW_START_DELAY = 5000;
/** Bounds the error of an event's time on the player's clock. */
const MAX_EVENT_TIME_ERROR = 2000;
const MIN_RETRY_DELAY = 100;
const MAX_RETRY_DELAY = 5000;

const getGeneration = (index: number) => Math.floor(index / GENERATION_SIZE);

export interface EntryPosition {
  index: number;
  captureTime: number;
}

/** The entries between two indexes, which the player has not received. toTime is Infinity if any entry until now may be among them. */
interface Hole {
  afterIndex: number;
  beforeIndex: number;
  /** The from_us of the next page. */
  fromMicroseconds: number;
  toTime: number;
  /** When the player noticed the hole. */
  foundTime: number;
  /** The highest index of an event that has been recovered. */
  lastIndex: number;
}

/** Holds the timed events of a channel until playout reaches them, and requests those of the entries that were missed. */
export class EventQueue {
  /** index orders an event relative to the holes. */
  readonly #pending: { event: TimedEvent; index: number }[] = [];
  /** The program time of each recent event, by ID, in order of arrival. */
  readonly #seen = new Map<string, number>();
  /** The last entry of the show whose events have arrived. */
  #newest: EntryPosition | undefined;
  #hasLastEntry = false;
  /** The time from which a join may have missed the start of the show. */
  #waitTime: number | undefined;
  /** The holes await their events, oldest first. The events after them are held until holdTime. */
  readonly #holes: Hole[] = [];
  #holdTime = 0;
  #previousHole: Hole | undefined;
  /** No page is requested before requestTime. */
  #requestTime = 0;
  #failureCount = 0;
  /** The newest entry at the last observeOffline. */
  #offlinePosition: EntryPosition | undefined;

  get isHolding(): boolean {
    return this.#holes.length > 0 && performance.now() < this.#holdTime;
  }

  /** Precedes the add of the events of the consecutive entries from first to last. Reports whether last is new. */
  observeEntries(first: EntryPosition, last: EntryPosition, endsShow: boolean): boolean {
    if (this.#waitTime && !this.#newest) this.#newest = { index: -1, captureTime: this.#waitTime };
    this.#waitTime = undefined;
    this.#addHole(first);
    const isNew = last.index > (this.#newest?.index ?? -1);
    if (isNew) [this.#newest, this.#hasLastEntry] = [last, endsShow];
    return isNew;
  }

  /** Records that no further entry of the show will arrive. The player may have missed the last ones. */
  observeShowEnd(): void {
    if (!this.#hasLastEntry) this.#addHole({ index: Infinity, captureTime: Infinity });
    this.#newest = undefined;
  }

  /** Records that a join finds no live media. The show may have ended since the newest entry, or may yet continue. */
  observeOffline(serverTime?: number): void {
    if (serverTime) this.#waitTime = Math.max(this.#waitTime ?? serverTime, serverTime - MAX_SHOW_START_DELAY);
    if (!this.#hasLastEntry && this.#offlinePosition !== this.#newest) this.#addHole({ index: Infinity, captureTime: Infinity });
    this.#offlinePosition = this.#newest;
  }

  #addHole(before: EntryPosition): void {
    if (!this.#newest || before.index <= this.#newest.index + 1) return;
    const now = performance.now();
    const spansGenerations =
      getGeneration(before.index) !== getGeneration(this.#newest.index) && before.index !== Infinity && this.#newest.index >= 0;
    const { captureTime } = this.#newest;
    const fromTime = spansGenerations ? Math.min(captureTime, before.captureTime) - GENERATION_OVERLAP : captureTime;
    this.#holes.push({
      afterIndex: this.#newest.index,
      beforeIndex: before.index,
      fromMicroseconds: Math.floor(fromTime * 1000),
      toTime: spansGenerations ? Infinity : before.captureTime,
      foundTime: now,
      lastIndex: -1,
    });
    this.#holdTime = now + MAX_EVENT_HOLD;
  }

  /** Adds event, unless it is a repetition. By default it is of the newest entries. */
  add(event: TimedEvent, index = this.#newest?.index ?? 0): void {
    for (const [id, programTime] of this.#seen) {
      if (event.programTime - programTime <= EVENT_MEMORY) break;
      this.#seen.delete(id);
    }
    if (this.#seen.has(event.id)) return;
    this.#seen.set(event.id, event.programTime);
    // An event from a distant API node can be in a later entry than events with a later time.
    const position = this.#pending.findLastIndex((other) => other.event.programTime <= event.programTime) + 1;
    this.#pending.splice(position, 0, { event, index });
  }

  /** Requests the next page of the first hole, if that is due. The hole is given up if an edge refuses the request. */
  async recover(fetchPage: (query: string) => Promise<EventPage>, clock?: ClusterClock): Promise<void> {
    const [hole] = this.#holes;
    if (!hole || performance.now() < this.#requestTime) return;
    this.#requestTime = Infinity;
    try {
      const end = Number.isFinite(hole.toTime) ? `&to_us=${Math.ceil(hole.toTime * 1000)}` : "";
      const { events, next_us = 0 } = await fetchPage(`from_us=${hole.fromMicroseconds}${end}`);
      // The hole of observeOffline starts where the next one does.
      const previous = this.#previousHole?.afterIndex === hole.afterIndex ? this.#previousHole : undefined;
      const recoveredIndex = Math.max(hole.afterIndex, previous?.lastIndex ?? -1);
      for (const { index, id, type, program_time_us, data } of events) {
        if (index <= recoveredIndex || index >= hole.beforeIndex) continue;
        hole.lastIndex = Math.max(hole.lastIndex, index);
        const programTime = program_time_us / 1000;
        this.add({ id, type, programTime, data: decodeEventData(decodeBase64(data ?? "")) }, hole.afterIndex);
      }
      // In a busy auction, the pages of a hole without an end would follow the live edge.
      const age = clock?.measureAge(hole.foundTime, next_us / 1000) ?? 0;
      const isBeyondHole = hole.toTime === Infinity && Number.isFinite(age) && age < -MAX_EVENT_TIME_ERROR;
      if (next_us <= hole.fromMicroseconds || isBeyondHole) this.#previousHole = this.#holes.shift();
      hole.fromMicroseconds = next_us;
      [this.#holdTime, this.#requestTime, this.#failureCount] = [performance.now() + MAX_EVENT_HOLD, 0, 0];
    } catch (error) {
      const isRefusal = error instanceof StatusError && error.status < 500 && error.status !== 401;
      if (isRefusal || performance.now() > hole.foundTime + MAX_EVENT_AGE) this.#previousHole = this.#holes.shift();
      this.#requestTime = performance.now() + addJitter(Math.min(MIN_RETRY_DELAY * 2 ** this.#failureCount++, MAX_RETRY_DELAY));
    }
  }

  /** Removes and yields the events up to programTime, in order. */
  *release(programTime: number): Generator<TimedEvent> {
    for (let next = this.#pending[0]; next && next.event.programTime <= programTime; next = this.#pending[0]) {
      if (this.isHolding && next.index > (this.#holes[0]?.afterIndex ?? Infinity)) return;
      this.#pending.shift();
      yield next.event;
    }
  }
}
