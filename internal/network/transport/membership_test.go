package transport_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/system/periodic"
)

func startRegionalPair(t *testing.T) *servicetest.Cluster {
	return servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{
		{Name: "a", Role: cluster.RoleRegional, Region: "east"}, {Name: "b", Role: cluster.RoleRegional, Region: "east"},
	}})
}

// startWithOtherAddress runs a transport of the node called name on listener, and announces an address that is not the registered one.
func startWithOtherAddress(t *testing.T, nodes *servicetest.Cluster, name string, listener net.Listener) *transport.Transport {
	return startWithAddress(t, nodes, name, servicetest.ReserveAddress(t), listener)
}

// startWithAddress runs a transport of the node called name on listener, and announces address.
func startWithAddress(t *testing.T, nodes *servicetest.Cluster, name, address string, listener net.Listener) *transport.Transport {
	self := nodes.Node(name).Self
	self.PeerAddress = address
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

// startReplacedHost runs a second process of the node called name, to which the registered address does not lead. It keeps dialing peer.
func startReplacedHost(t *testing.T, nodes *servicetest.Cluster, name, peer string, hasSameAddress bool) *transport.Transport {
	listener, err := net.Listen("tcp", servicetest.ReserveAddress(t))
	require.NoError(t, err)
	address := listener.Addr().String()
	if hasSameAddress {
		address = nodes.Node(name).Self.PeerAddress
	}
	replaced := startWithAddress(t, nodes, name, address, listener)
	var group sync.WaitGroup
	group.Go(func() { periodic.Run(t.Context(), 10*time.Millisecond, func() { replaced.Peer(peer) }) })
	t.Cleanup(group.Wait)
	return replaced
}

// The replaced host connects first. Its successor never dials.
func TestLinkMovesFromAReplacedHostToItsSuccessorAndStays(t *testing.T) {
	t.Parallel()
	for _, names := range [][2]string{{"a", "b"}, {"b", "a"}} {
		for _, hasSameAddress := range []bool{false, true} {
			t.Run(fmt.Sprint("replaced ", names[0], ", same address ", hasSameAddress), func(t *testing.T) {
				t.Parallel()
				nodes, name := startRegionalPair(t), names[0]
				observer := nodes.Node(names[1]).Transport
				messages := collectMessages(nodes.Node(names[1]))
				nodes.Stop(name) // A successor that runs can connect first, and the replaced host is then refused.
				replaced := startReplacedHost(t, nodes, name, names[1], hasSameAddress)
				require.Eventually(t, func() bool {
					replaced.Send(names[1], transport.Message{Kind: testKind, Class: transport.Control})
					return len(messages) > 0
				}, testTimeout, 10*pollPeriod)
				transport.Serve(nodes.Restart(name).Transport, "ping", func(context.Context, string, struct{}) (struct{}, error) { return struct{}{}, nil })
				require.Eventually(t, func() bool {
					ctx, cancel := context.WithTimeout(t.Context(), time.Second)
					defer cancel()
					_, err := transport.Call[struct{}, struct{}](ctx, observer, name, "ping", struct{}{})
					return err == nil
				}, 2*testTimeout, 10*pollPeriod)
				incarnation := observer.Peer(name).Incarnation
				require.Never(t, func() bool { return observer.Peer(name).Incarnation != incarnation }, 4*time.Second, pollPeriod)
			})
		}
	}
}
