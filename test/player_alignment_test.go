package e2e

import (
	"context"
	"flag"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/controller"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

var rejoinCount = flag.Int("rejoins", 1000, "number of rejoins in TestPlayerStaysAlignedInALongShow with -measure")

// videoGate is a proxy in front of an edge that can interrupt the push responses with video.
// Without edgeAdapts, its sessions do not offer adaptation, so that video has responses of its own.
// With it, the response that replaces an interrupted one starts without video, which the edge then brings back.
type videoGate struct {
	url string
	// open is done while video is interrupted.
	open   atomic.Pointer[context.Context]
	cancel atomic.Pointer[context.CancelFunc]
}

func startVideoGate(t *testing.T, edgeURL string, edgeAdapts bool) *videoGate {
	t.Helper()
	target, err := url.Parse(edgeURL)
	require.NoError(t, err)
	gate, forward := new(videoGate), httputil.NewSingleHostReverseProxy(target)
	forward.ErrorLog = log.New(io.Discard, "", 0)
	forward.ModifyResponse = func(response *http.Response) error {
		if edgeAdapts || !strings.HasSuffix(response.Request.URL.Path, "/session") {
			return nil
		}
		body, err := io.ReadAll(response.Body)
		_ = response.Body.Close()
		// The replacement keeps the body's length.
		response.Body = io.NopCloser(strings.NewReader(strings.Replace(string(body), `"adapts":true`, `"adapts":null`, 1)))
		return err
	}
	gate.reopen(t)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Header.Del("Accept-Encoding")
		query := request.URL.Query()
		if query.Has("adapt") && (*gate.open.Load()).Err() != nil {
			query.Set("tracks", "audio")
			query.Del("video_from")
			request.URL.RawQuery = query.Encode()
			gate.reopen(t)
		}
		if strings.HasPrefix(query.Get("tracks"), "v") || query.Has("adapt") {
			ctx, cancel := context.WithCancel(*gate.open.Load())
			defer context.AfterFunc(request.Context(), cancel)()
			defer cancel()
			request = request.WithContext(ctx)
		}
		forward.ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	gate.url = proxy.URL
	return gate
}

func (g *videoGate) reopen(t *testing.T) {
	if open := g.open.Load(); open == nil || (*open).Err() != nil {
		ctx, cancel := context.WithCancel(t.Context())
		g.cancel.Store(&cancel)
		g.open.Store(&ctx)
	}
}

func (g *videoGate) close() { (*g.cancel.Load())() }

// rejoin withholds video with interrupt until the page plays audio only, and returns
// the time of resume and the first frameCount pictures that follow.
func (b *browser) rejoin(interrupt, resume func(), frameCount int) (time.Time, []shownFrame) {
	b.t.Helper()
	interrupt()
	b.waitForText("#rung", "Audio only")
	// The page shows the rung a little before the last picture has left the screen.
	time.Sleep(80 * time.Millisecond)
	resumed := time.Now()
	resume()
	return resumed, b.waitForVideo(resumed, frameCount).Frames[:frameCount]
}

func TestPlayerResumesVideoBetweenKeyframes(t *testing.T) {
	const keyframeInterval = 8 * time.Second
	running, channel := startSingleSite(t)
	started := time.Now()
	startHost(t, running, channel, func(options *host.Options) {
		options.Source.KeyframeInterval, options.Source.StartTime = keyframeInterval, started
	})
	gate, tab := startVideoGate(t, running.InSite("west-1")[0].HTTPURL, false), startBrowser(t)
	reference := tab.openWatchPage(gate.url, "").Frames[0]
	for range chooseLength(1, 10) {
		// An edge serves a keyframe for less than 5 s, so the interruption starts just after one.
		time.Sleep(keyframeInterval - (time.Since(started)+keyframeInterval-700*time.Millisecond)%keyframeInterval)
		resumed, frames := tab.rejoin(gate.close, func() { gate.reopen(t) }, 20)
		sinceKeyframe := math.Mod(frames[0].Captured-toMilliseconds(started), float64(keyframeInterval.Milliseconds()))
		assert.Greater(t, sinceKeyframe, 2*frameDuration, "the first picture is not a keyframe")
		checkCaptureOrder(t, frames)
		checkTarget(t, "return of video", frames[0].Shown-toMilliseconds(resumed), 2000)
		checkTarget(t, "misalignment", measureMisalignment(reference, frames[:3]), frameDuration)
		checkTarget(t, "audio gap", tab.readRecording(resumed).findLongestSilence(), 0)
	}
}

// measureAudioLead returns by how much the audio that was heard when frame appeared was captured after it,
// in ms. marks are the times at which marks were heard, of which the host makes one every period from start on.
func measureAudioLead(frame shownFrame, marks []float64, start, period float64) (lead float64, isKnown bool) {
	next, _ := slices.BinarySearch(marks, frame.Shown)
	if next == 0 || next == len(marks) || marks[next]-marks[next-1] > 1.7*period {
		return 0, false // The origin has skipped a mark to correct the drift.
	}
	phase := (frame.Shown - marks[next-1]) / (marks[next] - marks[next-1])
	return math.Remainder(start+phase*period-frame.Captured, period), true
}

// TestPlayerStaysAlignedInALongShow compresses an 8-hour show: its timeline starts at 8 hours,
// and with -measure the audio clock gains in 1,000 rejoins what 150 ppm gain in 8 hours.
func TestPlayerStaysAlignedInALongShow(t *testing.T) {
	t.Run("the edge selects", func(t *testing.T) { checkAlignmentInALongShow(t, true) })
	t.Run("the player selects", func(t *testing.T) { checkAlignmentInALongShow(t, false) })
}

func checkAlignmentInALongShow(t *testing.T, edgeAdapts bool) {
	const (
		sampleRate, markInterval, clockErrorPPM = 44100, 16, 3000
		showLength, showDrift                   = 8 * time.Hour, 8 * time.Hour * 150 / 1_000_000
		markPeriod                              = 1000 * markInterval * media.AudioFrameSamples / (sampleRate * (1 + clockErrorPPM/1e6))
	)
	requireProgram(t, "chromium")
	layout := newSmallTopology()
	layout.Sites = layout.Sites[1:]
	running := startCluster(t, launcher.Options{Topology: layout, ConfigureNode: func(_ cluster.Node, settings *config.Node) {
		settings.Testing.TimelineOffset, settings.Retention = showLength, time.Minute
	}})
	var isSuspended atomic.Bool
	started := time.Now()
	startHost(t, running, createChannel(t, running, "show", "east"), func(options *host.Options) {
		useLowBitrates(options)
		options.Source.SampleRate, options.Source.AudioClockErrorPPM = sampleRate, clockErrorPPM
		options.Source.StartTime, options.Source.AudioMarkInterval = started, markInterval
		options.IsSuspended = func(track media.Track) bool { return track.IsVideo() && isSuspended.Load() }
	})
	gate, tab := startVideoGate(t, running.InSite("west-1")[0].HTTPURL, edgeAdapts), startBrowser(t)
	require.Greater(t, tab.openWatchPage(gate.url, "").Frames[0].MediaTime, float64(showLength.Milliseconds()))

	var rejoins [][]shownFrame
	var activeCuts []plan.Cut
	cut, random := 0, rand.New(rand.NewPCG(1, 2))
	for rejoin := range chooseLength(4, *rejoinCount) {
		var placement controller.ChannelPlacement
		require.NoError(t, running.CallAPI(t.Context(), http.MethodGet, "/v1/channels/show/placement", nil, &placement))
		for _, region := range placement.Regions {
			for _, feed := range region.Sites {
				activeCuts = slices.Compact(append(activeCuts, feed.Active.Cut))
			}
		}
		if rejoin%5 == 0 {
			cut = (cut + 1 + random.IntN(int(plan.StageCount))) % int(plan.StageCount+1)
			pin := map[string]int{"cut": cut}
			require.NoError(t, running.CallAPI(t.Context(), http.MethodPut, "/v1/channels/show/placement/pin", pin, nil))
		}
		interrupt, resume := gate.close, func() { gate.reopen(t) }
		if rejoin%4 == 3 {
			interrupt, resume = func() { isSuspended.Store(true) }, func() { isSuspended.Store(false) }
		}
		_, frames := tab.rejoin(interrupt, resume, 6)
		rejoins = append(rejoins, frames)
	}
	time.Sleep(time.Second) // The last pictures need a mark after them.

	recording := tab.readRecording(started)
	var firstLeads, leads []float64
	for number, frames := range rejoins {
		var offsets []float64
		for position, frame := range frames {
			if lead, isKnown := measureAudioLead(frame, recording.Marks, toMilliseconds(started), markPeriod); isKnown {
				if offsets = append(offsets, lead); position == 0 {
					firstLeads = append(firstLeads, math.Abs(lead))
				}
			}
		}
		if len(offsets) > 0 {
			leads = append(leads, math.Abs(findPercentile(offsets, 50)))
		}
		t.Logf("rejoin %d: the audio leads by %.0f ms", number, offsets)
	}
	drift := time.Since(started) * clockErrorPPM / 1_000_000
	t.Logf("%d rejoins, %d measured, %d moves, drift %s; misalignment p50 %.0f ms, p99 %.0f ms; of the first picture p99 %.0f ms, max %.0f ms",
		len(rejoins), len(leads), len(activeCuts)-1, drift.Round(time.Millisecond),
		findPercentile(leads, 50), findPercentile(leads, 99), findPercentile(firstLeads, 99), findPercentile(firstLeads, 100))
	require.NotEmpty(t, leads)
	checkTarget(t, "largest misalignment", slices.Max(leads), frameDuration)
	// One picture adds the error of a 60 Hz display, which the median of a rejoin does not.
	checkTarget(t, "largest misalignment of a first picture", slices.Max(firstLeads), frameDuration+1000.0/60)
	if *measure {
		assert.GreaterOrEqual(t, drift, showDrift)
		assert.Greater(t, len(activeCuts), len(rejoins)/10, "placement moves")
	}
}
