// The tracks that the host has declared, and those that the serving edge can deliver.
import type { Ladder } from "./ladder.js";
import { type SessionTrack, TRACK_AUDIO, TRACK_NAMES, TRACK_VIDEO_0 } from "./protocol.js";

export class TrackList {
  /** The tracks of the last session. */
  described: SessionTrack[] = [];
  /** One bit for each track. */
  available = 0;
  #bitrates = new Map<number, number>();

  constructor(readonly ladder: Ladder) {}

  get hasAudio(): boolean {
    return this.#bitrates.has(TRACK_AUDIO);
  }

  get declaredVideo(): number {
    return [...this.#bitrates.keys()].reduce((bits, track) => (track >= TRACK_VIDEO_0 ? bits | (1 << track) : bits), 0);
  }

  get lacksAllVideo(): boolean {
    return this.declaredVideo !== 0 && (this.declaredVideo & this.available) === 0;
  }

  /** Returns the throughput as a multiple of the bitrate of track. */
  measureSpeed(track: number): number {
    return (this.ladder.bandwidth || Infinity) / this.getTotalBitrate(track);
  }

  getBitrate(track: number): number {
    return this.#bitrates.get(track) ?? 0;
  }

  /** Returns the bitrate of track with the audio's, or 0 if the host does not declare it. */
  getTotalBitrate(track: number): number {
    const bitrate = this.#bitrates.get(track);
    return bitrate === undefined ? 0 : Math.max(bitrate, 1) + (this.#bitrates.get(TRACK_AUDIO) ?? 0);
  }

  /** Returns the codec of track according to the session. */
  findCodec(track: number): string {
    return this.described.find(({ name }) => name === TRACK_NAMES[track])?.codec ?? "";
  }

  setDescribed(tracks: SessionTrack[]): void {
    this.described = tracks;
    this.available = tracks.reduce((bits, { name, available }) => bits | (Number(available) << TRACK_NAMES.indexOf(name)), 0);
    this.setBitrates(new Map(tracks.map(({ name, bitrate }) => [TRACK_NAMES.indexOf(name), bitrate])));
  }

  setBitrates(bitrates: Map<number, number>): void {
    this.#bitrates = bitrates;
    this.setAvailable(this.available);
  }

  setAvailable(available: number): void {
    this.available = available;
    const renditions = TRACK_NAMES.map((_, track) => ({
      bitrate: this.getTotalBitrate(track),
      available: (available & (1 << track)) !== 0,
    }));
    this.ladder.setRenditions(performance.now(), renditions.slice(TRACK_VIDEO_0));
  }
}
