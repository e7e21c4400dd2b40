package emulator

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/network/socks"
)

const (
	testRoundTrip = 40 * time.Millisecond
	testTimeout   = 15 * time.Second
)

type fixture struct {
	*Server
	client      Client
	echoAddress string
}

// newOptions returns a cluster whose node "b" is an echo server.
func newOptions(t *testing.T) Options {
	listener, err := listen(t.Context(), "")
	require.NoError(t, err)
	go acceptConnections(listener, func(client net.Conn) error {
		_, _ = io.Copy(client, client)
		return io.EOF
	})
	return Options{
		Topology: topology.Topology{RoundTrips: []cluster.RoundTrip{{From: "east", To: "west", Milliseconds: 40}}},
		Nodes: []cluster.Node{
			{Name: "a", Region: "east", Site: "east"},
			{Name: "b", Region: "west", Site: "west", PeerAddress: listener.Addr().String()},
		},
	}
}

func startFixture(t *testing.T, options Options) *fixture {
	server, err := Start(t.Context(), options)
	require.NoError(t, err)
	return &fixture{server, Client{server.ControlURL}, options.Nodes[1].PeerAddress}
}

func (f *fixture) dial(t *testing.T, proxyAddress string) net.Conn {
	opened, err := socks.Dial(t.Context(), proxyAddress, "a", "", f.echoAddress)
	require.NoError(t, err)
	t.Cleanup(func() { opened.Close() })
	return opened
}

// measureEcho sends size bytes on every connection at once and returns the time until all are back.
func measureEcho(t *testing.T, size int, connections ...net.Conn) time.Duration {
	t.Helper()
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	start := time.Now()
	var group errgroup.Group
	echoes := make([][]byte, len(connections))
	for index, opened := range connections {
		echoes[index] = make([]byte, size)
		require.NoError(t, opened.SetDeadline(start.Add(testTimeout)))
		group.Go(func() error { _, err := opened.Write(content); return err })
		group.Go(func() error { _, err := io.ReadFull(opened, echoes[index]); return err })
	}
	require.NoError(t, group.Wait())
	for _, echo := range echoes {
		require.True(t, bytes.Equal(content, echo))
	}
	return time.Since(start)
}

func TestDelayLossAndCounters(t *testing.T) {
	f := startFixture(t, newOptions(t))
	opened := f.dial(t, f.ProxyAddress)
	require.GreaterOrEqual(t, measureEcho(t, 1, opened), testRoundTrip)
	conditions := Conditions{Delay: Duration(50 * time.Millisecond), Jitter: Duration(10 * time.Millisecond), Loss: 0.05}
	require.NoError(t, f.client.SetFault(t.Context(), Fault{ID: "site/west", Target: "site/west", Conditions: conditions}))
	require.GreaterOrEqual(t, measureEcho(t, 4<<20, opened), testRoundTrip+100*time.Millisecond)
	counters, err := f.client.ListCounters(t.Context())
	require.NoError(t, err)
	require.Equal(t, []LinkCounter{{"east", "west", 4<<20 + 1}, {"west", "east", 4<<20 + 1}}, counters)

	require.NoError(t, opened.(*net.TCPConn).CloseWrite())
	_, err = opened.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestMain(m *testing.M) {
	if os.Args[len(os.Args)-1] == "worker" {
		if err := RunWorker(context.Background()); err != nil {
			os.Exit(1)
		}
		return
	}
	m.Run()
}

func TestCapIsSharedAcrossProcesses(t *testing.T) {
	options := newOptions(t)
	options.HostCount = hostsPerProcess + 1
	options.WorkerCommand = []string{os.Args[0], "worker"}
	f := startFixture(t, options)
	first, second := f.dial(t, f.ProxyAddress), f.dial(t, AssignHostProxy(f.ProxyAddress, CountProcesses(len(options.Nodes), options.HostCount), 1))
	require.NotEqual(t, first.RemoteAddr(), second.RemoteAddr())
	require.NoError(t, f.SetFault(Fault{ID: "cap", Target: "region/east", Direction: Outbound, Conditions: Conditions{Mbps: 8}}))
	require.GreaterOrEqual(t, measureEcho(t, 250_000, first, second), 500*time.Millisecond)
	require.Equal(t, int64(500_000), f.ListCounters()[0].Bytes)
}

func TestPartitionIsSilentAndHeals(t *testing.T) {
	f := startFixture(t, newOptions(t))
	opened := f.dial(t, f.ProxyAddress)
	require.NoError(t, f.SetFault(Fault{ID: "cut", Target: "node/b", Direction: Outbound, Conditions: Conditions{Partition: true}}))
	_, err := opened.Write([]byte{7})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 5*testRoundTrip)
	defer cancel()
	_, err = socks.Dial(ctx, f.ProxyAddress, "a", "", f.echoAddress)
	require.Error(t, err)
	require.Eventually(t, func() bool { return len(f.ListCounters()) > 0 }, testTimeout, time.Millisecond)
	require.Equal(t, []LinkCounter{{"east", "west", 1}}, f.ListCounters())

	require.NoError(t, f.client.RemoveFault(t.Context(), ""))
	echo := make([]byte, 1)
	_, err = opened.Read(echo)
	require.NoError(t, err)
	require.Equal(t, []byte{7}, echo)
}

