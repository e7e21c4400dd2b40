package transport_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/pki"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

// logLines receives each line of a logger.
type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	select {
	case l <- string(line):
	default:
	}
	return len(line), nil
}

// replaceNode stops the node called name, and returns its identity and a listener on its peer address.
func replaceNode(t *testing.T, nodes *servicetest.Cluster, name string) (*pki.Identity, net.Listener) {
	nodes.Stop(name)
	settings := nodes.Node(name).Config
	identity, err := pki.LoadIdentity(settings.CAFile, settings.CertificateFile, settings.KeyFile)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", nodes.Node(name).Self.PeerAddress)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return identity, listener
}

// restartWithLog replaces the transport of the node called name with one whose log the test reads.
func restartWithLog(t *testing.T, nodes *servicetest.Cluster, name string, membership cluster.Membership) (*transport.Transport, logLines) {
	identity, listener := replaceNode(t, nodes, name)
	lines := make(logLines, 100)
	restarted, err := transport.New(transport.Options{
		Self: nodes.Node(name).Self, Directory: cluster.NewDirectory(membership), Identity: identity, Listener: listener,
		Logger: slog.New(slog.NewTextHandler(lines, nil)),
	})
	require.NoError(t, err)
	var group sync.WaitGroup
	group.Go(func() { _ = restarted.Run(t.Context()) })
	t.Cleanup(group.Wait)
	return restarted, lines
}

func (l logLines) waitFor(t *testing.T, expected string) {
	t.Helper()
	for !strings.Contains(receive(t, l), expected) {
		continue
	}
}

func TestNodeOfThePreviousVersionIsRefused(t *testing.T) {
	t.Parallel()
	const previousProtocol, expected = "livedge-link/1", "does not speak livedge-link/2: upgrade all nodes"
	nodes := servicetest.Start(t, servicetest.Options{Nodes: testNodes})
	identity, listener := replaceNode(t, nodes, "b")
	alone := cluster.Membership{Nodes: nodes.Membership.Nodes[:1]}
	t.Run("accepted", func(t *testing.T) {
		_, lines := restartWithLog(t, nodes, "a", alone)
		config := identity.ClientConfig("a")
		config.NextProtos = []string{previousProtocol}
		_, err := tls.Dial("tcp", nodes.Node("a").Self.PeerAddress, config)
		require.ErrorContains(t, err, "no application protocol")
		lines.waitFor(t, expected)
	})
	t.Run("dialed", func(t *testing.T) {
		go func() {
			for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
				_ = tls.Server(accepted, identity.ServerConfig(previousProtocol)).Handshake()
				accepted.Close()
			}
		}()
		dialer, lines := restartWithLog(t, nodes, "a", nodes.Membership)
		require.Eventually(t, func() bool { return dialer.Peer("b").Silent }, testTimeout, pollPeriod)
		lines.waitFor(t, expected)
	})
}

func TestBlockedUDPPortIsNamedInTheLog(t *testing.T) {
	t.Parallel()
	nodes := servicetest.Start(t, servicetest.Options{Nodes: testNodes})
	const expected = "open the UDP port of peer_address"
	// Node b sends its datagrams for a to a port that this test has reserved, where nothing listens.
	misled := cluster.Membership{Nodes: []cluster.Node{nodes.Node("a").Self, nodes.Node("b").Self}}
	misled.Nodes[0].PeerAddress = servicetest.ReserveAddress(t)
	restartWithLog(t, nodes, "b", misled)
	dialer, lines := restartWithLog(t, nodes, "a", nodes.Membership)
	_, err := transport.Call[int, int](t.Context(), dialer, "b", "echo", 1)
	require.ErrorIs(t, err, transport.ErrUnreachable)
	require.Eventually(t, func() bool { return !dialer.Peer("b").Alive && len(lines) > 0 && strings.Contains(<-lines, expected) }, testTimeout, pollPeriod)
}

func TestStrayDatagramsAreCountedAndHarmless(t *testing.T) {
	t.Parallel()
	nodes := servicetest.Start(t, servicetest.Options{Nodes: testNodes})
	transport.Serve(nodes.Node("b").Transport, "echo", func(_ context.Context, _ string, request int) (int, error) { return request, nil })
	stray, err := net.Dial("udp", nodes.Node("b").Self.PeerAddress)
	require.NoError(t, err)
	defer stray.Close()
	for _, size := range []int{0, 1, 4, 26, 1400, 60000} {
		_, err := stray.Write(make([]byte, size))
		require.NoError(t, err)
		response, err := transport.Call[int, int](t.Context(), nodes.Node("a").Transport, "b", "echo", size)
		require.NoError(t, err)
		require.Equal(t, size, response)
	}
	require.Eventually(t, func() bool {
		families, err := nodes.Node("b").Registry.Gather()
		require.NoError(t, err)
		for _, family := range families {
			if family.GetName() == "livedge_link_rejected_datagrams_total" {
				return family.Metric[0].Counter.GetValue() >= 4
			}
		}
		return false
	}, testTimeout, pollPeriod)
}

func TestCallsSucceedWhenAllNodesDialAtOnce(t *testing.T) {
	t.Parallel()
	var members []cluster.Node
	for index := range 10 {
		members = append(members, cluster.Node{Name: fmt.Sprintf("node-%d", index), Role: cluster.RoleRegional, Region: "east"})
	}
	nodes := servicetest.Start(t, servicetest.Options{Nodes: members})
	for _, member := range members {
		transport.Serve(nodes.Node(member.Name).Transport, "name", func(context.Context, string, struct{}) (string, error) { return member.Name, nil })
	}
	failures := make(chan error, len(members)*len(members))
	for _, caller := range members {
		for _, server := range members {
			go func() {
				name, err := transport.Call[struct{}, string](t.Context(), nodes.Node(caller.Name).Transport, server.Name, "name", struct{}{})
				if err == nil && name != server.Name {
					err = fmt.Errorf("%s answered for %s", name, server.Name)
				}
				failures <- err
			}()
		}
	}
	for range cap(failures) {
		require.NoError(t, receive(t, failures))
	}
}

func TestSlowHandlerMakesThePeerShed(t *testing.T) {
	t.Parallel()
	nodes := servicetest.Start(t, servicetest.Options{Nodes: testNodes})
	nodes.Node("b").Transport.Handle(testKind, func(_ string, _, payload []byte) { time.Sleep(time.Duration(len(payload)) * time.Microsecond) })
	sender, payload, key := nodes.Node("a").Transport, make([]byte, 20_000), uint16(0)
	require.Eventually(t, func() bool {
		key += 1 << 12
		sender.Offer("b", transport.Message{Kind: testKind, Class: transport.Video, ShedKey: key, Payload: payload})
		return sender.Peer("b").Congested
	}, testTimeout, pollPeriod)
}
