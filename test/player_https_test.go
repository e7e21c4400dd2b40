package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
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
		_, _ = io.Copy(epochWriter{to, epoch.Load(), &epoch}, from) // It ends with the connection.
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

func TestPlayerOnAnotherOriginLeavesASilentHTTP2ConnectionToItsOnlyEdge(t *testing.T) {
	edgeURL, tab, dropConnections := startEdgeBehindNAT(t)
	pageAddress, _ := startNAT(t, strings.TrimPrefix(edgeURL, "https://"))
	tab.run(chromedp.Navigate("https://" + pageAddress + "/healthz"))
	evaluate[bool](tab, fmt.Sprintf(`import("/player/player.js").then(({ Player }) => {
			document.body.innerHTML = "<video></video><p></p>";
			const player = new Player(document.querySelector("video"), { edgeUrls: [%q] });
			player.on("statechange", ({ state }) => { document.querySelector("p").textContent = state; });
			player.load("show");
		}) && true`, edgeURL))
	tab.waitForText("p", "playing")
	for range 2 {
		dropConnections()
		assert.Less(t, tab.observe(3*time.Second).findLongestSilence(), 2000.0)
		assert.Equal(t, "playing", evaluate[string](tab, `document.querySelector("p").textContent`))
	}
	tab.waitForVideo(time.Now(), 30)
}

func TestDistantPlayerKeepsAudioOverHTTPSWhenItsLinkSlows(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-5", func(t *testing.T) {
		running, channel := startSingleSite(t)
		startHost(t, running, channel, func(options *host.Options) { options.Source.VideoBitrates = []int{2_500_000} })
		setRate := func(mbps float64) string {
			forward, err := emulator.Client{URL: running.EmulatorURL}.SetForward(t.Context(), emulator.Forward{
				ID: "https", Destination: strings.TrimPrefix(running.InSite("west-1")[0].HTTPSURL, "https://"),
				Profile: emulator.Profile{Conditions: emulator.Conditions{Delay: emulator.Duration(200 * time.Millisecond), Mbps: mbps}},
			})
			require.NoError(t, err)
			return "https://" + forward.Address
		}
		tab := startBrowser(t, chromedp.IgnoreCertErrors)
		tab.openWatchPage(setRate(20), "")
		setRate(0.15)
		assert.Less(t, tab.observe(5*time.Second).findLongestSilence(), 2000.0)
	})
}
