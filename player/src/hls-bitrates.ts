// Corrects the bitrates of the levels of hls.js, which reads them once. Those of a still picture can be a hundred times too low.
import type { FragLoadedData, Level } from "hls.js";
import { ExcessMeter } from "./excess-meter.js";
import type { Session, SessionTrack } from "./protocol.js";
import { limitSignal } from "./session.js";
import { fetchOk } from "./stream.js";

/** BANDWIDTH over AVERAGE-BANDWIDTH in a livedge playlist. */
const PEAK_RATIO = 1.25;
const REQUEST_TIMEOUT = 3000;

function findTrackName(level: Level): string | undefined {
  return level.uri.match(/\/(v\d)\/[^/]*$/)?.[1];
}

export class LevelBitrates {
  readonly #excessMeter = new ExcessMeter();
  /** The URL of the session that is due. */
  #sessionUrl: string | undefined;
  #isRequesting = false;
  /** Those of the last session. */
  #tracks: SessionTrack[] = [];

  constructor(readonly getLevels: () => Level[]) {}

  #findBitrate(name: string | undefined): number | undefined {
    return this.#tracks.find((track) => track.name === name)?.bitrate;
  }

  /** Notices from a loaded part or segment that its level's bitrate is too low. */
  observeMedia({ frag, part }: FragLoadedData): void {
    const level = frag.type === "main" ? this.getLevels()[frag.level] : undefined;
    const newest = part ?? level?.details?.partList?.at(-1);
    if (!level || !newest || !findTrackName(level)) return;
    const { stats, duration } = part ?? frag;
    if (this.#excessMeter.addPart(stats.loaded, duration * 1000, level.averageBitrate))
      this.#sessionUrl = new URL(`../session?from=${Number.parseInt(newest.relurl ?? "", 10)}`, level.uri).href;
  }

  /** Requests the session if it is due, and applies its bitrates, also to the levels of a new pathway. */
  async update(signal: AbortSignal): Promise<void> {
    if (this.#sessionUrl && !this.#isRequesting) {
      this.#isRequesting = true;
      try {
        const session: Session = await (await fetchOk(this.#sessionUrl, limitSignal(signal, REQUEST_TIMEOUT))).json();
        [this.#tracks, this.#sessionUrl] = [session.tracks ?? this.#tracks, undefined];
      } finally {
        this.#isRequesting = false;
      }
    }
    for (const level of this.getLevels()) {
      const videoBitrate = this.#findBitrate(findTrackName(level));
      if (!videoBitrate) continue;
      const bitrate = videoBitrate + (this.#findBitrate("audio") ?? 0);
      // hls.js has no setter for either.
      Object.defineProperties(level, {
        bitrate: { value: Math.round(PEAK_RATIO * bitrate), writable: true, configurable: true },
        averageBitrate: { value: bitrate, configurable: true },
      });
    }
  }
}
