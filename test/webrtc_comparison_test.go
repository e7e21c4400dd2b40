package e2e

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/emulator"
)

const mediaMTXConfig = `
logLevel: warn
rtmp: false
hls: false
srt: false
rtspAddress: %s
rtspTransports: [tcp]
webrtcAddress: %s
webrtcLocalUDPAddress: %s
webrtcIPsFromInterfaces: false
webrtcAdditionalHosts: [127.0.0.1]
webrtcICEServers2: []
paths:
  all_others:
`

// whepPage sends no candidate, and replaces the server's port by the relay's, so media can take no other path.
const whepPage = `<!doctype html><body><video id="video" autoplay></video><script type="module">
	(await navigator.mediaDevices.getUserMedia({ audio: true })).getTracks()[0].stop();
	const peer = new RTCPeerConnection();
	for (const kind of ["video", "audio"]) peer.addTransceiver(kind, { direction: "recvonly" });
	peer.ontrack = ({ streams }) => { video.srcObject = streams[0]; };
	const offer = await peer.createOffer();
	await peer.setLocalDescription(offer);
	const response = await fetch("http://%s/live/show/whep", { method: "POST", headers: { "Content-Type": "application/sdp" }, body: offer.sdp });
	if (!response.ok) throw new Error(await response.text());
	await peer.setRemoteDescription({ type: "answer", sdp: (await response.text()).replaceAll(/(candidate:.* 127.0.0.1 )\d+/g, "$1%d") });
	</script>`

// forwardDatagrams reads datagrams until read fails, and writes each under conditions.
func forwardDatagrams(read, write func([]byte) (int, error), conditions emulator.Conditions, seed uint64) {
	type datagram struct {
		data    []byte
		arrival time.Time
	}
	inFlight, random := make(chan datagram, 4096), rand.New(rand.NewPCG(seed, 0))
	defer close(inFlight)
	go func() {
		for next := range inFlight {
			time.Sleep(time.Until(next.arrival))
			_, _ = write(next.data) // A failure is one more loss.
		}
	}()
	for departure := time.Now(); ; {
		buffer := make([]byte, 2048)
		size, err := read(buffer)
		if err != nil {
			return
		}
		departure = time.Now().Add(max(time.Until(departure), 0) + time.Duration(float64(8000*size)/conditions.Mbps))
		if random.Float64() >= conditions.Loss {
			inFlight <- datagram{buffer[:size], departure.Add(time.Duration(conditions.Delay))}
		}
	}
}

// startDatagramRelay returns a port through which one client reaches destination under conditions.
func startDatagramRelay(t *testing.T, destination string, conditions emulator.Conditions) int {
	listener, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	upstream, err := net.Dial("udp4", destination)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = listener.Close(), upstream.Close() })
	var peer atomic.Pointer[net.UDPAddr]
	go forwardDatagrams(func(buffer []byte) (int, error) {
		size, address, err := listener.ReadFromUDP(buffer)
		peer.Store(address)
		return size, err
	}, upstream.Write, conditions, 1)
	go forwardDatagrams(upstream.Read, func(data []byte) (int, error) { return listener.WriteToUDP(data, peer.Load()) }, conditions, 2)
	return listener.LocalAddr().(*net.UDPAddr).Port
}

func findFreeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

// startLiveEncoder runs x264 on a picture with the wall time in the barcode of testdata/recorder.js. The synthetic
// host is no fair source: with its filler NAL units, Chromium's WebRTC loses the rest of a GOP at each retransmission.
func startLiveEncoder(t *testing.T, outputOptions string) {
	filter := "settb=1/1000,setpts=RTCTIME/1000,drawbox=0:0:32:16:black:fill"
	for bit := range 32 {
		filter += fmt.Sprintf(",drawbox=%d:%d:4:4:white:fill:enable='mod(floor(round(t*1000)/%d),2)'", bit>>4*16+bit&3*4, bit>>2&3*4, int64(1)<<(31-bit))
	}
	encoder := exec.CommandContext(t.Context(), requireProgram(t, "ffmpeg"), strings.Fields("-nostdin -v error "+
		"-f lavfi -i testsrc2=size=640x360:rate=30 -f lavfi -i sine=sample_rate=48000:samples_per_frame=480 -vf realtime,"+filter+",settb=1/30,setpts=N -r 30 "+
		"-c:v libx264 -preset veryfast -tune zerolatency -threads 1 -profile:v baseline -g 30 -b:v 2500k -maxrate 2500k -bufsize 1250k "+
		"-b:a 64k -flush_packets 1 -max_interleave_delta 1 "+outputOptions)...)
	encoder.Stderr = t.Output()
	require.NoError(t, encoder.Start())
	t.Cleanup(func() { _ = encoder.Wait() }) // The error reports the kill.
}

