// The host's side of the native publish protocol, which docs/protocols.md specifies. Times on the wire are in µs.

export const PROTOCOL_VERSION = 2;
export const SUBPROTOCOL = "livedge-publish";
export const CONTROL_LANE = 0;
export const VIDEO_LANE = 1;
export type Lane = typeof CONTROL_LANE | typeof VIDEO_LANE;

export const AUDIO_TRACK = 1;
/** The top rendition. The lower ones follow it. */
export const VIDEO_TRACK = 3;
export const MAX_RENDITIONS = 5;
export const TRACK_COUNT = VIDEO_TRACK + MAX_RENDITIONS;
export const MAX_FRAGMENT_SIZE = 16000;
export const MAX_VIDEO_FRAME_SIZE = 4 << 20;
export const MAX_AUDIO_FRAME_SIZE = 6144;
export const MAX_CONFIG_SIZE = 2048;
const HEADER_SIZE = 3;

export const ClaimReason = { noOrigin: 0, originUnreachable: 1, lateMedia: 2, lateSaves: 3 } as const;

export interface Term {
  generation: number;
  epoch: number;
}

export function compareTerms(a: Term, b: Term): number {
  return a.generation - b.generation || a.epoch - b.epoch;
}

export function isVideoTrack(track: number): boolean {
  return track >= VIDEO_TRACK && track < TRACK_COUNT;
}

/** The fields that a frame has on every send. */
export interface FrameFields {
  track: number;
  keyframe: boolean;
  number: number;
  decodeTime: number;
  compositionOffset: number;
  captureOffset: number;
  discontinuity: number;
  /** The XXH64 of a video frame's data. */
  checksum: bigint;
}

export type HostMessage =
  | { type: "hello"; lane: Lane; channel: string; streamKey: string }
  | { type: "ping"; value: number }
  | { type: "claim"; reason: number }
  | { type: "start"; term: Term; session: number; firstUnacknowledged: number[]; isReplaced?: boolean }
  | { type: "config"; track: number; data: Uint8Array }
  | { type: "frame"; frame: FrameFields; data: Uint8Array; isBacklog: boolean }
  | { type: "fragment"; track: number; number: number; size: number; offset: number; data: Uint8Array }
  | { type: "finish"; endShow: boolean }
  | { type: "standbys"; urls: string[] }
  | { type: "creditRequest"; byteCount: number };

export interface Route {
  isOrigin: boolean;
  term: Term;
  selfUrl: string;
  urls: string[];
}

/** The outcome of consecutive frames of one track, which are numbered from 0. */
export interface Acknowledgement {
  track: number;
  firstFrame: number;
  frameCount: number;
  /** True if the frames are on disk in two regions, and false if they were discarded. */
  saved: boolean;
  /** The index of the saved part or backlog record, and the XXH64 of its payload. */
  partIndex: number;
  hash: bigint;
}

export type NodeMessage =
  | ({ type: "route" } & Route)
  | { type: "refusal"; code: number; reason: string }
  | { type: "pong"; value: number; clusterTime: number }
  | ({ type: "acknowledgement" } & Acknowledgement)
  | { type: "finish"; endShow: boolean }
  | { type: "resume"; term: Term }
  | { type: "targetBitrate"; bitrate: number }
  | { type: "credit"; byteCount: number; renditionCount: number };

/** Collects the messages of one write. */
export class MessageWriter {
  length = 0;
  private buffer = new Uint8Array(1024);

  write(message: HostMessage): void {
    const start = this.length;
    this.writeBytes(new Uint8Array(HEADER_SIZE));
    const type = this.writeBody(message);
    const bodySize = this.length - start - HEADER_SIZE;
    this.buffer.set([type, bodySize >> 8, bodySize & 255], start);
  }

  /** Returns the bytes so far, and empties the writer. */
  take(): Uint8Array<ArrayBuffer> {
    const bytes = this.buffer.slice(0, this.length);
    this.length = 0;
    return bytes;
  }

  /** Returns the message's type number. */
  private writeBody(message: HostMessage): number {
    switch (message.type) {
      case "hello":
        this.writeUnsigned(message.lane);
        this.writeStrings([message.channel, message.streamKey]);
        return 1;
      case "ping":
        this.writeUnsigned(message.value);
        return 4;
      case "claim":
        this.writeUnsigned(message.reason);
        return 6;
      case "start":
        this.writeUnsigned(message.term.generation, message.term.epoch, message.session);
        this.writeUnsigned(...message.firstUnacknowledged, PROTOCOL_VERSION);
        // The first field is is_on_node.
        if (message.isReplaced) this.writeUnsigned(0, 1);
        return 7;
      case "config":
        this.writeUnsigned(message.track, message.data.length);
        this.writeBytes(message.data);
        // The origin measures the bitrate, and the codec is the track's default.
        this.writeUnsigned(0, 0);
        return 8;
      case "frame":
        this.writeFrame(message.frame, message.data, message.isBacklog);
        return 9;
      case "fragment":
        this.writeUnsigned(message.track, message.number, message.size, message.offset);
        this.writeBytes(message.data);
        return 10;
      case "finish":
        this.writeUnsigned(Number(message.endShow));
        return 12;
      case "standbys":
        this.writeUnsigned(message.urls.length);
        this.writeStrings(message.urls);
        return 13;
      case "creditRequest":
        this.writeUnsigned(message.byteCount);
        return 16;
    }
  }

