package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTunedSocketHasALargeReceiveBufferAndReadsSingleBytes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	opened, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer opened.Close()
	_ = tuneSocket(opened.(*net.TCPConn), false) // BBR may be unavailable.
	raw, err := opened.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	getOption := func(level, option int) (value int) {
		require.NoError(t, raw.Control(func(descriptor uintptr) { value, err = unix.GetsockoptInt(int(descriptor), level, option) }))
		require.NoError(t, err)
		return value
	}
	require.GreaterOrEqual(t, getOption(unix.SOL_SOCKET, unix.SO_RCVBUF), initialReceiveWindow)
	require.Equal(t, 1, getOption(unix.SOL_SOCKET, unix.SO_RCVLOWAT))
	require.Zero(t, getOption(unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT))
}

func TestTimeoutAloneIsNoLoss(t *testing.T) {
	timedOut := unix.TCPInfo{Unacked: 50, Lost: 50, Retrans: 1, Total_retrans: 2, Total_rto: 1, Total_rto_recoveries: 1}
	require.Zero(t, countLostPackets(&timedOut))
	timedOut.Sacked, timedOut.Lost = 3, 47
	require.Equal(t, int64(46), countLostPackets(&timedOut))
}
