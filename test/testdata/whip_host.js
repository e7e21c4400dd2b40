// A WHIP host for the tests. Its picture turns white while it plays a beep, once a second.
async function startWHIPHost(url, streamKey, layerCount) {
  // The permission lets the browser use every interface, also on a machine without a default route.
  await navigator.mediaDevices.getUserMedia({ audio: true });
  const canvas = Object.assign(document.createElement("canvas"), { width: 960, height: 540 });
  const graphics = canvas.getContext("2d");
  const audio = new AudioContext({ sampleRate: 48000 });
  const oscillator = new OscillatorNode(audio, { frequency: 1000 });
  const gain = new GainNode(audio, { gain: 0 });
  const microphone = audio.createMediaStreamDestination();
  oscillator.connect(gain).connect(microphone);
  oscillator.start();
  for (let second = 1; second < 1000; second++) {
    gain.gain.setValueAtTime(0.8, second);
    gain.gain.setValueAtTime(0, second + 0.3);
  }
  const camera = canvas.captureStream(0).getVideoTracks()[0];
  setInterval(() => {
    graphics.fillStyle = audio.currentTime > 1 && audio.currentTime % 1 < 0.3 ? "white" : "black";
    graphics.fillRect(0, 0, canvas.width, canvas.height);
    camera.requestFrame();
  }, 1000 / 30);

  const peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  const streams = [new MediaStream([camera, microphone.stream.getAudioTracks()[0]])];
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
