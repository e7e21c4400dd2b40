package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

var testRestore = cluster.Restore{RestoreID: 7, BackupRevision: 5}

func applyRevision(node *servicetest.Node, restore cluster.Restore, revision int64) {
	membership, _ := node.Directory.GetMembership()
	membership.Restore = restore
	node.Directory.Apply(cluster.Update{Revision: revision, Membership: &membership, MembershipRevision: revision})
}

// startAfterRestore returns two nodes without a link, of which the first has testRestore.
func startAfterRestore(t *testing.T) (restored, other *servicetest.Node) {
	nodes := startRegionalPair(t)
	nodes.Stop("b")
	restored = nodes.Restart("a")
	applyRevision(restored, testRestore, testRestore.BackupRevision+2)
	return restored, nodes.Restart("b")
}

func TestNodeWithUndoneChangesLosesItsLinks(t *testing.T) {
	restored, other := startAfterRestore(t)
	require.Eventually(t, func() bool { return other.Transport.Peer("a").Alive }, time.Minute, time.Millisecond)
	applyRevision(other, cluster.Restore{}, testRestore.BackupRevision+1)
	other.Directory.SetCurrentFor(0)
	require.Eventually(t, func() bool {
		return other.Transport.Peer("a").Silent && restored.Transport.Peer("b").Silent && other.Transport.CheckClusterID() != nil
	}, testTimeout, time.Millisecond)
	require.ErrorContains(t, other.CheckReady(), "empty its data_dir")
	require.Never(t, func() bool { return other.Transport.Peer("a").Alive || restored.Transport.Peer("b").Alive }, time.Second, time.Millisecond)
	require.NoError(t, restored.Transport.CheckClusterID())
}

func TestNodeWithOnlyTheChangesOfTheBackupKeepsItsLinks(t *testing.T) {
	_, other := startAfterRestore(t)
	applyRevision(other, cluster.Restore{}, testRestore.BackupRevision)
	require.Eventually(t, func() bool { return other.Transport.Peer("a").Alive }, time.Minute, time.Millisecond)
	require.NoError(t, other.Transport.CheckClusterID())
}

// restartInCluster restarts the node called name with a members file that has clusterID.
func restartInCluster(nodes *servicetest.Cluster, name string, clusterID uint64) *servicetest.Node {
	membership := nodes.Membership
	membership.ClusterID = clusterID
	return nodes.RestartWithMembers(name, membership)
}

func TestNodesOfDifferentClustersHaveNoLink(t *testing.T) {
	t.Parallel()
	for name, earlierID := range map[string]uint64{"original cluster": 0, "earlier restore": 6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := startRegionalPair(t)
			nodes.Stop("b")
			restored, lost := restartInCluster(nodes, "a", 7), restartInCluster(nodes, "b", earlierID)
			require.Never(t, func() bool { return lost.Transport.Peer("a").Alive }, time.Second, time.Millisecond)
			require.NoError(t, restored.Transport.CheckClusterID(), "an accepted connection proves nothing")
			require.Never(t, func() bool { return restored.Transport.Peer("b").Alive || lost.Transport.Peer("a").Alive }, time.Second, time.Millisecond)
			require.Eventually(t, func() bool {
				return restored.Transport.Peer("b").Silent && restored.Transport.CheckClusterID() != nil && lost.Transport.Peer("a").Silent && lost.Transport.CheckClusterID() != nil
			}, testTimeout, time.Millisecond)
			require.ErrorContains(t, lost.CheckReady(), "node a has cluster_id 7 from a later restore")
			require.ErrorContains(t, restored.CheckReady(), "stop that node")

			joined := restartInCluster(nodes, "b", 7)
			require.Eventually(t, func() bool { return joined.Transport.Peer("a").Alive && restored.Transport.Peer("b").Alive }, testTimeout, time.Millisecond)
			require.NoError(t, restored.Transport.CheckClusterID())
		})
	}
}

func TestNodeWithACurrentDirectoryStaysReadyBesideAnotherCluster(t *testing.T) {
	t.Parallel()
	nodes := startRegionalPair(t)
	restartInCluster(nodes, "b", 7)
	running := nodes.Node("a")
	running.Directory.SetCurrentFor(0)
	require.Eventually(t, func() bool { return running.Transport.Peer("b").Silent && running.Transport.CheckClusterID() != nil }, testTimeout, time.Millisecond)
	running.Directory.SetCurrentFor(time.Hour)
	require.NoError(t, running.Transport.CheckClusterID())
}
