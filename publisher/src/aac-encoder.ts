// FFmpeg's AAC encoder as WebAssembly in a worker. Every browser uses it: some have
// no AAC encoder, and WebCodecs does not report the priming of those that have one.
import { registerAacEncoder } from "@mediabunny/aac-encoder";
import { AdtsOutputFormat, AudioSample, AudioSampleSource, NullTarget, Output, Quality } from "mediabunny";

export interface AacEncoderOptions {
  sampleRate: number;
  bitrate: number;
  /** Takes a raw frame that decodes to the input from firstSample on. The priming frame has a negative one. */
  onFrame(firstSample: number, data: Uint8Array, config: Uint8Array | undefined): void;
}

export interface AacEncoder {
  /** Takes the next mono samples. Calls may overlap. */
  encode(samples: Float32Array): Promise<void>;
  /** Emits the remaining frames and releases the worker. */
  flush(): Promise<void>;
  close(): Promise<void>;
}

export async function openAacEncoder({ sampleRate, bitrate, onFrame }: AacEncoderOptions): Promise<AacEncoder> {
  registerAacEncoder();
  const source = new AudioSampleSource({
    codec: "aac",
    quality: new Quality({ bitrate }),
    onEncodedPacket: ({ timestamp, data }, metadata) =>
      onFrame(Math.round(timestamp * sampleRate), data, metadata?.decoderConfig?.description as Uint8Array | undefined),
  });
  // The library's encoder runs only as the source of an output. This one keeps nothing.
  const output = new Output({ format: new AdtsOutputFormat(), target: new NullTarget() });
  output.addAudioTrack(source);
  await output.start();
  let [sampleCount, queue] = [0, Promise.resolve()];
  return {
    encode: (data) => {
      const sample = new AudioSample({
        data,
        format: "f32",
        numberOfChannels: 1,
        sampleRate,
        timestamp: sampleCount / sampleRate,
      });
      sampleCount += data.length;
      queue = queue.then(() => source.add(sample)).finally(() => sample.close());
      return queue;
    },
    flush: () => queue.then(() => output.finalize()),
    close: () => output.cancel(),
  };
}
