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
  pause(): void;
  returnToLive(): void;
}

/** A pause stops the player, so a canvas keeps its last picture. */
function connectPause(video: HTMLVideoElement, playback: Playback): void {
  const pause = (): void => {
    const still = getElement<HTMLCanvasElement>("still");
    [still.width, still.height] = [video.videoWidth, video.videoHeight];
    still.getContext("2d")?.drawImage(video, 0, 0);
    playback.pause();
  };
  getElement("pause-button").addEventListener("click", () => (playback.isPaused() ? playback.returnToLive() : pause()));
  // Media keys and the operating system pause the element itself.
  const isElementPaused = () =>
    video.paused && !video.ended && !video.error && video.readyState > video.HAVE_NOTHING && !playback.isPaused();
  video.addEventListener("pause", () => {
    // The browser pauses a muted element while its page is hidden.
    if (isElementPaused() && !(document.hidden && video.muted)) pause();
  });
  document.addEventListener("visibilitychange", () => {
    if (!document.hidden && isElementPaused()) video.play().catch(() => {}); // Where autoplay is refused, Unmute starts playback.
  });
}

function connectVolume(video: HTMLVideoElement): void {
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
    if (video.readyState > video.HAVE_NOTHING) void video.play();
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
  document.addEventListener("fullscreenchange", () => setText(button.id, document.fullscreenElement ? "Exit" : "Full screen"));
}

export function connectControls(video: HTMLVideoElement, playback: Playback): void {
  connectPause(video, playback);
  connectVolume(video);
  connectFullScreen(video);
  video.addEventListener("resize", () => {
    if (video.videoHeight > SLATE_HEIGHT) document.body.classList.toggle("portrait", video.videoHeight > video.videoWidth);
  });
}
