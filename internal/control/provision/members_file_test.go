package provision

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/cluster/clustertest"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

func newSingleNodeOptions(directory, host string, separateMachines bool) Options {
	return Options{Directory: directory, SeparateMachines: separateMachines, Nodes: []topology.Node{{Node: cluster.Node{Name: "a", Role: cluster.RoleRegistry}, Host: host}}}
}

func TestMembersFileRoundTrip(t *testing.T) {
	directory := t.TempDir()
	_, err := Write(newSingleNodeOptions(directory, "a1", true))
	require.NoError(t, err)
	property.Check(t, func(t *rapid.T) {
		written := cluster.MembersFile{Membership: clustertest.DrawMembership(t), LastRestore: rapid.Make[cluster.RestoreRecord]().Draw(t, "last restore")}
		require.NoError(t, ReplaceMembersFile(directory, written))
		read, err := ReadMembersFile(directory)
		require.NoError(t, err)
		require.Equal(t, written, read)
		var nodeCopy cluster.MembersFile
		require.NoError(t, readOptionalJSON(filepath.Join(directory, nodesDirectory, "a", MembersFile), &nodeCopy))
		require.Equal(t, written, nodeCopy)
	})
}

func TestWriteKeepsTheIdentityOfARestoredCluster(t *testing.T) {
	for _, separateMachines := range []bool{false, true} {
		directory := t.TempDir()
		_, err := Write(newSingleNodeOptions(directory, "a1", separateMachines))
		require.NoError(t, err)
		restored, err := ReadMembersFile(directory)
		require.NoError(t, err)
		restored.ClusterID, restored.LastRestore = 7, cluster.RestoreRecord{BackupSHA256: "digest", GenerationFloor: 20_000}
		require.NoError(t, ReplaceMembersFile(directory, restored))

		_, err = Write(newSingleNodeOptions(directory, "a2", separateMachines))
		require.NoError(t, err)
		moved, err := ReadMembersFile(directory)
		require.NoError(t, err)
		require.Equal(t, "a2:7000", moved.Nodes[0].PeerAddress)
		moved.Nodes = restored.Nodes
		require.Equal(t, restored, moved)
	}
}

func TestMembersFileOfThePreviousReleaseIsOfTheOriginalCluster(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, nodesDirectory), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, MembersFile), []byte(`{"nodes": [{"name": "a"}], "address_changes": [{"a": "a1:7000"}]}`), 0o600))
	read, err := ReadMembersFile(directory)
	require.NoError(t, err)
	require.Equal(t, cluster.MembersFile{Membership: cluster.Membership{Nodes: []cluster.Node{{Name: "a"}}}}, read)
}
