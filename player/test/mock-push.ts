// Push responses with media, for the show of mock-edge.ts. Frame n is captured at n * FRAME_DURATION, and its last bytes are its track and n.
import { encodeFragment, FILLER_INIT, readSamples } from "../src/fmp4.js";
import { PART_DURATION } from "../src/planner.js";
import { type Bytes, TRACK_AUDIO, TRACK_NAMES, TRACK_VIDEO_0, VIDEO_TIMESCALE } from "../src/protocol.js";
import { sleep } from "../src/session.js";

export const FRAME_DURATION = 40;
const PART_FRAMES = PART_DURATION / FRAME_DURATION;
const GOP_FRAMES = 5 * PART_FRAMES;
const FRAME_TICKS = (FRAME_DURATION * VIDEO_TIMESCALE) / 1000;
/** The ages of a frame and of a part, from their start, at which an edge has them. */
export const CHUNK_AGE = 150;
const ENTRY_AGE = 400;
const SESSION = 7;

export function encodeVarint(value: number): number[] {
  return value < 128 ? [value] : [128 + (value % 128), ...encodeVarint(Math.floor(value / 128))];
}

function encodeMessage(type: number, fields: number[], data: Iterable<number> = []): number[] {
  const body = [...fields.flatMap(encodeVarint), ...data];
  return [type, ...encodeVarint(body.length), ...body];
}

function encodeFrames(track: number, first: number, end: number): Bytes {
  const samples = Array.from({ length: end - first }, (_, offset) => {
    const [number, isKeyframe] = [first + offset, track === TRACK_AUDIO || (first + offset) % GOP_FRAMES === 0];
    const data = Uint8Array.of(0, 0, 0, 4, isKeyframe ? 5 : 1, track, number >> 8, number);
    return { duration: FRAME_TICKS, flags: isKeyframe ? 0 : 0x10000, offset: 0, data };
  });
  return encodeFragment(first * FRAME_TICKS, samples);
}

/** Returns the show's frames among the data that a SourceBuffer got, without those that are decoded but not shown. */
export function listFrames(appended: Uint8Array[]): { track: number; number: number }[] {
  return appended
    .filter((data) => String.fromCharCode(...data.subarray(4, 8)) === "moof")
    .flatMap((data) =>
      readSamples(data as Bytes).samples.filter(
        ({ duration }, _, all) =>
          Math.min(duration, all[0]?.duration ?? 0) >= FRAME_TICKS && all.at(-1)?.duration === FRAME_TICKS,
      ),
    )
    .filter(({ data }) => data.length === 8)
    .map(({ data: [, , , , , track = 0, high = 0, low = 0] }) => ({ track, number: high * 256 + low }));
}

function encodeChunk(track: number, first: number, end: number): number[] {
  const [start, duration] = [first * FRAME_DURATION, (end - first) * FRAME_DURATION];
  const fields = [
    track,
    0,
    Math.floor(first / PART_FRAMES),
    0,
    SESSION,
    first,
    end - first,
    start * 2e6,
    duration * 2e6,
    start * 2e3,
  ];
  return encodeMessage(9, fields, encodeFrames(track, first, end));
}

function encodeEntry(index: number): number[] {
  const [start, ticks] = [index * PART_DURATION, PART_FRAMES * FRAME_TICKS];
  const flags = (index * PART_FRAMES) % GOP_FRAMES === 0 ? 3 : 1;
  const tracks = [TRACK_AUDIO, TRACK_VIDEO_0].flatMap((track) => [
    track,
    flags,
    VIDEO_TIMESCALE,
    2 * index * ticks,
    2 * ticks,
    1,
  ]);
  return encodeMessage(2, [1, 0, index, index, 0, 0, start * 2e6, PART_DURATION * 2e6, start * 2e3, 0, 2, ...tracks, 0, 0, 0]);
}

export class MockPush {
  /** Sites of an earlier release, which ignore the parameters of chunks. */
  readonly sitesWithoutChunks = new Set<string>();
  /** Sites that send nothing. */
  readonly silentSites = new Set<string>();
  /** The URL to which a site moves its viewers. */
  readonly moves = new Map<string, string>();
  /** The bits of the available tracks. */
  available = 0xff;
  /** The track to which responses with adapt switch, from its previous keyframe. With 0 the edge does not adapt. */
  selectedTrack = 0;
  /** The delay of the video, and therefore of the entries, in ms. */
  videoLag = 0;

