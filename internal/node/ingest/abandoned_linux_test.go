package ingest

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/system/nonblocking"
)

func TestConnectionWithUnreadDataIsAbandonedOnceItsHostHasClosedIt(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	host, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	_, err = host.Write([]byte("ClientHello"))
	require.NoError(t, err)
	accepted, err := tls.NewListener(nonblocking.Listener{Listener: listener}, &tls.Config{}).Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.False(t, isAbandoned(accepted))
	require.NoError(t, host.Close())
	require.Eventually(t, func() bool { return isAbandoned(accepted) }, testTimeout, time.Millisecond)
}
