// Decides where video starts, and when a stream is abandoned. internal/playback/ladder/planner.go has
// the same rules and explains each; both pass internal/playback/ladder/testdata. Times are in parts.

/** The nominal duration of a part, in ms. */
export const PART_DURATION = 200;

const SPEED_MARGIN = 0.88;
const KEYFRAME_SIZE = 1.4;
const DRAIN_DURATION = 200;
const MAX_LATE_PARTS = 3;
const JOIN_WAIT = 1;
const MAX_JOIN_WAIT = 5;
const MAX_CATCH_UP_TIME = 7;
const MAX_SHORT_INTERVAL = 10;
const TIME_MARGIN = 0.5;

/** The relation of a new video stream to the video before it. A step has a predecessor that still delivers video. */
export type Transition = "same_track" | "step_up" | "step_down" | "restart";

/** A snapshot of a viewer. */
export interface ViewerPosition {
  keyframe: number;
  keyframeInterval: number;
  /** The part that is playing, or else the oldest at which playout can start, and the share of it that has played. */
  playhead: number;
  progress: number;
  /** The newest part at the edge, and the first video part that the viewer lacks. */
  newest: number;
  next: number;
  hasStarted: boolean;
  /** In ms. */
  roundTrip: number;
}

/** A speed is the throughput as a multiple of a rendition's bitrate, and is Infinity while that is unknown. */
export class Planner {
  constructor(readonly position: ViewerPosition) {}

  /** Returns the first index to request, and whether video starts at the first keyframe from there on. */
  findStart(transition: Transition, speed: number): [from: number, needsKeyframe: boolean] {
    const { keyframe, playhead, newest, next, hasStarted } = this.position;
    const needed = Math.max(next, playhead + 1);
    const previous = this.#findKeyframe(needed);
    const isSooner = (from: number) => from > playhead + 1 || this.#isDecodingSooner(from, speed, false);
    if (transition === "same_track" && next >= previous && isSooner(next)) return [next, false];
    if (!hasStarted) {
      const from = this.#findKeyframe(newest);
      if (speed !== Infinity && !this.#isDecodingSooner(from, speed, false)) return [Math.max(from, playhead) + 1, true];
      return [from > keyframe ? Math.max(keyframe + 1, from - 1) : from, true];
    }
    if (transition === "step_up") return [Math.max(needed, newest + 2), true];
    if (transition === "step_down") return [needed, true];
    if (SPEED_MARGIN * speed < 1) return [Math.max(needed, newest) + (next + MAX_LATE_PARTS > playhead ? 2 : 0), true];
    return [isSooner(previous) ? previous : needed, true];
  }

  /** Reports whether a join plays the lowest rendition until the next keyframe. */
  needsInterimRendition(speed: number, lowestSpeed: number): boolean {
    const { keyframeInterval, newest, hasStarted } = this.position;
    const keyframe = this.#findKeyframe(newest);
    const isSlow = MAX_CATCH_UP_TIME * (SPEED_MARGIN * speed - 1) < newest - keyframe;
    const isFar = keyframeInterval > MAX_SHORT_INTERVAL && keyframe + keyframeInterval - newest > MAX_JOIN_WAIT;
    return !hasStarted && isFar && isSlow && lowestSpeed > speed && this.#isDecodingSooner(keyframe, lowestSpeed, false);
  }

  /** Reports whether the stream of the selected rendition continues at next. Its last lateCount parts were late. */
  keepsLateStream(next: number, speed: number, lateCount: number): boolean {
    if (lateCount >= MAX_LATE_PARTS && SPEED_MARGIN * speed < 1) return false;
    return next >= this.position.playhead || this.#isDecodingSooner(next, speed, true);
  }

  /** Reports whether the rendition that a step down has left still delivers its part with the index next. */
  keepsPredecessor(next: number, speed: number, successorSpeed: number): boolean {
    const keyframe = this.#findKeyframe(next - 1) + this.position.keyframeInterval;
    const [partTime, successorTime] = [1 / speed, 1 / (SPEED_MARGIN * successorSpeed)];
    const spareTime = this.#measureLead(keyframe) - KEYFRAME_SIZE * successorTime - TIME_MARGIN;
    if (!this.position.hasStarted || partTime > Math.min(this.#measureLead(next), spareTime)) return false;
    if ((keyframe - next) * partTime <= Math.min(spareTime, this.#measureLead(keyframe - 1))) return true;
    const replacementTime = this.#measureRestart() + (next - this.#findKeyframe(next) + KEYFRAME_SIZE) * successorTime;
    return replacementTime > this.#measureLead(next) + TIME_MARGIN;
  }

  #findKeyframe(index: number): number {
    const { keyframe, keyframeInterval } = this.position;
    return keyframe + Math.floor((index - keyframe) / keyframeInterval) * keyframeInterval;
  }

  #measureLead(index: number): number {
    return index - this.position.playhead - this.position.progress;
  }

  #measureRestart(): number {
    return (this.position.roundTrip + DRAIN_DURATION) / PART_DURATION;
  }

  #isDecodingSooner(from: number, speed: number, isOpen: boolean): boolean {
    const { playhead, newest, keyframeInterval, hasStarted } = this.position;
    const [restart, partTime] = [this.#measureRestart(), 1 / (SPEED_MARGIN * speed)];
    const [latency, backlog] = [isOpen ? 0 : restart, playhead + 1 - from];
    const keyframe = this.#findKeyframe(Math.max(playhead, from)) + keyframeInterval;
    if (backlog + latency + partTime <= TIME_MARGIN || (isOpen && (keyframe - from) * partTime <= restart)) return true;
    const dueTime = hasStarted ? keyframe - playhead : keyframe - newest + KEYFRAME_SIZE * partTime + JOIN_WAIT;
    const keyframeTime = Math.max(dueTime, restart + KEYFRAME_SIZE * partTime);
    return keyframeTime - latency > (backlog + keyframeTime) * partTime;
  }
}
