package client_test

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

func TestAudioOnlyAtADegradedEdgeStartsNoDial(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.play(5 * time.Second)
		dialCount := v.countDials(func() {
			for _, edge := range v.show.edges {
				edge.isAudioOnly.Store(true)
			}
			time.Sleep(18 * time.Second)
		})
		status := v.viewer.Status()
		v.finish(0)
		assert.Zero(t, dialCount)
		assert.True(t, status.Degraded)
		assert.Equal(t, client.RungAudioOnly, status.Rung)
		assertGapAtMost(t, 0, v.audio)
	}, client.ProtocolPush, client.ProtocolPushSingle)
}

func TestLossAndReturnOfRenditionsOpenNoConnection(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.play(5 * time.Second)
		edge := v.show.edges["a"]
		dialCount := edge.dialCount.Load()
		for _, fault := range []*atomic.Bool{&edge.isTopWithdrawn, &edge.isAudioOnly} {
			fault.Store(true)
			time.Sleep(4 * time.Second)
		}
		for _, fault := range []*atomic.Bool{&edge.isAudioOnly, &edge.isTopWithdrawn} {
			fault.Store(false)
			time.Sleep(4 * time.Second)
		}
		v.finish(0)
		assert.Equal(t, []client.Rung{0, 1, client.RungAudioOnly, 1, 0}, v.rungs)
		assert.Equal(t, dialCount, edge.dialCount.Load())
		assertGapAtMost(t, 0, v.audio)
	}, client.ProtocolPush, client.ProtocolPushSingle)
}

func TestHLSViewerLearnsThatAnEdgeWithoutMediaIsDegraded(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.play(5 * time.Second)
		go v.suspendOrigin(4 * time.Second)
		time.Sleep(1950 * time.Millisecond)
		assert.True(t, v.viewer.Status().Degraded)
		v.finish(8 * time.Second)
		assert.Len(t, v.statuses, 2, "session requests")
	}, client.ProtocolHLS)
}

func TestViewerFollowsAMoveWithoutAGap(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.play(5 * time.Second)
		v.show.edges["a"].moveURL.Store(new("http://c"))
		v.finish(3 * time.Second)
		assert.Equal(t, []string{"http://a", "http://c"}, v.edgeURLs)
		assert.Equal(t, []client.Rung{0}, v.rungs)
		assertGapAtMost(t, 0, v.audio)
		assertGapAtMost(t, 0, v.video)
	})
}

func TestViewerReconnectsThroughALoadBalancerWithoutAGap(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.play(10 * time.Second)
		edge := v.show.edges["a"]
		dialCount := edge.dialCount.Load()
		edge.moveURL.Store(new("http://a"))
		v.finish(3 * time.Second)
		assert.Greater(t, edge.dialCount.Load(), dialCount)
		assertGapAtMost(t, 0, v.audio)
		assertGapAtMost(t, 0, v.video)
	})
}

func TestRefusedViewerRetriesRarelyOnOneConnection(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.edgeOrder = []string{"http://a", "http://b"}
		v.createViewer(client.ProtocolPushSingle)
		v.show.edges["a"].admit = func(writer http.ResponseWriter) bool {
			if time.Since(v.joined) >= 30*time.Second {
				return false
			}
			writer.Header().Set(push.HeaderRefusal, "full")
			writer.Header().Set("Retry-After", "2")
			writer.WriteHeader(http.StatusServiceUnavailable)
			return true
		}
		assert.Zero(t, v.countDials(func() { v.play(35 * time.Second) }))
		v.finish(0)
		assert.LessOrEqual(t, len(v.statuses), 16)
		assert.EqualValues(t, 1, v.show.edges["a"].dialCount.Load())
	}, client.ProtocolPushSingle)
}

func TestViewerWhoWaitedForAShowPlaysFromItsFirstEdge(t *testing.T) {
	for phase := range time.Duration(10) {
		testProtocols(t, func(t *testing.T, v *viewing) {
			for _, edge := range v.show.edges {
				edge.admit = func(writer http.ResponseWriter) bool {
					if time.Since(v.joined) >= 8*time.Second+phase*300*time.Millisecond {
						return false
					}
					session := edge.buildSession()
					session.Position, session.Tracks = nil, nil
					return assert.NoError(t, json.NewEncoder(writer).Encode(session))
				}
			}
			v.play(0)
			v.finish(16 * time.Second)
			assert.Equal(t, []string{"http://a"}, v.edgeURLs)
		}, client.ProtocolPush)
	}
}

func TestViewerJoinsAShowWithRareKeyframesWithinTwoSeconds(t *testing.T) {
	for phase := range time.Duration(25) {
		testProtocols(t, func(t *testing.T, v *viewing) {
			v.show.keyframeInterval, v.initialBandwidth = 25, 11_000_000
			v.lastMile.SetProfile(newLastMileProfile(11))
			v.createViewer(client.ProtocolPush)
			time.Sleep(phase * mockPartDuration)
			v.play(0)
			v.finish(6 * time.Second)
			assert.Less(t, v.video[0].Start.Sub(v.joined), 2*time.Second, "phase %d", phase)
		}, client.ProtocolPush)
	}
}
