// Tracks the keyframes of one timeline, and describes the viewer's position to the planner. Times are in ms.
import type { ClusterClock } from "./clock.js";
import { MAX_DELAY, MAX_TARGET } from "./pacer.js";
import { PART_DURATION, Planner } from "./planner.js";
import type { Playout } from "./playout.js";
import type { Position } from "./protocol.js";
import type { AudioSpan } from "./span.js";

/** In parts. The default applies until two keyframes are known, or a multiple of it if the last one is older. */
const DEFAULT_KEYFRAME_INTERVAL = 25;
const MAX_KEYFRAME_INTERVAL = 100;

export class VideoPosition {
  readonly joinTime = performance.now();
  /** The index of the newest known keyframe. */
  keyframe: number;
  #keyframeInterval: number;

  constructor(
    readonly join: Position,
    readonly clock: ClusterClock,
    readonly playout: Playout,
  ) {
    this.keyframe = Math.min(join.keyframe_index, join.index);
    const intervalCount = Math.floor((join.index - this.keyframe) / DEFAULT_KEYFRAME_INTERVAL) + 1;
    this.#keyframeInterval = join.keyframe_interval || intervalCount * DEFAULT_KEYFRAME_INTERVAL;
  }

  observeKeyframe(index: number): void {
    if (index > this.keyframe)
      [this.keyframe, this.#keyframeInterval] = [index, Math.min(index - this.keyframe, MAX_KEYFRAME_INTERVAL)];
  }

  /** next is the first video part that the viewer lacks. */
  createPlanner(now: number, lastAudio: AudioSpan | undefined, next: number): Planner {
    const { join, clock, playout } = this;
    let newest: number;
    let playhead: number;
    if (lastAudio && playout.hasStarted) {
      newest = lastAudio.index;
      // Elapsed time does not predict an index: a paused origin writes no entries.
      playhead = newest + (playout.isPlaying ? (playout.videoDeadline - lastAudio.start) / PART_DURATION : 1);
    } else {
      // The join's audio may wait behind its video, so the clock predicts both indexes, for as long as audio can be late.
      newest = Math.max(lastAudio?.index ?? 0, join.index + Math.floor(Math.min(now - this.joinTime, MAX_DELAY) / PART_DURATION));
      playhead = Math.min(join.index + (clock.measureAge(now, join.capture_time_us / 1000) - MAX_TARGET) / PART_DURATION, newest);
    }
    return new Planner({
      keyframe: this.keyframe,
      keyframeInterval: this.#keyframeInterval,
      playhead: Math.floor(playhead),
      progress: playhead % 1,
      newest,
      next,
      hasStarted: playout.hasStarted,
      roundTrip: clock.roundTrip,
    });
  }
}
