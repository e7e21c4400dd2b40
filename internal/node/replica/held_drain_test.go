package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/config"
)

// A spare may have no room for those parts.
func TestDrainWaitsWhilePartsWaitForTheArchive(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(node *config.Node) { node.Retention = 2 * time.Second }, "a", "b", "c", "d")
	f.isExpiryHeld.Store(true)
	f.publish(f.acquire("a"), 5)
	f.waitUntil(func() bool {
		service := f.services["a"]
		service.lock()
		defer service.unlock()
		return service.isExpiryHeld
	})
	f.drain("c")
	require.Never(t, func() bool { return f.getChannel().ReplicaVersion > 0 || len(f.getChannel().ProposedReplicas) > 0 }, 3*maintenanceInterval, tickInterval)
	f.isExpiryHeld.Store(false)
	f.waitForReplicas("a", "b", "d")
}
