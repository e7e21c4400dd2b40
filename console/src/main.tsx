import { type JSX, render } from "preact";
import { ApiError, type Channel, type ClusterNode, type Overview, tokenStorageKey, usePolling, type ViewersByRung } from "./api";
import { ChannelPanel } from "./channel";
import { countViewers, Panel, RungBar, RungLegend } from "./common";
import { DelayChart } from "./delay-chart";
import { Moves } from "./moves";
import { Regions } from "./regions";
import { useTestbed } from "./testbed";

function TokenForm(): JSX.Element {
  const submit = (event: SubmitEvent): void => {
    event.preventDefault();
    sessionStorage.setItem(tokenStorageKey, String(new FormData(event.target as HTMLFormElement).get("token")).trim());
    location.reload();
  };
  return (
    <form class="panel" onSubmit={submit}>
      <h1>livedge</h1>
      <label>
        API token <input name="token" type="password" required />
      </label>
      <button type="submit">Open the console</button>
    </form>
  );
}

function sumViewers(overview: Overview): ViewersByRung {
  const total: ViewersByRung = {};
  for (const [rung, count] of overview.regions
    .flatMap((region) => region.sites)
    .flatMap((site) => Object.entries(site.viewers))) {
    total[rung] = (total[rung] ?? 0) + count;
  }
  return total;
}

function Console(): JSX.Element {
  const { value: overview, error } = usePolling<Overview>("/v1/overview", 1000);
  const channels = usePolling<{ channels: Channel[] }>("/v1/channels", 5000).value?.channels ?? [];
  const nodes = usePolling<{ nodes: ClusterNode[] }>("/v1/nodes", 2000).value?.nodes ?? [];
  const { testbed, error: testbedError } = useTestbed(nodes);
  if (error instanceof ApiError && error.status === 401) return <TokenForm />;
  const viewers = overview ? sumViewers(overview) : {};
  const readyCount = nodes.filter((node) => node.state === "ready").length;
  return (
    <>
      <header id="summary">
        <h1>livedge</h1>
        <span>
          <b>{channels.length.toLocaleString("en")}</b> channels
        </span>
        <span>
          <b>{countViewers(viewers).toLocaleString("en")}</b> viewers
        </span>
        <span class={readyCount < nodes.length ? "warning" : ""}>
          <b>{readyCount}</b> of {nodes.length} nodes ready
        </span>
        <span role="alert" class="warning">
          {(error ?? testbedError)?.message}
        </span>
      </header>
      {overview && (
        <main>
          <div>
            <DelayChart overview={overview} />
            <Regions overview={overview} testbed={testbed} />
            <Moves moves={overview.moves ?? []} />
          </div>
          <div>
            <ChannelPanel channels={channels} nodes={nodes} />
            <Panel id="rungs" title="Viewers by rung">
              <RungBar viewers={viewers} />
              <RungLegend viewers={viewers} />
            </Panel>
          </div>
        </main>
      )}
    </>
  );
}

// "livedge up" passes the token in the fragment, which is never sent to a server.
const fragmentToken = new URLSearchParams(location.hash.slice(1)).get("token");
if (fragmentToken) {
  sessionStorage.setItem(tokenStorageKey, fragmentToken);
  history.replaceState(null, "", location.pathname);
}
render(<Console />, document.body);
