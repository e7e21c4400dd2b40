// Fault buttons. Their routes exist only in a cluster started by "livedge up".
import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";
import { type ClusterNode, callApi, usePolling } from "./api";
import { ActionButton } from "./dialog";

const faultsPath = "/testbed/emulator/faults";

export interface Testbed {
  faultIds: string[];
  nodes: ClusterNode[];
}

export function useTestbed(nodes: ClusterNode[]): Testbed | undefined {
  const [isPresent, setIsPresent] = useState(false);
  useEffect(
    () =>
      void callApi(faultsPath).then(
        () => setIsPresent(true),
        () => {},
      ),
    [],
  );
  const faults = usePolling<{ id: string }[] | null>(isPresent ? faultsPath : null, 5000).value ?? [];
  return isPresent ? { faultIds: faults.map((fault) => fault.id), nodes } : undefined;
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
  const [linkVerb, siteVerb] = [isDegraded ? "Restore" : "Degrade", isStopped ? "Start" : "Stop"];
  const degradeWarning = "Its links to regional nodes are capped at 600 kbit/s, and their round trip grows by 80 ms.";
  return (
    <td class="faults">
      <ActionButton
        name="link"
        label={`${linkVerb} ${site}`}
        shortLabel={linkVerb}
        isPressed={isDegraded}
        warning={isDegraded ? undefined : degradeWarning}
        run={toggleLink}
      />
      <ActionButton
        name="site"
        label={`${siteVerb} ${site}`}
        shortLabel={siteVerb}
        isPressed={isStopped}
        warning={isStopped ? undefined : `This kills ${nodes.map((node) => node.name).join(", ")}.`}
        run={toggleSite}
      />
    </td>
  );
}
