import type { AacEncoder } from "./aac-encoder.js";
import type { EncodedFrame } from "./frame-publisher";
import { BLOCK_SAMPLES, type MediaClock, SAMPLE_RATE } from "./media-clock";
import { readBlocks } from "./microphone";
import { AUDIO_TRACK } from "./protocol";

export const AUDIO_BITRATE = 64_000;
/** The longest gap, in blocks, that is encoded as silence. A longer one stays a gap, which the origin fills. */
const MAX_FILLED_BLOCK_COUNT = 48;

/** Takes a frame, and with it the track's configuration if that may have changed. */
export type FrameHandler = (frame: EncodedFrame, config: Uint8Array | undefined) => void;

/** Starts to load the AAC encoder, so that a later start does not wait for it. */
export function loadAacEncoder(): Promise<typeof import("./aac-encoder.js")> {
  return import("./aac-encoder.js");
}

/** Encodes a microphone as mono AAC. */
export class AudioPipeline {
  private encoder: AacEncoder | undefined;
  private reading = new AbortController();
  private encodedCount = 0;
  /** The position on the media clock of each block in the encoder, by the count of the blocks before it. */
  private readonly positions = new Map<number, number>();
  private nextPosition: number | undefined;

  constructor(
    private readonly clock: MediaClock,
    private readonly onFrame: FrameHandler,
    private readonly onError: (error: unknown) => void,
  ) {}

  async start(): Promise<void> {
    const { openAacEncoder } = await loadAacEncoder();
    let config: Uint8Array | undefined;
    this.encoder = await openAacEncoder({
      sampleRate: SAMPLE_RATE,
      bitrate: AUDIO_BITRATE,
      onFrame: (firstSample, data, newConfig) => {
        config = newConfig ?? config;
        this.emitFrame(firstSample / BLOCK_SAMPLES, data, config);
      },
    });
    // The first block starts the worker, which would delay those behind it. It has no position, like the priming.
    await this.encodeBlock(new Float32Array(BLOCK_SAMPLES), undefined);
  }

  setTrack(track: MediaStreamTrack | undefined): void {
    this.reading.abort();
    if (!track) return;
    this.reading = new AbortController();
    const { signal } = this.reading;
    const inputLatency = 1000 * ((track.getSettings() as { latency?: number }).latency ?? 0);
    readBlocks(track, signal, (samples, endTime) => {
      if (!signal.aborted) this.addBlock(samples, endTime - inputLatency);
    }).catch((error: unknown) => {
      if (!signal.aborted) this.onError(error);
    });
  }

  /** Stops the capture and emits the remaining frames. */
  async flush(): Promise<void> {
    await this.stopCapture()?.flush();
  }

  close(): void {
    this.stopCapture()?.close().catch(this.onError);
  }

  /** Returns the encoder, the first time. */
  private stopCapture(): AacEncoder | undefined {
    const { encoder } = this;
    this.reading.abort();
    this.encoder = undefined;
    return encoder;
  }

  private addBlock(samples: Float32Array, endTime: number): void {
    const position = this.clock.placeBlock(endTime);
    if (position === undefined) return;
    const gapStart = this.nextPosition ?? position;
    for (let filled = gapStart; filled < position && position - gapStart <= MAX_FILLED_BLOCK_COUNT; filled++) {
      this.encodeBlock(new Float32Array(BLOCK_SAMPLES), filled).catch(this.onError);
    }
    this.nextPosition = position + 1;
    this.encodeBlock(samples, position).catch(this.onError);
  }

  private async encodeBlock(samples: Float32Array, position: number | undefined): Promise<void> {
    if (!this.encoder) return;
    if (position !== undefined) this.positions.set(this.encodedCount, position);
    this.encodedCount++;
    await this.encoder.encode(samples);
  }

  private emitFrame(blockIndex: number, data: Uint8Array, config: Uint8Array | undefined): void {
    const position = this.positions.get(blockIndex);
    if (position === undefined) return;
    this.positions.delete(blockIndex);
    const decodeTime = Math.round((position * BLOCK_SAMPLES * 1e6) / SAMPLE_RATE);
    this.onFrame(
      { track: AUDIO_TRACK, keyframe: true, decodeTime, captureTime: this.clock.toLocalTime(decodeTime / 1000), data },
      config,
    );
  }
}
