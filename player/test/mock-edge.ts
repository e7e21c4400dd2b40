// Edges that serve a show whose parts are a function of performance.now(). Each part has one event, whose sequence is its index + 1.
import { encodeFiller, FILLER_INIT } from "../src/fmp4.js";
import { PART_DURATION } from "../src/planner.js";
import type { Edge, EventPage, Session } from "../src/protocol.js";
import { sleep } from "../src/session.js";
import { encodeVarint, type MockPush } from "./mock-push.js";

const WINDOW_PARTS = 20;
const KEYFRAME_INTERVAL = 5;
const VIDEO_PART_SIZE = 10_000;
const EDGES: Edge[] = ["west-1", "west-2", "west-3", "west-4", "east-1"].map((site) => ({
  url: `http://${site}`,
  site,
  region: site.slice(0, 4),
}));

export function findNewestIndex(delay = 0): number {
  return Math.floor((performance.now() - delay) / PART_DURATION) - 2;
}

/** Returns the push message of an entry without tracks. */
function encodeEntry(index: number, isHold: boolean): Uint8Array {
  const [start, duration, captureTime] = [index * 1e6, 1e6, index * 1e3].map((value) => 2 * PART_DURATION * value);
  const id = new TextEncoder().encode(String(index));
  const event = [id.length, ...id, 0, start, 0];
  const body = [1, Number(isHold), index, index, 0, 0, start, duration, captureTime, 0, 0, 0, 1, ...event, index + 2].flatMap(
    (value = 0) => encodeVarint(value),
  );
  return Uint8Array.of(2, body.length, ...body);
}

/** Covers at most WINDOW_PARTS entries, up to lastIndex. */
function buildEventPage(query: URLSearchParams, lastIndex: number): EventPage {
  const partMicroseconds = PART_DURATION * 1000;
  const first = Math.max(Number(query.get("from_sequence")) - 1, Math.ceil(Number(query.get("from_us")) / partMicroseconds));
  const end = Math.min(Number(query.get("to_sequence") ?? Infinity) - 1, lastIndex + 1, findNewestIndex() + 1);
  const indexes = Array.from({ length: Math.min(end - first, WINDOW_PARTS) }, (_, offset) => first + offset);
  const events = indexes.map((index) => ({
    sequence: index + 1,
    id: String(index),
    type: "",
    program_time_us: index * partMicroseconds,
    data: null,
  }));
  return end - first > WINDOW_PARTS ? { events, next_sequence: first + WINDOW_PARTS + 1 } : { events };
}

export class MockEdges {
  /** The status of every response, and the last index that has arrived, by site. */
  readonly rejections = new Map<string, number>();
  readonly lastIndexes = new Map<string, number>();
  readonly requests: URL[] = [];
  /** Reports get no response. */
  readonly reportSignals: AbortSignal[] = [];
  reportInterval = 0;
  isLive = true;
  /** Makes the entries of push responses hold entries. */
  isHostSilent = false;
  roundTrip = 25;
  /** Shows the edge a round trip of 0.1 ms. */
  isBehindProxy = false;
  /** Delays the arrival of every part and playlist. */
  queueDelay = 0;
  /** The show's last index. Requests for later media get 410. */
  endIndex = Infinity;
  /** Fails every request, and withholds the parts of open ones. */
  isPartitioned = false;
  /** Withholds the bodies of push responses. */
  isBuffering = false;
  /** The index from which the session declares twice the audio bitrate. */
  discontinuityIndex = Infinity;
  /** Writes push responses with media. Without it they have only entries. */
  push: MockPush | undefined;
  /** The renditions, highest first. */
  videoBitrates: number[] = [];
  /** The rendition whose keyframes do not reach the edge in time, so that all its parts are the slate. */
  lateRendition = "";
  /** The time that the last mile takes for the second half of a video part. */
  videoTransferDuration = 0;
  /** Gives each keyframe of v0 400 kB, which arrive in 2 s. */
  hasLargeKeyframes = false;

