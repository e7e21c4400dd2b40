// The twin of client/publisher_routing.go. Times are in ms since the publisher's start.
import type { Backlog } from "./backlog";
import { ClusterClock } from "./cluster-clock";
import { convertRefusal, PublishError } from "./errors";
import { CLAIM_ALL_DELAY, Link, type LinkOwner, PONG_TIMEOUT, STANDBY_PING_INTERVAL } from "./link";
import {
  type Acknowledgement,
  AUDIO_TRACK,
  ClaimReason,
  CONTROL_LANE,
  compareTerms,
  type HostMessage,
  type Lane,
  type NodeMessage,
  type Route,
  type Term,
  VIDEO_LANE,
} from "./protocol";
import { MAX_LIVE_LAG, Sender } from "./sender";
import { TAKEOVER_DELAY, Takeover } from "./takeover";
import { MAINTENANCE_INTERVAL, MAX_QUEUE_DELAY, MIN_VIDEO_WINDOW, VideoWindow } from "./window";

/** The extra time that the preferred origin has at the start. */
const FIRST_ORIGIN_DELAY = 1500;
/** Keeps links with about the same round trip in their order. */
const ROUND_TRIP_RESOLUTION = 10;
/** How long only an earlier generation may answer before the publisher stops. */
const EARLIER_GENERATION_TIMEOUT = 15_000;
/** Bounds the connections to seed URLs that are not replicas. */
const MAX_SEED_LINKS = 6;
/** The longest time between two changes of origin that have a common cause. */
const SLOW_UPLINK_WINDOW = 15_000;

export interface RouterOwner {
  getTime(): number;
  report(acknowledgements: Acknowledgement[]): void;
  handleFinish(endShow: boolean): void;
  /** Runs after each message, which may allow more media to be sent. */
  handleProgress(): void;
  stop(error: PublishError): void;
}

/** Keeps a link to every replica of a channel, and starts the session at whichever is the origin. */
export class Router implements LinkOwner {
  /** The link to the origin. */
  active: Link | undefined;
  readonly clock = new ClusterClock();
  /** The cluster time at sessionDelay after the publisher's start, both in µs. It is 0 until the clock is settled. */
  session = 0;
  private sessionDelay = 0;
  /** The origin's latest advice in bit/s, or 0. */
  targetBitrate = 0;
  /** Describes the latest failed connection. */
  connectionError = "";
  /** Set once a newer publisher has the channel. This one then only sends its backlog. */
  replacement: PublishError | undefined;
  /** In the order of their round trips. */
  private links: Link[] = [];
  private replicaUrls: string[] = [];
  private seedCount = 0;
  /** That of the latest Start. */
  private term: Term | undefined;
  /** The first Start replaces the channel's host, so it waits for requestStart. */
  private isStartRequested = false;
  private hasChangedGeneration = false;
  private takeover = new Takeover(0);
  private maintainedAt = -Infinity;
  /** When an origin was last heard, or is first expected. */
  private originHeardAt = FIRST_ORIGIN_DELAY;
  /** When the origin last changed, if audio was late then. */
  private lateChangeAt = -Infinity;
  /** Since when all replicas have had a generation before that of term. */
  private restoredAt: number | undefined;

  constructor(
    private readonly seedUrls: string[],
    readonly channel: string,
    readonly streamKey: string,
    private readonly backlog: Backlog,
    private readonly owner: RouterOwner,
  ) {}

  getTime(): number {
    return this.owner.getTime();
  }

  /** Reports whether the origin has been silent or absent for CLAIM_ALL_DELAY. */
  isOriginMissing(now: number): boolean {
    return now - this.originHeardAt > CLAIM_ALL_DELAY + (this.active?.state.minRoundTrip ?? 0);
  }

