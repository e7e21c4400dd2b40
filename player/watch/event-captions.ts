// The browser's own full screen shows only the video element, so the newest events become its captions there.

const CAPTION_EVENT_COUNT = 3;
/** In seconds. It is later than any position of a show. */
const CAPTION_END = 1e12;

/** Shows the first items of list, which has the newest event first, while video itself is in full screen. */
export function connectEventCaptions(video: HTMLVideoElement, list: HTMLElement): void {
  let track: TextTrack | undefined;
  const showEvents = () => {
    if (track?.mode !== "showing") return;
    for (const cue of Array.from(track.cues ?? [])) track.removeCue(cue);
    const lines = Array.from(list.children)
      .slice(0, CAPTION_EVENT_COUNT)
      .map((item) => Array.from(item.childNodes, ({ textContent }) => textContent).join(" "));
    // The text of a cue is markup.
    const text = lines.reverse().join("\n").replaceAll("&", "&amp;").replaceAll("<", "&lt;");
    if (text) track.addCue(new VTTCue(0, CAPTION_END, text));
  };
  const setFullScreen = (isFullScreen: boolean) => {
    if (isFullScreen) track ??= video.addTextTrack("captions", "Timed events");
    if (track) track.mode = isFullScreen ? "showing" : "disabled";
    showEvents();
  };
  new MutationObserver(showEvents).observe(list, { childList: true });
  document.addEventListener("fullscreenchange", () => setFullScreen(document.fullscreenElement === video));
  video.addEventListener("webkitbeginfullscreen", () => setFullScreen(true));
  video.addEventListener("webkitendfullscreen", () => setFullScreen(false));
}
