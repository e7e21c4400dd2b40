package e2e

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/host"
)

func TestHLSJSPageFollowsAHostThatRemovesAndAddsAudio(t *testing.T) {
	running, channel := startSingleSite(t)
	show, tab := startHost(t, running, channel, useLowBitrates), startBrowser(t)
	tab.run(chromedp.Navigate(running.InSite("west-1")[0].HTTPURL + "/watch/show?player=hls.js"))
	tab.waitForVideo(time.Now(), 30)
	for _, audioBitrate := range []int{0, 64_000} {
		require.NoError(t, show.stop())
		show = startHost(t, running, channel, func(options *host.Options) {
			useLowBitrates(options)
			options.Source.AudioBitrate = audioBitrate
		})
		waitUntil(t, 30*time.Second, func() error {
			if evaluate[bool](tab, `document.querySelector("video").webkitAudioDecodedByteCount > 0`) != (audioBitrate > 0) {
				return errors.New("the element has the tracks of the previous host")
			}
			return nil
		})
		tab.waitForVideo(time.Now(), 30)
	}
}

func TestHLSJSPageShowsTheEventsOfAPause(t *testing.T) {
	running, channel := startSingleSite(t)
	startHost(t, running, channel, useLowBitrates)
	tab := startBrowser(t)
	tab.run(chromedp.Navigate(running.InSite("west-1")[0].HTTPURL + "/watch/show?player=hls.js"))
	tab.waitForVideo(time.Now(), 30)
	const togglePause = `document.querySelector("#pause-button").click(), true`
	evaluate[bool](tab, togglePause)
	require.NoError(t, running.CallAPI(t.Context(), http.MethodPost, "/v1/channels/show/events", map[string]string{"type": "sold"}, nil))
	// The event leaves the playlists.
	time.Sleep(5 * time.Second)
	evaluate[bool](tab, togglePause)
	tab.waitForText("#events", "sold")
}
