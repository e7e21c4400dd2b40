package ingest

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
)

func TestNodeOnAnEmptyDiskIsReadyOnlyAfterCopyingTheEventArchive(t *testing.T) {
	f := newConfiguredFixture(t, func(node *config.Node) { node.Retention = 10 * time.Second })
	archive := newEventArchive(f.cluster.Node("d").Environment)
	batch := &eventBatch{events: []SavedEvent{{Event: media.Event{ID: "bid"}, PartIndex: media.FirstIndex(1), ProgramTime: f.getTime().UTC()}}}
	f.waitUntil(func() bool { return archive.saveBatch(t.Context(), testChannel, batch) == nil })
	f.cluster.Stop("a")
	path := f.cluster.Node("a").Config.DataDirectory
	require.NoError(t, os.Rename(path, path+".replaced"))

	// The copy cannot finish before availableAt, which simulates a large archive.
	availableAt := time.Now().Add(5 * time.Second)
	for _, name := range []string{"b", "c"} {
		source := newEventArchive(f.cluster.Node(name).Environment)
		transport.Serve(source.env.Transport, methodListArchivedEvents, func(ctx context.Context, peer, channel string) ([][]SavedEvent, error) {
			if time.Now().Before(availableAt) {
				return nil, errors.New("the test delays the download of the archive")
			}
			return source.serveListArchivedEvents(ctx, peer, channel)
		})
	}
	restarted := f.startServices(f.cluster.Restart("a"))
	f.waitUntil(func() bool { return f.cluster.Node("a").CheckReady() == nil })
	batches, err := restarted.archive.serveListArchivedEvents(t.Context(), "d", testChannel)
	require.NoError(t, err)
	require.Len(t, batches, 1, `archived batches on node "a" when it is ready`)
}

// archiveEvent stores one event of the entry at offset on the named nodes only.
func (f *fixture) archiveEvent(offset uint64, names ...string) {
	event := SavedEvent{Event: media.Event{ID: "bid"}, PartIndex: media.FirstIndex(1) + offset, ProgramTime: f.getTime().UTC()}
	for _, name := range names {
		_, err := f.getArchive(name).serveArchiveEvents(f.Context(), name, archiveRequest{testChannel, []SavedEvent{event}})
		require.NoError(f, err)
	}
}

func (f *fixture) getArchive(name string) *eventArchive {
	return newEventArchive(f.cluster.Node(name).Environment)
}

func (f *fixture) corruptFirstArchiveFile(name string) archiveFile {
	var files []archiveFile
	f.waitUntil(func() bool {
		files, _ = f.getArchive(name).listFiles(func(string, bool) bool { return true })
		return len(files) > 0
	})
	require.NoError(f, os.WriteFile(files[0].path, []byte("corrupt"), 0o600))
	return files[0]
}

func shortenRetention(node *config.Node) { node.Retention = 10 * time.Second }

func TestCorruptArchiveFileIsRepairedWithoutARead(t *testing.T) {
	f := newConfiguredFixture(t, shortenRetention)
	f.archiveEvent(0, "b")
	f.cluster.Stop("a")
	restarted := f.startServices(f.cluster.Restart("a"))
	f.waitUntil(func() bool { return len(restarted.repair.listUncopiedPeers(testChannel)) == 0 })
	file := f.corruptFirstArchiveFile("a")
	f.waitUntil(func() bool { events, _ := file.readEvents(); return len(events) == 1 })
}

func TestCorruptArchiveFileWithoutACopyBlocksNoRepairAndIsNotIgnored(t *testing.T) {
	f := newConfiguredFixture(t, shortenRetention)
	f.cluster.Stop("a")
	f.cluster.Stop("c")
	f.archiveEvent(0, "b")
	f.archiveEvent(1, "b")
	f.corruptFirstArchiveFile("b")
	f.startServices(f.cluster.Restart("c"))
	restarted := f.startServices(f.cluster.Restart("a"))
	f.waitUntil(func() bool { batches, _, _ := restarted.archive.readBatches(testChannel); return len(batches) == 1 })
	f.waitForArchiveError(restarted.archive, "no intact copy")
}

// waitForArchiveError requires every fetchBatches to fail until its error contains expected.
func (f *fixture) waitForArchiveError(archive *eventArchive, expected string) {
	var err error
	f.waitUntil(func() bool {
		_, err = archive.fetchBatches(f.Context(), testChannel)
		return err == nil || strings.Contains(err.Error(), expected)
	})
	require.ErrorContains(f, err, expected)
}

func TestEmptyArchiveDoesNotDenyTheEventsOfASilentNode(t *testing.T) {
	f := newConfiguredFixture(t, shortenRetention)
	// The disk that "a" had and that of "c" may have the only copies of an event.
	f.cluster.Stop("a")
	f.cluster.Stop("c")
	restarted := f.startServices(f.cluster.Restart("a"))
	f.waitUntil(func() bool { return restarted.repair.checkReady() == nil })
	f.waitForArchiveError(restarted.archive, "node a has not copied")
	f.startServices(f.cluster.Restart("c"))
	f.waitUntil(func() bool { _, err := restarted.archive.fetchBatches(t.Context(), testChannel); return err == nil })
}

func TestArchiveIsCompleteAfterACatchUpWithoutALostNode(t *testing.T) {
	f := newConfiguredFixture(t, shortenRetention)
	f.cluster.Stop("b")
	partner := f.startServices(f.cluster.Restart("b"))
	// Node "c" is a former replica, so a catch-up does not need it.
	f.record.ReplicaSet = cluster.ReplicaSet{Generation: 2, Replicas: []string{"a", "b", "d"}, FormerReplicas: map[string]int{"c": 2}, CreatedAt: f.getTime()}
	f.cluster.PutChannel(f.record)
	f.waitUntil(func() bool { return partner.repair.isRepaired(testChannel) && f.cluster.Node("b").CheckReady() == nil })
	f.archiveEvent(0, "a", "c")
	f.cluster.Stop("c")
	f.waitUntil(func() bool { batches, _, _ := partner.archive.readBatches(testChannel); return len(batches) == 1 })

	f.cluster.Stop("a")
	require.NoError(t, os.RemoveAll(f.getArchive("a").path))
	restarted := f.startServices(f.cluster.Restart("a"))
	f.waitUntil(func() bool {
		batches, _ := restarted.archive.fetchBatches(t.Context(), testChannel)
		return len(batches) > 0
	})
}

func TestArchiveIsIncompleteIfADiskIsLostBeforeItsEventsAreCopied(t *testing.T) {
	f := newConfiguredFixture(t, shortenRetention)
	// Node "c" is a former replica, so a catch-up does not need it.
	f.record.ReplicaSet = cluster.ReplicaSet{Generation: 2, Replicas: []string{"a", "b", "d"}, FormerReplicas: map[string]int{"c": 2}, CreatedAt: f.getTime()}
	f.cluster.PutChannel(f.record)
	// The disks of "a" and "c" may have the only copies of an event.
	f.cluster.Stop("a")
	f.cluster.Stop("c")
	restarted := f.startServices(f.cluster.Restart("a"))
	f.waitUntil(func() bool {
		return restarted.repair.checkReady() == nil && isSilent(restarted.env, "c") && restarted.replicas.HasCaughtUpWithout(testChannel, "c")
	})
	f.waitForArchiveError(restarted.archive, "node a has not copied")
}
