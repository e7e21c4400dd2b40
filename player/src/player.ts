// The public API of the livedge browser player. docs/reference/players.md describes it.
import { ClusterClock } from "./clock.js";
import { EventQueue, MAX_EVENT_AGE } from "./event-queue.js";
import { EventRecovery } from "./event-recovery.js";
import { addJitter } from "./failover.js";
import { isSupported, Playout } from "./playout.js";
import { Poster } from "./poster.js";
import { type Preload, PreloadSet, type Viewing } from "./preload.js";
import { formatChannelUrl, type TimedEvent, TRACK_NAMES, TRACK_VIDEO_0 } from "./protocol.js";
import { Reporter } from "./reporter.js";
import { type ChannelSource, explainJoinError, fetchEventPage, joinChannel, type LiveSession, sleep } from "./session.js";
import { SiteReturn } from "./site-return.js";
import { StatusError } from "./stream.js";
import { type Protocol, Viewer } from "./viewer.js";
import { prepareWebSocket } from "./websocket.js";

export type { Protocol, TimedEvent };
export { isSupported };

const TICK_INTERVAL = 25;
const PROGRESS_INTERVAL = 250;
/** A rejoin waits this long if the previous viewing lasted less, so a permanent error cannot cause a busy loop. */
const MIN_REJOIN_INTERVAL = 1000;
/** How long the state `offline` waits for the missed events of the show that has ended. */
const LAST_EVENTS_TIMEOUT = 6000;

export interface PlayerOptions {
  /** Base URLs of edge nodes, such as "https://edge.example". The player joins at the first one that answers. */
  edgeUrls: string[];
  /** The default, "auto", is push with LL-HLS as the fallback. */
  protocol?: Protocol | "auto";
  /** The lowest playout target in ms from capture. By default the target only follows the path. */
  minDelay?: number;
  /** Excludes the renditions above this many bit/s, audio included. The lowest is never excluded. */
  maxBitrate?: number;
  /** Lets a healthy edge redirect a join to a site that already carries the channel. */
  acceptSteering?: boolean;
}

/**
 * - joining: waiting for the first frame.
 * - offline: the channel has no live show. The player keeps trying.
 * - refused: the edges are full or unhealthy. The player keeps trying.
 * - playing: audio is playing; see rung for the video.
 * - hold: audio from the host is missing, or the element does not play. Unless that is paused, the player resumes by itself.
 * - failed: the channel or the token was rejected.
 */
export type PlayerState = "idle" | "joining" | "offline" | "refused" | "playing" | "hold" | "failed";

export interface PlayerStatus {
  state: PlayerState;
  /** A rendition from "v0", the top one, to "v4"; "audio-only"; or "hold". */
  rung: string;
  /** True while the serving site reports that it cannot keep its delay budget. */
  degraded: boolean;
  /** True if the show has a video track. The rung "audio-only" then means that its video is missing. */
  hasVideo: boolean;
  /** True in the state "hold" if the cause is the host: the origin receives nothing from it. */
  isHostSilent: boolean;
  /** The time from capture to playout in ms, and the value to which the player steers it. */
  delay: number | undefined;
  targetDelay: number | undefined;
  /** The capture time of what is playing, in ms since 1970 on the cluster's clock. Attach it to a bid. */
  programTime: number | undefined;
  /** The rung's declared bitrate and the estimated throughput in bit/s, or 0. */
  bitrate: number;
  bandwidth: number;
  edgeUrl: string | undefined;
  protocol: Protocol | undefined;
}

export interface PlayerEvents {
  /** The state, the rung, a flag or the edge changed. */
  statechange: PlayerStatus;
  /** Four times a second, for the delay and the program time. */
  progress: PlayerStatus;
  /** Playout reached a timed event. Each is emitted once, in order of sequence. */
  timedevent: TimedEvent;
  /** The player has stopped in the state "failed". */
  error: Error;
}

