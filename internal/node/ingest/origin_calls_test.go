package ingest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/network/transport"
)

func TestCallOfTheOriginGetsAMajorityOfSlowReplicasWhileTheFirstStalls(t *testing.T) {
	f := newFixture(t)
	for name, delay := range map[string]time.Duration{"a": time.Hour, "b": 2 * originHedgeDelay, "c": 3 * originHedgeDelay} {
		transport.Serve(f.cluster.Node(name).Transport, methodGetShowStatus, func(ctx context.Context, _, _ string) (originReply[ShowStatus], error) {
			select {
			case <-time.After(delay):
			case <-ctx.Done():
			}
			return originReply[ShowStatus]{State: StateEnded}, ctx.Err()
		})
	}
	status, err := GetShowStatus(t.Context(), f.cluster.Node("d").Environment, testChannel)
	require.NoError(t, err)
	require.Equal(t, StateEnded, status.State)
}
