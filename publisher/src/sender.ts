// The twin of client/publisher_sender.go and publisher_credit.go. Times are in ms since the publisher's start.
import type { Backlog, TrackQueue, UnacknowledgedFrame } from "./backlog";
import {
  AUDIO_TRACK,
  CONTROL_LANE,
  isVideoTrack,
  type Lane,
  MAX_FRAGMENT_SIZE,
  MAX_RENDITIONS,
  type MessageWriter,
  VIDEO_LANE,
  VIDEO_TRACK,
} from "./protocol";
import { MIN_VIDEO_WINDOW } from "./window";

/** The size at which a sender stops adding messages to one write of the control lane. */
export const MAX_BATCH_SIZE = 32 << 10;
/** How long a frame may wait before it is of no use to viewers, and later frames overtake it. */
export const MAX_LIVE_LAG = 2000;
/** The wait of the first frames that are then sent live. */
const RESUME_LAG = 200;
/** The size at which a request for credit covers no further frame. */
const MAX_CREDIT_REQUEST = 2 << 20;
/** The credit that a backlog frame takes beside its size. */
const BACKLOG_FRAME_OVERHEAD = 1024;

export interface Finish {
  endShow: boolean;
}

/** One track's cursors, for which nextBacklog <= nextData <= nextHeader. */
class TrackSender {
  /** The next live frame for the control lane, which has left out the frames before firstLive. */
  nextHeader = 0;
  firstLive = 0;
  /** The next live frame for the video lane. The unsent frames before it are backlog, and nextBacklog finds them. */
  nextData = 0;
  nextBacklog = 0;
  /** True if the frame before nextData was left out. */
  awaitsKeyframe = false;
  /** The frame whose data is in progress. */
  partial: { number: number; data: Uint8Array; offset: number; liveSince: number } | undefined;
  private readonly sentConfigs: (Uint8Array | undefined)[] = [];

  constructor(readonly queue: TrackQueue) {}

  writeConfig(writer: MessageWriter, lane: Lane, config: Uint8Array | undefined): void {
    if (!config || config === this.sentConfigs[lane]) return;
    this.sentConfigs[lane] = config;
    writer.write({ type: "config", track: this.queue.track, data: config });
  }

  /** Advances nextData past the next frame whose header is sent and that viewers can use, and returns it. */
  takeLiveFrame(now: number, isWithheld: boolean): UnacknowledgedFrame | undefined {
    if (this.nextData < this.firstLive) {
      this.nextData = this.firstLive;
      this.awaitsKeyframe = true;
    }
    for (;;) {
      const frame = this.queue.findUnacknowledged(this.nextData);
      if (!frame || frame.number >= this.nextHeader) return undefined;
      // Viewers have the saved frames before this one.
      if (frame.number > this.nextData) this.awaitsKeyframe = false;
      const { lastKeyframe } = this.queue;
      const isOvertaken = now - frame.writtenAt > MAX_LIVE_LAG && frame.number < lastKeyframe;
      this.nextData = isOvertaken && lastKeyframe < this.nextHeader ? lastKeyframe : frame.number + 1;
      this.awaitsKeyframe = isWithheld || isOvertaken || (this.awaitsKeyframe && !frame.keyframe);
      if (!this.awaitsKeyframe) return frame;
    }
  }
}

/**
 * Decides what one origin is sent, from a Start on. Live frames go first: audio, and then the renditions
 * from the lowest up. The frames that they have overtaken are sent against the origin's credit.
 */
export class Sender {
  /** True once the origin has acknowledged what was saved before the Start. */
  isResumed = false;
  /** True if the Start had is_replaced. */
  isReplaced = false;
  private readonly tracks: TrackSender[];
  /** The video tracks from the lowest up. */
  private readonly renditions: TrackSender[];
  private readonly audio: TrackSender;
  private renditionCount = MAX_RENDITIONS;
  private sentFinish: Finish | undefined;
  /** creditBytes are granted and unused, and requestedBytes are not granted yet. */
  private creditBytes = 0;
  private requestedBytes = 0;

