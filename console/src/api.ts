// The parts of the management API that the console uses; see api/openapi.yaml.
import { useEffect, useState } from "preact/hooks";

export type ViewersByRung = Record<string, number>;

export interface Assignment {
  cut: number;
  rendition_cap: number;
}

export interface Move {
  time: string;
  channel: string;
  site: string;
  from: Assignment;
  to: Assignment;
  reason: string;
}

export interface Site {
  name: string;
  state: string;
  round_trip_ms: number;
  congested: boolean;
  viewers: ViewersByRung;
  delay_ms: number;
  late_viewers: number;
}

export interface Region {
  name: string;
  state: string;
  controller: string;
  sites: Site[];
  history: { time: string; delay_ms: number; viewers: number }[];
}

export interface Link {
  from: string;
  to: string;
  round_trip_ms: number;
  congested: boolean;
}

export interface Overview {
  time: string;
  budget_ms: number;
  regions: Region[];
  links: Link[];
  moves: Move[] | null;
}

export interface Feed extends Assignment {
  site: string;
  reason: string;
  delay_ms: number;
  viewers: ViewersByRung;
  stages: { name: string; tier: string; delay_ms: number }[];
  waterfall: { name: string; delay_ms: number }[];
}

export interface Placement {
  budget_ms: number;
  regions: { name: string; sites: Feed[] }[];
}

export interface Channel {
  id: string;
  region: string;
  private: boolean;
}

export interface ClusterNode {
  name: string;
  role: string;
  site: string;
  state: string;
  http_url?: string;
  https_url?: string;
}

export const tokenStorageKey = "livedge-api-token";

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
    headers: { Authorization: `Bearer ${sessionStorage.getItem(tokenStorageKey)}` },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(10_000),
  });
  const text = await response.text();
  if (!response.ok) {
    throw new ApiError(response.status, `${method} ${path}: ${response.status} ${text}`);
  }
  return JSON.parse(text || "null");
}

/** Returns the latest response for path. It stops polling after a 401 and does not poll a null path. */
export function usePolling<Result>(path: string | null, intervalMilliseconds: number): { value?: Result; error?: Error } {
  const [state, setState] = useState<{ value?: Result; error?: Error }>({});
  useEffect(() => {
    let isActive = true;
    const poll = async (url: string): Promise<void> => {
      while (isActive) {
        try {
          const value = await callApi<Result>(url);
          if (isActive) setState({ value });
        } catch (error) {
          if (isActive) setState((previous) => ({ ...previous, error: error as Error }));
          if (error instanceof ApiError && error.status === 401) return;
        }
        await new Promise((resolve) => setTimeout(resolve, intervalMilliseconds));
      }
    };
    setState({});
    if (path !== null) void poll(path);
    return () => {
      isActive = false;
    };
  }, [path, intervalMilliseconds]);
  return state;
}
