package emulator

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestPacketMode runs itself again in a network namespace.
func TestPacketMode(t *testing.T) {
	if !IsPacketMode() {
		if os.Getenv("LIVEDGE_TEST_PACKETS") == "" {
			t.Skip("set LIVEDGE_TEST_PACKETS=1 to test packet mode, which requires root and /dev/net/tun")
		}
		require.NoError(t, RunWithPackets(t.Context(), os.Args[0], "-test.run=^TestPacketMode$"))
		return
	}
	f := startFixture(t, newOptions(t))
	_, port, err := net.SplitHostPort(f.echoAddress)
	require.NoError(t, err)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}, Timeout: testTimeout}
	opened, err := dialer.Dial("tcp", net.JoinHostPort(getGateway(0).String(), port))
	require.NoError(t, err)
	defer opened.Close()
	require.GreaterOrEqual(t, measureEcho(t, 1, opened), testRoundTrip)
	require.NoError(t, f.SetFault(Fault{ID: "cap", Target: "site/west", Conditions: Conditions{Loss: 0.01, Mbps: 2}}))
	require.GreaterOrEqual(t, measureEcho(t, 100_000, opened), 400*time.Millisecond)
	require.Greater(t, f.ListCounters()[0].Bytes, int64(100_000))

	lastMile := NewLastMile(Profile{Conditions: Conditions{Delay: Duration(testRoundTrip / 2), Mbps: 2}})
	viewer, err := lastMile.DialContext(t.Context(), "tcp", f.echoAddress)
	require.NoError(t, err)
	defer viewer.Close()
	require.IsType(t, &net.TCPConn{}, viewer)
	require.GreaterOrEqual(t, measureEcho(t, 1, viewer), testRoundTrip)
	require.GreaterOrEqual(t, measureEcho(t, 100_000, viewer), 400*time.Millisecond)
}
