// The players that the watch page can use, behind one interface.
import type HlsClass from "hls.js";
import { controlHls, HLS_CONFIG, type HlsController } from "../src/hls-controller.js";
import { isSupported, Player, type PlayerOptions, type PlayerStatus, type TimedEvent } from "../src/player.js";
import { formatChannelUrl } from "../src/protocol.js";

const HLS_MODULE_URL = "/player/hls.min.js";
const STATUS_INTERVAL = 250;

export type Status = Pick<PlayerStatus, "state" | "rung"> & Partial<Omit<PlayerStatus, "protocol">> & { protocol?: string };

export interface Display {
  video: HTMLVideoElement;
  showStatus(status: Status): void;
  showEvent(event: TimedEvent): void;
  showError(message: string): void;
}

export interface Engine {
  load(channel: string, token?: string): void;
}

function createPlayer(display: Display, options: PlayerOptions): Engine {
  const player = new Player(display.video, options);
  player.on("statechange", display.showStatus);
  player.on("progress", display.showStatus);
  player.on("timedevent", display.showEvent);
  player.on("error", (error) => display.showError(error.message));
  return player;
}

/** Returns the state of an element that hls.js or the browser drives. */
function readElementState(video: HTMLVideoElement): Status["state"] {
  if (video.played.length === 0) return "joining";
  return video.readyState >= video.HAVE_FUTURE_DATA ? "playing" : "hold";
}

async function createHlsEngine(display: Display, edgeUrl: string, isControlled: boolean): Promise<Engine> {
  const { default: Hls }: { default: typeof HlsClass } = await import(HLS_MODULE_URL);
  const { video } = display;
  let hls: HlsClass | undefined;
  let controller: HlsController | undefined;
  let hasFailed = false;
  setInterval(() => {
    if (!hls || hasFailed) return;
    const level = hls.levels[hls.currentLevel];
    const programTime = hls.playingDate?.getTime();
    const delay = controller?.delay ?? (programTime && Date.now() - programTime);
    const rung = level?.uri.match(/\/(v\d)\/[^/]*$/)?.[1] ?? "audio-only";
    display.showStatus({
      state: readElementState(video),
      rung,
      delay,
      programTime,
      bitrate: level?.bitrate,
      edgeUrl,
      protocol: "hls.js",
    });
  }, STATUS_INTERVAL);
  video.autoplay = true;
  return {
    load(channel, token) {
      controller?.stop();
      hls?.destroy();
      [hls, hasFailed] = [new Hls(isControlled ? HLS_CONFIG : {}), false];
      hls.on(Hls.Events.ERROR, (_, { fatal, type, details }) => {
        console.warn(`hls.js ${fatal ? "fatal " : ""}${type}: ${details}`);
        hasFailed ||= fatal;
        if (fatal) display.showError(`hls.js stopped: ${details}`);
      });
      hls.loadSource(`${formatChannelUrl(edgeUrl, channel, token)}index.m3u8`);
      hls.attachMedia(video);
      controller = isControlled ? controlHls(hls) : undefined;
    },
  };
}

function createNativeEngine({ video, showStatus, showError }: Display, edgeUrl: string): Engine {
  setInterval(
    () => video.error || showStatus({ state: readElementState(video), rung: "auto", edgeUrl, protocol: "native HLS" }),
    STATUS_INTERVAL,
  );
  video.addEventListener("error", () => showError("this browser cannot play the channel"));
  video.autoplay = true;
  return {
    load(channel, token) {
      video.src = `${formatChannelUrl(edgeUrl, channel, token)}index.m3u8`;
    },
  };
}

/** Returns the engine that the page's player and protocol parameters select. */
export async function createEngine(display: Display, parameters: URLSearchParams): Promise<Engine> {
  const name = parameters.get("player");
  if (!isSupported()) return createNativeEngine(display, location.origin);
  if (name === "hls.js" || name === "hls.js-default") return createHlsEngine(display, location.origin, name === "hls.js");
  const protocol = (["push", "push-single", "hls"] as const).find((candidate) => candidate === parameters.get("protocol"));
  return createPlayer(display, { edgeUrls: [location.origin], protocol });
}
