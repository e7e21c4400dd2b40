package webhook

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// blackholeListener discards what the server writes to the first connection while isDiscarding is true.
type blackholeListener struct {
	net.Listener
	hasAccepted  bool
	isDiscarding atomic.Bool
}

func (l *blackholeListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil || l.hasAccepted {
		return connection, err
	}
	l.hasAccepted = true
	return blackholeConnection{connection, l}, nil
}

type blackholeConnection struct {
	net.Conn
	listener *blackholeListener
}

func (c blackholeConnection) Write(data []byte) (int, error) {
	if c.listener.isDiscarding.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestRetryReplacesASilentHTTP2Connection(t *testing.T) {
	poster := newSender(startNodes(t).Node("a").Environment)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor != 2 {
			w.WriteHeader(http.StatusHTTPVersionNotSupported)
		}
	}))
	listener := &blackholeListener{Listener: server.Listener}
	server.Listener, server.EnableHTTP2 = listener, true
	server.StartTLS()
	t.Cleanup(server.Close)
	poster.client.Transport.(*http.Transport).TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
	postNotification := func() string { return poster.post(t.Context(), Target{URL: server.URL}, Notification{}) }

	require.Empty(t, postNotification())
	listener.isDiscarding.Store(true)
	failure := postNotification()
	require.NotEmpty(t, failure)
	for retryCount := 0; retryCount < 4 && failure != ""; retryCount++ {
		failure = postNotification()
	}
	require.Empty(t, failure)
}
