package e2e

import (
	"context"
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

var measure = flag.Bool("measure", false, "run the player tests at full length, and hold them to their timing targets")

//go:embed testdata/recorder.js
var recorderScript string

// chooseLength returns full with -measure, and otherwise short.
func chooseLength[T any](short, full T) T {
	if *measure {
		return full
	}
	return short
}

// checkTarget logs a figure in ms. With -measure it must be at most target.
func checkTarget(t *testing.T, name string, value, target float64) {
	t.Helper()
	t.Logf("%s: %.0f ms (target %.0f)", name, value, target)
	if *measure {
		assert.LessOrEqual(t, value, target, name)
	}
}

func findPercentile(values []float64, percentile float64) float64 {
	if len(values) == 0 {
		return math.Inf(1)
	}
	return slices.Sorted(slices.Values(values))[int(math.Ceil(percentile/100*float64(len(values))))-1]
}

// healthyLastMile has a round trip of 40 ms.
var healthyLastMile = emulator.Conditions{Delay: emulator.Duration(20 * time.Millisecond), Mbps: 20}

// setLastMile opens or changes the link from a browser to the first node of site, and returns its base URL.
func setLastMile(t *testing.T, running *launcher.Cluster, site string, conditions emulator.Conditions) string {
	t.Helper()
	return openLastMile(t, running, site, site, conditions)
}

// openLastMile is setLastMile for the link called id.
func openLastMile(t *testing.T, running *launcher.Cluster, id, site string, conditions emulator.Conditions) string {
	t.Helper()
	forward, err := emulator.Client{URL: running.EmulatorURL}.SetForward(t.Context(), emulator.Forward{
		ID: id, Destination: strings.TrimPrefix(running.InSite(site)[0].HTTPURL, "http://"), Profile: emulator.Profile{Conditions: conditions},
	})
	require.NoError(t, err)
	return "http://" + forward.Address
}

// browserSlots limits the parallel tests that play media in a browser to one for every 4 cores.
var browserSlots = make(chan struct{}, max(runtime.NumCPU()/4, 1))

// runInBrowserSlot is t.Parallel for a test that plays media in a browser.
func runInBrowserSlot(t *testing.T) {
	t.Parallel()
	browserSlots <- struct{}{}
	t.Cleanup(func() { <-browserSlots })
}

// browser is one tab of headless Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context
}

// onlineScript corrects navigator.onLine, which is false on a machine with only a
// loopback interface. hls.js then never retries a failed request.
const onlineScript = `Object.defineProperty(navigator, "onLine", {value: true});`

// startBrowser starts Chromium, which stops when the test ends. Its pages run testdata/recorder.js.
func startBrowser(t *testing.T, extraOptions ...chromedp.ExecAllocatorOption) *browser {
	t.Helper()
	return startBrowserWithScript(t, onlineScript+recorderScript, extraOptions...)
}

// startBrowserWithScript starts Chromium, whose pages first run script.
func startBrowserWithScript(t *testing.T, script string, extraOptions ...chromedp.ExecAllocatorOption) *browser {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(requireProgram(t, "chromium")), chromedp.DisableGPU, chromedp.WindowSize(1280, 800),
		chromedp.Flag("autoplay-policy", "no-user-gesture-required"), chromedp.Flag("mute-audio", false),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	// Without /dev/shm, Chromium shares its pictures through files on the disk.
	options = append(options, chromedp.Flag("disable-dev-shm-usage", false))
	if *screenshotDirectory == "" {
		// A quarter of the pixels halves the CPU time of software compositing.
		options = append(options, chromedp.Flag("force-device-scale-factor", "0.5"))
	}
	allocator, stopAllocator := chromedp.NewExecAllocator(context.Background(), append(options, extraOptions...)...)
	t.Cleanup(stopAllocator)
	ctx, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(closeTab)
	_, err := chromedp.Call(ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: script})
	require.NoError(t, err)
	return &browser{t, ctx}
}

func (b *browser) run(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, actions...))
}

// evaluate returns the value of a JavaScript expression in the page of tab.
func evaluate[T any](tab *browser, expression string) T {
	tab.t.Helper()
	value, err := chromedp.Run(tab.ctx, chromedp.Evaluate[T](expression))
	require.NoError(tab.t, err)
	return value
}

