// A replay fills a pause with blank pictures, after which the host's can depend on those from before it. A decoder that starts there lacks them.
import { encodeFiller, encodeFragment, isKeyframe, readSamples } from "../src/fmp4.js";
import { isNonReferencePicture } from "../src/h264.js";
import type { Bytes } from "../src/protocol.js";

/** Replaces the pictures from a blank one until the host's next keyframe by a slate. */
export class PauseConverter {
  /** True if the last fragment has ended before that keyframe. */
  isInPause = false;

  /** Returns undefined if fragment has none of those pictures. */
  convertFragment(fragment: Bytes): Bytes | undefined {
    const [slate] = readSamples(encodeFiller(0, 1)).samples;
    const { start, samples } = readSamples(fragment);
    const converted = samples.map((sample) => {
      if (isKeyframe(sample)) this.isInPause = isNonReferencePicture(sample.data);
      return this.isInPause && slate ? { ...slate, duration: sample.duration } : sample;
    });
    return converted.some((sample, index) => sample !== samples[index]) ? encodeFragment(start, converted) : undefined;
  }
}
