package e2e

import (
	"flag"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

var renditionCount = flag.Int("renditions", 1, "number of renditions in TestStockPlayersShowTheHost, from 1 to 3")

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

	slowLastMile, throttled := healthyLastMile, time.Now()
	slowLastMile.Mbps = 0.2
	setLastMile(t, running, "west-1", slowLastMile)
	tab.waitForText("#rung", "Audio only")
	time.Sleep(chooseLength(2*time.Second, 8*time.Second))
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

func TestStockPlayersShowTheHost(t *testing.T) {
	pageURL, running := serveStockPlayers(t), startCluster(t, launcher.Options{})
	// This channel's numbers start at the second generation's.
	createChannel(t, running, "keyframes-2s", "east")
	require.NoError(t, running.CallAPI(t.Context(), http.MethodDelete, "/v1/channels/keyframes-2s", nil, nil))
	for _, interval := range chooseLength([]time.Duration{time.Second, 2 * time.Second}, []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 8333 * time.Millisecond}) {
		// The barcode cannot be read in a derived rendition, which one player's pause would start for all.
		channel := createTranscodedChannel(t, running, "keyframes-"+strings.ReplaceAll(interval.String(), ".", "_"), cluster.TranscodeOff)
		startHost(t, running, channel, func(options *host.Options) {
			options.Source.VideoBitrates, options.Source.KeyframeInterval = []int{1_200_000, 800_000, 400_000}[:*renditionCount], interval
		})
		playlistURL := running.InSite("west-1")[0].HTTPURL + "/live/" + channel.ID + "/index.m3u8"
		for _, name := range []string{playerHLSJS, playerShaka, playerVideoJS, playerNative, "gohlslib"} {
			t.Run(channel.ID+"/"+name, func(t *testing.T) {
				runInBrowserSlot(t)
				assert.NotContains(t, waitForBody(t, playlistURL), "slate")
				var readPlayback func() playback
				if name == "gohlslib" {
					readPlayback = startGoHLSLib(t, playlistURL)
				} else {
					tab, opened := startBrowser(t), time.Now()
					tab.openStockPlayer(pageURL, name, playlistURL)
					readPlayback = func() playback { return tab.readPlayback(opened) }
				}
				result := waitForSpan(t, chooseLength(12*time.Second, time.Minute), readPlayback)
				t.Logf("%.1f%% of the frames, delay %s", 100*result.computeFrameShare(), result.delay.Round(10*time.Millisecond))
				assert.Zero(t, result.slateCount)
				// With a longer interval a player need only go on.
				if interval <= 2*time.Second {
					assert.Empty(t, result.pageErrors)
					assert.GreaterOrEqual(t, result.computeFrameShare(), 0.95)
				}
			})
		}
	}
}

func TestStockPlayersFailOverByContentSteering(t *testing.T) {
	pageURL, running := serveStockPlayers(t), startCluster(t, launcher.Options{})
	startHost(t, running, createChannel(t, running, "show", "east"), useLowBitrates)
	// Shaka and video.js change only the host name, so the edges get names and one port, as on separate machines.
	first, second := running.InSite("west-1")[0], running.InSite("east-1")[0]
	resolverRules := chromedp.Flag("host-resolver-rules", fmt.Sprintf("MAP first.test:80 %s, MAP second.test:80 %s",
		strings.TrimPrefix(first.HTTPURL, "http://"), strings.TrimPrefix(second.HTTPURL, "http://")))
	renamed := second.Node
	renamed.HTTPURL = "http://second.test:80"
	require.NoError(t, running.CallAPI(t.Context(), http.MethodPut, "/v1/nodes/"+second.Name, renamed, nil))
	waitUntil(t, 30*time.Second, func() error {
		if manifest := waitForBody(t, first.HTTPURL+"/live/show/steering.json"); !strings.Contains(manifest, "second.test") {
			return fmt.Errorf("the steering manifest is %s", manifest)
		}
		return nil
	})
	waitForBody(t, first.HTTPURL+"/live/show/index.m3u8")

	tabs := map[string]*browser{}
	for _, name := range []string{playerHLSJS, playerShaka, playerVideoJS} {
		tabs[name] = startBrowser(t, resolverRules)
		tabs[name].openStockPlayer(pageURL, name, "http://first.test/live/show/index.m3u8")
	}
	for _, tab := range tabs {
		tab.waitForVideo(time.Now(), 30)
		assert.Empty(t, tab.listRequests("://second.test"), "a healthy edge keeps its players")
	}
	killed := time.Now()
	require.NoError(t, running.Kill(t.Context(), first.Name))
	for name, tab := range tabs {
		t.Run(name, func(t *testing.T) {
			tab.t = t
			// No player has that much in its buffer.
			frames := tab.waitForVideo(killed.Add(5*time.Second), 30).Frames
			assert.Greater(t, frames[len(frames)-1].Captured, toMilliseconds(killed))
			t.Logf("audio gap: %.0f ms", tab.readRecording(killed).findLongestSilence())
		})
	}
}
