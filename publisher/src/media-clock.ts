// Puts both tracks on one clock. Times are in ms, and local times are on the clock of performance.now().

export const SAMPLE_RATE = 48000;
/** The samples of one AAC frame. */
export const BLOCK_SAMPLES = 1024;
export const BLOCK_DURATION = (1000 * BLOCK_SAMPLES) / SAMPLE_RATE;
/** A device delivers several blocks at once, so only the earliest of this many shows its clock. */
export const WINDOW_BLOCK_COUNT = 12;
/** The largest correction after each window, which is 0.8% of it. */
const MAX_SLEW = 2;
/** A block that is this far from its expected time is no jitter. */
const MAX_JITTER = 250;

/**
 * The media clock counts the audio device's blocks, so audio is never resampled and the device's drift is
 * only a slow change of offset. Time that the device has skipped, as in an interruption, is whole blocks.
 */
export class MediaClock {
  /** The local time of media time 0. It is undefined until the first use. */
  private offset: number | undefined;
  private nextIndex = 0;
  /** How much later than expected each block of the window has ended. */
  private errors: number[] = [];

  toMediaTime(localTime: number): number {
    this.offset ??= localTime;
    return localTime - this.offset;
  }

  toLocalTime(mediaTime: number): number {
    return mediaTime + (this.offset ?? 0);
  }

  /** Returns the position of a block whose last sample was captured at endTime, or undefined if the device is too far ahead. */
  placeBlock(endTime: number): number | undefined {
    let error = this.toMediaTime(endTime - BLOCK_DURATION) - this.nextIndex * BLOCK_DURATION;
    if (error < -MAX_JITTER / 2) return undefined;
    const isFirst = this.nextIndex === 0;
    this.errors.push(error);
    if (isFirst || error > MAX_JITTER || this.errors.length === WINDOW_BLOCK_COUNT) {
      if (error <= MAX_JITTER) error = Math.min(...this.errors);
      this.errors = [];
      if (error <= -BLOCK_DURATION) {
        // Leaving out each window's last block would take seconds to undo a large step.
        this.errors = new Array<number>(WINDOW_BLOCK_COUNT - 1).fill(error + BLOCK_DURATION);
        return undefined;
      }
      const skippedCount = Math.trunc(error / BLOCK_DURATION);
      this.nextIndex += skippedCount;
      this.offset = (this.offset ?? 0) + Math.max(Math.min(error - skippedCount * BLOCK_DURATION, MAX_SLEW), -MAX_SLEW);
    }
    return this.nextIndex++;
  }
}

/** How long the least delay of a device is remembered. */
const DEVICE_WINDOW = 2000;

/** Maps one device's timestamps, whose origin is arbitrary, to local time by its least recent delay. */
export class DeviceClock {
  private samples: { arrivedAt: number; offset: number }[] = [];

  toLocalTime(timestamp: number, arrivedAt: number): number {
    const offset = arrivedAt - timestamp;
    this.samples = this.samples.filter((sample) => sample.offset < offset && arrivedAt - sample.arrivedAt < DEVICE_WINDOW);
    this.samples.push({ arrivedAt, offset });
    return timestamp + (this.samples[0]?.offset ?? offset);
  }
}
