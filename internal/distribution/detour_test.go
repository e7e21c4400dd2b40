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