  /** Leaves to the backlog the frames that viewers cannot use. Those after a recently saved one continue the show. */
  constructor(
    backlog: Backlog,
    private readonly startedAt: number,
  ) {
    this.audio = new TrackSender(backlog.getQueue(AUDIO_TRACK));
    this.tracks = [this.audio, ...backlog.queues.slice(VIDEO_TRACK).map((queue) => new TrackSender(queue))];
    this.renditions = this.tracks.slice(1).reverse();
    const hasLivePoint = backlog.queues.some(
      (queue) =>
        (queue.frames.length > 0 && startedAt - backlog.findLiveStart(queue) <= MAX_LIVE_LAG) ||
        (queue.savedCount > 0 && startedAt - queue.savedUntil <= MAX_LIVE_LAG),
    );
    if (!hasLivePoint && backlog.byteCount > 0) backlog.resumedAt = startedAt - RESUME_LAG;
    this.skipFrames(Math.max(startedAt - MAX_LIVE_LAG, backlog.resumedAt));
  }

  /**
   * Reports whether the origin, and not the uplink, delays the unacknowledged frames: it withholds credit, or has them all.
   * An origin without a session resumes a replaced host only once the show has ended.
   */
  awaitsOrigin(): boolean {
    return this.requestedBytes > 0 || (this.isReplaced && !this.isResumed) || this.listBacklog().next().done === true;
  }

  /** Makes every frame backlog. */
  markReplaced(): void {
    this.isReplaced = true;
    this.skipFrames(Infinity);
  }

  addCredit(byteCount: number, renditionCount: number): void {
    this.creditBytes += byteCount;
    this.requestedBytes = Math.max(this.requestedBytes - byteCount, 0);
    this.renditionCount = renditionCount;
  }

  /** Leaves the waiting frames to the backlog if the control lane has delayed one by MAX_LIVE_LAG. */
  skipToLivePoint(now: number): void {
    const isLate = ({ queue, nextHeader }: TrackSender) =>
      now - Math.max(queue.findUnacknowledged(nextHeader)?.writtenAt ?? now, this.startedAt) > MAX_LIVE_LAG;
    if (this.tracks.some(isLate)) this.skipFrames(now - RESUME_LAG);
  }

  /** Writes live audio frames and the headers of live video frames, in the order in which they were written. */
  writeControlLane(writer: MessageWriter, finish: Finish | undefined): void {
    while (writer.length < MAX_BATCH_SIZE) {
      let oldest: [UnacknowledgedFrame, TrackSender] | undefined;
      for (const cursors of this.tracks) {
        const frame = cursors.queue.findUnacknowledged(cursors.nextHeader);
        cursors.nextHeader = frame?.number ?? cursors.queue.end;
        if (frame && (!oldest || frame.order < oldest[0].order)) oldest = [frame, cursors];
        cursors.writeConfig(writer, CONTROL_LANE, (frame ?? cursors.queue).config);
      }
      if (!oldest) {
        if (finish && finish !== this.sentFinish) writer.write({ type: "finish", ...finish });
        this.sentFinish = finish;
        break;
      }
      const [frame, cursors] = oldest;
      writer.write({ type: "frame", frame, data: frame.data, isBacklog: false });
      cursors.nextHeader++;
      if (cursors === this.audio) frame.sentBy = this;
    }
    this.audio.nextData = this.audio.nextHeader;
  }

  /** Writes messages until writer has at least limit bytes or nothing may be sent. */
  writeVideoLane(writer: MessageWriter, now: number, limit: number): void {
    while (writer.length < limit) {
      const cursors = this.selectData(now);
      if (cursors?.partial) {
        const { number, data, offset } = cursors.partial;
        const end = Math.min(data.length, offset + Math.min(MAX_FRAGMENT_SIZE, Math.max(limit, MIN_VIDEO_WINDOW / 2)));
        const { track } = cursors.queue;
        writer.write({ type: "fragment", track, number, size: data.length, offset, data: data.subarray(offset, end) });
        cursors.partial = end < data.length ? { ...cursors.partial, offset: end } : undefined;
        // Live video may fill the uplink until the backlog expires, so one of its audio frames follows each fragment.
        if (this.creditBytes > 0 && this.listBacklog().next().value?.[1] === this.audio) this.startBacklogFrame(writer);
      } else if (!this.startBacklogFrame(writer)) {
        return;
      }
    }
  }

