package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// checkFrameShare requires the stock player called name to show the frames of a host with keyframeInterval.
func checkFrameShare(t *testing.T, name string, keyframeInterval time.Duration) {
	pageURL := serveStockPlayers(t)
	running, channel := startSingleSite(t)
	startHost(t, running, channel, func(options *host.Options) {
		options.Source.VideoBitrates, options.Source.KeyframeInterval = []int{1_200_000}, keyframeInterval
	})
	playlistURL := running.InSite("west-1")[0].HTTPURL + "/live/show/index.m3u8"
	waitForBody(t, playlistURL)
	tab, opened := startBrowser(t), time.Now()
	tab.openStockPlayer(pageURL, name, playlistURL)
	result := waitForSpan(t, 3*keyframeInterval, func() playback { return tab.readPlayback(opened) })
	assert.GreaterOrEqual(t, result.computeFrameShare(), 0.95)
}

func TestVideoJSShowsTheHostWithKeyframesEveryFourSeconds(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-9", func(t *testing.T) { checkFrameShare(t, playerVideoJS, 4*time.Second) })
}

func TestShakaShowsTheHostWithTheDefaultKeyframeIntervalOfOBS(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-9", func(t *testing.T) { checkFrameShare(t, playerShaka, 8333*time.Millisecond) })
}

// video.js gives up on a playlist after ten parts that add nothing to its buffer.
func TestVideoJSJoinsBetweenTwoDistantKeyframes(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-9", func(t *testing.T) {
		running, channel := startSingleSite(t)
		startHost(t, running, channel, func(options *host.Options) {
			options.Source.VideoBitrates, options.Source.KeyframeInterval = []int{1_200_000}, 20*time.Second
		})
		waitForBody(t, running.InSite("west-1")[0].HTTPURL+"/live/show/index.m3u8")
		time.Sleep(5 * time.Second)
		startStockPlayback(t, running, playerVideoJS)
	})
}
