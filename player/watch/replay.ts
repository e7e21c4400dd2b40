// The page at /watch/{channel}?show={id}. It plays a replay with the browser's controls, and lists the events up to the playhead.
import { connectShape, getElement, setText } from "./controls.js";
import { connectEventCaptions } from "./event-captions.js";
import { createEventItem, formatTime } from "./event-list.js";
import { createSeekableHls } from "./open-gop.js";
import { type EventFile, MAX_EVENT_DISTANCE, RELOAD_INTERVAL, type ReplayEvent, ReplayEvents } from "./replay-events.js";
import { loadHls } from "./stock-engine.js";

const UPDATE_INTERVAL = 200;
/** After this wait for the media at the playhead, in ms, the page says that the picture is an old one. */
const STALL_NOTICE_DELAY = 1000;

interface Description {
  start: string;
  ended: boolean;
  event_files: EventFile[];
}

const video = getElement<HTMLVideoElement>("video");
const parameters = new URLSearchParams(location.search);
const [channel, token] = [decodeURIComponent(location.pathname.split("/").at(-1) ?? ""), parameters.get("token")];
const baseUrl = `../replay/${encodeURIComponent(channel)}/${encodeURIComponent(parameters.get("show") ?? "")}/${token ? `token/${encodeURIComponent(token)}/` : ""}`;

function showState(state: string, badge: string, title = "", detail = ""): void {
  document.body.dataset.state = state;
  setText("state-badge", badge);
  setText("notice-title", title);
  setText("notice-detail", detail);
}

class PermanentError extends Error {}

async function fetchJson<Value>(name: string): Promise<Value> {
  const response = await fetch(baseUrl + name);
  if (!response.ok) throw new (response.status < 500 ? PermanentError : Error)(await response.text());
  return response.json();
}

function showEvents(events: ReplayEvent[]): void {
  const list = getElement("events");
  const items = new Map(Array.from(list.querySelectorAll("li"), (item) => [item.dataset.key, item]));
  const expected = new Map(events.map((event) => [`${Date.parse(event.time)} ${event.id}`, event]));
  // Items that stay are not announced again.
  for (const [key, item] of items) if (!expected.has(key ?? "")) item.remove();
  let earlier: Element | null = null;
  for (const [key, event] of expected)
    earlier = items.get(key) ?? list.insertBefore(createEventItem({ ...event, programTime: Date.parse(event.time) }), earlier);
}

/** Starts playback, and returns a function for the program time of the playhead. */
async function startPlayback(start: number): Promise<() => number | undefined> {
  const [Hls, playlistUrl] = [await loadHls(), `${baseUrl}index.m3u8`];
  if (!Hls.isSupported()) {
    video.src = playlistUrl;
    const getStartDate = () => (video as { getStartDate?: () => Date }).getStartDate?.().getTime();
    return () => (getStartDate() || start) + 1000 * video.currentTime;
  }
  const hls = createSeekableHls(Hls, video, {
    startPosition: Number(parameters.get("t")) || 0,
    backBufferLength: 60,
    maxMaxBufferLength: 20,
  });
  hls.on(Hls.Events.ERROR, (_, { fatal, type, response }) => {
    if (!fatal) return;
    if (response?.code === 401) showState("failed", "Error", "Cannot play this show", "The playback token is no longer valid.");
    else if (type === Hls.ErrorTypes.MEDIA_ERROR) setTimeout(() => hls.recoverMediaError(), UPDATE_INTERVAL);
    else
      setTimeout(() => (hls.levels.length > 0 ? hls.startLoad(video.currentTime) : hls.loadSource(playlistUrl)), RELOAD_INTERVAL);
  });
  hls.loadSource(playlistUrl);
  hls.attachMedia(video);
  // hls.playingDate follows a seek only once its segment is loaded.
  return () => {
    const fragments = hls.latestLevelDetails?.fragments;
    const fragment = fragments?.findLast(({ start }) => start <= video.currentTime) ?? fragments?.[0];
    return fragment?.programDateTime ? fragment.programDateTime + 1000 * (video.currentTime - fragment.start) : undefined;
  };
}

async function loadDescription(): Promise<Description> {
  for (;;) {
    try {
      return await fetchJson<Description>("show.json");
    } catch (error) {
      if (error instanceof PermanentError) throw error;
      if (video.readyState === video.HAVE_NOTHING)
        showState("refused", "Waiting", "The replay is unavailable", "Retrying automatically.");
      await new Promise((resolve) => setTimeout(resolve, RELOAD_INTERVAL));
    }
  }
}

async function playReplay(): Promise<void> {
  let description = await loadDescription();
  const getProgramTime = await startPlayback(Date.parse(description.start));
  const replayEvents = new ReplayEvents(fetchJson<ReplayEvent[]>);
  let readyTime: number | undefined;
  const update = (): void => {
    if (!video.seeking && video.readyState >= (video.paused ? video.HAVE_CURRENT_DATA : video.HAVE_FUTURE_DATA))
      readyTime = performance.now();
    if (readyTime !== undefined && document.body.dataset.state !== "failed") {
      if (performance.now() - readyTime < STALL_NOTICE_DELAY) showState("paused", "Replay");
      else showState("hold", "Waiting", "This part of the replay has not loaded", "Retrying automatically.");
    }
    const programTime = getProgramTime();
    setText("rung", video.videoHeight ? `${video.videoHeight}p` : "–");
    setText("program-time", programTime ? formatTime(programTime) : "–");
    if (!programTime) return;
    // An event can follow the last frame.
    const { events, isComplete } = replayEvents.list(
      description.event_files,
      programTime + (video.ended ? MAX_EVENT_DISTANCE : 0),
    );
    showEvents(events);
    getElement("events").classList.toggle("incomplete", !isComplete);
  };
  setInterval(update, UPDATE_INTERVAL);
  while (!description.ended) {
    await new Promise((resolve) => setTimeout(resolve, RELOAD_INTERVAL));
    description = await loadDescription();
  }
}

document.title = `${channel} · replay · livedge`;
document.body.classList.add("replay");
document.body.classList.toggle("embedded", parameters.has("embed"));
setText("channel-name", channel);
setText("edge", location.host);
showState("joining", "Replay", "Loading…");
video.controls = video.autoplay = true;
connectShape(video);
connectEventCaptions(video, getElement("events"));
video.addEventListener("loadeddata", () => showState("paused", "Replay"));
playReplay().catch((error: Error) => showState("failed", "Error", "Cannot play this show", error.message));
