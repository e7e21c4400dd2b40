// internal/playback/eventqueue follows the same rules, and both pass the vectors in its testdata. Times are in ms.
import type { TimedEvent } from "./protocol.js";

/** How far back an edge returns events. */
export const MAX_EVENT_AGE = 300_000;
/** Longer than any playlist lists an event, and shorter than an ID is reserved. */
const ID_MEMORY = 60_000;
/** An event that precedes its predecessor by more shows that program time has stepped back. */
const MAX_TIME_INVERSION = 10_000;
/** How long after its first capture an edge may still lack a show. */
const MAX_SHOW_START_DELAY = 5000;

/** Describes the last of the entries that the player has just received. */
export interface EntryPosition {
  index: number;
  captureTime: number;
  endsShow: boolean;
  /** The sequence of the first event after the entry, or 0 from a node of an earlier release. */
  nextSequence: number;
}

/** The sequence numbers [from, to) that the player has missed. */
export interface Hole {
  readonly from: number;
  /** 0 if no entry has told the end. */
  readonly to: number;
  /** Unless 0, it excludes the entries that were captured before it. */
  readonly since: number;
  /** When the player noticed the hole. */
  readonly foundTime: number;
  /** True if only a silent replica may have events in the hole. Later events do not wait for it. */
  readonly isDeferred?: boolean;
}

/** Holds the timed events of a channel until playout reaches them, and releases each once, in order of sequence. */
export class EventQueue {
  readonly #pending: { event: TimedEvent; dueTime: number }[] = [];
  /** Each sequence below it has arrived, is in a hole, or precedes the viewing. It is 0 while unknown. */
  #nextSequence = 0;
  /** While nextSequence is 0, the viewing includes the entries from this capture time on, unless it is 0. */
  #since = 0;
  #newest: EntryPosition | undefined;
  /** True from observeEnd until the next entry. */
  #isInterrupted = false;
  /** In ascending order. The events after the first one wait until it is filled or given up. */
  #holes: Hole[] = [];
  /** They are requested while holes is empty. */
  #deferredHoles: Hole[] = [];
  /** The program time of each recent event, by ID, in order of arrival. */
  readonly #programTimes = new Map<string, number>();

  /** Records that a join has found no live media at serverTime. The player must get the first events of the next show. */
  observeOffline(serverTime: number): void {
    this.#since = Math.max(this.#since || serverTime, serverTime - MAX_SHOW_START_DELAY);
  }

