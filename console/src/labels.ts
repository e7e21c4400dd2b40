import type { Assignment } from "./api";

export const cutLabels = [
  "all stages at the edge",
  "filtering in the region",
  "filtering and audio in the region",
  "all stages but the manifest in the region",
  "all stages in the region",
];
export const defaultCut = 2;
export const chunkLabels: Record<number, string> = { 0: "single frames", 100: "chunks of 100 ms", 200: "whole parts" };
export const capLabels = ["all renditions", "v1 and lower", "v2 and lower", "v3 and lower", "lowest rendition", "audio only"];
export const audioOnlyCap = capLabels.length - 1;

const reasonLabels: Record<string, string> = {
  default: "the default",
  entry: "the site's rule for new channels",
  inherited: "taken over from an earlier plan",
  strategy: "a fixed strategy",
  released: "the override was removed",
  pin: "pinned by an operator",
  budget: "to meet the delay budget",
  quality: "room for better video",
  delay: "lower delay",
  savings: "frees resources",
  cpu: "edge CPU is scarce",
  memory: "edge memory is scarce",
  backhaul: "backhaul is scarce",
  regional_cpu: "regional CPU is scarce",
};

export function formatReason(reason: string): string {
  return reasonLabels[reason] ?? reason;
}

export function formatAssignment({ cut, chunk_ms: chunkLength, rendition_cap }: Assignment): string {
  const chunks = chunkLength ? `, ${chunkLabels[chunkLength] ?? `chunks of ${chunkLength} ms`}` : "";
  return `${cutLabels[cut]}${chunks}${rendition_cap > 0 ? `, ${capLabels[rendition_cap]}` : ""}`;
}

export function formatMilliseconds(value: number): string {
  return `${value < 10 ? value.toFixed(value < 1 ? 2 : 1) : Math.round(value).toLocaleString("en")} ms`;
}

export function formatCount(count: number, noun: string): string {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}
