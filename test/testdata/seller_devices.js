// A camera and a microphone for the seller's page, whose media states when it was captured. Each picture has the
// barcode that recorder.js reads. The sound is a tone with a mark at every multiple of MARK_INTERVAL since 1970.
(() => {
  const MARK_INTERVAL = 2000;
  const canvas = Object.assign(document.createElement("canvas"), { width: 1280, height: 720 });
  const graphics = canvas.getContext("2d");
  // A texture that scrolls and flickers makes the encoder use its whole bitrate.
  const texture = new OffscreenCanvas(256, 256);
  const noise = new ImageData(crypto.getRandomValues(new Uint8ClampedArray(4 * 32 * 32)), 32, 32);
  createImageBitmap(noise).then((bitmap) => texture.getContext("2d").drawImage(bitmap, 0, 0, 256, 256));

  function drawPicture(camera) {
    const now = Date.now();
    graphics.fillStyle = "#345";
    graphics.fillRect(0, 0, canvas.width, canvas.height);
    for (let index = 0; index < 4; index++) {
      graphics.drawImage(texture, 64 + 100 * index + 60 * Math.sin(now / (300 + 70 * index)), 64 + 100 * index + 50 * Math.cos(now / 400));
    }
    // The barcode keeps its size in a picture that the encoder scales down.
    const cellSize = (4 * Math.max(canvas.width, canvas.height)) / encodedSide;
    for (let bit = 0; bit < 32; bit++) {
      graphics.fillStyle = (now >>> (31 - bit)) & 1 ? "white" : "black";
      graphics.fillRect(((bit >> 4) * 4 + (bit & 3)) * cellSize, ((bit >> 2) & 3) * cellSize, cellSize, cellSize);
    }
    const picture = new VideoFrame(canvas, { timestamp: Math.round(1000 * performance.now()), rotation: camera.rotation });
    camera.writer.write(picture).catch(() => picture.close());
  }

  let encodedSide = 1280;
  const camera = { rotation: 0, writer: undefined };
  let pictureCount = 0;
  const startedAt = performance.now();
  (function runCamera() {
    if (camera.writer) drawPicture(camera);
    pictureCount = Math.max(pictureCount + 1, Math.floor(((performance.now() - startedAt) * 30) / 1000));
    setTimeout(runCamera, startedAt + (pictureCount * 1000) / 30 - performance.now());
  })();

  // The worklet dates a sample by its index and the earliest recent render, as recorder.js does.
  const microphoneSource = `registerProcessor("microphone", class extends AudioWorkletProcessor {
    origins = [];
    process(_, [[samples]]) {
      this.origins = [...this.origins.slice(-15), Date.now() - currentTime * 1000];
      const start = Math.min(...this.origins) + currentTime * 1000;
      for (let index = 0; index < samples.length; index++) {
        const isMark = (start + (index * 1000) / sampleRate) % ${MARK_INTERVAL} < 60;
        samples[index] = (isMark ? 0.3 : 0.015) * Math.sin((2 * Math.PI * 1000 * (currentFrame + index)) / sampleRate);
      }
      return true;
    }
  })`;

  async function openMicrophone() {
    const context = new AudioContext({ sampleRate: 48000 });
    await context.audioWorklet.addModule(URL.createObjectURL(new Blob([microphoneSource], { type: "text/javascript" })));
    const destination = context.createMediaStreamDestination();
    new AudioWorkletNode(context, "microphone").connect(destination);
    return destination.stream.getAudioTracks()[0];
  }

  const getRealMedia = navigator.mediaDevices?.getUserMedia.bind(navigator.mediaDevices);
  (navigator.mediaDevices ?? {}).getUserMedia = async ({ video, audio }) => {
    const tracks = audio ? [await openMicrophone()] : [];
    if (video) {
      tracks.push(new MediaStreamTrackGenerator({ kind: "video" }));
      camera.writer = tracks.at(-1).writable.getWriter();
    }
    return new MediaStream(tracks);
  };

  /** Turns the camera as a phone does: by the picture's size, or only by its metadata. */
  globalThis.turnCamera = (usesMetadata) => {
    if (usesMetadata) camera.rotation = (camera.rotation + 90) % 360;
    else [canvas.width, canvas.height] = [canvas.height, canvas.width];
  };

  /** The size and the time of each picture that an encoder has emitted. */
  globalThis.encodedPictures = [];
  globalThis.VideoEncoder = class extends VideoEncoder {
    constructor({ output, error }) {
      const recordOutput = (chunk, metadata) => {
        if (chunk.byteLength > 0) encodedPictures.push({ time: Date.now(), size: chunk.byteLength, isKey: chunk.type === "key" });
        output(chunk, metadata);
      };
      super({ output: recordOutput, error });
    }

    configure(config) {
      encodedSide = Math.max(config.width, config.height);
      super.configure(config);
    }
  };

  /** Publishes the same devices at the same 2 Mbit/s by WHIP, with the media sent to port. It returns the HTTP status. */
  globalThis.publishByWHIP = async (url, streamKey, port) => {
    // The permission lets the browser use every interface, also on a machine without a default route.
    (await getRealMedia({ audio: true })).getTracks()[0].stop();
    const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video: true });
    const peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
    const options = { direction: "sendonly", streams: [stream] };
    peer.addTransceiver(stream.getAudioTracks()[0], options);
    const { sender } = peer.addTransceiver(stream.getVideoTracks()[0], { ...options, sendEncodings: [{ maxBitrate: 2e6 }] });
    await peer.setLocalDescription();
    const headers = { Authorization: `Bearer ${streamKey}`, "Content-Type": "application/sdp" };
    const response = await fetch(url, { method: "POST", headers, body: peer.localDescription.sdp });
    await peer.setRemoteDescription({ type: "answer", sdp: (await response.text()).replace(/ \d+ typ host/g, ` ${port} typ host`) });
    let sentBytes = 0;
    setInterval(async () => {
      const stats = [...(await sender.getStats()).values()].find(({ type }) => type === "outbound-rtp");
      const payloadBytes = stats.bytesSent - stats.retransmittedBytesSent;
      encodedPictures.push({ time: Date.now(), size: payloadBytes - sentBytes });
      [sentBytes, encodedSide] = [payloadBytes, stats.frameWidth ?? encodedSide];
    }, 100);
    return response.status;
  };
})();
