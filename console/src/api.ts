// The parts of the management API that the console uses; see api/openapi.yaml.
import { useEffect, useState } from "preact/hooks";

export type ViewersByRung = Record<string, number>;

export interface Playback {
  viewers: ViewersByRung;
  late_viewers: number;
  /** A controller of an earlier release omits it. */
  late_by_cause?: { host: number; delivery: number; last_mile: number };
  delay_ms: number | null;
}

export interface Assignment {
  cut: number;
  /** Absent for single frames. */
  chunk_ms?: number;
  rendition_cap: number;
}

export interface Pin extends Assignment {
  sites?: string[];
}

export interface Site extends Playback {
  name: string;
  state: string;
  problems?: string[];
  round_trip_ms: number;
  congested: boolean;
}

export interface Region {
  name: string;
  state: string;
  problems?: string[];
  controller: string;
  sites: Site[];
  history: { time: string; delay_ms: number | null }[];
}

export interface Overview {
  time: string;
  budget_ms: number;
  policy: { frozen: boolean; pin?: Pin };
  regions: Region[];
  links: { from: string; to: string; round_trip_ms: number; congested: boolean }[];
}

export interface Gain {
  delay_ms: number;
  edge_cpu_cores: number;
}

export interface Feed extends Assignment, Playback {
  site: string;
  reason: string;
  dwell_ms?: number;
  gain?: Gain;
  single_frames_gain?: Gain;
  stages: { name: string; tier: string }[];
  waterfall: { name: string; delay_ms: number; includes?: string[] }[];
}

export interface Placement {
  budget_ms: number;
  pin?: Pin;
  has_own_pin?: boolean;
  regions: { name: string; controller: string; sites: Feed[]; unreachable_sites?: string[] }[];
}

export interface Channel {
  id: string;
  region: string;
  private: boolean;
  ended: boolean;
  budget_ms: number;
  release: "saved" | "immediate";
  replicas: string[];
  rtmp_urls: string[];
  publish_url?: string;
  stream_key?: string;
  stream_key_id?: string;
}

export interface Show {
  state: string;
  tracks?: { warnings?: string[] }[];
}

export interface ChannelPage {
  channels: (Channel & Playback & { state: string })[];
  total: number;
  unknown_count?: number;
  unknown_regions: string[];
}

export interface ClusterNode {
  name: string;
  role: string;
  site: string;
  state: string;
  problems?: Record<string, string>;
  draining?: boolean;
  drained: boolean;
  replica_count: number;
  viewer_count?: number;
  hosts?: { channel: string; protocol: string }[];
  rtmp_url?: string;
  ingest_url?: string;
  http_url?: string;
  https_url?: string;
  public_url?: string;
}

export interface TimelineEvent {
  id: string;
  time: string;
  kind: string;
  region: string;
  site?: string;
  nodes?: string[];
  channels?: string[];
  channel_count?: number;
  to?: Assignment;
  reason?: string;
  problems?: string[];
  viewer_count?: number;
}

export const tokenStorageKey = "livedge-api-token";

/** A read waits for controllers and nodes for 2 s, and a change for a registry election and the replicas. */
const readTimeout = 5000;
const changeTimeout = 30_000;
/** The event that makes every poll repeat at once. */
const refreshEvent = "livedge-refresh";

export class ApiError extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

export async function callApi<Result>(path: string, method = "GET", body?: unknown): Promise<Result> {
  const response = await fetch(path, {
    method,
    headers: { Authorization: `Bearer ${sessionStorage.getItem(tokenStorageKey) ?? ""}` },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(method === "GET" ? readTimeout : changeTimeout),
  });
  const content = response.headers.get("Content-Type")?.includes("json") ? await response.json() : undefined;
  if (!response.ok) throw new ApiError(response.status, content?.error ?? `${method} ${path} returned status ${response.status}`);
  if (method !== "GET") document.dispatchEvent(new Event(refreshEvent));
  return content;
}

/** The latest response, and the error of any request after it. */
export interface Polled<Result> {
  value?: Result;
  error?: Error;
}

/** Polls path, unless it is null or the page is hidden. After a change of path, value is from the old one at first. */
export function usePolling<Result>(path: string | null, intervalMilliseconds: number): Polled<Result> {
  const [state, setState] = useState<Polled<Result>>({});
  useEffect(() => {
    if (path === null) return;
    const controller = new AbortController();
    const { signal } = controller;
    let wakeUp = (): void => {};
    for (const name of [refreshEvent, "visibilitychange"]) document.addEventListener(name, () => wakeUp(), { signal });
    void (async () => {
      while (!signal.aborted) {
        if (!document.hidden) {
          const next = await callApi<Result>(path).then(
            (value) => ({ value, error: undefined }),
            (error: Error) => ({ error }),
          );
          if (!signal.aborted) setState((previous) => ({ ...previous, ...next }));
        }
        await new Promise<void>((resolve) => {
          wakeUp = resolve;
          setTimeout(resolve, intervalMilliseconds);
        });
      }
    })();
    return () => controller.abort();
  }, [path, intervalMilliseconds]);
  return state;
}

/** Returns the base URL at which this page reaches edge. */
export function getEdgeUrl(edge: ClusterNode): string | undefined {
  return edge.public_url ?? (location.protocol === "https:" ? edge.https_url : edge.http_url);
}
