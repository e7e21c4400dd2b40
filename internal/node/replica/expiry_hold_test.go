package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/config"
)

// The spare has no show catalog yet, and so no hold of its own.
func TestSpareOfALostNodeKeepsThePartsThatWaitForTheArchive(t *testing.T) {
	t.Parallel()
	f := newFixtureWithServices(t, func(node *config.Node) { node.Retention = time.Second }, func(service *Service) {
		service.SetExpiryHold(func() (time.Time, bool) { return time.Unix(0, 0), service.env.Self.Name != "d" })
	}, "a", "b", "c", "d")
	f.publish(f.acquire("a"), 5)
	publishedAt := time.Now().UnixMilli()
	f.waitUntil(func() bool { return f.getCutoff("d") > publishedAt })
	f.cluster.Stop("b")
	f.lengthenSilence("a", "b")
	f.lengthenSilence("c", "b")
	f.waitForReplicas("a", "d", "c")
	f.waitUntil(func() bool { return f.getCutoff("d") < publishedAt })
	for key, expected := range f.saved {
		require.Equal(t, expected, f.services["d"].readSaved(key).Payload, key)
	}
}

func TestPeerHoldLowersTheCutoffButNotBelowEvictedParts(t *testing.T) {
	holds := expiryHolds{own: noHold, peers: map[string]peerHold{}}
	require.EqualValues(t, 100_000, holds.limitCutoff(100_000, 99_000, time.Second, false))
	holds.peers["a"] = peerHold{from: 20_000}
	require.EqualValues(t, 20_000, holds.limitCutoff(100_000, 100_000, time.Second, false))
	require.EqualValues(t, 28_000, holds.limitCutoff(100_000, 20_000, time.Second, true))
	require.EqualValues(t, 28_000, holds.limitCutoff(100_000, 28_000, time.Second, false))
	holds.peers["a"] = peerHold{from: noHold}
	require.EqualValues(t, 100_000, holds.limitCutoff(100_000, 28_000, time.Second, false))
}
