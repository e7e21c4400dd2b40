// Package browser serves hosts that run in a web page: the native publish protocol over
// WebSocket, and the status that a stream key may read. docs/protocols.md specifies both.
package browser

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"github.com/coder/websocket"
)

const (
	// Subprotocol is the WebSocket subprotocol. All versions of the publish protocol share it.
	Subprotocol = "livedge-publish"
	// SocketPath is the path of the WebSocket endpoint under a node's ingest_url.
	SocketPath = "/socket"
)

// FormatSocketURL returns the WebSocket endpoint of the node at ingestURL, or "" if ingestURL is empty.
func FormatSocketURL(ingestURL string) string {
	if ingestURL == "" {
		return ""
	}
	return "ws" + strings.TrimPrefix(ingestURL, "http") + SocketPath
}

// FormatPageURL returns the seller's page. streamKey, unless it is empty, is in the fragment, which a browser sends to no server.
func FormatPageURL(ingestURL, channel, streamKey string) string {
	if streamKey == "" {
		return ingestURL + "/publish/" + channel
	}
	return ingestURL + "/publish/" + channel + "#key=" + url.QueryEscape(streamKey)
}

// Conn is the byte stream in the binary messages of a WebSocket.
type Conn struct {
	net.Conn
	socket *websocket.Conn
}

// Close omits the closing handshake, which would wait for a silent host.
func (c Conn) Close() error {
	defer c.Conn.Close() // It stops the deadline timers.
	return c.socket.CloseNow()
}

// Listener is an HTTP handler whose WebSockets Accept returns, as Conn.
type Listener struct {
	address     net.Addr
	connections chan Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

// NewListener returns a Listener for the HTTP server at address.
func NewListener(address net.Addr) *Listener {
	return &Listener{address: address, connections: make(chan Conn), closed: make(chan struct{})}
}

func (l *Listener) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// A page of any origin may connect: its credential is the stream key in Hello, and never a cookie.
	socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{Subprotocol}, InsecureSkipVerify: true})
	if err != nil {
		return // Accept has answered.
	}
	if socket.Subprotocol() != Subprotocol {
		_ = socket.Close(websocket.StatusPolicyViolation, "the WebSocket subprotocol must be "+Subprotocol) // The client may have left.
		return
	}
	conn := Conn{websocket.NetConn(context.Background(), socket, websocket.MessageBinary), socket}
	select {
	case l.connections <- conn:
	case <-l.closed:
		conn.Close()
	}
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.connections:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *Listener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

// Addr implements net.Listener.
func (l *Listener) Addr() net.Addr { return l.address }
