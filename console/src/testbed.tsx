// Fault buttons. Their routes exist only in a cluster started by "livedge up".
import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";
import { type ClusterNode, callApi } from "./api";

const faultsPath = "/testbed/emulator/faults";

export interface Testbed {
  faultIds: string[];
  nodes: ClusterNode[];
  /** Runs a change, shows its error if it fails, and reloads faultIds. */
  run(change: Promise<unknown>): void;
}

export function useTestbed(nodes: ClusterNode[]): { testbed?: Testbed; error?: Error } {
  const [faultIds, setFaultIds] = useState<string[]>();
  const [error, setError] = useState<Error>();
  const reload = async (): Promise<void> => {
    const faults = await callApi<{ id: string }[] | null>(faultsPath);
    setFaultIds((faults ?? []).map((fault) => fault.id));
  };
  useEffect(() => void reload().catch(() => setFaultIds(undefined)), []);
  const run = (change: Promise<unknown>): void => void change.then(reload).then(() => setError(undefined), setError);
  return { testbed: faultIds && { faultIds, nodes, run }, error };
}

export function FaultButtons({ site, testbed }: { site: string; testbed?: Testbed }): JSX.Element | null {
  if (!testbed) return null;
  const id = `console-${site}`;
  const isDegraded = testbed.faultIds.includes(id);
  const nodes = testbed.nodes.filter((node) => node.site === site);
  const isStopped = nodes.length > 0 && nodes.every((node) => node.state === "unreachable");
  const toggleLink = (): Promise<unknown> =>
    isDegraded
      ? callApi(`${faultsPath}/${id}`, "DELETE")
      : callApi(`${faultsPath}/${id}`, "PUT", { target: `site/${site}`, peer: "role/regional", delay: "40ms", mbps: 0.6 });
  const toggleSite = (): Promise<unknown> =>
    Promise.all(
      nodes.map((node) => callApi("/testbed/node-faults", "POST", { node: node.name, action: isStopped ? "restart" : "kill" })),
    );
  return (
    <span class="buttons">
      <button
        type="button"
        name="link"
        aria-pressed={isDegraded}
        title="Caps the site's links to regional nodes at 600 kbit/s and adds 80 ms to their round trip"
        onClick={() => testbed.run(toggleLink())}
      >
        {isDegraded ? "Restore link" : "Degrade link"}
      </button>
      <button
        type="button"
        name="site"
        aria-pressed={isStopped}
        title="Kills every node of the site"
        onClick={() => testbed.run(toggleSite())}
      >
        {isStopped ? "Start site" : "Stop site"}
      </button>
    </span>
  );
}