  private writeFrame(frame: FrameFields, data: Uint8Array, isBacklog: boolean): void {
    const times = [frame.decodeTime, frame.compositionOffset, frame.captureOffset];
    this.writeUnsigned(frame.track, Number(frame.keyframe), frame.number);
    this.writeUnsigned(...times.map((time) => (time < 0 ? -2 * time - 1 : 2 * time)), data.length);
    if (isVideoTrack(frame.track)) {
      const checksum = new Uint8Array(8);
      new DataView(checksum.buffer).setBigUint64(0, frame.checksum);
      this.writeBytes(checksum);
    } else {
      this.writeBytes(data);
    }
    this.writeUnsigned(frame.discontinuity, Number(isBacklog));
  }

  /** Writes varints. Below 128, that is also the encoding of `u8`, `bool` and `track`. */
  private writeUnsigned(...values: number[]): void {
    const bytes = [];
    for (let value of values) {
      for (; value >= 128; value = Math.floor(value / 128)) bytes.push((value % 128) + 128);
      bytes.push(value);
    }
    this.writeBytes(bytes);
  }

  private writeStrings(texts: string[]): void {
    for (const text of texts) {
      const bytes = new TextEncoder().encode(text);
      this.writeUnsigned(bytes.length);
      this.writeBytes(bytes);
    }
  }

  private writeBytes(bytes: ArrayLike<number>): void {
    if (this.length + bytes.length > this.buffer.length) {
      const grown = new Uint8Array(2 * (this.length + bytes.length));
      grown.set(this.buffer);
      this.buffer = grown;
    }
    this.buffer.set(bytes, this.length);
    this.length += bytes.length;
  }
}

class BodyReader {
  private position = 0;

  constructor(private readonly body: Uint8Array) {}

  readBytes(length: number): Uint8Array {
    if (this.position + length > this.body.length) throw new Error(`a message body of ${this.body.length} bytes is truncated`);
    this.position += length;
    return this.body.subarray(this.position - length, this.position);
  }

  readByte(): number {
    return this.readBytes(1)[0] ?? 0;
  }

  readUnsigned(): number {
    for (let value = 0, scale = 1; ; scale *= 128) {
      const byte = this.readByte();
      value += (byte % 128) * scale;
      if (byte < 128) return value;
    }
  }

  readSigned(): number {
    const value = this.readUnsigned();
    return value % 2 === 0 ? value / 2 : -(value + 1) / 2;
  }

  readHash(): bigint {
    return new DataView(this.readBytes(8).slice().buffer).getBigUint64(0);
  }

  readString(): string {
    return new TextDecoder().decode(this.readBytes(this.readUnsigned()));
  }

  readTerm(): Term {
    return { generation: this.readUnsigned(), epoch: this.readUnsigned() };
  }

  readUrls(): string[] {
    const urls = [];
    for (let count = this.readUnsigned(); count > 0; count--) urls.push(this.readString());
    return urls;
  }
}

function decodeBody(type: number, body: BodyReader): NodeMessage | undefined {
  switch (type) {
    case 2:
      return {
        type: "route",
        isOrigin: body.readByte() > 0,
        term: body.readTerm(),
        selfUrl: body.readString(),
        urls: body.readUrls(),
      };
    case 3:
      return { type: "refusal", code: body.readByte(), reason: body.readString() };
    case 5:
      return { type: "pong", value: body.readUnsigned(), clusterTime: body.readSigned() };
    case 11:
      return {
        type: "acknowledgement",
        track: body.readByte(),
        firstFrame: body.readUnsigned(),
        frameCount: body.readUnsigned(),
        saved: body.readByte() > 0,
        partIndex: body.readUnsigned(),
        hash: body.readHash(),
      };
    case 12:
      return { type: "finish", endShow: body.readByte() > 0 };
    case 14:
      return { type: "resume", term: body.readTerm() };
    case 15:
      return { type: "targetBitrate", bitrate: body.readUnsigned() };
    case 17:
      return { type: "credit", byteCount: body.readUnsigned(), renditionCount: body.readUnsigned() };
  }
  return undefined;
}

/** Decodes one lane's byte stream. It skips unknown types and trailing fields, and throws on a truncated body. */
export class MessageReader {
  private pending = new Uint8Array(0);

  read(chunk: Uint8Array): NodeMessage[] {
    let bytes = new Uint8Array(this.pending.length + chunk.length);
    bytes.set(this.pending);
    bytes.set(chunk, this.pending.length);
    const messages = [];
    while (bytes.length >= HEADER_SIZE) {
      const [type = 0, high = 0, low = 0] = bytes;
      const end = HEADER_SIZE + high * 256 + low;
      if (bytes.length < end) break;
      const message = decodeBody(type, new BodyReader(bytes.subarray(HEADER_SIZE, end)));
      if (message) messages.push(message);
      bytes = bytes.subarray(end);
    }
    this.pending = bytes;
    return messages;
  }
}