// openMediaMTXPage plays a live encoder from MediaMTX, which is as far from that encoder as the site west-1 is.
func openMediaMTXPage(t *testing.T, lastMile emulator.Conditions) *browser {
	rtspAddress, httpAddress, udpAddress := findFreeAddress(t), findFreeAddress(t), findFreeAddress(t)
	configPath := filepath.Join(t.TempDir(), "mediamtx.yml")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, mediaMTXConfig, rtspAddress, httpAddress, udpAddress), 0o600))
	server := exec.CommandContext(t.Context(), "mediamtx", configPath)
	server.Stdout, server.Stderr = t.Output(), t.Output()
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })

	uplink := emulator.NewLastMile(emulator.Profile{Conditions: emulator.Conditions{Delay: emulator.Duration(20 * time.Millisecond)}})
	ingestAddress, _ := startForwarder(t, rtspAddress, uplink.DialContext)
	time.Sleep(time.Second)
	startLiveEncoder(t, "-c:a libopus -ac 2 -rtsp_transport tcp -f rtsp rtsp://"+ingestAddress+"/live/show")
	time.Sleep(3 * time.Second)

	relayPort := startDatagramRelay(t, udpAddress, lastMile)
	page := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(response, whepPage, httpAddress, relayPort)
	}))
	t.Cleanup(page.Close)
	// Chromium uses the loopback interface only in a page that may capture media.
	tab := startBrowser(t, chromedp.Flag("allow-loopback-in-peer-connection", true),
		chromedp.Flag("use-fake-ui-for-media-stream", true), chromedp.Flag("use-fake-device-for-media-stream", true))
	tab.run(chromedp.Navigate(page.URL + ownAudioOutput))
	tab.waitForVideo(time.Now(), 30)
	return tab
}

// TestCompareWithWebRTC reports the figures of docs/reference/players.md.
func TestCompareWithWebRTC(t *testing.T) {
	if _, err := exec.LookPath("mediamtx"); err != nil || !*measure {
		t.Skip("the comparison needs -measure and mediamtx")
	}
	for _, loss := range []float64{0, 0.01, 0.03} {
		for _, name := range []string{"webrtc", "immediate", "saved"} {
			t.Run(fmt.Sprintf("%s with loss %g", name, loss), func(t *testing.T) {
				lastMile := healthyLastMile
				lastMile.Loss = loss
				var tab *browser
				if name == "webrtc" {
					tab = openMediaMTXPage(t, lastMile)
				} else {
					running, channel := startSingleSite(t)
					setRelease(t, running, name)
					gatewayURL := startGateway(t, running, findRegionalNode(running, "east"))
					startLiveEncoder(t, "-c:a aac -f flv "+gatewayURL+"/live/show?key="+channel.StreamKey)
					tab = startBrowser(t)
					tab.openWatchPage(setLastMile(t, running, "west-1", lastMile), ownAudioOutput)
				}
				time.Sleep(10 * time.Second)
				recording := tab.observe(30 * time.Second)
				require.NotEmpty(t, recording.Frames)
				delays, frozenTime := recording.listDelays(), 0.0
				for index, frame := range recording.Frames[1:] {
					if interval := frame.Shown - recording.Frames[index].Shown; interval > 3*frameDuration {
						frozenTime += interval
					}
				}
				t.Logf("delay p50 %.0f ms, p99 %.0f ms; %d of 900 frames shown, %.0f ms in freezes of over 100 ms, %d underruns",
					findPercentile(delays, 50), findPercentile(delays, 99), len(delays), frozenTime, recording.UnderrunCount)
			})
		}
	}
}
