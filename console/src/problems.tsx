import type { JSX } from "preact";
import { type ChannelPage, type ClusterNode, type Overview, type Placement, usePolling } from "./api";
import { countLateAtSite, countViewers, Panel } from "./common";
import { capLabels, formatCount } from "./labels";
import { formatPin } from "./placement";
import { listSites } from "./regions";

const maxChannelCount = 5;
const channelPollInterval = 5000;

/** Counts the regions and sites that are not healthy. It returns "" if there is none. */
export function describeUnhealthy(overview: Overview): string {
  const counts = Object.entries({ region: overview.regions, site: listSites(overview) }).flatMap(([noun, locations]) => {
    const count = locations.filter(({ state }) => state !== "healthy").length;
    return count > 0 ? formatCount(count, noun) : [];
  });
  return counts.length > 0 ? `${counts.join(" and ")} not healthy` : "";
}

/** Returns the operator's setting that keeps a channel's assignments, if there is one. */
function explainOverride({ pin, regions }: Placement, isFrozen: boolean): string | undefined {
  if (pin) return `pinned to ${formatPin(pin)}`;
  const cap = Math.max(0, ...regions.flatMap(({ sites }) => sites.map((feed) => feed.rendition_cap)));
  return isFrozen && cap > 0 ? `placement is frozen at ${capLabels[cap]}` : undefined;
}

function LateChannel({ channel, isFrozen }: { channel: ChannelPage["channels"][number]; isFrozen: boolean }): JSX.Element {
  const { value, error } = usePolling<Placement>(`/v1/channels/${channel.id}/placement`, channelPollInterval);
  const override = value && !error && explainOverride(value, isFrozen);
  return (
    <li>
      <b>{channel.id}</b>: {countLateAtSite(channel).toLocaleString("en")} of{" "}
      {formatCount(countViewers(channel.viewers), "viewer")} are late or without video{override && `; ${override}`}
    </li>
  );
}

/** The channels with the most viewers who are late for a cause other than their last miles. */
function LateChannels({ isFrozen }: { isFrozen: boolean }): JSX.Element {
  const { value, error } = usePolling<ChannelPage>(`/v1/channels?sort=worst&limit=${maxChannelCount}`, channelPollInterval);
  const channels = error ? [] : (value?.channels ?? []).filter((channel) => countLateAtSite(channel) > 0);
  return (
    <>
      {channels.map((channel) => (
        <LateChannel key={channel.id} channel={channel} isFrozen={isFrozen} />
      ))}
    </>
  );
}

function explainNode(node: ClusterNode): string[] {
  if (node.state === "unreachable") return ["does not answer"];
  const causes = Object.values(node.problems ?? {});
  if (!node.draining) return causes.length > 0 || node.state === "ready" ? causes : [node.state];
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
    ...locations.map(({ name, state, problems }) => ({ name, problems: problems ?? (state === "healthy" ? [] : [state]) })),
  ].filter(({ problems }) => problems.length > 0);
  return (
    <Panel id="problems" title="Problems" error={error}>
      {rows.length === 0 && (
        <p class="muted">{error || nodes.length === 0 ? "Unknown." : "Every node is ready, and every site healthy."}</p>
      )}
      <ul>
        {rows.length > 0 && listSites(overview).some((site) => countLateAtSite(site) > 0) && (
          <LateChannels isFrozen={overview.policy.frozen} />
        )}
        {rows.map(({ name, problems }) => (
          <li key={name}>
            <b>{name}</b>: {problems.join("; ")}
          </li>
        ))}
      </ul>
    </Panel>
  );
}
