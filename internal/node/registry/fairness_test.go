package registry

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

func TestDistantCallerIsNotStarved(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	c.putPriority("ch0", 1)
	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	writers.Go(func() {
		for near := NewClient(c.Node("m0").Environment); ctx.Err() == nil; {
			_, _ = near.UpdateChannel(ctx, "ch0", func(channel *cluster.Channel) error { channel.AccessVersion++; return nil })
		}
	})
	_, err := c.client.UpdateChannel(ctx, "ch0", func(channel *cluster.Channel) error {
		time.Sleep(300 * time.Millisecond) // The latency of a distant region.
		channel.Ended = true
		return nil
	})
	require.NoError(t, err)
}
