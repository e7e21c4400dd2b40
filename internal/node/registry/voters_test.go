package registry

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/directory"
)

func TestRegistryRefusesOtherRolesAndRemovedMembers(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.setMembers(c.Membership.Nodes[:4])
	c.putPriority("ch0", 1)
	require.Equal(t, []string{"m2"}, c.Node("regional").Directory.Members().RemovedNodes)
	require.Eventually(t, func() bool { return c.members["m2"].CheckLeader() != nil }, waitTimeout, tickInterval)
	require.Eventually(t, func() bool { return c.Node("m0").Transport.FindRole("m2") == "" }, waitTimeout, tickInterval)
	for caller, methods := range map[string][]string{
		"regional": {methodFence, methodSnapshot},
		"edge":     {methodFence, methodSnapshot, methodCommit, methodRead},
		"m2":       {methodFence, methodSnapshot, methodCommit, methodRead},
	} {
		for _, method := range methods {
			_, err := transport.CallBytes(t.Context(), c.Node(caller).Transport, "m0", method, []byte("null"))
			require.ErrorContains(t, err, "refuses method", "%s calls %s", caller, method)
		}
	}
}

func TestMemberWithEmptyDiskCatchesUpFromUnknownMembers(t *testing.T) {
	t.Parallel()
	for name, isColdStart := range map[string]bool{"running": false, "cold start": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 3)
			// The member "replaced" had registered the others.
			signer := c.IssueIdentity("replaced")
			require.NoError(t, c.client.UpdateMembership(t.Context(), func(membership *cluster.Membership) error {
				for _, name := range []string{"regional", "m1", "m2"} {
					endorsement, err := directory.EndorseNode(signer, name, initialIndex)
					require.NoError(t, err)
					membership.Endorsements = append(membership.Endorsements, endorsement)
				}
				return nil
			}))
			c.setMembers(c.Membership.Nodes)
			c.putPriority("ch0", 1)
			for member := range c.members {
				c.requirePriority(member, "ch0", 1)
			}
			c.Stop("m0")
			require.NoError(t, os.RemoveAll(c.Node("m0").Config.DataDirectory))
			if isColdStart {
				c.start("m1")
				c.start("m2")
			}
			// Every other node in the members file of m0 has been replaced.
			replaced := cluster.Node{Name: "replaced", Role: cluster.RoleRegistry, Region: "r1"}
			c.startServices(c.RestartWithMembers("m0", cluster.Membership{Nodes: []cluster.Node{c.Node("m0").Self, replaced}}))
			c.requirePriority("m0", "ch0", 1)
		})
	}
}

func TestRecoveryIgnoresTheLogOfARemovedMember(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.setMembers(c.Membership.Nodes[:4])
	c.putPriority("ch0", 1)
	c.requirePriority("m1", "ch0", 1)
	for name := range c.members {
		c.Stop(name)
	}
	// The removed member starts again from an empty disk, and has a log of a later term.
	require.NoError(t, os.Remove(c.getLogPath("m2")))
	c.writeInitialLog("m2", c.Membership.Nodes, &raftpb.Entry{Term: new(uint64(1 << 30)), Index: new(uint64(2))})
	c.start("m2")
	c.start("m1")
	restarted := c.members["m1"]
	require.Never(t, func() bool { return restarted.CheckLeader() == nil }, 10*tickInterval, tickInterval)
	c.start("m0")
	c.requirePriority("m1", "ch0", 1)
}

func TestMemberThatTookItsOwnRemovalCanStopAtOnce(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	c.waitForMembers("ch0")
	// The client calls m0, which is in its region.
	require.NoError(t, c.client.UpdateMembership(t.Context(), func(membership *cluster.Membership) error {
		membership.Nodes = slices.DeleteFunc(membership.Nodes, func(node cluster.Node) bool { return node.Name == "m0" })
		return nil
	}))
	require.Empty(t, c.Node("m1").Transport.FindRole("m0"))
	c.Stop("m0")
	c.requirePriority("m1", "ch0", 0)
}

func TestRegistrationEndorsesEveryRoleButEdges(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	c.waitForMembers("ch0")
	c.setMembers(append(slices.Clone(c.Membership.Nodes),
		cluster.Node{Name: "new-edge", Role: cluster.RoleEdge, Region: "r0"}, cluster.Node{Name: "new-controller", Role: cluster.RoleController, Region: "r0"}))
	endorsements := c.members["m0"].state.Members().Endorsements
	require.Len(t, endorsements, 1)
	require.Equal(t, "new-controller", endorsements[0].Node)
}
