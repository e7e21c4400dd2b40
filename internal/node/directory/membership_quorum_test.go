package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

func TestMembershipIsConfirmedWithoutTheLargestRegion(t *testing.T) {
	t.Parallel()
	var members []cluster.Node
	for _, name := range []string{"a0", "a1", "a2", "b0", "c0"} {
		members = append(members, cluster.Node{Name: name, Role: cluster.RoleRegional, Region: name[:1]})
	}
	nodes := servicetest.Start(t, servicetest.Options{Nodes: members})
	for _, name := range []string{"a0", "a1", "a2"} {
		nodes.Stop(name)
	}
	runServices(t, nodes.Node("b0"), nodes.Node("c0"))
	confirm := func() error {
		_, err := ConfirmMembership(t.Context(), nodes.Node("b0").Environment)
		return err
	}
	require.Eventually(t, func() bool { return confirm() == nil }, time.Minute, 20*time.Millisecond)
	nodes.Stop("c0")
	require.Error(t, confirm())
}
