// Package transport carries messages and calls between nodes over TCP with
// mutual TLS, schedules them by priority, and keeps cluster time.
package transport

import (
	"context"
	"errors"
	"time"
)

// ErrUnreachable reports a call whose peer is silent or whose connection
// failed. The peer may or may not have run the handler.
var ErrUnreachable = errors.New("peer is unreachable")

// RemoteError is the error that a call's handler returned.
type RemoteError struct{ Message string }

func (e *RemoteError) Error() string { return e.Message }

// Transport is a node's endpoint for links to its peers.
type Transport struct{}

// Send queues message for peer, which may be this node. It never blocks.
func (t *Transport) Send(peer string, message Message) {}

// Handle sets the handler of kind.
func (t *Transport) Handle(kind Kind, handler Handler) {}

// Peer returns the status of the link to name, and dials it if necessary. The
// caller is watching the peer: for a few seconds after each call, heartbeats
// are fast enough to detect silence in about 350 ms.
func (t *Transport) Peer(name string) PeerStatus { return PeerStatus{} }

// Peers returns the status of every open link, and has no side effects.
func (t *Transport) Peers() []PeerStatus { return nil }

// Now returns cluster time.
func (t *Transport) Now() time.Time { return time.Now() }

// Call sends request as JSON to the handler of method on peer and returns its response.
func Call[Request, Response any](ctx context.Context, t *Transport, peer, method string, request Request) (Response, error) {
	var response Response
	return response, ErrUnreachable
}

// Serve sets the handler of method. Each call runs on its own goroutine.
func Serve[Request, Response any](t *Transport, method string, handler func(ctx context.Context, from string, request Request) (Response, error)) {
}

// CallBytes is Call for raw payloads, which travel as Bulk.
func CallBytes(ctx context.Context, t *Transport, peer, method string, request []byte) ([]byte, error) {
	return nil, ErrUnreachable
}

// ServeBytes is Serve for CallBytes.
func ServeBytes(t *Transport, method string, handler func(ctx context.Context, from string, request []byte) ([]byte, error)) {
}
