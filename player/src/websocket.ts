// A browser sends all requests to an HTTPS edge over one HTTP/2 connection, where audio would wait behind video
// that cannot be cancelled. A WebSocket has a connection of its own, which the page can close. Times are in ms.
import { fetchUncached } from "./connection.js";
import { StatusError } from "./stream.js";

/** After this, a handshake is compared with an ordinary request. It is stuck once handshakes in a row have taken STUCK_RATIO times as long. */
const SLOW_HANDSHAKE = 1000;
const STUCK_RATIO = 5;
/** Covers the 5 s for which Chromium delays a WebSocket after many have failed. */
const HANDSHAKE_TIMEOUT = 7000;
/** Covers a session request. */
const SPARE_TIMEOUT = 3000;
/** The interval at which a WebSocket is tried again doubles from the first to the second. */
const MIN_RETRY_INTERVAL = 2000;
const MAX_RETRY_INTERVAL = 60_000;
/** This plus a status is the code with which an edge closes the WebSocket of a request that has failed. */
const CLOSE_CODE_BASE = 4000;

interface Connection {
  /** Rejects if the handshake fails. */
  opened: Promise<WebSocket>;
  close(): void;
}

/** The connections that wait for their query, by URL. */
const spares = new Map<string, Connection>();
/** The origins where a WebSocket has failed and an ordinary request has not, and when to try one again. */
const retryTimes = new Map<string, number>();
/** The last interval before a retry, by origin, until a request has had a WebSocket. */
const retryIntervals = new Map<string, number>();

/** How long the slow handshakes since the last that opened have taken, by origin. */
const slowDurations = new Map<string, number>();

function recordFailure(url: string): void {
  const { origin } = new URL(url);
  const interval = Math.min(2 * (retryIntervals.get(origin) ?? MIN_RETRY_INTERVAL / 2), MAX_RETRY_INTERVAL);
  retryIntervals.set(origin, interval);
  retryTimes.set(origin, performance.now() + interval);
}

function connect(url: string): Connection {
  // After close, a browser still reads all that a proxy has buffered. It drops the connection of a frame that is removed.
  const frame = Object.assign(document.createElement("iframe"), { hidden: true });
  document.head.append(frame);
  const controller = new AbortController();
  const opened = new Promise<WebSocket>((resolve, reject) => {
    const socket = new (frame.contentWindow as Window & typeof globalThis).WebSocket(url.replace(/^http/, "ws"));
    socket.binaryType = "arraybuffer";
    socket.onopen = () => {
      slowDurations.delete(new URL(url).origin);
      resolve(socket);
    };
    const fail = () => reject(new Error("the edge did not accept a WebSocket"));
    // A WebSocket that a content security policy blocks has only an error event.
    socket.onerror = socket.onclose = controller.signal.onabort = fail;
    setTimeout(fail, HANDSHAKE_TIMEOUT);
  });
  const close = () => {
    controller.abort();
    frame.remove();
  };
  opened.catch(close);
  return { opened, close };
}

/** Reports whether a request for url may use a WebSocket. Without TLS, each request has its own connection anyway. */
export function offersWebSocket(url: string): boolean {
  return url.startsWith("https:") && globalThis.document !== undefined && !retryTimes.has(new URL(url).origin);
}

function keepSpare(url: string, spare: Connection): void {
  spares.set(url, spare);
  setTimeout(() => spares.get(url) === spare && spares.delete(url) && spare.close(), SPARE_TIMEOUT);
}

/** Connects to url, which has no query, if WebSockets have failed there and a retry is due. No request waits for that. */
export function retryWebSocket(url: string): void {
  if (retryTimes.size === 0 || !url.startsWith("https:")) return;
  const { origin } = new URL(url);
  if (performance.now() < (retryTimes.get(origin) ?? Infinity)) return;
  retryTimes.set(origin, Infinity);
  const spare = connect(url);
  const handleOpen = () => {
    retryTimes.delete(origin);
    spares.get(url)?.close();
    keepSpare(url, spare);
  };
  spare.opened.then(handleOpen, () => recordFailure(url));
}

/** Connects to url, which has no query, for a request that follows soon. */
export function prepareWebSocket(url: string): void {
  if (offersWebSocket(url) && !spares.has(url)) keepSpare(url, connect(url));
}

/** Returns the messages of socket as the body of a response. It fails with StatusError if the edge rejects the request. */
function readMessages(socket: WebSocket, signal: AbortSignal): Response {
  const start = (controller: ReadableStreamDefaultController) => {
    signal.addEventListener("abort", () => controller.error(signal.reason), { once: true });
    socket.onmessage = ({ data }) => signal.aborted || controller.enqueue(new Uint8Array(data));
    socket.onclose = ({ code }) => {
      if (code > CLOSE_CODE_BASE) controller.error(new StatusError(code - CLOSE_CODE_BASE));
      else if (!signal.aborted) controller.close();
    };
  };
  return new Response(new ReadableStream({ start }));
}

/**
 * Requests url with query over a WebSocket, which stays open until signal aborts. If it cannot open, the
 * result is that of fetchResponse. A request that isOptional waits for a slow handshake instead.
 */
export async function fetchOverWebSocket(
  url: string,
  query: string,
  signal: AbortSignal,
  fetchResponse: () => Promise<Response>,
  isOptional = false,
): Promise<Response> {
  signal.throwIfAborted();
  const spare = spares.get(url);
  spares.delete(url);
  const { opened, close } = spare ?? connect(`${url}?${query}`);
  signal.addEventListener("abort", close, { once: true });
  let socket: WebSocket | undefined;
  // The comparison outlives this request, whose caller may give up sooner than the handshake does.
  const compareWithFetch = async () => {
    const [{ origin }, requestTime] = [new URL(url), performance.now()];
    await fetchUncached(url, { method: "HEAD", signal: AbortSignal.timeout(HANDSHAKE_TIMEOUT) });
    if (socket) return;
    const roundTrip = performance.now() - requestTime;
    const duration = (slowDurations.get(origin) ?? 0) + SLOW_HANDSHAKE + (signal.aborted ? 0 : roundTrip);
    slowDurations.set(origin, duration);
    if (duration < STUCK_RATIO * roundTrip) return;
    if (offersWebSocket(url)) recordFailure(url);
    close();
  };
  const timer = isOptional ? undefined : setTimeout(() => compareWithFetch().catch(() => {}), SLOW_HANDSHAKE);
  socket = await opened.catch(() => undefined);
  clearTimeout(timer);
  signal.throwIfAborted();
  if (socket && socket.readyState === socket.OPEN) {
    retryIntervals.delete(new URL(url).origin);
    if (spare) socket.send(query);
    return readMessages(socket, signal);
  }
  const response = await fetchResponse();
  if (offersWebSocket(url)) recordFailure(url);
  return response;
}
