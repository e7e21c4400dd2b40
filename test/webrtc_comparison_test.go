package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

const mediaMTXConfig = `
logLevel: warn
rtsp: false
hls: false
srt: false
rtmpAddress: %s
webrtcAddress: %s
webrtcLocalUDPAddress: %s
webrtcIPsFromInterfaces: false
webrtcAdditionalHosts: [127.0.0.1]
webrtcICEServers2: []
paths:
  all_others:
`

// whepPage sends no candidate, and replaces the server's port by the relay's, so media can take no other path.
const whepPage = `<!doctype html><body><video id="video" autoplay muted></video><script type="module">
	(await navigator.mediaDevices.getUserMedia({ audio: true })).getTracks()[0].stop();
	const peer = new RTCPeerConnection();
	peer.addTransceiver("video", { direction: "recvonly" });
	peer.ontrack = ({ track }) => { video.srcObject = new MediaStream([track]); };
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

// openMediaMTXPage plays a synthetic host from MediaMTX, which is as far from that host as the site west-1 is.
func openMediaMTXPage(t *testing.T, source synthetic.Options, lastMile emulator.Conditions) *browser {
	rtmpAddress, httpAddress, udpAddress := findFreeAddress(t), findFreeAddress(t), findFreeAddress(t)
	configPath := filepath.Join(t.TempDir(), "mediamtx.yml")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, mediaMTXConfig, rtmpAddress, httpAddress, udpAddress), 0o600))
	server := exec.CommandContext(t.Context(), "mediamtx", configPath)
	server.Stdout, server.Stderr = t.Output(), t.Output()
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })

	uplink := emulator.NewLastMile(emulator.Profile{Conditions: emulator.Conditions{Delay: emulator.Duration(20 * time.Millisecond)}})
	options := host.Options{
		Publisher: client.PublisherOptions{Channel: "show", StreamKey: "key", Dial: uplink.DialContext},
		Source:    source, RTMPURLs: []string{"rtmp://" + rtmpAddress},
	}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- host.Run(ctx, options) }()
	t.Cleanup(func() { cancel(); require.NoError(t, <-result) })
	time.Sleep(5 * time.Second) // MediaMTX inspects an RTMP stream for 2 s before it offers it.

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

// TestCompareWithWebRTC reports the figures of docs/players.md. WebRTC cannot carry the source's AAC, so it plays only the video.
func TestCompareWithWebRTC(t *testing.T) {
	if _, err := exec.LookPath("mediamtx"); err != nil || !*measure {
		t.Skip("the comparison needs -measure and mediamtx")
	}
	source := synthetic.Options{VideoBitrates: []int{2_500_000}, AudioBitrate: 64_000}
	for _, loss := range []float64{0, 0.01, 0.03} {
		for _, name := range []string{"webrtc", "immediate", "saved"} {
			t.Run(fmt.Sprintf("%s with loss %g", name, loss), func(t *testing.T) {
				lastMile := healthyLastMile
				lastMile.Loss = loss
				var tab *browser
				if name == "webrtc" {
					tab = openMediaMTXPage(t, source, lastMile)
				} else {
					running, channel := startSingleSite(t)
					setRelease(t, running, name)
					startHost(t, running, channel, func(options *host.Options) { options.Source = source })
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
