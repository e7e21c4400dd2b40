// LL-HLS for networks that buffer a long response, such as some proxies.
import { type ClusterClock, MAX_ROUND_TRIP } from "./clock.js";
import { decodeBase64, type Init, readTimescale, readTiming } from "./fmp4.js";
import { PART_DURATION } from "./planner.js";
import { decodeEventData, formatTlsQuery, type TimedEvent, TRACK_AUDIO, TRACK_ENTRIES, TRACK_NAMES } from "./protocol.js";
import { fetchOk, type PlaylistPosition, StatusError, type Stream, type StreamSink } from "./stream.js";

/** How far before a playlist's first part a join's keyframe may be. */
const MAX_UNLISTED_PARTS = 8;
/** Parts that are requested ahead of the one being read. HTTP/1.1 allows a browser six connections. */
const MAX_PREFETCHED_PARTS = 2;
/** Replaces it from MAX_ROUND_TRIP on, and keeps up with a round trip of 1 s. */
const MAX_DISTANT_PREFETCHED_PARTS = 6;
/** More would leave the reloads waiting for a connection, which looks like a long round trip. */
const MAX_HTTP1_PREFETCHED_PARTS = 4;

const TRACK_SLATE = TRACK_NAMES.indexOf("slate");
/** Marks a part that the origin wrote while the host was silent. */
export const HEADER_HOLD = "Livedge-Hold";

export interface ListedPart extends PlaylistPosition {
  index: number;
  initName: string;
  independent: boolean;
  captureTime: number;
  discontinuity: number;
}

