// A browser sends all requests to an HTTPS edge over one HTTP/2 connection, where audio would wait behind video
// that cannot be cancelled. A WebSocket has a connection of its own, which the page can close. Times are in ms.
import { StatusError } from "./stream.js";

/** Covers three round trips of 600 ms. */
const HANDSHAKE_TIMEOUT = 2000;
/** Covers a session request. */
const SPARE_TIMEOUT = 3000;
/** How long requests avoid WebSockets to an origin where one has failed and an ordinary request has not. */
const FAILURE_MEMORY = 60_000;
/** This plus a status is the code with which an edge closes the WebSocket of a request that has failed. */
const CLOSE_CODE_BASE = 4000;

interface Connection {
  /** Rejects if the handshake fails. */
  opened: Promise<WebSocket>;
  close(): void;
}

/** The connections that wait for their query, by URL, and the time of the last failure, by origin. */
const spares = new Map<string, Connection>();
const failureTimes = new Map<string, number>();

function connect(url: string): Connection {
  // After close, a browser still reads all that a proxy has buffered. It drops the connection of a frame that is removed.
  const frame = Object.assign(document.createElement("iframe"), { hidden: true });
  document.head.append(frame);
  const controller = new AbortController();
  const opened = new Promise<WebSocket>((resolve, reject) => {
    const socket = new (frame.contentWindow as Window & typeof globalThis).WebSocket(url.replace(/^http/, "ws"));
    socket.binaryType = "arraybuffer";
    socket.onopen = () => resolve(socket);
    const fail = () => reject(new Error("the edge did not accept a WebSocket"));
    socket.onclose = controller.signal.onabort = fail;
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
  if (!url.startsWith("https:") || !globalThis.document) return false;
  return performance.now() - (failureTimes.get(new URL(url).origin) ?? -Infinity) >= FAILURE_MEMORY;
}

/** Connects to url, which has no query, for a request that follows soon. */
export function prepareWebSocket(url: string): void {
  if (!offersWebSocket(url) || spares.has(url)) return;
  const spare = connect(url);
  spares.set(url, spare);
  setTimeout(() => spares.get(url) === spare && spares.delete(url) && spare.close(), SPARE_TIMEOUT);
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

/** Requests url with query over a WebSocket, which stays open until signal aborts. If it cannot open, the result is that of fetchResponse. */
export async function fetchOverWebSocket(
  url: string,
  query: string,
  signal: AbortSignal,
  fetchResponse: () => Promise<Response>,
): Promise<Response> {
  signal.throwIfAborted();
  const spare = spares.get(url);
  spares.delete(url);
  const { opened, close } = spare ?? connect(`${url}?${query}`);
  signal.addEventListener("abort", close, { once: true });
  const socket = await opened.catch(() => undefined);
  signal.throwIfAborted();
  if (socket && socket.readyState === socket.OPEN) {
    if (spare) socket.send(query);
    return readMessages(socket, signal);
  }
  const response = await fetchResponse();
  failureTimes.set(new URL(url).origin, performance.now());
  return response;
}
