// Tests a silent connection, and a link that carries only audio, with requests of its own. Times are in ms.
import { ConnectionCheck, hasSecondConnection, usesHttp2 } from "./connection.js";
import { SILENCE_TIMEOUT } from "./failover.js";
import { probeLink } from "./probe.js";
import { formatChannelUrl } from "./protocol.js";
import { ANSWER_TIMEOUT } from "./router.js";
import { NO_TRANSFER, StatusError, type Stream } from "./stream.js";
import type { Viewer, ViewerOptions } from "./viewer.js";
import { offersWebSocket, retryWebSocket } from "./websocket.js";

/** With TLS a probe costs a handshake, or else its rest arrives before the audio. This lets the audio catch up. */
const FAILED_PROBE_INTERVAL = 3000;

export class LinkChecker {
  /** No probe starts before this time. */
  #probeTime = 0;
  /** The latest check during the current silence of all responses, which started at readTime. */
  #silence: { check: ConnectionCheck; readTime: number } | undefined;
  /** The check of waitForCancelledVideo. */
  #drainCheck: ConnectionCheck | undefined;

  constructor(
    readonly viewer: Viewer,
    readonly options: ViewerOptions,
  ) {}

  /** Ends the check that is running, if any. */
  finishCheck(result: "cancelled" | "timed_out"): void {
    this.#silence?.check.finish(result);
    this.#drainCheck?.finish(result);
  }

  /**
   * No reset reaches past a proxy that terminates TLS, so a response that is cancelled on a congested link stays in its HTTP/2
   * connection. Without a WebSocket, one small request at a time then finds its end, or the page's other connection.
   */
  waitForCancelledResponses(now: number): void {
    const { router, sessions, protocol } = this.viewer;
    const [{ url }, result] = [router.edge, this.#drainCheck?.result];
    if (result === "pending") return;
    if (result === "switched" || result === "timed_out") {
      // The rest still takes a share of the link, which no transfer shows.
      this.viewer.ladder.observeCongestion(now, 0);
      this.#probeTime = now + FAILED_PROBE_INTERVAL;
    }
    const isStillDraining = result === "timed_out" && router.drainingUrl === url && router.alternates.length === 0;
    [this.#drainCheck, router.drainingUrl] = [undefined, ""];
    const hasOnlyFetch = protocol === "hls" || !offersWebSocket(url);
    if (isStillDraining || (sessions.isProxied && router.hasUndrainedResponse(now) && hasOnlyFetch && usesHttp2(url))) {
      this.#drainCheck = this.#startCheck(url);
      router.startDraining();
    }
  }

  #startCheck(url: string): ConnectionCheck {
    const { source } = this.options;
    const sessionUrl = `${formatChannelUrl(url, source.channel, source.token)}session?from=${this.viewer.audio.nextIndex}`;
    return new ConnectionCheck(sessionUrl, source.clock.roundTrip, () => this.viewer.router.abandonConnection(url));
  }

  /** Leaves the connection to the serving edge if nothing arrives over it, and the page's other connection works. */
  checkConnection(now: number): void {
    const [{ url }, { readTime }] = [this.viewer.router.edge, this.viewer];
    if (this.#silence?.readTime !== readTime) this.#silence?.check.finish("cancelled");
    else if (this.#silence.check.result !== "timed_out") return;
    // On a constrained link, a request would prevent the router's reset, and a handshake would delay audio.
    const timeout = this.viewer.ladder.isConstrained(now) ? ANSWER_TIMEOUT : SILENCE_TIMEOUT;
    if (readTime === 0 || now - readTime < timeout || !hasSecondConnection(url)) return;
    this.#silence = { check: this.#startCheck(url), readTime };
  }

  /** Moves video that has fallen back on an ordinary request to a WebSocket, once one opens. */
  restoreWebSocket(now: number): void {
    const { router, audio, protocol } = this.viewer;
    if (protocol === "hls" || now - audio.time >= SILENCE_TIMEOUT) return;
    const { channel, token } = this.options.source;
    const url = `${formatChannelUrl(router.edge.url, channel, token)}push`;
    retryWebSocket(url);
    const sharesConnection = ({ role, video, maxVideo, state, hasOwnConnection }: Stream) =>
      role === "active" && (video > 0 || maxVideo > 0) && state !== undefined && !hasOwnConnection;
    if (router.streams.some(sharesConnection) && offersWebSocket(url)) router.renewStreams(now);
  }

  /** Starts a probe if the ladder asks for one. */
  startProbe(now: number): void {
    if (now - this.viewer.audio.time < SILENCE_TIMEOUT / 2 && now >= this.#probeTime && this.viewer.ladder.startProbe(now))
      this.#probeLink(this.viewer.router.edge.url);
  }

  /** Measures the transfer of a recent part of the lowest rendition. The newest may still be on its way to the site. */
  async #probeLink(edgeUrl: string): Promise<void> {
    const { source } = this.options;
    const url = `${formatChannelUrl(edgeUrl, source.channel, source.token)}v${this.viewer.ladder.lowest}/${this.viewer.audio.nextIndex - 2}.m4s`;
    const transfer = await probeLink(source, url, this.viewer).catch((error) => {
      if (url.startsWith("https:") && !(error instanceof StatusError))
        this.#probeTime = performance.now() + FAILED_PROBE_INTERVAL;
      return NO_TRANSFER;
    });
    this.viewer.ladder.observeProbe(performance.now(), transfer);
  }
}
