// Decides which pictures are encoded, and how. Times are in ms, and bitrates in bit/s.

export const FRAME_RATE = 30;
const MAX_LONG_SIDE = 1280;
const MAX_SHORT_SIDE = 720;
const MIN_VIDEO_BITRATE = 80_000;
/** The bitrate rises by at most this factor a second, since a new origin knows nothing about the uplink. */
const MAX_GROWTH = 1.6;
/** A rise reconfigures the encoder at most this often. */
const MIN_RISE_INTERVAL = 500;
/** While video has waited this long for the uplink, pictures are skipped before the encoder, which costs no keyframe. */
const MAX_VIDEO_WAIT = 200;
const KEYFRAME_INTERVAL = 1000;
/** Below LOW_BITRATE, a keyframe each second would take most of it. */
const LOW_BITRATE = 800_000;
const LOW_BITRATE_KEYFRAME_INTERVAL = 2000;
const MIN_KEYFRAME_INTERVAL = 300;

export interface Size {
  width: number;
  height: number;
}

/** Returns the encoded size of a picture: even, and within 1280 by 720 in its own orientation. */
export function fitSize({ width, height }: Size): Size {
  const scale = Math.min(MAX_LONG_SIDE / Math.max(width, height), MAX_SHORT_SIDE / Math.min(width, height), 1);
  const scaleSide = (side: number) => Math.max(2 * Math.round((side * scale) / 2 - 0.25), 16);
  return { width: scaleSide(width), height: scaleSide(height) };
}

/** What the publisher knows about the uplink. */
export interface UplinkState {
  /** The origin's advice for video, or Infinity. */
  targetBitrate: number;
  videoWait: number;
  needsKeyframe: boolean;
}

export class EncoderControl {
  bitrate: number;
  private changedAt = -Infinity;
  private keyframeAt = -Infinity;
  /** The earliest time of the next picture at FRAME_RATE. */
  private dueAt = -Infinity;

  constructor(private readonly maxBitrate: number) {
    this.bitrate = maxBitrate;
  }

  /** Updates bitrate, and decides on the picture that was captured at time. isRestart is true for the first one of a size. */
  planPicture(time: number, uplink: UplinkState, isRestart: boolean): "skip" | "delta" | "key" {
    const target = Math.min(Math.max(uplink.targetBitrate, MIN_VIDEO_BITRATE), this.maxBitrate);
    if (target < this.bitrate || (target > this.bitrate && time - this.changedAt >= MIN_RISE_INTERVAL)) {
      this.bitrate = Math.round(Math.min(target, this.bitrate * MAX_GROWTH ** (Math.min(time - this.changedAt, 1000) / 1000)));
      this.changedAt = time;
    }
    // A camera's own jitter may bring a picture up to one interval early.
    const frameInterval = 1000 / FRAME_RATE;
    if (time < this.dueAt - frameInterval || uplink.videoWait > MAX_VIDEO_WAIT) return "skip";
    this.dueAt = Math.max(this.dueAt + frameInterval * 0.99, time);
    let interval = this.bitrate < Math.min(LOW_BITRATE, this.maxBitrate) ? LOW_BITRATE_KEYFRAME_INTERVAL : KEYFRAME_INTERVAL;
    if (uplink.needsKeyframe) interval = MIN_KEYFRAME_INTERVAL;
    if (!isRestart && time - this.keyframeAt < interval - frameInterval / 2) return "delta";
    this.keyframeAt = time;
    return "key";
  }
}
