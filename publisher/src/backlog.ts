// The twin of client/publisher_backlog.go. Times are in ms since the publisher's start.
import { type Acknowledgement, AUDIO_TRACK, type FrameFields, isVideoTrack, TRACK_COUNT, VIDEO_TRACK } from "./protocol";

/** How long a frame waits for its acknowledgement, apart from Backlog.creditDelay. An origin accepts late frames for as long. */
const MAX_BACKLOG_AGE = 5 * 60_000;
const MAX_CREDIT_DELAY = 60 * 60_000;
/** The longest that an origin lets audio wait for video. */
const MAX_VIDEO_LAG = 3000;

export interface QueuedFrame extends FrameFields {
  /** Undefined once the frame is acknowledged. */
  data: Uint8Array | undefined;
  config: Uint8Array | undefined;
  writtenAt: number;
  /** Counts frames across all tracks. */
  order: number;
  isDiscarded: boolean;
  /** The Sender that last sent the frame's data. */
  sentBy?: object;
}

export type UnacknowledgedFrame = QueuedFrame & { data: Uint8Array };

/** One track's frames from the oldest unacknowledged one on. */
export class TrackQueue {
  config: Uint8Array | undefined;
  /** The number of frames[0]. */
  first = 0;
  frames: QueuedFrame[] = [];
  lastKeyframe = 0;
  savedCount = 0;
  discardedCount = 0;
  /** True if the frame before first was discarded. */
  followsDiscard = false;
  /** True while the pictures that depend on such a frame are discarded. */
  awaitsKeyframe = false;
  /** The writtenAt of the newest saved frame. */
  savedUntil = 0;

  constructor(readonly track: number) {}

  /** The number of the next frame to be written. */
  get end(): number {
    return this.first + this.frames.length;
  }

  /** Returns the first unacknowledged frame whose number is at least from. */
  findUnacknowledged(from: number): UnacknowledgedFrame | undefined {
    for (let index = Math.max(from - this.first, 0); index < this.frames.length; index++) {
      if (this.frames[index]?.data) return this.frames[index] as UnacknowledgedFrame;
    }
    return undefined;
  }
}

function buildDiscard(track: number, firstFrame: number, frameCount: number): Acknowledgement {
  return { track, firstFrame, frameCount, saved: false, partIndex: 0, hash: 0n };
}

/** The frames that the origin has not acknowledged. */
export class Backlog {
  readonly queues = Array.from({ length: TRACK_COUNT }, (_, track) => new TrackQueue(track));
  byteCount = 0;
  /** The writtenAt from which the origin gets frames live. It owes no prompt acknowledgement for earlier ones. */
  resumedAt = 0;
  private frameCount = 0;
  /** How long the backlog has waited for the origin, in which it does not age. */
  private creditDelay = 0;

  constructor(private readonly maxByteCount: number) {}

  getQueue(track: number): TrackQueue {
    const queue = this.queues[track];
    if (!queue) throw new RangeError(`track ${track} must be less than ${TRACK_COUNT}`);
    return queue;
  }

  add(fields: Omit<FrameFields, "number">, data: Uint8Array, writtenAt: number): void {
    const queue = this.getQueue(fields.track);
    if (fields.keyframe) queue.lastKeyframe = queue.end;
    const order = this.frameCount++;
    queue.frames.push({ ...fields, number: queue.end, data, config: queue.config, writtenAt, order, isDiscarded: false });
    this.byteCount += data.length;
  }

