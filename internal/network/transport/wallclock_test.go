package transport_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

func TestNodeThatStartsWithAWrongClockDuringASiteLossGetsClusterTime(t *testing.T) {
	t.Parallel()
	nodes := servicetest.Start(t, servicetest.Options{Nodes: append([]cluster.Node{
		{Name: "c", Role: cluster.RoleRegional, Region: "north"}, {Name: "edge", Role: cluster.RoleEdge, Region: "east"},
	}, testNodes...)})
	hasClusterTime := func(name string) bool {
		return (time.Until(nodes.Node(name).Transport.Now()) - time.Hour).Abs() < time.Minute
	}
	for _, name := range []string{"a", "b", "c"} {
		nodes.Node(name).Admin.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/debug/faults/clock", strings.NewReader(`{"step_ms": 3600000}`)))
	}
	require.Eventually(t, func() bool { return hasClusterTime("a") && hasClusterTime("b") }, testTimeout, pollPeriod)

	// The edge's wall clock is an hour behind. Last, only a node of its own region is left.
	for _, stopped := range []string{"c", "b"} {
		nodes.Stop(stopped)
		edge := nodes.Restart("edge")
		require.Eventually(t, func() bool { return edge.CheckReady() == nil }, testTimeout, pollPeriod)
		require.True(t, hasClusterTime("edge"), "after %s stopped", stopped)
	}
	nodes.Stop("a")
	require.ErrorIs(t, nodes.Restart("edge").CheckReady(), transport.ErrUnconfirmedClock)
}

func TestColdStartConfirmsClocksWithoutControllersOrRegistry(t *testing.T) {
	t.Parallel()
	members := append([]cluster.Node{}, testNodes...)
	for _, name := range []string{"c0", "c1", "c2", "c3", "c4", "c5", "c6", "c7"} {
		members = append(members, cluster.Node{Name: name, Role: cluster.RoleController, Region: "west"})
	}
	nodes := servicetest.Start(t, servicetest.Options{Nodes: members})
	for _, member := range members {
		nodes.Stop(member.Name)
	}
	first, second := nodes.Restart("a"), nodes.Restart("b")
	require.Eventually(t, func() bool { return first.CheckReady() == nil && second.CheckReady() == nil }, testTimeout, pollPeriod)
}
