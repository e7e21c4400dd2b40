package e2e

import (
	"flag"
	"fmt"
	"io"
	"log"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

var watchQuery = flag.String("watch-query", "", "query of the watch page in the player tests, such as protocol=push-single")

// frameDuration is that of the synthetic host, in ms.
const frameDuration = 1000.0 / 30

// startSingleSite starts a cluster whose only edge site is west-1, so that a player
// cannot leave its last mile, and creates the channel "show" in region east.
func startSingleSite(t *testing.T) (*launcher.Cluster, launcher.Channel) {
	t.Helper()
	requireProgram(t, "chromium")
	layout := newSmallTopology()
	layout.Sites = layout.Sites[1:]
	running := startCluster(t, launcher.Options{Topology: layout})
	return running, createChannel(t, running, "show", "east")
}

// openWatchPage plays the channel "show" for one second.
func (b *browser) openWatchPage(edgeURL, query string) pageRecording {
	b.t.Helper()
	opened := time.Now()
	b.run(chromedp.Navigate(edgeURL + "/watch/show?" + query))
	return b.waitForVideo(opened, 30)
}

// observe returns what the page plays in the next duration.
func (b *browser) observe(duration time.Duration) pageRecording {
	b.t.Helper()
	since := time.Now()
	time.Sleep(duration)
	return b.readRecording(since)
}

// measureMisalignment returns how far the pictures in frames are from the audio, in ms. The
// capture time in reference, an earlier frame, shows whether the timeline itself has moved.
func measureMisalignment(reference shownFrame, frames []shownFrame) float64 {
	var offsets []float64
	for _, frame := range frames {
		audioCaptured := frame.AudioTime + reference.Captured - reference.MediaTime
		offsets = append(offsets, math.Abs(audioCaptured-frame.Captured))
	}
	return findPercentile(offsets, 50)
}

func TestPlayerOnHealthyLastMile(t *testing.T) {
	running, channel := startSingleSite(t)
	startHost(t, running, channel, nil)
	edgeURL, tab := setLastMile(t, running, "west-1", healthyLastMile), startBrowser(t)
	tab.openWatchPage(edgeURL, *watchQuery)

	var firstFrameTimes, motionTimes []float64
	for range chooseLength(1, 40) {
		recording := tab.openWatchPage(edgeURL, *watchQuery)
		firstFrameTimes = append(firstFrameTimes, recording.Frames[0].Shown-recording.Joined)
		moving := slices.IndexFunc(recording.Frames, func(frame shownFrame) bool { return !frame.Paused })
		motionTimes = append(motionTimes, recording.Frames[moving].Shown-recording.Joined)
	}
	checkTarget(t, "p95 time to first frame", findPercentile(firstFrameTimes, 95), 500)
	t.Logf("time to first moving frame: p50 %.0f ms, p95 %.0f ms", findPercentile(motionTimes, 50), findPercentile(motionTimes, 95))

	recording := tab.observe(chooseLength(4*time.Second, 10*time.Minute))
	freeze, _ := recording.findLongestFreeze()
	t.Logf("%d frames, p50 delay %.0f ms, longest freeze %.0f ms, states %v", len(recording.Frames), findPercentile(recording.listDelays(), 50), freeze, recording.States)
	checkTarget(t, "p99 delay", findPercentile(recording.listDelays(), 99), 1000)
	checkTarget(t, "longest audio gap", recording.findLongestSilence(), 0)
	assert.NotEmpty(t, recording.Frames)
	assert.Less(t, findPercentile(recording.listDelays(), 50), 2000.0)
	checkCaptureOrder(t, recording.Frames)
}

func TestPlayerJoinsOnSlowLink(t *testing.T) {
	running, channel := startSingleSite(t)
	startHost(t, running, channel, nil)
	tab := startBrowser(t)
	tab.openWatchPage(setLastMile(t, running, "west-1", healthyLastMile), *watchQuery)
	var motionTimes []float64
	for run := range chooseLength(1, 20) {
		lastMile := healthyLastMile
		lastMile.Mbps = 0.8 + 0.08*float64(run)
		recording := tab.openWatchPage(setLastMile(t, running, "west-1", lastMile), *watchQuery)
		moving := slices.IndexFunc(recording.Frames, func(frame shownFrame) bool { return !frame.Paused })
		motionTimes = append(motionTimes, recording.Frames[moving].Shown-recording.Joined)
		t.Logf("%.2f Mbit/s: first moving frame after %.0f ms; %v", lastMile.Mbps, motionTimes[run], recording.States)
	}
	checkTarget(t, "p95 time to first moving frame", findPercentile(motionTimes, 95), 2000)
}

func TestPlayerKeepsAudioOnSlowLink(t *testing.T) {
	running, channel := startSingleSite(t)
	startHost(t, running, channel, nil)
	edgeURL, tab, links := setLastMile(t, running, "west-1", healthyLastMile), startBrowser(t), emulator.Client{URL: running.EmulatorURL}
	slowLastMile := healthyLastMile
	slowLastMile.Mbps = 0.15
	for _, link := range []struct {
		name              string
		throttle, recover func()
	}{
		{"last mile", func() { setLastMile(t, running, "west-1", slowLastMile) }, func() { setLastMile(t, running, "west-1", healthyLastMile) }},
		{"backhaul", func() {
			require.NoError(t, links.SetFault(t.Context(), emulator.Fault{ID: "cap", Target: "site/west-1", Conditions: emulator.Conditions{Mbps: 0.15}}))
		}, func() { require.NoError(t, links.RemoveFault(t.Context(), "cap")) }},
	} {
		t.Run(link.name, func(t *testing.T) {
			var gaps, returnTimes, misalignments []float64
			for run := range chooseLength(1, 20) {
				reference := tab.openWatchPage(edgeURL, *watchQuery).Frames[0]
				// Each run starts and ends the fault at another phase of the keyframe interval.
				phase := time.Duration(run) * 53 * time.Millisecond
				time.Sleep(chooseLength(0, 4*time.Second) + phase)
				throttled := time.Now()
				link.throttle()
				tab.waitForText("#rung", "Audio only")
				time.Sleep(chooseLength(time.Second, 8*time.Second) + phase)
				link.recover()
				recovered := time.Now()
				resumed := tab.waitForVideo(recovered, 30).Frames
				recording := tab.readRecording(throttled)
				gaps = append(gaps, recording.findLongestSilence())
				returnTimes = append(returnTimes, resumed[0].Shown-toMilliseconds(recovered))
				misalignments = append(misalignments, measureMisalignment(reference, resumed[:10]))
				t.Logf("run %d: audio gap %.0f ms, video back after %.0f ms, %.0f ms from the audio; %v", run, gaps[run], returnTimes[run], misalignments[run], recording.States)
			}
			checkTarget(t, "longest audio gap", slices.Max(gaps), 300)
			checkTarget(t, "slowest return of video", slices.Max(returnTimes), 3000)
			checkTarget(t, "largest misalignment", slices.Max(misalignments), frameDuration)
			assert.Less(t, slices.Max(gaps), 2000.0)
		})
	}
}

func TestPlayerHoldsThroughOutage(t *testing.T) {
	running, channel := startSingleSite(t)
	startHost(t, running, channel, nil)
	edgeURL, tab := setLastMile(t, running, "west-1", healthyLastMile), startBrowser(t)
	var recoveryTimes []float64
	for run := range chooseLength(1, 20) {
		tab.openWatchPage(edgeURL, *watchQuery)
		setLastMile(t, running, "west-1", emulator.Conditions{Partition: true})
		outageEnd := time.Now().Add(4*time.Second + time.Duration(run)*53*time.Millisecond)
		tab.waitForText("#state-badge", "Hold")
		time.Sleep(time.Until(outageEnd))
		setLastMile(t, running, "west-1", healthyLastMile)
		recovered := time.Now()
		recording := tab.waitForVideo(recovered, 120)
		waitUntil(t, 30*time.Second, func() error {
			recording = tab.readRecording(recovered)
			if delays := recording.listDelays(); delays[len(delays)-1] >= 1500 {
				return fmt.Errorf("the delay is still %.0f ms", delays[len(delays)-1])
			}
			return nil
		})
		// The player has recovered at the frame after which none is late.
		settled := 0
		for index, delay := range recording.listDelays() {
			if delay >= 1500 {
				settled = index + 1
			}
		}
		recoveryTimes = append(recoveryTimes, recording.Frames[settled].Shown-toMilliseconds(recovered))
		t.Logf("run %d: video under 1.5 s after %.0f ms; %v", run, recoveryTimes[run], recording.States)
	}
	checkTarget(t, "slowest recovery", slices.Max(recoveryTimes), 3000)
}

func TestPlayerFallsBackToHLS(t *testing.T) {
	running, channel := startSingleSite(t)
	startHost(t, running, channel, nil)
	edgeURL, err := url.Parse(running.InSite("west-1")[0].HTTPURL)
	require.NoError(t, err)
	forward := httputil.NewSingleHostReverseProxy(edgeURL)
	forward.ErrorLog = log.New(io.Discard, "", 0)
	// A proxy that buffers whole responses never delivers a push stream.
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/push") {
			<-request.Context().Done()
		} else {
			forward.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(proxy.Close)
	tab := startBrowser(t)
	tab.openWatchPage(proxy.URL, "")
	tab.waitForText("#edge-label", "hls")
}

func TestPlayerFailsOverAndSwitchesChannels(t *testing.T) {
	requireProgram(t, "chromium")
	running := startCluster(t, launcher.Options{})
	startHost(t, running, createChannel(t, running, "show", "east"), nil)
	startHost(t, running, createChannel(t, running, "other", "east"), nil)
	first, second, tab := running.InSite("west-1")[0], running.InSite("east-1")[0], startBrowser(t)
	for _, protocol := range []string{"push", "hls"} {
		tab.openWatchPage(first.HTTPURL, "protocol="+protocol)
		postEvent := func(amount int) {
			event := map[string]any{"id": fmt.Sprint(protocol, amount), "type": "bid", "data": map[string]int{protocol: amount}}
			require.NoError(t, running.CallAPI(t.Context(), http.MethodPost, "/v1/channels/show/events", event, nil))
		}
		postEvent(1)
		paused := time.Now()
		require.NoError(t, running.Pause(t.Context(), first.Name))
		postEvent(2)
		tab.waitForText("#edge", second.HTTPURL[len("http://"):])
		tab.waitForVideo(time.Now(), 30)
		checkTarget(t, protocol+": audio gap at a silent edge failure", tab.readRecording(paused).findLongestSilence(), 1000)
		tab.waitForText("#events", protocol+": 2")
		events := evaluate[[]string](tab, `[...document.querySelectorAll("#events li")].map((item) => item.lastChild.textContent)`)
		assert.Equal(t, []string{protocol + ": 2", protocol + ": 1"}, slices.DeleteFunc(events, func(text string) bool { return text[0] != protocol[0] }))
		require.NoError(t, running.Resume(t.Context(), first.Name))
	}

	tab.run(chromedp.SendKeys("#channel-input", "other\r"))
	tab.waitForText("#channel-name", "other")
	tab.waitForVideo(time.Now(), 30)
	tab.run(chromedp.SendKeys("#channel-input", "missing\r"))
	tab.waitForText("#notice-detail", "unknown channel missing")
}
