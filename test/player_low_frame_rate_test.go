package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// watchBFrames plays a show with x264's pyramid of three B-frames on the watch page, and returns 8 s from after the join.
func watchBFrames(t *testing.T, frameRate int, query string, outputOptions ...string) pageRecording {
	t.Helper()
	running, channel := startSingleSite(t)
	startClipShow(t, running, channel, encodeClip(t, fmt.Sprint(frameRate),
		"-t", "60", "-s", "320x180", "-preset", "veryfast", "-x264-params", "b-adapt=0:keyint=8:min-keyint=8", "-max_interleave_delta", "0"), outputOptions...)
	tab := startBrowser(t)
	tab.run(chromedp.Navigate(running.InSite("west-1")[0].HTTPURL + "/watch/show?" + query))
	time.Sleep(chooseLength(6*time.Second, 12*time.Second))
	return tab.observe(8 * time.Second)
}

func TestPlayerShowsBFramesAtALowFrameRate(t *testing.T) {
	for _, frameRate := range chooseLength([]int{2}, []int{1, 2, 4}) {
		t.Run(fmt.Sprint(frameRate, " fps"), func(t *testing.T) {
			recording := watchBFrames(t, frameRate, "protocol=push")
			assert.GreaterOrEqual(t, len(recording.Frames), 7*frameRate)
			assert.Zero(t, recording.SlateCount)
			assert.Less(t, recording.findLongestSilence(), 2000.0)
		})
	}
}

func TestHLSJSKeepsAudioWithBFramesAtALowFrameRate(t *testing.T) {
	for _, frameRate := range chooseLength([]int{1}, []int{1, 2, 4}) {
		for _, player := range chooseLength([]string{"hls.js-default"}, []string{"hls.js", "hls.js-default"}) {
			t.Run(fmt.Sprint(frameRate, " fps ", player), func(t *testing.T) {
				recording := watchBFrames(t, frameRate, "player="+player, "-max_interleave_delta", "50000")
				t.Logf("longest silence %.0f ms", recording.findLongestSilence())
				assert.Positive(t, recording.SlateCount)
				assert.Less(t, recording.findLongestSilence(), 2000.0)
			})
		}
	}
}

// By default, ffmpeg holds its audio until the next picture. About one run in five stalls.
func TestHLSJSKeepsAudioThatArrivesOnceASecond(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-9", func(t *testing.T) {
		repeatUntilFailure(t, 25, func(t *testing.T) {
			assert.Less(t, watchBFrames(t, 1, "player=hls.js-default").findLongestSilence(), 2000.0)
		})
	})
}

func TestPlaylistsShowReorderedVideoAtALowFrameRate(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-12", func(t *testing.T) {
		running := startIngestCluster(t)
		channel, clip := createChannel(t, running, "ch0", "east"), encodeClip(t, "4", "-preset", "veryfast", "-g", "8", "-x264-params", "bframes=2:b-adapt=0")
		stopObserving := observeTracks(t, running.InSite("west-1")[0].HTTPURL, channel.ID, "v0")
		publishClip(t, clip, channel.RTMPURLs[0])
		require.Greater(t, stopObserving()["v0"].countFrames(), 3*clipSeconds)
	})
}
