// The session document and the push stream, as docs/protocols.md specifies them.
// Decoded times are in ms.
import type { Transfer } from "./ladder.js";

export const TRACK_ENTRIES = 0;
export const TRACK_AUDIO = 1;
export const TRACK_VIDEO_0 = 3;
export const TRACK_NAMES = ["index", "audio", "slate", "v0", "v1", "v2", "v3", "v4"];
export const VIDEO_TIMESCALE = 90_000;
export const END_UNAUTHORIZED = 3;
export const END_SHUTDOWN = 4;
export const CAUSE_KEYFRAME = 6;
const TYPE_PART = 4;
const TYPE_CHUNK = 9;
const MAX_MESSAGE_SIZE = 16 << 20;

export interface Edge {
  url: string;
  site: string;
  region?: string;
}

/** The newest entry at the edge. */
export interface Position {
  index: number;
  segment: number;
  part: number;
  capture_time_us: number;
  keyframe_index: number;
  keyframe_interval?: number;
}

export interface SessionTrack {
  name: string;
  codec: string;
  bitrate: number;
  width?: number;
  height?: number;
  available: boolean;
}

export interface Session {
  report_interval_ms?: number;
  budget_ms?: number;
  immediate?: boolean;
  /** True if the edge selects the rendition of a response with adapt. */
  adapts?: boolean;
  /** The round trip of the edge's end of the connection. */
  round_trip_us?: number;
  /** Set by fetchSession: what arrived after the first read. */
  transfer?: Transfer;
  edge: Edge;
  state: string;
  server_time_us: number;
  held_us: number;
  position: Position | null;
  tracks: SessionTrack[] | null;
  alternates: Edge[] | null;
}

/** An event on the channel's timeline, such as a bid. */
export interface TimedEvent {
  /** Orders the channel's events. It is 0 if a node of an earlier release has cut or served the event. */
  sequence: number;
  id: string;
  type: string;
  /** The capture time of the event's position, in ms since 1970 on the cluster's clock. */
  programTime: number;
  data: unknown;
}

/** The distance between the first indexes of two generations. */
export const GENERATION_SIZE = 2 ** 32;

/** The body of GET events. */
export interface EventPage {
  events: { sequence: number; id: string; type: string; program_time_us: number; data: string | null }[];
  next_sequence?: number;
  unknown_to_sequence?: number;
}

/** The identity of consecutive frames of the host on one track: the numbers from first to before end. */
export interface FrameNumbers {
  session: number;
  first: number;
  end: number;
}

export interface Entry {
  index: number;
  hold: boolean;
  endsShow: boolean;
  start: number;
  duration: number;
  captureTime: number;
  tracks: { track: number; timescale: number; start: number; keyframe: boolean; numbers?: FrameNumbers }[];
  /** In bit/s by track. Empty unless the entry starts a segment. */
  bitrates: Map<number, number>;
  events: TimedEvent[];
  /** The sequence of the first event after the entry, or 0. */
  nextSequence: number;
  isHandoverDue: boolean;
  /** The session of the host's frames, or 0 if it is unknown. */
  session: number;
}

export type Bytes = Uint8Array<ArrayBuffer>;

/** Frames of one track that precede their entry. */
export interface Chunk {
  track: number;
  /** The lowest index of a part that can have the first frame. */
  index: number;
  captureTime: number;
  numbers: FrameNumbers;
  /** The value of audio_after or video_after that continues after the chunk. */
  nextPosition: string;
  data: Bytes;
}

export type Message =
  | { type: "status"; serverTime: number; degraded: boolean; available: number; isolated: boolean; delayIncrease: number }
  | { type: "entry"; entry: Entry }
  | { type: "init"; track: number; codec: string; data: Bytes }
  | { type: "part"; track: number; index: number; data: Bytes }
  | ({ type: "chunk" } & Chunk)
  | { type: "gap"; track: number; cause: number; from: number; to: number }
  | { type: "switch"; track: number; index: number }
  | { type: "move"; url: string; site: string }
  | { type: "end"; reason: number };

