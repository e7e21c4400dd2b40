// The watch page's pause, volume and full screen, and the shape of its stage.
import { SLATE_HEIGHT } from "./stock-engine.js";

export function getElement<Type extends HTMLElement>(id: string): Type {
  return document.getElementById(id) as Type;
}

export function setText(id: string, text: string): void {
  const element = getElement(id);
  // An unchanged live region must not be announced again.
  if (element.textContent !== text) element.textContent = text;
}

/** Safari on an iPhone has full screen only for the video element. */
type VideoElement = HTMLVideoElement & { webkitEnterFullscreen?: () => void };

interface Playback {
  isPaused(): boolean;
  /** Shows the paused state. The player goes on until stop. */
  pause(): void;
  stop(): void;
  returnToLive(): void;
}

/** How long a player that a media key has paused keeps its media, in ms. A browser sends no media key to an empty element. */
const MEDIA_KEY_TIMEOUT = 60_000;

/** A pause stops the player, so a canvas keeps its last picture. */
function connectPause(video: HTMLVideoElement, playback: Playback): void {
  let stopTimer: ReturnType<typeof setTimeout> | undefined;
  const pause = (): void => {
    const still = getElement<HTMLCanvasElement>("still");
    [still.width, still.height] = [video.videoWidth, video.videoHeight];
    still.getContext("2d")?.drawImage(video, 0, 0);
    playback.pause();
  };
  const stopIfPaused = () => playback.isPaused() && playback.stop();
  getElement("pause-button").addEventListener("click", () => {
    if (playback.isPaused()) return playback.returnToLive();
    pause();
    playback.stop();
  });
  // Media keys and the operating system pause the element itself.
  const isElementPaused = () =>
    video.paused && !video.ended && !video.error && video.readyState > video.HAVE_NOTHING && !playback.isPaused();
  video.addEventListener("pause", () => {
    // The browser pauses a muted element while its page is hidden.
    if (!isElementPaused() || (document.hidden && video.muted)) return;
    pause();
    clearTimeout(stopTimer);
    stopTimer = setTimeout(stopIfPaused, MEDIA_KEY_TIMEOUT);
  });
  video.addEventListener("play", () => !video.paused && playback.isPaused() && playback.returnToLive());
  // A player that joins again, as for the next show, would start the element.
  video.addEventListener("emptied", stopIfPaused);
  document.addEventListener("visibilitychange", () => {
    if (!document.hidden && isElementPaused()) video.play().catch(() => {}); // Where autoplay is refused, Unmute starts playback.
  });
}

function connectVolume(video: HTMLVideoElement, playback: Playback): void {
  const slider = getElement<HTMLInputElement>("volume");
  const showVolume = (): void => {
    slider.value = String(video.muted ? 0 : video.volume);
    setText("sound-button", video.muted ? "Unmute" : "Mute");
  };
  slider.addEventListener("input", () => {
    video.muted = slider.valueAsNumber === 0;
    video.volume = slider.valueAsNumber || video.volume;
  });
  getElement("sound-button").addEventListener("click", () => {
    video.muted = !video.muted;
    // The click permits playback where autoplay was refused. Without media there is nothing to start.
    if (video.readyState > video.HAVE_NOTHING && !playback.isPaused()) void video.play();
  });
  video.addEventListener("volumechange", showVolume);
  showVolume();
}

function connectFullScreen(video: VideoElement): void {
  const button = getElement("full-screen-button");
  button.hidden = !document.fullscreenEnabled && !video.webkitEnterFullscreen;
  button.addEventListener("click", () => {
    if (document.fullscreenElement) void document.exitFullscreen();
    else if (document.fullscreenEnabled) void getElement("stage").requestFullscreen();
    else video.webkitEnterFullscreen?.();
  });
  const eventPanel = getElement("events").parentElement as HTMLElement;
  const pageContent = eventPanel.parentElement;
  document.addEventListener("fullscreenchange", () => {
    setText(button.id, document.fullscreenElement ? "Exit" : "Full screen");
    // Only the descendants of the stage are visible in full screen.
    (document.fullscreenElement ? getElement("stage") : pageContent)?.append(eventPanel);
  });
}

export function connectControls(video: HTMLVideoElement, playback: Playback): void {
  connectPause(video, playback);
  connectVolume(video, playback);
  connectFullScreen(video);
  connectShape(video);
}

export function connectShape(video: HTMLVideoElement): void {
  video.addEventListener("resize", () => {
    if (video.videoHeight > SLATE_HEIGHT) document.body.classList.toggle("portrait", video.videoHeight > video.videoWidth);
  });
}
