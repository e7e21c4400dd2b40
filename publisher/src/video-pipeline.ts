import type { FrameHandler } from "./audio-pipeline";
import { makeUpright, readPictures } from "./camera";
import { EncoderControl, FRAME_RATE, fitSize, type Size, type UplinkState } from "./encoder-control";
import { CameraClock, type MediaClock } from "./media-clock";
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
  readonly control: EncoderControl;
  private encoder: VideoEncoder | undefined;
  private configuredBitrate = 0;
  private reading = new AbortController();
  private lastDecodeTime = -Infinity;

  constructor(
    maxBitrate: number,
    private readonly clock: MediaClock,
    private readonly getUplinkState: () => UplinkState,
    private readonly onFrame: FrameHandler,
    private readonly onError: (error: unknown) => void,
  ) {
    this.control = new EncoderControl(maxBitrate);
  }

  setTrack(track: MediaStreamTrack | undefined): void {
    this.reading.abort();
    if (!track) return;
    this.reading = new AbortController();
    const [cameraClock, { signal }] = [new CameraClock(), this.reading];
    readPictures(track, signal, (picture) => {
      try {
        if (!signal.aborted) this.encodePicture(picture, cameraClock.toLocalTime(picture.timestamp / 1000, performance.now()));
      } catch (error) {
        this.onError(error);
      } finally {
        picture.close();
      }
    }).catch(this.onError);
  }

  /** Stops the capture and emits the remaining frames. */
  async flush(): Promise<void> {
    this.reading.abort();
    if (this.encoder?.state === "configured") await this.encoder.flush();
  }

  close(): void {
    this.reading.abort();
    if (this.encoder?.state === "configured") this.encoder.close();
  }

  private encodePicture(picture: VideoFrame, captureTime: number): void {
    const size = fitSize({ width: picture.displayWidth, height: picture.displayHeight });
    if (!this.encoder || this.encoder.state === "closed") [this.encoder, this.size] = [this.openEncoder(), undefined];
    if (this.encoder.encodeQueueSize > MAX_ENCODE_QUEUE_SIZE) return;
    const isRestart = size.width !== this.size?.width || size.height !== this.size.height;
    const plan = this.control.planPicture(captureTime, this.getUplinkState(), isRestart);
    if (plan === "skip") return;
    if (isRestart || this.control.bitrate !== this.configuredBitrate) {
      [this.size, this.configuredBitrate] = [size, this.control.bitrate];
      this.encoder.configure(buildEncoderConfig(size, this.configuredBitrate));
    }
    this.lastDecodeTime = Math.max(
      Math.round(1000 * this.clock.toMediaTime(captureTime)),
      this.lastDecodeTime + MIN_PICTURE_INTERVAL,
    );
    const stamped = makeUpright(
      new VideoFrame(picture, { timestamp: this.lastDecodeTime, duration: Math.round(1e6 / FRAME_RATE) }),
    );
    this.encoder.encode(stamped, { keyFrame: plan === "key" });
    stamped.close();
  }

  /** A browser reclaims the encoder of a page in the background. Only one that fails at once in a visible page is an error. */
  private openEncoder(): VideoEncoder {
    let hasOutput = false;
    return new VideoEncoder({
      output: (chunk, metadata) => {
        hasOutput = true;
        const [data, description] = [new Uint8Array(chunk.byteLength), metadata?.decoderConfig?.description];
        // An encoder that is over its bitrate may emit an empty chunk for a skipped picture.
        if (data.length === 0) return;
        chunk.copyTo(data);
        const times = { decodeTime: chunk.timestamp, captureTime: this.clock.toLocalTime(chunk.timestamp / 1000) };
        this.onFrame(
          { track: VIDEO_TRACK, keyframe: chunk.type === "key", ...times, data },
          description && copyBytes(description),
        );
      },
      error: (error) => {
        if (!hasOutput && !document.hidden) this.onError(error);
      },
    });
  }
}
