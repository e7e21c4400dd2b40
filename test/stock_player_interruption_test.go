package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// startStockPlayback plays the channel "show" for one second in the stock player called name.
func startStockPlayback(t *testing.T, running *launcher.Cluster, name string) *browser {
	pageURL, playlistURL := serveStockPlayers(t), running.InSite("west-1")[0].HTTPURL+"/live/show/index.m3u8"
	waitForBody(t, playlistURL)
	tab := startBrowser(t)
	tab.openStockPlayer(pageURL, name, playlistURL)
	tab.waitForVideo(time.Now(), 30)
	return tab
}

func TestVideoJSContinuesAfterPausesOfSixSeconds(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-9", func(t *testing.T) {
		running, channel := startSingleSite(t)
		startHost(t, running, channel, useLowBitrates)
		tab := startStockPlayback(t, running, playerVideoJS)
		for range 3 {
			evaluate[bool](tab, "videojs.getAllPlayers()[0].pause(), true")
			time.Sleep(6 * time.Second)
			evaluate[bool](tab, "videojs.getAllPlayers()[0].play(), true")
			tab.waitForVideo(time.Now(), 90)
		}
	})
}

func TestStockPlayerContinuesAfterItsHostReturnsWithoutAudio(t *testing.T) {
	running, channel := startSingleSite(t)
	show := startHost(t, running, channel, useLowBitrates)
	tab := startStockPlayback(t, running, "hls.js")
	require.NoError(t, show.stop())
	startHost(t, running, channel, func(options *host.Options) {
		useLowBitrates(options)
		options.Source.AudioBitrate = 0
	})
	tab.waitForVideo(time.Now(), 150)
}
