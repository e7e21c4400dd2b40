package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
)

// countDials returns the number of connections that action makes the viewer open to edges other than "a".
func (v *viewing) countDials(action func()) int64 {
	count := func() int64 { return v.show.edges["b"].dialCount.Load() + v.show.edges["c"].dialCount.Load() }
	before := count()
	action()
	return count() - before
}

// suspendOrigin withholds media from every edge for duration. It then reaches the others 20 ms before "a".
func (v *viewing) suspendOrigin(duration time.Duration) {
	resume := time.Now().Add(duration)
	for name, edge := range v.show.edges {
		edge.suspension.Store(&[2]time.Time{time.Now(), resume.Add(map[string]time.Duration{"a": 20 * time.Millisecond}[name])})
	}
	time.Sleep(duration + time.Second)
}

func TestViewerWaitsOutAnOriginFailover(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.play(5 * time.Second)
		assert.Zero(t, v.countDials(func() { v.suspendOrigin(1100 * time.Millisecond) }))
		v.finish(5 * time.Second)
	}, client.ProtocolPush, client.ProtocolPushSingle)
}

func TestViewerStaysWhenEveryEdgeLacksMedia(t *testing.T) {
	for outage, maxDialCount := range map[time.Duration]int64{800 * time.Millisecond: 1, 1700 * time.Millisecond: 2} {
		testProtocols(t, func(t *testing.T, v *viewing) {
			v.play(5 * time.Second)
			assert.LessOrEqual(t, v.countDials(func() { v.suspendOrigin(outage) }), maxDialCount)
			v.finish(5 * time.Second)
			assert.Equal(t, []string{"http://a"}, v.edgeURLs)
		})
	}
}

func TestViewerBacksOffDuringALongOriginOutage(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		// Unlike an edge, the mock sends its backlog's audio behind the video, so under a cap a hedge could overtake it.
		v.lastMile.SetProfile(newLastMileProfile(0))
		v.play(5 * time.Second)
		assert.LessOrEqual(t, v.countDials(func() { v.suspendOrigin(20 * time.Second) }), int64(7))
		v.finish(5 * time.Second)
		assert.Equal(t, []string{"http://a"}, v.edgeURLs)
	}, client.ProtocolPush, client.ProtocolPushSingle)
}

func TestViewerBacksOffWhileNoEdgeAnswers(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.play(5 * time.Second)
		dialCount := v.countDials(func() {
			for _, edge := range v.show.edges {
				edge.isSilent.Store(true)
			}
			time.Sleep(20 * time.Second)
		})
		assert.LessOrEqual(t, dialCount, int64(8))
		v.finish(0)
	}, client.ProtocolPush, client.ProtocolPushSingle)
}

func TestViewerLeavesAnEdgeThatLacksOnlyItsChannel(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.lastMile.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Delay: emulator.Duration(50 * time.Millisecond)}})
		v.play(5 * time.Second)
		v.show.edges["a"].suspension.Store(&[2]time.Time{time.Now(), time.Now().Add(time.Minute)})
		v.finish(6 * time.Second)
		assert.Equal(t, []string{"http://a", "http://b"}, v.edgeURLs)
		assertGapAtMost(t, 1700*time.Millisecond, v.audio)
	})
}

// leavesLateEdge plays a show that reaches every edge 2.5 s late. It reports whether the viewer
// leaves its edge once the others get the show sooner by lead. The mock delays only chunks, so the
// tests omit ProtocolPush, whose viewer falls back to whole parts here.
func (v *viewing) leavesLateEdge(lead time.Duration) bool {
	v.show.isStreamed = true
	for _, edge := range v.show.edges {
		edge.partDelay.Store(1) // With chunks, this only makes the edge degraded.
		edge.chunkDelay.Store(int64(2500 * time.Millisecond))
	}
	v.play(10 * time.Second)
	edgeURL := v.viewer.Status().EdgeURL
	for name, edge := range v.show.edges {
		if "http://"+name != edgeURL {
			edge.chunkDelay.Add(-int64(lead))
		}
	}
	time.Sleep(30 * time.Second)
	hasLeft := v.viewer.Status().EdgeURL != edgeURL
	v.stop() // finish requires audio under 2 s old.
	assert.NoError(v.t, <-v.result)
	assert.NotEmpty(v.t, v.audio)
	return hasLeft
}

func TestViewerStaysWhenEveryEdgeIsEquallyLate(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		assert.False(t, v.leavesLateEdge(20*time.Millisecond))
	}, client.ProtocolPushSingle)
}

func TestViewerLeavesALateEdgeForOneThatIsLessLate(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		assert.True(t, v.leavesLateEdge(500*time.Millisecond))
	}, client.ProtocolPushSingle)
}