  /** Connects, pings, replaces silent links and looks for an origin. */
  maintain(now: number): void {
    const isOriginMissing = this.isOriginMissing(now);
    if (now - this.maintainedAt >= MAINTENANCE_INTERVAL) {
      const awaitsOrigin = !isOriginMissing && this.active?.state.sender?.awaitsOrigin();
      this.backlog.updateCreditDelay(awaitsOrigin ? MAINTENANCE_INTERVAL : 0, now);
      this.maintainedAt = now - Math.min(now - this.maintainedAt - MAINTENANCE_INTERVAL, MAINTENANCE_INTERVAL / 5);
      this.checkAcknowledgements(now);
      this.checkGeneration(now);
      for (const link of this.links) this.maintainLink(link, now, isOriginMissing);
      for (const url of this.replicaUrls) this.addLink(url);
      this.reportStandbys();
      if (this.links.length === 0 || ((isOriginMissing || this.replicaUrls.length === 0) && this.links.length < MAX_SEED_LINKS)) {
        this.addLink(this.seedUrls[this.seedCount++ % this.seedUrls.length] ?? "");
      }
    }
    for (const link of this.links) link.maintainConnection(now, !this.active || isOriginMissing);
  }

  /**
   * Converts a frame's capture time from ms since the publisher's start to µs since the session's. The first frame
   * starts the session, which is then newer than the hosts that have started while the publisher was idle.
   */
  convertCaptureTime(capturedAt: number): number {
    if (!this.isStartRequested) {
      this.sessionDelay = Math.round(1000 * Math.min(Math.max(capturedAt, 0), this.getTime()));
      this.session &&= this.clock.start + this.sessionDelay;
    }
    // The session is the first estimate of its start, so earlier frames need no correction.
    return Math.round(1000 * capturedAt) - (this.session === 0 ? this.sessionDelay : this.session - this.clock.start);
  }

  /** Marks that the session has something to send. */
  requestStart(): void {
    if (this.isStartRequested) return;
    this.isStartRequested = true;
    this.selectOrigin(this.getTime());
  }

  reconnect(): void {
    for (const link of this.links) link.disconnect("the application requested a reconnect");
  }

  close(): void {
    for (const link of this.links.splice(0)) link.close();
    this.seedUrls.length = this.replicaUrls.length = 0;
    this.active = undefined;
  }

  handleConnect(): void {
    this.selectOrigin(this.getTime());
    this.owner.handleProgress();
  }

  handleDisconnect(link: Link, cause: string): void {
    this.connectionError = `${link.url}: ${cause}`;
    this.selectOrigin(this.getTime());
  }

  handleMessage(link: Link, lane: Lane, message: NodeMessage): void {
    const [now, { state }] = [this.getTime(), link];
    if (lane === VIDEO_LANE) state.videoAwaitingSince = undefined;
    else state.heardAt = now;
    if (lane === CONTROL_LANE && link === this.active) this.originHeardAt = now;
    switch (message.type) {
      case "refusal":
        this.handleRefusal(link, convertRefusal(message.code, message.reason), now);
        break;
      case "route":
        this.handleRoute(link, message, now);
        break;
      case "pong":
        if (lane === CONTROL_LANE) this.handlePong(link, message.value / 1000, message.clusterTime, now);
        else link.confirmDelivery(message.value, now, link === this.active);
        break;
      case "acknowledgement": {
        const { type: _, ...acknowledgement } = message;
        // Only the current origin may discard: an earlier one lacks the latest entries.
        if (message.saved || link === this.active) this.owner.report(this.backlog.acknowledge(acknowledgement));
        break;
      }
      case "resume":
        if (state.sender && state.startedTerm && compareTerms(message.term, state.startedTerm) === 0)
          state.sender.isResumed = true;
        break;
      case "credit":
        state.sender?.addCredit(message.byteCount, message.renditionCount);
        break;
      case "targetBitrate":
        if (link === this.active) this.targetBitrate = message.bitrate;
        break;
      case "finish":
        this.owner.handleFinish(message.endShow);
    }
    this.owner.handleProgress();
  }

  private isReplica(link: Link): boolean {
    return this.replicaUrls.some((url) => url === link.url || url === link.state.route?.selfUrl);
  }

  private addLink(url: string): void {
    if (url && !this.links.some((link) => link.url === url || link.state.route?.selfUrl === url))
      this.links.push(new Link(url, this));
  }

