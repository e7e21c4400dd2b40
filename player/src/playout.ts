// Plays spans on a media element. Audio is the master clock and is never re-timed.
import type { ClusterClock } from "./clock.js";
import { type DisplaySize, FILLER_INIT } from "./fmp4.js";
import { MAX_DELAY, MAX_TARGET, Pacer } from "./pacer.js";
import { PART_DURATION } from "./planner.js";
import { TRACK_AUDIO, TRACK_ENTRIES } from "./protocol.js";
import { type AudioSpan, TOLERANCE } from "./span.js";
import { TrackBuffer } from "./track-buffer.js";
import { BACK_BUFFER, FILLER_LEAD, VIDEO_GRACE, VideoQueue, type VideoSpan } from "./video-queue.js";

/** How far ahead of the playhead the browser reads each SourceBuffer. journal/browser-streaming.md has the measurements. */
const RENDER_LEAD = 75;
const VIDEO_RENDER_LEAD = 30;
/** The audio that must be buffered ahead to leave a stall. */
const RESUME_BUFFER = 230;
/** The picture on screen can be ahead of the playhead by one interval of a 60 Hz display, at the highest rate. */
const DISPLAY_LEAD = 25;
/** While audio is overdue and less than LOW_BUFFER is left, slower playback postpones the stall. */
const LOW_BUFFER = 150 + RENDER_LEAD;
const DRAINING_RATE = 0.5;
/** At any rate but 1, time stretching reads this much further ahead. */
const STRETCH_LEAD = 45;
/** The first audio waits for video until JOIN_DEADLINE after the request to join, but for at least MIN_JOIN_WAIT. */
const JOIN_DEADLINE = 1900;
const MIN_JOIN_WAIT = 300;
/** The video ahead of the start position that covers the transfer of the next part. */
const MIN_JOIN_VIDEO = 180 + RENDER_LEAD;
/** Audio older than MAX_DELAY is the head of a backlog, unless it keeps arriving that late for STEADY_DURATION. */
const STEADY_DURATION = 2000;
const MAX_STEADY_PAUSE = 1200;
/** The further wait in which a burst shows itself, by audio that is newer. */
const BURST_PAUSE = 130;
/** Once audio has waited this long, neither a pause nor newer audio restarts the wait. Older audio does not count as waiting. */
const MAX_WAIT = 6000;
/** How long the element may take for a seek, as into a hole, before it skips. */
const STUCK_TIMEOUT = 700;
const MIN_SKIP = 300;
/** What slower playback adds to the delay before a stall. */
const DRAINING_DELAY = 150;
/** Each error in the video interrupts the audio briefly, so video is withheld for longer after each further one. */
const MIN_ERROR_BACKOFF = 2000;
const MAX_ERROR_BACKOFF = 32_000;

export interface PlayoutOptions {
  element: HTMLMediaElement;
  clock: ClusterClock;
  minDelay: number;
  audioCodec: string | undefined;
  hasVideo: boolean;
  videoSize?: DisplaySize | undefined;
  onError: (error: unknown) => void;
}

function findMediaSource(): typeof MediaSource | undefined {
  const scope = globalThis as { MediaSource?: typeof MediaSource; ManagedMediaSource?: typeof MediaSource };
  return scope.MediaSource ?? scope.ManagedMediaSource;
}

/** Reports whether this browser can play H.264 and AAC through Media Source Extensions. */
export function isSupported(): boolean {
  return findMediaSource()?.isTypeSupported('video/mp4; codecs="avc1.42c01f,mp4a.40.2"') ?? false;
}

/** The playout buffer and clock of one timeline. Times are in ms. */
export class Playout {
  readonly pacer: Pacer;
  /** Set by the caller once the join's backlog has arrived. */
  isLive = false;
  /** Set by the caller while it knows that the next video span is not coming. */
  isVideoInterrupted = false;
  /** Set by the caller: the first playback does not start before this time. */
  startTime = 0;
  /** True from the first play until a stall, and again after it. */
  isPlaying = false;
  hasStarted = false;
  /** True once the element has been seeking, waiting or paused for STUCK_TIMEOUT, even with audio buffered. */
  isStuck = false;

