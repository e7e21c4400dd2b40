import type { JSX } from "preact";
import type { Overview, Region } from "./api";
import { Panel } from "./common";
import { formatMilliseconds } from "./labels";

const windowSeconds = 120;
const plot = { left: 44, right: 690, top: 10, bottom: 140 };
const colors = ["#58a6ff", "#d2a8ff", "#3fd0b6", "#ffa657", "#ff8fb3", "#c3d65b"];

export function DelayChart({ overview, error }: { overview: Overview; error?: Error }): JSX.Element {
  const maxDelay = overview.budget_ms * (4 / 3);
  const getX = (ageSeconds: number): number => plot.right - (ageSeconds / windowSeconds) * (plot.right - plot.left);
  const getY = (delay: number): number => plot.bottom - Math.min(delay / maxDelay, 1) * (plot.bottom - plot.top);
  // A sample without a report from a player breaks the line.
  const buildPath = (region: Region): string => {
    let command = "M";
    return region.history
      .map((sample) => {
        const ageSeconds = (Date.parse(overview.time) - Date.parse(sample.time)) / 1000;
        const isVisible = ageSeconds <= windowSeconds && sample.delay_ms !== null;
        const segment = isVisible ? `${command}${getX(ageSeconds)} ${getY(sample.delay_ms ?? 0)}` : "";
        command = isVisible ? "L" : "M";
        return segment;
      })
      .join("");
  };
  const legend = (
    <ul class="legend">
      {overview.regions.map((region, index) => (
        <li key={region.name}>
          <i style={{ background: colors[index % colors.length] }} />
          {region.name}{" "}
          <b>{!error && region.history.at(-1)?.delay_ms ? formatMilliseconds(region.history.at(-1)?.delay_ms ?? 0) : "–"}</b>
        </li>
      ))}
    </ul>
  );
  return (
    <Panel id="delay" title="p99 delay in players" tools={legend} error={error}>
      <svg viewBox="0 0 700 162" role="img" aria-label="Delay of each region's slowest site against the budget">
        {[0, 1, 2, 3, 4].map((step) => (
          <g key={step}>
            <line
              class={step === 3 ? "budget" : "grid"}
              x1={plot.left}
              x2={plot.right}
              y1={getY((step * maxDelay) / 4)}
              y2={getY((step * maxDelay) / 4)}
            />
            <text x={plot.left - 8} y={getY((step * maxDelay) / 4) + 4} text-anchor="end">
              {((step * maxDelay) / 4000).toFixed(1)} s
            </text>
            <text x={getX((step * windowSeconds) / 4)} y={plot.bottom + 18} text-anchor={step === 0 ? "end" : "middle"}>
              {step === 0 ? "now" : `−${(step * windowSeconds) / 4} s`}
            </text>
          </g>
        ))}
        <text class="budget" x={plot.left + 4} y={getY(overview.budget_ms) - 5}>
          budget
        </text>
        {overview.regions.map((region, index) => (
          <path key={region.name} d={buildPath(region)} stroke={colors[index % colors.length]} />
        ))}
      </svg>
    </Panel>
  );
}
