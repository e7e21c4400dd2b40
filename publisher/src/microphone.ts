// Reads an audio track as mono blocks of BLOCK_SAMPLES at SAMPLE_RATE.
import { BLOCK_DURATION, BLOCK_SAMPLES, DeviceClock, SAMPLE_RATE, WINDOW_BLOCK_COUNT } from "./media-clock";
import { canProcessTracks, processTrack } from "./track-processor";

/** Two seconds of Chromium's buffers, which wait while the page is busy. */
const MAX_BUFFER_COUNT = 200;

/** Takes a block whose last sample reached the page at endTime, on the clock of performance.now(). */
export type BlockHandler = (samples: Float32Array, endTime: number) => void;

/** Resamples by cubic interpolation, which is exact at SAMPLE_RATE. */
export class BlockAssembler {
  private block = new Float32Array(BLOCK_SAMPLES);
  private length = 0;
  /** The last input samples, and the position of the next output sample from the first of them. */
  private history = new Float32Array(3);
  private position = 3;

  constructor(private readonly onBlock: BlockHandler) {}

  addSamples(samples: Float32Array, sampleRate: number, endTime: number): void {
    const input = new Float32Array(this.history.length + samples.length);
    input.set(this.history);
    input.set(samples, this.history.length);
    for (; this.position < input.length - 2; this.position += sampleRate / SAMPLE_RATE) {
      const [index, t] = [Math.floor(this.position), this.position % 1];
      const [a, b, c, d] = [input[index - 1] ?? 0, input[index] ?? 0, input[index + 1] ?? 0, input[index + 2] ?? 0];
      this.block[this.length++] = b + (t / 2) * (c - a + t * (2 * a - 5 * b + 4 * c - d + t * (3 * (b - c) + d - a)));
      if (this.length === BLOCK_SAMPLES) {
        this.onBlock(this.block, endTime - (1000 * (input.length - 1 - this.position)) / sampleRate);
        [this.block, this.length] = [new Float32Array(BLOCK_SAMPLES), 0];
      }
    }
    this.position -= samples.length;
    this.history = input.slice(samples.length);
  }
}

/** Calls onBlock for each block of track until signal aborts. */
export function readBlocks(track: MediaStreamTrack, signal: AbortSignal, onBlock: BlockHandler): Promise<void> {
  if (!canProcessTracks()) return readFromWorklet(track, signal, onBlock);
  const [assembler, clock] = [new BlockAssembler(onBlock), new DeviceClock()];
  return processTrack(track, MAX_BUFFER_COUNT, signal, (audio: AudioData) => {
    const { numberOfFrames, numberOfChannels, sampleRate, timestamp } = audio;
    const [mono, plane] = [new Float32Array(numberOfFrames), new Float32Array(numberOfFrames)];
    for (let planeIndex = 0; planeIndex < numberOfChannels; planeIndex++) {
      audio.copyTo(plane, { planeIndex, format: "f32-planar" });
      mono.set(mono.map((sample, index) => sample + (plane[index] ?? 0) / numberOfChannels));
    }
    audio.close();
    assembler.addSamples(
      mono,
      sampleRate,
      clock.toLocalTime(timestamp / 1000 + (1000 * numberOfFrames) / sampleRate, performance.now()),
    );
  });
}

/** Posts each block of its input. A worklet has Date but no performance. */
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

/** The lost time in ms that is worth a dropout. The phase of a device's callbacks varies by up to BLOCK_DURATION. */
const MAX_LOST_TIME = 30;

/** Measures the time in which an audio context has not rendered, and which it has not caught up. */
export class StallDetector {
  private blockCount = 0;
  /** The least local time of sample 0: in the current window, and in the windows since the latest stall. */
  private windowStart = Infinity;
  private earliestStart = Infinity;

  /** Reports whether the context has lost over MAX_LOST_TIME since the last such report. */
  addBlock(endTime: number): boolean {
    this.windowStart = Math.min(this.windowStart, endTime - ++this.blockCount * BLOCK_DURATION);
    if (this.blockCount % WINDOW_BLOCK_COUNT !== 0) return false;
    const hasStalled = this.windowStart - this.earliestStart > MAX_LOST_TIME;
    this.earliestStart = hasStalled ? this.windowStart : Math.min(this.earliestStart, this.windowStart);
    this.windowStart = Infinity;
    return hasStalled;
  }
}

/**
 * The buffer between the track and the context has no timestamps, so its delay is an error of the capture times.
 * It grows by the time that the context loses and never drains, so a new source node replaces it after a stall.
 */
async function readFromWorklet(track: MediaStreamTrack, signal: AbortSignal, onBlock: BlockHandler): Promise<void> {
  const context = new AudioContext({ sampleRate: SAMPLE_RATE, latencyHint: "interactive" });
  signal.addEventListener("abort", () => void context.close());
  // A phone call suspends the context. A failure is retried at the next change of state.
  const resumeContext = () => void context.resume().catch(() => {});
  context.onstatechange = resumeContext;
  const workletUrl = URL.createObjectURL(new Blob([WORKLET_SOURCE], { type: "text/javascript" }));
  await context.audioWorklet.addModule(workletUrl).finally(() => URL.revokeObjectURL(workletUrl));
  if (signal.aborted) return;
  const worklet = new AudioWorkletNode(context, "blocks", { channelCount: 1, channelCountMode: "explicit" });
  const connectSource = () => {
    const connected = context.createMediaStreamSource(new MediaStream([track]));
    connected.connect(worklet);
    return connected;
  };
  const stalls = new StallDetector();
  let source = connectSource();
  worklet.port.onmessage = ({ data }: MessageEvent<{ samples: Float32Array; postedAt: number }>) => {
    const endTime = performance.now() - Math.max(Date.now() - data.postedAt, 0);
    onBlock(data.samples, endTime);
    if (stalls.addBlock(endTime) && !signal.aborted) {
      source.disconnect();
      source = connectSource();
    }
  };
  // The worklet's output is silent. Only a node that reaches the destination is sure to run.
  worklet.connect(context.destination);
  resumeContext();
}
