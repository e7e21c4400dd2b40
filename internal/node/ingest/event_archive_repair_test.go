package ingest

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/config"
	"github.com/sobel-market/livedge/internal/knownbug"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/transport"
)

func TestNodeOnAnEmptyDiskIsReadyOnlyAfterCopyingTheEventArchive(t *testing.T) {
	knownbug.ExpectFailure(t, "LOSS-3", func(t *testing.T) {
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
	})
}