  /**
   * Releases the frames of acknowledgement that had no outcome yet. If there are any, it
   * returns a saved range whole, and of a discarded range the runs of those frames.
   */
  acknowledge(acknowledgement: Acknowledgement): Acknowledgement[] {
    const { track, firstFrame, frameCount, saved } = acknowledgement;
    const queue = this.getQueue(track);
    let reports: Acknowledgement[] = [];
    const start = Math.max(firstFrame - queue.first, 0);
    for (const frame of queue.frames.slice(start, Math.max(firstFrame + frameCount - queue.first, 0))) {
      if (!frame.data) continue;
      this.byteCount -= frame.data.length;
      frame.data = undefined;
      frame.isDiscarded = !saved;
      const last = reports.at(-1);
      if (saved) {
        queue.savedCount++;
        queue.savedUntil = Math.max(queue.savedUntil, frame.writtenAt);
        reports = [acknowledgement];
      } else {
        queue.discardedCount++;
        if (last && last.firstFrame + last.frameCount === frame.number) last.frameCount++;
        else reports.push(buildDiscard(track, frame.number, 1));
      }
    }
    const first = queue.findUnacknowledged(queue.first)?.number ?? queue.end;
    queue.followsDiscard = queue.frames.splice(0, first - queue.first).at(-1)?.isDiscarded ?? queue.followsDiscard;
    queue.first = first;
    return reports;
  }

  /** For a new origin, which cannot know that a picture's predecessor was discarded and would save undecodable ones. */
  requireKeyframes(): void {
    for (const queue of this.queues.slice(VIDEO_TRACK)) queue.awaitsKeyframe = queue.followsDiscard;
  }

  /** Discards the pictures before each keyframe that is awaited. */
  discardUndecodable(): Acknowledgement[] {
    return this.queues.flatMap((queue) => {
      if (!queue.awaitsKeyframe) return [];
      const index = queue.frames.findIndex((frame) => frame.keyframe);
      queue.awaitsKeyframe = index < 0;
      return this.acknowledge(buildDiscard(queue.track, queue.first, index < 0 ? queue.frames.length : index));
    });
  }

  /** Takes the time that the backlog has waited for the origin since the last call. The delay ends with the frames that have waited. */
  updateCreditDelay(wait: number, now: number): void {
    const oldestAge = Math.max(...this.queues.map(({ frames }) => now - (frames[0]?.writtenAt ?? now)));
    this.creditDelay = Math.min(this.creditDelay + wait, oldestAge, MAX_CREDIT_DELAY);
  }

  /** Discards expired frames, and then the oldest ones of each rendition from the top down and of audio, until the rest fits. */
  enforceLimits(now: number): Acknowledgement[] {
    return [...this.queues.slice(VIDEO_TRACK), this.getQueue(AUDIO_TRACK)].flatMap((queue) => {
      let [count, excess] = [0, this.byteCount - this.maxByteCount];
      for (const frame of queue.frames) {
        if (excess <= 0 && now - frame.writtenAt <= MAX_BACKLOG_AGE + this.creditDelay) break;
        excess -= frame.data?.length ?? 0;
        count++;
      }
      if (count === 0) return [];
      if (isVideoTrack(queue.track)) {
        // No origin can save the pictures that depend on a discarded one.
        while (queue.frames[count]?.keyframe === false) count++;
        queue.awaitsKeyframe ||= count === queue.frames.length;
      }
      return this.acknowledge(buildDiscard(queue.track, queue.first, count));
    });
  }

  /** Returns the writtenAt from which the frames of queue wait for a prompt acknowledgement. */
  findLiveStart(queue: TrackQueue): number {
    return Math.max(queue.frames[0]?.writtenAt ?? 0, queue.savedUntil, this.resumedAt);
  }

  /** Returns the span of the unacknowledged live audio, without the end of it for which the video is not written yet. */
  measureAudioDelay(): number {
    const audio = this.getQueue(AUDIO_TRACK);
    const last = audio.frames.at(-1);
    if (!last) return 0;
    const lags = this.queues.map(({ frames }) => (last.decodeTime - (frames.at(-1) ?? last).decodeTime) / 1000);
    return last.writtenAt - this.findLiveStart(audio) - Math.min(Math.max(...lags), MAX_VIDEO_LAG);
  }

  /** Returns the span of the frames after the newest saved one, on the rendition where it is shortest. */
  measureVideoDelay(): number {
    let delay = 0;
    for (const queue of this.queues.slice(VIDEO_TRACK)) {
      const last = queue.frames.at(-1);
      const span = last && last.writtenAt - this.findLiveStart(queue);
      if (span !== undefined) delay = Math.min(delay || span, span);
    }
    return delay;
  }
}
