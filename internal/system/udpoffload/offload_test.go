package udpoffload

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func listenUDP(t *testing.T, address string) *net.UDPConn {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		t.Skipf("this machine cannot bind %s: %v", address, err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(10*time.Second)))
	return conn.(*net.UDPConn)
}

func TestDatagramsKeepTheirBoundaries(t *testing.T) {
	const segmentSize = 1200
	content := make([]byte, 20*segmentSize+7)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for name, test := range map[string]struct{ sender, receiver, destination string }{
		"IPv4":                  {"127.0.0.1:0", "127.0.0.1:0", "127.0.0.1"},
		"IPv4-mapped":           {"127.0.0.1:0", "127.0.0.1:0", "::ffff:127.0.0.1"},
		"dual stack to IPv4":    {":0", "127.0.0.1:0", "127.0.0.1"},
		"dual stack to IPv6":    {":0", "[::1]:0", "::1"},
		"IPv6 with a zone name": {"[::1]:0", "[::1]:0", "::1%lo"},
	} {
		t.Run(name, func(t *testing.T) {
			sender, receiver := listenUDP(t, test.sender), listenUDP(t, test.receiver)
			reader, err := NewReader(receiver)
			require.NoError(t, err)
			destination := netip.AddrPortFrom(netip.MustParseAddr(test.destination), receiver.LocalAddr().(*net.UDPAddr).AddrPort().Port())
			for _, size := range []int{len(content), 1, 2 * segmentSize, segmentSize} {
				require.NoError(t, WriteBatch(sender, content[:size], segmentSize, destination))
				expected := slices.Collect(slices.Chunk(content[:size], segmentSize))
				var received [][]byte
				for len(received) < len(expected) {
					batch, receivedSegmentSize, err := reader.ReadBatch()
					require.NoError(t, err)
					received = slices.AppendSeq(received, slices.Chunk(slices.Clone(batch), receivedSegmentSize))
				}
				assert.Equal(t, expected, received)
			}
		})
	}
}

func TestCloseEndsReadsAndWrites(t *testing.T) {
	conn := listenUDP(t, "127.0.0.1:0")
	reader, err := NewReader(conn)
	require.NoError(t, err)
	time.AfterFunc(10*time.Millisecond, func() { _ = conn.Close() })
	_, _, err = reader.ReadBatch()
	assert.ErrorIs(t, err, net.ErrClosed)
	assert.ErrorIs(t, WriteBatch(conn, []byte{1}, 1, conn.LocalAddr().(*net.UDPAddr).AddrPort()), net.ErrClosed)
}
