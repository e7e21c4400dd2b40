import type { FrameHandler } from "./audio-pipeline";
import { isTurned, readPictures, redrawPicture } from "./camera";
import { EncoderControl, FRAME_RATE, type Size, type UplinkState } from "./encoder-control";
import { describeError } from "./errors";
import { DeviceClock, type MediaClock } from "./media-clock";
import { VIDEO_TRACK } from "./protocol";

/** Beyond this many pictures in the encoder, the device is too slow and pictures are skipped. */
const MAX_ENCODE_QUEUE_SIZE = 2;
/** Separates decode times, in µs. */
const MIN_PICTURE_INTERVAL = 1000;

/** Constrained Baseline at level 3.1 has no reordering, and every viewer decodes it. */
export function buildEncoderConfig(size: Size, bitrate: number): VideoEncoderConfig {
  return { codec: "avc1.42e01f", ...size, bitrate, framerate: FRAME_RATE, latencyMode: "realtime", avc: { format: "avc" } };
}

function copyBytes(source: AllowSharedBufferSource): Uint8Array {
  return (
    ArrayBuffer.isView(source) ? new Uint8Array(source.buffer, source.byteOffset, source.byteLength) : new Uint8Array(source)
  ).slice();
}

/** Encodes a camera as H.264, at the bitrate that the uplink allows. */
export class VideoPipeline {
  /** The size of the latest picture. */
  size: Size | undefined;
  /** Why the camera's pictures cannot be encoded, or empty. The next track is tried again. */
  error = "";
  readonly control: EncoderControl;
  private encoder: VideoEncoder | undefined;
  private configuredBitrate = 0;
  private reading = new AbortController();
  private lastDecodeTime = -Infinity;
  private readonly canvas = new OffscreenCanvas(0, 0);
  /** True once an encoder has refused the camera's own pixel format. */
  private redrawsPictures = false;

  constructor(
    maxBitrate: number,
    private readonly clock: MediaClock,
    private readonly getUplinkState: () => UplinkState,
    private readonly onFrame: FrameHandler,
  ) {
    this.control = new EncoderControl(maxBitrate);
  }

  setTrack(track: MediaStreamTrack | undefined): void {
    this.reading.abort();
    [this.reading, this.redrawsPictures, this.error] = [new AbortController(), false, ""];
    if (!track) return;
    const [cameraClock, { signal }] = [new DeviceClock(), this.reading];
    readPictures(track, signal, (picture) => {
      try {
        if (!signal.aborted) this.encodePicture(picture, cameraClock.toLocalTime(picture.timestamp / 1000, performance.now()));
      } catch (error) {
        this.handleFailure(error);
      } finally {
        picture.close();
      }
    }).catch((error: unknown) => {
      this.error = describeError(error);
    });
  }

  /** Stops the capture and emits the remaining frames. */
  async flush(): Promise<void> {
    this.reading.abort();
    if (this.encoder?.state === "configured") await this.encoder.flush();
  }

  close(): void {
    this.reading.abort();
    this.closeEncoder();
  }

  private encodePicture(picture: VideoFrame, captureTime: number): void {
    if (this.encoder?.state === "configured" && this.encoder.encodeQueueSize > MAX_ENCODE_QUEUE_SIZE) return;
    const cameraSize = { width: picture.displayWidth, height: picture.displayHeight };
    const plan = this.control.planPicture(captureTime, cameraSize, this.getUplinkState());
    if (!plan) return;
    const { size, bitrate } = plan;
    if (size.width !== this.size?.width || size.height !== this.size.height) this.closeEncoder();
    const encoder = this.encoder?.state === "configured" ? this.encoder : this.openEncoder();
    const isRestart = encoder !== this.encoder;
    if (isRestart || bitrate !== this.configuredBitrate) encoder.configure(buildEncoderConfig(size, bitrate));
    [this.encoder, this.size, this.configuredBitrate] = [encoder, size, bitrate];
    this.lastDecodeTime = Math.max(
      Math.round(1000 * this.clock.toMediaTime(captureTime)),
      this.lastDecodeTime + MIN_PICTURE_INTERVAL,
    );
    const init = { timestamp: this.lastDecodeTime, duration: Math.round(1e6 / FRAME_RATE) };
    const stamped =
      this.redrawsPictures || isTurned(picture) ? redrawPicture(picture, this.canvas, size, init) : new VideoFrame(picture, init);
    encoder.encode(stamped, { keyFrame: plan.isKeyframe || isRestart });
    stamped.close();
  }

  private closeEncoder(): void {
    if (this.encoder?.state === "configured") this.encoder.close();
  }

  /** The show continues with its audio, and the next picture gets a new encoder. */
  private handleFailure(error: unknown): void {
    this.closeEncoder();
    if (this.redrawsPictures) this.error = describeError(error);
    this.redrawsPictures = true;
  }

  private openEncoder(): VideoEncoder {
    let firstConfig: string | undefined;
    return new VideoEncoder({
      output: (chunk, metadata) => {
        const [data, description] = [new Uint8Array(chunk.byteLength), metadata?.decoderConfig?.description];
        const config = description && copyBytes(description);
        firstConfig ??= config?.join();
        // Each format gets a new encoder. Chromium's would list the earlier SPS first, by which the track is described.
        if (config && config.join() !== firstConfig) return this.closeEncoder();
        // An encoder that is over its bitrate may emit an empty chunk for a skipped picture.
        if (data.length === 0) return;
        chunk.copyTo(data);
        this.error = "";
        this.control.addOutput(data.length);
        const times = { decodeTime: chunk.timestamp, captureTime: this.clock.toLocalTime(chunk.timestamp / 1000) };
        this.onFrame(
          { track: VIDEO_TRACK, keyframe: chunk.type === "key", ...times, data },
          description && copyBytes(description),
        );
      },
      error: (error) => {
        // A browser reclaims the idle encoder of a hidden page, which is no failure.
        if (error.name !== "QuotaExceededError") this.handleFailure(error);
      },
    });
  }
}
