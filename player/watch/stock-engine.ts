// Runs hls.js or the browser's own player on the watch page. Neither waits for a
// show or starts again after one, so the page joins for them.
import type HlsClass from "hls.js";
import { ClusterClock } from "../src/clock.js";
import { EventQueue, MAX_EVENT_AGE } from "../src/event-queue.js";
import { EventRecovery } from "../src/event-recovery.js";
import { addJitter } from "../src/failover.js";
import { controlHls, HLS_CONFIG } from "../src/hls-controller.js";
import { HEADER_HOLD, parsePlaylist } from "../src/hls-reader.js";
import { Poster } from "../src/poster.js";
import { type Edge, formatChannelUrl, type Session } from "../src/protocol.js";
import {
  type ChannelSource,
  explainJoinError,
  fetchEventPage,
  fetchSession,
  joinChannel,
  type LiveSession,
  sleep,
} from "../src/session.js";
import type { Display, Engine, Status } from "./engines.js";

const HLS_MODULE_URL = new URL("hls.min.js", import.meta.url).href;
const STATUS_INTERVAL = 250;
const REJOIN_INTERVAL = 1000;
const TRACK_CHECK_INTERVAL = 2000;
/** A playhead that stands still this long has failed. It leaves time for content steering, and for a first keyframe. */
const STALL_TIMEOUT = 6000;
const START_TIMEOUT = 20_000;
export const SLATE_HEIGHT = 36;

/** A stock player that plays one show. */
interface StockPlayer {
  /** Returns what the player knows beyond the element's state. rung applies while the host's video is shown. */
  readStatus(): Omit<Status, "state"> & { isHold?: boolean; hasFailed?: boolean };
  stop(): void;
}

type StartPlayer = (video: HTMLVideoElement, playlistUrl: string, onPlaylist: (text: string) => void) => StockPlayer;

export const startNativePlayer: StartPlayer = (video, playlistUrl) => {
  video.src = playlistUrl;
  return {
    readStatus: () => ({ rung: "auto", protocol: "native HLS" }),
    stop() {
      video.removeAttribute("src");
      video.load();
    },
  };
};

export async function loadHls(): Promise<typeof HlsClass> {
  return (await import(HLS_MODULE_URL)).default;
}

/** Loads hls.js. With isControlled it runs with the controller, and otherwise with its default settings. */
export async function loadHlsPlayer(isControlled: boolean): Promise<StartPlayer> {
  const Hls = await loadHls();
  return (video, playlistUrl, onPlaylist) => {
    const hls = new Hls(isControlled ? HLS_CONFIG : {});
    let hasFailed = false;
    /** The loaded media that the playhead has not left, with its start in s. */
    let loaded: { start: number; isHold: boolean }[] = [];
    hls.on(Hls.Events.ERROR, (_, { fatal, type, details }) => {
      console.warn(`hls.js ${fatal ? "fatal " : ""}${type}: ${details}`);
      hasFailed ||= fatal;
    });
    hls.on(Hls.Events.LEVEL_LOADED, (_, { details }) => onPlaylist(details.m3u8));
    hls.on(Hls.Events.FRAG_LOADED, (_, { frag, part, networkDetails }) => {
      // For another origin, getResponseHeader logs an error whenever the field is absent.
      const fields = (networkDetails as XMLHttpRequest | null)?.getAllResponseHeaders().split("\r\n");
      const isHold = fields?.includes(`${HEADER_HOLD.toLowerCase()}: 1`) ?? false;
      if (frag.type === "main") loaded.push({ start: (part ?? frag).start, isHold });
    });
    hls.loadSource(isControlled ? `${playlistUrl}?slate=1` : playlistUrl);
    hls.attachMedia(video);
    const controller = isControlled ? controlHls(hls) : undefined;
    return {
      readStatus() {
        const level = hls.levels[hls.currentLevel];
        const programTime = hls.playingDate?.getTime();
        const current = loaded.findLastIndex(({ start }) => start <= video.currentTime);
        loaded = loaded.slice(Math.max(current, 0));
        return {
          rung: level?.uri.match(/\/(v\d)\/[^/]*$/)?.[1] ?? "audio-only",
          delay: controller?.delay ?? (programTime && Date.now() - programTime),
          programTime,
          bitrate: level?.bitrate,
          protocol: "hls.js",
          ...(level && { edgeUrl: level.uri }),
          isHold: current >= 0 && loaded[0]?.isHold === true,
          hasFailed,
        };
      },
      stop() {
        controller?.stop();
        hls.destroy();
      },
    };
  };
}

/**
 * Waits until audio or video has started or stopped since joined, or signal aborts. A stock player reads
 * the tracks once, and then waits for one that has gone, or never plays one that was added.
 */
async function waitForTrackChange(source: ChannelSource, joined: LiveSession, signal: AbortSignal): Promise<void> {
  const listNames = ({ tracks }: Session) =>
    ["audio", "v0"].filter((name) => tracks?.some((track) => track.name === name)).join();
  const edges = [joined.edge, ...(joined.alternates ?? [])];
  for (await sleep(TRACK_CHECK_INTERVAL); !signal.aborted; await sleep(TRACK_CHECK_INTERVAL)) {
    const session = await fetchSession(source, edges[0]?.url ?? "", `from=${joined.position.index}`).catch(() => undefined);
    if (!session?.position) edges.push(...edges.splice(0, 1));
    else if (session.position.index > joined.position.index && listNames(session) !== listNames(joined)) return;
  }
}