  /** Returns the credit to ask for, or 0. A request follows when the previous one is granted and used. */
  planCreditRequest(): number {
    if (!this.isResumed || this.requestedBytes > 0 || this.creditBytes > 0) return 0;
    for (const [frame] of this.listBacklog()) {
      this.requestedBytes += frame.data.length + BACKLOG_FRAME_OVERHEAD;
      if (this.requestedBytes >= MAX_CREDIT_REQUEST) break;
    }
    this.creditBytes = 0;
    return this.requestedBytes;
  }

  /** Returns the writtenAt of the oldest live video frame with unsent data, or Infinity. */
  findOldestUnsentVideo(): number {
    const times = this.renditions.map(({ partial, queue, nextData, firstLive }) => {
      const waiting = queue.findUnacknowledged(Math.max(nextData, firstLive));
      return Math.min(partial?.liveSince ?? Infinity, waiting?.writtenAt ?? Infinity);
    });
    return Math.min(...times);
  }

  /** Reports whether the origin takes live video, and gets none of a track until the encoder makes a keyframe. */
  needsKeyframe(): boolean {
    const isWaiting = ({ awaitsKeyframe, queue, nextData }: TrackSender) => awaitsKeyframe && queue.lastKeyframe < nextData;
    return this.renditions
      .filter(({ queue }) => queue.config)
      .some((cursors, rank) => rank < this.renditionCount && isWaiting(cursors));
  }

  /** Leaves the frames that were written before end to the backlog. */
  private skipFrames(end: number): void {
    for (const cursors of this.tracks) {
      for (;;) {
        const frame = cursors.queue.findUnacknowledged(cursors.nextHeader);
        if (!frame || frame.writtenAt >= end) break;
        cursors.nextHeader = cursors.firstLive = frame.number + 1;
      }
    }
  }

  /** Returns the lowest rendition that has a frame in progress or a live one, which is then in progress. */
  private selectData(now: number): TrackSender | undefined {
    let rank = 0;
    for (const cursors of this.renditions) {
      const frame = cursors.partial ? undefined : cursors.takeLiveFrame(now, rank >= this.renditionCount);
      if (frame) {
        frame.sentBy = this;
        cursors.partial = { number: frame.number, data: frame.data, offset: 0, liveSince: frame.writtenAt };
      }
      if (cursors.partial) return cursors;
      if (cursors.queue.config?.length) rank++;
    }
    return undefined;
  }

  /** Iterates over the frames that wait for credit: audio, and then the renditions from the lowest up, each oldest first. */
  private *listBacklog(): Generator<[UnacknowledgedFrame, TrackSender]> {
    for (const cursors of [this.audio, ...this.renditions]) {
      const { frames, first } = cursors.queue;
      cursors.nextBacklog = Math.max(cursors.nextBacklog, first);
      for (let number = cursors.nextBacklog; number < cursors.nextData; number++) {
        const frame = frames[number - first];
        if (frame?.data && frame.sentBy !== this) yield [frame as UnacknowledgedFrame, cursors];
        else if (number === cursors.nextBacklog) cursors.nextBacklog++;
      }
    }
  }

  /** Writes the header of the next backlog frame, or all of an audio frame. It returns false without a frame or credit. */
  private startBacklogFrame(writer: MessageWriter): boolean {
    if (this.creditBytes <= 0) return false;
    for (const [frame, cursors] of this.listBacklog()) {
      frame.sentBy = this;
      if (isVideoTrack(frame.track)) cursors.partial = { number: frame.number, data: frame.data, offset: 0, liveSince: Infinity };
      this.creditBytes -= frame.data.length + BACKLOG_FRAME_OVERHEAD;
      cursors.writeConfig(writer, VIDEO_LANE, frame.config);
      writer.write({ type: "frame", frame, data: frame.data, isBacklog: true });
      return true;
    }
    this.creditBytes = 0;
    return false;
  }
}
