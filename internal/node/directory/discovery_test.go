package directory

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

type discoveryCase struct {
	role                 cluster.Role
	isRemoved, isTrusted bool
	// chain has the nodes that each registered the next one, after the stale node's membership unless isOutdated.
	chain      []string
	isOutdated bool
	// isAltered makes the last endorsement name "other" after it was signed.
	isAltered bool
}

// checkDiscovery connects the node "other" to a stale one, which knows "known" and "known-edge".
func checkDiscovery(t *testing.T, test discoveryCase) {
	nodes := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{
		{Name: "stale", Role: cluster.RoleRegional, Region: "east"}, {Name: "other", Role: test.role, Region: "east"},
	}})
	stale, other := nodes.Node("stale"), nodes.Node("other")
	old := cluster.Membership{Nodes: []cluster.Node{
		stale.Self, {Name: "known", Role: cluster.RoleController, Region: "east"}, {Name: "known-edge", Role: cluster.RoleEdge, Region: "east"},
	}}
	if test.isRemoved {
		old.RemovedNodes = []string{"other"}
	}
	claimed, revision := nodes.Membership, int64(2)
	if test.isOutdated {
		revision--
	}
	for index := 1; index < len(test.chain); index++ {
		endorsement, err := EndorseNode(nodes.IssueIdentity(test.chain[index-1]), test.chain[index], revision)
		require.NoError(t, err)
		claimed.Endorsements = append(claimed.Endorsements, endorsement)
	}
	if test.isAltered {
		claimed.Endorsements[len(claimed.Endorsements)-1].Node = "other"
	}
	stale.Directory.Apply(cluster.Update{Revision: 2, MembershipRevision: 2, Membership: &old})
	other.Directory.Apply(cluster.Update{Revision: 3, MembershipRevision: 3, Membership: &claimed})
	for _, node := range []*servicetest.Node{stale, other} {
		s, err := New(node.Environment, nil)
		require.NoError(t, err)
		node.Run(s.Run)
	}
	require.Eventually(t, func() bool { return other.Transport.Peer("stale").Alive }, time.Minute, 20*time.Millisecond)
	isMember := func() bool { return stale.Transport.FindRole("other") != "" }
	if test.isTrusted {
		require.Eventually(t, isMember, time.Minute, 20*time.Millisecond)
	} else {
		require.Never(t, isMember, discoveryDelay+4*discoveryInterval, 20*time.Millisecond)
	}
}

func TestStaleNodeLearnsTheMembersOnlyFromANodeThatWasNeverRemoved(t *testing.T) {
	t.Parallel()
	direct := []string{"known", "other"}
	for name, test := range map[string]discoveryCase{
		"added":                    {role: cluster.RoleRegional, chain: direct, isTrusted: true},
		"added by an added node":   {role: cluster.RoleRegional, chain: []string{"known", "between", "other"}, isTrusted: true},
		"removed":                  {role: cluster.RoleRegional, chain: direct, isRemoved: true},
		"edge":                     {role: cluster.RoleEdge, chain: direct},
		"never registered":         {role: cluster.RoleRegional},
		"added by an unknown node": {role: cluster.RoleRegional, chain: []string{"unknown", "other"}},
		"added by an edge":         {role: cluster.RoleRegional, chain: []string{"known-edge", "other"}},
		"outdated endorsement":     {role: cluster.RoleRegional, chain: direct, isOutdated: true},
		"altered endorsement":      {role: cluster.RoleRegional, chain: []string{"known", "between"}, isAltered: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkDiscovery(t, test)
		})
	}
}

// The node "other" shows the endorsement that it had before its removal, which the stale node has missed.
func TestStaleNodeDoesNotTrustANodeWhoseRemovalItHasMissed(t *testing.T) {
	knownbug.ExpectFailure(t, "SEC-2", func(t *testing.T) {
		checkDiscovery(t, discoveryCase{role: cluster.RoleRegional, chain: []string{"known", "other"}})
	})
}

// A node that has missed a removal cannot tell it from an outage of the registry. This is the bound of docs/guarantees.md.
func TestStaleNodeRefusesARemovedNodeOnceItReachesAnInformedMember(t *testing.T) {
	t.Parallel()
	nodes := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{
		{Name: "stale", Role: cluster.RoleRegional, Region: "east"}, {Name: "removed", Role: cluster.RoleRegional, Region: "east"},
		{Name: "informed", Role: cluster.RoleRegional, Region: "west"},
	}})
	stale, removed := nodes.Node("stale"), nodes.Node("removed")
	nodes.Stop("informed")
	runServices(t, stale, removed)
	isRefused := func(node *servicetest.Node, target string) bool {
		_, err := transport.Call[string, cluster.Channel](t.Context(), node.Transport, target, methodGetRecord, "show")
		refusal, isRemote := errors.AsType[*transport.RemoteError](err)
		return isRemote && refusal.IsRefusal
	}
	require.Eventually(t, func() bool { return removed.Transport.Peer("stale").Alive }, time.Minute, 20*time.Millisecond)
	require.False(t, isRefused(removed, "stale"))
	require.False(t, stale.Directory.IsCurrent(), "a removed node confirms no directory")

	informed := nodes.Restart("informed")
	current := cluster.Membership{Nodes: []cluster.Node{stale.Self, informed.Self}, RemovedNodes: []string{"removed"}}
	informed.Directory.Apply(cluster.Update{Revision: 2, MembershipRevision: 2, Membership: &current})
	runServices(t, informed)
	require.Eventually(t, func() bool { return isRefused(removed, "stale") }, time.Minute, 20*time.Millisecond)
	require.True(t, isRefused(removed, "informed"))

	// The refusal outlasts a restart without any informed member.
	nodes.Stop("informed")
	runServices(t, nodes.RestartWithMembers("stale", nodes.Membership))
	require.Eventually(t, func() bool { return isRefused(removed, "stale") }, time.Minute, 20*time.Millisecond)
}
