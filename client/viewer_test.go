package client_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
)

var protocolNames = map[client.Protocol]string{client.ProtocolPush: "push", client.ProtocolPushSingle: "push-single", client.ProtocolHLS: "hls"}

// viewing is one viewer of a mockShow behind an emulated last mile, in virtual time.
type viewing struct {
	t                *testing.T
	show             *mockShow
	lastMile         *emulator.LastMile
	viewer           *client.Viewer
	protocol         client.Protocol
	initialBandwidth int
	maxBitrate       int
	// edgeOrder is the viewer's EdgeURLs.
	edgeOrder []string
	joined    time.Time
	stop      context.CancelFunc
	result    chan error

	// The trace writes the remaining fields, which may be read after finish.
	audio, video    []client.ViewerPlayed
	audioIndexes    []uint64
	fallbackIndexes []uint64
	rungs           []client.Rung
	gaps            []client.ViewerGap
	edgeURLs        []string
	eventIDs        []string
	statuses        []int
	pushCount       int
	// frames has the numbers of the reported frames, by track.
	frames [media.TrackCount][]uint64
	// videoIndexes has the video parts whose end was reported.
	videoIndexes []uint64
}

func newLastMileProfile(mbps float64) emulator.Profile {
	return emulator.Profile{Conditions: emulator.Conditions{Delay: emulator.Duration(20 * time.Millisecond), Mbps: mbps}}
}

// testProtocols runs test with a viewing that has not started, for each of protocols or else for all.
func testProtocols(t *testing.T, test func(*testing.T, *viewing), protocols ...client.Protocol) {
	for protocol, name := range protocolNames {
		if len(protocols) > 0 && !slices.Contains(protocols, protocol) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				v := &viewing{t: t, show: startMockShow(ctx), lastMile: emulator.NewLastMile(newLastMileProfile(20)), edgeOrder: []string{"http://a"}}
				v.createViewer(protocol)
				test(t, v)
				cancel()
				time.Sleep(2 * time.Minute) // The emulator's connections close after their delay.
			})
		})
	}
}

func (v *viewing) createViewer(protocol client.Protocol) {
	var err error
	v.protocol = protocol
	v.viewer, err = client.NewViewer(client.ViewerOptions{
		EdgeURLs: v.edgeOrder, Channel: "show", Protocol: protocol, Dial: v.lastMile.Wrap(v.show.dial), InitialBandwidth: v.initialBandwidth, MaxBitrate: v.maxBitrate,
		Trace: client.ViewerTrace{
			OnPlayed: func(played client.ViewerPlayed) {
				if played.Track == media.TrackAudio {
					v.audio = append(v.audio, played)
				} else {
					v.video = append(v.video, played)
				}
			},
			OnPart: func(part client.ViewerPart) {
				if part.Fallback {
					v.fallbackIndexes = append(v.fallbackIndexes, part.Index)
				}
				if part.Track == media.TrackAudio {
					v.audioIndexes = append(v.audioIndexes, part.Index)
				} else {
					v.videoIndexes = append(v.videoIndexes, part.Index)
				}
				v.addFrames(part.Track, part.Data, 0)
			},
			OnChunk: func(chunk client.ViewerChunk) {
				if chunk.Track == media.TrackAudio && chunk.EndsPart {
					v.audioIndexes = append(v.audioIndexes, chunk.Index)
				} else if chunk.EndsPart {
					v.videoIndexes = append(v.videoIndexes, chunk.Index)
				}
				v.addFrames(chunk.Track, chunk.Data, chunk.OverlapEnd)
			},
			OnResponse: func(response client.ViewerResponse) {
				if response.Kind == client.ViewerRequestSession {
					v.statuses = append(v.statuses, response.Status)
				}
				if response.Kind == client.ViewerRequestPush {
					v.pushCount++
				}
			},
			OnRung:       func(rung client.Rung, _ time.Time) { v.rungs = append(v.rungs, rung) },
			OnGap:        func(gap client.ViewerGap) { v.gaps = append(v.gaps, gap) },
			OnState:      func(edgeURL string, _ bool) { v.edgeURLs = slices.Compact(append(v.edgeURLs, edgeURL)) },
			OnTimedEvent: func(event client.TimedEvent) { v.eventIDs = append(v.eventIDs, event.ID) },
		},
	})
	require.NoError(v.t, err)
}

// play starts the viewer and lets duration pass.
func (v *viewing) play(duration time.Duration) {
	ctx, stop := context.WithCancel(v.t.Context())
	v.joined, v.stop, v.result = time.Now(), stop, make(chan error, 1)
	go func() { v.result <- v.viewer.Run(ctx) }()
	time.Sleep(duration)
}