  /** Takes the events of one or more consecutive entries that end at last. Reports whether last is new. */
  observeEntries(now: number, last: EntryPosition, events: TimedEvent[]): boolean {
    if (this.#newest && last.index <= this.#newest.index) {
      if (!this.#isInterrupted || last.captureTime <= this.#newest.captureTime) return false;
      // Another cluster has the channel's name.
      [this.#nextSequence, this.#since, this.#holes, this.#deferredHoles] = [0, 0, [], []];
    }
    // The sequence alone tells the events of two shows apart, and a channel that was created again can reuse an ID.
    if ((this.#isInterrupted || this.#newest?.endsShow) && this.#newest?.nextSequence && last.nextSequence > 0)
      this.#programTimes.clear();
    [this.#newest, this.#isInterrupted] = [last, false];
    this.#holes = this.#holes.filter(({ to }) => to > 0);
    for (const event of events) {
      if (event.sequence === 0) this.#insert(event);
      else if (event.sequence >= this.#nextSequence) {
        this.#advance(now, event.sequence);
        this.#insert(event);
        this.#nextSequence++;
      }
    }
    if (last.nextSequence === 0) [this.#nextSequence, this.#since] = [0, last.captureTime];
    else this.#advance(now, last.nextSequence);
    return true;
  }

  /** Raises nextSequence to sequence, and records the numbers in between as a hole. */
  #advance(now: number, sequence: number): void {
    const since = this.#nextSequence === 0 ? this.#since : 0;
    const from = since ? 1 : this.#nextSequence;
    if (from > 0 && from < sequence) this.#holes.push({ from, to: sequence, since, foundTime: now });
    this.#nextSequence = Math.max(this.#nextSequence, sequence);
  }

  /** Records that an edge has no further entry. The player may have missed the last ones of the show. */
  observeEnd(now: number): void {
    if (!this.#isInterrupted && !this.#newest?.endsShow && this.#nextSequence > 0)
      this.#holes.push({ from: this.#nextSequence, to: 0, since: 0, foundTime: now });
    this.#isInterrupted = true;
  }

  /** Returns the hole whose events the player must request next. */
  findHole(): Hole | undefined {
    return this.#holes[0] ?? this.#deferredHoles[0];
  }

  /** Returns the list that starts with requested, unless an entry has replaced that hole. */
  #findList(requested: Hole): Hole[] | undefined {
    return [this.#holes, this.#deferredHoles].find((list) => list[0] === requested);
  }

  /** Takes the unknown_to_sequence of a page, or 0. Call it before observePage. */
  observeUnknownEnd(requested: Hole, events: TimedEvent[], unknownEnd: number): void {
    const from = Math.max(requested.from, (events.at(-1)?.sequence ?? 0) + 1);
    const to = Math.min(requested.to || unknownEnd, unknownEnd);
    if (this.#holes[0] === requested && from < to) this.#deferredHoles.push({ ...requested, from, to, isDeferred: true });
  }

  /** Takes the response for requested, a result of findHole. nextSequence is 0 on the last page. */
  observePage(requested: Hole, events: TimedEvent[], nextSequence: number): void {
    const list = this.#findList(requested);
    if (!list) return;
    const to = requested.to || Infinity;
    let { from } = requested;
    for (const event of events) {
      if (event.sequence < from || event.sequence >= to) continue;
      this.#insert(event);
      from = event.sequence + 1;
    }
    from = Math.max(from, nextSequence);
    if (requested.to === 0) this.#nextSequence = from;
    if (nextSequence <= requested.from || from >= to) list.shift();
    else list[0] = { ...requested, from };
  }

  /** Takes a failed request for requested. Gives the hole up if an edge has refused it, or has its events no longer. */
  observeFailure(now: number, requested: Hole, isRefusal: boolean): void {
    if (isRefusal || now - requested.foundTime >= MAX_EVENT_AGE) this.#findList(requested)?.shift();
  }

  /**
   * Ignores an event whose ID is recent. An event without a sequence can arrive twice, and a
   * new generation repeats one whose request was retried after every copy of it had been lost.
   */
  #insert(event: TimedEvent): void {
    const { sequence, id, programTime } = event;
    const isRecent = (otherTime = Infinity) => Math.abs(programTime - otherTime) <= ID_MEMORY;
    if (isRecent(this.#programTimes.get(id))) return;
    for (const [otherId, otherTime] of this.#programTimes) {
      if (this.findHole() || isRecent(otherTime)) break;
      this.#programTimes.delete(otherId);
    }
    this.#programTimes.set(id, programTime);
    const position = this.#pending.findLastIndex((other) => sequence === 0 || other.event.sequence <= sequence) + 1;
    this.#pending.splice(position, 0, { event, dueTime: programTime });
    for (let offset = 1; ; offset++) {
      const earlier = this.#pending[position - offset];
      if (!earlier || earlier.dueTime <= programTime + MAX_TIME_INVERSION) break;
      earlier.dueTime = programTime;
    }
  }

  /** Removes and yields the events that playout has reached at programTime. */
  *release(programTime: number): Generator<TimedEvent> {
    for (let next = this.#pending[0]; next && next.dueTime <= programTime; next = this.#pending[0]) {
      if (next.event.sequence >= (this.#holes[0]?.from ?? Infinity)) return;
      this.#pending.shift();
      yield next.event;
    }
  }
}
