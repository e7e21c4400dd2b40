package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStreamWithALostReplicaIsNotHealthy(t *testing.T) {
	f := newFixture(t, nil, "a", "b", "c")
	f.publish(f.acquire("a"), 1)
	f.waitUntilRepaired("a")
	f.cluster.Stop("c")
	f.lengthenSilence("a", "c")
	service := f.services["a"]
	var counts streamCounts
	f.waitUntil(func() bool {
		service.lock()
		defer service.unlock()
		counts = service.countStreams()
		return counts.missingCopy == 1
	})
	require.Zero(t, counts.healthy)
}
