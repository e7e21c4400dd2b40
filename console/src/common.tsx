import { type ComponentChildren, createContext, type JSX } from "preact";
import { useContext } from "preact/hooks";
import type { Playback, ViewersByRung } from "./api";
import { formatMilliseconds } from "./labels";
import { ViewerCount } from "./viewer-count";

/** True inside a panel whose last request failed. Its states and delays are then shown as unknown. */
const StaleContext = createContext(false);

const rungLabels: Record<string, string> = {
  v0: "Full video",
  v1: "Rendition v1",
  v2: "Rendition v2",
  v3: "Rendition v3",
  v4: "Rendition v4",
  audio_only: "Audio only",
  hold: "Hold",
};

export function countViewers(viewers: ViewersByRung): number {
  return Object.values(viewers).reduce((sum, count) => sum + count, 0);
}

/** Returns the late viewers whose cause is not their own last mile. */
export function countLateAtSite(playback: Playback): number {
  return playback.late_viewers - (playback.late_by_cause?.last_mile ?? 0);
}

/** It is visible while it has the focus. */
export function SkipLink(): JSX.Element {
  return (
    <a class="skip" href="#channel">
      Go to the selected channel
    </a>
  );
}

interface PanelProps {
  id: string;
  title: ComponentChildren;
  tools?: ComponentChildren;
  /** The error of the last request for the panel's content. */
  error?: Error;
  children: ComponentChildren;
}

export function Panel({ id, title, tools, error, children }: PanelProps): JSX.Element {
  return (
    <section id={id} tabIndex={-1} class={error ? "panel stale" : "panel"} aria-labelledby={`${id}-title`}>
      <StaleContext.Provider value={error !== undefined}>
        <header>
          <h2 id={`${id}-title`}>
            {title}{" "}
            {error && (
              <span class="warning" title={error.message}>
                (not current)
              </span>
            )}
          </h2>
          {tools && <div class="tools">{tools}</div>}
        </header>
        {children}
      </StaleContext.Provider>
    </section>
  );
}

export function StateBadge(props: { state: string; label?: string; problems?: string[] }): JSX.Element {
  const [state, label] = useContext(StaleContext) ? ["unknown"] : [props.state, props.label];
  return (
    <span class={`state ${state}`} title={props.problems?.join("; ")}>
      {label ?? state}
    </span>
  );
}

export function Delay({ playback, budget }: { playback: Pick<Playback, "viewers" | "delay_ms">; budget: number }): JSX.Element {
  const isStale = useContext(StaleContext);
  if (isStale || playback.delay_ms === null) {
    return <span class="muted">{isStale || countViewers(playback.viewers) > 0 ? "unknown" : "–"}</span>;
  }
  return <span class={playback.delay_ms > budget ? "warning" : ""}>{formatMilliseconds(playback.delay_ms)}</span>;
}

interface SelectorProps {
  label: string;
  name?: string;
  value?: string;
  /** The text of each option, by its value. */
  options: [string, string][];
  onSelect?(value: string): void;
}

export function Selector({ label, name, value, options, onSelect }: SelectorProps): JSX.Element {
  return (
    <select aria-label={label} name={name} value={value} onChange={(event) => onSelect?.(event.currentTarget.value)}>
      {options.map(([key, text]) => (
        <option key={key} value={key}>
          {text}
        </option>
      ))}
    </select>
  );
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
          {label}:{" "}
          <b>
            <ViewerCount count={viewers[rung] ?? 0} />
          </b>
        </li>
      ))}
    </ul>
  );
}
