package distribution

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/transport"
)

func TestDetourGuardTellsOneNarrowLinkFromASharedBottleneck(t *testing.T) {
	var guard detourGuard
	now := time.Unix(1e9, 0)
	guard.observeCongestion("home", now)
	require.False(t, guard.hasRoom("home", now))
	require.True(t, guard.hasRoom("other", now))

	guard.observeLink("other", &peerState{PeerStatus: transport.PeerStatus{Alive: true, MinRTT: 30 * time.Millisecond, RTT: 200 * time.Millisecond}}, now)
	for range 200 {
		now = now.Add(time.Second)
		guard.observeCongestion("home", now)
		require.False(t, guard.hasRoom("third", now))
	}
	require.True(t, guard.hasRoom("other", now.Add(sharedBottleneckMemory)))
}

func TestDetoursStartSlowly(t *testing.T) {
	var guard detourGuard
	for _, expected := range []int{2, 4, 8} {
		admitted := 0
		for guard.admit("other") {
			admitted++
		}
		require.Equal(t, expected, admitted)
		guard.renew(false)
	}
}

func TestRelayLeavesALinkThatDelaysAudioWhileAllLinksShedVideo(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		s.startHost(testChannel)
		s.startViewer("d-edge-0", testChannel, topDemand)
		time.Sleep(3 * time.Second)
		for _, replica := range []string{"a-0", "b-0", "c-0"} {
			for _, relay := range []string{"d-0", "d-1"} {
				s.updateLink(replica, relay, func(link *simulatedLink) { link.videoBitsPerSecond = 1 })
			}
		}
		time.Sleep(10 * time.Second)
		relay := s.getPrimary(TierEdge, "d-edge-0")
		overloaded := s.getPrimary(TierRelay, relay)
		for range 12 {
			s.updateLink(overloaded, relay, func(link *simulatedLink) { link.delay += 100 * time.Millisecond })
			time.Sleep(partDuration)
		}
		time.Sleep(2 * time.Second)
		defer time.Sleep(time.Second) // Lets the slow link deliver.
		s.updateLink(overloaded, relay, func(link *simulatedLink) { link.delay = 0 })
		require.Equal(t, relay, s.getPrimary(TierEdge, "d-edge-0"), "the edge needs no copy of its own")
		require.NotEqual(t, overloaded, s.getPrimary(TierRelay, relay))
	})
}

func TestEdgeLeavesAStalledRelaySoonerIfItsLinkHasAQueue(t *testing.T) {
	const stallDuration = 3 * time.Second
	for name, queueDelay := range map[string]time.Duration{"no queue": 0, "queue": 2 * queueThreshold} {
		simulateCase(t, name, 1, func(s *simulation) {
			s.startHost(testChannel)
			s.startViewer("d-edge-0", testChannel, topDemand)
			time.Sleep(5 * time.Second)
			relay := s.getPrimary(TierEdge, "d-edge-0")
			s.updateLink(relay, "d-edge-0", func(link *simulatedLink) { link.delay, link.queueDelay = stallDuration, queueDelay })
			time.Sleep(edgeStallTimeout + partDuration)
			hasLeft := relay != s.getPrimary(TierEdge, "d-edge-0")
			s.setIsolated(true, relay)
			time.Sleep(2 * stallDuration) // The delayed messages must arrive before the simulation ends.
			require.Equal(t, queueDelay > 0, hasLeft)
		})
	}
}