/** Parses a livedge media playlist. Its parts have consecutive indexes. */
export function parsePlaylist(text: string): { parts: ListedPart[]; events: TimedEvent[]; nextSequence: number; ended: boolean } {
  const parts: ListedPart[] = [];
  const events: TimedEvent[] = [];
  const next = { segment: 0, part: 0, initName: "", captureTime: 0, discontinuity: 0 };
  for (const [, tag, value = ""] of text.matchAll(/^#(EXT[A-Z-]+)(?::(.*))?$/gm)) {
    const getAttribute = (name: string) => value.match(`(?:^|,)${name}="?([^",]*)`)?.[1] ?? "";
    if (tag === "EXT-X-MEDIA-SEQUENCE") next.segment = Number(value);
    else if (tag === "EXT-X-DISCONTINUITY-SEQUENCE") next.discontinuity = Number(value);
    else if (tag === "EXT-X-DISCONTINUITY") next.discontinuity++;
    else if (tag === "EXT-X-MAP") next.initName = getAttribute("URI");
    else if (tag === "EXT-X-PROGRAM-DATE-TIME") next.captureTime = Date.parse(value);
    else if (tag === "EXTINF") [next.segment, next.part] = [next.segment + 1, 0];
    else if (tag === "EXT-X-PART") {
      parts.push({
        ...next,
        index: Number.parseInt(getAttribute("URI"), 10),
        independent: getAttribute("INDEPENDENT") === "YES",
      });
      next.part++;
      next.captureTime += Number(getAttribute("DURATION")) * 1000;
    } else if (tag === "EXT-X-DATERANGE") {
      events.push({
        sequence: Number(getAttribute("X-SEQUENCE")),
        id: decodeURIComponent(getAttribute("ID")),
        type: decodeURIComponent(getAttribute("X-TYPE")),
        programTime: Date.parse(getAttribute("START-DATE")),
        data: decodeEventData(decodeBase64(getAttribute("X-DATA"))),
      });
    }
  }
  const nextSequence = Number(text.match(/^#LIVEDGE-NEXT-EVENT-SEQUENCE:(\d+)/m)?.[1] ?? 0);
  return { parts, events, nextSequence, ended: text.includes("#EXT-X-ENDLIST") };
}

/** Follows one media playlist with blocking reloads and preload hints. The end of the show is a StatusError of 410. */
export async function readHls(stream: Stream, sink: StreamSink, clock: ClusterClock): Promise<void> {
  const { meter, start, video } = stream;
  // The slate, which never waits for the host's video, is the clock of a channel without audio.
  const track = video || (sink.findCodec(TRACK_AUDIO) ? TRACK_AUDIO : TRACK_SLATE);
  const request = (name: string) => {
    const response = fetchOk(`${stream.channelUrl}${TRACK_NAMES[track]}/${name}`, stream.controller.signal);
    response.catch(() => {}); // A prefetched response may never be awaited.
    return response;
  };
  const usesTls = stream.channelUrl.startsWith("https:");
  const moveQuery = video ? "" : `${formatTlsQuery(stream.channelUrl)}move=1&`;
  let eventsFrom = video ? Number.MAX_SAFE_INTEGER : start.from;
  const requestPlaylist = ({ segment, part }: PlaylistPosition) => {
    const requestTime = performance.now();
    const response = request(`playlist.m3u8?${moveQuery}events_from=${eventsFrom}&_HLS_msn=${segment}&_HLS_part=${part}`);
    const recordDuration = () => {
      reloadDurations = [...reloadDurations.slice(1), performance.now() - requestTime];
    };
    response.then(recordDuration, recordDuration);
    return response;
  };
  /** Video must first show that the link carries it. Without TLS there is no HTTP/2, and audio needs the connections. */
  let hasSpareCapacity = !video;
  const responses = new Map<number, Promise<Response>>();
  const fallback = track === TRACK_AUDIO ? "silence" : "slate&substitute=0";
  const requestPart = (index: number) => {
    const response = responses.get(index) ?? request(`${index}.m4s?fallback=${fallback}`);
    responses.set(index, response);
    return response;
  };
  let init: (Init & { name: string; timescale: number }) | undefined;

  /** The durations of the last two reloads. Each takes a part or the current round trip, whichever is longer. */
  let reloadDurations = [0, 0];
  const countPrefetchedParts = () => {
    if (!hasSpareCapacity) return MAX_PREFETCHED_PARTS;
    if (clock.roundTrip >= MAX_ROUND_TRIP) return MAX_DISTANT_PREFETCHED_PARTS;
    if (Math.min(...reloadDurations) < MAX_ROUND_TRIP) return MAX_PREFETCHED_PARTS;
    return usesTls ? MAX_DISTANT_PREFETCHED_PARTS : MAX_HTTP1_PREFETCHED_PARTS;
  };

  let lacksKeyframe = false;
  /** Reads the part at index, and prefetches those after it that precede endIndex. */
  const readPart = async (index: number, { initName, captureTime, discontinuity, independent }: ListedPart, endIndex: number) => {
    const prefetchParts = () => {
      for (let next = index; next < Math.min(index + countPrefetchedParts(), endIndex); next++) requestPart(next);
    };
    if (init?.name !== initName) {
      // A part that precedes it on an HTTP/2 connection would arrive unmeasured.
      const response = request(initName);
      prefetchParts();
      const data = new Uint8Array(await (await response).arrayBuffer());
      init = { name: initName, data, codec: sink.findCodec(track), timescale: readTimescale(data) };
    }
    prefetchParts();
    const response = await requestPart(index).catch((error) => {
      throw error instanceof StatusError && error.status === 410 ? new Error(`part ${index} has expired`) : error;
    });
    responses.delete(index);
    const { data, transfer } = await meter.readTransfer(response);
    stream.controller.signal.throwIfAborted();
    // On a link that the video nearly fills, slow reloads show a queue rather than a distance.
    const maxDuration = clock.roundTrip >= MAX_ROUND_TRIP ? PART_DURATION : PART_DURATION / 2;
    hasSpareCapacity = !video || (usesTls && transfer.duration < maxDuration);
    const part = { ...readTiming(data, init.timescale), track, index, data, init };
    const isFallback = response.headers.has("Livedge-Fallback");
    const hold = response.headers.has(HEADER_HOLD);
    if (track === TRACK_SLATE) sink.onAudio({ ...part, track: TRACK_ENTRIES, captureTime, hold, discontinuity });
    else if (!video) sink.onAudio({ ...part, captureTime, hold, discontinuity }, transfer);
    else if (isFallback) sink.onVideoGap(index + 1);
    else sink.onVideo(part, transfer);
    // Filler is independent too, so only a dependent part shows that the host sent a keyframe.
    if (video && lacksKeyframe && !independent) sink.onLateKeyframe();
    lacksKeyframe = isFallback && independent;
  };

  let next = video ? start.videoFrom : start.from;
  let maxBacklog = video ? 0 : start.maxBacklog;
  let needsKeyframe = video > 0 && start.alignToKeyframe;
  for (let reload = requestPlaylist(start.listed); ;) {
    const response = await reload;
    const { parts, events, nextSequence, ended } = parsePlaylist(await response.text());
    const [first, last] = [parts[0], parts.at(-1)];
    if (!first || !last) throw new Error(`playlist of track ${TRACK_NAMES[track]} lists no part`);
    eventsFrom = Math.max(eventsFrom, last.index + 1);
    if (!ended) reload = requestPlaylist({ segment: last.segment, part: last.part + 1 });
    meter.readTime = performance.now();
    sink.onListed(last);
    sink.onState({ degraded: response.headers.get("Livedge-State") === "degraded" });
    if (response.headers.has("Livedge-Handover")) sink.onHandoverDue();
    if (video && response.headers.has("Livedge-Withdrawn")) sink.onWithdrawn();
    const moveUrl = response.headers.get("Livedge-Move");
    if (moveUrl) sink.onMove(moveUrl);
    if (!video) sink.onEntries({ ...last, endsShow: ended, nextSequence }, events);
    // Filler is independent too, so a run of independent parts says nothing.
    for (const [position, { index, independent }] of parts.entries()) {
      if (video && independent && parts[position - 1]?.independent === false) sink.onKeyframe(index);
    }
    if (maxBacklog > 0) [next, maxBacklog] = [Math.max(next, last.index - Math.floor(maxBacklog / PART_DURATION)), 0];
    if (next < first.index) {
      // Only a join asks for a keyframe this old, and the session named it.
      const isJoin = needsKeyframe && next + MAX_UNLISTED_PARTS >= first.index;
      [next, needsKeyframe] = isJoin ? [next, false] : [first.index, video > 0];
    }
    if (needsKeyframe) {
      const keyframe = parts.find(({ index, independent }) => index >= next && independent);
      [next, needsKeyframe] = keyframe ? [keyframe.index, false] : [Math.max(next, last.index + 1), true];
    }
    for (; next <= last.index; next++)
      await readPart(next, parts[next - first.index] ?? first, ended ? last.index + 1 : Infinity);
    if (ended) throw new StatusError(410);
  }
}
