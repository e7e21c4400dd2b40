package e2e

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
)

// requireLinkPlays opens the watch page at 9.5 s of a show that x264 has encoded with parameters.
func requireLinkPlays(t *testing.T, parameters string) {
	runInBrowserSlot(t)
	running := startIngestCluster(t)
	channel := createChannel(t, running, "auction", "east")
	publishClip(t, encodeClip(t, "30", "-t", "16", "-x264-params", parameters), channel.RTMPURLs[0])
	show := waitForShows(t, running, "auction", hasOneEndedShow)[0]
	tab := startBrowserWithScript(t, onlineScript)
	tab.run(chromedp.Navigate(show.WatchURL + "&t=9.5"))
	tab.waitUntilTrue("video.currentTime > 10.5")
	// The seeks are into buffered media and out of it, and to both ends of a segment.
	for _, position := range []float64{9.2, 4.1, 7.95, 12.03, 2.5} {
		evaluate[float64](tab, fmt.Sprint("video.currentTime = ", position))
		tab.waitUntilTrue(fmt.Sprintf("!video.error && !video.seeking && video.currentTime > %g + 0.5", position))
	}
	evaluate[float64](tab, "video.pause(), video.currentTime = 6.5")
	tab.waitUntilTrue("!video.error && !video.seeking && video.readyState >= 3 && video.paused && Math.abs(video.currentTime - 6.5) < 0.1")
}

func TestReplayWithOpenGOPsPlaysFromALink(t *testing.T) {
	requireLinkPlays(t, "open-gop=1:bframes=3:b-adapt=0:scenecut=0")
}

func TestReplayWithIntraRefreshPlaysFromALink(t *testing.T) {
	requireLinkPlays(t, "intra-refresh=1:bframes=0")
}
