import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";
import { type Channel, callApi, usePolling } from "./api";
import { Dialog } from "./dialog";
import { formatMilliseconds } from "./labels";

interface ListedShow {
  id: string;
  start: string;
  end: string | null;
  watch_url: string | null;
  archive: { complete: boolean; gap_count: number } | null;
  peak_viewers: number;
  viewing_seconds: number;
  delay_ms: { p99: number } | null;
}

function describeArchive({ archive }: ListedShow): string {
  if (!archive) return "–";
  return `${archive.complete ? "complete" : "in progress"}${archive.gap_count ? `, ${archive.gap_count} gaps` : ""}`;
}

function ShowRow({ show, query }: { show: ListedShow; query: string }): JSX.Element {
  return (
    <tr>
      <th>{show.start.slice(0, 19).replace("T", " ")}</th>
      <td class="number">
        {show.end ? `${((Date.parse(show.end) - Date.parse(show.start)) / 60_000).toFixed(1)} min` : "not ended"}
      </td>
      <td class="number">{show.peak_viewers.toLocaleString("en")}</td>
      <td class="number">{Math.round(show.viewing_seconds / 60).toLocaleString("en")} min</td>
      <td class="number">{show.delay_ms ? formatMilliseconds(show.delay_ms.p99) : "–"}</td>
      <td>{describeArchive(show)}</td>
      <td>
        {show.watch_url ? (
          <a href={show.watch_url + query} target="_blank" rel="noreferrer">
            Replay
          </a>
        ) : (
          "expired"
        )}
      </td>
    </tr>
  );
}

export function ShowsDialog({ channel, onClose }: { channel: Channel; onClose(): void }): JSX.Element {
  const { value, error } = usePolling<{ shows: ListedShow[] }>(`/v1/channels/${channel.id}/shows`, 5000);
  const [query, setQuery] = useState("");
  useEffect(() => {
    if (!channel.private) return;
    callApi<{ token: string }>(`/v1/channels/${channel.id}/playback-tokens`, "POST").then(
      ({ token }) => setQuery(`&token=${token}`),
      () => {}, // The watch page then asks for a token.
    );
  }, [channel.id, channel.private]);
  return (
    <Dialog title={`Shows of ${channel.id}`} onClose={onClose}>
      {error && <p class="warning">{error.message}</p>}
      {!error && value?.shows.length === 0 && <p class="muted">The channel has had no show.</p>}
      {!!value?.shows.length && (
        <div class="scroller">
          <table id="shows">
            <thead>
              <tr>
                <th>Start, UTC</th>
                <th class="number">Length</th>
                <th class="number">Peak</th>
                <th class="number">Viewing</th>
                <th class="number">p99 delay</th>
                <th>Archive</th>
                <th />
              </tr>
            </thead>
            <tbody>
              {value.shows.map((show) => (
                <ShowRow key={show.id} show={show} query={query} />
              ))}
            </tbody>
          </table>
        </div>
      )}
    </Dialog>
  );
}
