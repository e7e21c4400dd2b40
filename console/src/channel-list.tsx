import type { JSX } from "preact";
import { useEffect } from "preact/hooks";
import { type Channel, type ChannelPage, type ClusterNode, callApi, usePolling } from "./api";
import { rememberStreamKey } from "./channel-actions";
import { countLateAtSite, countViewers, Delay, Panel, RungBar, Selector, SkipLink, StateBadge } from "./common";
import { Dialog, DialogButton } from "./dialog";
import { formatCount, formatMilliseconds } from "./labels";
import type { Selection } from "./selection";
import { Thumbnail } from "./thumbnail";
import { ViewerCount } from "./viewer-count";

const pageSize = 50;

function CreateButton({ regions, selection }: { regions: string[]; selection: Selection }): JSX.Element {
  const createChannel = async (fields: FormData): Promise<void> => {
    const body = { id: fields.get("id"), region: fields.get("region"), private: fields.has("private") };
    const channel = await callApi<Channel>("/v1/channels", "POST", body);
    rememberStreamKey(channel);
    selection.set({ channel: channel.id });
  };
  const renderDialog = (close: () => void): JSX.Element => (
    <Dialog title="New channel" submitLabel="Create" onSubmit={createChannel} onClose={close}>
      <label>
        ID <input name="id" required maxLength={63} autocapitalize="off" autocomplete="off" />
      </label>
      <span>
        The host's region <Selector label="The host's region" name="region" options={regions.map((name) => [name, name])} />
      </span>
      <label>
        <input name="private" type="checkbox" /> Private: viewers need a playback token
      </label>
    </Dialog>
  );
  return <DialogButton name="create" label="New channel" renderDialog={renderDialog} />;
}

function ChannelRow({
  channel,
  nodes,
  selection,
}: {
  channel: ChannelPage["channels"][number];
  nodes: ClusterNode[];
  selection: Selection;
}): JSX.Element {
  const isSelected = channel.id === selection.get("channel");
  const [lateCount, causes] = [countLateAtSite(channel), channel.late_by_cause];
  return (
    <tr data-channel={channel.id} class={isSelected ? "selected" : ""}>
      <th class="name">
        {(channel.state === "live" || channel.state === "degraded") && <Thumbnail channel={channel} nodes={nodes} />}
        <button
          type="button"
          class="plain"
          aria-current={isSelected}
          onClick={() => selection.set({ channel: channel.id, site: "" })}
        >
          {channel.id}
        </button>
        {isSelected && <SkipLink />}
      </th>
      <td>
        <StateBadge
          state={channel.state === "live" && 100 * lateCount > countViewers(channel.viewers) ? "late" : channel.state}
          label={channel.state === "ended" && !channel.ended ? "off air" : undefined}
        />
      </td>
      <td class="muted wide name">{channel.region}</td>
      <td class="number">
        <ViewerCount count={countViewers(channel.viewers)} />
      </td>
      <td
        class={lateCount > 0 ? "number warning" : "number muted"}
        title={causes && `Host: ${causes.host}, delivery: ${causes.delivery}, own last mile: ${causes.last_mile}`}
      >
        <ViewerCount count={channel.late_viewers} />
      </td>
      <td class="number">
        <Delay playback={channel} budget={channel.budget_ms} />
      </td>
      <td class="number muted wide">{formatMilliseconds(channel.budget_ms)}</td>
      <td class="wide">
        <RungBar viewers={channel.viewers} />
      </td>
    </tr>
  );
}

export function ChannelList({
  regions,
  nodes,
  selection,
}: {
  regions: string[];
  nodes: ClusterNode[];
  selection: Selection;
}): JSX.Element {
  const page = Math.max(Number.parseInt(selection.get("page"), 10) || 0, 0);
  const [search, live, sort] = [selection.get("search"), selection.get("live"), selection.get("sort") || "worst"];
  const filter: Record<string, string> = live === "unknown" ? { known: "false" } : { live, known: live && "true" };
  const query = new URLSearchParams({ search, ...filter, sort, offset: String(page * pageSize), limit: String(pageSize) });
  const { value, error } = usePolling<ChannelPage>(`/v1/channels?${query}`, 2000);
  const firstId = value?.channels[0]?.id;
  // Only the first response selects a channel, so that the player does not follow the order of the list.
  useEffect(() => {
    if (firstId && !selection.get("channel")) selection.set({ channel: firstId });
  }, [value === undefined]);
  const total = value?.total ?? 0;
  const pageCount = Math.max(Math.ceil(total / pageSize), 1);
  useEffect(() => {
    if (value && page >= pageCount) selection.set({ page: pageCount > 1 ? String(pageCount - 1) : "" });
  }, [value]);
  const tools = (
    <>
      <input
        type="search"
        aria-label="Search channels"
        placeholder="Search"
        value={search}
        onInput={(event) => selection.set({ search: event.currentTarget.value.trim(), page: "" })}
      />
      <Selector
        label="Filter"
        value={live}
        options={[
          ["", "All"],
          ["true", "On air"],
          ["false", "Off air"],
          ["unknown", "Unknown"],
        ]}
        onSelect={(live) => selection.set({ live, page: "" })}
      />
      <Selector
        label="Order"
        value={sort}
        options={[
          ["worst", "Worst first"],
          ["viewers", "Most viewers"],
          ["id", "By ID"],
        ]}
        onSelect={(sort) => selection.set({ sort, page: "" })}
      />
      <CreateButton regions={regions} selection={selection} />
    </>
  );
  return (
    <Panel id="channels" title="Channels" tools={tools} error={error}>
      {/* Another key resets the scroll position. */}
      <div class="scroller" key={String(query)}>
        <table class="fixed">
          <thead>
            <tr>
              <th>Channel</th>
              <th class="status">Show</th>
              <th class="wide home">Region</th>
              <th class="number viewers">Viewers</th>
              <th class="number late-count" title="Viewers over the budget or without video">
                Late
              </th>
              <th class="number delay">p99 delay</th>
              <th class="number wide delay">Budget</th>
              <th class="wide rungs">By rung</th>
            </tr>
          </thead>
          <tbody>
            {value?.channels.map((channel) => (
              <ChannelRow key={channel.id} channel={channel} nodes={nodes} selection={selection} />
            ))}
          </tbody>
        </table>
      </div>
      <footer>
        <span class="muted page-status">
          {value && !error ? formatCount(total, "channel") : "Number of channels unknown"}
          {total > pageSize && `, page ${page + 1} of ${pageCount}`}
          {filter.known === "true" && !!value?.unknown_count && (
            <span class="warning"> · {value.unknown_count.toLocaleString("en")} more in an unknown state</span>
          )}
          {!!value?.unknown_regions.length && (
            <span class="warning"> · viewers unknown in {value.unknown_regions.join(", ")}</span>
          )}
        </span>
        <button type="button" name="previous" disabled={page === 0} onClick={() => selection.set({ page: String(page - 1) })}>
          Previous
        </button>
        <button
          type="button"
          name="next"
          disabled={(page + 1) * pageSize >= total}
          onClick={() => selection.set({ page: String(page + 1) })}
        >
          Next
        </button>
      </footer>
    </Panel>
  );
}
