// The twin of client/publisher_link.go. Times are in ms since the publisher's start.
import { describeError } from "./errors";
import {
  CONTROL_LANE,
  type HostMessage,
  type Lane,
  MessageReader,
  MessageWriter,
  type NodeMessage,
  type Route,
  SUBPROTOCOL,
  type Term,
  VIDEO_LANE,
} from "./protocol";
import { type Finish, MAX_BATCH_SIZE, type Sender } from "./sender";
import { findRetransmissionTime, MAINTENANCE_INTERVAL, MAX_QUEUE_DELAY, VideoWindow } from "./window";

export const STANDBY_PING_INTERVAL = 2000;
/** Applies to the video lane of the link to the origin. */
const VIDEO_PING_INTERVAL = 500;
/** How long an origin is silent or absent before the publisher asks the other replicas to take over. */
export const CLAIM_ALL_DELAY = 750;
/** How long a ping may be unanswered, with nothing else heard, before the link is replaced. */
export const PONG_TIMEOUT = 3000;
/** Applies to each lane. It covers the SYNs at 0, 1 and 3 s. */
const CONNECT_TIMEOUT = 4000;
const MIN_RECONNECT_DELAY = 100;
/**
 * The longest delay while the show waits for an origin, and otherwise. A
 * browser delays all new WebSockets of a page by seconds once many have failed.
 */
const MAX_URGENT_RECONNECT_DELAY = 500;
const MAX_RECONNECT_DELAY = 5000;
const MAX_VIDEO_BATCH_SIZE = 8 << 10;
/** A ping follows video this often, so that the encoder learns of a queue before the window does. */
const PROBE_INTERVAL = 80;

/** What a link knows about its node. It is reset at each reconnect. */
export class LinkState {
  route: Route | undefined;
  startedTerm: Term | undefined;
  hasClaimed = false;
  sender: Sender | undefined;
  window = new VideoWindow(0, 0);
  reportedStandbys = "";
  roundTrip = 0;
  minRoundTrip = 0;
  pingedAt = -Infinity;
  videoPingedAt = -Infinity;
  heardAt = -Infinity;
  /** When the last answered ping was sent, and when one last showed a queue. */
  pongSentAt = -Infinity;
  queuedAt = -Infinity;
  /** When the control lane last had more to send than one write takes. */
  controlBackloggedAt = -Infinity;
  /** When the node first answered after the link's last interruption. */
  respondingSince: number | undefined;
  /** When the oldest unanswered ping was sent, at the latest. */
  awaitingSince: number | undefined;
  /** Since when the video lane has owed an answer that no queue explains. */
  videoAwaitingSince: number | undefined;
  /** The unanswered pings that follow video, with the byte counts that they carry. */
  probes: { byteCount: number; sentAt: number }[] = [];
  probedAt = -Infinity;
}

export interface LinkOwner {
  readonly channel: string;
  readonly streamKey: string;
  getTime(): number;
  handleMessage(link: Link, lane: Lane, message: NodeMessage): void;
  handleConnect(): void;
  handleDisconnect(link: Link, cause: string): void;
}

/** The connection to one regional node, which is one WebSocket for each lane, across reconnects. */
export class Link {
  state = new LinkState();
  /** True while both lanes are open. */
  isConnected = false;
  private sockets: WebSocket[] = [];
  private readonly writer = new MessageWriter();
  /** When the latest lane started to connect, or the link went down. */
  private changedAt = -Infinity;
  private reconnectDelay = MIN_RECONNECT_DELAY / 2;

  constructor(
    readonly url: string,
    private readonly owner: LinkOwner,
  ) {}

