// Receives a channel before it is played, so that a swipe to it needs no round trip. Times are in ms.
import type { ClusterClock } from "./clock.js";
import { EventQueue } from "./event-queue.js";
import { MAX_DELAY } from "./pacer.js";
import type { Playout } from "./playout.js";
import type { Session, SessionTrack } from "./protocol.js";
import { type ChannelSource, fetchSession, type LiveSession } from "./session.js";
import type { Viewer } from "./viewer.js";

/** The next and the previous channel of a feed. */
const MAX_PRELOAD_COUNT = 2;
const PRELOAD_TIMEOUT = 30_000;
const TICK_INTERVAL = 25;

/** One timeline of a channel. */
export interface Viewing {
  session: LiveSession;
  viewer: Viewer;
  playout: Playout;
  /** Resolves with the reason for which the viewing cannot go on. */
  ended: Promise<unknown>;
}

/** What a preload asks of the player. */
export interface PreloadHost {
  clock: ClusterClock;
  /** Returns the edge and the query of a join. */
  findJoin(channel: string): [edgeUrl: string, query: string];
  createViewing(source: ChannelSource, session: LiveSession, events: EventQueue): Viewing;
  /** The bit/s that the link has left beside the channel that is playing. */
  measureSpareBitrate(): number;
}

export class Preload {
  readonly controller = new AbortController();
  readonly events = new EventQueue();
  readonly source: ChannelSource;
  expiryTime = performance.now() + PRELOAD_TIMEOUT;
  /** The bit/s that it receives. */
  bitrate = 0;
  /** Resolves once the join has an outcome. It is attempted once. */
  readonly #joined: Promise<void>;
  #viewing: Viewing | undefined;
  #isTaken = false;

  constructor(channel: string, token: string | undefined, host: PreloadHost, measureSpareBitrate: () => number) {
    const { signal } = this.controller;
    this.source = { channel, token, clock: host.clock, signal };
    const startViewing = ({ position, ...session }: Session) => {
      const bitrate = findLowestBitrate(session.tracks ?? []);
      // Without media, the request has still opened the connection and made the edge subscribe to the channel.
      if (signal.aborted || !position || (!this.#isTaken && bitrate > measureSpareBitrate())) return;
      [this.#viewing, this.bitrate] = [host.createViewing(this.source, { ...session, position }, this.events), bitrate];
      this.#viewing.viewer.isPreloading = !this.#isTaken;
      this.#viewing.ended.then(() => this.#isTaken || this.controller.abort());
      this.update(performance.now());
    };
    signal.addEventListener("abort", () => this.#viewing?.viewer.close());
    this.#joined = fetchSession(this.source, ...host.findJoin(channel))
      .then(startViewing, () => {})
      .then(() => void (this.#viewing || this.#isTaken || this.controller.abort()));
  }

  update(now: number): void {
    if (this.#isTaken) return;
    this.#viewing?.viewer.update(now);
    // Like a join, the viewer gets the events of the media that it can still play.
    Array.from(this.events.release(this.source.clock.measureAge(now, MAX_DELAY)));
  }

  /** Ends the preloading. Resolves with the viewing, unless the channel must be joined anew. */
  async take(): Promise<Viewing | undefined> {
    this.#isTaken = true;
    await this.#joined;
    return this.#viewing;
  }
}

/** Returns the bitrate of the audio and the lowest rendition. */
function findLowestBitrate(tracks: SessionTrack[]): number {
  const audio = tracks.find(({ name }) => name === "audio");
  return (audio?.bitrate ?? 0) + (tracks.findLast(({ name }) => name.startsWith("v"))?.bitrate ?? 0);
}

/** The preloads of a player, oldest first. */
export class PreloadSet {
  #preloads: Preload[] = [];
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(readonly host: PreloadHost) {}

  /** Starts or renews a preload, in place of the oldest one. */
  add(channel: string, token: string | undefined): void {
    const preload = this.remove(channel, token) ?? new Preload(channel, token, this.host, () => this.#measureSpareBitrate());
    preload.expiryTime = performance.now() + PRELOAD_TIMEOUT;
    if (this.#preloads.push(preload) > MAX_PRELOAD_COUNT) this.#preloads.shift()?.controller.abort();
    this.#update();
  }

  /** Removes the preload of channel, and returns it if it is running with token. */
  remove(channel: string, token: string | undefined): Preload | undefined {
    const preload = this.#preloads.find(({ source }) => source.channel === channel);
    this.#preloads = this.#preloads.filter((other) => other !== preload);
    if (preload?.source.token !== token) preload?.controller.abort();
    return preload?.source.signal.aborted ? undefined : preload;
  }

  clear(): void {
    for (const preload of this.#preloads.splice(0)) preload.controller.abort();
  }

  #measureSpareBitrate(): number {
    return this.#preloads.reduce((spare, { bitrate }) => spare - bitrate, this.host.measureSpareBitrate());
  }

  #update(): void {
    const now = performance.now();
    const lacksCapacity = this.#measureSpareBitrate() < 0;
    for (const preload of this.#preloads) {
      if (now >= preload.expiryTime || (lacksCapacity && preload.bitrate > 0)) preload.controller.abort();
      else preload.update(now);
    }
    this.#preloads = this.#preloads.filter(({ source }) => !source.signal.aborted);
    clearTimeout(this.#timer);
    if (this.#preloads.length > 0) this.#timer = setTimeout(() => this.#update(), TICK_INTERVAL);
  }
}
