import type { ComponentChildren, JSX } from "preact";
import type { ViewersByRung } from "./api";

const rungLabels: Record<string, string> = {
  v0: "Full video",
  v1: "Rendition v1",
  v2: "Rendition v2",
  v3: "Rendition v3",
  v4: "Rendition v4",
  audio_only: "Audio only",
  hold: "Hold",
};

export function formatMilliseconds(value: number): string {
  return `${value < 10 ? value.toFixed(value < 1 ? 2 : 1) : Math.round(value).toLocaleString("en")} ms`;
}

export function countViewers(viewers: ViewersByRung): number {
  return Object.values(viewers).reduce((sum, count) => sum + count, 0);
}

export function Panel(props: { id: string; title: string; tools?: ComponentChildren; children: ComponentChildren }): JSX.Element {
  return (
    <section id={props.id} class="panel">
      <header>
        <h2>{props.title}</h2>
        {props.tools}
      </header>
      {props.children}
    </section>
  );
}

export function StateBadge({ state }: { state: string }): JSX.Element {
  return <span class={`state ${state}`}>{state}</span>;
}

export function RungBar({ viewers }: { viewers: ViewersByRung }): JSX.Element {
  return (
    <div class="rung-bar">
      {Object.entries(rungLabels).map(([rung, label]) => (
        <span
          key={rung}
          class={`rung-${rung}`}
          style={{ flexGrow: viewers[rung] ?? 0 }}
          title={`${label}: ${viewers[rung] ?? 0}`}
        />
      ))}
    </div>
  );
}

export function RungLegend({ viewers }: { viewers: ViewersByRung }): JSX.Element {
  const rungs = Object.entries(rungLabels).filter(([rung]) => viewers[rung] || !["v3", "v4"].includes(rung));
  return (
    <ul class="legend">
      {rungs.map(([rung, label]) => (
        <li key={rung}>
          <i class={`rung-${rung}`} />
          {label}: <b>{(viewers[rung] ?? 0).toLocaleString("en")}</b>
        </li>
      ))}
    </ul>
  );
}
