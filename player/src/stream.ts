import { fetchUncached } from "./connection.js";
import type { EntryPosition } from "./event-queue.js";
import type { Init } from "./fmp4.js";
import { MIN_BACKLOG_DURATION, type Transfer } from "./ladder.js";
import type { Edge, TimedEvent } from "./protocol.js";
import type { AudioSpan, Span } from "./span.js";

/** Caps each wait for bytes in a transfer's duration. A longer wait is a retransmission or an outage. */
const MAX_READ_GAP = 120;

/** The wait before a part or a chunk that shows that it is not part of a backlog. */
export const MIN_LIVE_IDLE = 30;
export const MIN_LIVE_CHUNK_IDLE = 5;

export const NO_TRANSFER: Transfer = { byteCount: 0, duration: 0 };

export function addTransfers(first: Transfer, second: Transfer): Transfer {
  return { byteCount: first.byteCount + second.byteCount, duration: first.duration + second.duration };
}

/** The data of a part that has none. */
export const EMPTY_INIT: Init = { codec: "", data: new Uint8Array() };

/** A response whose status is not 200, or the end of a push response with the same meaning. */
export class StatusError extends Error {
  constructor(
    readonly status: number,
    /** Retry-After, in ms. */
    readonly retryAfter = 0,
    /** Livedge-Refusal. */
    readonly refusal: string | null = null,
  ) {
    super(`edge answered with status ${status}`);
  }
}

/** Fetches url, and throws StatusError unless the status is 200. */
export async function fetchOk(url: string, signal: AbortSignal): Promise<Response> {
  const response = await fetchUncached(url, { signal });
  const { ok, status, headers } = response;
  if (!ok) throw new StatusError(status, Number(headers.get("Retry-After")) * 1000 || 0, headers.get("Livedge-Refusal"));
  return response;
}

/** Times the reads of one response. Bytes are counted over all responses, which share the last mile. */
export class TransferMeter {
  readTime = performance.now();
  /** The wait before the first byte of the current transfer. */
  idle = 0;
  #current: Transfer | undefined;
  /** The part of current before its first long wait. If the link collapses, those bytes would hide how slow it has become. */
  #beforePause: Transfer | undefined;
  #baseBytes = 0;
  #finishTime = Infinity;

  constructor(
    readonly total: { receivedBytes: number; readTime: number },
    readonly onBacklog: (progress: Transfer) => void = () => {},
    readonly onRead: (byteCount: number) => void = () => {},
  ) {}

