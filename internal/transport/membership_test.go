package transport_test

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/transport"
)

func startRegionalPair(t *testing.T) *servicetest.Cluster {
	return servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{
		{Name: "a", Role: cluster.RoleRegional, Region: "east"}, {Name: "b", Role: cluster.RoleRegional, Region: "east"},
	}})
}

// startWithOtherAddress runs a transport of "a" on listener, and announces an address that is not the registered one.
func startWithOtherAddress(t *testing.T, nodes *servicetest.Cluster, listener net.Listener) *transport.Transport {
	self := nodes.Node("a").Self
	self.PeerAddress = servicetest.ReserveAddress(t)
	started, err := transport.New(transport.Options{
		Self: self, Directory: cluster.NewDirectory(nodes.Membership), Identity: nodes.Node("a").Identity, Listener: listener, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	var group sync.WaitGroup
	group.Go(func() { _ = started.Run(t.Context()) })
	t.Cleanup(group.Wait)
	return started
}

func TestReplacedHostDoesNotDisconnectItsSuccessor(t *testing.T) {
	nodes := startRegionalPair(t)
	observer := nodes.Node("b").Transport
	require.Eventually(t, func() bool { return observer.Peer("a").Alive }, time.Minute, time.Millisecond)
	incarnation := observer.Peer("a").Incarnation
	listener, err := net.Listen("tcp", servicetest.ReserveAddress(t))
	require.NoError(t, err)
	replaced := startWithOtherAddress(t, nodes, listener)
	require.Never(t, func() bool { return replaced.Peer("b").Alive || observer.Peer("a").Incarnation != incarnation }, time.Second, time.Millisecond)
}

func TestMemberThatAnnouncesAnotherAddressIsDialed(t *testing.T) {
	nodes := startRegionalPair(t)
	transport.Serve(nodes.Node("b").Transport, "echo", func(_ context.Context, _ string, value int) (int, error) { return value, nil })
	_, listener := replaceNode(t, nodes, "a")
	member := startWithOtherAddress(t, nodes, listener)
	require.Eventually(t, func() bool {
		_, err := transport.Call[int, int](t.Context(), member, "b", "echo", 1)
		return err == nil
	}, time.Minute, time.Millisecond)
}

func TestRemovedNodeIsSilent(t *testing.T) {
	node := startRegionalPair(t).Node("a")
	require.Eventually(t, func() bool { return node.Transport.Peer("b").Alive }, time.Minute, time.Millisecond)
	node.Directory.Apply(cluster.Update{MembershipRevision: 2, Membership: &cluster.Membership{Nodes: []cluster.Node{node.Self}, RemovedNodes: []string{"b"}}})
	require.True(t, node.Transport.Peer("b").Silent)
}
