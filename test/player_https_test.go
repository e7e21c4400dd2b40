package e2e

import (
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/host"
)

// epochWriter discards its input once current has left epoch.
type epochWriter struct {
	io.Writer
	epoch   int64
	current *atomic.Int64
}

func (w epochWriter) Write(data []byte) (int, error) {
	if w.current.Load() != w.epoch {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

// startNAT forwards connections to destination. dropConnections silences the open ones without closing them.
func startNAT(t *testing.T, destination string) (address string, dropConnections func()) {
	return startForwarder(t, destination, new(net.Dialer).DialContext)
}

// startForwarder is startNAT with dial for the connections to destination.
func startForwarder(t *testing.T, destination string, dial emulator.DialFunc) (address string, dropConnections func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	var epoch atomic.Int64
	copyData := func(to, from net.Conn) {
		context.AfterFunc(t.Context(), func() { _ = from.Close() })
		writer := epochWriter{to, epoch.Load(), &epoch}
		if _, _ = io.Copy(writer, from); writer.epoch == epoch.Load() {
			_ = to.Close()
		}
	}
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			if outbound, err := dial(t.Context(), "tcp", destination); err == nil {
				go copyData(inbound, outbound)
				go copyData(outbound, inbound)
			}
		}
	}()
	return listener.Addr().String(), func() { epoch.Add(1) }
}

// startEdgeBehindNAT returns the HTTPS URL of a cluster's only edge, and a browser that trusts it.
func startEdgeBehindNAT(t *testing.T) (edgeURL string, tab *browser, dropConnections func()) {
	running, channel := startSingleSite(t)
	startHost(t, running, channel, useLowBitrates)
	address, dropConnections := startNAT(t, strings.TrimPrefix(running.InSite("west-1")[0].HTTPSURL, "https://"))
	return "https://" + address, startBrowser(t, chromedp.IgnoreCertErrors), dropConnections
}

func TestPlayerLeavesASilentHTTP2ConnectionToItsOnlyEdge(t *testing.T) {
	edgeURL, tab, dropConnections := startEdgeBehindNAT(t)
	tab.openWatchPage(edgeURL, *watchQuery)
	dropConnections()
	assert.Less(t, tab.observe(5*time.Second).findLongestSilence(), 2000.0)
}

// playOnAnotherOrigin plays the channel "show" from edgeURL, in a page of the edge at pageURL.
func (b *browser) playOnAnotherOrigin(pageURL, edgeURL string) {
	b.run(chromedp.Navigate(pageURL + "/healthz"))
	evaluate[bool](b, fmt.Sprintf(`import("/player/player.js").then(({ Player }) => {
			document.body.innerHTML = "<video></video><p></p>";
			const player = new Player(document.querySelector("video"), { edgeUrls: [%q] });
			player.on("statechange", ({ state }) => { document.querySelector("p").textContent = state; });
			player.load("show");
		}) && true`, edgeURL))
	// The state is "playing" before the silence of the join has ended.
	b.waitForVideo(time.Now(), 30)
}

func TestPlayerOnAnotherOriginLeavesASilentHTTP2ConnectionToItsOnlyEdge(t *testing.T) {
	edgeURL, tab, dropConnections := startEdgeBehindNAT(t)
	pageAddress, _ := startNAT(t, strings.TrimPrefix(edgeURL, "https://"))
	tab.playOnAnotherOrigin("https://"+pageAddress, edgeURL)
	for range 2 {
		droppedAt := time.Now()
		dropConnections()
		time.Sleep(3 * time.Second)
		tab.waitForText("p", "playing")
		assert.Less(t, tab.readRecording(droppedAt).findLongestSilence(), 2000.0)
	}
	tab.waitForVideo(time.Now(), 30)
}

// startTLSProxy returns the address of a proxy for the edge at edgeURL that terminates TLS and HTTP/2.
func startTLSProxy(t *testing.T, edgeURL string) string {
	target, err := url.Parse(edgeURL)
	require.NoError(t, err)
	forward := httputil.NewSingleHostReverseProxy(target)
	forward.ErrorLog = log.New(io.Discard, "", 0)
	proxy := httptest.NewUnstartedServer(forward)
	proxy.EnableHTTP2, proxy.Config.ErrorLog = true, forward.ErrorLog
	proxy.StartTLS()
	t.Cleanup(func() { proxy.CloseClientConnections(); proxy.Close() })
	return proxy.Listener.Addr().String()
}

func TestDistantPlayerKeepsAudioOverHTTPSWhenItsLinkSlows(t *testing.T) {
	running, channel := startSingleSite(t)
	startHost(t, running, channel, func(options *host.Options) { options.Source.VideoBitrates = []int{2_500_000} })
	edge := running.InSite("west-1")[0]
	addresses := map[string]string{
		"http": strings.TrimPrefix(edge.HTTPURL, "http://"), "https": strings.TrimPrefix(edge.HTTPSURL, "https://"), "proxy": startTLSProxy(t, edge.HTTPURL),
	}
	for _, path := range chooseLength([]string{"https", "proxy"}, []string{"http", "https", "proxy"}) {
		for _, roundTrip := range chooseLength([]time.Duration{400}, []time.Duration{40, 100, 150, 400}) {
			t.Run(fmt.Sprintf("%s at %d ms", path, roundTrip), func(t *testing.T) {
				conditions := emulator.Conditions{Delay: emulator.Duration(roundTrip * time.Millisecond / 2), Mbps: 20}
				lastMile := emulator.NewLastMile(emulator.Profile{Conditions: conditions})
				address, _ := startForwarder(t, addresses[path], lastMile.DialContext)
				scheme := map[bool]string{false: "https://", true: "http://"}[path == "http"]
				tab := startBrowser(t, chromedp.IgnoreCertErrors)
				tab.openWatchPage(scheme+address, *watchQuery)
				time.Sleep(chooseLength(0, 5*time.Second))
				conditions.Mbps = 0.15
				lastMile.SetProfile(emulator.Profile{Conditions: conditions})
				recording := tab.observe(chooseLength(5*time.Second, 10*time.Second))
				t.Logf("silences %.0f ms; %v", recording.Silences, recording.States)
				assert.Less(t, recording.findLongestSilence(), 2000.0)
			})
		}
	}
}
