// The page at /watch/{channel}. docs/reference/players.md lists its query parameters.
import type { TimedEvent } from "../src/player.js";
import { formatChannelUrl } from "../src/protocol.js";
import { connectControls, getElement, setText } from "./controls.js";
import { createEngine, resumesAtLivePoint, type Status } from "./engines.js";
import { connectEventCaptions } from "./event-captions.js";
import { createEventItem, formatTime, MAX_LISTED_EVENTS } from "./event-list.js";

const CONNECTION_CHECK_INTERVAL = 2000;

type Notice = Status["state"] | "video" | "paused" | "ended" | "no-video" | "disconnected";

/** The badge, the title and the explanation of each state. */
const NOTICES: Record<Notice, [string, string, string]> = {
  idle: ["Stopped", "Stopped", ""],
  joining: ["Joining", "Joining…", ""],
  offline: ["Offline", "No live show", "Playback starts when the host goes live."],
  refused: ["Waiting", "No site can take another viewer", "Retrying automatically."],
  hold: ["Hold", "On hold", "The stream is interrupted. Playback resumes by itself."],
  playing: ["Audio only", "Audio only", "The video is not arriving. It returns by itself."],
  "no-video": ["Live", "Audio only", "This show has no video."],
  disconnected: ["Offline", "No connection", "The server cannot be reached. Playback resumes when it can."],
  failed: ["Error", "Cannot play this channel", ""],
  paused: ["Paused", "", ""],
  ended: ["Offline", "The show has ended", "Playback starts again if another show begins."],
  video: ["Live", "", ""],
};

const HOST_SILENT_DETAIL = "The host's stream has stopped. Playback resumes when it returns.";

const video = getElement<HTMLVideoElement>("video");
const parameters = new URLSearchParams(location.search);
/** The page's knowledge of the current channel. hadShow is true once a show has played, or if an operator has ended one. */
let viewing = { isPaused: false, isStopped: false, hadShow: false, hasAskedForEnd: false };
let lastStatus: Status = { state: "joining", rung: "hold" };
/** True after the browser has lost its network, or a join has found the page's edge unreachable. */
let isDisconnected = false;

function getChannel(): string {
  return decodeURIComponent(location.pathname.split("/").at(-1) ?? "");
}

/** The engines do not tell a channel that an operator has ended from one whose show has not begun. */
async function askForEnd(): Promise<void> {
  const current = viewing;
  current.hasAskedForEnd = true;
  const response = await fetch(`${formatChannelUrl("..", getChannel(), parameters.get("token") ?? undefined)}session`);
  current.hadShow ||= response.status === 410;
  if (lastStatus.state === "offline") showStatus(lastStatus);
}

function setDisconnected(value: boolean): void {
  isDisconnected = value;
  if (lastStatus.state !== "failed") showStatus(lastStatus);
}

/** The engines retry a join without a report. navigator.onLine is no substitute: it can be wrong either way. */
function checkConnection(): void {
  if (lastStatus.state !== "joining" && !isDisconnected) return;
  fetch("../time", { signal: AbortSignal.timeout(2 * CONNECTION_CHECK_INTERVAL) }).then(
    () => setDisconnected(false),
    () => setDisconnected(true),
  );
}

function selectNotice({ state, rung, hasVideo }: Status): Notice {
  if (state === "failed") return state;
  if (viewing.isPaused) return "paused";
  if (isDisconnected && state !== "playing") return "disconnected";
  if (state === "playing" && hasVideo === false) return "no-video";
  if (state === "offline" && viewing.hadShow) return "ended";
  return state === "playing" && rung !== "audio-only" ? "video" : state;
}

function formatRung({ state, rung, bitrate }: Status): string {
  if (state !== "playing") return state === "hold" ? "Hold" : "–";
  if (rung === "audio-only") return "Audio only";
  return `${rung} · ${video.videoHeight}p${bitrate ? ` · ${(bitrate / 1e6).toFixed(1)} Mb/s` : ""}`;
}

function showStatus(status: Status): void {
  lastStatus = status;
  if (status.state === "playing") [viewing.hadShow, isDisconnected] = [true, false];
  const state = selectNotice(status);
  if (state === "offline" && !viewing.hasAskedForEnd) askForEnd().catch(() => {}); // The notice stays true without an answer.
  const [badge, title, detail] = NOTICES[state];
  Object.assign(document.body.dataset, { state, rung: status.rung });
  setText("state-badge", badge);
  setText("notice-title", title);
  setText("notice-detail", state === "hold" && status.isHostSilent ? HOST_SILENT_DETAIL : detail);
  setText("rung", formatRung(status));
  setText("delay", status.delay === undefined ? "–" : `${(status.delay / 1000).toFixed(2)} s`);
  setText("program-time", status.programTime === undefined ? "–" : formatTime(status.programTime));
  setText("edge-label", status.protocol ? `Edge, by ${status.protocol}` : "Edge");
  setText("edge", status.edgeUrl ? new URL(status.edgeUrl).host : "–");
  setText("pause-button", state === "failed" ? "Try again" : viewing.isPaused ? "Back to live" : "Pause");
  // A silent host also makes the edge signal the degraded state.
  getElement("degraded-badge").hidden = !status.degraded || status.isHostSilent === true;
  // A playlist's URL can have the token, so the embedding page gets only the host.
  if (parameters.has("embed"))
    parent.postMessage({ type: "livedge-edge", host: status.edgeUrl && new URL(status.edgeUrl).host }, "*");
}

function showEvent(event: TimedEvent): void {
  // The player starts a little before the live point, so it repeats the events from just before a short pause.
  const [list, key] = [getElement("events"), `${event.programTime} ${event.id}`];
  if (Array.from(list.querySelectorAll("li")).some((item) => item.dataset.key === key)) return;
  list.prepend(createEventItem(event));
  list.children[MAX_LISTED_EVENTS]?.remove();
}

function showError(message: string): void {
  viewing.isPaused = viewing.isStopped = true;
  showStatus({ state: "failed", rung: "hold" });
  setText("notice-detail", message);
}

document.body.classList.toggle("embedded", parameters.has("embed"));

const engine = await createEngine({ video, showStatus, showEvent, showError }, parameters);

function joinLive(): void {
  viewing.isPaused = viewing.isStopped = false;
  showStatus({ state: "joining", rung: "hold" });
  engine.load(getChannel(), parameters.get("token") ?? undefined);
}

function loadChannel(): void {
  document.title = `${getChannel()} · livedge`;
  setText("channel-name", getChannel());
  getElement("events").replaceChildren();
  viewing = { isPaused: false, isStopped: false, hadShow: false, hasAskedForEnd: false };
  joinLive();
}

connectEventCaptions(video, getElement("events"));
connectControls(video, {
  isPaused: () => viewing.isPaused,
  pause() {
    viewing.isPaused = true;
    showStatus(lastStatus);
  },
  stop() {
    if (viewing.isStopped) return;
    viewing.isStopped = true;
    engine.stop();
    showStatus({ state: "idle", rung: "hold" });
  },
  returnToLive() {
    if (viewing.isStopped || video.paused || !resumesAtLivePoint(engine)) joinLive();
    else viewing.isPaused = false;
  },
});
setInterval(checkConnection, CONNECTION_CHECK_INTERVAL);
addEventListener("offline", () => setDisconnected(true));
getElement("channel-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = getElement<HTMLInputElement>("channel-input");
  history.pushState(null, "", `./${encodeURIComponent(input.value.trim())}${location.search}`);
  input.value = "";
  loadChannel();
});
addEventListener("popstate", loadChannel);
loadChannel();
