// The events of a replay, which are loaded in files near the playhead.
import { MAX_LISTED_EVENTS } from "./event-list.js";

/** No event is further from the time of its file, in ms. */
export const MAX_EVENT_DISTANCE = 15_000;
export const RELOAD_INTERVAL = 4000;

export interface EventFile {
  name: string;
  time: string;
  count: number;
}

export interface ReplayEvent {
  id: string;
  type: string;
  time: string;
  data?: unknown;
}

export class ReplayEvents {
  /** The files near the playhead, by their name and count. A file that is loading or has failed is undefined. */
  private contents = new Map<string, ReplayEvent[] | undefined>();

  constructor(private readonly fetchFile: (name: string) => Promise<ReplayEvent[]>) {}

  /**
   * Returns the last events up to programTime, oldest first, and requests the files that it lacks for that.
   * The list starts after the newest missing file, so that an older event never passes for the latest.
   */
  list(files: EventFile[], programTime: number): { events: ReplayEvent[]; isComplete: boolean } {
    const needed = new Map<string, ReplayEvent[] | undefined>();
    let [events, pastCount, isComplete] = [[] as ReplayEvent[], 0, true];
    for (const { name, time, count } of files.toReversed()) {
      const [distance, key] = [programTime - Date.parse(time), `${name} ${count}`];
      if (distance < -MAX_EVENT_DISTANCE) continue;
      if (pastCount >= MAX_LISTED_EVENTS) break;
      if (distance > MAX_EVENT_DISTANCE) pastCount += count;
      const content = this.contents.get(key);
      needed.set(key, content);
      if (!content && distance >= 0) isComplete = false;
      if (content && isComplete) events = [...content, ...events];
      if (this.contents.has(key)) continue;
      this.fetchFile(name).then(
        (loaded) => this.contents.has(key) && this.contents.set(key, loaded),
        () => setTimeout(() => this.contents.delete(key), RELOAD_INTERVAL),
      );
    }
    this.contents = needed;
    return { events: events.filter(({ time }) => Date.parse(time) <= programTime).slice(-MAX_LISTED_EVENTS), isComplete };
  }
}
