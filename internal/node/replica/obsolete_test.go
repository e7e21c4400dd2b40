package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// A peer with an old directory could otherwise give the node a replica index in a stream that nobody else keeps.
func TestRestartForgetsTheStreamOfADeletedChannel(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	f.publish(f.acquire("a"), 1)
	_, err := f.UpdateChannel(t.Context(), testChannel, func(channel *cluster.Channel) error { channel.Deleted = true; return nil })
	require.NoError(t, err)
	f.restart("a")
	service := f.services["a"]
	f.waitUntil(func() bool {
		service.mutex.Lock()
		defer service.unlock()
		return service.hasBaseline && !service.machine.HasStream(replication.StreamID{Channel: testChannel, Generation: 1})
	})
}
