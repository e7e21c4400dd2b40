// LL-HLS has bitrates only from sessions. A player requests one once its video has exceeded BITRATE_TOLERANCE
// times the bitrate by the size of MAX_EXCESS_DURATION, which allows for keyframes. Times are in ms.
const BITRATE_TOLERANCE = 1.5;
const MAX_EXCESS_DURATION = 2000;

export class ExcessMeter {
  /** The size of the video beyond BITRATE_TOLERANCE, as a duration at its bitrate. */
  #excessDuration = 0;

  /** Takes a video part, and reports whether bitrate has proved too low. The measurement then restarts. */
  addPart(byteCount: number, duration: number, bitrate: number): boolean {
    const sizeDuration = (8000 * byteCount) / Math.max(bitrate, 1);
    this.#excessDuration = Math.max(0, this.#excessDuration + sizeDuration - BITRATE_TOLERANCE * duration);
    if (this.#excessDuration <= MAX_EXCESS_DURATION) return false;
    this.#excessDuration = 0;
    return true;
  }
}
