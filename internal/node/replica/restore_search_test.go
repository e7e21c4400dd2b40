package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// The replicas keep their disks through a restore, and the stopped node has never held the channel.
func TestRestoreOnIntactDisksNeedsNoUnrelatedNode(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-28", func(t *testing.T) {
		names := []string{"a", "b", "c", "unrelated"}
		f := newFixture(t, nil, names...)
		f.publish(f.acquire("a"), 20)
		for _, name := range names {
			f.cluster.Stop(name)
		}
		_, err := f.UpdateChannel(t.Context(), testChannel, func(channel *cluster.Channel) error {
			channel.ReplicaVersion += 20_000
			return nil
		})
		require.NoError(t, err)
		f.restart(names[:3]...)
		require.Eventually(t, func() bool { return f.getScanError() == nil }, 30*time.Second, 100*time.Millisecond)
	})
}
