package client_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
)

func TestViewerFindsANewRenditionOverHLS(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.show.topTrackIndex = 70
		v.play(3 * time.Second)
		assert.Equal(t, client.Rung(1), v.viewer.Status().Rung)
		v.finish(8 * time.Second)
		assert.Equal(t, media.TrackVideo0, v.video[len(v.video)-1].Track)
	}, client.ProtocolHLS)
}

func TestHLSViewerAboveItsMaxBitrateFindsARenditionThatStartsLater(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.show.lowerTracksIndex, v.maxBitrate = 70, 600_000
		v.createViewer(client.ProtocolHLS)
		v.play(3 * time.Second)
		assert.Equal(t, client.Rung(0), v.viewer.Status().Rung)
		v.finish(8 * time.Second)
		assert.Equal(t, media.VideoTrack(2), v.video[len(v.video)-1].Track)
	}, client.ProtocolHLS)
}

func TestViewerIgnoresTheRejectionOfAHedge(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.show.edges["b"].rejection.Store(http.StatusUnauthorized)
		v.play(3 * time.Second)
		v.suspendOrigin(2500 * time.Millisecond)
		v.finish(3 * time.Second)
		assert.Positive(t, v.show.edges["b"].dialCount.Load())
	})
}

func TestViewerFailsOverPastAnEdgeThatRejectsIt(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.show.edges["b"].rejection.Store(http.StatusUnauthorized)
		v.play(3 * time.Second)
		v.show.edges["a"].kill()
		v.finish(3 * time.Second)
		assert.Equal(t, []string{"http://a", "http://c"}, v.edgeURLs)
	})
}

func TestViewerJoinsPastAnEdgeThatRejectsIt(t *testing.T) {
	for _, status := range []int64{http.StatusUnauthorized, http.StatusNotFound, http.StatusGone} {
		testProtocols(t, func(t *testing.T, v *viewing) {
			v.show.edges["a"].rejection.Store(status)
			v.edgeOrder = []string{"http://a", "http://b"}
			v.createViewer(client.ProtocolPush)
			v.play(0)
			v.finish(3 * time.Second)
			assert.Equal(t, []string{"http://b"}, v.edgeURLs)
		}, client.ProtocolPush)
	}
}

func TestViewerStopsWhenEveryReachableEdgeRejectsIt(t *testing.T) {
	for status, expected := range map[int64]error{http.StatusUnauthorized: client.ErrViewerUnauthorized, http.StatusNotFound: client.ErrViewerUnknownChannel} {
		testProtocols(t, func(t *testing.T, v *viewing) {
			v.play(3 * time.Second)
			v.show.edges["b"].rejection.Store(status)
			v.show.edges["c"].rejection.Store(status)
			v.show.edges["a"].kill()
			time.Sleep(time.Minute)
			v.stop()
			assert.ErrorIs(t, <-v.result, expected)
		})
	}
}

func TestViewerLeavesAPartitionedRegion(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.show.edges["c"].region = "other"
		v.play(5 * time.Second)
		for _, name := range []string{"a", "b"} {
			v.show.edges[name].suspension.Store(&[2]time.Time{time.Now(), time.Now().Add(time.Minute)})
		}
		v.finish(6 * time.Second)
		assert.Equal(t, []string{"http://a", "http://c"}, v.edgeURLs)
		assert.Zero(t, v.show.edges["b"].dialCount.Load())
		assertGapAtMost(t, 2*time.Second, v.audio)
	}, client.ProtocolPush, client.ProtocolPushSingle)
}

func TestViewerLeavesAnEdgeWhoseAudioIsLate(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.play(5 * time.Second)
		v.show.edges["a"].partDelay.Store(int64(400 * time.Millisecond))
		time.Sleep(4500 * time.Millisecond)
		assert.NotEqual(t, "http://a", v.viewer.Status().EdgeURL)
		v.finish(5 * time.Second)
		assertGapAtMost(t, 2*time.Second, v.audio)
	}, client.ProtocolPush, client.ProtocolPushSingle)
}

func TestViewerJoinsAtKeyframeZero(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.show.start, v.show.keyframeInterval, v.show.lastIndex = time.Now().Add(-2500*time.Millisecond), 25, 1000
		v.play(0)
		v.finish(6 * time.Second)
		assert.Less(t, v.video[0].Start.Sub(v.joined), 2*time.Second)
	}, client.ProtocolPush, client.ProtocolPushSingle)
}

func TestViewerDefersAMoveOnANewStream(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		edge, moveURL := v.show.edges["a"], "http://a"
		edge.moveURL.Store(&moveURL)
		v.play(400 * time.Millisecond)
		require.Nil(t, edge.moveURL.Load())
		dialCount := edge.dialCount.Load()
		v.finish(2 * time.Second)
		assert.Equal(t, dialCount+1, edge.dialCount.Load())
	}, client.ProtocolPushSingle)
}

func TestViewerKeepsAConnectionWhoseHandshakeWasSlow(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.lastMile.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Delay: emulator.Duration(150 * time.Millisecond), Mbps: 20}})
		v.play(10 * time.Second)
		// The handshake takes 1.45 s, and the edge answers 300 ms later.
		v.show.handshakeDelay.Store(int64(1150 * time.Millisecond))
		v.show.edges["a"].kill()
		v.finish(12 * time.Second)
		assert.WithinDuration(t, time.Now(), v.audio[len(v.audio)-1].End, time.Second)
	})
}

