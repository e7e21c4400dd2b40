// The twin of client/publisher.go, for frames whose decode times are final.
import xxhash from "xxhash-wasm";
import { Backlog } from "./backlog";
import { PublishError } from "./errors";
import {
  type Acknowledgement,
  AUDIO_TRACK,
  isVideoTrack,
  MAX_AUDIO_FRAME_SIZE,
  MAX_CONFIG_SIZE,
  MAX_VIDEO_FRAME_SIZE,
} from "./protocol";
import { Router } from "./router";
import type { Finish } from "./sender";

/** Five minutes of 2.5 Mbit/s. */
const DEFAULT_MAX_BACKLOG_BYTES = 96 << 20;
/** A hidden page's timers may run only once a second, so writeFrame does the same work. */
const TICK_INTERVAL = 25;
/** The largest change of the capture offset, in µs, between frames with one discontinuity number. */
const MAX_CONTINUOUS_STEP = 1_500_000;

export interface PublisherOptions {
  /** WebSocket endpoints of any regional nodes, the preferred one first. The first that answers names the replicas. */
  socketUrls: string[];
  channel: string;
  streamKey: string;
  /** Limits the unacknowledged media, 96 MiB by default. Beyond it, and after five minutes, the oldest frames are discarded. */
  maxBacklogBytes?: number;
  /** Reports each frame's outcome. */
  onAcknowledgement?(acknowledgement: Acknowledgement): void;
}

/** One H.264 access unit with 4-byte NAL unit lengths and without reordering, or one raw AAC frame. */
export interface EncodedFrame {
  track: number;
  keyframe: boolean;
  /** An integer in µs, on a clock that all tracks share. It rises strictly, and audio frames are whole frames apart. */
  decodeTime: number;
  /** When the media was captured, on the clock of performance.now(). */
  captureTime: number;
  /** Retained until it is acknowledged, and must not be modified. */
  data: Uint8Array;
}

export interface PublisherStats {
  /** Undefined while no origin answers. */
  originUrl: string | undefined;
  /** Describes the latest failed connection, or is empty. */
  connectionError: string;
  roundTripMs: number;
  /** The origin's advice for all tracks together in bit/s, or 0. */
  targetBitrate: number;
  /** The size of the unacknowledged frames, and the wait of the live ones among them. */
  backlogBytes: number;
  saveDelayMs: number;
  /** True once a newer publisher has the channel. This one stops when its earlier frames are saved. */
  isReplaced: boolean;
  writtenFrames: number;
  savedFrames: number;
  discardedFrames: number;
}

