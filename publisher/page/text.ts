// What the page tells the seller.
import type { BroadcastStats, ChannelStatus, PublishErrorCode } from "../src/publisher";

export type Notice = [title: string, detail: string];

export const MISSING_KEY: Notice = [
  "This link has no stream key",
  "Open the whole link that you were given. It ends with #key= and the key.",
];

/** From this wait for acknowledgements on, in ms, viewers are about to stall. */
const SLOW_SAVE_DELAY = 1500;

const FAILURES: Record<PublishErrorCode, Notice> = {
  unauthorized: ["This link does not let you go live", "Ask for a new one."],
  "unknown-channel": ["This channel does not exist", "Ask for a new link."],
  replaced: ["Another device has taken over this show", "You are no longer live."],
  "invalid-media": ["The server refused the picture or the sound", "Try another camera or browser."],
  "cluster-restored": ["The show was interrupted", "Go live again."],
  unsupported: ["This browser cannot go live", "Use a current Chrome, Edge or Safari, with an https:// link."],
  "encoder-failed": ["This device could not encode the show", "Go live again, or try another browser."],
  closed: ["The show has stopped", "Go live again."],
};

/** The reason of a node's refusal after an operator's end, which has the same code as a wrong key. */
const CHANNEL_ENDED_REASON = "the channel has ended";
const OPERATOR_END: Notice = ["An operator has ended the show", "This link lets you go live whenever the channel is open."];

/** How long, in ms, a status can report a show as live after its host has left: 2 s of silence, and the poller's interval. */
const STATE_DELAY = 5000;

/** What the page knows about its channel while it does not broadcast. */
export type ChannelState = "off-air" | "other-host" | "interrupted" | "unknown";

export const CHANNEL_NOTICES: Record<ChannelState, Notice | undefined> = {
  "off-air": undefined,
  "other-host": ["This channel is live from another device", "If you go live, you take over its show."],
  interrupted: ["The show is interrupted", "Viewers are on hold. Go live to continue it."],
  unknown: ["No connection to the server", "It is unknown whether this channel is live."],
};

/** disconnectAge is the time, in ms, since this tab left its show without ending it. */
export function getChannelState(showState: string, disconnectAge: number): ChannelState {
  if (showState === "ended") return "off-air";
  return showState === "reconnecting" || disconnectAge < STATE_DELAY ? "interrupted" : "other-host";
}

/** Describes how a broadcast has stopped. error is undefined after a complete end of the show. */
export function describeOutcome(error: unknown, stats: BroadcastStats | undefined): Notice {
  if (!error) {
    const count = stats?.discardedFrames;
    return ["The show has ended", count ? `${count} frames are not in the recording.` : "All of it is saved."];
  }
  // A frame whose acknowledgement was on its way is saved.
  const count = stats ? stats.writtenFrames - stats.savedFrames : 0;
  const loss = count > 0 ? `Up to ${count} frames from this device are not in the recording.` : "";
  const [title, detail] =
    (error as { code?: string }).code === "closed" ? ["The upload was stopped", ""] : describeFailure(error);
  return [title, `${loss} ${detail}`.trim()];
}

/** Returns outcome as it reads once a node accepts the key. After an operator's end, that means that the channel was reopened. */
export function describeAcceptedOutcome([title, detail]: Notice): Notice {
  if (title !== OPERATOR_END[0]) return [title, detail];
  return ["The channel is open again", detail.replace(OPERATOR_END[1], "An operator ended your last show.")];
}

export function describeFailure(error: unknown): Notice {
  const { code, message } = error as { code?: PublishErrorCode; message?: string };
  if (code === "unauthorized" && message?.includes(CHANNEL_ENDED_REASON)) return OPERATOR_END;
  const [title, advice] = (code && FAILURES[code]) || FAILURES.closed;
  return [title, `${advice} Cause: ${message ?? String(error)}`];
}

/** Describes an error of getUserMedia. */
export function describeDeviceError(error: unknown): Notice {
  const { name, message } = error as Error;
  switch (name) {
    case "NotAllowedError":
      return [
        "Access to the camera or the microphone is denied",
        "Allow both in the browser's settings for this site, and try again.",
      ];
    case "NotFoundError":
    case "OverconstrainedError":
      return ["The camera or the microphone was not found", "Connect both, and try again."];
    case "NotReadableError":
      return ["The camera or the microphone is in use", "Close the application that uses it, and try again."];
  }
  return ["The camera or the microphone did not start", `Cause: ${message}.`];
}

export interface UplinkHealth {
  health: "good" | "weak" | "offline";
  title: string;
  detail: string;
}

export function describeUplink(stats: BroadcastStats): UplinkHealth {
  const details = [];
  if (stats.originUrl) details.push(`${(stats.videoBitrate / 1e6).toFixed(1)} Mbit/s`, `${Math.round(stats.roundTripMs)} ms`);
  // That is over 2 s of the show at its full bitrate.
  if (!stats.originUrl || stats.backlogBytes > stats.maxVideoBitrate / 4)
    details.push(`${(stats.backlogBytes / 1e6).toFixed(1)} MB to upload`);
  if (stats.discardedFrames > 0) details.push(`${stats.discardedFrames} frames not recorded`);
  const detail = details.join(" · ");
  if (!stats.originUrl) return { health: "offline", title: "No connection", detail };
  const isWeak = stats.videoBitrate < 0.7 * stats.maxVideoBitrate || stats.saveDelayMs > SLOW_SAVE_DELAY;
  return isWeak ? { health: "weak", title: "Weak connection", detail } : { health: "good", title: "Good connection", detail };
}

export function describeViewers(status: ChannelStatus | undefined): string {
  if (typeof status?.viewer_count !== "number") return "Viewers unknown";
  const count = status.viewer_count.toLocaleString("en") + (status.has_all_viewers ? "" : "+");
  return `${count} ${count === "1" ? "viewer" : "viewers"}`;
}

/** Keeps a user's text from changing the direction or the order of the text around it. */
export function isolateText(text: string): string {
  const plain = text.replace(/[\u202a-\u202e\u2066-\u2069]/gu, "").replace(/[\p{Cc}\u2029]/gu, " ");
  return /^[ -~]*$/.test(plain) ? plain : `\u2068${plain}\u2069`;
}

/** Returns an event's JSON data as one line. */
export function describeEventData(data: unknown): string {
  const formatValue = (value: unknown) =>
    isolateText(typeof value === "string" ? value : (JSON.stringify(value ?? undefined) ?? ""));
  if (typeof data !== "object" || data === null || Array.isArray(data)) return formatValue(data);
  return Object.entries(data)
    .map(([key, value]) => `${isolateText(key)}: ${formatValue(value)}`)
    .join(", ");
}

export function formatDuration(milliseconds: number): string {
  const seconds = Math.floor(milliseconds / 1000);
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}
