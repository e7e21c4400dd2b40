package ingest

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
)

func TestArchiveHasAnEventUntilItsIDExpiresOrItsChannelIsDeleted(t *testing.T) {
	f := newConfiguredFixture(t, func(node *config.Node) { node.Retention = 10 * time.Second })
	f.cluster.Stop("c")
	archive := newEventArchive(f.cluster.Node("d").Environment)
	var current SavedEvent
	for index, age := range []time.Duration{2 * eventIDLifetime, 0} {
		current = SavedEvent{Event: media.Event{ID: "bid"}, PartIndex: media.FirstIndex(1) + uint64(index), ProgramTime: f.getTime().Add(-age).UTC()}
		f.waitUntil(func() bool {
			return archive.saveBatch(t.Context(), testChannel, &eventBatch{events: []SavedEvent{current}}) == nil
		})
	}
	f.cluster.Stop("a")
	_, err := archive.fetchBatches(t.Context(), testChannel)
	require.Error(t, err, "the two silent regions may have the only copies")

	newEventArchive(f.cluster.Restart("c").Environment)
	restarted := newEventArchive(f.cluster.Restart("b").Environment)
	fetchBatches := func() (batches [][]SavedEvent) {
		f.waitUntil(func() bool { batches, err = archive.fetchBatches(t.Context(), testChannel); return err == nil })
		return batches
	}
	require.Equal(t, [][]SavedEvent{{current}}, fetchBatches())
	restarted.removeExpiredFiles()
	files, err := os.ReadDir(restarted.path)
	require.NoError(t, err)
	require.Len(t, files, 1)

	f.record.LastDeletion = &cluster.Deletion{Generation: 1}
	f.cluster.PutChannel(f.record)
	require.Empty(t, fetchBatches())
}

func TestArchivedEventIsCopiedToAnEmptyDiskAndToANewReplica(t *testing.T) {
	f := newConfiguredFixture(t, func(node *config.Node) { node.Retention = 10 * time.Second })
	archive := newEventArchive(f.cluster.Node("d").Environment)
	batch := &eventBatch{events: []SavedEvent{{Event: media.Event{ID: "bid"}, PartIndex: media.FirstIndex(1), ProgramTime: f.getTime().UTC()}}}
	f.waitUntil(func() bool { return archive.saveBatch(t.Context(), testChannel, batch) == nil })
	waitForCopy := func(name string) {
		f.waitUntil(func() bool {
			batches, _ := archive.downloadBatches(t.Context(), name, testChannel)
			return len(batches) == 1
		})
	}
	for _, name := range replicaNames {
		f.cluster.Stop(name)
		path := f.cluster.Node(name).Config.DataDirectory
		require.NoError(t, os.Rename(path, path+".replaced"))
		f.startServices(f.cluster.Restart(name))
		waitForCopy(name)
	}
	f.record.ReplicaSet = cluster.ReplicaSet{Generation: 2, Replicas: []string{"a", "b", "d"}, CreatedAt: f.getTime()}
	f.cluster.PutChannel(f.record)
	waitForCopy("d")
}