function validateOptions({ socketUrls, channel, streamKey }: PublisherOptions): void {
  if (!channel || channel.length > 512) throw new TypeError(`channel length ${channel.length} must be 1 to 512`);
  if (!streamKey || streamKey.length > 512) throw new TypeError(`streamKey length ${streamKey.length} must be 1 to 512`);
  if (socketUrls.length === 0) throw new TypeError("socketUrls must have at least one URL");
  for (const url of socketUrls) {
    if (!/^wss?:\/\//.test(url)) throw new TypeError(`socket URL "${url}" must start with ws:// or wss://`);
  }
}

/** Sends encoded frames to a channel's origin, follows the origin across failovers, and resends each frame until it is saved. */
export class FramePublisher {
  /** Resolves when the publisher has stopped: with the cause, or with undefined once finish has succeeded. */
  readonly done: Promise<PublishError | undefined>;
  private resolveDone: (error: PublishError | undefined) => void = () => {};
  private isStopped = false;
  private readonly startTime = performance.now();
  private readonly backlog: Backlog;
  private readonly router: Router;
  private readonly timer = setInterval(() => this.advance(), TICK_INTERVAL);
  private finishRequest: Finish | undefined;
  private isFinishEchoed = false;
  private isSendScheduled = false;
  private captureOffset: number | undefined;
  private discontinuity = 0;

  /** Starts connecting. The first frame replaces the channel's host. The caller must call finish or close. */
  static async open(options: PublisherOptions): Promise<FramePublisher> {
    validateOptions(options);
    return new FramePublisher(options, (await xxhash()).h64Raw);
  }

  private constructor(
    private readonly options: PublisherOptions,
    private readonly hashData: (data: Uint8Array) => bigint,
  ) {
    this.done = new Promise((resolve) => {
      this.resolveDone = resolve;
    });
    this.backlog = new Backlog(options.maxBacklogBytes ?? DEFAULT_MAX_BACKLOG_BYTES);
    this.router = new Router([...options.socketUrls], options.channel, options.streamKey, this.backlog, {
      getTime: () => this.getTime(),
      report: (acknowledgements) => this.report(acknowledgements),
      handleFinish: (endShow) => {
        this.isFinishEchoed ||= this.finishRequest?.endShow === endShow;
      },
      handleProgress: () => this.scheduleSend(),
      stop: (error) => this.stop(error),
    });
    this.advance();
  }

  /** Declares a track by its AVCDecoderConfigurationRecord or AudioSpecificConfig. Declare all tracks before the first frame. */
  configure(track: number, config: Uint8Array): void {
    if (track !== AUDIO_TRACK && !isVideoTrack(track)) throw new RangeError(`track ${track} must be 1, or 3 to 7`);
    if (config.length === 0 || config.length > MAX_CONFIG_SIZE) {
      throw new RangeError(`configuration size ${config.length} of track ${track} must be 1 to ${MAX_CONFIG_SIZE}`);
    }
    const queue = this.backlog.getQueue(track);
    if (queue.config?.join() !== config.join()) queue.config = config;
  }

  /** Queues frame. It does nothing after finish, or once the publisher is replaced or has stopped. */
  writeFrame({ track, keyframe, decodeTime, captureTime, data }: EncodedFrame): void {
    if (this.isStopped || this.finishRequest || this.router.replacement) return;
    if (!this.backlog.getQueue(track).config) throw new Error(`track ${track} has no configuration: call configure first`);
    const isVideo = isVideoTrack(track);
    const maxSize = isVideo ? MAX_VIDEO_FRAME_SIZE : MAX_AUDIO_FRAME_SIZE;
    if (data.length === 0 || data.length > maxSize)
      throw new RangeError(`frame size ${data.length} of track ${track} must be 1 to ${maxSize}`);
    if (!Number.isSafeInteger(decodeTime) || !Number.isFinite(captureTime)) {
      throw new RangeError(`decodeTime ${decodeTime} must be an integer, and captureTime ${captureTime} a finite number`);
    }
    const captureOffset = this.router.convertCaptureTime(captureTime - this.startTime) - decodeTime;
    if (Math.abs(captureOffset - (this.captureOffset ?? captureOffset)) > MAX_CONTINUOUS_STEP) this.discontinuity++;
    this.captureOffset = captureOffset;
    const fields = { track, keyframe, decodeTime, compositionOffset: 0, captureOffset, discontinuity: this.discontinuity };
    this.backlog.add({ ...fields, checksum: isVideo ? this.hashData(data) : 0n }, data, this.getTime());
    this.router.requestStart();
    this.advance();
  }

  /** Returns for how many ms live video has waited for the uplink, or 0 in an outage. An encoder should then skip pictures. */
  measureVideoWait(): number {
    const now = this.getTime();
    return this.router.isOriginMissing(now) ? 0 : (this.router.active?.measureVideoWait(now) ?? 0);
  }

  /** Reports whether viewers get no video until the encoder makes a keyframe. */
  needsKeyframe(): boolean {
    return (
      this.backlog.queues.some((queue) => queue.awaitsKeyframe) || (this.router.active?.state.sender?.needsKeyframe() ?? false)
    );
  }

  getStats(): PublisherStats {
    const { backlog, router } = this;
    const sumTracks = (key: "end" | "savedCount" | "discardedCount") =>
      backlog.queues.reduce((sum, queue) => sum + queue[key], 0);
    return {
      originUrl: router.isOriginMissing(this.getTime()) ? undefined : router.active?.url,
      connectionError: router.connectionError,
      roundTripMs: router.active?.state.roundTrip ?? 0,
      targetBitrate: router.targetBitrate,
      backlogBytes: backlog.byteCount,
      saveDelayMs: Math.max(backlog.measureAudioDelay(), backlog.measureVideoDelay()),
      isReplaced: router.replacement !== undefined,
      writtenFrames: sumTracks("end"),
      savedFrames: sumTracks("savedCount"),
      discardedFrames: sumTracks("discardedCount"),
    };
  }

  /** Closes every connection, as after a change of network. The session continues on new ones and loses no frame. */
  reconnect(): void {
    this.router.reconnect();
  }

  /** Waits until every written frame is acknowledged, and stops. Without endShow, viewers hold for the reconnect window. */
  async finish(endShow: boolean): Promise<void> {
    this.finishRequest ??= { endShow };
    if (this.finishRequest.endShow) this.router.requestStart();
    this.isFinishEchoed ||= !endShow && this.backlog.byteCount === 0;
    this.scheduleSend();
    const error = await this.done;
    if (error) throw error;
  }

  /** Disconnects at once and abandons unacknowledged frames. */
  close(error = new PublishError("closed", "the publisher is closed")): void {
    this.stop(error);
  }

  private getTime(): number {
    return performance.now() - this.startTime;
  }

  private advance(): void {
    const now = this.getTime();
    this.router.maintain(now);
    this.report([...this.backlog.discardUndecodable(), ...this.backlog.enforceLimits(now)]);
    this.scheduleSend();
  }

  /** Sends once the caller has written all frames of this instant, or handled all messages of one read. */
  private scheduleSend(): void {
    if (this.isSendScheduled) return;
    this.isSendScheduled = true;
    queueMicrotask(() => {
      this.isSendScheduled = false;
      this.router.active?.sendMedia(this.getTime(), this.finishRequest);
      const { replacement } = this.router;
      if ((this.isFinishEchoed || replacement) && this.backlog.byteCount === 0) this.stop(replacement);
    });
  }

  /** A callback runs by itself, so it may call any method, and its exception disturbs nothing. */
  private report(acknowledgements: Acknowledgement[]): void {
    for (const acknowledgement of acknowledgements) queueMicrotask(() => this.options.onAcknowledgement?.(acknowledgement));
  }

  private stop(error: PublishError | undefined): void {
    this.isStopped = true;
    clearInterval(this.timer);
    this.router.close();
    this.resolveDone(error);
  }
}
