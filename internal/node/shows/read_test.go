package shows

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/storage/catalog"
)

func TestShowThatALifecycleRuleRemovedCountsAsExpired(t *testing.T) {
	running := servicetest.Start(t, servicetest.Options{
		Nodes:     []cluster.Node{{Name: "a", Role: cluster.RoleRegional, Region: "a"}},
		Configure: func(node *config.Node) { node.Archive = "file://" + t.TempDir() },
	})
	service, err := New(running.Node("a").Environment, emptyLog{})
	require.NoError(t, err)
	c := service.requireChannel(channelKey{ID: "ch0"})
	show := &catalog.Show{ID: "20270102T120000Z-0", Span: catalog.Span{Next: 50}, LastIndexTime: time.Now(), HasEnded: true}
	c.catalog.Shows = []*catalog.Show{show}
	scan, playlist := scanRequest{Span: catalog.Span{Next: 100}}, fileRequest{ShowID: show.ID, Name: "v0.m3u8"}

	// An empty store may be a directory that is not mounted.
	_, _, err = c.scanArchive(t.Context(), scan)
	require.Error(t, err)
	_, err = c.readFile(t.Context(), playlist)
	require.Error(t, err)

	_, err = service.archive.Put(t.Context(), "ch0/"+c.formatListName(), "", []byte("{}"), "")
	require.NoError(t, err)
	records, next, err := c.scanArchive(t.Context(), scan)
	require.NoError(t, err)
	require.Empty(t, records)
	require.Equal(t, show.Next, next)
	_, err = c.readArchivedSlot(t.Context(), media.PartKey{Channel: "ch0", Index: 5}, false)
	require.ErrorIs(t, err, replica.ErrRemoved)
	file, err := c.readFile(t.Context(), playlist)
	require.NoError(t, err)
	require.Equal(t, FileExpired, file.Status)
}
