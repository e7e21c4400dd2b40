import type { ClusterClock } from "./clock.js";
import { formatChannelUrl, type Position, type Session } from "./protocol.js";
import { fetchOk, StatusError } from "./stream.js";

/** Covers the 800 ms for which an edge waits for a cold channel, and two redirects. */
const SESSION_TIMEOUT = 2500;
const MIN_JOIN_DELAY = 100;
const MAX_JOIN_DELAY = 1000;

/** A channel and the means to reach it. */
export interface ChannelSource {
  channel: string;
  token: string | undefined;
  clock: ClusterClock;
  signal: AbortSignal;
}

/** The session of an edge that has live media. */
export type LiveSession = Session & { position: Position };

/** Returns a random duration from duration to 1.5 times duration. */
export function addJitter(duration: number): number {
  return duration * (1 + Math.random() / 2);
}

export function sleep(duration: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, duration));
}

/** Returns a signal that aborts with parent, or after timeout. */
export function limitSignal(parent: AbortSignal, timeout: number): AbortSignal {
  const controller = new AbortController();
  parent.addEventListener("abort", () => controller.abort(), { signal: controller.signal });
  setTimeout(() => controller.abort(), parent.aborted ? 0 : timeout);
  return controller.signal;
}

/** Fetches the session document, following redirects, and takes a clock sample from it. */
export async function fetchSession(source: ChannelSource, edgeUrl: string, query: string): Promise<Session> {
  const url = `${formatChannelUrl(edgeUrl, source.channel, source.token)}session?${query}`;
  const requested = performance.now();
  const response = await fetchOk(url, limitSignal(source.signal, SESSION_TIMEOUT));
  const received = performance.now();
  const session: Session = await response.json();
  // Resource timing excludes the connection setup and the page's own event queue.
  const timing = performance.getEntriesByName(url).at(-1) as PerformanceResourceTiming | undefined;
  const isTimed = timing !== undefined && timing.requestStart >= requested;
  const [sent, arrived] = isTimed ? [timing.requestStart, timing.responseStart] : [requested, received];
  source.clock.observeRoundTrip(arrived - sent - session.held_us / 1000);
  source.clock.observeServerTime(arrived, session.server_time_us / 1000);
  // The edge's own URL may not be reachable from here, as behind a proxy.
  session.edge.url = response.redirected ? new URL(response.url).origin : edgeUrl;
  return session;
}

/**
 * Repeats admission until an edge has live media. onWaiting receives the reason
 * for each retry. Throws StatusError if the token or the channel is rejected.
 */
export async function joinChannel(
  source: ChannelSource,
  edgeUrls: string[],
  query: string,
  onWaiting: (reason: "offline" | "refused") => void,
): Promise<LiveSession> {
  const candidates = [...edgeUrls];
  for (let attempt = 0; ; attempt++) {
    const backoffEnd =
      performance.now() + Math.min(MIN_JOIN_DELAY * 2 ** Math.floor(attempt / candidates.length), MAX_JOIN_DELAY);
    let delay = MIN_JOIN_DELAY;
    try {
      const session = await fetchSession(source, candidates[attempt % candidates.length] ?? "", query);
      if (session.position) return { ...session, position: session.position };
      // The site may be cut off from a channel that is live elsewhere.
      const alternate = session.alternates?.[0]?.url;
      if (alternate && candidates.length === edgeUrls.length && !candidates.includes(alternate)) candidates.push(alternate);
      onWaiting("offline");
    } catch (error) {
      source.signal.throwIfAborted();
      if (error instanceof StatusError) {
        if (error.status === 401 || error.status === 400 || (error.status === 404 && attempt >= 3)) throw error;
        delay = Math.max(delay, error.retryAfter);
        onWaiting(error.status === 503 ? "refused" : "offline");
      }
    }
    await sleep(addJitter(Math.max(delay, backoffEnd - performance.now())));
  }
}
