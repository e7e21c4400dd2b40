import type { JSX } from "preact";
import type { Assignment, Move } from "./api";
import { Panel } from "./common";

const shownMoveCount = 8;
const cutLabels = ["all at the edge", "filtering regional", "up to audio regional", "up to packaging regional", "all regional"];
const reasonLabels: Record<string, string> = {
  pin: "pinned by an operator",
  budget: "to meet the delay budget",
  congestion: "the link is congested",
  quality: "room for better video",
  delay: "lower delay",
  savings: "frees resources",
  cpu: "edge CPU is scarce",
  memory: "edge memory is scarce",
  backhaul: "backhaul is scarce",
  regional_cpu: "regional CPU is scarce",
};

function formatAssignment({ cut, rendition_cap }: Assignment): string {
  const cap = rendition_cap > 4 ? ", audio only" : `, up to v${rendition_cap}`;
  return `${cutLabels[cut]}${rendition_cap > 0 ? cap : ""}`;
}

export function Moves({ moves }: { moves: Move[] }): JSX.Element {
  return (
    <Panel id="moves" title="Placement moves">
      {moves.length === 0 && <p class="muted">No stage has moved yet.</p>}
      <table>
        <tbody>
          {moves.slice(0, shownMoveCount).map((move) => (
            <tr key={`${move.time} ${move.channel} ${move.site}`}>
              <td class="muted">{new Date(move.time).toLocaleTimeString("en-GB")}</td>
              <td>
                <b>{move.channel}</b> at {move.site}
              </td>
              <td>
                {formatAssignment(move.from)} → {formatAssignment(move.to)}
              </td>
              <td class="muted">{reasonLabels[move.reason] ?? move.reason}</td>
            </tr>
          ))}
        </tbody>
      </table>
    </Panel>
  );
}
