import type { ClusterClock } from "./clock.js";
import type { EventQueue } from "./event-queue.js";
import { type Attempt, Joiner } from "./failover.js";
import type { Transfer } from "./ladder.js";
import { type EventPage, formatChannelUrl, formatTlsQuery, type Position, type Session } from "./protocol.js";
import { fetchOk, StatusError } from "./stream.js";

/** Covers the 800 ms for which an edge waits for a cold channel, and two redirects. */
const SESSION_TIMEOUT = 2500;
/** From the first byte of a session, this ends the measurement of the path. */
const MAX_SESSION_TRANSFER = 200;
const MIN_RETRANSMISSION_GAP = 60;
/** Exceeds the 3 s for which an edge waits for the replicas. */
const EVENT_PAGE_TIMEOUT = 5000;
const STATUS_OUTCOMES: Record<number, Attempt["outcome"]> = { 401: "rejected", 404: "rejected", 410: "offline" };

/** A channel and the means to reach it. */
export interface ChannelSource {
  channel: string;
  token: string | undefined;
  clock: ClusterClock;
  signal: AbortSignal;
}

/** The session of an edge that has live media. */
export type LiveSession = Session & { position: Position };

export function sleep(duration: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, duration));
}

/** Aborts the signals that limitSignal has returned for parent. */
export function abortLimitedSignals(parent: AbortSignal): void {
  parent.dispatchEvent(new Event("cancel"));
}

/** Returns a signal that aborts with parent, or after timeout. */
export function limitSignal(parent: AbortSignal, timeout: number): AbortSignal {
  const controller = new AbortController();
  for (const name of ["abort", "cancel"]) parent.addEventListener(name, () => controller.abort(), { signal: controller.signal });
  setTimeout(() => controller.abort(), parent.aborted ? 0 : timeout);
  return controller.signal;
}

/** Reads a body that the edge sends at once, and times it after its first read, until a retransmission interrupts it. */
async function readPaddedJson(response: Response, roundTrip: number): Promise<{ text: string; transfer: Transfer }> {
  const [reader, decoder, transfer] = [response.body?.getReader(), new TextDecoder(), { byteCount: 0, duration: 0 }];
  let [text, firstReadTime, isInterrupted] = ["", Infinity, false];
  let timer: ReturnType<typeof setTimeout> | undefined;
  for (let result = await reader?.read(); result && !result.done; result = await reader?.read()) {
    const elapsed = performance.now() - firstReadTime;
    text += decoder.decode(result.value, { stream: true });
    isInterrupted ||= elapsed - transfer.duration > Math.max(0.75 * roundTrip, MIN_RETRANSMISSION_GAP);
    if (elapsed < 0) firstReadTime = performance.now();
    else if (!isInterrupted) [transfer.byteCount, transfer.duration] = [transfer.byteCount + result.value.length, elapsed];
    // The padding follows the document, and may overflow a slow link's buffer.
    if (text.includes("}\n\n"))
      timer ??= setTimeout(() => reader?.cancel().catch(() => {}), firstReadTime + MAX_SESSION_TRANSFER - performance.now());
  }
  clearTimeout(timer);
  return { text, transfer };
}

/** Fetches the session document, following redirects, and takes a clock sample from it. */
export async function fetchSession(source: ChannelSource, edgeUrl: string, query: string): Promise<Session> {
  const url = `${formatChannelUrl(edgeUrl, source.channel, source.token)}session?${formatTlsQuery(edgeUrl)}${query}`;
  const requested = performance.now();
  const response = await fetchOk(url, limitSignal(source.signal, SESSION_TIMEOUT));
  const received = performance.now();
  const { text, transfer } = await readPaddedJson(response, received - requested);
  const session: Session = JSON.parse(text);
  // Resource timing excludes the connection setup and the page's own event queue.
  const timing = performance.getEntriesByName(url).at(-1) as PerformanceResourceTiming | undefined;
  const isTimed = timing !== undefined && timing.requestStart >= requested;
  const [sent, arrived] = isTimed ? [timing.requestStart, timing.responseStart] : [requested, received];
  source.clock.observeRoundTrip(arrived - sent - session.held_us / 1000);
  source.clock.observeServerTime(arrived, session.server_time_us / 1000);
  // A busy page reads later than the bytes arrive.
  session.transfer = { ...transfer, duration: Math.min(transfer.duration, isTimed ? timing.responseEnd - arrived : Infinity) };
  // The edge's own URL may not be reachable from here, as behind a proxy.
  session.edge.url = response.redirected ? new URL(response.url).origin : edgeUrl;
  return session;
}

