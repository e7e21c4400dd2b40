package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
)

// openEndedShow publishes clip as a show, and starts a browser for it.
func openEndedShow(t *testing.T, clip string) (*browser, client.Show) {
	runInBrowserSlot(t)
	running := startIngestCluster(t)
	channel := createChannel(t, running, "auction", "east")
	publishClip(t, clip, channel.RTMPURLs[0])
	show := waitForShows(t, running, "auction", hasOneEndedShow)[0]
	return startBrowserWithScript(t, onlineScript), show
}

// requireLinkPlays opens the watch page at 9.5 s of a show that x264 has encoded with parameters.
func requireLinkPlays(t *testing.T, parameters string) {
	tab, show := openEndedShow(t, encodeClip(t, "30", "-t", "16", "-x264-params", parameters))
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

// Three segments in a row have no keyframe.
func TestReplayWithDistantKeyframesPlaysFromALink(t *testing.T) {
	tab, show := openEndedShow(t, encodeClip(t, "30", "-t", "34", "-g", "3000", "-sc_threshold", "0", "-force_key_frames", "5,31"))
	tab.run(chromedp.Navigate(show.WatchURL + "&t=25"))
	tab.waitUntilTrue("video.currentTime > 26 && video.currentTime < 30")
}

func TestReplayDecodesThePicturesAfterALongPause(t *testing.T) {
	clip := encodeClipWithAPause(t, "bframes=2:ref=3:cabac=1:scenecut=0")
	tab, show := openEndedShow(t, clip)
	expected, _ := decodeFrames(t, clip)
	decoded, _ := decodeFrames(t, show.ReplayURL)
	require.Equal(t, expected, slices.DeleteFunc(decoded, func(checksum string) bool { return !slices.Contains(expected, checksum) }))

	tab.run(chromedp.Navigate(show.WatchURL))
	tab.waitUntilTrue("video.readyState > 0")
	evaluate[int](tab, "video.addEventListener('error', () => window.hasFailed = true), video.playbackRate = 4")
	tab.waitUntilTrue("video.currentTime > 21")
	require.False(t, evaluate[bool](tab, "window.hasFailed === true"), "the decoder has failed without a seek")
	// The links are into the pause, and into the pictures between it and the keyframe.
	for _, start := range []int{9, 18} {
		tab.run(chromedp.Navigate(fmt.Sprint(show.WatchURL, "&t=", start)))
		tab.waitUntilTrue(fmt.Sprintf("video.currentTime > %d.5", start))
		evaluate[int](tab, "video.playbackRate = 4")
		tab.waitUntilTrue("video.currentTime > 21")
	}
}

func TestSeeksInAReplayWithDistantKeyframesShowTheirPictures(t *testing.T) {
	tab, show := openEndedShow(t, encodeClip(t, "30", "-t", "24", "-g", "3000", "-sc_threshold", "0", "-force_key_frames", "20"))
	// The last segment is buffered at each seek, which is one or two segments after the keyframe's.
	for _, position := range []float64{17, 8} {
		tab.run(chromedp.Navigate(show.WatchURL + "&t=21"))
		tab.waitUntilTrue("video.currentTime > 21.1")
		evaluate[int](tab, `(function observe() { return video.requestVideoFrameCallback((_, frame) => { window.shownTime = frame.mediaTime; observe(); }); })()`)
		evaluate[float64](tab, fmt.Sprint("video.pause(), video.currentTime = ", position))
		tab.waitUntilTrue(fmt.Sprintf("video.paused && !video.seeking && Math.abs(video.currentTime - %g) < 0.1 && Math.abs(window.shownTime - %[1]g) < 0.1", position))
	}
}
