package ingest

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/catalog"
)

func TestHostThatWasReplacedBeforeARestoreIsRefused(t *testing.T) {
	archiveDirectory := t.TempDir()
	f := newConfiguredFixture(t, func(node *config.Node) { node.Archive = "file://" + archiveDirectory })
	restoredAt := time.Now()
	successorStart := restoredAt.Add(-time.Second)
	content, err := json.Marshal(catalog.Catalog{Version: catalog.Version, Shows: []*catalog.Show{{
		ID: "lost", Span: catalog.Span{First: media.FirstIndex(1), Next: media.FirstIndex(1) + 1}, LastIndexTime: restoredAt,
		Timeline: &catalog.Timeline{Periods: catalog.Periods{{Session: uint64(successorStart.UnixMicro())}}, Segments: []catalog.Segment{{}}},
	}}})
	require.NoError(t, err)
	for _, name := range []string{"started.1.v1.json", "lost/source/start.v1.json"} {
		path := filepath.Join(archiveDirectory, testChannel, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	membership := f.cluster.Membership
	membership.ClusterID = uint64(restoredAt.UnixMicro())
	for _, node := range membership.Nodes {
		f.cluster.Node(node.Name).Directory.Apply(cluster.Update{Membership: &membership, MembershipRevision: 100})
	}
	require.ErrorIs(t, f.openControlLane().startSession(successorStart.Add(-time.Second)), client.ErrReplaced)
	require.NoError(t, f.openControlLane().startSession(successorStart))
}
