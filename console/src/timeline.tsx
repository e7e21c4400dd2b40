import type { JSX } from "preact";
import { type TimelineEvent, usePolling } from "./api";
import { Panel, Selector } from "./common";
import { formatAssignment, formatCount, formatReason } from "./labels";
import type { Selection } from "./selection";

const shownChannelCount = 3;
const warningKinds = ["nodes_lost", "audio_only", "hold", "site_degraded", "viewers_left"];

function describeEvent(event: TimelineEvent): string {
  const names = event.channels?.slice(0, shownChannelCount) ?? [];
  const otherCount = (event.channel_count ?? 0) - names.length;
  const channels = names.join(", ") + (otherCount > 0 ? ` and ${otherCount.toLocaleString("en")} more` : "");
  const nodes = event.nodes?.join(", ");
  const descriptions: Record<string, string | undefined> = {
    nodes_lost: `${nodes} stopped reporting`,
    nodes_returned: `${nodes} returned`,
    controller_changed: `${nodes} now plans the region`,
    origin_changed: `${nodes} took over as the origin of ${channels}`,
    audio_only: `Viewers of ${channels} stepped down to audio`,
    hold: `Viewers of ${channels} are on hold`,
    recovered: `Viewers of ${channels} recovered`,
    move: event.to && `New placement of ${channels}: ${formatAssignment(event.to)} (${formatReason(event.reason ?? "")})`,
    site_degraded: `The site is degraded: ${event.problems?.join("; ")}`,
    site_healthy: "The site has no problem any more",
    viewers_left: `${formatCount(event.viewer_count ?? 0, "viewer")} left the degraded site`,
  };
  return descriptions[event.kind] ?? event.kind;
}

export function Timeline({ selection }: { selection: Selection }): JSX.Element {
  const channel = selection.get("events") && selection.get("channel");
  const { value, error } = usePolling<{ events: TimelineEvent[] }>(`/v1/timeline?${new URLSearchParams({ channel })}`, 2000);
  const tools = (
    <Selector
      label="Events"
      value={selection.get("events")}
      options={[
        ["", "Whole cluster"],
        ["channel", "Selected channel"],
      ]}
      onSelect={(events) => selection.set({ events })}
    />
  );
  return (
    <Panel id="timeline" title="Timeline" tools={tools} error={error}>
      <div class="scroller">
        {!error && value?.events.length === 0 && <p class="muted">Nothing has happened yet.</p>}
        <table>
          <tbody>
            {value?.events.map((event) => (
              <tr key={event.id}>
                <td class="muted">{new Date(event.time).toLocaleTimeString("en-GB")}</td>
                <td>{event.site ?? event.region}</td>
                <td class={warningKinds.includes(event.kind) ? "text warning" : "text"}>{describeEvent(event)}</td>
              </tr>
            ))}
          </tbody>
        </table>
      </div>
    </Panel>
  );
}
