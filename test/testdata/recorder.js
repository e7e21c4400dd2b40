// Records what a page shows and sounds, independently of its player: the capture
// time in each displayed picture (internal/testbed/synthetic), and each silence
// in the audio output. Times are in ms since 1970.
const recording = { frames: [], silences: [], states: [], errors: [], silentSince: 0 };
const toWallTime = (time) => performance.timeOrigin + time;

function readBarcode(context, video) {
  context.drawImage(video, 0, 0, 32, 16, 0, 0, 32, 16);
  const { data } = context.getImageData(0, 0, 32, 16);
  let code = 0;
  for (let bit = 0; bit < 32; bit++) {
    const [x, y] = [(bit >> 4) * 16 + (bit & 3) * 4 + 2, ((bit >> 2) & 3) * 4 + 2];
    code = code * 2 + Number(data[(y * 32 + x) * 4 + 1] > 128);
  }
  return Date.now() - ((Date.now() - code) | 0);
}

function recordFrames(video) {
  const context = new OffscreenCanvas(32, 16).getContext("2d", { willReadFrequently: true });
  const recordFrame = (_, { expectedDisplayTime, mediaTime, height }) => {
    video.requestVideoFrameCallback(recordFrame);
    const audioTime = video.currentTime * 1000 + (expectedDisplayTime - performance.now()) * video.playbackRate;
    if (height <= 36) return; // The slate.
    const frame = { shown: toWallTime(expectedDisplayTime), mediaTime: mediaTime * 1000, audioTime, height, paused: video.paused };
    recording.frames.push({ ...frame, captured: readBarcode(context, video) });
  };
  video.requestVideoFrameCallback(recordFrame);
}

const silenceDetector = `registerProcessor("silence", class extends AudioWorkletProcessor {
  silentCount = 0;
  process([[samples = []]]) {
    const isSilent = samples.every((sample) => Math.abs(sample) < 1e-4);
    if (isSilent ? this.silentCount === 8 : this.silentCount > 8) this.port.postMessage([isSilent, this.silentCount * 128000 / sampleRate]);
    this.silentCount = isSilent ? this.silentCount + 1 : 0;
    return true;
  }
})`;

async function recordSilences(video) {
  const context = new AudioContext();
  video.muted = false;
  const source = context.createMediaElementSource(video);
  await context.audioWorklet.addModule(URL.createObjectURL(new Blob([silenceDetector], { type: "text/javascript" })));
  const detector = new AudioWorkletNode(context, "silence");
  detector.port.onmessage = ({ data: [isSilent, duration] }) => {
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
  recordSilences(video);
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
    silences: [...recording.silences, ...open].filter(({ end }) => end >= since),
    states: recording.states.filter(({ time }) => time >= since).map(({ time, state }) => `${time - since}: ${state};`),
    errors: recording.errors,
    joined: toWallTime(join?.startTime ?? 0),
  };
};
