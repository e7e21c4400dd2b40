package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func TestEventEntriesAreListedWithAnOpenEndAfterTwoReplicaLosses(t *testing.T) {
	f := startShowAfterTwoReplicaLosses(t)
	start := f.getTime().Add(-time.Second)
	var entries []media.IndexEntry
	listEntries := func() bool {
		var err error
		entries, err = ListEventEntries(t.Context(), f.cluster.Node("d").Environment, testChannel, start)
		return err == nil && len(entries) > 0 && !IsOpenEnd(&entries[0])
	}
	f.waitUntil(listEntries)
	require.Equal(t, media.FirstIndex(2)-1, entries[len(entries)-1].Index)

	f.startServices(f.cluster.Restart("c"))
	f.waitUntil(func() bool { return listEntries() && !IsOpenEnd(&entries[len(entries)-1]) })
}