// shownFrame is a displayed picture from the host. Times are in ms.
type shownFrame struct {
	// Shown and Captured are wall times. Captured is read from the picture.
	Shown    float64 `json:"shown"`
	Captured float64 `json:"captured"`
	// MediaTime is the frame's timestamp, and AudioTime the audio clock when it was shown.
	MediaTime float64 `json:"mediaTime"`
	AudioTime float64 `json:"audioTime"`
	Paused    bool    `json:"paused"`
	// Opened is the wall time at which the element got its source.
	Opened float64 `json:"opened"`
	// DecodedCount is the number of pictures decoded so far, with those that a busy display omits.
	DecodedCount int `json:"decodedCount"`
}

// pageRecording is the result of readRecording in testdata/recorder.js.
type pageRecording struct {
	Frames []shownFrame `json:"frames"`
	// SlateCount is the number of displayed pictures of the slate's size.
	SlateCount int `json:"slateCount"`
	Silences   []struct {
		Duration float64 `json:"duration"`
	} `json:"silences"`
	// UnderrunCount is the number of times that the element ran out of media.
	UnderrunCount   int `json:"underrunCount"`
	RateChangeCount int `json:"rateChangeCount"`
	// Marks are the wall times at which the marks of synthetic.Options.AudioMarkInterval were heard.
	Marks []float64 `json:"marks"`
	// States has each change of the page's state and rung, with its time in ms.
	States []string `json:"states"`
	Errors []string `json:"errors"`
	// Joined is the time of the page's first request for the channel.
	Joined float64 `json:"joined"`
}

func toMilliseconds(moment time.Time) float64 { return float64(moment.UnixMicro()) / 1000 }

// readRecording returns what the page has played since then. A page error fails the test.
func (b *browser) readRecording(since time.Time) pageRecording {
	b.t.Helper()
	recording := b.readRecordingWithErrors(since)
	require.Empty(b.t, recording.Errors)
	return recording
}

func (b *browser) readRecordingWithErrors(since time.Time) pageRecording {
	b.t.Helper()
	return evaluate[pageRecording](b, fmt.Sprintf("readRecording(%d)", since.UnixMilli()))
}

// waitForVideo waits until frameCount pictures from the host have been shown since then.
func (b *browser) waitForVideo(since time.Time, frameCount int) (recording pageRecording) {
	b.t.Helper()
	waitUntil(b.t, 30*time.Second, func() error {
		if recording = b.readRecording(since); len(recording.Frames) < frameCount {
			return fmt.Errorf("%d frames shown, expected %d; states: %v", len(recording.Frames), frameCount, recording.States)
		}
		return nil
	})
	return recording
}

// waitForText waits until the element that selector names contains expected.
func (b *browser) waitForText(selector, expected string) {
	b.t.Helper()
	waitUntil(b.t, 30*time.Second, func() error {
		if text := evaluate[string](b, fmt.Sprintf("document.querySelector(%q)?.textContent ?? ''", selector)); !strings.Contains(text, expected) {
			return errors.New(selector + " shows " + text + ", expected " + expected)
		}
		return nil
	})
}

// checkCaptureOrder requires that no picture in frames was captured before its predecessor.
func checkCaptureOrder(t *testing.T, frames []shownFrame) {
	t.Helper()
	for index := 1; index < len(frames); index++ {
		if frames[index].Captured < frames[index-1].Captured {
			t.Errorf("picture %d was captured before its predecessor: %+v", index, frames[max(index-3, 0):min(index+3, len(frames))])
		}
	}
}

// listDelays returns the time from capture to display of each frame.
func (r pageRecording) listDelays() (delays []float64) {
	for _, frame := range r.Frames {
		delays = append(delays, frame.Shown-frame.Captured)
	}
	return delays
}

func (r pageRecording) findLongestSilence() (longest float64) {
	for _, silence := range r.Silences {
		longest = max(longest, silence.Duration)
	}
	return longest
}

// findLongestFreeze returns the longest time between two frames, and the position of the second.
func (r pageRecording) findLongestFreeze() (longest float64, position int) {
	for index := 1; index < len(r.Frames); index++ {
		if interval := r.Frames[index].Shown - r.Frames[index-1].Shown; interval > longest {
			longest, position = interval, index
		}
	}
	return longest, position
}

// listRequests returns the URLs that the page has requested and that contain text.
func (b *browser) listRequests(text string) []string {
	return evaluate[[]string](b, fmt.Sprintf(`performance.getEntriesByType("resource").map(({ name }) => name).filter((url) => url.startsWith("http") && url.includes(%q))`, text))
}