export async function fetchEventPage(
  { channel, token, signal }: ChannelSource,
  edgeUrl: string,
  query: string,
): Promise<EventPage> {
  return (
    await fetchOk(`${formatChannelUrl(edgeUrl, channel, token)}events?${query}`, limitSignal(signal, EVENT_PAGE_TIMEOUT))
  ).json();
}

/**
 * Repeats admission until an edge has live media. onWaiting receives the reason
 * for each retry, and events each time at which no show was live. Throws StatusError if the token or the channel is rejected.
 */
export async function joinChannel(
  source: ChannelSource,
  edgeUrls: string[],
  query: string,
  events: EventQueue,
  onWaiting: (reason: "offline" | "refused", edgeUrl: string) => void,
): Promise<LiveSession> {
  const joiner = new Joiner(edgeUrls);
  let waitQuery = "";
  /** When the first and the last request got 410. That answer has no server time, so the next session dates them. */
  const closedTimes: number[] = [];
  for (let attemptCount = 0; ; attemptCount++) {
    const requested = performance.now();
    const attempt: Attempt = { outcome: "failed", duration: 0 };
    const { token } = source;
    let session: Session | undefined;
    let rejection: StatusError | undefined;
    try {
      session = await fetchSession(source, joiner.edgeUrl, waitQuery + query);
      for (const closedTime of closedTimes.splice(0)) events.observeOffline(source.clock.measureAge(closedTime, 0));
      if (!session.position) waitQuery = "wait=1&";
      const { site } = session.edge;
      const elsewhere = session.alternates?.find((edge) => edge.site !== site);
      [attempt.outcome, attempt.alternate] = [session.position ? "live" : "offline", elsewhere?.url];
      if (!session.position) {
        onWaiting("offline", joiner.edgeUrl);
        events.observeOffline(session.server_time_us / 1000);
      }
    } catch (error) {
      source.signal.throwIfAborted();
      if (error instanceof StatusError && token === source.token) {
        if (error.status === 400) throw error;
        if (error.status === 401 || (error.status === 404 && attemptCount >= 3)) rejection = error;
        attempt.outcome = error.refusal ? "refused" : (STATUS_OUTCOMES[error.status] ?? "failed");
        attempt.retryAfter = error.retryAfter;
        if (error.status === 410) closedTimes.splice(1, 1, requested);
        // Any other status says nothing about the show.
        if (error.status === 503 || error.status === 410) onWaiting(error.status === 503 ? "refused" : "offline", joiner.edgeUrl);
      }
    }
    const { edgeUrl } = joiner;
    const delay = joiner.observe({ ...attempt, duration: performance.now() - requested });
    if (rejection && joiner.isRejected) throw rejection;
    if (session?.position && joiner.edgeUrl === edgeUrl) return { ...session, position: session.position };
    await sleep(delay);
  }
}

/** Returns error with a message for the viewer. */
export function explainJoinError(error: Error, channel: string): Error {
  const messages: Record<number, string> = {
    401: "playback token is missing, invalid or expired",
    404: `unknown channel ${channel}`,
  };
  return new Error((error instanceof StatusError && messages[error.status]) || error.message, { cause: error });
}
