package e2e

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// ownAudioOutput is the URL fragment with which testdata/recorder.js does not listen to a page's audio.
// An element that plays into Web Audio needs 45 ms less buffer, so only its own output shows real underruns.
const ownAudioOutput = "#own-audio-output"

func setRelease(t *testing.T, running *launcher.Cluster, release string) {
	t.Helper()
	newAPIClient(t, running).call(200, "PATCH /v1/channels/show", fmt.Sprintf(`{"release":%q}`, release))
}

// startGoViewer plays the channel "show" until the test ends. The result returns the delays of its video since then, in ms.
func startGoViewer(t *testing.T, edgeURL string) (listDelays func(since time.Time) []float64) {
	var mutex sync.Mutex // guards spans
	var spans []client.ViewerPlayed
	viewer, err := client.NewViewer(client.ViewerOptions{EdgeURLs: []string{edgeURL}, Channel: "show", Trace: client.ViewerTrace{
		OnPlayed: func(span client.ViewerPlayed) {
			mutex.Lock()
			defer mutex.Unlock()
			spans = append(spans, span)
		},
	}})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { _ = viewer.Run(ctx) })
	t.Cleanup(func() { cancel(); group.Wait() })
	return func(since time.Time) (delays []float64) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, span := range spans {
			if span.Track != client.TrackAudio && span.Start.After(since) {
				delays = append(delays, span.Delay.Seconds()*1000)
			}
		}
		return delays
	}
}

// countAppendsScript makes appendCount the number of appends to all SourceBuffers.
const countAppendsScript = `globalThis.appendCount = 0;
	SourceBuffer.prototype.appendBuffer = new Proxy(SourceBuffer.prototype.appendBuffer, { apply: (...call) => (appendCount++, Reflect.apply(...call)) });
	true`

func TestPlayerStreamsFramesNearlyAsEarlyAsTheGoViewer(t *testing.T) {
	for _, release := range chooseLength([]string{"immediate"}, []string{"immediate", "saved"}) {
		for _, source := range []synthetic.Options{{FrameRate: 15, AudioBitrate: 64_000}, {FrameRate: 30, AudioBitrate: 64_000}, {FrameRate: 60, AudioBitrate: 64_000}, {FrameRate: 30}} {
			t.Run(fmt.Sprintf("%s at %.0f fps with %d kbps of audio", release, source.FrameRate, source.AudioBitrate/1000), func(t *testing.T) {
				running, channel := startSingleSite(t)
				setRelease(t, running, release)
				startHost(t, running, channel, func(options *host.Options) {
					source.VideoBitrates = chooseLength([]int{500_000}, options.Source.VideoBitrates)
					options.Source = source
				})
				edgeURL, tab := setLastMile(t, running, "west-1", healthyLastMile), startBrowser(t)
				waitForShow(t, running, "west-1")
				listGoDelays := startGoViewer(t, openLastMile(t, running, "go-viewer", "west-1", healthyLastMile))
				tab.openWatchPage(edgeURL, *watchQuery+ownAudioOutput)
				time.Sleep(chooseLength(0, 10*time.Second))

				evaluate[bool](tab, countAppendsScript)
				since, duration := time.Now(), chooseLength(3*time.Second, 30*time.Second)
				recording := tab.observe(duration)
				delays, goDelays := recording.listDelays(), listGoDelays(since)
				freeze, _ := recording.findLongestFreeze()
				t.Logf("picture p50 %.0f ms, p99 %.0f ms; Go viewer p50 %.0f ms, p99 %.0f ms; %d frames, longest freeze %.0f ms, %d rate changes, states %v",
					findPercentile(delays, 50), findPercentile(delays, 99), findPercentile(goDelays, 50), findPercentile(goDelays, 99),
					len(delays), freeze, recording.RateChangeCount, recording.States)
				checkTarget(t, "p50 delay above the Go viewer's", findPercentile(delays, 50)-findPercentile(goDelays, 50), 100)
				checkTarget(t, "underruns", float64(recording.UnderrunCount), 0)
				// Whole parts of audio and video would be 10 appends a second.
				assert.Greater(t, evaluate[float64](tab, "appendCount")/time.Since(since).Seconds(), 15.0)
				assert.Greater(t, len(delays), 15)
				checkCaptureOrder(t, recording.Frames)
			})
		}
	}
}

