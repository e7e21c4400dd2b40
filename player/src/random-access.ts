// Makes video decodable from a keyframe whose predecessors the decoder has not seen.
import { encodeFragment, readSamples } from "./fmp4.js";
import { MarkingFilter } from "./h264.js";
import type { Bytes } from "./protocol.js";

/**
 * In an open GOP, the frames that are shown before the keyframe depend on the previous
 * GOP, and later frames unmark its pictures. This removes both from the parts of one GOP.
 */
export class RandomAccess {
  readonly #filter = new MarkingFilter();
  /** In ticks: the keyframe's presentation time, and the end of the last returned fragment. */
  #keyframeTime: number | undefined;
  #decodeEnd: number | undefined;

  /** Takes the parts in order, from the keyframe's on. Returns undefined if no frame of part is left. */
  convertPart(part: Bytes): Bytes | undefined {
    const { start, samples } = readSamples(part);
    let end = start;
    const frames = samples.map((sample) => {
      end += sample.duration;
      return { ...sample, decodeTime: end - sample.duration, presentationTime: end - sample.duration + sample.offset };
    });
    this.#keyframeTime ??= frames[0]?.presentationTime;
    const kept = frames
      .filter(({ presentationTime }) => presentationTime >= (this.#keyframeTime ?? 0))
      .map((frame) => ({ ...frame, data: this.#filter.filterSample(frame.data) }));
    const [first, second] = kept;
    if (!first) return undefined;
    // A gap in the decode times would make a SourceBuffer wait for the next keyframe.
    first.decodeTime = this.#decodeEnd ?? (second?.decodeTime ?? end) - first.duration;
    this.#decodeEnd = end;
    if (first.decodeTime === start && samples.every(({ data }, index) => data === kept[index]?.data)) return part;
    return encodeFragment(
      first.decodeTime,
      kept.map((frame, index) => ({
        ...frame,
        duration: (kept[index + 1]?.decodeTime ?? end) - frame.decodeTime,
        offset: frame.presentationTime - frame.decodeTime,
      })),
    );
  }
}
