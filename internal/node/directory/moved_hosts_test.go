package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

// The members file of "empty" has only the previous address of "moved".
func TestNodeOnAnEmptyDiskBecomesReadyAfterEveryPeerHasMoved(t *testing.T) {
	t.Parallel()
	nodes := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{
		{Name: "empty", Role: cluster.RoleEdge, Region: "east"}, {Name: "moved", Role: cluster.RoleRegional, Region: "east"},
	}})
	moved := nodes.Node("moved")
	moved.Directory.Apply(cluster.Update{Revision: 2, MembershipRevision: 2, Membership: &nodes.Membership})
	outdated := moved.Self
	outdated.PeerAddress = servicetest.ReserveAddress(t)
	empty := nodes.RestartWithMembers("empty", cluster.Membership{Nodes: []cluster.Node{nodes.Node("empty").Self, outdated}})
	runServices(t, moved, empty)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.NoError(t, empty.CheckReady())
	}, discoveryDelay+4*discoveryInterval, 20*time.Millisecond)
}

func runServices(t *testing.T, nodes ...*servicetest.Node) {
	for _, node := range nodes {
		s, err := New(node.Environment, nil)
		require.NoError(t, err)
		node.Run(s.Run)
	}
}

// The removed node is the only source of "stale".
func TestStaleNodeLearnsOfARemovalFromAPeerThatIsNotItsSource(t *testing.T) {
	t.Parallel()
	nodes := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{
		{Name: "stale", Role: cluster.RoleEdge, Region: "east"},
		{Name: "a", Role: cluster.RoleRegional, Region: "east"}, {Name: "b", Role: cluster.RoleRegional, Region: "east"},
	}})
	ranked := cluster.RankNodes("stale", nodes.Membership.Nodes[1:])
	removed, other := ranked[0].Name, nodes.Node(ranked[1].Name)
	current := cluster.Membership{Nodes: slices.DeleteFunc(slices.Clone(nodes.Membership.Nodes), func(node cluster.Node) bool { return node.Name == removed })}
	other.Directory.Apply(cluster.Update{Revision: 2, MembershipRevision: 2, Membership: &current})
	stale := nodes.Restart("stale")
	runServices(t, stale, other, nodes.Node(removed))
	require.Eventually(t, func() bool {
		return other.Transport.Peer("stale").Alive && stale.Transport.FindRole(removed) == ""
	}, time.Minute, 20*time.Millisecond)
}

// No restored node is reachable, so only the members file tells "empty" of the restore.
func TestEmptyNodeRefusesALostHostWhileBothAreCutOffFromTheRestoredCluster(t *testing.T) {
	t.Parallel()
	nodes := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{
		{Name: "empty", Role: cluster.RoleEdge, Region: "east"}, {Name: "lost", Role: cluster.RoleRegional, Region: "east"},
		{Name: "restored", Role: cluster.RoleRegistry, Region: "east"},
	}})
	nodes.Stop("restored")
	nodes.SetClusterID(7)
	lost, empty := nodes.Node("lost"), nodes.RestartWithMembers("empty", nodes.Membership)
	lost.Directory.Apply(cluster.Update{Revision: 2, Channels: []*cluster.Channel{{ID: "undone", Revision: 2}}})
	runServices(t, lost, empty)
	require.Never(t, func() bool { _, found := empty.Directory.FindChannel("undone"); return found }, discoveryDelay, 20*time.Millisecond)
}
