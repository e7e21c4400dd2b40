// The seller's camera and microphone.

export type Kind = "video" | "audio";

const CONSTRAINTS: Record<Kind, MediaTrackConstraints> = {
  // A phone in portrait turns this size by itself.
  video: { width: { ideal: 1280 }, height: { ideal: 720 }, frameRate: { ideal: 30 } },
  // The page plays nothing, so there is no echo to cancel.
  audio: { echoCancellation: false },
};

export class Devices {
  /** A new object after each change of a track. */
  stream = new MediaStream();
  isMuted = false;
  private readonly deviceIds: Partial<Record<Kind, string>> = {};
  private meter: { context: AudioContext; analyser: AnalyserNode; source?: AudioNode } | undefined;
  private opening = Promise.resolve();

  constructor(
    private readonly onChange: () => void,
    private readonly onLoss: (kind: Kind) => void,
  ) {}

  findTrack(kind: Kind): MediaStreamTrack | undefined {
    return this.stream.getTracks().find((track) => track.kind === kind && track.readyState === "live");
  }

  get isReady(): boolean {
    return this.findTrack("video") !== undefined && this.findTrack("audio") !== undefined;
  }

  /** Opens each of kinds that has no live track. It prefers the device that was last used. */
  open(kinds: Kind[] = ["video", "audio"]): Promise<void> {
    return this.runInOrder(() => this.openMissing(kinds));
  }

  /** Changes to another device. If that fails, it returns to the previous one and rejects. */
  select(kind: Kind, deviceId: string): Promise<void> {
    return this.runInOrder(async () => {
      // A phone opens only one camera at a time.
      const previous = this.findTrack(kind);
      previous?.stop();
      try {
        await this.addTracks({ [kind]: { ...CONSTRAINTS[kind], deviceId: { exact: deviceId } } });
      } catch (error) {
        if (previous) await this.openMissing([kind]);
        throw error;
      }
    });
  }

  setMuted(isMuted: boolean): void {
    this.isMuted = isMuted;
    for (const track of this.stream.getAudioTracks()) track.enabled = !isMuted;
  }

  /** Returns the microphone's peak from 0 to 1, over 60 dB. */
  measureLevel(): number {
    const samples = new Float32Array(2048);
    this.meter?.analyser.getFloatTimeDomainData(samples);
    return Math.max(1 + Math.log10(Math.max(...samples)) / 3, 0) || 0;
  }

  private runInOrder(step: () => Promise<void>): Promise<void> {
    const result = this.opening.then(step);
    this.opening = result.catch(() => {}); // The caller gets the error.
    return result;
  }

  private async openMissing(candidates: Kind[]): Promise<void> {
    const kinds = candidates.filter((kind) => !this.findTrack(kind));
    if (kinds.length === 0) return;
    await this.addTracks(
      Object.fromEntries(kinds.map((kind) => [kind, { ...CONSTRAINTS[kind], deviceId: this.deviceIds[kind] }])),
    );
  }

  private async addTracks(constraints: MediaStreamConstraints): Promise<void> {
    const added = (await navigator.mediaDevices.getUserMedia(constraints)).getTracks();
    for (const track of added) {
      this.deviceIds[track.kind as Kind] = track.getSettings().deviceId;
      track.onended = () => this.onLoss(track.kind as Kind);
    }
    const kept = this.stream.getTracks().filter(({ kind }) => !added.some((track) => track.kind === kind));
    this.stream = new MediaStream([...kept, ...added]);
    this.setMuted(this.isMuted);
    this.onChange();
    if (constraints.audio) this.connectMeter();
  }

  private connectMeter(): void {
    const context = this.meter?.context ?? new AudioContext();
    this.meter ??= { context, analyser: context.createAnalyser() };
    this.meter.source?.disconnect();
    this.meter.source = context.createMediaStreamSource(this.stream);
    this.meter.source.connect(this.meter.analyser);
  }
}