// finish stops the viewer after duration, and checks what holds in every viewing.
func (v *viewing) finish(duration time.Duration) {
	time.Sleep(duration)
	v.stop()
	require.NoError(v.t, <-v.result)
	require.NotEmpty(v.t, v.video)
	for position := 1; position < len(v.audioIndexes); position++ {
		previous, index := v.audioIndexes[position-1], v.audioIndexes[position]
		isExplained := slices.ContainsFunc(v.gaps, func(gap client.ViewerGap) bool { return gap.To == index-1 })
		require.True(v.t, index == previous+1 || isExplained, "audio part %d follows %d", index, previous)
	}
	for position := 1; position < len(v.eventIDs) && len(v.gaps) == 0; position++ {
		previous, _ := strconv.Atoi(v.eventIDs[position-1])
		require.Equal(v.t, strconv.Itoa(previous+mockEventInterval), v.eventIDs[position])
	}
	for _, played := range v.audio {
		require.Less(v.t, v.measureDelay(played), 2*time.Second, "age of audio part %d", played.Index)
	}
	for _, played := range v.video {
		position := slices.IndexFunc(v.audio, func(audio client.ViewerPlayed) bool { return audio.End.After(played.Start) })
		audio := v.audio[position]
		rate := float64(audio.MediaEnd-audio.MediaStart) / float64(audio.End.Sub(audio.Start))
		audioTime := audio.MediaStart + time.Duration(rate*float64(played.Start.Sub(audio.Start)))
		require.Less(v.t, (audioTime - played.MediaStart).Abs(), time.Millisecond, "alignment of video part %d", played.Index)
	}
}

func (v *viewing) measureDelay(played client.ViewerPlayed) time.Duration {
	return played.Start.Sub(v.show.start.Add(played.MediaStart))
}

// findLongestGap returns the longest pause between spans, and when it ended.
func findLongestGap(spans []client.ViewerPlayed) (longest time.Duration, end time.Time) {
	for position := 1; position < len(spans); position++ {
		if gap := spans[position].Start.Sub(spans[position-1].End); gap > longest {
			longest, end = gap, spans[position].Start
		}
	}
	return longest, end
}

func assertGapAtMost(t *testing.T, limit time.Duration, spans []client.ViewerPlayed) {
	t.Helper()
	gap, _ := findLongestGap(spans)
	assert.LessOrEqual(t, gap, limit+time.Microsecond, "longest gap on %s", spans[0].Track)
}

func TestViewerPlaysAtItsTarget(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.play(0)
		v.finish(20 * time.Second)
		assert.Equal(t, []client.Rung{0}, v.rungs)
		assert.Less(t, v.video[0].Start.Sub(v.joined), time.Second)
		assertGapAtMost(t, 0, v.audio)
		assertGapAtMost(t, 0, v.video)
		for _, played := range v.audio {
			if require.Less(t, v.measureDelay(played), 850*time.Millisecond); played.Start.Sub(v.joined) > 4*time.Second {
				require.InDelta(t, 610, v.measureDelay(played).Milliseconds(), 40)
			}
			require.InDelta(t, v.measureDelay(played).Milliseconds(), played.Delay.Milliseconds(), 5, "the viewer's own estimate")
		}
		assert.Greater(t, len(v.eventIDs), 12)
	})
}

func TestViewerFollowsTheBandwidth(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.lastMile.SetProfile(newLastMileProfile(1))
		v.play(10 * time.Second)
		v.lastMile.SetProfile(newLastMileProfile(20))
		v.finish(10 * time.Second)
		assert.Equal(t, []client.Rung{2, 0}, v.rungs)
		assert.Less(t, v.video[0].Start.Sub(v.joined), 2*time.Second)
		assertGapAtMost(t, 0, v.audio)
		assertGapAtMost(t, 0, v.video)
	})
}

func TestHLSViewerLeavesAWithdrawnRenditionWithoutAGap(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.play(5 * time.Second)
		v.show.edges["a"].isTopWithdrawn.Store(true)
		time.Sleep(4 * time.Second)
		dialCount := v.show.edges["a"].dialCount.Load()
		v.finish(10 * time.Second)
		assert.Equal(t, dialCount, v.show.edges["a"].dialCount.Load(), "asking whether the rendition is back opens no connection")
		assert.Equal(t, []client.Rung{0, 1}, v.rungs)
		assertGapAtMost(t, 0, v.video)
	}, client.ProtocolHLS)
}

func TestViewerKeepsAudioOnASlowLink(t *testing.T) {
	for phase := range time.Duration(10) {
		testProtocols(t, func(t *testing.T, v *viewing) {
			v.play(5*time.Second + phase*121*time.Millisecond)
			v.lastMile.SetProfile(newLastMileProfile(0.15))
			time.Sleep(8 * time.Second)
			v.lastMile.SetProfile(newLastMileProfile(20))
			recovered := time.Now()
			v.finish(8 * time.Second)
			assertGapAtMost(t, 300*time.Millisecond, v.audio)
			_, resumed := findLongestGap(v.video)
			assert.WithinRange(t, resumed, recovered, recovered.Add(3*time.Second))
			assert.Equal(t, client.Rung(0), v.rungs[len(v.rungs)-1])
			assert.Equal(t, []string{"http://a"}, v.edgeURLs)
		}, client.ProtocolPush)
	}
}

