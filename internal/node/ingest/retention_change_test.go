package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/config"
)

func TestEventIsArchivedBeforeAShortenedRetentionExpiresItsEntry(t *testing.T) {
	retention := time.Hour
	f := newConfiguredFixture(t, func(node *config.Node) { node.Retention = retention })
	f.startHost(nil)
	f.waitForParts(1)
	first, err := f.appendEvent("bid", 10)
	require.NoError(t, err)
	f.waitForParts(10)

	retention = time.Second
	for _, name := range replicaNames {
		f.startServices(f.cluster.Restart(name))
	}
	archive := f.getArchive("a")
	f.waitUntil(func() bool {
		batches, _ := archive.fetchBatches(t.Context(), testChannel)
		return len(batches) > 0 && batches[0][0].PartIndex == first.PartIndex
	})
}

func TestArchiveIsReadAfterTheRetentionIsLengthened(t *testing.T) {
	f := newFixture(t)
	f.archiveEvent(0, "a", "b")
	archive := f.getArchive("a")
	f.waitUntil(func() bool {
		batches, _ := archive.fetchBatches(t.Context(), testChannel)
		// The third replica's repair can copy the event before this read.
		return len(batches) == 2 || len(batches) == len(replicaNames)
	})
}

func TestNodeWithALengthenedRetentionCopiesTheArchiveToAnEmptyDisk(t *testing.T) {
	f := newFixture(t)
	f.cluster.Stop("a")
	f.archiveEvent(0, "b")
	restarted := f.startServices(f.cluster.Restart("a"))
	f.waitUntil(func() bool { batches, _, _ := restarted.archive.readBatches(testChannel); return len(batches) == 1 })
}