  async handleRequest(url: URL, signal: AbortSignal): Promise<Response> {
    this.requests.push(url);
    if (url.pathname.endsWith("/report")) return new Promise(() => this.reportSignals.push(signal));
    await sleep(this.roundTrip);
    const [status, name = ""] = [this.rejections.get(url.host), url.pathname.split("/").at(-1)];
    if (this.isPartitioned) throw new TypeError("network error");
    if (status) return new Response(null, { status });
    if (name === "session") return Response.json(this.#buildSession(url.host));
    if (name === "events") return Response.json(buildEventPage(url.searchParams, this.endIndex));
    if (findNewestIndex() > this.endIndex) return new Response(null, { status: 410 });
    if (name === "init.mp4") return new Response(FILLER_INIT.data);
    let index = Number.parseInt(url.searchParams.get("from") ?? url.searchParams.get("_HLS_msn") ?? name, 10);
    if (name === "push" && this.push) return this.push.respond(url, signal);
    if (name === "push") {
      index = Math.max(index, findNewestIndex() - WINDOW_PARTS);
      const pull = async (controller: ReadableStreamDefaultController) => {
        await this.#waitForPart(url.host, this.isBuffering ? Infinity : index, signal);
        controller.enqueue(encodeEntry(index++, this.isHostSilent));
      };
      return new Response(new ReadableStream({ pull }));
    }
    await this.#waitForPart(url.host, index + Number(url.searchParams.get("_HLS_part")), signal);
    if (name === "playlist.m3u8") return new Response(this.#buildPlaylist(url.host, Number(url.searchParams.get("events_from"))));
    const part = encodeFiller(index * PART_DURATION, (index + 1) * PART_DURATION);
    const track = url.pathname.split("/").at(-2);
    if (track === this.lateRendition) return new Response(part, { headers: { "Livedge-Fallback": "slate" } });
    if (this.hasLargeKeyframes && track === "v0" && index % KEYFRAME_INTERVAL === 0)
      return new Response(this.#streamVideoPart(part, 400_000, 40, 50));
    return new Response(track === "audio" ? part : this.#streamVideoPart(part));
  }

  /** Returns part, padded with a free box to size, in pieceCount pieces that are pieceInterval apart. */
  #streamVideoPart(
    part: Uint8Array,
    size = VIDEO_PART_SIZE,
    pieceCount = 2,
    pieceInterval = this.videoTransferDuration,
  ): ReadableStream {
    const padded = new Uint8Array(size);
    padded.set([...part, 0, 0, 0, 0, ...new TextEncoder().encode("free")]);
    new DataView(padded.buffer).setUint32(part.length, size - part.length);
    const start = async (controller: ReadableStreamDefaultController) => {
      for (let offset = 0; offset < size; offset += size / pieceCount) {
        if (offset > 0 && pieceInterval > 0) await sleep(pieceInterval);
        controller.enqueue(padded.slice(offset, offset + size / pieceCount));
      }
      controller.close();
    };
    return new ReadableStream({ start });
  }

  #findLastIndex(site: string): number {
    return this.lastIndexes.get(site) ?? findNewestIndex(this.queueDelay);
  }

  async #waitForPart(site: string, index: number, signal: AbortSignal): Promise<void> {
    while ((this.isPartitioned || this.#findLastIndex(site) < index) && !signal.aborted) await sleep(25);
    signal.throwIfAborted();
  }

  #buildSession(site: string): Session {
    const index = this.#findLastIndex(site);
    const position = {
      index,
      segment: index,
      part: 0,
      capture_time_us: index * PART_DURATION * 1000,
      keyframe_index: this.videoBitrates.length > 0 ? index - (index % KEYFRAME_INTERVAL) : index,
    };
    return {
      edge: EDGES.find((edge) => edge.site === site) as Edge,
      state: "healthy",
      server_time_us: performance.now() * 1000,
      held_us: 0,
      adapts: Boolean(this.push?.selectedTrack),
      round_trip_us: this.isBehindProxy ? 100 : this.roundTrip * 1000,
      report_interval_ms: this.reportInterval,
      position: this.isLive ? position : null,
      tracks: [
        { name: "audio", codec: "mp4a.40.2", bitrate: index < this.discontinuityIndex ? 64_000 : 128_000, available: true },
        ...this.videoBitrates.map((bitrate, rendition) => ({
          name: `v${rendition}`,
          codec: FILLER_INIT.codec,
          bitrate,
          available: true,
        })),
      ],
      alternates: EDGES.filter((edge) => edge.site !== site),
    };
  }

  /** Returns a playlist with one part in each segment. */
  #buildPlaylist(site: string, eventsFrom: number): string {
    const first = this.#findLastIndex(site) - WINDOW_PARTS;
    const lines = [`#EXT-X-MEDIA-SEQUENCE:${first}`, '#EXT-X-MAP:URI="init.mp4"'];
    lines.push(`#LIVEDGE-NEXT-EVENT-SEQUENCE:${first + WINDOW_PARTS + 2}`);
    lines.push(`#EXT-X-DISCONTINUITY-SEQUENCE:${Number(first > this.discontinuityIndex)}`);
    for (let index = first; index <= first + WINDOW_PARTS; index++) {
      const date = new Date(index * PART_DURATION).toISOString();
      if (index === this.discontinuityIndex) lines.push("#EXT-X-DISCONTINUITY");
      lines.push(`#EXT-X-PROGRAM-DATE-TIME:${date}`);
      if (index >= eventsFrom) lines.push(`#EXT-X-DATERANGE:ID="${index}",START-DATE="${date}",X-SEQUENCE="${index + 1}"`);
      const independent = index % KEYFRAME_INTERVAL === 0 ? ",INDEPENDENT=YES" : "";
      lines.push(`#EXT-X-PART:DURATION=0.2,URI="${index}.m4s"${independent}`, "#EXTINF:0.2,");
    }
    return lines.join("\n");
  }
}
