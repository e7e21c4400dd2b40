package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

func TestStaleNodeLearnsTheMembersOnlyFromANodeThatWasNeverRemoved(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		role                 cluster.Role
		isRemoved, isTrusted bool
	}{
		"added":   {role: cluster.RoleRegional, isTrusted: true},
		"removed": {role: cluster.RoleRegional, isRemoved: true},
		"edge":    {role: cluster.RoleEdge},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{
				{Name: "stale", Role: cluster.RoleRegional, Region: "east"}, {Name: "other", Role: test.role, Region: "east"},
			}})
			stale, other := nodes.Node("stale"), nodes.Node("other")
			old := cluster.Membership{Nodes: []cluster.Node{stale.Self}}
			if test.isRemoved {
				old.RemovedNodes = []string{"other"}
			}
			stale.Directory.Apply(cluster.Update{Revision: 2, MembershipRevision: 2, Membership: &old})
			other.Directory.Apply(cluster.Update{Revision: 3, MembershipRevision: 3, Membership: &nodes.Membership})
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
		})
	}
}
