// The page at /watch/{channel}. docs/players.md lists its query parameters.
import type { TimedEvent } from "../src/player.js";
import { createEngine, type Status } from "./engines.js";

const MAX_LISTED_EVENTS = 100;

/** The badge, the title and the explanation of each state. */
const NOTICES: Record<Status["state"] | "video", [string, string, string]> = {
  idle: ["Stopped", "Stopped", ""],
  joining: ["Joining", "Joining…", ""],
  offline: ["Offline", "No live show", "Playback starts when the host goes live."],
  refused: ["Waiting", "No site can take another viewer", "Retrying automatically."],
  hold: ["Hold", "On hold", "The stream is interrupted. Playback resumes by itself."],
  playing: ["Audio only", "Audio only", "Video returns when the connection allows it."],
  failed: ["Error", "Cannot play this channel", ""],
  video: ["Live", "", ""],
};

function getElement<Type extends HTMLElement>(id: string): Type {
  return document.getElementById(id) as Type;
}

function setText(id: string, text: string): void {
  const element = getElement(id);
  // An unchanged live region must not be announced again.
  if (element.textContent !== text) element.textContent = text;
}

function formatTime(programTime: number): string {
  return new Date(programTime).toISOString().slice(11, 21);
}

const video = getElement<HTMLVideoElement>("video");
const parameters = new URLSearchParams(location.search);

function formatRung({ state, rung, bitrate }: Status): string {
  if (state !== "playing") return state === "hold" ? "Hold" : "–";
  if (rung === "audio-only") return "Audio only";
  return `${rung} · ${video.videoHeight}p${bitrate ? ` · ${(bitrate / 1e6).toFixed(1)} Mb/s` : ""}`;
}

function showStatus(status: Status): void {
  const state = status.state === "playing" && status.rung !== "audio-only" ? "video" : status.state;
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
  setText("sound-button", video.muted ? "Unmute" : "Mute");
  getElement("degraded-badge").hidden = !status.degraded;
}

function showEvent({ type, data, programTime }: TimedEvent): void {
  const createElement = (tag: string, textContent: string) => Object.assign(document.createElement(tag), { textContent });
  const formatValue = (value: unknown) => (typeof value === "string" ? value : JSON.stringify(value));
  const fields =
    typeof data === "object" ? Object.entries(data ?? {}).map(([key, value]) => `${key}: ${formatValue(value)}`) : [data];
  const item = document.createElement("li");
  item.append(createElement("time", formatTime(programTime)), createElement("strong", type), fields.join(", "));
  const list = getElement("events");
  list.prepend(item);
  list.children[MAX_LISTED_EVENTS]?.remove();
}

function showError(message: string): void {
  showStatus({ state: "failed", rung: "hold" });
  setText("notice-detail", message);
}

document.body.classList.toggle("embedded", parameters.has("embed"));
getElement("sound-button").addEventListener("click", () => {
  video.muted = !video.muted;
  void video.play();
});

const engine = await createEngine({ video, showStatus, showEvent, showError }, parameters);

function loadChannel(): void {
  const channel = decodeURIComponent(location.pathname.split("/").at(-1) ?? "");
  document.title = `${channel} · livedge`;
  setText("channel-name", channel);
  getElement("events").replaceChildren();
  showStatus({ state: "joining", rung: "hold" });
  engine.load(channel, parameters.get("token") ?? undefined);
}

getElement("channel-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = getElement<HTMLInputElement>("channel-input");
  history.pushState(null, "", `./${encodeURIComponent(input.value.trim())}${location.search}`);
  input.value = "";
  loadChannel();
});
addEventListener("popstate", loadChannel);
loadChannel();
