package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
)

// watchBFrames plays a show with x264's pyramid of three B-frames on the watch page, and returns 8 s from after the join.
func watchBFrames(t *testing.T, frameRate int, query string) pageRecording {
	t.Helper()
	running, channel := startSingleSite(t)
	startClipShow(t, running, channel, encodeClip(t, fmt.Sprint(frameRate),
		"-t", "60", "-s", "320x180", "-preset", "veryfast", "-x264-params", "b-adapt=0:keyint=8:min-keyint=8", "-max_interleave_delta", "0"))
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
				recording := watchBFrames(t, frameRate, "player="+player)
				t.Logf("longest silence %.0f ms", recording.findLongestSilence())
				assert.Positive(t, recording.SlateCount)
				assert.Less(t, recording.findLongestSilence(), 2000.0)
			})
		}
	}
}
