// Records what a page shows and sounds, independently of its player: the capture
// time in each displayed picture (internal/testbed/synthetic), and each silence
// and mark in the audio output. Times are in ms since 1970.
const recording = { frames: [], slates: [], silences: [], marks: [], states: [], errors: [], underruns: [], rateChanges: [], silentSince: 0, opened: 0 };
const SLATE_HEIGHT = 36;
// By default a page lists only its first 250 requests, which LL-HLS makes in about 12 s.
performance.setResourceTimingBufferSize(100_000);
const toWallTime = (time) => performance.timeOrigin + time;

function readBarcode(context, picture) {
  context.drawImage(picture, 0, 0, 32, 16, 0, 0, 32, 16);
  const { data } = context.getImageData(0, 0, 32, 16);
  let code = 0;
  for (let bit = 0; bit < 32; bit++) {
    const [x, y] = [(bit >> 4) * 16 + (bit & 3) * 4 + 2, ((bit >> 2) & 3) * 4 + 2];
    code = code * 2 + Number(data[(y * 32 + x) * 4 + 1] > 128);
  }
  return Date.now() - ((Date.now() - code) | 0);
}

/** Returns undefined if the element has released its picture before a late callback. */
function copyCurrentPicture(video) {
  try {
    return new VideoFrame(video);
  } catch (error) {
    if (error.name !== "InvalidStateError") throw error;
  }
}

function recordFrames(video) {
  const context = new OffscreenCanvas(32, 16).getContext("2d", { willReadFrequently: true });
  const recordFrame = (_, { expectedDisplayTime, mediaTime, height }) => {
    video.requestVideoFrameCallback(recordFrame);
    if (video.readyState < video.HAVE_CURRENT_DATA && video.srcObject) return;
    const audioTime = video.currentTime * 1000 + (expectedDisplayTime - performance.now()) * video.playbackRate;
    // Drawing the element would scale the first picture after the slate to the slate's size.
    const picture = copyCurrentPicture(video);
    if (!picture) return;
    if (Math.min(height, picture.displayHeight) > SLATE_HEIGHT) {
      // In a late callback the element already has a later picture.
      const captured = readBarcode(context, picture) - (video.srcObject ? 0 : Math.round(picture.timestamp / 1000 - mediaTime * 1000));
      const decodedCount = video.getVideoPlaybackQuality().totalVideoFrames;
      recording.frames.push({ shown: toWallTime(expectedDisplayTime), captured, mediaTime: mediaTime * 1000, audioTime, paused: video.paused, opened: recording.opened, decodedCount });
    } else {
      recording.slates.push(toWallTime(expectedDisplayTime));
    }
    picture.close();
  };
  video.requestVideoFrameCallback(recordFrame);
}

/** One and a half times the amplitude of the synthetic tone. */
const MARK_LEVEL = 0.046;

// The worklet renders several blocks at once, so it dates a sample by its index and the earliest render.
const audioDetector = `registerProcessor("audio", class extends AudioWorkletProcessor {
  silentCount = 0;
  origins = [];
  markTime = 0;
  process([[samples = []]]) {
    const isSilent = samples.every((sample) => Math.abs(sample) < 1e-4);
    if (isSilent ? this.silentCount === 8 : this.silentCount > 8) this.port.postMessage({ isSilent, duration: this.silentCount * 128000 / sampleRate });
    this.silentCount = isSilent ? this.silentCount + 1 : 0;
    this.origins = [...this.origins.slice(-15), Date.now() - currentTime * 1000];
    const onset = samples.findIndex((sample) => Math.abs(sample) > ${MARK_LEVEL});
    if (onset >= 0 && currentTime - this.markTime > 0.15) {
      this.markTime = currentTime;
      this.port.postMessage({ mark: Math.min(...this.origins) + (currentTime + onset / sampleRate) * 1000 });
    }
    return true;
  }
})`;

async function recordAudio(video) {
  const context = new AudioContext();
  video.muted = false;
  const source = context.createMediaElementSource(video);
  await context.audioWorklet.addModule(URL.createObjectURL(new Blob([audioDetector], { type: "text/javascript" })));
  const detector = new AudioWorkletNode(context, "audio");
  detector.port.onmessage = ({ data: { isSilent, duration, mark } }) => {
    if (mark) return void recording.marks.push(mark);
    recording.silentSince = isSilent ? Date.now() - duration : 0;
    if (!isSilent) recording.silences.push({ end: Date.now(), duration });
  };
  source.connect(detector).connect(context.destination);
}

new MutationObserver((_, observer) => {
  const video = document.querySelector("video");
  if (!video) return;
  observer.disconnect();
  recordFrames(video);
  if (location.hash !== "#own-audio-output") recordAudio(video);
  video.addEventListener("loadstart", () => (recording.opened = Date.now()));
  video.addEventListener("waiting", () => video.seeking || recording.underruns.push(Date.now()));
  video.addEventListener("ratechange", () => recording.rateChanges.push(Date.now()));
  video.addEventListener("error", () => recording.errors.push(video.error.message));
  const recordState = () => {
    const state = `${document.body.dataset.state} ${document.body.dataset.rung}`;
    if (state !== recording.states.at(-1)?.state) recording.states.push({ time: Date.now(), state });
  };
  new MutationObserver(recordState).observe(document.body, { attributes: true });
}).observe(document, { childList: true, subtree: true });
addEventListener("error", ({ message }) => recording.errors.push(message));
addEventListener("unhandledrejection", ({ reason }) => recording.errors.push(String(reason)));

/** Returns the part of the recording from the time since on. */
globalThis.readRecording = (since) => {
  const open = recording.silentSince ? [{ end: Date.now(), duration: Date.now() - recording.silentSince }] : [];
  const join = performance.getEntriesByType("resource").find(({ name }) => name.includes("/live/"));
  return {
    frames: recording.frames.filter(({ shown }) => shown >= since),
    slateCount: recording.slates.filter((shown) => shown >= since).length,
    silences: [...recording.silences, ...open].filter(({ end }) => end >= since),
    underrunCount: recording.underruns.filter((time) => time >= since).length,
    rateChangeCount: recording.rateChanges.filter((time) => time >= since).length,
    marks: recording.marks.filter((heard) => heard >= since),
    states: recording.states.filter(({ time }) => time >= since).map(({ time, state }) => `${time - since}: ${state};`),
    errors: recording.errors,
    joined: toWallTime(join?.startTime ?? 0),
  };
};