/** Returns the URL, with a trailing slash, under which an edge serves a channel. */
export function formatChannelUrl(edgeUrl: string, channel: string, token?: string): string {
  return `${edgeUrl}/live/${encodeURIComponent(channel)}/${token ? `token/${encodeURIComponent(token)}/` : ""}`;
}

/** Returns the parameter, with a trailing ampersand, that keeps the URLs in a response from url https behind a proxy. */
export function formatTlsQuery(url: string): string {
  return url.startsWith("https:") ? "tls=1&" : "";
}

/** Decodes the JSON data of a timed event. */
export function decodeEventData(data: Uint8Array): unknown {
  return data.length > 0 ? JSON.parse(new TextDecoder().decode(data)) : null;
}

class FieldReader {
  offset = 0;

  constructor(readonly data: Bytes) {}

  readByte(): number {
    const value = this.data[this.offset++];
    if (value === undefined) throw new RangeError(`push message of ${this.data.length} bytes is truncated`);
    return value;
  }

  readVarint(): number {
    for (let value = 0, scale = 1; ; scale *= 128) {
      const byte = this.readByte();
      value += (byte & 127) * scale;
      if (byte < 128) return value;
    }
  }

  /** Returns 0 for a field that an edge of an earlier release omits. */
  readOptionalVarint(): number {
    return this.offset < this.data.length ? this.readVarint() : 0;
  }

  readSignedVarint(): number {
    // The sign is read from the first byte, since a double loses the low bit above 2^53.
    const isNegative = ((this.data[this.offset] ?? 0) & 1) === 1;
    const value = this.readVarint();
    return isNegative ? -(value + 1) / 2 : value / 2;
  }

  readBytes(): Bytes {
    const size = this.readVarint();
    this.offset += size;
    if (this.offset > this.data.length) throw new RangeError(`field of ${size} bytes exceeds its push message`);
    return this.data.subarray(this.offset - size, this.offset);
  }

  readString(): string {
    return new TextDecoder("utf-8", { ignoreBOM: true }).decode(this.readBytes());
  }

  readRemaining(): Bytes {
    return this.data.subarray(this.offset);
  }

  readList<Item>(readItem: () => Item): Item[] {
    const items: Item[] = [];
    for (let count = this.readVarint(); count > 0; count--) items.push(readItem());
    return items;
  }
}

function readEntry(reader: FieldReader): Entry {
  const version = reader.readByte();
  if (version !== 1) throw new RangeError(`entry format version ${version} is not supported, expected 1`);
  const entryFlags = reader.readByte();
  const [hold, endsShow] = [(entryFlags & 1) !== 0, (entryFlags & 2) !== 0];
  const index = reader.readVarint();
  for (let skipped = 0; skipped < 3; skipped++) reader.readVarint(); // Segment, part in segment, discontinuity.
  const start = reader.readSignedVarint() / 1e6;
  const duration = reader.readSignedVarint() / 1e6;
  const captureTime = reader.readSignedVarint() / 1e3;
  reader.readSignedVarint(); // Cut delay.
  const tracks: Entry["tracks"] = reader.readList(() => {
    const [track, flags, timescale, ticks] = [
      reader.readByte(),
      reader.readByte(),
      reader.readVarint(),
      reader.readSignedVarint(),
    ];
    reader.readSignedVarint(); // Duration.
    reader.readVarint(); // Init version.
    return { track, keyframe: (flags & 2) !== 0, timescale, start: (ticks * 1000) / timescale };
  });
  const configs = reader.readList((): [number, number] => {
    const [track, _data, bitrate] = [reader.readByte(), reader.readBytes(), reader.readVarint()];
    return [track, bitrate];
  });
  const events = reader.readList(() => ({
    sequence: 0,
    id: reader.readString(),
    type: reader.readString(),
    programTime: captureTime + reader.readSignedVarint() / 1e6 - start,
    data: decodeEventData(reader.readBytes()),
  }));
  const nextSequence = reader.readOptionalVarint();
  for (const [position, event] of events.entries()) event.sequence = nextSequence && nextSequence - events.length + position;
  const isHandoverDue = reader.offset < reader.data.length && (reader.readByte() & 1) !== 0;
  const session = reader.readOptionalVarint();
  for (const track of tracks) {
    const count = reader.readOptionalVarint();
    if (count === 0) continue;
    const first = reader.readVarint();
    track.numbers = { session, first, end: first + count };
  }
  return {
    session,
    index,
    hold,
    endsShow,
    start,
    duration,
    captureTime,
    tracks,
    bitrates: new Map(configs),
    events,
    nextSequence,
    isHandoverDue,
  };
}

