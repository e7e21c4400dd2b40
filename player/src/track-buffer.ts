import type { Init } from "./fmp4.js";
import type { Bytes } from "./protocol.js";

/** One SourceBuffer with a queue, since it accepts one operation at a time. */
export class TrackBuffer {
  readonly #buffer: SourceBuffer;
  readonly #operations: (() => void)[] = [];
  #codec: string;
  #init: Bytes | undefined;

  constructor(
    source: MediaSource,
    readonly kind: "audio" | "video",
    codec: string,
    readonly onError: (error: unknown) => void,
  ) {
    this.#codec = codec;
    this.#buffer = source.addSourceBuffer(this.#formatType());
    this.#buffer.addEventListener("updateend", () => this.#runOperations());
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
      if (!this.#buffer.updating) this.#operations.shift()?.();
    } catch (error) {
      this.close();
      this.onError(error);
    }
  }
}
