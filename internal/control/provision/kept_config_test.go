package provision

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/topology"
)

func findRegionalIndex(options Options) int {
	return slices.IndexFunc(options.Nodes, func(node topology.Node) bool { return node.Role == cluster.RoleRegional })
}

func appendToFile(t *testing.T, path, text string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append(content, text...), 0o600))
}

func TestLaterSettingIsAppliedAndAContradictedOneIsRefused(t *testing.T) {
	options := newOptions(t.TempDir())
	index := findRegionalIndex(options)
	first, err := Write(options)
	require.NoError(t, err)
	path := first.Nodes[index].ConfigFile
	appendToFile(t, path, "max_disk_bytes: 1GB # The last line has no end.")

	options.Archive, options.ExposeAdmin, options.Nodes[index].TranscodeCores = "s3://shows/a?region=x#1", true, new(0.0)
	for _, hasChanges := range []bool{true, false} {
		second, err := Write(options)
		require.NoError(t, err)
		require.Equal(t, hasChanges, len(second.Changes) > 0)
		settings := config.Default()
		require.NoError(t, config.DecodeFile(path, &settings))
		require.Equal(t, options.Archive, settings.Archive)
		require.Equal(t, new(0.0), settings.TranscodeCores)
		require.Regexp(t, `^:909\d$`, settings.AdminAddress)
		require.EqualValues(t, 1e9, settings.MaxDiskBytes)
	}

	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	for key, change := range map[string]func(*Options){
		"archive":         func(changed *Options) { changed.Archive = "file:///other" },
		"transcode_cores": func(changed *Options) { changed.Nodes[index].TranscodeCores = new(2.0) },
		"admin_address":   func(changed *Options) { changed.ExposeAdmin = false },
	} {
		changed := options
		changed.Nodes = slices.Clone(options.Nodes)
		change(&changed)
		_, err := Write(changed)
		require.ErrorContains(t, err, "node.yaml has "+key)
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestAddedNodeGetsTheArchiveOfTheOthers(t *testing.T) {
	options := newOptions(t.TempDir())
	index := findRegionalIndex(options)
	first, err := Write(options)
	require.NoError(t, err)
	appendToFile(t, first.Nodes[index].ConfigFile, "archive: file:///shows\n")
	options.Nodes = append(options.Nodes, options.Nodes[index])
	options.Nodes[len(options.Nodes)-1].Name = "added"
	second, err := Write(options)
	require.NoError(t, err)
	settings, err := config.Load(second.Nodes[len(second.Nodes)-1].ConfigFile)
	require.NoError(t, err)
	require.Equal(t, "file:///shows", settings.Archive)
}

func TestMovedNodeGetsAFreeAdminPort(t *testing.T) {
	options := newOptions(t.TempDir())
	_, err := Write(options)
	require.NoError(t, err)
	options.Nodes[0].Host = options.Nodes[len(options.Nodes)-1].Host
	moved, err := Write(options)
	require.NoError(t, err)
	settings, err := config.Load(moved.Nodes[0].ConfigFile)
	require.NoError(t, err)
	require.Equal(t, moved.Nodes[0].AdminAddress, settings.AdminAddress)
	require.NotEqual(t, moved.Nodes[len(moved.Nodes)-1].AdminAddress, settings.AdminAddress)
}
