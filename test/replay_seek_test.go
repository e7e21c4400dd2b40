package e2e

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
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
}

func TestReplayWithOpenGOPsPlaysFromALink(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-30", func(t *testing.T) { requireLinkPlays(t, "open-gop=1:bframes=3:b-adapt=0:scenecut=0") })
}

func TestReplayWithIntraRefreshPlaysFromALink(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-30", func(t *testing.T) { requireLinkPlays(t, "intra-refresh=1:bframes=0") })
}
