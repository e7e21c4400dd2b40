package e2e

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// workletScript makes the page read its microphone with a worklet. stallContext stops that worklet's context for some ms.
const workletScript = `delete globalThis.MediaStreamTrackProcessor;
	AudioContext.prototype.createMediaStreamSource = ((create) => function (stream) {
		globalThis.stallContext = (duration) => {
			this.onstatechange = null;
			this.suspend().then(() => setTimeout(() => this.resume(), duration));
			return true;
		};
		return create.call(this, stream);
	})(AudioContext.prototype.createMediaStreamSource);`

// The microphone's samples wait in a buffer without timestamps while the context does not render.
func TestSellerWithoutATrackProcessorStaysAlignedAfterStallsOfItsAudioContext(t *testing.T) {
	if !*measure {
		t.Skip("it needs -measure, because a busy machine moves the sound by more than the bug")
	}
	requireProgram(t, "chromium")
	running := startIngestCluster(t)
	channel := createSellerChannel(t, running, map[string]any{})
	host, viewer, edgeURL := startSeller(t, sellerDevicesScript+workletScript), startBrowser(t), running.InSite("west-1")[0].HTTPURL
	host.open(channel.PublishURL)
	host.goLive()
	waitForPlaylist(t, edgeURL+"/live/show/index.m3u8")
	viewer.openWatchPage(edgeURL, "")
	measureSoundDelay := func() float64 {
		time.Sleep(3 * time.Second)
		delays := viewer.observe(10 * time.Second).listSoundDelays()
		t.Logf("sound follows the picture by %v ms", delays)
		require.NotEmpty(t, delays)
		return findPercentile(delays, 50)
	}
	initialDelay := measureSoundDelay()
	for range 3 {
		evaluate[bool](host.browser, "stallContext(100)")
		time.Sleep(time.Second)
	}
	checkTarget(t, "change of the alignment", math.Abs(measureSoundDelay()-initialDelay), 1000.0/30)
}
