package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func TestVideoJSShowsTheHostWithKeyframesEveryFourSeconds(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-9", func(t *testing.T) {
		pageURL := serveStockPlayers(t)
		running, channel := startSingleSite(t)
		startHost(t, running, channel, func(options *host.Options) {
			options.Source.VideoBitrates, options.Source.KeyframeInterval = []int{1_200_000}, 4*time.Second
		})
		playlistURL := running.InSite("west-1")[0].HTTPURL + "/live/show/index.m3u8"
		waitForBody(t, playlistURL)
		tab, opened := startBrowser(t), time.Now()
		tab.openStockPlayer(pageURL, playerVideoJS, playlistURL)
		result := waitForSpan(t, 12*time.Second, func() playback { return tab.readPlayback(opened) })
		assert.GreaterOrEqual(t, result.computeFrameShare(), 0.95)
	})
}