func TestViewerHoldsThroughAnOutage(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.play(5 * time.Second)
		v.lastMile.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Partition: true}})
		time.Sleep(4 * time.Second)
		assert.Equal(t, client.RungHold, v.viewer.Status().Rung)
		v.lastMile.SetProfile(newLastMileProfile(20))
		time.Sleep(3 * time.Second)
		status := v.viewer.Status()
		v.finish(time.Second)
		assert.Less(t, status.Delay, 1500*time.Millisecond)
		assert.GreaterOrEqual(t, status.Rung, client.Rung(0))
	})
}

func TestViewerResumesAudioFirstOnASlowLink(t *testing.T) {
	for phase := range time.Duration(10) {
		testProtocols(t, func(t *testing.T, v *viewing) {
			v.play(5 * time.Second)
			v.lastMile.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Partition: true}})
			outage := 2500*time.Millisecond + phase*170*time.Millisecond
			time.Sleep(outage)
			v.lastMile.SetProfile(newLastMileProfile(0.3))
			v.finish(5 * time.Second)
			assertGapAtMost(t, outage+1500*time.Millisecond, v.audio)
		}, client.ProtocolPush)
	}
}

func TestViewerFailsOver(t *testing.T) {
	for name, failure := range map[string]struct {
		inject             func(*mockEdge)
		audioGap, videoGap time.Duration
	}{
		"killed":  {(*mockEdge).kill, 0, 0},
		"silent":  {func(edge *mockEdge) { edge.isSilent.Store(true) }, 400 * time.Millisecond, 500 * time.Millisecond},
		"cut off": {func(edge *mockEdge) { edge.isCutOff.Store(true) }, 600 * time.Millisecond, 900 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			testProtocols(t, func(t *testing.T, v *viewing) {
				v.play(5 * time.Second)
				failure.inject(v.show.edges["a"])
				v.finish(5 * time.Second)
				assert.Equal(t, []string{"http://a", "http://b"}, v.edgeURLs)
				assertGapAtMost(t, failure.audioGap, v.audio)
				assertGapAtMost(t, failure.videoGap, v.video)
				assert.Empty(t, v.gaps)
			})
		})
	}
}

func TestViewerLeavesADrainingEdgeWithoutAGap(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.play(5 * time.Second)
		v.show.edges["a"].isDraining.Store(true)
		time.Sleep(time.Second)
		v.viewer.Reconnect()
		v.finish(2 * time.Second)
		assert.Equal(t, []string{"http://a", "http://b"}, v.edgeURLs)
		assertGapAtMost(t, 0, v.audio)
		assertGapAtMost(t, 0, v.video)
	}, client.ProtocolPush, client.ProtocolPushSingle)
}

func TestViewerPlaysOutTheEndOfAShow(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.show.lastIndex = 62
		v.play(5 * time.Second)
		require.Len(t, v.result, 1, "Run has returned")
		v.finish(0)
		assert.Equal(t, v.show.lastIndex, v.audio[len(v.audio)-1].Index)
		assert.Equal(t, v.show.lastIndex, v.video[len(v.video)-1].Index)
	})
}

func TestViewerFollowsRefusalsAndRedirects(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.show.edges["a"].admit = func(writer http.ResponseWriter) bool {
			if time.Since(v.joined) < 2*time.Second {
				writer.Header().Set("Retry-After", "2")
				writer.WriteHeader(http.StatusServiceUnavailable)
			} else {
				writer.Header().Set("Location", "http://c/live/show/session?redirects=1")
				writer.WriteHeader(http.StatusTemporaryRedirect)
			}
			return true
		}
		v.play(0)
		v.finish(5 * time.Second)
		assert.Equal(t, []int{503, 307, 200}, v.statuses)
		assert.Equal(t, []string{"http://c"}, v.edgeURLs)
	}, client.ProtocolPush)
}

func TestViewerReturnsRejections(t *testing.T) {
	for status, expected := range map[int]error{http.StatusUnauthorized: client.ErrViewerUnauthorized, http.StatusNotFound: client.ErrViewerUnknownChannel} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			testProtocols(t, func(t *testing.T, v *viewing) {
				v.show.edges["a"].admit = func(writer http.ResponseWriter) bool {
					writer.WriteHeader(status)
					return true
				}
				v.play(0)
				assert.ErrorIs(t, <-v.result, expected)
			}, client.ProtocolPush)
		})
	}
}

func TestNewViewerRejectsInvalidOptions(t *testing.T) {
	for expected, options := range map[string]client.ViewerOptions{
		"EdgeURLs":   {Channel: "show"},
		"edge URL":   {Channel: "show", EdgeURLs: []string{"edge.example:80"}},
		"Channel":    {Channel: "a b", EdgeURLs: []string{"http://a"}},
		"Protocol 9": {Channel: "show", EdgeURLs: []string{"http://a"}, Protocol: 9},
	} {
		_, err := client.NewViewer(options)
		assert.ErrorContains(t, err, expected)
	}
}
