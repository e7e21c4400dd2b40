package transport_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

const (
	testKind    transport.Kind = 200
	testTimeout                = 15 * time.Second
	pollPeriod                 = 5 * time.Millisecond
)

var testNodes = []cluster.Node{
	{Name: "a", Role: cluster.RoleRegional, Region: "east"},
	{Name: "b", Role: cluster.RoleRegional, Region: "west"},
}

type received struct {
	from            string
	header, payload []byte
}

func collectMessages(node *servicetest.Node) <-chan received {
	messages := make(chan received, 10000)
	node.Transport.Handle(testKind, func(from string, header, payload []byte) { messages <- received{from, header, payload} })
	return messages
}

func receive[T any](t *testing.T, values <-chan T) T {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(testTimeout):
		require.FailNow(t, "nothing was received", "timeout %s", testTimeout)
		panic("unreachable")
	}
}

func TestEveryClassArrivesIntact(t *testing.T) {
	nodes := servicetest.Start(t, servicetest.Options{Nodes: testNodes})
	content := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, peer := range []string{"a", "b"} {
		messages := collectMessages(nodes.Node(peer))
		for class := transport.Control; class <= transport.Bulk; class++ {
			for _, size := range []int{0, 1, 5000, 16384, 70000, len(content)} {
				nodes.Node("a").Transport.Send(peer, transport.Message{Kind: testKind, Class: class, Header: []byte{byte(class)}, Payload: content[:size]})
				message := receive(t, messages)
				require.Equal(t, "a", message.from)
				require.Equal(t, []byte{byte(class)}, message.header)
				require.True(t, bytes.Equal(content[:size], message.payload), "class %d, size %d", class, size)
			}
		}
	}
}

func TestControlStaysInOrderWhenBothEndsDial(t *testing.T) {
	nodes := servicetest.Start(t, servicetest.Options{Nodes: testNodes})
	atA, atB := collectMessages(nodes.Node("a")), collectMessages(nodes.Node("b"))
	const messageCount = 5000
	for index := range uint64(messageCount) {
		message := transport.Message{Kind: testKind, Class: transport.Control, Header: binary.BigEndian.AppendUint64(nil, index)}
		nodes.Node("a").Transport.Send("b", message)
		nodes.Node("b").Transport.Send("a", message)
	}
	for index := range uint64(messageCount) {
		require.Equal(t, index, binary.BigEndian.Uint64(receive(t, atA).header))
		require.Equal(t, index, binary.BigEndian.Uint64(receive(t, atB).header))
	}
}

func TestExpiredMessageIsDropped(t *testing.T) {
	nodes := servicetest.Start(t, servicetest.Options{Nodes: testNodes})
	sender, dropped := nodes.Node("a").Transport, make(chan struct{})
	for class := transport.Control; class <= transport.Bulk; class++ {
		sender.Send("b", transport.Message{Kind: testKind, Class: class, Deadline: sender.Now().Add(-time.Millisecond), OnDrop: func() { dropped <- struct{}{} }})
		receive(t, dropped)
	}
}

func TestCall(t *testing.T) {
	nodes := servicetest.Start(t, servicetest.Options{Nodes: testNodes})
	caller, server := nodes.Node("a").Transport, nodes.Node("b").Transport
	started, cancelled := make(chan struct{}), make(chan struct{})
	transport.Serve(server, "greet", func(ctx context.Context, from, request string) (string, error) {
		switch request {
		case "fail":
			return "", errors.New("request is invalid")
		case "block":
			started <- struct{}{}
			<-ctx.Done()
			cancelled <- struct{}{}
		}
		return request + " " + from, nil
	})
	transport.ServeBytes(server, "repeat", func(_ context.Context, _ string, request []byte) ([]byte, error) {
		return bytes.Repeat(request, 1<<20), nil
	})

	response, err := transport.Call[string, string](t.Context(), caller, "b", "greet", "hello")
	require.NoError(t, err)
	require.Equal(t, "hello a", response)
	response, err = transport.Call[string, string](t.Context(), server, "b", "greet", "hello")
	require.NoError(t, err)
	require.Equal(t, "hello b", response)
	body, err := transport.CallBytes(t.Context(), caller, "b", "repeat", []byte("abc"))
	require.NoError(t, err)
	require.Len(t, body, 3<<20)

	_, err = transport.Call[string, string](t.Context(), caller, "b", "greet", "fail")
	require.Equal(t, &transport.RemoteError{Message: "request is invalid"}, err)
	_, err = transport.Call[string, string](t.Context(), caller, "b", "missing", "")
	require.ErrorContains(t, err, `does not serve method "missing"`)
	_, err = transport.Call[string, string](t.Context(), caller, "stranger", "greet", "")
	require.ErrorIs(t, err, transport.ErrUnreachable)

	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-started; cancel() }()
	_, err = transport.Call[string, string](ctx, caller, "b", "greet", "block")
	require.ErrorIs(t, err, context.Canceled)
	receive(t, cancelled)

	go func() { <-started; nodes.Stop("b") }()
	_, err = transport.Call[string, string](t.Context(), caller, "b", "greet", "block")
	require.ErrorIs(t, err, transport.ErrUnreachable)
	receive(t, cancelled)
}

func TestRestartChangesIncarnationAndSession(t *testing.T) {
	nodes := servicetest.Start(t, servicetest.Options{Nodes: testNodes})
	watcher := nodes.Node("a").Transport
	require.Eventually(t, func() bool { return watcher.Peer("b").Alive }, testTimeout, pollPeriod)
	before := watcher.Peer("b")
	nodes.Stop("b")
	require.Eventually(t, func() bool { return watcher.Peer("b").Silent }, testTimeout, pollPeriod)
	messages := collectMessages(nodes.Restart("b"))
	// The first bytes of a hello show a live peer before its incarnation is read.
	require.Eventually(t, func() bool {
		status := watcher.Peer("b")
		return status.Alive && status.Incarnation != before.Incarnation
	}, testTimeout, pollPeriod)
	require.Greater(t, watcher.Peer("b").Session, before.Session)
	watcher.Send("b", transport.Message{Kind: testKind, Class: transport.Video})
	receive(t, messages)
}