function readChunk(reader: FieldReader): Chunk {
  const [track, _flags, index, _discontinuity] = [reader.readByte(), reader.readByte(), reader.readVarint(), reader.readVarint()];
  const [session, first, count] = [reader.readVarint(), reader.readVarint(), reader.readVarint()];
  const numbers = { session, first, end: first + count };
  const end = Math.floor((reader.readSignedVarint() + reader.readSignedVarint()) / 1e3);
  const captureTime = reader.readSignedVarint() / 1e3;
  return { track, index, captureTime, numbers, nextPosition: `${session}.${numbers.end}.${end}`, data: reader.readRemaining() };
}

function decodeMessage(type: number, body: Bytes): Message | undefined {
  const reader = new FieldReader(body);
  switch (type) {
    case 1: {
      const [serverTime, _contentAge] = [reader.readVarint() / 1e3, reader.readVarint()];
      const [degraded, available] = [reader.readByte() !== 0, reader.readByte()];
      const [isolated, delayIncrease] = [reader.readOptionalVarint() === 1, reader.readOptionalVarint()];
      return { type: "status", serverTime, degraded, available, isolated, delayIncrease };
    }
    case 2:
      return { type: "entry", entry: readEntry(reader) };
    case 3: {
      const [track, _version] = [reader.readByte(), reader.readVarint()];
      return { type: "init", track, codec: reader.readString(), data: reader.readRemaining() };
    }
    case TYPE_PART:
      return { type: "part", track: reader.readByte(), index: reader.readVarint(), data: reader.readRemaining() };
    case 5:
      return {
        type: "gap",
        track: reader.readByte(),
        cause: reader.readByte(),
        from: reader.readVarint(),
        to: reader.readVarint(),
      };
    case 6:
      return { type: "move", url: reader.readString(), site: reader.readRemaining().length > 0 ? reader.readString() : "" };
    case 7:
      return { type: "end", reason: reader.readByte() };
    case 8: {
      const [track, _reason] = [reader.readByte(), reader.readByte()];
      return { type: "switch", track, index: reader.readVarint() };
    }
    case TYPE_CHUNK:
      return { type: "chunk", ...readChunk(reader) };
    default:
      return undefined;
  }
}

/** Splits the bytes of a push response into messages. Each byte is copied once. */
export class PushDecoder {
  #header: number[] = [];
  #body: Bytes | undefined;
  #filled = 0;

  /** onMediaStart is called when the header of a part or chunk message is complete. */
  constructor(readonly onMediaStart: () => void) {}

  *decode(bytes: Uint8Array): Generator<Message> {
    for (let offset = 0; offset < bytes.length;) {
      if (this.#body) {
        const piece = bytes.subarray(offset, offset + this.#body.length - this.#filled);
        this.#body.set(piece, this.#filled);
        this.#filled += piece.length;
        offset += piece.length;
      } else {
        this.#readHeaderByte(bytes[offset++] ?? 0);
      }
      if (this.#body?.length === this.#filled) {
        const message = decodeMessage(this.#header[0] ?? 0, this.#body);
        [this.#header, this.#body, this.#filled] = [[], undefined, 0];
        if (message) yield message;
      }
    }
  }

  #readHeaderByte(byte: number): void {
    if (this.#header.push(byte) === 1 || (byte >= 128 && this.#header.length < 6)) return;
    const size = new FieldReader(new Uint8Array(this.#header.slice(1))).readVarint();
    if (size > MAX_MESSAGE_SIZE) throw new RangeError(`push message size ${size} exceeds the limit ${MAX_MESSAGE_SIZE}`);
    this.#body = new Uint8Array(size);
    if (this.#header[0] === TYPE_PART || this.#header[0] === TYPE_CHUNK) this.onMediaStart();
  }
}