  readonly #options: PlayoutOptions;
  #listeners = new AbortController();
  #source: MediaSource | undefined;
  #sourceUrl = "";
  #audioBuffer: TrackBuffer | undefined;
  #video: VideoQueue | undefined;
  #isOpen = false;
  #joinTime = 0;
  #audio: AudioSpan[] = [];
  #pendingAudio: AudioSpan[] = [];
  /** Video that arrives before the MediaSource opens. */
  #earlyVideo: VideoSpan[] = [];
  #isPositioned = false;
  #isPausedByUser = false;
  /** The position of a seek that waits for the video's SourceBuffer. */
  #seekTarget: number | undefined;
  /** When the element could last play. */
  #readyTime = 0;
  /** When the element last played, and whether it has skipped since then. */
  #progressTime = 0;
  #hasSkipped = false;
  #waitingSince = Infinity;
  #waitingAge = Infinity;
  /** The first arrival of this stall, and the first that was STEADY_DURATION after waitingSince. */
  #firstWaitTime = 0;
  #steadyTime = Infinity;
  /** True while audio older than MAX_DELAY plays, so a stall needs no second wait. */
  #isLate = false;
  /** When the last audio arrived, and playableLength just before. */
  #audioTime = 0;
  #arrivalLength = 0;
  #removedUntil = 0;
  /** The position before which video is withheld after an error, and the backoff for the next error. */
  #videoResumePosition = -Infinity;
  #errorBackoff = 0;

  constructor(options: PlayoutOptions) {
    this.#options = options;
    this.pacer = new Pacer(options.minDelay);
  }

  /** Takes the element over. Until then only the latest spans are kept. joinTime is when the viewer asked for the channel. */
  attach(joinTime: number): void {
    this.#joinTime = joinTime;
    this.#openSource();
  }