  /** Starts a connection when its backoff has passed, and ends an attempt after its timeout. */
  maintainConnection(now: number, isUrgent: boolean): void {
    if (this.sockets.length === 0) {
      if (now - this.changedAt >= Math.min(this.reconnectDelay, isUrgent ? MAX_URGENT_RECONNECT_DELAY : Infinity)) {
        this.openLane(CONTROL_LANE);
      }
    } else if (!this.isConnected && now - this.changedAt > CONNECT_TIMEOUT) {
      this.disconnect(`no connection within ${CONNECT_TIMEOUT} ms`);
    }
  }

  /** Closes both lanes without a notice to the owner. */
  close(): void {
    for (const socket of this.sockets) {
      socket.onopen = socket.onmessage = socket.onclose = null;
      socket.close();
    }
    [this.sockets, this.isConnected, this.state] = [[], false, new LinkState()];
  }

  disconnect(cause: string): void {
    const now = this.owner.getTime();
    const wasStable = this.isConnected && now - this.changedAt > 1000;
    this.reconnectDelay = wasStable ? MIN_RECONNECT_DELAY : Math.min(2 * this.reconnectDelay, MAX_RECONNECT_DELAY);
    this.changedAt = now;
    this.close();
    this.owner.handleDisconnect(this, cause);
  }

  send(lane: Lane, message: HostMessage): void {
    this.writer.write(message);
    this.flush(lane);
  }

  sendPing(now: number, isOrigin: boolean): void {
    const { state } = this;
    this.send(CONTROL_LANE, { type: "ping", value: Math.floor(1000 * now) });
    if (this.isConnected && now - state.videoPingedAt >= (isOrigin ? VIDEO_PING_INTERVAL : STANDBY_PING_INTERVAL)) {
      state.videoPingedAt = now;
      state.videoAwaitingSince ??= now;
      this.send(VIDEO_LANE, { type: "ping", value: state.window.sent });
    }
    state.pingedAt = Math.floor(1000 * now) / 1000;
    state.awaitingSince ??= now;
  }

  /** Takes the pong of the control lane's ping that was sent at sentAt. */
  observePong(sentAt: number, now: number): void {
    const { state } = this;
    state.awaitingSince = state.pingedAt > sentAt ? sentAt + MAINTENANCE_INTERVAL : undefined;
    state.roundTrip = now - sentAt;
    state.minRoundTrip = Math.min(state.minRoundTrip || state.roundTrip, state.roundTrip);
    const queueDelay = state.roundTrip - state.minRoundTrip;
    if (state.respondingSince === undefined || queueDelay > CLAIM_ALL_DELAY) state.respondingSince = now;
    if (queueDelay > MAX_QUEUE_DELAY) state.queuedAt = now;
    state.pongSentAt = sentAt;
  }

  /** Detects a silent node, and the loss of the video lane alone. Time in which the control lane is slow does not count for that. */
  isSilent(now: number): boolean {
    const { state } = this;
    const [waited, silence] = [now - (state.awaitingSince ?? now), now - state.heardAt];
    if (waited > PONG_TIMEOUT && silence > PONG_TIMEOUT) return true;
    if (state.videoAwaitingSince === undefined) return false;
    const isSlow = waited > state.minRoundTrip + CLAIM_ALL_DELAY || state.roundTrip - state.minRoundTrip > MAX_QUEUE_DELAY;
    if (isSlow || silence > STANDBY_PING_INTERVAL + 2 * MAINTENANCE_INTERVAL) state.videoAwaitingSince = now;
    return now - state.videoAwaitingSince > PONG_TIMEOUT;
  }

  /** Takes a pong of the video lane, which confirms byteCount bytes. */
  confirmDelivery(byteCount: number, now: number, isOrigin: boolean): void {
    const { state } = this;
    state.probes = state.probes.filter((probe) => probe.byteCount > byteCount);
    if (state.window.confirmDelivery(byteCount, now, state.minRoundTrip)) this.sendPing(now, isOrigin);
  }

  /** Returns how long video has waited, here or in the network. */
  measureVideoWait(now: number): number {
    return Math.max(now - Math.min(this.state.sender?.findOldestUnsentVideo() ?? Infinity, this.findProbeDeadline()), 0);
  }

