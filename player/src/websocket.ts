// A browser sends all requests to an HTTPS edge over one HTTP/2 connection. A WebSocket has a connection of its own.

/** Opens url as a WebSocket, and returns its messages as the body of a response. Rejects if the upgrade fails. */
export function fetchOverWebSocket(url: string, signal: AbortSignal): Promise<Response> {
  return new Promise((resolve, reject) => {
    signal.throwIfAborted();
    const socket = new WebSocket(url.replace(/^http/, "ws"));
    socket.binaryType = "arraybuffer";
    const start = (controller: ReadableStreamDefaultController) => {
      const end = (error: unknown) => {
        socket.onmessage = socket.onclose = null;
        socket.close();
        // An error would discard the messages that are not read yet.
        controller.close();
        reject(error);
      };
      socket.onmessage = ({ data }) => controller.enqueue(new Uint8Array(data));
      socket.onclose = () => end(new Error("the edge did not accept a WebSocket"));
      signal.addEventListener("abort", () => socket.onclose && end(signal.reason), { once: true });
    };
    const response = new Response(new ReadableStream({ start }));
    socket.onopen = () => resolve(response);
  });
}
