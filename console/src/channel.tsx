import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";
import { type Channel, type ClusterNode, callApi, type Feed, type Placement, usePolling } from "./api";
import { formatMilliseconds, Panel } from "./common";

const hopLabels: Record<string, string> = {
  part: "Filling a part",
  host_uplink: "Encoder and uplink",
  save: "Save in two regions",
};

function Waterfall({ feed, budget }: { feed: Feed; budget: number }): JSX.Element {
  const scale = 100 / Math.max(budget, feed.delay_ms);
  let elapsed = 0;
  return (
    <table class="waterfall">
      <tbody>
        {feed.waterfall.map((hop) => {
          const tier = feed.stages.find((stage) => stage.name === hop.name)?.tier;
          const start = elapsed;
          elapsed += hop.delay_ms;
          return (
            <tr key={hop.name}>
              <td class="hop">
                {hopLabels[hop.name] ?? hop.name.replaceAll("_", " ")} {tier && <span class={`tier ${tier}`}>{tier}</span>}
              </td>
              <td class="track">
                <span class={tier} style={{ marginLeft: `${start * scale}%`, width: `${Math.max(hop.delay_ms, 0) * scale}%` }} />
              </td>
              <td class="number">{formatMilliseconds(hop.delay_ms)}</td>
            </tr>
          );
        })}
        <tr>
          <th>p99 delay</th>
          <td class="number muted">budget {formatMilliseconds(budget)}</td>
          <th class={feed.delay_ms > budget ? "number warning" : "number"}>{formatMilliseconds(feed.delay_ms)}</th>
        </tr>
      </tbody>
    </table>
  );
}

function Player({ channel, edge }: { channel: Channel; edge: ClusterNode }): JSX.Element {
  const [query, setQuery] = useState<string>();
  useEffect(() => {
    if (!channel.private) return setQuery("");
    void callApi<{ token: string }>(`/v1/channels/${channel.id}/playback-tokens`, "POST").then(({ token }) =>
      setQuery(`&token=${token}`),
    );
  }, [channel.id, channel.private]);
  const origin = location.protocol === "https:" ? edge.https_url : edge.http_url;
  const source = query === undefined ? undefined : `${origin}/watch/${channel.id}?embed=1${query}`;
  return <iframe title={`Player of ${channel.id}`} allow="autoplay" src={source} />;
}

function Selector(props: { label: string; value: string; options: string[]; onSelect(value: string): void }): JSX.Element {
  return (
    <select aria-label={props.label} value={props.value} onChange={(event) => props.onSelect(event.currentTarget.value)}>
      {props.options.map((option) => (
        <option key={option}>{option}</option>
      ))}
    </select>
  );
}

export function ChannelPanel({ channels, nodes }: { channels: Channel[]; nodes: ClusterNode[] }): JSX.Element {
  const [channelId, setChannelId] = useState<string>();
  const [site, setSite] = useState<string>();
  const edges = nodes.filter((node) => node.role === "edge");
  const channel = channels.find(({ id }) => id === channelId) ?? channels[0];
  const edge = edges.find((node) => node.site === site) ?? edges[0];
  const placement = usePolling<Placement>(channel ? `/v1/channels/${channel.id}/placement` : null, 1000).value;
  if (!channel || !edge) {
    return (
      <Panel id="channel" title="Channel">
        <p class="muted">No channel exists. Create one with POST /v1/channels.</p>
      </Panel>
    );
  }
  const feed = placement?.regions.flatMap((region) => region.sites).find((candidate) => candidate.site === edge.site);
  const tools = (
    <span class="muted">
      <Selector label="Channel" value={channel.id} options={channels.map(({ id }) => id)} onSelect={setChannelId} /> from{" "}
      {channel.region} at{" "}
      <Selector label="Site" value={edge.site} options={[...new Set(edges.map((node) => node.site))]} onSelect={setSite} />
    </span>
  );
  return (
    <Panel id="channel" title="Channel" tools={tools}>
      <Player key={`${channel.id} ${edge.name}`} channel={channel} edge={edge} />
      {feed && placement ? (
        <Waterfall feed={feed} budget={placement.budget_ms} />
      ) : (
        <p class="muted">{edge.site} has no measurements of this channel: it has no viewers there, or the site is down.</p>
      )}
    </Panel>
  );
}
