import { type ChannelStatus, fetchStatus, PublishError } from "../src/publisher";

/** The pause between two requests, in ms, while the origin delays its answers and otherwise. */
const LIVE_INTERVAL = 250;
const IDLE_INTERVAL = 2000;
/** A status with this many events may be followed by more. */
const MAX_EVENT_COUNT = 20;
/** A node confirms each refusal with the registry. */
const REFUSED_INTERVAL = 10_000;

/** Follows a channel's status: at the origin during a show, and otherwise at any node that answers. */
export class StatusPoller {
  /** Undefined while no node answers. */
  status: ChannelStatus | undefined;
  /** The reason for which the key is refused. */
  refusal: PublishError | undefined;
  /** The page's own node and the channel's replicas, the likeliest origin first. */
  socketUrls: string[];
  private afterSequence = 0;
  private consecutiveFailureCount = 0;
  /** False until the origin reports the current broadcast's show. Until then, it has the events of the previous one. */
  private hasShowStarted = false;
  private failureCount = 0;

  constructor(
    private readonly ownUrl: string,
    private readonly credentials: { channel: string; streamKey: string },
  ) {
    this.socketUrls = [ownUrl];
  }

  /** True once every node has failed to answer. */
  get isUnreachable(): boolean {
    return this.consecutiveFailureCount >= this.socketUrls.length;
  }

  /** Calls onUpdate after each request, for as long as the page is open. */
  async run(findOriginUrl: () => string | undefined, onUpdate: () => void): Promise<never> {
    for (;;) {
      const originUrl = findOriginUrl();
      await this.poll(originUrl);
      onUpdate();
      if (this.status?.events?.length === MAX_EVENT_COUNT) continue;
      const interval = this.refusal ? REFUSED_INTERVAL : originUrl && this.status ? LIVE_INTERVAL : IDLE_INTERVAL;
      for (let waited = 0; waited < interval && findOriginUrl() === originUrl; waited += LIVE_INTERVAL) {
        await new Promise((resolve) => setTimeout(resolve, LIVE_INTERVAL));
      }
    }
  }

  private async poll(originUrl: string | undefined): Promise<void> {
    const socketUrl = originUrl ?? this.socketUrls[this.failureCount % this.socketUrls.length] ?? this.ownUrl;
    try {
      this.status = await fetchStatus({
        ...this.credentials,
        socketUrl,
        afterSequence: originUrl ? this.afterSequence : undefined,
      });
      [this.refusal, this.consecutiveFailureCount] = [undefined, 0];
      if (originUrl) this.afterSequence = this.status.events?.at(-1)?.sequence ?? this.afterSequence;
      this.hasShowStarted = originUrl !== undefined && (this.hasShowStarted || this.status.state !== "ended");
      if (!this.hasShowStarted) this.status.events = [];
      const urls = [...new Set([...this.status.socket_urls, this.ownUrl])];
      [this.socketUrls, this.failureCount] = [urls, Math.max(urls.indexOf(socketUrl), 0)];
    } catch (error) {
      this.status = undefined;
      if (error instanceof PublishError) this.refusal = error;
      else this.failureCount++;
      this.consecutiveFailureCount++;
    }
  }
}