func TestViewerKeepsAWithdrawnRenditionUntilADistantKeyframe(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		// The keyframes are 0, 10 and 20 s after the join.
		v.show.keyframeInterval = 50
		v.play(12 * time.Second)
		require.Equal(t, client.Rung(0), v.viewer.Status().Rung)
		v.show.edges["a"].isTopWithdrawn.Store(true)
		v.finish(12 * time.Second)
		assert.Equal(t, client.Rung(1), v.rungs[len(v.rungs)-1])
		assertGapAtMost(t, time.Millisecond, v.video)
	})
}

func TestWaitingViewerIsRejectedAfterItsFirstEdgeIsLost(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.show.edges["a"].admit = func(writer http.ResponseWriter) bool {
			_, err := writer.Write([]byte("{}"))
			return err == nil
		}
		v.show.edges["b"].rejection.Store(http.StatusUnauthorized)
		v.edgeOrder = []string{"http://a", "http://b"}
		v.createViewer(client.ProtocolPush)
		v.play(20 * time.Second)
		v.show.edges["a"].kill()
		time.Sleep(5 * time.Second)
		assert.Empty(t, v.result, "the first edge may return")
		time.Sleep(10 * time.Second)
		v.stop()
		assert.ErrorIs(t, <-v.result, client.ErrViewerUnauthorized)
	}, client.ProtocolPush)
}

func TestViewerClosesARetiredRenditionThatGetsOnlySlates(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		edge := v.show.edges["a"]
		v.play(4 * time.Second)
		edge.isAudioOnly.Store(true)
		edge.isTopWithdrawn.Store(true)
		time.Sleep(8 * time.Second)
		topPartCount := edge.topPartCount.Load()
		v.finish(2 * time.Second)
		assert.Equal(t, topPartCount, edge.topPartCount.Load())
	}, client.ProtocolHLS)
}

func TestHLSViewerAcceptsNoPartOfAnotherRendition(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.play(2 * time.Second)
		v.finish(time.Second)
		assert.Zero(t, v.show.edges["a"].substitutableCount.Load())
	}, client.ProtocolHLS)
}

func TestPushViewerReportsSilenceAsAFallback(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.show.silentIndex = v.show.edges["a"].findNewestIndex() + 7
		v.play(2 * time.Second)
		v.finish(time.Second)
		assert.Equal(t, []uint64{v.show.silentIndex}, v.fallbackIndexes)
	}, client.ProtocolPush, client.ProtocolPushSingle)
}

func TestHLSViewerLeavesARenditionWhoseKeyframesAreLate(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.play(4 * time.Second)
		v.show.edges["a"].isTopLate.Store(true)
		time.Sleep(20 * time.Second)
		v.show.edges["a"].isTopLate.Store(false)
		v.finish(20 * time.Second)
		gap, _ := findLongestGap(v.video)
		assert.Less(t, gap, 3*time.Second)
		assert.Equal(t, media.TrackVideo0, v.video[len(v.video)-1].Track)
	}, client.ProtocolHLS)
}

func TestDelayIsNormalFiveSecondsAfterASlowLinkRecovers(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.play(4 * time.Second)
		v.lastMile.SetProfile(newLastMileProfile(1))
		time.Sleep(10 * time.Second)
		v.lastMile.SetProfile(newLastMileProfile(20))
		v.finish(5 * time.Second)
		assert.Less(t, v.measureDelay(v.audio[len(v.audio)-1]), 800*time.Millisecond)
	})
}

func TestViewerJoinsWhenItsHandshakeAndItsRequestEachTakeMostOfASecond(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		profile := newLastMileProfile(20)
		profile.Delay *= 20
		v.lastMile.SetProfile(profile)
		v.play(15 * time.Second)
		v.stop()
		assert.NoError(t, <-v.result)
		assert.Greater(t, len(v.audioIndexes), 50)
		assert.NotEmpty(t, v.audio)
	})
}

func TestTopRenditionReturnsWithinFiveSecondsOfItsLastLateKeyframe(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.play(4 * time.Second)
		v.show.edges["a"].isTopLate.Store(true)
		time.Sleep(45 * time.Second)
		v.show.edges["a"].isTopLate.Store(false)
		v.finish(5 * time.Second)
		assert.Equal(t, media.TrackVideo0, v.video[len(v.video)-1].Track)
		gap, _ := findLongestGap(slices.DeleteFunc(v.video, func(played client.ViewerPlayed) bool { return played.Start.Sub(v.joined) < 10*time.Second }))
		assert.Less(t, gap, mockPartDuration, "a step up that fails interrupts no video")
	}, client.ProtocolHLS)
}

func TestHLSViewerLeavesAudioOnlyAfterItsRoundTripHasGrown(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.lastMile.SetProfile(newLastMileProfile(20))
		v.play(5 * time.Second)
		v.lastMile.SetProfile(newLastMileProfile(0.3))
		time.Sleep(5 * time.Second)
		assert.Equal(t, client.RungAudioOnly, v.viewer.Status().Rung)
		// A move to a distant edge has the same effect.
		distant := newLastMileProfile(20)
		distant.Delay = emulator.Duration(130 * time.Millisecond)
		v.lastMile.SetProfile(distant)
		v.finish(10 * time.Second)
		assert.WithinDuration(t, v.audio[len(v.audio)-1].End, v.video[len(v.video)-1].End, time.Second)
	}, client.ProtocolHLS)
}