  /** Returns the transfer that is under way, with the wait for its next bytes, if it has taken long. */
  measureProgress(now: number): Transfer | undefined {
    if (!this.#current) return undefined;
    const duration = this.#current.duration + (this.#beforePause ? Math.min(now - this.readTime, MAX_READ_GAP) : 0);
    const before = this.#beforePause ?? NO_TRANSFER;
    if (duration < MIN_BACKLOG_DURATION) return undefined;
    return { byteCount: this.#current.byteCount - before.byteCount, duration: duration - before.duration };
  }

  begin(): void {
    this.idle = this.readTime - this.#finishTime;
    [this.#current, this.#beforePause] = [NO_TRANSFER, undefined];
    this.#baseBytes = this.total.receivedBytes;
  }

  /** Ends a transfer of size bytes. */
  finish(size: number): Transfer {
    const { byteCount, duration } = this.#current ?? NO_TRANSFER;
    [this.#current, this.#finishTime] = [undefined, this.readTime];
    // Most of a very short transfer arrived with its first read.
    return { byteCount: duration < 5 ? size : byteCount, duration };
  }

  /** Passes each chunk of response to consume, and times its arrival. */
  async readBody(response: Response, consume: (chunk: Uint8Array) => void): Promise<void> {
    const reader = response.body?.getReader();
    for (let result = await reader?.read(); result && !result.done; result = await reader?.read()) {
      const now = performance.now();
      this.total.receivedBytes += result.value.length;
      this.onRead(result.value.length);
      if (this.#current) {
        if (now - this.readTime >= MAX_READ_GAP / 2) this.#beforePause ??= this.#current;
        const duration = this.#current.duration + Math.min(now - this.readTime, MAX_READ_GAP);
        this.#current = { byteCount: this.total.receivedBytes - this.#baseBytes, duration };
      }
      this.readTime = this.total.readTime = now;
      consume(result.value);
      const progress = this.measureProgress(now);
      if (progress) this.onBacklog(progress);
    }
  }

  /** Reads all of response as one transfer. */
  async readTransfer(response: Response): Promise<{ data: Uint8Array<ArrayBuffer>; transfer: Transfer }> {
    const chunks: Uint8Array[] = [];
    await this.readBody(response, (chunk) => {
      if (chunks.push(chunk) === 1) this.begin();
    });
    const data = new Uint8Array(chunks.reduce((size, chunk) => size + chunk.length, 0));
    chunks.reduce((offset, chunk) => {
      data.set(chunk, offset);
      return offset + chunk.length;
    }, 0);
    return { data, transfer: this.finish(data.length) };
  }
}

/** The value of _HLS_msn and _HLS_part. */
export interface PlaylistPosition {
  segment: number;
  part: number;
}

/** What an edge reports about itself. LL-HLS has only degraded. */
export interface EdgeState {
  degraded: boolean;
  isolated?: boolean;
  /** One bit for each track. */
  available?: number;
  serverTime?: number;
  /** How much later frames will soon arrive. */
  delayIncrease?: number;
}

/** Where a stream starts. */
export interface StreamStart {
  from: number;
  videoFrom: number;
  alignToKeyframe: boolean;
  /** The value of max_backlog, or 0. */
  maxBacklog: number;
  /** Lets an edge that adapts select the first rendition. */
  isJoin: boolean;
  /** The values of audio_after and video_after, or "". */
  audioAfter: string;
  videoAfter: string;
  /** The capture time of the end of the video that videoAfter follows. */
  videoCaptureEnd: number;
  listed: PlaylistPosition;
}

/**
 * One push response, or one track of LL-HLS. Streams overlap and the first copy of a
 * part is played, so every change of streams is make-before-break.
 */
export interface Stream {
  readonly edge: Edge;
  readonly channelUrl: string;
  readonly hasAudio: boolean;
  /** The video track, or 0. */
  video: number;
  /** The highest video track that the edge may select, or 0 if it selects none. */
  readonly maxVideo: number;
  /** Requests whole parts, and no chunks. */
  readonly isWhole?: boolean;
  /** True once the edge has selected a video track. */
  hasSwitch?: boolean;
  readonly start: StreamStart;
  readonly meter: TransferMeter;
  readonly controller: AbortController;
  /** An active stream is selected; a hedge may replace the serving edge; a retired one awaits its replacement. */
  role: "active" | "hedge" | "retired";
  roleTime: number;
  audioTime: number;
  /** True while the stream has a WebSocket. */
  hasOwnConnection?: boolean;
  /** The last state that the edge sent. */
  state?: EdgeState;
  /** Since when a hedge is ahead of the serving edge, whether it opened during a backoff, and whether its first playlist had a new part. */
  leadTime?: number | undefined;
  isInBackoff?: boolean;
  wasAhead?: boolean;
  /** True once the edge has asked the viewer to continue at another node behind the same URL. */
  hasPendingMove?: boolean;
  /** True if the stream carries the result of VideoReceiver.selectInterimTrack. */
  isInterim?: boolean;
  /** One more than the last index of each kind on this stream, or 0. */
  nextAudio: number;
  nextVideo: number;
  /** The end of the last audio on this stream, on the timeline. */
  audioEnd: number;
  /** The decode time of the video frame that the stream's next one follows, and whether a gap lies between them. */
  videoDecodeTime: number;
  hasVideoGap: boolean;
  /** The transfers of the video chunks since the last part. */
  chunkTransfer: Transfer;
  /** True if one of those chunks had several packets, and the last transfer with such a chunk. */
  hasBurst?: boolean;
  burstTransfer?: Transfer;
  /** True once the stream has waited for a span, so its backlog has arrived. */
  isLive: boolean;
  /** The number of latest video parts that arrived after they were due. */
  lateCount: number;
  /** True if the latest video span did. */
  isLate: boolean;
}

/** What the reader of a stream delivers. */
export interface StreamSink {
  /** Returns the codec of a track according to the session. */
  findCodec(track: number): string;
  onState(state: EdgeState): void;
  onBitrates(index: number, bitrates: Map<number, number>): void;
  /** The stream's rendition still flows, but is no longer available. */
  onWithdrawn(): void;
  /** The origin will soon move, which pauses the media. */
  onHandoverDue(): void;
  /** A keyframe of the stream's rendition has not reached the edge in time. A smaller one may. */
  onLateKeyframe(): void;
  onKeyframe(index: number): void;
  onListed(position: PlaylistPosition): void;
  /** events are those of one or more consecutive entries that end at last. */
  onEntries(last: EntryPosition, events: TimedEvent[]): void;
  /** A part has no frames if chunks have delivered them. transfer is absent then, and for a channel without audio. */
  onAudio(span: AudioSpan, transfer?: Transfer): void;
  onVideo(span: Span, transfer: Transfer): void;
  /** The stream omits video up to the index to. */
  onVideoGap(to: number): void;
  /** The edge continues the stream at index with the track video, or with none if that is 0. */
  onSwitch(video: number, index: number): void;
  onMove(url: string, site?: string): void;
}