/** Plays livedge channels on a media element. */
export class Player {
  readonly #element: HTMLMediaElement;
  readonly #options: PlayerOptions;
  readonly #poster: Poster;
  readonly #clock = new ClusterClock();
  readonly #emitter = new EventTarget();
  readonly #sessionId = Math.random().toString(36).slice(2);
  readonly #preloads = new PreloadSet({
    clock: this.#clock,
    findJoin: (channel) => [this.#viewer?.router.edge.url ?? this.#edgeUrls[0] ?? "", this.#formatJoinQuery(channel, false)],
    createViewing: (source, session, events) => this.#createViewing(source, session, events, Infinity),
    measureSpareBitrate: () => this.#viewer?.measureSpareBitrate() ?? Infinity,
  });
  #controller = new AbortController();
  #state: PlayerState = "idle";
  /** The last loaded channel, when it was closed, and the first index that it has not received. */
  #source: ChannelSource | undefined;
  #closeTime = 0;
  #resumeIndex = Infinity;
  #viewer: Viewer | undefined;
  #playout: Playout | undefined;
  #reporter: Reporter | undefined;
  /** What the next channel inherits from the last one. */
  #bandwidth = 0;
  #edgeUrls: string[];
  #siteReturn: SiteReturn | undefined;
  /** The edge that answered the last attempt to join. */
  #joinEdgeUrl = "";
  #events = new EventQueue();
  #recovery = new EventRecovery();
  #reportedState = "";
  #progressTime = 0;
  #hasStarved = false;

  constructor(element: HTMLMediaElement, options: PlayerOptions) {
    if (options.edgeUrls.length === 0) throw new RangeError("edgeUrls must not be empty");
    if (!((options.maxBitrate ?? 0) >= 0)) throw new RangeError(`maxBitrate ${options.maxBitrate} must not be negative`);
    this.#element = element;
    this.#options = options;
    this.#poster = new Poster(element);
    this.#edgeUrls = options.edgeUrls.map((url) => url.replace(/\/$/, ""));
  }

  /** Adds a listener, and returns a function that removes it. */
  on<Name extends keyof PlayerEvents>(name: Name, listener: (detail: PlayerEvents[Name]) => void): () => void {
    const handleEvent = (event: Event) => listener((event as CustomEvent).detail);
    this.#emitter.addEventListener(name, handleEvent);
    return () => this.#emitter.removeEventListener(name, handleEvent);
  }

  /**
   * Plays channel, in place of the current one. token is the playback token of a private
   * channel. For the current channel, it replaces the token without an interruption.
   */
  load(channel: string, token?: string): void {
    const previous = this.#source?.channel === channel ? this.#source : undefined;
    if (previous && !previous.signal.aborted && token !== previous.token) {
      previous.token = token;
      this.#viewer?.router.renewStreams(performance.now());
      return;
    }
    const isReconnect = previous !== undefined && this.#viewer !== undefined;
    this.#closeChannel();
    const preload = this.#preloads.remove(channel, token);
    if (preload || !previous || performance.now() - this.#closeTime > MAX_EVENT_AGE) {
      [this.#events, this.#recovery] = [preload?.events ?? new EventQueue(), new EventRecovery()];
      this.#resumeIndex = Infinity;
    }
    this.#state = "joining";
    this.#poster.update(0);
    this.#controller = preload?.controller ?? new AbortController();
    const { signal } = this.#controller;
    const timer = setInterval(() => this.#update(), TICK_INTERVAL);
    signal.addEventListener("abort", () => clearInterval(timer));
    this.#source = preload?.source ?? { channel, token, clock: this.#clock, signal };
    this.#playChannel(this.#source, isReconnect, preload).catch((error: Error) => {
      if (signal.aborted) return;
      this.#closeChannel();
      this.#state = "failed";
      this.#update();
      this.#emit("error", explainJoinError(error, channel));
    });
  }

  /**
   * Receives the lowest rendition of channel for 30 s, so that load starts it without a round trip. Calling it again renews
   * that time. At most two channels are preloaded, and only while the link has room for them. Failures are left to load.
   * The last loaded channel is not preloaded, since load continues its events.
   */
  preload(channel: string, token?: string): void {
    if (isSupported() && channel !== this.#source?.channel) this.#preloads.add(channel, token);
  }

  /** Stops playing and preloading, and releases the connections and the element. */
  stop(): void {
    this.#preloads.clear();
    this.#closeChannel();
    this.#state = "idle";
    this.#element.removeAttribute("src");
    this.#element.load();
    this.#update();
  }

  get status(): PlayerStatus {
    const [viewer, playout] = [this.#viewer, this.#playout];
    const programTime = playout?.programTime;
    let state = this.#state;
    if (playout?.hasStarted) state = playout.isPlaying && !playout.isStuck && !playout.currentAudio?.hold ? "playing" : "hold";
    const track = playout?.videoTrack ?? 0;
    const trackName = track >= TRACK_VIDEO_0 ? TRACK_NAMES[track] : undefined;
    return {
      state,
      rung: state === "playing" ? (trackName ?? "audio-only") : "hold",
      degraded: viewer?.degraded ?? false,
      hasVideo: (viewer?.tracks.declaredVideo ?? 0) !== 0,
      isHostSilent: playout?.isHostSilent ?? false,
      delay: programTime && this.#clock.measureAge(performance.now(), programTime),
      targetDelay: playout?.pacer.target,
      programTime,
      bitrate: viewer?.tracks.described.find(({ name }) => name === (trackName ?? "audio"))?.bitrate ?? 0,
      bandwidth: viewer?.ladder.bandwidth ?? 0,
      edgeUrl: viewer?.router.edge.url,
      protocol: viewer?.protocol,
    };
  }

  /** Joins again after each show, new timeline and decode error. */
  async #playChannel(source: ChannelSource, isReconnect: boolean, preload?: Preload): Promise<never> {
    if (!isSupported()) throw new Error("this browser cannot play H.264 and AAC through Media Source Extensions");
    /** The time to a first frame leaves out the wait for a show. */
    let offlineTime = 0;
    const onWaiting = (reason: "offline" | "refused", edgeUrl: string) => {
      if (source.signal.aborted) return;
      [this.#state, this.#joinEdgeUrl] = [reason, edgeUrl];
      if (reason !== "offline") return;
      offlineTime = performance.now();
      this.#events.observeEnd(performance.now());
    };
    for (;;) {
      const joinTime = performance.now();
      let viewing = await preload?.take();
      preload = undefined;
      if (!viewing && this.#options.protocol !== "hls")
        prepareWebSocket(`${formatChannelUrl(this.#edgeUrls[0] ?? "", source.channel, source.token)}push`);
      const session =
        viewing?.session ??
        (await joinChannel(source, this.#edgeUrls, this.#formatJoinQuery(source.channel, isReconnect), this.#events, onWaiting));
      source.signal.throwIfAborted();
      // A join that continues at the last edge keeps the site of the first one.
      if (!this.#siteReturn || (!isReconnect && session.edge.url !== this.#edgeUrls[0]))
        this.#siteReturn = new SiteReturn(session.edge);
      viewing ??= this.#createViewing(source, session, this.#events, this.#resumeIndex);
      viewing.playout.attach(joinTime);
      this.#reporter = new Reporter(source, session, Math.max(joinTime, offlineTime));
      [this.#viewer, this.#playout, this.#state] = [viewing.viewer, viewing.playout, "joining"];
      this.#update();
      const reason = await viewing.ended;
      if (reason instanceof StatusError && reason.status === 401) throw reason;
      isReconnect = !(reason instanceof StatusError);
      if (!isReconnect) await this.#finishShow(source.signal);
      source.signal.throwIfAborted();
      this.#closeSession();
      if (!isReconnect) this.#resumeIndex = Infinity;
      this.#state = isReconnect ? "hold" : "offline";
      if (performance.now() - joinTime < MIN_REJOIN_INTERVAL) await sleep(addJitter(MIN_REJOIN_INTERVAL));
    }
  }

  /** Lets the end of a show play out, and emits its last events, short of which the playhead stops. */
  async #finishShow(signal: AbortSignal): Promise<void> {
    signal.throwIfAborted();
    this.#events.observeEnd(performance.now());
    await sleep(this.#playout?.bufferLength ?? 0);
    const deadline = performance.now() + LAST_EVENTS_TIMEOUT;
    while (this.#events.findHole() && performance.now() < deadline && !signal.aborted) await sleep(TICK_INTERVAL);
    if (!signal.aborted) this.#emitEvents(Infinity);
  }

  #createViewing(source: ChannelSource, session: LiveSession, events: EventQueue, resumeIndex: number): Viewing {
    let resolveEnded: (reason: unknown) => void;
    const ended = new Promise((resolve) => {
      resolveEnded = resolve;
    });
    const onEnd = (reason: unknown) => {
      viewer.close();
      resolveEnded(reason);
    };
    const { width, height } = session.tracks?.find(({ name }) => name.startsWith("v")) ?? {};
    const playout = new Playout({
      element: this.#element,
      clock: this.#clock,
      minDelay: this.#options.minDelay ?? 0,
      audioCodec: session.tracks?.find(({ name }) => name === "audio")?.codec,
      hasVideo: session.tracks?.some(({ name }) => name.startsWith("v")) ?? false,
      videoSize: width && height ? { width, height } : undefined,
      onError: onEnd,
    });
    const viewer = new Viewer({
      source,
      session,
      playout,
      protocol: this.#options.protocol ?? "auto",
      initialBandwidth: this.#viewer?.ladder.bandwidth ?? this.#bandwidth,
      resumeIndex,
      maxBitrate: this.#options.maxBitrate,
      formatCmcd: () => this.#formatCmcd(source.channel),
      events,
      onEnd,
    });
    return { session, viewer, playout, ended };
  }

  #closeSession(): void {
    if (this.#viewer) {
      const { ladder, router, audio } = this.#viewer;
      [this.#bandwidth, this.#resumeIndex] = [ladder.bandwidth, audio.nextIndex];
      const urls = [router.edge.url, ...this.#options.edgeUrls, ...router.alternates.map(({ url }) => url)];
      this.#edgeUrls = [...new Set(urls.map((url) => url.replace(/\/$/, "")))];
    }
    this.#viewer?.close();
    this.#playout?.close();
    this.#viewer = this.#playout = undefined;
  }

  #closeChannel(): void {
    this.#closeSession();
    if (!this.#source?.signal.aborted) this.#closeTime = performance.now();
    this.#controller.abort();
  }

  #emitEvents(programTime: number): void {
    const events = this.#events;
    for (const event of events.release(programTime)) {
      this.#emit("timedevent", event);
      if (events !== this.#events) return; // A listener has loaded another channel.
    }
  }

  #update(): void {
    const now = performance.now();
    this.#viewer?.update(now);
    const [status, source] = [this.status, this.#source];
    const isJoining = source && status.state === "joining";
    this.#poster.update(
      now,
      isJoining ? formatChannelUrl(status.edgeUrl ?? this.#edgeUrls[0] ?? "", source.channel, source.token) : undefined,
    );
    const edgeUrl = status.state === "offline" ? this.#joinEdgeUrl : this.#viewer?.entryEdgeUrl;
    if (now >= (this.#viewer?.router.resetEndTime ?? 0)) {
      const router = this.#viewer?.router;
      if (source && edgeUrl)
        this.#recovery.update(this.#events, edgeUrl, router?.alternates ?? [], (url, query) =>
          fetchEventPage(source, url, query),
        );
      if (this.#playout?.hasStarted && !this.#element.paused) this.#reporter?.update(now, status);
      if (source && router && status.state === "playing")
        this.#siteReturn?.update(now, source, router.edge, (edge) => router.moveTo(edge));
    }
    this.#hasStarved ||= this.#playout?.hasStarted === true && !this.#playout.isPlaying;
    const stateKey = [status.state, status.rung, status.degraded, status.hasVideo, status.isHostSilent, status.edgeUrl].join();
    if (stateKey !== this.#reportedState) {
      this.#reportedState = stateKey;
      this.#emit("statechange", status);
    }
    if (now - this.#progressTime >= PROGRESS_INTERVAL) {
      this.#progressTime = now;
      this.#emit("progress", status);
    }
    this.#emitEvents(status.state === "offline" ? Infinity : (status.programTime ?? 0));
  }

  #formatJoinQuery(channel: string, isReconnect: boolean): string {
    return (isReconnect ? "from=0&" : `measure=1&${this.#options.acceptSteering ? "steer=1&" : ""}`) + this.#formatCmcd(channel);
  }

  /** Returns the CMCD query parameter (CTA-5004). Keys are in alphabetical order, and sizes in the specified units. */
  #formatCmcd(channel: string): string {
    const encodeFields = (fields: (string | false | undefined)[]) => `CMCD=${encodeURIComponent(fields.filter(Boolean).join())}`;
    const [contentId, sessionId] = [`cid=${JSON.stringify(channel)}`, `sid="${this.#sessionId}"`];
    if (channel !== this.#source?.channel) return encodeFields([contentId, sessionId, "st=l", "su"]);
    const { delay, bandwidth, bitrate } = this.status;
    const roundToHundreds = (value: number) => Math.round(value / 100) * 100;
    const fields = [
      this.#playout?.hasStarted && `bl=${roundToHundreds(this.#playout.bufferLength)}`,
      bitrate > 0 && `br=${Math.round(bitrate / 1000)}`,
      this.#hasStarved && "bs",
      contentId,
      delay !== undefined && `ltc=${Math.round(delay)}`,
      bandwidth > 0 && `mtp=${roundToHundreds(bandwidth / 1000)}`,
      sessionId,
      "st=l",
      !this.#playout?.hasStarted && "su",
    ];
    this.#hasStarved = false;
    return encodeFields(fields);
  }

  #emit<Name extends keyof PlayerEvents>(name: Name, detail: PlayerEvents[Name]): void {
    this.#emitter.dispatchEvent(new CustomEvent(name, { detail }));
  }
}
