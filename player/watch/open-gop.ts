// A seek restarts the decoder at a keyframe. In an open GOP, Chromium's then fails on the references to earlier pictures.
import type HlsClass from "hls.js";
import type { BufferAppendingData, HlsConfig } from "hls.js";
import { encodeFragment, isKeyframe, readSamples } from "../src/fmp4.js";
import { isNonIdrPicture } from "../src/h264.js";
import { type Bytes, VIDEO_TIMESCALE } from "../src/protocol.js";
import { RandomAccess } from "../src/random-access.js";
import { connectKeyframeSearch } from "./distant-keyframe.js";
import { listKeyframeFlags, markKeyframes } from "./intra-refresh.js";
import { PauseConverter } from "./pause.js";

/** Returns fragment with the GOP that contains position, in ticks, decodable on its own, or undefined if that is no open GOP of it. */
function convertGop(fragment: Bytes, position: number): Bytes | undefined {
  const { start, samples } = readSamples(fragment);
  const decodeTimes = [start];
  for (const { duration } of samples) decodeTimes.push((decodeTimes.at(-1) ?? 0) + duration);
  const first = samples.findLastIndex(
    (sample, index) => isKeyframe(sample) && (decodeTimes[index] ?? 0) + sample.offset <= position,
  );
  const keyframe = samples[first];
  if (!keyframe || !isNonIdrPicture(keyframe.data)) return undefined;
  const next = samples.findIndex((sample, index) => index > first && isKeyframe(sample));
  const end = next < 0 ? samples.length : next;
  const encodeSamples = (from: number, to: number) =>
    from < to ? encodeFragment(decodeTimes[from] ?? 0, samples.slice(from, to)) : new Uint8Array();
  const gop = new RandomAccess().convertPart(encodeSamples(first, end)) ?? new Uint8Array();
  const pieces = [encodeSamples(0, first), gop, encodeSamples(end, samples.length)];
  const result = new Uint8Array(pieces.reduce((size, { length }) => size + length, 0));
  let offset = 0;
  for (const piece of pieces) {
    result.set(piece, offset);
    offset += piece.length;
  }
  return result;
}

/**
 * Returns an hls.js on video that can start at a recovery point, and that answers
 * a decode error by loading the playhead's GOP again, without those references.
 */
export function createSeekableHls(Hls: typeof HlsClass, video: HTMLVideoElement, config: Partial<HlsConfig>): HlsClass {
  /** Those of the latest segment. hls.js remuxes one before it loads the next. */
  let keyframeFlags: boolean[] = [];
  const xhrSetup = (request: XMLHttpRequest): void =>
    request.addEventListener("readystatechange", () => {
      if (!(request.response instanceof ArrayBuffer)) return;
      keyframeFlags = listKeyframeFlags(request.response);
      hls.config.forceKeyFrameOnDiscontinuity = !keyframeFlags[0];
    });
  const hls = new Hls({ ...config, xhrSetup, enableWorker: false });
  connectKeyframeSearch(Hls, hls, video, () => keyframeFlags.length > 0 && !keyframeFlags.includes(true));
  /** The position of the latest decode error in s, and whether its GOP has yet to be converted. */
  let [errorPosition, isPending] = [-1, false];
  const pauses = new PauseConverter();
  // A reloaded element starts by autoplay, which must not undo a pause.
  video.addEventListener("seeking", () => {
    if (video.played.length > 0) video.autoplay = !video.paused;
  });
  video.addEventListener("error", () => {
    // A second error at one position has another cause.
    if (video.error?.code !== MediaError.MEDIA_ERR_DECODE || video.currentTime === errorPosition) return;
    [errorPosition, isPending] = [video.currentTime, true];
    hls.recoverMediaError();
  });
  // A listener would run after hls.js has taken the data.
  const trigger = hls.trigger.bind(hls);
  hls.trigger = (event, detail) => {
    const appended = event === Hls.Events.BUFFER_APPENDING ? (detail as BufferAppendingData) : undefined;
    if (appended?.type === "video" && isFragment(appended.data)) {
      appended.data = markKeyframes(appended.data, keyframeFlags);
      const isDue = isPending && appended.frag.end > errorPosition;
      const converted =
        ((isDue || pauses.isInPause) && pauses.convertFragment(appended.data)) ||
        (isDue && convertGop(appended.data, (errorPosition - (appended.offset ?? 0)) * VIDEO_TIMESCALE));
      if (converted) [appended.data, isPending] = [converted, false];
    }
    return trigger(event, detail);
  };
  return hls;
}

function isFragment(data: Bytes): boolean {
  return String.fromCharCode(...data.subarray(4, 8)) === "moof";
}
