import type { JSX } from "preact";
import type { Feed } from "./api";
import { Delay } from "./common";
import { formatMilliseconds } from "./labels";

const hopLabels: Record<string, string> = {
  part: "filling a chunk or part",
  host_uplink: "encoder and uplink",
  save: "save in two regions",
};

function formatHop({ name, includes = [] }: Feed["waterfall"][number]): string {
  return [...includes, name].map((hop) => hopLabels[hop] ?? hop.replaceAll("_", " ")).join(" + ");
}

/** The axis extends this far past the budget, or past a greater delay. */
const axisMargin = 1.05;

export function Waterfall({ feed, budget }: { feed: Feed; budget: number }): JSX.Element {
  const total = feed.waterfall.reduce((sum, hop) => sum + hop.delay_ms, 0);
  const toPercent = (delay: number): string => `${(100 * delay) / (axisMargin * Math.max(budget, total))}%`;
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
              <td class={hop.includes ? "hop joined" : "hop"} title={hop.includes && "These hops were not measured apart"}>
                {formatHop(hop)} {tier && <span class={`tier ${tier}`}>{tier}</span>}
              </td>
              <td class="track">
                <span class={tier} style={{ marginLeft: toPercent(start), width: toPercent(Math.max(hop.delay_ms, 0)) }} />
                <i class="budget" style={{ left: toPercent(budget) }} />
              </td>
              <td class="number">{formatMilliseconds(hop.delay_ms)}</td>
            </tr>
          );
        })}
        <tr>
          <th>p99 delay in players</th>
          <td class="number muted">budget {formatMilliseconds(budget)}</td>
          <th class="number">
            <Delay playback={feed} budget={budget} />
          </th>
        </tr>
      </tbody>
    </table>
  );
}
