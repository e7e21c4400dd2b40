// Keeps hls.js at a fixed delay, gives it the slate as an audio-only variant, and
// brings it back from there. Alone, hls.js keeps the delay that each stall adds,
// and the slate's tiny parts never raise its bandwidth estimate.
import type Hls from "hls.js";
import type { FragLoadedData, HlsConfig } from "hls.js";
import { ClusterClock } from "./clock.js";
import { LevelBitrates } from "./hls-bitrates.js";
import { MAX_DELAY, Pacer } from "./pacer.js";
import { limitSignal } from "./session.js";
import { fetchOk } from "./stream.js";

const DEFAULT_TARGET_DELAY = 1250;
/** The audio below which the controller does not speed up, in ms. */
const MIN_CATCH_UP_BUFFER = 300;
const STEER_INTERVAL = 50;
const PROBE_INTERVAL = 1000;
const PROBE_TIMEOUT = 250;
const REQUIRED_PROBE_COUNT = 2;
const BITRATE_INTERVAL = 500;
const CLOCK_INTERVAL = 20_000;

/** The hls.js settings that the controller expects. */
export const HLS_CONFIG: Partial<HlsConfig> = {
  lowLatencyMode: true,
  // The controller sets the delay, so a stall must not raise hls.js's own target.
  liveSyncOnStallIncrease: 0,
  // Without these, the first parts are a bandwidth test on the slate.
  testBandwidth: false,
  abrEwmaDefaultEstimate: 2_000_000,
  backBufferLength: 10,
};

export interface HlsController {
  /** The time from capture to playout in ms, once it is known. */
  readonly delay: number | undefined;
  stop(): void;
}

/** Controls hls, which has loaded a livedge playlist. targetDelay is in ms from capture. */
export function controlHls(hls: Hls, targetDelay = DEFAULT_TARGET_DELAY): HlsController {
  const source = new URL(hls.url ?? "", location.href);
  if (source.searchParams.get("slate") !== "1") {
    source.searchParams.set("slate", "1");
    hls.loadSource(source.href);
  }
  // A proxy may have added a prefix to the path.
  const timeUrl = source.origin + source.pathname.replace(/\/live\/[^/]+\/(token\/[^/]+\/)?[^/]+$/, "/time");
  const clock = new ClusterClock();
  const pacer = new Pacer(targetDelay);
  const controller = new AbortController();
  const bitrates = new LevelBitrates(() => hls.levels);
  const { FRAG_LOADED } = (hls.constructor as typeof Hls).Events;
  const observeMedia = (_: unknown, data: FragLoadedData) => bitrates.observeMedia(data);
  const updateBitrates = () => bitrates.update(controller.signal);
  hls.on(FRAG_LOADED, observeMedia);
  let delay: number | undefined;
  let successCount = 0;

  const sampleClock = async () => {
    // The first request may have to open a connection.
    for (let count = 0; count < 2; count++) {
      const requested = performance.now();
      const response = await fetchOk(timeUrl, controller.signal);
      const received = performance.now();
      clock.observeRoundTrip(received - requested);
      clock.observeServerTime(received, (await response.json()).server_time_us / 1000);
    }
  };

  const steer = () => {
    const { media, playingDate } = hls;
    if (!media || !playingDate || media.paused || media.seeking || clock.roundTrip === 0) return;
    delay = clock.measureAge(performance.now(), playingDate.getTime());
    const buffered = media.buffered.length > 0 ? (media.buffered.end(media.buffered.length - 1) - media.currentTime) * 1000 : 0;
    const skip = Math.min(delay - targetDelay, buffered - 2 * MIN_CATCH_UP_BUFFER);
    if (delay > MAX_DELAY && skip > MIN_CATCH_UP_BUFFER) media.currentTime += skip / 1000;
    const rate = pacer.updateRate(delay);
    media.playbackRate = buffered < MIN_CATCH_UP_BUFFER ? Math.min(rate, 1) : rate;
  };

  const probe = async () => {
    const [slate, lowest] = hls.levels;
    const newest = slate?.details?.partList?.at(-2);
    if (hls.loadLevel !== 0 || !slate?.uri.includes("/slate/") || !lowest || !newest) return;
    // A blind step up would stall the audio while the link is still slow.
    hls.autoLevelCapping = 0;
    const signal = limitSignal(controller.signal, PROBE_TIMEOUT + clock.roundTrip);
    const previousCount = successCount;
    successCount = 0;
    await (await fetchOk(new URL(newest.relurl ?? "", lowest.uri).href, signal)).arrayBuffer();
    successCount = (previousCount + 1) % REQUIRED_PROBE_COUNT;
    if (successCount > 0) return;
    hls.autoLevelCapping = -1;
    hls.bandwidthEstimate = 2 * lowest.maxBitrate;
    hls.nextLoadLevel = 1;
  };

  // A failed request is a missing sample. hls.js reports a failed edge itself.
  const ignoreFailure = (request: () => Promise<void>) => () => request().catch(() => {});
  const timers = [
    setInterval(steer, STEER_INTERVAL),
    setInterval(ignoreFailure(probe), PROBE_INTERVAL),
    setInterval(ignoreFailure(updateBitrates), BITRATE_INTERVAL),
    setInterval(ignoreFailure(sampleClock), CLOCK_INTERVAL),
  ];
  ignoreFailure(sampleClock)();
  return {
    get delay() {
      return delay;
    },
    stop() {
      controller.abort();
      hls.off(FRAG_LOADED, observeMedia);
      timers.forEach(clearInterval);
    },
  };
}
