// Measures the link of a viewer on audio-only by the transfer of one video part. Times are in ms.
import type { Transfer } from "./ladder.js";
import { type ChannelSource, limitSignal } from "./session.js";
import { fetchOk, TransferMeter } from "./stream.js";
import { fetchOverWebSocket, offersWebSocket } from "./websocket.js";

/** With the round trips of its request, this limits the share of a slow link that a probe takes from audio. */
const PROBE_TIMEOUT = 330;

/** Returns the transfer of the part at url. total counts the bytes of all responses. */
export async function probeLink(source: ChannelSource, url: string, total: TransferMeter["total"]): Promise<Transfer> {
  const usesWebSocket = offersWebSocket(url);
  const controller = new AbortController();
  const request = controller.signal;
  limitSignal(source.signal, PROBE_TIMEOUT + (usesWebSocket ? 5 : 2) * source.clock.roundTrip).onabort = () => controller.abort();
  const fetchResponse = () => fetchOk(url, request);
  // Without a query, the edge would wait for one.
  const response = await (usesWebSocket ? fetchOverWebSocket(url, "probe", request, fetchResponse, true) : fetchResponse());
  const meter = new TransferMeter(total, ({ duration }) => duration > PROBE_TIMEOUT && controller.abort());
  return (await meter.readTransfer(response)).transfer;
}
