// The players that the watch page can use, behind one interface.
import { isSupported, Player, type PlayerOptions, type PlayerStatus, type TimedEvent } from "../src/player.js";
import { createStockEngine, loadHlsPlayer, startNativePlayer } from "./stock-engine.js";

export type Status = Pick<PlayerStatus, "state" | "rung"> & Partial<Omit<PlayerStatus, "protocol">> & { protocol?: string };

export interface Display {
  video: HTMLVideoElement;
  showStatus(status: Status): void;
  showEvent(event: TimedEvent): void;
  showError(message: string): void;
}

export interface Engine {
  load(channel: string, token?: string): void;
  stop(): void;
}

/** Reports whether engine returns to the live point by itself when its paused element plays again. */
export function resumesAtLivePoint(engine: Engine): boolean {
  return engine instanceof Player;
}

function createPlayer(display: Display, options: PlayerOptions): Engine {
  const player = new Player(display.video, options);
  player.on("statechange", display.showStatus);
  player.on("progress", display.showStatus);
  player.on("timedevent", display.showEvent);
  player.on("error", (error) => display.showError(error.message));
  return player;
}

/** Returns the engine that the page's player and protocol parameters select. */
export async function createEngine(display: Display, parameters: URLSearchParams): Promise<Engine> {
  const name = parameters.get("player");
  // The page is at /watch/{channel} under the edge, whose path a proxy may have prefixed.
  const edgeUrl = new URL("..", location.href).href.slice(0, -1);
  if (!isSupported()) return createStockEngine(display, edgeUrl, startNativePlayer);
  if (name === "hls.js" || name === "hls.js-default")
    return createStockEngine(display, edgeUrl, await loadHlsPlayer(name === "hls.js"));
  const protocol = (["push", "push-single", "hls"] as const).find((candidate) => candidate === parameters.get("protocol"));
  return createPlayer(display, { edgeUrls: [edgeUrl], protocol });
}
