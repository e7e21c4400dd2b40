// Reads the pictures of a video track.
import type { Size } from "./encoder-control";
import { canProcessTracks, processTrack } from "./track-processor";

/** Calls onPicture, which must close its argument, for each picture of track until signal aborts or the track ends. */
export function readPictures(
  track: MediaStreamTrack,
  signal: AbortSignal,
  onPicture: (picture: VideoFrame) => void,
): Promise<void> {
  return canProcessTracks() ? processTrack(track, 2, signal, onPicture) : readFromElement(track, signal, onPicture);
}

/** Returns undefined if video has no picture, as when its track has stopped since the last one was presented. */
function copyCurrentPicture(video: HTMLVideoElement, timestamp: number): VideoFrame | undefined {
  try {
    return video.videoWidth > 0 ? new VideoFrame(video, { timestamp }) : undefined;
  } catch (error) {
    if (error instanceof DOMException && error.name === "InvalidStateError") return undefined;
    throw error;
  }
}

async function readFromElement(
  track: MediaStreamTrack,
  signal: AbortSignal,
  onPicture: (picture: VideoFrame) => void,
): Promise<void> {
  const video = Object.assign(document.createElement("video"), { muted: true, playsInline: true });
  video.srcObject = new MediaStream([track]);
  const readPicture = (now: number, { captureTime }: VideoFrameCallbackMetadata) => {
    if (signal.aborted) return;
    video.requestVideoFrameCallback(readPicture);
    const picture = copyCurrentPicture(video, Math.round(1000 * (captureTime ?? now)));
    if (picture) onPicture(picture);
  };
  video.requestVideoFrameCallback(readPicture);
  signal.addEventListener("abort", () => {
    video.srcObject = null;
  });
  await video.play().catch((error: unknown) => {
    if (!signal.aborted) throw error;
  });
}

/** Reports whether picture has a rotation or a flip, which an encoder would keep only as metadata that H.264 lacks. */
export function isTurned(picture: VideoFrame): boolean {
  const { rotation, flip } = picture as { rotation?: number; flip?: boolean };
  return Boolean(rotation || flip);
}

/** Returns an upright RGB copy of picture, which it draws on canvas. */
export function redrawPicture(picture: VideoFrame, canvas: OffscreenCanvas, size: Size, init: VideoFrameInit): VideoFrame {
  Object.assign(canvas, size);
  canvas.getContext("2d", { alpha: false })?.drawImage(picture, 0, 0, size.width, size.height);
  return new VideoFrame(canvas, init);
}
