package api

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/health"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/node/replica"
)

// startMovedChannelFixture has a registry in which d, e and f have replaced a, b and c, and disks from before that, as after a restore.
func startMovedChannelFixture(t *testing.T) (*registryFixture, *cluster.Channel) {
	f := startRemovalFixture(t, "d", "e", "f")
	channel, err := registry.NewClient(f.Node("a").Environment).UpdateChannel(t.Context(), "ch0", func(channel *cluster.Channel) error {
		channel.Replicas, channel.ReplicaVersion = []string{"d", "e", "f"}, 3
		return nil
	})
	require.NoError(t, err)
	f.requireStatus(http.StatusNoContent, "a", "PUT /v1/nodes/c/drain", "")
	return f, channel
}

func (f *registryFixture) startReplicas(names ...string) {
	for _, name := range names {
		node := f.Node(name)
		_, err := registry.NewClient(node.Environment).GetRevision(f.t.Context())
		require.NoError(f.t, err)
		service, err := replica.New(node.Environment, nil)
		require.NoError(f.t, err)
		node.Run(service.Run)
	}
}

func TestStoppedNodeWithUnlistedHistoryCannotBeRemoved(t *testing.T) {
	f, _ := startMovedChannelFixture(t)
	requireRefusal := func(path string) {
		t.Helper()
		require.Contains(t, string(f.requireStatus(http.StatusConflict, "a", "DELETE "+path, "")), "may have history")
	}
	health.Serve(f.Node("c").Transport, func() health.Status { return health.Status{Work: health.Work{UnlistedChannelCount: 1}} })
	requireRefusal("/v1/nodes/c")
	requireRefusal("/v1/nodes/c?disk_lost=true")
	f.Stop("c")
	requireRefusal("/v1/nodes/c")
	f.startReplicas("a", "b", "d", "e", "f")
	requireRefusal("/v1/nodes/c")
	requireRefusal("/v1/sites/c")
	f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/nodes/c?disk_lost=true", "")
}

func TestStoppedNodeCanBeRemovedAfterTheSearch(t *testing.T) {
	f, channel := startMovedChannelFixture(t)
	f.startReplicas("a", "b", "c", "d", "e", "f")
	reader := replica.NewReader(f.Node("a").Environment)
	require.Eventually(t, func() bool { return !reader.IsSearching(t.Context(), "ch0", &channel.ReplicaSet) }, time.Minute, 50*time.Millisecond)
	f.Stop("c")
	f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/nodes/c", "")
}
