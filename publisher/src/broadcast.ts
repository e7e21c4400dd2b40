import { AUDIO_BITRATE, AudioPipeline, loadAacEncoder } from "./audio-pipeline";
import type { Size, UplinkState } from "./encoder-control";
import { describeError, PublishError } from "./errors";
import { type EncodedFrame, FramePublisher, type PublisherOptions, type PublisherStats } from "./frame-publisher";
import { MediaClock } from "./media-clock";
import { AUDIO_TRACK, VIDEO_TRACK } from "./protocol";
import { buildEncoderConfig, VideoPipeline } from "./video-pipeline";

const DEFAULT_MAX_VIDEO_BITRATE = 2_000_000;
/** How long, in ms, the first frames of one track wait for the other track, so that the show starts with both. */
const MAX_START_WAIT = 1000;

export interface BroadcastOptions extends PublisherOptions {
  /** Its first video track and its first audio track are published. The caller stops them. */
  stream: MediaStream;
  /** The video bitrate on an uplink that allows it, 2,000,000 bit/s by default. */
  maxVideoBitrate?: number;
}

export interface BroadcastStats extends PublisherStats {
  /** The encoder's current setting and its upper limit, in bit/s. */
  videoBitrate: number;
  maxVideoBitrate: number;
  videoSize: Size | undefined;
  /** Why the camera's pictures cannot be encoded, or empty. The show continues with its audio. */
  videoError: string;
}

/** Rejects with the code "unsupported" unless this browser can broadcast. It also starts to load the audio encoder. */
export async function checkSupport(): Promise<void> {
  const createError = (cause: string) => new PublishError("unsupported", cause);
  if (!isSecureContext) throw createError("the page is not served over HTTPS");
  for (const name of ["VideoEncoder", "VideoFrame"]) {
    if (!(name in globalThis)) throw createError(`the browser has no WebCodecs (${name})`);
  }
  for (const name of ["AudioWorkletNode", "WebAssembly"]) {
    if (!(name in globalThis)) throw createError(`the browser has no ${name}`);
  }
  const { supported } = await VideoEncoder.isConfigSupported(
    buildEncoderConfig({ width: 1280, height: 720 }, DEFAULT_MAX_VIDEO_BITRATE),
  );
  if (!supported) throw createError("the browser has no H.264 encoder");
  loadAacEncoder().catch(() => {}); // Broadcast.start reports a failure.
}

/** Encodes a camera and a microphone, and publishes them. */
export class Broadcast {
  /** Resolves when the broadcast has stopped: with the cause, or with undefined once finish has succeeded. */
  readonly done: Promise<PublishError | undefined>;
  private readonly audio: AudioPipeline;
  private readonly video: VideoPipeline;
  private readonly configuredTracks = new Set<number>();
  /** The frames that wait for the other track's first one, or undefined after that. */
  private firstFrames: EncodedFrame[] | undefined = [];
  private isStopping = false;
  private audioTrack: MediaStreamTrack | undefined;
  private videoTrack: MediaStreamTrack | undefined;

  /** Goes live. Call it on a click, or while the page captures, or the browser starts no audio. */
  static async start(options: BroadcastOptions): Promise<Broadcast> {
    const { maxVideoBitrate = DEFAULT_MAX_VIDEO_BITRATE } = options;
    if (!(maxVideoBitrate >= 100_000 && maxVideoBitrate <= 14_000_000)) {
      throw new RangeError(`maxVideoBitrate ${maxVideoBitrate} must be 100000 to 14000000`);
    }
    await checkSupport();
    const publisher = await FramePublisher.open(options);
    let broadcast: Broadcast;
    try {
      broadcast = new Broadcast(publisher, maxVideoBitrate);
      await broadcast.audio.start();
      broadcast.setStream(options.stream);
    } catch (error) {
      publisher.close(new PublishError("encoder-failed", `start the audio encoder: ${describeError(error)}`));
      throw await publisher.done;
    }
    // A refusal may have closed the pipelines before the audio encoder existed.
    void publisher.done.then(() => broadcast.closePipelines());
    return broadcast;
  }

  private constructor(
    private readonly publisher: FramePublisher,
    private readonly maxVideoBitrate: number,
  ) {
    const clock = new MediaClock();
    const addFrame = this.addFrame.bind(this);
    this.audio = new AudioPipeline(clock, addFrame, (error) =>
      publisher.close(new PublishError("encoder-failed", `encode audio: ${describeError(error)}`)),
    );
    this.video = new VideoPipeline(maxVideoBitrate, clock, () => this.getUplinkState(), addFrame);
    this.done = publisher.done.finally(() => this.closePipelines());
  }

  /** Continues the show with the tracks of stream. Without one of them, viewers get silence or the slate. */
  setStream(stream: MediaStream): void {
    if (this.isStopping) return;
    const [[audioTrack], [videoTrack]] = [stream.getAudioTracks(), stream.getVideoTracks()];
    if (audioTrack !== this.audioTrack) this.audio.setTrack(audioTrack);
    if (videoTrack !== this.videoTrack) this.video.setTrack(videoTrack);
    [this.audioTrack, this.videoTrack] = [audioTrack, videoTrack];
  }

  getStats(): BroadcastStats {
    const { video, maxVideoBitrate } = this;
    return {
      ...this.publisher.getStats(),
      videoBitrate: video.control.bitrate,
      maxVideoBitrate,
      videoSize: video.size,
      videoError: video.error,
    };
  }

  /** Closes every connection, as after a change of network. The show continues on new ones and loses no frame. */
  reconnect(): void {
    this.publisher.reconnect();
  }

  /** Stops the capture, and waits until every frame is acknowledged. Without endShow, viewers hold for the reconnect window. */
  async finish(endShow = true): Promise<void> {
    this.isStopping = true;
    // After a failure of an encoder, the frames that it has emitted are still saved.
    await Promise.allSettled([this.audio.flush(), this.video.flush()]);
    this.releaseFirstFrames();
    await this.publisher.finish(endShow);
  }

  /** Disconnects at once and abandons unacknowledged frames. */
  close(): void {
    this.publisher.close();
  }

  private closePipelines(): void {
    this.isStopping = true;
    this.audio.close();
    this.video.close();
  }

  private getUplinkState(): UplinkState {
    const { publisher } = this;
    const targetBitrate = (publisher.getStats().targetBitrate || Infinity) - AUDIO_BITRATE;
    return { targetBitrate, videoWait: publisher.measureVideoWait(), needsKeyframe: publisher.needsKeyframe() };
  }

  private addFrame(frame: EncodedFrame, config: Uint8Array | undefined): void {
    if (config) {
      // Each frame keeps the configuration that is current when it is written.
      if (frame.track === VIDEO_TRACK && this.configuredTracks.has(VIDEO_TRACK)) this.releaseFirstFrames();
      this.publisher.configure(frame.track, config);
      this.configuredTracks.add(frame.track);
    }
    if (!this.firstFrames) {
      this.publisher.writeFrame(frame);
      return;
    }
    this.firstFrames.push(frame);
    const isComplete =
      (this.configuredTracks.has(AUDIO_TRACK) || !this.audioTrack) &&
      (this.configuredTracks.has(VIDEO_TRACK) || !this.videoTrack);
    if (isComplete || frame.captureTime - (this.firstFrames[0] ?? frame).captureTime > MAX_START_WAIT) this.releaseFirstFrames();
  }

  private releaseFirstFrames(): void {
    for (const frame of this.firstFrames ?? []) this.publisher.writeFrame(frame);
    this.firstFrames = undefined;
  }
}
