/** Chromium has this class in a page. It gives media with timestamps, also while the page is hidden. */
declare const MediaStreamTrackProcessor: new <T>(init: {
  track: MediaStreamTrack;
  maxBufferSize: number;
}) => { readable: ReadableStream<T> };

export function canProcessTracks(): boolean {
  return typeof MediaStreamTrackProcessor !== "undefined";
}

/** Calls onMedia, which must close its argument, until signal aborts or the track ends. */
export async function processTrack<T extends VideoFrame | AudioData>(
  track: MediaStreamTrack,
  maxBufferSize: number,
  signal: AbortSignal,
  onMedia: (media: T) => void,
): Promise<void> {
  const reader = new MediaStreamTrackProcessor<T>({ track, maxBufferSize }).readable.getReader();
  signal.addEventListener("abort", () => void reader.cancel());
  for (let result = await reader.read(); !result.done; result = await reader.read()) onMedia(result.value);
}