// A frame that is later than twice its predecessor's predicted duration would make Chromium discard the rest of the GOP.
func TestPlayerShowsEveryFrameOfAnIrregularSource(t *testing.T) {
	running, channel := startSingleSite(t)
	startClipShow(t, running, channel, encodeClip(t, "30", "-t", "60", "-s", "320x180", "-g", "120", "-preset", "veryfast",
		"-vf", `select=lt(mod(n\,15)\,12)`, "-fps_mode", "passthrough"))
	tab := openLibraryPage(t, running, "push")
	tab.waitForVideo(time.Now(), 30)
	recording := tab.observe(6 * time.Second)
	require.NotEmpty(t, recording.Frames)
	first, last := recording.Frames[0], recording.Frames[len(recording.Frames)-1]
	assert.Greater(t, last.MediaTime-first.MediaTime, 4000.0)
	checkTarget(t, "slates", float64(recording.SlateCount), 0)
	assert.InEpsilon(t, 24, float64(last.DecodedCount-first.DecodedCount)*1000/(last.MediaTime-first.MediaTime), 0.15, "frames a second")
}

func TestPlayerStartsAPreloadedChannelSooner(t *testing.T) {
	running, _ := startSingleSite(t)
	channels := []string{"first", "second"}
	for _, id := range channels {
		startHost(t, running, createChannel(t, running, id, "east"), func(options *host.Options) { options.Source.KeyframeInterval = 2 * time.Second })
	}
	lastMile := healthyLastMile
	lastMile.Delay, lastMile.Mbps = 2*lastMile.Delay, 8
	page := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(response, `<!doctype html><body><video id="video" style="width: 300px"></video><script type="module">
			import { Player } from "%s/player/player.js";
			globalThis.player = new Player(video, { edgeUrls: [%[1]q] });
			player.load("second");
			</script>`, setLastMile(t, running, "west-1", lastMile))
	}))
	t.Cleanup(page.Close)
	tab := startBrowser(t)
	tab.run(chromedp.Navigate(page.URL + ownAudioOutput))
	tab.waitForVideo(time.Now(), 30)

	// Each run has another phase of the keyframe interval.
	motionTimes := map[bool][]float64{}
	for run := range chooseLength(4, 40) {
		channel, isPreloaded := channels[run%2], (run+run/2)%2 == 1
		if isPreloaded {
			evaluate[bool](tab, fmt.Sprintf("player.preload(%q), true", channel))
		}
		time.Sleep(2*time.Second + time.Duration(run)*53*time.Millisecond)
		requestCount := len(tab.listRequests("/" + channel + "/session"))
		loaded := evaluate[float64](tab, fmt.Sprintf("player.load(%q), Date.now()", channel))
		tab.waitForVideo(time.Now(), 30)
		frames := tab.readRecording(time.UnixMilli(int64(loaded))).Frames
		// The picture moves at the second frame of the new MediaSource that is shown while it plays.
		moving := slices.IndexFunc(frames, func(frame shownFrame) bool { return !frame.Paused && frame.Opened >= loaded }) + 1
		motionTimes[isPreloaded] = append(motionTimes[isPreloaded], frames[moving].Shown-loaded)
		assert.Equal(t, isPreloaded, len(tab.listRequests("/"+channel+"/session")) == requestCount, "load needs no session request")
	}
	for isPreloaded, times := range motionTimes {
		t.Logf("preloaded %t: the picture moves after %.0f ms at p50 and %.0f ms at p95", isPreloaded, findPercentile(times, 50), findPercentile(times, 95))
	}
	evaluate[bool](tab, `player.preload("first"), setTimeout(() => player.load("first"), 2000), true`)
	time.Sleep(2500 * time.Millisecond)
	stepUpStart := time.Now()
	waitUntil(t, 30*time.Second, func() error {
		if rung := evaluate[string](tab, "player.status.rung"); rung != "v0" {
			return fmt.Errorf("the rung after a preload is %s, expected v0", rung)
		}
		return nil
	})
	t.Logf("the top rendition plays %.1f s after load", 0.5+time.Since(stepUpStart).Seconds())
	checkTarget(t, "p95 time to a moving picture after a preload", findPercentile(motionTimes[true], 95), 250)
}
