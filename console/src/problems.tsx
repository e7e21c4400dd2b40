import type { JSX } from "preact";
import type { ClusterNode, Overview } from "./api";
import { Panel } from "./common";
import { formatCount } from "./labels";

function explainNode(node: ClusterNode): string[] {
  if (node.state === "unreachable") return ["does not answer"];
  const causes = Object.values(node.problems ?? {});
  if (!node.draining) return causes;
  const work = [
    formatCount(node.replica_count, "replica"),
    formatCount(node.hosts?.length ?? 0, "host"),
    formatCount(node.viewer_count ?? 0, "viewer"),
  ];
  return [...causes, node.drained ? "drained" : `the drain waits for ${work.join(", ")}`];
}

/** Names each region, site and node that is not healthy, with the causes. */
export function Problems({ overview, nodes, error }: { overview: Overview; nodes: ClusterNode[]; error?: Error }): JSX.Element {
  const locations = overview.regions.flatMap((region) => [region, ...region.sites]);
  const rows = [
    ...nodes.map((node) => ({ name: node.name, problems: explainNode(node) })),
    ...locations.map(({ name, problems = [] }) => ({ name, problems })),
  ].filter(({ problems }) => problems.length > 0);
  return (
    <Panel id="problems" title="Problems" error={error}>
      {rows.length === 0 && (
        <p class="muted">{error || nodes.length === 0 ? "Unknown." : "Every node is ready, and every site healthy."}</p>
      )}
      <ul>
        {rows.map(({ name, problems }) => (
          <li key={name}>
            <b>{name}</b>: {problems.join("; ")}
          </li>
        ))}
      </ul>
    </Panel>
  );
}
