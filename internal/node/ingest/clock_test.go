package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

func TestNodeWithAnUnconfirmedClockTakesNoHost(t *testing.T) {
	t.Parallel()
	nodes := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{
		{Name: "a", Role: cluster.RoleRegional, Region: "west"}, {Name: "b", Role: cluster.RoleRegional, Region: "east"},
	}})
	nodes.Stop("b")
	hosts := &Service{env: nodes.Restart("a").Environment}
	require.ErrorIs(t, hosts.readMessages(t.Context(), &connection{}, nil), transport.ErrUnconfirmedClock)
}