  private maintainLink(link: Link, now: number, isOriginMissing: boolean): void {
    const [isReplica, isActive, { state }] = [this.isReplica(link), link === this.active, link];
    const isSurplus = (this.active && !isOriginMissing) || (this.links.length >= MAX_SEED_LINKS && !link.isConnected);
    if (!isReplica && !isActive && isSurplus) {
      link.close();
      this.links = this.links.filter((other) => other !== link);
    }
    if (!link.isConnected) return;
    if (link.isSilent(now)) {
      link.disconnect(`the node did not answer within ${PONG_TIMEOUT} ms`);
      return;
    }
    if (isActive || isOriginMissing || this.takeover.lateSince !== undefined || now - state.pingedAt >= STANDBY_PING_INTERVAL) {
      link.sendPing(now, isActive);
    }
    // Only the time in which this replica answers is evidence against the origin. After an
    // outage of the host's own network, the origin's link may be the last to recover.
    const isResponding = now - state.heardAt < 2 * MAINTENANCE_INTERVAL && now - (state.respondingSince ?? now) > CLAIM_ALL_DELAY;
    if (isOriginMissing && isReplica && !isActive && isResponding) {
      link.send(CONTROL_LANE, { type: "claim", reason: ClaimReason.originUnreachable });
    }
  }

  /** Tells the origin where it could hand over to, nearest first, when that changes. */
  private reportStandbys(): void {
    const getRank = ({ state }: Link) => Math.floor(state.minRoundTrip / ROUND_TRIP_RESOLUTION);
    this.links.sort((a, b) => getRank(a) - getRank(b));
    // The queue of a bottleneck that all paths share is empty at times, so one prompt ping does not show a free path.
    const isFree = ({ state }: Link) =>
      state.roundTrip - state.minRoundTrip < MAX_QUEUE_DELAY && state.queuedAt <= (this.takeover.lateSince ?? Infinity);
    const urls = this.links
      .filter((link) => link !== this.active && isFree(link))
      .flatMap(({ state }) => state.route?.selfUrl ?? []);
    if (this.active && urls.join() !== this.active.state.reportedStandbys) {
      this.active.state.reportedStandbys = urls.join();
      this.active.send(CONTROL_LANE, { type: "standbys", urls });
    }
  }

  /** Asks a standby to replace an origin that is late. */
  private checkAcknowledgements(now: number): void {
    const standbys = this.links
      .filter((link) => link !== this.active && this.isReplica(link))
      .map((link) => ({ ...link.state, link }));
    const delays = this.active && !this.replacement ? [this.backlog.measureAudioDelay(), this.backlog.measureVideoDelay()] : [];
    const claim = this.takeover.planClaim(delays[0] ?? 0, delays[1] ?? 0, standbys, now);
    claim?.[0].link.send(CONTROL_LANE, { type: "claim", reason: claim[1] });
  }

  /** Stops the publisher if every replica stays in an earlier generation, and one of them is its origin. */
  private checkGeneration(now: number): void {
    const routes = this.replicaUrls.map((url) => this.links.find(({ state }) => state.route?.selfUrl === url)?.state.route);
    if (this.active || routes.some((route) => !route || route.term.generation >= (this.term?.generation ?? 0))) {
      this.restoredAt = undefined;
    } else if (routes.some((route) => route?.isOrigin)) {
      this.restoredAt ??= now;
      if (now - this.restoredAt > EARLIER_GENERATION_TIMEOUT) {
        this.owner.stop(new PublishError("cluster-restored", "the cluster was restored to an earlier generation of the channel"));
      }
    }
  }

  private handleRoute(link: Link, route: Route, now: number): void {
    link.state.route = route;
    this.selectOrigin(now);
    if (!this.active || link === this.active) {
      this.replicaUrls = [...route.urls];
      for (const url of route.urls) this.addLink(url);
    }
    if (!this.active && !link.state.hasClaimed && route.urls[0] === route.selfUrl) {
      link.state.hasClaimed = true;
      link.send(CONTROL_LANE, { type: "claim", reason: ClaimReason.noOrigin });
    }
  }