/** Shows the status of player until its show has ended, it has failed or signal aborts. */
async function watchPlayer(
  display: Display,
  player: StockPlayer,
  session: LiveSession,
  events: EventQueue,
  signal: AbortSignal,
): Promise<void> {
  const { video } = display;
  const [edgeUrl, hasVideo] = [session.edge.url, session.tracks?.some(({ name }) => name === "v0")];
  let [position, progressTime] = [video.currentTime, performance.now()];
  for (await sleep(STATUS_INTERVAL); !signal.aborted; await sleep(STATUS_INTERVAL)) {
    const { isHold, hasFailed, ...status } = player.readStatus();
    const hasStarted = video.played.length > 0;
    // hls.js keeps seeking to the live point while it has nothing to play.
    const hasPlayed = video.currentTime !== position && !video.seeking;
    if (hasPlayed || (video.paused && hasStarted)) [position, progressTime] = [video.currentTime, performance.now()];
    for (const event of events.release(video.ended ? Infinity : (status.programTime ?? 0))) display.showEvent(event);
    if (
      hasFailed ||
      video.error ||
      video.ended ||
      performance.now() - progressTime > (hasStarted ? STALL_TIMEOUT : START_TIMEOUT)
    )
      return;
    let state: Status["state"] = "joining";
    if (hasStarted) state = video.readyState >= video.HAVE_FUTURE_DATA && !isHold ? "playing" : "hold";
    const rung = video.videoHeight > SLATE_HEIGHT ? status.rung : "audio-only";
    display.showStatus({ edgeUrl, ...status, state, rung, hasVideo: hasVideo ?? false, isHostSilent: isHold ?? false });
  }
}

/** The page's edge, and the others that the last session named. They outlast a pause and a change of channel. */
interface KnownEdges {
  readonly pageUrl: string;
  otherUrls: string[];
}

async function playChannel(
  display: Display,
  source: ChannelSource,
  edges: KnownEdges,
  startPlayer: StartPlayer,
  events: EventQueue,
): Promise<never> {
  const { signal } = source;
  let eventEdgeUrl = edges.pageUrl;
  let alternates: Edge[] = [];
  const showState = (state: Status["state"]) => signal.aborted || display.showStatus({ state, rung: "hold" });
  const handleWaiting = (reason: "offline" | "refused", edgeUrl: string) => {
    showState(reason);
    if (signal.aborted || reason !== "offline") return;
    eventEdgeUrl = edgeUrl;
    events.observeEnd(performance.now());
    for (const event of events.release(Infinity)) display.showEvent(event);
  };
  const handlePlaylist = (text: string) => {
    const { parts, events: listed, nextSequence, ended } = parsePlaylist(text);
    const last = parts.at(-1);
    if (last) events.observeEntries(performance.now(), { ...last, endsShow: ended, nextSequence }, listed);
  };
  const recovery = new EventRecovery();
  const timer = setInterval(
    () => recovery.update(events, eventEdgeUrl, alternates, (edgeUrl, query) => fetchEventPage(source, edgeUrl, query)),
    STATUS_INTERVAL,
  );
  signal.addEventListener("abort", () => clearInterval(timer));
  for (;;) {
    const session = await joinChannel(source, [...new Set([edges.pageUrl, ...edges.otherUrls])], "", events, handleWaiting);
    const { edge } = session;
    signal.throwIfAborted();
    alternates = session.alternates ?? [];
    [edges.otherUrls, eventEdgeUrl] = [[edge, ...alternates].map(({ url }) => url), edge.url];
    const playlistUrl = `${formatChannelUrl(edge.url, source.channel, source.token)}index.m3u8`;
    const player = startPlayer(display.video, playlistUrl, handlePlaylist);
    const viewing = new AbortController();
    const poster = new Poster(display.video);
    poster.show(formatChannelUrl(edge.url, source.channel, source.token));
    viewing.signal.addEventListener("abort", () => poster.update(0));
    // The next channel takes the element at once.
    signal.addEventListener("abort", () => viewing.abort(), { signal: viewing.signal });
    viewing.signal.addEventListener("abort", () => {
      showState(display.video.ended ? "offline" : "hold");
      player.stop();
    });
    await Promise.race([
      watchPlayer(display, player, session, events, viewing.signal),
      waitForTrackChange(source, session, viewing.signal),
    ]);
    viewing.abort();
    signal.throwIfAborted();
    await sleep(addJitter(REJOIN_INTERVAL));
  }
}

export function createStockEngine(display: Display, edgeUrl: string, startPlayer: StartPlayer): Engine {
  const edges: KnownEdges = { pageUrl: edgeUrl, otherUrls: [] };
  let controller = new AbortController();
  /** The events of the last channel continue after a stop. */
  let [events, eventChannel, stopTime] = [new EventQueue(), "", 0];
  const stop = () => {
    if (!controller.signal.aborted) stopTime = performance.now();
    controller.abort();
  };
  display.video.autoplay = true;
  return {
    stop,
    load(channel, token) {
      stop();
      if (channel !== eventChannel || performance.now() - stopTime > MAX_EVENT_AGE)
        [events, eventChannel] = [new EventQueue(), channel];
      controller = new AbortController();
      const { signal } = controller;
      playChannel(display, { channel, token, clock: new ClusterClock(), signal }, edges, startPlayer, events).catch(
        (error: Error) => {
          if (signal.aborted) return;
          stop();
          display.showError(explainJoinError(error, channel).message);
        },
      );
    },
  };
}
