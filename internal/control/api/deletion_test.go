package api

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/registry"
)

func TestChannelWithUnsavedFramesCanBeDeleted(t *testing.T) {
	f := startRemovalFixture(t)
	var isSaved atomic.Bool
	f.serveUnsavedFrames(func() bool { return !isSaved.Load() })
	f.startDeletionCompleter()
	f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/channels/ch0", "")
	for _, request := range []string{"GET /v1/channels/ch0", "GET /v1/channels/ch0/recording.json", "POST /v1/channels/ch0/end", "DELETE /v1/channels/ch0"} {
		f.requireStatus(http.StatusNotFound, "a", request, "")
	}
	f.requireStatus(http.StatusNotFound, "a", "PATCH /v1/channels/ch0", `{"ended":false}`)
	require.NotContains(t, string(f.requireStatus(http.StatusOK, "a", "GET /v1/channels", "")), "ch0")
	require.Eventually(t, func() bool { return f.Node("edge").Directory.GetChannelRecord("ch0").Deleted }, time.Minute, time.Millisecond)
	require.Contains(t, string(f.requireStatus(http.StatusServiceUnavailable, "a", "POST /v1/channels", `{"id":"ch0"}`)), "not saved for the archive")
	record := f.Node("b").Directory.GetChannelRecord("ch0")
	require.True(t, record.Ended && record.Private && record.StreamKeyHash == "" && !record.Deleted, "the replicas must continue: %+v", record)

	isSaved.Store(true)
	require.Eventually(t, func() bool { return f.Node("b").Directory.GetChannelRecord("ch0").Deleted }, time.Minute, time.Millisecond)
	f.requireStatus(http.StatusCreated, "a", "POST /v1/channels", `{"id":"ch0"}`)
}

func TestDeletionOutlastsTheReplaysOfAnUnreachableEdge(t *testing.T) {
	f := startRemovalFixture(t)
	f.Stop("edge")
	for _, expected := range []int{http.StatusNoContent, http.StatusNotFound} {
		startedAt := time.Now()
		f.requireStatus(expected, "a", "DELETE /v1/channels/ch0", "")
		require.GreaterOrEqual(t, time.Since(startedAt), 6*time.Second)
	}
}

func TestEdgeThatAsksAReplicaTakesAChannelThatIsBeingDeletedForATombstone(t *testing.T) {
	f := startRemovalFixture(t)
	edge := f.Node("edge")
	require.Eventually(t, func() bool { return edge.Directory.GetChannelRecord("ch0").Revision > 0 }, time.Minute, time.Millisecond)
	for _, name := range []string{"a", "b", "c"} {
		record := edge.Directory.GetChannelRecord("ch0")
		record.Revision, record.IsDeleting = record.Revision+1000, true
		transport.Serve(f.Node(name).Transport, "directory.get_record", func(context.Context, string, string) (cluster.Channel, error) { return record, nil })
	}
	require.Eventually(t, func() bool { return directory.Refresh(t.Context(), edge.Environment, "ch0") == nil }, time.Minute, time.Millisecond)
	require.True(t, edge.Directory.GetChannelRecord("ch0").Deleted)
}

func TestChannelThatIsDeletedWithoutAQuorumKeepsItsReplicas(t *testing.T) {
	f := startRemovalFixture(t)
	f.Node("a").Config.Archive = "file:///archive"
	var hasQuorum atomic.Bool
	for _, name := range []string{"a", "b", "c"} {
		transport.Serve(f.Node(name).Transport, "ingest.HasUnsavedFrames", func(context.Context, string, string) (bool, error) {
			if name != "a" && !hasQuorum.Load() {
				return false, context.DeadlineExceeded
			}
			return false, nil
		})
	}
	f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/channels/ch0", "")
	require.False(t, f.Node("a").Directory.GetChannelRecord("ch0").Deleted)
	hasQuorum.Store(true)
	require.Contains(t, string(f.requireStatus(http.StatusCreated, "a", "POST /v1/channels", `{"id":"ch0"}`)), `"generation":1`)
}

// A spare, or a replica with a new disk, has no chunk log, so two replicas without chunks prove nothing.
func TestDeletionWaitsForTheOnlyReplicaWithUnsavedFrames(t *testing.T) {
	for name, holderError := range map[string]error{"answers": nil, "is silent": context.DeadlineExceeded} {
		t.Run(name, func(t *testing.T) {
			f := startRemovalFixture(t)
			f.Node("a").Config.Archive = "file:///archive"
			for _, name := range []string{"a", "b"} {
				transport.Serve(f.Node(name).Transport, "ingest.HasUnsavedFrames", func(context.Context, string, string) (bool, error) { return false, nil })
			}
			transport.Serve(f.Node("c").Transport, "ingest.HasUnsavedFrames", func(context.Context, string, string) (bool, error) { return true, holderError })
			f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/channels/ch0", "")
			record := f.Node("a").Directory.GetChannelRecord("ch0")
			require.True(t, record.IsDeleting && !record.Deleted, "the replicas must continue: %+v", record)
		})
	}
}

func (f *registryFixture) startDeletionCompleter() {
	node := f.Node("registry")
	server := &Server{env: node.Environment, registry: registry.NewClient(node.Environment)}
	node.Run(server.CompleteDeletions)
}

func (f *registryFixture) serveUnsavedFrames(hasUnsavedFrames func() bool) {
	for _, name := range []string{"a", "b", "c"} {
		transport.Serve(f.Node(name).Transport, "ingest.HasUnsavedFrames", func(context.Context, string, string) (bool, error) { return hasUnsavedFrames(), nil })
	}
}
