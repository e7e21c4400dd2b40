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
	require.Eventually(t, func() bool {
		return other.Transport.Peer("a").Silent && restored.Transport.Peer("b").Silent && other.Transport.CheckRestore() != nil
	}, testTimeout, time.Millisecond)
	require.ErrorContains(t, other.CheckReady(), "empty its data_dir")
	require.Never(t, func() bool { return other.Transport.Peer("a").Alive || restored.Transport.Peer("b").Alive }, time.Second, time.Millisecond)
	require.NoError(t, restored.Transport.CheckRestore())
}

func TestNodeWithOnlyTheChangesOfTheBackupKeepsItsLinks(t *testing.T) {
	_, other := startAfterRestore(t)
	applyRevision(other, cluster.Restore{}, testRestore.BackupRevision)
	require.Eventually(t, func() bool { return other.Transport.Peer("a").Alive }, time.Minute, time.Millisecond)
	require.NoError(t, other.Transport.CheckRestore())
}
