import type { JSX } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import {
  ApiError,
  type Channel,
  type ClusterNode,
  callApi,
  type Feed,
  getEdgeUrl,
  type Overview,
  type Placement,
  type Polled,
  type Show,
  usePolling,
} from "./api";
import { ChannelActions } from "./channel-actions";
import { Panel, Selector } from "./common";
import { PlacementPanel } from "./placement";
import { listSites } from "./regions";
import type { Selection } from "./selection";
import { Waterfall } from "./waterfall";

/** Returns the site of the edge node at host, or host itself if no node has it, or undefined if preferred has it. */
function findOtherSite(host: string | undefined, preferred: ClusterNode, nodes: ClusterNode[]): string | undefined {
  const hasHost = (node: ClusterNode): boolean =>
    [node.public_url, node.https_url, node.http_url].some((url) => url && new URL(url).host === host);
  const sites = nodes.filter(hasHost).map(({ site }) => site);
  return sites.includes(preferred.site) ? undefined : (sites[0] ?? host);
}

function Player({ channel, edge, nodes }: { channel: Channel; edge: ClusterNode; nodes: ClusterNode[] }): JSX.Element {
  const frame = useRef<HTMLIFrameElement>(null);
  const [servingHost, setServingHost] = useState<string>();
  const [joinCount, setJoinCount] = useState(0);
  useEffect(() => {
    const handleMessage = ({ source, data }: MessageEvent): void => {
      if (source === frame.current?.contentWindow && data?.type === "livedge-edge") setServingHost(data.host);
    };
    addEventListener("message", handleMessage);
    return () => removeEventListener("message", handleMessage);
  }, []);
  const [query, setQuery] = useState<Polled<string>>({});
  // A channel that is created again refuses the earlier tokens, and has another stream_key_id.
  useEffect(() => {
    if (!channel.private) return setQuery({ value: "" });
    callApi<{ token: string }>(`/v1/channels/${channel.id}/playback-tokens`, "POST").then(
      ({ token }) => setQuery({ value: `&token=${token}` }),
      (error: Error) => setQuery({ error }),
    );
  }, [channel.id, channel.private, channel.stream_key_id]);
  if (query.error) return <p class="warning">No player: {query.error.message}</p>;
  const origin = getEdgeUrl(edge);
  const source = query.value === undefined ? undefined : `${origin}/watch/${channel.id}?embed=1${query.value}`;
  const otherSite = findOtherSite(servingHost, edge, nodes);
  return (
    <>
      <iframe key={joinCount} ref={frame} title={`Player of ${channel.id}`} allow="autoplay; fullscreen" src={source} />
      {otherSite && (
        <p id="preview-site" class="warning">
          This player has left {edge.site} and plays from {otherSite}.{" "}
          <button type="button" name="rejoin" onClick={() => setJoinCount(joinCount + 1)}>
            Join at {edge.site}
          </button>
        </p>
      )}
    </>
  );
}

function explainMissingDelay(
  showState: string | undefined,
  placement: Polled<Placement>,
  feed: Feed | undefined,
  siteState?: string,
): string {
  if (siteState === "unknown" || siteState === "unreachable") return "the site does not report";
  if (showState === "ended") return "the show is off air";
  if (showState === "reconnecting") return "the host is not connected";
  if (!placement.value || placement.error) return "the placement is unknown";
  return feed ? "no media of the host has reached the site in the last second" : "the site reports no viewer of this channel";
}

interface ChannelProps {
  id: string;
  overview: Overview;
  nodes: ClusterNode[];
  selection: Selection;
}

/** The panels of one channel. Its key must be id. */
export function ChannelPanels({ id, overview, nodes, selection }: ChannelProps): JSX.Element {
  const path = `/v1/channels/${encodeURIComponent(id)}`;
  const { value: channel, error } = usePolling<Channel>(path, 2000);
  const placement = usePolling<Placement>(`${path}/placement`, 1000);
  const show = usePolling<Show>(`${path}/show`, 2000);
  const warnings = new Set(show.value?.tracks?.flatMap((track) => track.warnings ?? []));
  const showState = show.error ? undefined : show.value?.state;
  if (!channel || (error instanceof ApiError && error.status === 404)) {
    return (
      <Panel id="channel" title={id}>
        <p class="muted">{error?.message ?? "Loading…"}</p>
      </Panel>
    );
  }
  const sites = listSites(overview).map(({ name }) => name);
  const site = selection.get("site") || overview.regions.find(({ name }) => name === channel.region)?.sites[0]?.name || sites[0];
  const edges = nodes.filter((node) => node.role === "edge" && node.site === site);
  const edge = edges.find((node) => node.state === "ready") ?? edges.find((node) => node.state !== "unreachable");
  const feed = placement.value?.regions.flatMap((region) => region.sites).find((candidate) => candidate.site === site);
  const selectSite = (name: string): void => selection.set({ site: name });
  const tools = (
    <span class="muted">
      {channel.private && "private, "}from {channel.region} at{" "}
      <Selector label="Site" value={site} options={sites.map((name) => [name, name])} onSelect={selectSite} />
    </span>
  );
  return (
    <>
      <Panel id="channel" title={id} tools={tools} error={error ?? placement.error}>
        {/* A frame that failed to load stays an error page, so a change of the edge's state replaces it. */}
        {edge && <Player key={`${edge.name} ${edge.state}`} channel={channel} edge={edge} nodes={nodes} />}
        {!edge && edges.length > 0 && <p class="warning">No player: no edge node of {site} answers.</p>}
        <ChannelActions
          channel={channel}
          nodes={nodes}
          isOnAir={(showState ?? "ended") !== "ended"}
          serverTime={overview.time}
          onDelete={() => selection.set({ channel: "", site: "" })}
        />
        {[...warnings].map((warning) => (
          <p key={warning} class="warning">
            For the host: {warning}
          </p>
        ))}
        {feed?.waterfall.length ? (
          <Waterfall feed={feed} budget={channel.budget_ms} />
        ) : (
          <p class="muted">
            No delay is known at {site}:{" "}
            {explainMissingDelay(showState, placement, feed, listSites(overview).find(({ name }) => name === site)?.state)}.
          </p>
        )}
      </Panel>
      <PlacementPanel channelId={id} placement={placement} isFrozen={overview.policy.frozen} onSelectSite={selectSite} />
    </>
  );
}