  /** Attaches a new MediaSource, which continues at startPosition. */
  #openSource(startPosition = 0): void {
    const Source = findMediaSource();
    if (!Source) throw new Error("this browser has neither MediaSource nor ManagedMediaSource");
    const source = new Source();
    this.#source = source;
    const { element, audioCodec, hasVideo, videoSize } = this.#options;
    this.#listeners = new AbortController();
    const { signal } = this.#listeners;
    // The error may come from an append that is still on the stack.
    const onError = (error: unknown) => queueMicrotask(() => signal.aborted || this.#handleError(error));
    const openBuffers = () => {
      // The element seeks to its start before anything is buffered, and otherwise ignores that seek.
      if (startPosition > 0) source.setLiveSeekableRange(0, startPosition / 1000);
      if (audioCodec) this.#audioBuffer = new TrackBuffer(source, "audio", audioCodec, onError);
      if (hasVideo) this.#video = new VideoQueue(new TrackBuffer(source, "video", FILLER_INIT.codec, onError), videoSize);
      for (const span of this.#earlyVideo.splice(0)) this.#video?.add(span, false);
      this.#isOpen = true;
      this.update(performance.now());
    };
    source.addEventListener("sourceopen", openBuffers, { signal, once: true });
    element.addEventListener("error", () => onError(new Error(`media element failed: ${element.error?.message}`)), { signal });
    element.addEventListener("loadedmetadata", () => this.update(performance.now()), { signal });
    element.addEventListener("waiting", () => this.#handleWaiting(), { signal });
    // ManagedMediaSource opens only on an element that cannot be played remotely.
    if (!("MediaSource" in globalThis)) element.disableRemotePlayback = true;
    this.#sourceUrl = URL.createObjectURL(source);
    element.src = this.#sourceUrl;
    if (startPosition > 0) element.currentTime = startPosition / 1000;
  }

  /** Any error ends a MediaSource. If video may have caused it, the audio continues on a new one. */
  #handleError(error: unknown): void {
    const { audioCodec, onError } = this.#options;
    const lastVideo = this.#video?.ranges.findLast(({ track }) => track !== TRACK_ENTRIES);
    if (!audioCodec || !lastVideo) {
      onError(error);
      return;
    }
    const position = this.position;
    if (position - this.#videoResumePosition > MAX_ERROR_BACKOFF) this.#errorBackoff = 0;
    this.#videoResumePosition = lastVideo.end - TOLERANCE + this.#errorBackoff;
    this.#errorBackoff = Math.min(Math.max(2 * this.#errorBackoff, MIN_ERROR_BACKOFF), MAX_ERROR_BACKOFF);
    this.close();
    this.#video = undefined;
    this.#pendingAudio = this.#audio.filter(({ end }) => end > position - RENDER_LEAD);
    this.#openSource(this.hasStarted ? position : 0);
    if (!this.hasStarted) {
      this.#isPositioned = false;
      return;
    }
    this.#readyTime = performance.now();
    if (!this.#isPausedByUser) this.#play();
  }

  /** The playhead on the timeline. */
  get position(): number {
    return this.#seekTarget ?? (this.#source ? this.#options.element.currentTime * 1000 : 0);
  }

  /** The audio span at the playhead. */
  get currentAudio(): AudioSpan | undefined {
    const position = this.position;
    return this.hasStarted ? this.#audio.findLast(({ start }) => start <= position + TOLERANCE) : undefined;
  }

  /** True while the playhead is in audio that the origin wrote for a silent host, or has stalled before such audio. */
  get isHostSilent(): boolean {
    return this.hasStarted && (this.currentAudio?.hold === true || (!this.isPlaying && this.#audio.at(-1)?.hold === true));
  }

  /** The capture time of the playhead, on the cluster's clock. */
  get programTime(): number | undefined {
    const audio = this.currentAudio;
    return audio && audio.captureTime + this.position - audio.start;
  }

  /** The video track on screen, or TRACK_ENTRIES for filler. */
  get videoTrack(): number {
    const position = this.position;
    return this.#video?.ranges.findLast(({ start }) => start <= position + TOLERANCE)?.track ?? TRACK_ENTRIES;
  }

  /** The audio that is buffered ahead of the playhead. */
  get bufferLength(): number {
    return Math.max(0, (this.#audio.at(-1)?.end ?? 0) - this.position);
  }

  /** The part of bufferLength that plays before a stall. */
  get playableLength(): number {
    return Math.max(0, this.bufferLength - RENDER_LEAD);
  }

  /** Reports whether the source buffers can take a channel with these tracks. */
  accepts(hasAudio: boolean, hasVideo: boolean): boolean {
    return hasAudio === (this.#options.audioCodec !== undefined) && hasVideo === this.#options.hasVideo;
  }

  /** The earliest position at which new video can be shown. */
  get videoDeadline(): number {
    const last = this.#video?.ranges.at(-1);
    return Math.max(this.position + VIDEO_RENDER_LEAD, last?.track === TRACK_ENTRIES ? last.end : 0);
  }

  /** Drops the video of a join that has not started to play, and waits for other video. */
  restartJoin(): void {
    this.#video?.clear();
    [this.#earlyVideo, this.#isPositioned, this.isLive] = [[], false, false];
  }

  /** Records the arrival of a live span of track, whose first frame has captureTime. */
  observeArrival(now: number, track: number, captureTime: number): void {
    const lead = track === TRACK_AUDIO || !this.#options.audioCodec ? RENDER_LEAD : VIDEO_RENDER_LEAD;
    this.pacer.observeArrival(now, this.#options.clock.measureAge(now, captureTime) + lead);
  }

  addAudio(now: number, span: AudioSpan): void {
    this.#observeWait(now, this.#options.clock.measureAge(now, span.captureTime));
    [this.#audioTime, this.#arrivalLength] = [now, this.playableLength];
    this.#audio.push(span);
    if (span.track === TRACK_AUDIO) this.#pendingAudio.push(span);
  }

  #observeWait(now: number, age: number): void {
    const pause = now - this.#audioTime;
    const isFirst = this.#waitingSince === Infinity || (this.hasStarted && pause > MAX_WAIT - MAX_DELAY);
    if (isFirst) this.#firstWaitTime = now;
    const isUnsteady = age < this.#waitingAge - MIN_SKIP / 3 || pause > MAX_STEADY_PAUSE;
    if (isFirst || (this.hasStarted && isUnsteady && now - this.#firstWaitTime < MAX_WAIT))
      [this.#waitingSince, this.#waitingAge, this.#steadyTime] = [now, age, Infinity];
    if (this.#isLate || now - this.#waitingSince >= STEADY_DURATION) this.#steadyTime = Math.min(this.#steadyTime, now);
  }

  /** Adds a decodable span. See VideoQueue.add. */
  addVideo(span: VideoSpan, isProvisional: boolean): void {
    if (span.start < this.#videoResumePosition) return;
    if (this.#isOpen) this.#video?.add(span, isProvisional);
    else this.#earlyVideo.push(span);
  }

  /** Appends what is due and steers the element. The caller runs it after each change, and every few tens of ms. */
  update(now: number): void {
    const newest = this.#audio.at(-1);
    if (!this.#isOpen && newest) this.#discardStaleParts(newest);
    if (!this.#isOpen || !newest || this.#options.element.error) return;
    this.#isPausedByUser = this.#options.element.paused && this.hasStarted;
    this.#replaceEvictedMedia();
    for (const span of this.#pendingAudio.splice(0)) this.#audioBuffer?.append(span.init, span.data);
    this.#video?.appendSpans(this.position, this.isPlaying);
    if (this.isPlaying) this.#steer(now, newest);
    else this.#tryStart(now, newest);
    if (this.hasStarted) this.#fillVideo(newest);
    this.#trimBuffers(newest);
    this.isStuck = now - this.#progressTime > STUCK_TIMEOUT;
  }

  close(): void {
    this.#listeners.abort();
    this.#audioBuffer?.close();
    this.#video?.buffer.close();
    [this.#isOpen, this.#seekTarget] = [false, undefined];
    URL.revokeObjectURL(this.#sourceUrl);
  }

  /** Bounds the spans that wait for the MediaSource, which a preload lacks and which does not open in a background tab. */
  #discardStaleParts(newest: AudioSpan): void {
    const oldest = newest.start - MAX_DELAY;
    this.#audio = this.#audio.filter(({ end }) => end > oldest);
    this.#pendingAudio = this.#pendingAudio.filter(({ end }) => end > oldest);
    const first = this.#earlyVideo.findLastIndex(({ keyframe, start }) => keyframe && start <= oldest);
    this.#earlyVideo = this.#earlyVideo.filter(({ end }, index) => index >= first && end > newest.end - BACK_BUFFER);
  }

  /** A ManagedMediaSource may evict any media at any time. */
  #replaceEvictedMedia(): void {
    const [position, buffer] = [this.position, this.#audioBuffer];
    if (buffer && buffer.takeRemovedEnd() > position)
      this.#pendingAudio = this.#audio.filter((span) => span.end > position && !buffer.hasRange(span));
    if (this.#video && this.#video.buffer.takeRemovedEnd() > position) this.#video.handleEviction(position);
  }

  #seekTo(position: number): void {
    const startSeek = () => {
      if (this.#seekTarget === position) this.#seekTarget = undefined;
      // An element clamps a seek to the range in which all tracks are buffered, but filler is appended only at the playhead.
      if (this.#source?.readyState === "open") this.#source.setLiveSeekableRange(0, (Math.max(position, 0) + TOLERANCE) / 1000);
      this.#options.element.currentTime = position / 1000;
    };
    const mustWait = this.#video?.prepareSeek(position) || this.#seekTarget !== undefined;
    this.#seekTarget = position;
    if (mustWait) this.#video?.buffer.runAfterOperations(startSeek);
    else startSeek();
  }

  /** After filler, the video since the keyframe must be decoded again, so a span that is merely late is awaited first. */
  #fillVideo(newest: AudioSpan): void {
    const [position, last] = [this.position, this.#video?.ranges.at(-1)];
    const videoLead = (last?.end ?? -Infinity) - position;
    if (!this.#video || this.#video.hasPending || videoLead >= FILLER_LEAD) return;
    const blocksAudio = this.#options.element.seeking && this.isPlaying && this.bufferLength > RESUME_BUFFER;
    // Video that arrives in time can follow filler only if that stops growing.
    const extendsFiller = last?.track === TRACK_ENTRIES && this.#video.decodableEnd < position;
    if (this.isVideoInterrupted || extendsFiller || videoLead < -VIDEO_GRACE || blocksAudio) {
      // Ending at a part boundary lets a keyframe in the next part follow.
      const covering = this.#audio.find(({ end }) => end > position + FILLER_LEAD) ?? newest;
      this.#video.appendFiller(Math.min(covering.end - 25, position + FILLER_LEAD + 70), position);
    }
  }

  #steer(now: number, newest: AudioSpan): void {
    const { element, clock } = this.#options;
    const isWaiting = element.seeking || element.readyState < element.HAVE_FUTURE_DATA;
    if (!isWaiting) this.#readyTime = now;
    if (element.paused) return;
    if (!isWaiting) [this.#progressTime, this.#hasSkipped] = [now, false];
    const delay = clock.measureAge(now, this.programTime ?? newest.captureTime);
    this.#isLate &&= delay > MAX_DELAY || this.#needsLateTarget;
    const targetPosition = this.#findTargetPosition(now, newest);
    const shouldSkip = isWaiting ? now - this.#readyTime > STUCK_TIMEOUT : delay > MAX_DELAY;
    const gain = targetPosition - this.position;
    if (shouldSkip && (gain >= MIN_SKIP || (delay - gain <= MAX_DELAY - DRAINING_DELAY && !isWaiting))) {
      // The last skip went to buffered audio, so video blocks the element, as when its keyframe is far behind.
      if (this.#hasSkipped && this.#audioBuffer) this.#video?.clear();
      [this.#readyTime, this.#hasSkipped] = [now, isWaiting];
      this.#seekTo(targetPosition);
    }
    const isOverdue = clock.measureAge(now, newest.captureTime + newest.end - newest.start) + RENDER_LEAD > this.pacer.overdueAge;
    const isDraining = isOverdue && this.bufferLength < LOW_BUFFER && delay < MAX_DELAY - DRAINING_DELAY;
    // A target above MAX_DELAY must not slow timely audio into being late.
    const minRate = !this.#isLate && delay > MAX_DELAY - DRAINING_DELAY && delay < MAX_DELAY + DRAINING_DELAY ? 1 : 0;
    const rate = isDraining ? DRAINING_RATE : Math.max(this.pacer.updateRate(delay), minRate);
    this.#setRate(rate);
  }

  /** Avoids a rate at which the element would read beyond the buffered audio. */
  #setRate(requested: number): void {
    const { element } = this.#options;
    const lacksLead = Math.min(this.#arrivalLength, this.playableLength) < STRETCH_LEAD + RENDER_LEAD * (requested - 1);
    const rate = !lacksLead || requested === 1 ? requested : requested > 1 ? 1 : DRAINING_RATE;
    if (rate !== element.playbackRate) element.playbackRate = rate;
  }

  #handleWaiting(): void {
    const { element } = this.#options;
    if (!this.isPlaying || element.seeking || element.readyState >= element.HAVE_FUTURE_DATA) return;
    [this.isPlaying, this.#waitingSince, this.#steadyTime] = [false, Infinity, Infinity];
    this.update(performance.now());
  }

  /** Returns the point that was captured the target ago, with enough audio after it to play. */
  #findTargetPosition(now: number, newest: AudioSpan, target = this.pacer.target): number {
    const position = newest.start + this.#options.clock.measureAge(now, newest.captureTime) - target;
    const latest = Math.min(position, newest.end - RESUME_BUFFER);
    return Math.max(latest, this.#audio.find(({ end }) => end > latest)?.start ?? latest);
  }

  /** Whether the arrivals need a delay above MAX_DELAY. */
  get #needsLateTarget(): boolean {
    return this.pacer.minTarget > Math.max(MAX_DELAY, this.#options.minDelay);
  }

  #tryStart(now: number, newest: AudioSpan): void {
    const { element, clock } = this.#options;
    const video = this.#video?.ranges ?? [];
    if (element.readyState < element.HAVE_METADATA && video.length > 0) return;
    // A path that wavers around MAX_DELAY would stall at every turn, so it counts as beyond it.
    const maxAge = MAX_DELAY - (this.hasStarted && this.#needsLateTarget ? PART_DURATION : 0);
    const isStale = clock.measureAge(now, newest.captureTime) > maxAge;
    const isSteady = now - this.#steadyTime >= BURST_PAUSE && now - this.#audioTime <= MAX_STEADY_PAUSE;
    if (isStale && !isSteady) {
      element.playbackRate = 0; // Otherwise the element would play the stale audio by itself.
      return;
    }
    element.playbackRate = 1;
    let position = this.#findTargetPosition(now, newest, this.pacer.target);
    if (this.hasStarted) {
      if (this.bufferLength < RESUME_BUFFER) return;
      const isHole = !this.#audio.some(
        ({ start, end }) => start <= this.position + RESUME_BUFFER && this.position + RESUME_BUFFER <= end,
      );
      const isLate = clock.measureAge(now, this.programTime ?? 0) > MAX_DELAY;
      // The seek is needed in either case: it resets the buffer threshold that Chromium doubles at each stall.
      position = Math.max(this.position + DISPLAY_LEAD, isHole || isLate ? position : 0);
    } else {
      const first = Math.max(this.#audio[0]?.start ?? 0, video[0]?.start ?? 0) + TOLERANCE;
      if (!this.#isPositioned && video.length > 0 && first < newest.end) {
        // The keyframe is on screen while the rest of the backlog arrives.
        this.#isPositioned = true;
        this.#seekTo(first);
      }
      // A slow link would take long to deliver its backlog, so playback starts behind its target.
      const covered = Math.min(position, (video.at(-1)?.end ?? -Infinity) - MIN_JOIN_VIDEO);
      const startsEarly =
        !this.isLive &&
        (this.pacer.reserve > 0 || now - this.#waitingSince >= MIN_JOIN_WAIT) &&
        covered >= Math.max(first, this.#findTargetPosition(now, newest, MAX_TARGET));
      if (startsEarly) position = covered;
      const isReady =
        now >= this.startTime &&
        (startsEarly || (this.isLive && this.#findTargetPosition(now, newest, this.pacer.minTarget) > first));
      if (!isReady && now < Math.max(this.#joinTime + JOIN_DEADLINE, this.#waitingSince + MIN_JOIN_WAIT)) return;
      if (position - first < MIN_SKIP / 3 && first < newest.end) position = first;
    }
    if (this.hasStarted || !this.#isPositioned || position > this.position + TOLERANCE) this.#seekTo(position);
    const isFirstStart = !this.hasStarted;
    [this.isPlaying, this.hasStarted, this.#readyTime, this.#isLate] = [true, true, now, isStale];
    if (!isFirstStart) return;
    this.#progressTime = now;
    this.#play();
  }

  #play(): void {
    const { element } = this.#options;
    element.play().catch((error: DOMException) => {
      // Browsers allow autoplay without a user gesture only when muted.
      if (error.name !== "NotAllowedError" || element.muted) return;
      element.muted = true;
      this.#play();
    });
  }

  #trimBuffers(newest: AudioSpan): void {
    // A paused element keeps a bounded buffer too, and resumes at the live point.
    const end = newest.end - BACK_BUFFER;
    if (!this.hasStarted || end < this.#removedUntil + BACK_BUFFER / 2) return;
    if (this.position < end + BACK_BUFFER / 2) this.#seekTo(newest.start);
    this.#removedUntil = end;
    this.#audioBuffer?.removeBefore(end);
    this.#video?.removeBefore(end);
    this.#audio = this.#audio.filter((range) => range.end > end);
  }
}
