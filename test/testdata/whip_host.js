// A WHIP host for the tests. Its picture turns white while it plays a beep, once a second.
async function startWHIPHost(url, streamKey, layerCount) {
  // The permission lets the browser use every interface, also on a machine without a default route.
  await navigator.mediaDevices.getUserMedia({ audio: true });
  const canvas = Object.assign(document.createElement("canvas"), { width: 960, height: 540 });
  const graphics = canvas.getContext("2d");
  const startedAt = performance.now();
  const isBeeping = (seconds) => seconds >= 1 && seconds % 1 < 0.3;
  // An AudioContext without a device loses the time in which it gets no CPU. This microphone keeps its samples, as a real one does.
  const microphone = new MediaStreamTrackGenerator({ kind: "audio" });
  const writer = microphone.writable.getWriter();
  const [sampleRate, numberOfFrames] = [48000, 480];
  let sampleCount = 0;
  setInterval(() => {
    for (; sampleCount + numberOfFrames <= ((performance.now() - startedAt) * sampleRate) / 1000; sampleCount += numberOfFrames) {
      const seconds = sampleCount / sampleRate;
      const data = Float32Array.from({ length: numberOfFrames }, (_, index) => isBeeping(seconds) * 0.8 * Math.sin((2 * Math.PI * 1000 * index) / sampleRate));
      writer.write(new AudioData({ format: "f32", sampleRate, numberOfFrames, numberOfChannels: 1, timestamp: 1000 * startedAt + 1e6 * seconds, data }));
    }
  }, 5);
  const camera = canvas.captureStream(0).getVideoTracks()[0];
  setInterval(() => {
    graphics.fillStyle = isBeeping((performance.now() - startedAt) / 1000) ? "white" : "black";
    graphics.fillRect(0, 0, canvas.width, canvas.height);
    camera.requestFrame();
  }, 1000 / 30);

  const peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  const streams = [new MediaStream([camera, microphone])];
  const layers = Array.from({ length: layerCount }, (_, index) => ({ rid: `layer${index}`, scaleResolutionDownBy: 2 ** (layerCount - 1 - index) }));
  peer.addTransceiver(streams[0].getAudioTracks()[0], { direction: "sendonly", streams });
  const { sender } = peer.addTransceiver(camera, { direction: "sendonly", streams, sendEncodings: layerCount > 1 ? layers : undefined });
  await sender.setParameters({ ...sender.getParameters(), degradationPreference: "maintain-resolution" });
  await peer.setLocalDescription();
  const headers = { Authorization: `Bearer ${streamKey}`, "Content-Type": "application/sdp" };
  const response = await fetch(url, { method: "POST", headers, body: peer.localDescription.sdp });
  if (response.status === 201) {
    await peer.setRemoteDescription({ type: "answer", sdp: await response.text() });
    window.stopWHIPHost = async () => (await fetch(new URL(response.headers.get("Location"), url), { method: "DELETE", headers })).status;
  }
  return response.status;
}
