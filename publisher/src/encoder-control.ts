// Decides which pictures are encoded, and how. Times are in ms, and bitrates in bit/s.

export const FRAME_RATE = 30;
const FRAME_INTERVAL = 1000 / FRAME_RATE;
const MAX_LONG_SIDE = 1280;
const MAX_SHORT_SIDE = 720;
const MIN_VIDEO_BITRATE = 80_000;
/** The bitrate rises by at most this factor a second, since a new origin knows nothing about the uplink. */
const MAX_GROWTH = 1.5;
/** A rise reconfigures the encoder at most this often. */
const MIN_RISE_INTERVAL = 250;
/**
 * Below the first bitrate for each pixel of the full size, the picture's sides are halved, and from the second on
 * they are whole again. An encoder that is at its coarsest quantizer exceeds its bitrate, and repays that for seconds.
 */
const HALVING_BITRATE = 0.8;
const RESTORING_BITRATE = 1.2;
/** While video has waited this long for the uplink, pictures are skipped before the encoder, which costs no keyframe. */
const MAX_VIDEO_WAIT = 150;
/** Each such period of that wait halves the bitrate, because the origin's target arrives only after the queue. */
const HALVING_INTERVAL = 400;
/** Pictures are also skipped while the output is this far ahead of the origin's target. */
const MAX_EXCESS_DURATION = 500;
const KEYFRAME_INTERVAL = 1000;
const MIN_KEYFRAME_INTERVAL = 300;

export interface Size {
  width: number;
  height: number;
}

/** Returns the encoded size of a picture: even, and within 1280 by 720 in its own orientation, times factor. */
export function fitSize({ width, height }: Size, factor: number): Size {
  const scale = factor * Math.min(MAX_LONG_SIDE / Math.max(width, height), MAX_SHORT_SIDE / Math.min(width, height), 1);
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

export interface PicturePlan {
  size: Size;
  bitrate: number;
  isKeyframe: boolean;
}

export class EncoderControl {
  bitrate: number;
  private changedAt = -Infinity;
  private keyframeAt = -Infinity;
  private waitingSince = Infinity;
  private isHalved = false;
  /** The earliest time of the next picture at FRAME_RATE. */
  private dueAt = -Infinity;
  /** The bits of output that the target had not covered at plannedAt. */
  private excessBits = 0;
  private plannedAt = -Infinity;

  constructor(private readonly maxBitrate: number) {
    this.bitrate = maxBitrate;
  }

  addOutput(byteCount: number): void {
    this.excessBits += 8 * byteCount;
  }

  /** Returns how the picture of cameraSize that was captured at time is encoded, or undefined if it is skipped. */
  planPicture(time: number, cameraSize: Size, uplink: UplinkState): PicturePlan | undefined {
    const allowedBitrate = Math.max(uplink.targetBitrate, MIN_VIDEO_BITRATE);
    const target = Math.min(allowedBitrate, this.maxBitrate);
    if (uplink.videoWait > MAX_VIDEO_WAIT) this.changedAt = time;
    if (target < this.bitrate || (target > this.bitrate && time - this.changedAt >= MIN_RISE_INTERVAL)) {
      this.bitrate = Math.round(Math.min(target, this.bitrate * MAX_GROWTH ** (Math.min(time - this.changedAt, 1000) / 1000)));
      this.changedAt = time;
    }
    if (uplink.videoWait <= MAX_VIDEO_WAIT) {
      this.waitingSince = time;
    } else if (time - this.waitingSince >= HALVING_INTERVAL) {
      this.bitrate = Math.max(Math.round(this.bitrate / 2), MIN_VIDEO_BITRATE);
      this.waitingSince = time;
    }
    this.excessBits = Math.max(this.excessBits - (allowedBitrate * Math.max(time - this.plannedAt, 1)) / 1000, 0);
    this.plannedAt = time;
    if (uplink.videoWait > MAX_VIDEO_WAIT || this.excessBits > (allowedBitrate * MAX_EXCESS_DURATION) / 1000) return undefined;
    // A camera's own jitter may bring a picture up to one interval early.
    if (time < this.dueAt - FRAME_INTERVAL) return undefined;
    this.dueAt = Math.max(this.dueAt + FRAME_INTERVAL * 0.99, time);

    const { width, height } = fitSize(cameraSize, 1);
    const restoringBitrate = Math.max(
      Math.min(RESTORING_BITRATE * width * height, this.maxBitrate),
      HALVING_BITRATE * width * height,
    );
    const wasHalved = this.isHalved;
    const interval = uplink.needsKeyframe ? MIN_KEYFRAME_INTERVAL : KEYFRAME_INTERVAL;
    const isKeyframeDue = time - this.keyframeAt >= interval - FRAME_INTERVAL / 2;
    if (this.bitrate < HALVING_BITRATE * width * height) this.isHalved = true;
    else if (isKeyframeDue && this.bitrate >= restoringBitrate) this.isHalved = false;
    const isKeyframe = isKeyframeDue || this.isHalved !== wasHalved;
    if (isKeyframe) this.keyframeAt = time;
    return { size: fitSize(cameraSize, this.isHalved ? 0.5 : 1), bitrate: this.bitrate, isKeyframe };
  }
}
