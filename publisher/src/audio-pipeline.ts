import type { AacEncoder } from "./aac-encoder.js";
import type { EncodedFrame } from "./frame-publisher";
import { BLOCK_SAMPLES, type MediaClock, SAMPLE_RATE } from "./media-clock";
import { AUDIO_TRACK } from "./protocol";

export const AUDIO_BITRATE = 64_000;
/** The longest gap, in blocks, that is encoded as silence. A longer one stays a gap, which the origin fills. */
const MAX_FILLED_BLOCK_COUNT = 24;

/** Posts each block of its input, which is silence without a microphone. A worklet has Date but no performance. */
const WORKLET_SOURCE = `registerProcessor("blocks", class extends AudioWorkletProcessor {
  samples = new Float32Array(${BLOCK_SAMPLES});
  length = 0;
  process([[input]], [[output]]) {
    if (input) this.samples.set(input, this.length);
    this.length += output.length;
    if (this.length === ${BLOCK_SAMPLES}) {
      this.port.postMessage({ samples: this.samples, postedAt: Date.now() }, [this.samples.buffer]);
      this.samples = new Float32Array(${BLOCK_SAMPLES});
      this.length = 0;
    }
    return true;
  }
})`;

/** Takes a frame, and with it the track's configuration if that may have changed. */
export type FrameHandler = (frame: EncodedFrame, config: Uint8Array | undefined) => void;

/** Starts to load the AAC encoder, so that a later start does not wait for it. */
export function loadAacEncoder(): Promise<typeof import("./aac-encoder.js")> {
  return import("./aac-encoder.js");
}

/** Encodes a microphone as mono AAC. Its frames continue while there is no microphone, and in a hidden page. */
export class AudioPipeline {
  private readonly context = new AudioContext({ sampleRate: SAMPLE_RATE, latencyHint: "interactive" });
  private worklet: AudioWorkletNode | undefined;
  private source: MediaStreamAudioSourceNode | undefined;
  private encoder: AacEncoder | undefined;
  /** The time from the microphone to the worklet that the browser reports, in ms. */
  private inputLatency = 0;
  private encodedCount = 0;
  /** The position on the media clock of each block in the encoder, by the count of the blocks before it. */
  private readonly positions = new Map<number, number>();
  private nextPosition: number | undefined;

  constructor(
    private readonly clock: MediaClock,
    private readonly onFrame: FrameHandler,
    private readonly onError: (error: unknown) => void,
  ) {
    // A phone call suspends the context.
    this.context.onstatechange = () => this.resume();
  }

  async start(): Promise<void> {
    const workletUrl = URL.createObjectURL(new Blob([WORKLET_SOURCE], { type: "text/javascript" }));
    const [{ openAacEncoder }] = await Promise.all([loadAacEncoder(), this.context.audioWorklet.addModule(workletUrl)]);
    URL.revokeObjectURL(workletUrl);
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
    this.worklet = new AudioWorkletNode(this.context, "blocks", { channelCount: 1, channelCountMode: "explicit" });
    this.worklet.port.onmessage = ({ data }: MessageEvent<{ samples: Float32Array; postedAt: number }>) =>
      this.addBlock(data.samples, performance.now() - Math.max(Date.now() - data.postedAt, 0) - this.inputLatency);
    // Its output is silent. Only a node that reaches the destination is sure to run.
    this.worklet.connect(this.context.destination);
    this.source?.connect(this.worklet);
    this.resume();
  }

  setTrack(track: MediaStreamTrack | undefined): void {
    this.source?.disconnect();
    this.source = track && this.context.createMediaStreamSource(new MediaStream([track]));
    this.inputLatency = 1000 * ((track?.getSettings() as { latency?: number } | undefined)?.latency ?? 0);
    if (this.worklet) this.source?.connect(this.worklet);
  }

  /** Stops the capture and emits the remaining frames. */
  async flush(): Promise<void> {
    const { encoder } = this;
    this.encoder = undefined;
    await encoder?.flush();
  }

  close(): void {
    this.encoder?.close().catch(this.onError);
    this.encoder = undefined;
    this.context.onstatechange = null;
    if (this.context.state !== "closed") this.context.close().catch(this.onError);
  }

  private resume(): void {
    if (this.context.state !== "running") this.context.resume().catch(() => {}); // It is tried again at the next change of state.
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