  readonly responses: { channel: string | undefined; signal: AbortSignal }[] = [];

  respond({ host, pathname, searchParams: query }: URL, signal: AbortSignal): Response {
    this.responses.push({ channel: pathname.split("/")[2], signal });
    const hasChunks = query.has("chunks") && !this.sitesWithoutChunks.has(host);
    let nextEntry = Number(query.get("from"));
    const cursors = (query.get("tracks") ?? "").split(",").map((name) => {
      const kind = name === "audio" ? "audio" : "video";
      let index = kind === "audio" ? nextEntry : Number(query.get("video_from"));
      if (kind === "video" && query.has("align"))
        index = (Math.ceil((index * PART_FRAMES) / GOP_FRAMES) * GOP_FRAMES) / PART_FRAMES;
      const resumeFrame = hasChunks ? Number(query.get(`${kind}_after`)?.split(".")[1] ?? 0) : 0;
      return { track: TRACK_NAMES.indexOf(name), index, frame: Math.max(index * PART_FRAMES, resumeFrame) };
    });
    const codec = new TextEncoder().encode(FILLER_INIT.codec);
    const encodeInit = (track: number) => encodeMessage(3, [track, 1, codec.length], [...codec, ...FILLER_INIT.data]);
    const messages = cursors.map(({ track }) => encodeInit(track));
    const closePart = (cursor: (typeof cursors)[number]) => {
      const [first, end] = [cursor.index * PART_FRAMES, (cursor.index + 1) * PART_FRAMES];
      if (cursor.frame > first && cursor.frame < end) messages.push(encodeChunk(cursor.track, cursor.frame, end));
      messages.push(
        encodeMessage(4, [cursor.track, cursor.index++], cursor.frame > first ? [] : encodeFrames(cursor.track, first, end)),
      );
      cursor.frame = Math.max(cursor.frame, end);
    };
    let adaptedTrack = 0;
    const switchTrack = (track: number) => {
      const index = nextEntry - (nextEntry % (GOP_FRAMES / PART_FRAMES));
      const kept = cursors.splice(1).find((cursor) => cursor.track === track);
      messages.push(encodeMessage(8, [track, 3, kept?.index ?? index, 0]), encodeInit(track));
      if (track !== TRACK_AUDIO) cursors.push(kept ?? { track, index, frame: index * PART_FRAMES });
      adaptedTrack = track;
    };
    const writeDueMessages = (now: number) => {
      if (query.has("adapt") && this.selectedTrack && this.selectedTrack !== adaptedTrack) switchTrack(this.selectedTrack);
      messages.push(encodeMessage(1, [now * 1000, 0, 0], [this.available]));
      for (; nextEntry * PART_DURATION + ENTRY_AGE + this.videoLag <= now; nextEntry++) {
        messages.push(encodeEntry(nextEntry));
        for (const cursor of cursors) while (cursor.index <= nextEntry) closePart(cursor);
      }
      for (const cursor of cursors) {
        while (cursor.index < nextEntry) closePart(cursor);
        const chunkAge = CHUNK_AGE + (cursor.track === TRACK_AUDIO ? 0 : this.videoLag);
        while (hasChunks && cursor.frame * FRAME_DURATION + chunkAge <= now)
          messages.push(encodeChunk(cursor.track, cursor.frame, ++cursor.frame));
      }
      const target = new TextEncoder().encode(this.moves.get(host) ?? "");
      if (target.length > 0) messages.push(encodeMessage(6, [target.length], target));
    };
    const pull = async (controller: ReadableStreamDefaultController) => {
      do await sleep(25);
      while (this.silentSites.has(host) && !signal.aborted);
      signal.throwIfAborted();
      writeDueMessages(performance.now());
      controller.enqueue(Uint8Array.from(messages.splice(0).flat()));
    };
    return new Response(new ReadableStream({ pull }));
  }
}
