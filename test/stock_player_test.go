package e2e

import (
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// waitForShow waits until the edge of site plays the channel "show", since stock players do not retry a 404.
func waitForShow(t *testing.T, running *launcher.Cluster, site string) {
	t.Helper()
	waitUntil(t, 30*time.Second, func() error {
		return exec.CommandContext(t.Context(), getBinary(t), "watch", "show", "--duration", "2s", "--edge", running.InSite(site)[0].HTTPURL).Run()
	})
}

func TestFFmpegPatternPlaysInBrowsers(t *testing.T) {
	ffmpeg := requireProgram(t, "ffmpeg")
	running, channel := startSingleSite(t)
	publish := exec.CommandContext(t.Context(), ffmpeg, "-nostdin", "-loglevel", "error", "-re",
		"-f", "lavfi", "-i", "testsrc2=size=320x180:rate=30", "-f", "lavfi", "-i", "sine=sample_rate=44100",
		"-c:v", "libx264", "-preset", "veryfast", "-g", "30", "-rc-lookahead", "0", "-threads", "1", "-pix_fmt", "yuv420p", "-c:a", "aac", "-f", "flv", channel.RTMPURLs[0])
	require.NoError(t, publish.Start())
	t.Cleanup(func() { _ = publish.Wait() })
	waitForShow(t, running, "west-1")

	edgeURL, tab := setLastMile(t, running, "west-1", healthyLastMile), startBrowser(t)
	for _, player := range []string{"hls.js-default", "livedge"} {
		tab.openWatchPage(edgeURL, "player="+player)
		recording := tab.waitForVideo(time.Now(), 90)
		assert.Zero(t, evaluate[int](tab, `document.querySelector("video").getVideoPlaybackQuality().corruptedVideoFrames`), player)
		assert.Less(t, recording.findLongestSilence(), 2000.0, "%s plays audio", player)
	}
}

func TestControlledHLSJSHoldsItsDelay(t *testing.T) {
	running, channel := startSingleSite(t)
	startHost(t, running, channel, nil)
	waitForShow(t, running, "west-1")
	edgeURL, tab := setLastMile(t, running, "west-1", healthyLastMile), startBrowser(t)
	tab.openWatchPage(edgeURL, "player=hls.js")
	time.Sleep(chooseLength(0, 5*time.Second))
	recording := tab.observe(chooseLength(3*time.Second, 10*time.Minute))
	t.Logf("p50 delay %.0f ms, longest audio gap %.0f ms; %v", findPercentile(recording.listDelays(), 50), recording.findLongestSilence(), recording.States)
	checkTarget(t, "p99 delay", findPercentile(recording.listDelays(), 99), 1500)
	if !*measure {
		return // Whether hls.js reaches the slate before it stalls depends on its timing.
	}

	slowLastMile, throttled := healthyLastMile, time.Now()
	slowLastMile.Mbps = 0.2
	setLastMile(t, running, "west-1", slowLastMile)
	tab.waitForText("#rung", "Audio only")
	time.Sleep(8 * time.Second)
	setLastMile(t, running, "west-1", healthyLastMile)
	recovered := time.Now()
	resumed := tab.waitForVideo(recovered, 30).Frames[0]
	t.Logf("at 200 kbit/s: audio gap %.0f ms, video back after %.0f ms", tab.readRecording(throttled).findLongestSilence(), resumed.Shown-toMilliseconds(recovered))
}

func TestDefaultHLSJSSurvivesVideoLoss(t *testing.T) {
	running, channel := startSingleSite(t)
	var isVideoLost atomic.Bool
	startHost(t, running, channel, func(options *host.Options) {
		options.IsSuspended = func(track media.Track) bool { return track.IsVideo() && isVideoLost.Load() }
	})
	waitForShow(t, running, "west-1")
	edgeURL, tab := setLastMile(t, running, "west-1", healthyLastMile), startBrowser(t)
	tab.openWatchPage(edgeURL, "player=hls.js-default")

	lost := time.Now()
	isVideoLost.Store(true)
	time.Sleep(chooseLength(4*time.Second, 10*time.Second))
	isVideoLost.Store(false)
	restored := time.Now()

	resumed := tab.waitForVideo(restored, 30).Frames[0]
	gap := tab.readRecording(lost).findLongestSilence()
	t.Logf("hls.js: audio gap %.0f ms, video back after %.0f ms", gap, resumed.Shown-toMilliseconds(restored))
	assert.Less(t, gap, 2000.0, "audio plays on while video is lost")
}

func TestHLSJSFailsOverByContentSteering(t *testing.T) {
	requireProgram(t, "chromium")
	running := startCluster(t, launcher.Options{})
	startHost(t, running, createChannel(t, running, "show", "east"), nil)
	waitForShow(t, running, "west-1")
	edge, tab := running.InSite("west-1")[0], startBrowser(t)
	tab.openWatchPage(edge.HTTPURL, "player=hls.js")
	killed := time.Now()
	require.NoError(t, running.Kill(t.Context(), edge.Name))
	tab.waitForVideo(killed.Add(3*time.Second), 30)
	t.Logf("audio gap: %.0f ms", tab.readRecording(killed).findLongestSilence())
}
