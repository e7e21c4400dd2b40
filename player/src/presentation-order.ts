// Keeps each GOP in a SourceBuffer after the frames that precede it. Times are in ticks.
import { encodeFragment, isKeyframe, readSamples } from "./fmp4.js";
import type { Bytes } from "./protocol.js";

/**
 * With B-frames, video that is cut off ends with frames that are presented later than its successor starts. That
 * successor would remove them, and Chromium, whose decoder has read them, would then skip to the keyframe after them.
 */
export class PresentationOrder {
  /** The highest presentation time of all frames, and of those before the last keyframe. */
  #highestTime = -Infinity;
  #previousGopTime = -Infinity;

  /** Takes the fragments in order. Moves each frame that is too early to just after the previous GOP, where it is not shown. */
  delayEarlyFrames(fragment: Bytes): Bytes {
    const { start, samples } = readSamples(fragment);
    const startsGop = isKeyframe(samples[0]);
    if (startsGop) this.#previousGopTime = this.#highestTime;
    let decodeTime = start;
    const delayed = samples.map((sample, index) => {
      const offset = Math.max(sample.offset, this.#previousGopTime + (startsGop && index === 0 ? 1 : 2) - decodeTime);
      this.#highestTime = Math.max(this.#highestTime, decodeTime + offset);
      decodeTime += sample.duration;
      return offset === sample.offset ? sample : { ...sample, offset };
    });
    return delayed.every((sample, index) => sample === samples[index]) ? fragment : encodeFragment(start, delayed);
  }
}
