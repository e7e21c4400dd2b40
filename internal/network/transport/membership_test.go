package transport_test

import (
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

func startRegionalPair(t *testing.T) *servicetest.Cluster {
	return servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{
		{Name: "a", Role: cluster.RoleRegional, Region: "east"}, {Name: "b", Role: cluster.RoleRegional, Region: "east"},
	}})
}

// startWithOtherAddress runs a transport of the node called name on listener, and announces an address that is not the registered one.
func startWithOtherAddress(t *testing.T, nodes *servicetest.Cluster, name string, listener net.Listener) *transport.Transport {
	self := nodes.Node(name).Self
	self.PeerAddress = servicetest.ReserveAddress(t)
	started, err := transport.New(transport.Options{
		Self: self, Directory: cluster.NewDirectory(nodes.Membership), Identity: nodes.Node(name).Identity, Listener: listener, Logger: slog.New(slog.DiscardHandler),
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
	replaced := startWithOtherAddress(t, nodes, "a", listener)
	require.Never(t, func() bool { return replaced.Peer("b").Alive || observer.Peer("a").Incarnation != incarnation }, time.Second, time.Millisecond)
}

func TestMembersThatBothAnnounceAnotherAddressConnect(t *testing.T) {
	nodes, members := startRegionalPair(t), map[string]*transport.Transport{}
	for _, name := range []string{"a", "b"} {
		_, listener := replaceNode(t, nodes, name)
		members[name] = startWithOtherAddress(t, nodes, name, listener)
	}
	require.Eventually(t, func() bool { return members["a"].Peer("b").Alive }, testTimeout, time.Millisecond)
}

func TestRemovedNodeIsSilent(t *testing.T) {
	node := startRegionalPair(t).Node("a")
	require.Eventually(t, func() bool { return node.Transport.Peer("b").Alive }, time.Minute, time.Millisecond)
	node.Directory.Apply(cluster.Update{MembershipRevision: 2, Membership: &cluster.Membership{Nodes: []cluster.Node{node.Self}, RemovedNodes: []string{"b"}}})
	require.True(t, node.Transport.Peer("b").Silent)
}
