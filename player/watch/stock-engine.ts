// Runs hls.js or the browser's own player on the watch page. Neither waits for a
// show or starts again after one, so the page joins for them.
import type HlsClass from "hls.js";
import { ClusterClock } from "../src/clock.js";
import { EventQueue } from "../src/event-queue.js";
import { addJitter } from "../src/failover.js";
import { controlHls, HLS_CONFIG } from "../src/hls-controller.js";
import { HEADER_HOLD, parsePlaylist } from "../src/hls-reader.js";
import { formatChannelUrl, type TimedEvent } from "../src/protocol.js";
import { type ChannelSource, explainJoinError, joinChannel, sleep } from "../src/session.js";
import type { Display, Engine, Status } from "./engines.js";

const HLS_MODULE_URL = new URL("hls.min.js", import.meta.url).href;
const STATUS_INTERVAL = 250;
const REJOIN_INTERVAL = 1000;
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

type StartPlayer = (video: HTMLVideoElement, playlistUrl: string, onEvent: (event: TimedEvent) => void) => StockPlayer;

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

/** Loads hls.js. With isControlled it runs with the controller, and otherwise with its default settings. */
export async function loadHlsPlayer(isControlled: boolean): Promise<StartPlayer> {
  const { default: Hls }: { default: typeof HlsClass } = await import(HLS_MODULE_URL);
  return (video, playlistUrl, onEvent) => {
    const hls = new Hls(isControlled ? HLS_CONFIG : {});
    let hasFailed = false;
    /** The loaded media that the playhead has not left, with its start in s. */
    let loaded: { start: number; isHold: boolean }[] = [];
    hls.on(Hls.Events.ERROR, (_, { fatal, type, details }) => {
      console.warn(`hls.js ${fatal ? "fatal " : ""}${type}: ${details}`);
      hasFailed ||= fatal;
    });
    hls.on(Hls.Events.LEVEL_LOADED, (_, { details }) => parsePlaylist(details.m3u8).events.forEach(onEvent));
    hls.on(Hls.Events.FRAG_LOADED, (_, { frag, part, networkDetails }) => {
      const isHold = (networkDetails as XMLHttpRequest | null)?.getResponseHeader(HEADER_HOLD) === "1";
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

/** Shows the status of player until its show has ended, it has failed or signal aborts. */
async function watchPlayer(
  display: Display,
  player: StockPlayer,
  edgeUrl: string,
  events: EventQueue,
  signal: AbortSignal,
): Promise<void> {
  const { video } = display;
  let [position, progressTime] = [video.currentTime, performance.now()];
  for (await sleep(STATUS_INTERVAL); !signal.aborted; await sleep(STATUS_INTERVAL)) {
    const { isHold, hasFailed, ...status } = player.readStatus();
    const hasStarted = video.played.length > 0;
    if (video.currentTime !== position || (video.paused && hasStarted))
      [position, progressTime] = [video.currentTime, performance.now()];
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
    display.showStatus({ edgeUrl, ...status, state, rung: video.videoHeight > SLATE_HEIGHT ? status.rung : "audio-only" });
  }
}

async function playChannel(
  display: Display,
  source: ChannelSource,
  pageEdgeUrl: string,
  startPlayer: StartPlayer,
): Promise<never> {
  const { signal } = source;
  const showState = (state: Status["state"]) => signal.aborted || display.showStatus({ state, rung: "hold" });
  const events = new EventQueue();
  for (let edgeUrls = [pageEdgeUrl]; ;) {
    const { edge, alternates } = await joinChannel(source, edgeUrls, "", showState);
    signal.throwIfAborted();
    edgeUrls = [...new Set([pageEdgeUrl, ...(alternates ?? []).map(({ url }) => url)])];
    const playlistUrl = `${formatChannelUrl(edge.url, source.channel, source.token)}index.m3u8`;
    const player = startPlayer(display.video, playlistUrl, (event) => events.add(event));
    // The next channel takes the element at once.
    signal.addEventListener("abort", player.stop);
    await watchPlayer(display, player, edge.url, events, signal);
    signal.throwIfAborted();
    signal.removeEventListener("abort", player.stop);
    showState(display.video.ended ? "offline" : "hold");
    player.stop();
    await sleep(addJitter(REJOIN_INTERVAL));
  }
}

export function createStockEngine(display: Display, edgeUrl: string, startPlayer: StartPlayer): Engine {
  let controller = new AbortController();
  display.video.autoplay = true;
  return {
    stop: () => controller.abort(),
    load(channel, token) {
      controller.abort();
      controller = new AbortController();
      const { signal } = controller;
      playChannel(display, { channel, token, clock: new ClusterClock(), signal }, edgeUrl, startPlayer).catch((error: Error) => {
        if (!signal.aborted) display.showError(explainJoinError(error, channel).message);
      });
    },
  };
}
