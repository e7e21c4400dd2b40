package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// The default topology has three regions, so the lost replica has no spare.
func TestReplicasRestartInTurnWhileTheThirdIsLost(t *testing.T) {
	t.Parallel()
	api := newAPIClient(t, startCluster(t, launcher.Options{}))
	ended := startHost(t, api.Cluster, createChannel(t, api.Cluster, "ended", "east"), endShowOnStop)
	startHost(t, api.Cluster, createChannel(t, api.Cluster, "live", "east"), useLowBitrates)
	endedParts := api.waitForParts("ended", media.TrackVideo0, 5)
	require.NoError(t, ended.stop())
	require.NoError(t, api.Kill(t.Context(), "north-regional-0"))
	// The node counts as lost after 20 s, and the recovery snapshots follow within 2 s.
	time.Sleep(30 * time.Second)

	for _, name := range []string{"west-regional-0", "east-regional-0"} {
		require.NoError(t, api.Kill(t.Context(), name))
		require.NoError(t, api.Restart(t.Context(), name, ""))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		t.Cleanup(cancel)
		require.NoError(t, api.WaitUntilReady(ctx, name))
		require.Equal(t, endedParts, api.waitForParts("ended", media.TrackVideo0, 5))
		api.waitForParts("live", media.TrackVideo0, 5)
		waitUntil(t, time.Minute, func() error {
			if status, body := api.send("POST /v1/channels/live/events", `{"type":"bid","id":"`+name+`"}`); status >= 300 {
				return fmt.Errorf("the bid has status %d: %s", status, body)
			}
			return nil
		})
	}
}

// A graceful stop leaves a recovery snapshot although the third replica does not count as lost yet.
func TestReplicaRestartsGracefullySoonAfterTheLossOfASite(t *testing.T) {
	t.Parallel()
	api := newAPIClient(t, startCluster(t, launcher.Options{}))
	ended := startHost(t, api.Cluster, createChannel(t, api.Cluster, "ended", "east"), endShowOnStop)
	endedParts := api.waitForParts("ended", media.TrackVideo0, 5)
	require.NoError(t, ended.stop())
	require.NoError(t, api.Kill(t.Context(), "north-regional-0"))
	time.Sleep(2 * time.Second)

	for _, name := range []string{"west-regional-0", "east-regional-0"} {
		require.NoError(t, api.ApplyFault(t.Context(), launcher.NodeFault{Node: name, Action: launcher.ActionStop}))
		require.NoError(t, api.Restart(t.Context(), name, ""))
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		t.Cleanup(cancel)
		require.NoError(t, api.WaitUntilReady(ctx, name))
		require.Equal(t, endedParts, api.waitForParts("ended", media.TrackVideo0, 5))
	}
	status, body := api.send("GET /v1/channels/ended/recording.json", "")
	require.Equal(t, 200, status, "%.200s", body)
}
