package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/knownbug"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

// The members file of "empty" has only the previous address of "moved".
func TestNodeOnAnEmptyDiskBecomesReadyAfterEveryPeerHasMoved(t *testing.T) {
	knownbug.ExpectFailure(t, "HANG-4", func(t *testing.T) {
		nodes := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{
			{Name: "empty", Role: cluster.RoleEdge, Region: "east"}, {Name: "moved", Role: cluster.RoleRegional, Region: "east"},
		}})
		moved := nodes.Node("moved")
		moved.Directory.Apply(cluster.Update{Revision: 2, MembershipRevision: 2, Membership: &nodes.Membership})
		outdated := moved.Self
		outdated.PeerAddress = servicetest.ReserveAddress(t)
		empty := nodes.RestartWithMembers("empty", cluster.Membership{Nodes: []cluster.Node{nodes.Node("empty").Self, outdated}})
		for _, node := range []*servicetest.Node{moved, empty} {
			s, err := New(node.Environment, nil)
			require.NoError(t, err)
			node.Run(s.Run)
		}
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			assert.NoError(t, empty.CheckReady())
		}, discoveryDelay+4*discoveryInterval, 20*time.Millisecond)
	})
}
