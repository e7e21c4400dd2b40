// A media element, a MediaSource and timers in virtual time. Times are in ms unless the DOM uses s.
import type { TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";

const STEP_DURATION = 25;

function createRanges(start: number, end: number): TimeRanges {
  return { length: 1, start: () => start, end: () => end };
}

class MockSourceBuffer extends EventTarget {
  readonly appended: Uint8Array[] = [];
  removedEnd = 0;
  buffered = createRanges(0, Infinity);

  /** Removes the media from start on, as a ManagedMediaSource may. */
  evictFrom(start: number): void {
    this.buffered = createRanges(0, start);
    this.dispatchEvent(Object.assign(new Event("bufferedchange"), { removedRanges: createRanges(start, Infinity) }));
  }

  appendBuffer(data: Uint8Array): void {
    this.appended.push(data);
    this.dispatchEvent(new Event("updateend"));
  }

  remove(_start: number, end: number): void {
    this.removedEnd = end;
    this.dispatchEvent(new Event("updateend"));
  }

  changeType(): void {}
}

class MockMediaSource extends EventTarget {
  static isTypeSupported = () => true;
  readyState = "closed";
  seekableEnd = 0;
  readonly audio = new MockSourceBuffer();
  readonly video = new MockSourceBuffer();

  addSourceBuffer(type: string): MockSourceBuffer {
    return type.startsWith("audio") ? this.audio : this.video;
  }

  setLiveSeekableRange(_start: number, end: number): void {
    this.seekableEnd = end;
  }
}

/** An element that plays whenever readyState allows it. */
export class MockElement extends EventTarget {
  readonly HAVE_METADATA = 1;
  readonly HAVE_FUTURE_DATA = 3;
  readyState = 4;
  playbackRate = 1;
  paused = true;
  source = new MockMediaSource();
  /** Keeps the source closed, as in a background tab. */
  isHidden = false;
  /** The end of the range in which all tracks are buffered. */
  bufferedEnd = Infinity;
  #currentTime = 0;

  get currentTime(): number {
    return this.#currentTime;
  }

  set currentTime(time: number) {
    this.#currentTime = Math.min(time, Math.max(this.bufferedEnd, this.source.seekableEnd));
  }

  async play(): Promise<void> {
    this.paused = false;
  }

  load(): void {
    this.paused = true;
  }

  removeAttribute(): void {}

  advanceTime(duration: number): void {
    if (this.source.readyState === "closed" && !this.isHidden) {
      this.source.readyState = "open";
      this.source.dispatchEvent(new Event("sourceopen"));
    }
    if (!this.paused && this.readyState >= this.HAVE_FUTURE_DATA) this.#currentTime += (this.playbackRate * duration) / 1000;
  }
}

/** Replaces the browser's interfaces for the test of context. Virtual time starts at 10 s. */
export function installBrowser(context: TestContext) {
  const element = new MockElement();
  let now = 10_000;
  Object.assign(globalThis, { MediaSource: MockMediaSource });
  context.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  // mock.method would record a stack trace for each call.
  performance.now = () => now;
  context.after(() => Reflect.deleteProperty(performance, "now"));
  context.mock.method(URL, "createObjectURL", (source: MockMediaSource) => {
    element.source = source;
    return "blob:mock";
  });
  const advanceTime = async (duration: number) => {
    for (const end = now + duration; now < end; await setImmediate()) {
      now += STEP_DURATION;
      element.advanceTime(STEP_DURATION);
      context.mock.timers.tick(STEP_DURATION);
    }
  };
  return { element: element as MockElement & HTMLMediaElement, advanceTime };
}
