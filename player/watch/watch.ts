// The page at /watch/{channel}. docs/players.md lists its query parameters.
import type { TimedEvent } from "../src/player.js";
import { formatChannelUrl } from "../src/protocol.js";
import { connectControls, getElement, setText } from "./controls.js";
import { createEngine, type Status } from "./engines.js";

const MAX_LISTED_EVENTS = 100;

/** The badge, the title and the explanation of each state. */
const NOTICES: Record<Status["state"] | "video" | "paused" | "ended", [string, string, string]> = {
  idle: ["Stopped", "Stopped", ""],
  joining: ["Joining", "Joining…", ""],
  offline: ["Offline", "No live show", "Playback starts when the host goes live."],
  refused: ["Waiting", "No site can take another viewer", "Retrying automatically."],
  hold: ["Hold", "On hold", "The stream is interrupted. Playback resumes by itself."],
  playing: ["Audio only", "Audio only", "Video returns when the connection allows it."],
  failed: ["Error", "Cannot play this channel", ""],
  paused: ["Paused", "", ""],
  ended: ["Offline", "The show has ended", "Playback starts again if another show begins."],
  video: ["Live", "", ""],
};

function formatTime(programTime: number): string {
  return new Date(programTime).toISOString().slice(11, 21);
}

const video = getElement<HTMLVideoElement>("video");
const parameters = new URLSearchParams(location.search);
/** The page's knowledge of the current channel. hadShow is true once a show has played, or if an operator has ended one. */
let viewing = { isPaused: false, hadShow: false, hasAskedForEnd: false };

function getChannel(): string {
  return decodeURIComponent(location.pathname.split("/").at(-1) ?? "");
}

/** The engines do not tell a channel that an operator has ended from one whose show has not begun. */
async function askForEnd(): Promise<void> {
  const current = viewing;
  current.hasAskedForEnd = true;
  const response = await fetch(`${formatChannelUrl("..", getChannel(), parameters.get("token") ?? undefined)}session`);
  current.hadShow ||= response.status === 410;
  if (current === viewing && document.body.dataset.state === "offline") showStatus({ state: "offline", rung: "hold" });
}

function selectNotice({ state, rung }: Status): keyof typeof NOTICES {
  if (viewing.isPaused) return "paused";
  if (state === "offline" && viewing.hadShow) return "ended";
  return state === "playing" && rung !== "audio-only" ? "video" : state;
}

function formatRung({ state, rung, bitrate }: Status): string {
  if (state !== "playing") return state === "hold" ? "Hold" : "–";
  if (rung === "audio-only") return "Audio only";
  return `${rung} · ${video.videoHeight}p${bitrate ? ` · ${(bitrate / 1e6).toFixed(1)} Mb/s` : ""}`;
}

function showStatus(status: Status): void {
  viewing.hadShow ||= status.state === "playing";
  const state = selectNotice(status);
  if (state === "offline" && !viewing.hasAskedForEnd) askForEnd().catch(() => {}); // The notice stays true without an answer.
  const [badge, title, detail] = NOTICES[state];
  Object.assign(document.body.dataset, { state, rung: status.rung });
  setText("state-badge", badge);
  setText("notice-title", title);
  setText("notice-detail", detail);
  setText("rung", formatRung(status));
  setText("delay", status.delay === undefined ? "–" : `${(status.delay / 1000).toFixed(2)} s`);
  setText("program-time", status.programTime === undefined ? "–" : formatTime(status.programTime));
  setText("edge-label", status.protocol ? `Edge, by ${status.protocol}` : "Edge");
  setText("edge", status.edgeUrl ? new URL(status.edgeUrl).host : "–");
  setText("pause-button", viewing.isPaused ? "Back to live" : "Pause");
  getElement("degraded-badge").hidden = !status.degraded;
}

function showEvent({ id, type, data, programTime }: TimedEvent): void {
  // The player starts a little before the live point, so it repeats the events from just before a short pause.
  const [list, key] = [getElement("events"), `${programTime} ${id}`];
  if (Array.from(list.querySelectorAll("li")).some((item) => item.dataset.key === key)) return;
  const createElement = (tag: string, textContent: string) => Object.assign(document.createElement(tag), { textContent });
  const formatValue = (value: unknown) => (typeof value === "string" ? value : JSON.stringify(value));
  const fields =
    typeof data === "object" ? Object.entries(data ?? {}).map(([key, value]) => `${key}: ${formatValue(value)}`) : [data];
  const item = document.createElement("li");
  item.append(createElement("time", formatTime(programTime)), createElement("strong", type), fields.join(", "));
  item.dataset.key = key;
  list.prepend(item);
  list.children[MAX_LISTED_EVENTS]?.remove();
}

function showError(message: string): void {
  showStatus({ state: "failed", rung: "hold" });
  setText("notice-detail", message);
}

document.body.classList.toggle("embedded", parameters.has("embed"));

const engine = await createEngine({ video, showStatus, showEvent, showError }, parameters);

function joinLive(): void {
  viewing.isPaused = false;
  showStatus({ state: "joining", rung: "hold" });
  engine.load(getChannel(), parameters.get("token") ?? undefined);
}

function loadChannel(): void {
  document.title = `${getChannel()} · livedge`;
  setText("channel-name", getChannel());
  getElement("events").replaceChildren();
  viewing = { isPaused: false, hadShow: false, hasAskedForEnd: false };
  joinLive();
}

connectControls(video, {
  isPaused: () => viewing.isPaused,
  pause() {
    viewing.isPaused = true;
    engine.stop();
    showStatus({ state: "idle", rung: "hold" });
  },
  returnToLive: joinLive,
});
getElement("channel-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = getElement<HTMLInputElement>("channel-input");
  history.pushState(null, "", `./${encodeURIComponent(input.value.trim())}${location.search}`);
  input.value = "";
  loadChannel();
});
addEventListener("popstate", loadChannel);
loadChannel();
