package directory

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/cluster/clustertest"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/statefile"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

// loadRegionalCopy starts a regional node that can only save and load.
func loadRegionalCopy(dataDirectory string, clusterID uint64) (*savedCopy, error) {
	return loadSavedCopy(&service.Environment{
		Config: config.Node{DataDirectory: dataDirectory}, Self: cluster.Node{Role: cluster.RoleRegional},
		Directory: cluster.NewDirectory(cluster.Membership{ClusterID: clusterID}), Logger: slog.New(slog.DiscardHandler),
	})
}

func requireRegionalCopy(t require.TestingT, dataDirectory string, clusterID uint64) *savedCopy {
	loaded, err := loadRegionalCopy(dataDirectory, clusterID)
	require.NoError(t, err)
	return loaded
}

func TestSavedDirectoryRoundTrip(t *testing.T) {
	dataDirectory := t.TempDir()
	property.Check(t, func(t *rapid.T) {
		written := clustertest.DrawRegistry(t)
		require.NoError(t, os.RemoveAll(filepath.Join(dataDirectory, FileName)))
		writer := requireRegionalCopy(t, dataDirectory, written.GetClusterID())
		writer.env.Directory.Apply(written)
		require.NoError(t, writer.save())
		clustertest.RequireEqualRegistries(t, written, requireRegionalCopy(t, dataDirectory, written.GetClusterID()).env.Directory.ChangesSince(0))
		read, err := ReadFile(writer.path)
		require.NoError(t, err)
		clustertest.RequireEqualRegistries(t, written, read)
	})
}

func TestSavedDirectoryIsUsedOnlyInItsOwnCluster(t *testing.T) {
	dataDirectory := t.TempDir()
	writer := requireRegionalCopy(t, dataDirectory, 7)
	// A record can arrive before the first copy of the registry.
	writer.env.Directory.Apply(cluster.Update{Channels: []*cluster.Channel{{ID: "show", Revision: 9}}})
	require.NoError(t, writer.save())

	_, err := loadRegionalCopy(dataDirectory, 0)
	require.ErrorContains(t, err, "has cluster_id 7, but members_file")
	require.Len(t, requireRegionalCopy(t, dataDirectory, 7).env.Directory.ChangesSince(0).Channels, 1)

	require.Zero(t, requireRegionalCopy(t, dataDirectory, 8).env.Directory.ChangesSince(0))
	require.NoFileExists(t, writer.path)
	archived, err := filepath.Glob(writer.path + ".replaced-*")
	require.NoError(t, err)
	require.Len(t, archived, 1)
}

// changeChannels replaces the records of the first channelCount channels, and saves them.
func (c *savedCopy) changeChannels(t *testing.T, channelCount int) {
	for number := range channelCount {
		revision := c.env.Directory.Revision() + 1
		c.env.Directory.Apply(cluster.Update{Revision: revision, Channels: []*cluster.Channel{{ID: fmt.Sprint("show-", number), Revision: revision}}})
	}
	require.NoError(t, c.save())
}

func TestSavingAChangeWritesOnlyThatChangeUntilTheFileHasDoubled(t *testing.T) {
	dataDirectory := t.TempDir()
	requireRegionalCopy(t, dataDirectory, 0).changeChannels(t, 100)
	rewriteCount := 0
	for range 120 {
		writer := requireRegionalCopy(t, dataDirectory, 0)
		before, err := os.Stat(writer.path)
		require.NoError(t, err)
		writer.changeChannels(t, 1)
		after, err := os.Stat(writer.path)
		require.NoError(t, err)
		if !os.SameFile(before, after) {
			rewriteCount++
		}
		require.Equal(t, writer.env.Directory.ChangesSince(0), requireRegionalCopy(t, dataDirectory, 0).env.Directory.ChangesSince(0))
	}
	require.Equal(t, 2, rewriteCount)
}

func TestChangeAfterAnIncompleteAppendIsSaved(t *testing.T) {
	dataDirectory := t.TempDir()
	writer := requireRegionalCopy(t, dataDirectory, 0)
	writer.changeChannels(t, 20)
	intact, err := os.Stat(writer.path)
	require.NoError(t, err)
	writer.changeChannels(t, 1)
	content, err := os.ReadFile(writer.path)
	require.NoError(t, err)
	for size := int(intact.Size()); size < len(content); size += 7 {
		require.NoError(t, os.WriteFile(writer.path, content[:size], 0o600))
		restarted := requireRegionalCopy(t, dataDirectory, 0)
		require.EqualValues(t, 20, restarted.env.Directory.Revision())
		restarted.changeChannels(t, 2)
		require.Equal(t, restarted.env.Directory.ChangesSince(0), requireRegionalCopy(t, dataDirectory, 0).env.Directory.ChangesSince(0))
	}
}

func TestLargeDirectoryIsSavedInPages(t *testing.T) {
	dataDirectory := t.TempDir()
	writer := requireRegionalCopy(t, dataDirectory, 0)
	writer.changeChannels(t, 1)
	writer.changeChannels(t, cluster.PageSize+10)
	restarted := requireRegionalCopy(t, dataDirectory, 0)
	require.Equal(t, writer.env.Directory.ChangesSince(0), restarted.env.Directory.ChangesSince(0))
	require.Greater(t, restarted.appendLimit, cluster.PageSize)

	pages, err := statefile.ReadAll[cluster.Update](writer.path)
	require.NoError(t, err)
	require.Len(t, pages, 2)
	require.Zero(t, pages[0].Revision, "a file that is cut short must not count as complete")
}