func TestFaultCyclesAndExpires(t *testing.T) {
	f := startFixture(t, newOptions(t))
	period := Duration(50 * time.Millisecond)
	fault := Fault{ID: "flap", Target: "node/a", Conditions: Conditions{Partition: true}, On: period, Off: period}
	require.NoError(t, f.SetFault(fault))
	for _, expected := range []bool{true, false, true} {
		require.Eventually(t, func() bool { return f.network.computePath(f.nodes[0], f.nodes[1]).blocked == expected }, testTimeout, time.Millisecond)
	}
	fault.For = period
	require.NoError(t, f.SetFault(fault))
	require.Eventually(t, func() bool { return len(f.ListFaults()) == 0 }, testTimeout, 10*time.Millisecond)
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	f := startFixture(t, newOptions(t))
	for expected, fault := range map[string]Fault{
		`"site/north" must be`: {ID: "x", Target: "site/north"},
		`direction "up"`:       {ID: "x", Target: "node/a", Direction: "up"},
		"loss 3 must be":       {ID: "x", Target: "node/a", Conditions: Conditions{Loss: 3}},
		"on and off":           {ID: "x", Target: "node/a", On: 1},
		"id is required":       {Target: "node/a"},
	} {
		require.ErrorContains(t, f.client.SetFault(t.Context(), fault), expected)
	}
	// The control listener belongs to this test and is not a node's.
	controlAddress := f.ControlURL[len("http://"):]
	_, err := socks.Dial(t.Context(), f.ProxyAddress, "a", "", controlAddress)
	require.ErrorContains(t, err, "not allowed")
	_, err = f.client.SetForward(t.Context(), Forward{ID: "x", Destination: controlAddress})
	require.ErrorContains(t, err, "not the host:port of a node")
}

func TestForwardAndLastMileFollowTheirProfile(t *testing.T) {
	f := startFixture(t, newOptions(t))
	slow := Profile{Conditions: Conditions{Delay: Duration(20 * time.Millisecond), Mbps: 4}}
	forward, err := f.client.SetForward(t.Context(), Forward{ID: "browser", Destination: f.echoAddress})
	require.NoError(t, err)
	forwarded, err := net.Dial("tcp", forward.Address)
	require.NoError(t, err)
	defer forwarded.Close()
	lastMile := NewLastMile(Profile{})
	wrapped, err := lastMile.DialContext(t.Context(), "tcp", f.echoAddress)
	require.NoError(t, err)
	defer wrapped.Close()
	measureEcho(t, 1<<20, forwarded, wrapped)

	_, err = f.client.SetForward(t.Context(), Forward{ID: "browser", Profile: slow})
	require.NoError(t, err)
	lastMile.SetProfile(slow)
	for _, opened := range []net.Conn{forwarded, wrapped} {
		require.GreaterOrEqual(t, measureEcho(t, 100_000, opened), 240*time.Millisecond)
	}
	require.NoError(t, f.client.RemoveForward(t.Context(), "browser"))
	_, err = forwarded.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestVaryingCapIsRepeatableAndInRange(t *testing.T) {
	profile := Profile{Conditions: Conditions{Mbps: 4}, MinMbps: 0.25, ChangeEvery: Duration(time.Second), Seed: 1}
	changeCount, lowCount := 0, 0
	for elapsed := time.Duration(0); elapsed < 1000*time.Second; changeCount++ {
		mbps, until := profile.GetMbps(elapsed)
		atEnd, _ := profile.GetMbps(until - 1)
		require.Equal(t, mbps, atEnd)
		require.True(t, mbps >= 0.25 && mbps <= 4, "mbps %v", mbps)
		if mbps < 1 {
			lowCount++
		}
		elapsed = until
	}
	require.InDelta(t, 1000, changeCount, 1)
	require.InDelta(t, 500, lowCount, 60)
}
