import { PublishError } from "./errors";

/** An origin delays its answer by up to 2 s. */
const REQUEST_TIMEOUT = 5000;

export interface ShowEvent {
  sequence: number;
  type: string;
  data?: unknown;
  /** The program time, in RFC 3339. */
  time: string;
}

/** All that a stream key may read about its channel. */
export interface ChannelStatus {
  /** The show's state, such as "live" or "ended". */
  state: string;
  /** Null if it is unknown. has_all_viewers is false while a region is not counted. */
  viewer_count: number | null;
  has_all_viewers: boolean;
  /** The newest 20 at most. Only the origin has them. */
  events?: ShowEvent[];
  /** The WebSocket endpoints of the channel's replicas, the likeliest origin first. */
  socket_urls: string[];
}

export interface StatusRequest {
  /** The node to ask. */
  socketUrl: string;
  channel: string;
  streamKey: string;
  /** If it is set, the origin waits up to 2 s for an event with a higher sequence. */
  afterSequence?: number;
}

/** Rejects with a PublishError if the key or the channel is refused, and with another error if the node cannot answer. */
export async function fetchStatus({ socketUrl, channel, streamKey, afterSequence }: StatusRequest): Promise<ChannelStatus> {
  const url = new URL(`publish/${encodeURIComponent(channel)}/status`, socketUrl.replace(/^ws/, "http"));
  if (afterSequence !== undefined) url.searchParams.set("after_sequence", String(afterSequence));
  // A valid key is unchanged by the escaping, and no other can then break the header.
  const headers = { Authorization: `Bearer ${encodeURIComponent(streamKey)}` };
  const response = await fetch(url, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT) });
  if (response.ok) return (await response.json()) as ChannelStatus;
  const reason = (await response.text()).trim();
  if (response.status === 401) throw new PublishError("unauthorized", reason);
  if (response.status === 404) throw new PublishError("unknown-channel", reason);
  throw new Error(`status ${response.status} from ${url.host}: ${reason}`);
}
