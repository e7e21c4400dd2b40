// A browser sends every request to an edge over one HTTP/2 connection, also for 20 s after that has died silently. A push
// stream can leave it for a WebSocket. Other requests have a second connection, without credentials, if the edge has the
// page's origin. Times are in ms.

/** How long the current connection has to answer, besides a round trip, before the other is tried. */
const RESPONSE_TIMEOUT = 300;
/** Covers a handshake with TLS, and a request. */
const CHECK_TIMEOUT = 2000;

/** Selects the connection. Like that, it is shared by all players of the page. */
let credentials: RequestCredentials = "same-origin";

/** The origins whose current connection has been silent and has answered no request since. */
const blockedOrigins = new Set<string>();

/** Records that responses from edgeUrl do not arrive, because the connection is dead or has a long queue. */
export function markConnectionBlocked(edgeUrl: string): void {
  if (edgeUrl.startsWith("https:")) blockedOrigins.add(new URL(edgeUrl).origin);
}

export function isConnectionBlocked(edgeUrl: string): boolean {
  return edgeUrl.startsWith("https:") && blockedOrigins.has(new URL(edgeUrl).origin);
}

/** Fetches url over the current connection. */
export async function fetchUncached(url: string, options: RequestInit = {}): Promise<Response> {
  const omitsCredentials = credentials === "omit" && !options.credentials;
  // Without no-store, a request can wait for the cache's lock on an equal URL.
  const response = await fetch(url, { cache: "no-store", credentials, ...options });
  if (blockedOrigins.size > 0) blockedOrigins.delete(new URL(url, globalThis.location?.href).origin);
  if (!omitsCredentials || (response.status !== 401 && response.status !== 403)) return response;
  credentials = "same-origin"; // A proxy may require them for this URL only.
  return fetchUncached(url, options);
}

/** Reports whether requests to edgeUrl are known to wait for each other in one connection. */
export function usesHttp2(edgeUrl: string): boolean {
  const entries = performance.getEntriesByType("resource") as PerformanceResourceTiming[];
  return entries.findLast(({ name, nextHopProtocol }) => nextHopProtocol && name.startsWith(edgeUrl))?.nextHopProtocol === "h2";
}

export function hasSecondConnection(edgeUrl: string): boolean {
  return edgeUrl.startsWith("https:") && new URL(edgeUrl).origin === globalThis.origin;
}

/**
 * Requests url over the current connection, and then over the other. If that has a success before the current one has
 * any response, it becomes the current one. So a proxy that requires credentials keeps getting them.
 */
export class ConnectionCheck {
  result: "pending" | "answered" | "switched" | "timed_out" | "cancelled" = "pending";
  readonly #controller = new AbortController();

  constructor(url: string, roundTrip: number, onSwitch: () => void) {
    const options: RequestInit = { method: "HEAD", redirect: "manual", signal: this.#controller.signal };
    const other = credentials === "omit" ? "same-origin" : "omit";
    const tryOther = async () => {
      if (this.result !== "pending" || !hasSecondConnection(url)) return;
      const { ok } = await fetchUncached(url, { ...options, credentials: other });
      if (!ok || !this.finish("switched")) return;
      credentials = other;
      onSwitch();
    };
    const ignoreError = () => {};
    fetchUncached(url, options).then(() => this.finish("answered"), ignoreError);
    setTimeout(() => tryOther().catch(ignoreError), RESPONSE_TIMEOUT + roundTrip);
    setTimeout(() => this.finish("timed_out"), CHECK_TIMEOUT + 4 * roundTrip);
  }

  /** Cancels the requests. Reports false if the check already has a result. */
  finish(result: ConnectionCheck["result"]): boolean {
    if (this.result !== "pending") return false;
    this.result = result;
    this.#controller.abort();
    return true;
  }
}
