import { type JSX, render } from "preact";
import { ApiError, type ClusterNode, type Overview, tokenStorageKey, usePolling } from "./api";
import { ChannelPanels } from "./channel";
import { ChannelList } from "./channel-list";
import { countViewers, SkipLink } from "./common";
import { DelayChart } from "./delay-chart";
import { formatCount } from "./labels";
import { PolicyControl } from "./placement";
import { describeUnhealthy, Problems } from "./problems";
import { listSites, Regions, sumViewers } from "./regions";
import { useSelection } from "./selection";
import { useTestbed } from "./testbed";
import { Timeline } from "./timeline";
import { type CountAccuracy, CountAccuracyContext, getCountAccuracy } from "./viewer-count";

/** A token is printable ASCII. fetch throws on some other characters. */
const tokenPattern = "\\s*[!-~]+\\s*";

function TokenForm({ message }: { message?: string }): JSX.Element {
  const submit = (event: SubmitEvent): void => {
    event.preventDefault();
    sessionStorage.setItem(tokenStorageKey, String(new FormData(event.target as HTMLFormElement).get("token")).trim());
    location.reload();
  };
  return (
    <form class="panel" onSubmit={submit}>
      <h1>livedge</h1>
      <label>
        API token <input name="token" type="password" required pattern={tokenPattern} autofocus />
      </label>
      <p role="alert" class="warning">
        {message}
      </p>
      <button type="submit">Open the console</button>
    </form>
  );
}

function describeViewers(overview: Overview, accuracy: CountAccuracy): string {
  const count = countViewers(sumViewers(listSites(overview)));
  if (accuracy === "unknown") return `viewers unknown (${count.toLocaleString("en")} reported)`;
  return `${accuracy === "exact" ? "" : "about "}${formatCount(count, "viewer")}`;
}

function Dashboard({ overview, error }: { overview: Overview; error?: Error }): JSX.Element {
  const selection = useSelection();
  const polledNodes = usePolling<{ nodes: ClusterNode[] }>("/v1/nodes", 5000);
  const nodes = polledNodes.value?.nodes ?? [];
  const testbed = useTestbed(nodes);
  const readyCount = nodes.filter((node) => node.state === "ready").length;
  const nodeError = error ?? polledNodes.error;
  const channelId = selection.get("channel");
  const unhealthy = error ? "" : describeUnhealthy(overview);
  const accuracy = error ? "unknown" : getCountAccuracy(overview, nodes);
  return (
    <CountAccuracyContext.Provider value={accuracy}>
      <header id="summary">
        <h1>livedge</h1>
        {channelId && <SkipLink />}
        <span>{error ? "viewers unknown" : describeViewers(overview, accuracy)}</span>
        <a href="#problems" class={nodeError || readyCount < nodes.length ? "warning" : ""}>
          {nodeError || nodes.length === 0 ? "nodes unknown" : `${readyCount} of ${nodes.length} nodes ready`}
        </a>
        {unhealthy && (
          <a href="#regions" class="warning">
            {unhealthy}
          </a>
        )}
        <PolicyControl policy={overview.policy} error={error} />
      </header>
      <main>
        <div>
          <ChannelList nodes={nodes} regions={overview.regions.map(({ name }) => name)} selection={selection} />
          <Regions overview={overview} testbed={testbed} error={error} />
          <Problems overview={overview} nodes={nodes} error={nodeError} />
          <Timeline selection={selection} />
          <DelayChart overview={overview} error={error} />
        </div>
        <div>
          {channelId && <ChannelPanels key={channelId} id={channelId} overview={overview} nodes={nodes} selection={selection} />}
        </div>
      </main>
    </CountAccuracyContext.Provider>
  );
}

function Console(): JSX.Element {
  const { value: overview, error } = usePolling<Overview>("/v1/overview", 1000);
  if (error instanceof ApiError && error.status === 401) return <TokenForm message="The cluster does not accept this token." />;
  if (error instanceof ApiError && error.status === 403) return <TokenForm message={`Refused: ${error.message}.`} />;
  const since = overview ? ` since ${new Date(overview.time).toLocaleTimeString("en-GB")}` : "";
  return (
    <>
      <p id="connection" role="alert">
        {error && `No answer from the server${since}. The state of the cluster is unknown. (${error.message})`}
      </p>
      {overview && <Dashboard overview={overview} error={error} />}
    </>
  );
}

/** "livedge up" passes the token in the fragment, which is never sent to a server. Returns whether there is one. */
function storeFragmentToken(): boolean {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) return false;
  sessionStorage.setItem(tokenStorageKey, token);
  history.replaceState(null, "", location.pathname + location.search);
  return true;
}

function Page(): JSX.Element {
  const token = sessionStorage.getItem(tokenStorageKey);
  if (!token) return <TokenForm />;
  if (new RegExp(`^${tokenPattern}$`).test(token)) return <Console />;
  return <TokenForm message="The link's token has a character that no token has. The link may be incomplete." />;
}

storeFragmentToken();
// A URL that differs only in its fragment does not load the page again.
addEventListener("hashchange", () => storeFragmentToken() && location.reload());
render(<Page />, document.body);