  private handlePong(link: Link, sentAt: number, clusterTime: number, now: number): void {
    const { state } = link;
    if (sentAt > now) return;
    link.observePong(sentAt, now);
    if (link === this.active) this.takeover.observeRoundTrip(state.roundTrip, state.minRoundTrip);
    // The minimum rises slowly, so that it follows a change of route.
    state.minRoundTrip += 0.5;
    if (link === this.active || !this.active) this.clock.addSample(sentAt, now, clusterTime);
    if (link === this.active) state.minRoundTrip = state.window.adjust(sentAt, state.roundTrip, state.minRoundTrip);
    if (this.session === 0 && this.clock.isSettled) {
      this.session = this.clock.start + this.sessionDelay;
      this.selectOrigin(now);
    } else if (this.session === 0 && state.awaitingSince === undefined) {
      link.sendPing(now, false);
    }
  }

  /** Stops the publisher, unless the refusal may come from a node whose copy of the registry lags behind the origin's. */
  private handleRefusal(link: Link, error: PublishError, now: number): void {
    const isLocal = error.code === "unauthorized" || error.code === "unknown-channel";
    const hasNoOrigin = !this.active && (this.replicaUrls.length === 0 || now - this.originHeardAt > PONG_TIMEOUT);
    // An origin of an earlier release also refuses the Start that has is_replaced.
    if (error.code === "replaced" && !link.state.sender?.isReplaced) this.replacement = error;
    else if (!isLocal || link === this.active || hasNoOrigin) this.owner.stop(error);
    link.disconnect(error.message);
  }

  /**
   * Makes the origin with the latest term active, and starts the session there if that is a change.
   * It never returns to an earlier generation, which cannot know what a later one has saved.
   */
  private selectOrigin(now: number): void {
    let [origin, term]: [Link?, Term?] = [];
    for (const link of this.links) {
      const { route } = link.state;
      const isEligible = link.isConnected && route?.isOrigin && route.term.generation >= (this.term?.generation ?? 0);
      if (isEligible && (!term || compareTerms(route.term, term) > 0)) [origin, term] = [link, route.term];
    }
    if (this.session === 0 || !origin || !term) {
      this.active = undefined;
    } else if (!this.isStartRequested) {
      if (origin !== this.active) [this.active, this.originHeardAt] = [origin, now];
    } else if (origin !== this.active || !origin.state.startedTerm || compareTerms(origin.state.startedTerm, term) !== 0) {
      this.startSession(origin, term, now);
    }
  }

  private startSession(origin: Link, term: Term, now: number): void {
    const [{ backlog }, { state }] = [this, origin];
    // If audio was also late at a recent previous change, the host's own uplink is the likely cause.
    const isLate = this.term !== undefined && backlog.measureAudioDelay() >= TAKEOVER_DELAY;
    // A path that has carried audio for much longer than any video is narrow too.
    const isVideoStarved =
      backlog.getQueue(AUDIO_TRACK).savedCount > 0 && backlog.measureVideoDelay() - backlog.measureAudioDelay() > MAX_LIVE_LAG;
    const isUplinkSlow = isVideoStarved || (isLate && now - this.lateChangeAt < SLOW_UPLINK_WINDOW + this.takeover.dwell);
    this.lateChangeAt = isLate ? now : -Infinity;
    this.takeover = new Takeover(now, this.takeover);
    this.hasChangedGeneration ||= this.term !== undefined && this.term.generation !== term.generation;
    [this.active, this.term, state.startedTerm, this.originHeardAt] = [origin, term, term, now];
    backlog.requireKeyframes();
    const discards = backlog.discardUndecodable();
    const firstUnacknowledged = backlog.queues.map(({ first }) => first);
    firstUnacknowledged[0] = Number(this.hasChangedGeneration);
    [state.sender, state.window, state.reportedStandbys] = [
      new Sender(backlog, now),
      new VideoWindow(state.window.sent, now),
      "",
    ];
    // A full video window would keep audio late, and so cause the next change of origin.
    if (isUplinkSlow) [state.window.size, state.controlBackloggedAt] = [MIN_VIDEO_WINDOW, now];
    if (this.replacement) state.sender.markReplaced();
    const start: HostMessage = {
      type: "start",
      term,
      session: this.session,
      firstUnacknowledged,
      isReplaced: state.sender.isReplaced,
    };
    origin.send(CONTROL_LANE, start);
    origin.send(VIDEO_LANE, start);
    this.owner.report(discards);
  }
}
