import type { Init } from "./fmp4.js";
import type { Bytes } from "./protocol.js";

/** One SourceBuffer with a queue, since it accepts one operation at a time. */
export class TrackBuffer {
  readonly #buffer: SourceBuffer;
  readonly #operations: (() => void)[] = [];
  #codec: string;
  #init: Bytes | undefined;
  /** The end of the media that has left a ManagedSourceBuffer since the last takeRemovedEnd, in ms. */
  #removedEnd = -Infinity;

  constructor(
    source: MediaSource,
    readonly kind: "audio" | "video",
    codec: string,
    readonly onError: (error: unknown) => void,
  ) {
    this.#codec = codec;
    this.#buffer = source.addSourceBuffer(this.#formatType());
    this.#buffer.addEventListener("updateend", () => this.#runOperations());
    this.#buffer.addEventListener("bufferedchange", (event) => {
      const { removedRanges } = event as Event & { removedRanges: TimeRanges };
      if (removedRanges.length > 0)
        this.#removedEnd = Math.max(this.#removedEnd, 1000 * removedRanges.end(removedRanges.length - 1));
    });
  }

  /** Returns the end of what the browser or the caller has removed since the last call. It waits until no operation is left. */
  takeRemovedEnd(): number {
    if (this.#buffer.updating || this.#operations.length > 0) return -Infinity;
    const end = this.#removedEnd;
    this.#removedEnd = -Infinity;
    return end;
  }

  /** Reports whether the middle of a range, in ms on the timeline, is buffered. Its ends depend on the order of the frames. */
  hasRange({ start, end }: { start: number; end: number }): boolean {
    const [{ buffered }, middle] = [this.#buffer, (start + end) / 2000];
    return Array.from({ length: buffered.length }).some(
      (_, index) => buffered.start(index) <= middle && middle < buffered.end(index),
    );
  }

  /** Calls callback after the queued operations. */
  runAfterOperations(callback: () => void): void {
    this.#operations.push(callback);
    this.#runOperations();
  }

  /** Appends a fragment, after init if that differs from the previous fragment's. */
  append(init: Init, fragment: Bytes): void {
    const previous = this.#init;
    if (
      previous !== init.data &&
      (previous?.length !== init.data.length || previous.some((byte, index) => byte !== init.data[index]))
    ) {
      this.#operations.push(() => {
        if (init.codec !== this.#codec) {
          this.#codec = init.codec;
          this.#buffer.changeType(this.#formatType());
        }
        this.#buffer.appendBuffer(init.data);
      });
    }
    this.#init = init.data;
    this.#operations.push(() => this.#buffer.appendBuffer(fragment));
    this.#runOperations();
  }

  /** Removes the media before end, in ms on the timeline. */
  removeBefore(end: number): void {
    this.#operations.push(() => this.#buffer.remove(0, end / 1000));
    this.#runOperations();
  }

  /** Drops the queued operations. */
  close(): void {
    this.#operations.length = 0;
  }

  #formatType(): string {
    return `${this.kind}/mp4; codecs="${this.#codec}"`;
  }

  #runOperations(): void {
    try {
      while (!this.#buffer.updating && this.#operations.length > 0) this.#operations.shift()?.();
    } catch (error) {
      this.close();
      this.onError(error);
    }
  }
}