  /** Sends the origin all that its sender and its window allow. */
  sendMedia(now: number, finish: Finish | undefined): void {
    const { state, writer } = this;
    const { sender, window } = state;
    if (!sender) return;
    sender.skipToLivePoint(now);
    while ((this.sockets[CONTROL_LANE]?.bufferedAmount ?? Infinity) < MAX_BATCH_SIZE) {
      sender.writeControlLane(writer, finish);
      if (this.flush(CONTROL_LANE) < MAX_BATCH_SIZE) break;
      state.controlBackloggedAt = now;
      window.size = Math.min(window.size, MAX_BATCH_SIZE);
    }
    // Live audio is at the end of that backlog, and video would take half of a slow uplink.
    if (state.pongSentAt < state.controlBackloggedAt) return;
    // An overdue pong shows a growing queue long before its round-trip time does.
    const roundTrip = state.minRoundTrip + window.jitter;
    const awaitingSince = state.awaitingSince ?? now;
    if (now - awaitingSince > roundTrip + 2 * Math.max(MAX_QUEUE_DELAY, findRetransmissionTime(roundTrip))) {
      window.startDrain(awaitingSince);
    }
    do {
      sender.writeVideoLane(writer, now, Math.min(MAX_VIDEO_BATCH_SIZE, Math.floor(window.size / 4), window.countAvailable(now)));
      if (window.addSent(writer.length) || (writer.length > 0 && now - state.probedAt >= PROBE_INTERVAL)) {
        writer.write({ type: "ping", value: window.sent });
        state.probes.push({ byteCount: window.sent, sentAt: now });
        state.probedAt = now;
      }
    } while (this.flush(VIDEO_LANE) > 0);
    const byteCount = sender.planCreditRequest();
    if (byteCount > 0) this.send(CONTROL_LANE, { type: "creditRequest", byteCount });
  }

  /** Returns when the oldest video in flight is overdue, even after one lost packet. */
  private findProbeDeadline(): number {
    const { probes, minRoundTrip, window } = this.state;
    return (probes[0]?.sentAt ?? Infinity) + minRoundTrip + findRetransmissionTime(minRoundTrip + window.jitter);
  }

  /** Sends what the writer has, and returns its size. */
  private flush(lane: Lane): number {
    const [bytes, socket] = [this.writer.take(), this.sockets[lane]];
    if (bytes.length > 0 && socket?.readyState === WebSocket.OPEN) socket.send(bytes);
    return bytes.length;
  }

  /** The video lane follows the control lane, since a browser connects only one WebSocket to an address at a time. */
  private openLane(lane: Lane): void {
    this.changedAt = this.owner.getTime();
    let socket: WebSocket;
    try {
      socket = new WebSocket(this.url, SUBPROTOCOL);
    } catch (error) {
      this.disconnect(describeError(error));
      return;
    }
    const reader = new MessageReader();
    this.sockets[lane] = socket;
    socket.binaryType = "arraybuffer";
    socket.onclose = ({ code }) => this.disconnect(`the WebSocket closed with code ${code}`);
    socket.onopen = () => {
      this.send(lane, { type: "hello", lane, channel: this.owner.channel, streamKey: this.owner.streamKey });
      this.isConnected = lane === VIDEO_LANE;
      this.sendPing(this.owner.getTime(), false);
      if (this.isConnected) this.owner.handleConnect();
      else this.openLane(VIDEO_LANE);
    };
    socket.onmessage = ({ data }: MessageEvent<ArrayBuffer>) => {
      let messages: NodeMessage[] = [];
      try {
        messages = reader.read(new Uint8Array(data));
      } catch (error) {
        this.disconnect(describeError(error));
      }
      for (const message of messages) if (this.sockets[lane] === socket) this.owner.handleMessage(this, lane, message);
    };
  }
}
