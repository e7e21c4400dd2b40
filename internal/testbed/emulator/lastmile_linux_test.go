package emulator

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestServerSeesTheQueueOfALastMileAfterOneRoundTrip(t *testing.T) {
	const bytesPerSecond, roundTrip, size = 125_000, 60 * time.Millisecond, 64 << 10
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	lastMile := NewLastMile(Profile{Conditions: Conditions{Delay: Duration(roundTrip / 2), Mbps: 8 * bytesPerSecond / 1e6}})
	viewer, err := lastMile.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer viewer.Close()
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()
	require.NoError(t, server.(*net.TCPConn).SetWriteBuffer(4*size))

	startTime := time.Now()
	_, err = server.Write(make([]byte, size))
	require.NoError(t, err)
	time.Sleep(roundTrip)
	raw, err := server.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	var unacknowledgedBytes int
	require.NoError(t, raw.Control(func(descriptor uintptr) { unacknowledgedBytes, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) }))
	require.NoError(t, err)
	require.Less(t, float64(size-unacknowledgedBytes), bytesPerSecond*(time.Since(startTime)+roundTrip).Seconds()+2*ServerBufferBytes)
}
