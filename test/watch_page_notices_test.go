package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func TestWatchPageNamesTheCauseOfMissingVideo(t *testing.T) {
	runInBrowserSlot(t)
	running, channel := startSingleSite(t)
	show := startHost(t, running, channel, func(options *host.Options) { options.Source.VideoBitrates = nil })
	var tabs []*browser
	for _, query := range []string{"", "?player=hls.js"} {
		tab := startBrowser(t)
		tab.run(chromedp.Navigate(running.InSite("west-1")[0].HTTPURL + "/watch/show" + query))
		tab.waitForText("#notice-detail", "This show has no video")
		tabs = append(tabs, tab)
	}
	require.NoError(t, show.stop())
	for _, tab := range tabs {
		tab.waitForText("#notice-detail", "The host's stream has stopped")
		require.True(t, evaluate[bool](tab, "document.querySelector('#degraded-badge').hidden"))
	}
}

func TestWatchPageOfAnUnknownChannel(t *testing.T) {
	runInBrowserSlot(t)
	running, _ := startSingleSite(t)
	tab, name := startBrowser(t), strings.Repeat("w", 63)
	tab.run(chromedp.EmulateViewport(360, 740), chromedp.Navigate(running.InSite("west-1")[0].HTTPURL+"/watch/"+name+"/?protocol=push"))
	// An expression fails while the page replaces its location.
	waitUntil(t, 10*time.Second, func() error {
		_, err := chromedp.Run(tab.ctx, chromedp.Evaluate[string]("document.querySelector('#stage').id"))
		return err
	})
	tab.waitForText("#notice-detail", "unknown channel")
	require.Equal(t, "?protocol=push", evaluate[string](tab, "location.search"))
	require.NotContains(t, strings.Join(tab.readRecording(time.Time{}).States, " "), "offline")
	tab.saveScreenshot("watch-unknown")
	tab.waitForCondition("document.documentElement.scrollWidth <= 360 && [...document.querySelectorAll('button')].every((button) => button.offsetHeight >= 44)")
	tab.waitForText("#pause-button", "Try again")
	tab.press("#pause-button")
	tab.waitForText("#state-badge", "Joining")
	tab.waitForText("#notice-detail", "unknown channel")
}

func TestHLSJSPageResumesFromAnotherSite(t *testing.T) {
	runInBrowserSlot(t)
	running := startCluster(t, launcher.Options{})
	startHost(t, running, createChannel(t, running, "show", "east"), useLowBitrates)
	tab := startBrowser(t)
	tab.run(chromedp.EmulateViewport(360, 203))
	tab.openWatchPage(running.InSite("west-1")[0].HTTPURL, "player=hls.js&embed=1")
	evaluate[bool](tab, "document.querySelector('#degraded-badge').style.display = 'inline', true")
	tab.saveScreenshot("watch-embedded")
	tab.waitForCondition("$('#badges').getBoundingClientRect().right <= $('dl').getBoundingClientRect().left")

	killSite(t, running, "west-1")
	tab.press("#pause-button")
	tab.waitForText("#state-badge", "Paused")
	tab.press("#pause-button")
	tab.waitForVideo(time.Now(), 30)

	tab.press("#pause-button")
	killSite(t, running, "east-1")
	tab.press("#pause-button")
	tab.waitForText("#notice-title", "No connection")
}
