// After a seek, hls.js takes a segment without a keyframe for a damaged one, and stalls or skips it.
import type HlsClass from "hls.js";
import type { Fragment } from "hls.js";
import { listKeyframeFlags } from "./intra-refresh.js";

const POLL_INTERVAL = 20;
/** The playhead waits this far before the end of the keyframe's segment, in s. */
const END_MARGIN = 0.25;

function isBuffered({ buffered }: HTMLVideoElement, position: number): boolean {
  return Array.from({ length: buffered.length }).some(
    (_, index) => buffered.start(index) <= position && position < buffered.end(index),
  );
}

/** Returns the last of fragments that has a keyframe. */
async function findKeyframeSegment(fragments: Fragment[]): Promise<Fragment | undefined> {
  for (const fragment of fragments.toReversed()) {
    const response = await fetch(fragment.url);
    if (!response.ok) throw new Error(`${fragment.url} has status ${response.status}`);
    if (listKeyframeFlags(await response.arrayBuffer()).includes(true)) return fragment;
  }
  return undefined;
}

/** Reloads the replay at the end of segment, and stays paused there until target, in s, is buffered. Another seek ends the wait. */
async function loadFromSegment(
  Hls: typeof HlsClass,
  hls: HlsClass,
  video: HTMLVideoElement,
  segment: Fragment,
  target: number,
): Promise<void> {
  const { config } = hls;
  const { maxBufferLength, maxMaxBufferLength } = config;
  let isPlaying = video.played.length > 0 ? !video.paused : video.autoplay;
  const start = segment.end - END_MARGIN;
  config.maxBufferLength = config.maxMaxBufferLength = target - start + maxMaxBufferLength;
  [config.startPosition, video.autoplay] = [start, false];
  // Another rendition would need its own keyframe.
  hls.once(Hls.Events.MANIFEST_PARSED, () => (hls.loadLevel = segment.level));
  video.pause();
  hls.loadSource(hls.url ?? "");
  const isAtStart = () => video.currentTime === 0 || Math.abs(video.currentTime - start) < END_MARGIN;
  do {
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL));
    isPlaying ||= !video.paused;
    video.pause();
  } while (isAtStart() && !isBuffered(video, target - END_MARGIN));
  if (isAtStart()) video.currentTime = target;
  Object.assign(config, { maxBufferLength, maxMaxBufferLength });
  [hls.loadLevel, video.autoplay] = [-1, isPlaying];
  if (isPlaying) video.play().catch(() => {}); // The controls remain if the browser refuses.
}

/** Answers such a seek by loading from the previous keyframe. lacksKeyframe describes the latest segment. */
export function connectKeyframeSearch(
  Hls: typeof HlsClass,
  hls: HlsClass,
  video: HTMLVideoElement,
  lacksKeyframe: () => boolean,
): void {
  let isSearching = false;
  /** The latest position without a keyframe in reach, in s. */
  let unreachableTarget = -1;
  const getPosition = () => (video.currentTime > 0 ? video.currentTime : hls.startPosition);
  const seekFromKeyframe = async (failed: Fragment, target: number): Promise<void> => {
    // hls.js would remove a keyframe that is further back than backBufferLength.
    const candidates = (hls.levels[failed.level]?.details?.fragments ?? []).filter(
      ({ sn, end }) => sn < Number(failed.sn) && end > target - hls.config.backBufferLength,
    );
    // hls.js resumes loading after its listeners have run.
    await Promise.resolve();
    hls.stopLoad();
    // It would also skip to later media that is buffered.
    hls.trigger(Hls.Events.BUFFER_FLUSHING, { startOffset: 0, endOffset: Number.POSITIVE_INFINITY, type: null });
    const segment = await findKeyframeSegment(candidates).catch(() => undefined);
    if (segment && getPosition() === target) return loadFromSegment(Hls, hls, video, segment, target);
    if (!segment) unreachableTarget = target;
    hls.startLoad(getPosition());
  };
  hls.on(Hls.Events.ERROR, (_, error) => {
    const target = getPosition();
    if (error.details !== Hls.ErrorDetails.FRAG_PARSING_ERROR || !error.frag || !lacksKeyframe()) return;
    if (isSearching || target === unreachableTarget || isBuffered(video, target)) return;
    // The page would answer a fatal error by another reload.
    [isSearching, error.fatal] = [true, false];
    seekFromKeyframe(error.frag, target).finally(() => (isSearching = false));
  });
}
