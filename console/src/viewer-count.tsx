import { createContext, type JSX } from "preact";
import { useContext } from "preact/hooks";
import type { ClusterNode, Overview } from "./api";

export type CountAccuracy = "exact" | "approximate" | "unknown";

export const CountAccuracyContext = createContext<CountAccuracy>("unknown");

/** During a fault, a viewer that changes its site can count at both, and one at a silent site counts nowhere. */
export function getCountAccuracy(overview: Overview, nodes: ClusterNode[]): CountAccuracy {
  const states = overview.regions.flatMap((region) => [region, ...region.sites]).map(({ state }) => state);
  if (states.includes("unknown") || states.includes("unreachable")) return "unknown";
  const isExact = states.every((state) => state === "healthy") && nodes.every((node) => node.state !== "unreachable");
  return isExact ? "exact" : "approximate";
}

export function ViewerCount({ count }: { count: number }): JSX.Element {
  const accuracy = useContext(CountAccuracyContext);
  const text = count.toLocaleString("en");
  if (accuracy === "exact") return <>{text}</>;
  return <span title={`The count is ${accuracy}: ${text} reported`}>{accuracy === "unknown" ? `${text}?` : `~${text}`}</span>;
}
