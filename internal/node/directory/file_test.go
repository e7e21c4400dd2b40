package directory

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/cluster/clustertest"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

// newRegionalService returns a service that can only save and load.
func newRegionalService(dataDirectory string, clusterID uint64) *Service {
	return &Service{env: &service.Environment{
		Config: config.Node{DataDirectory: dataDirectory}, Self: cluster.Node{Role: cluster.RoleRegional},
		Directory: cluster.NewDirectory(cluster.Membership{ClusterID: clusterID}), Logger: slog.New(slog.DiscardHandler),
	}}
}

func TestSavedDirectoryRoundTrip(t *testing.T) {
	dataDirectory := t.TempDir()
	property.Check(t, func(t *rapid.T) {
		written := clustertest.DrawRegistry(t)
		writer := newRegionalService(dataDirectory, written.GetClusterID())
		writer.env.Directory.Apply(written)
		require.NoError(t, writer.save())
		read, err := newRegionalService(dataDirectory, written.GetClusterID()).load()
		require.NoError(t, err)
		clustertest.RequireEqualRegistries(t, written, read)
	})
}

func TestSavedDirectoryIsUsedOnlyInItsOwnCluster(t *testing.T) {
	dataDirectory := t.TempDir()
	writer := newRegionalService(dataDirectory, 7)
	// A record can arrive before the first copy of the registry.
	writer.env.Directory.Apply(cluster.Update{Channels: []*cluster.Channel{{ID: "show", Revision: 9}}})
	require.NoError(t, writer.save())

	_, err := newRegionalService(dataDirectory, 0).load()
	require.ErrorContains(t, err, "has cluster_id 7, but members_file")
	saved, err := newRegionalService(dataDirectory, 7).load()
	require.NoError(t, err)
	require.Len(t, saved.Channels, 1)

	saved, err = newRegionalService(dataDirectory, 8).load()
	require.NoError(t, err)
	require.Zero(t, saved)
	require.NoFileExists(t, writer.getPath())
	archived, err := filepath.Glob(writer.getPath() + ".replaced-*")
	require.NoError(t, err)
	require.Len(t, archived, 1)
}
