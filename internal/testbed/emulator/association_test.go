package emulator

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/system/udpoffload"
)

const (
	testDatagramBytes = 1000
	testDatagramCount = 50
)

// datagramFixture sends from node "a" to the peer address of node "b".
type datagramFixture struct {
	*fixture
	sender, receiver *net.UDPConn
	relay            netip.AddrPort
}

func startDatagramFixture(t *testing.T) *datagramFixture {
	var sockets [2]*net.UDPConn
	for index := range sockets {
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(t, err)
		t.Cleanup(func() { socket.Close() })
		sockets[index] = socket
	}
	options := newOptions(t)
	options.Nodes[1].PeerAddress = sockets[1].LocalAddr().String()
	f := &datagramFixture{fixture: startFixture(t, options), sender: sockets[0], receiver: sockets[1]}
	control, err := net.Dial("tcp", f.ProxyAddress)
	require.NoError(t, err)
	t.Cleanup(func() { control.Close() })
	_, err = control.Write([]byte{5, 1, methodUserPassword, 1, 1, 'a', 0, 5, commandAssociate, 0, addressIPv4, 0, 0, 0, 0, 0, 0})
	require.NoError(t, err)
	replies := make([]byte, 14)
	_, err = io.ReadFull(control, replies)
	require.NoError(t, err)
	f.relay = netip.AddrPortFrom(netip.AddrFrom4([4]byte(replies[8:12])), binary.BigEndian.Uint16(replies[12:]))
	return f
}

// sendDatagrams sends count datagrams in one batch. Each is filled with its number, counted from first.
func (f *datagramFixture) sendDatagrams(t *testing.T, destination *net.UDPConn, first, count int) {
	header := binary.BigEndian.AppendUint16([]byte{0, 0, 0, addressIPv4, 127, 0, 0, 1}, destination.LocalAddr().(*net.UDPAddr).AddrPort().Port())
	var batch []byte
	for number := first; number < first+count; number++ {
		batch = slices.Concat(batch, header, bytes.Repeat([]byte{byte(number)}, testDatagramBytes))
	}
	require.NoError(t, udpoffload.WriteBatch(f.sender, batch, len(batch)/count, f.relay))
}

func (f *datagramFixture) receiveNumber(t *testing.T) int {
	buffer := make([]byte, 2*testDatagramBytes)
	require.NoError(t, f.receiver.SetReadDeadline(time.Now().Add(testTimeout)))
	size, err := f.receiver.Read(buffer)
	require.NoError(t, err)
	require.Equal(t, bytes.Repeat(buffer[:1], testDatagramBytes), buffer[:size])
	return int(buffer[0])
}

func TestDatagramsAreDelayedInOrderAndCounted(t *testing.T) {
	f := startDatagramFixture(t)
	require.NoError(t, f.SetFault(Fault{ID: "jitter", Target: "node/b", Conditions: Conditions{Jitter: Duration(10 * time.Millisecond)}}))
	start := time.Now()
	f.sendDatagrams(t, f.sender, 0, 1) // The sender's own socket is not a node's.
	f.sendDatagrams(t, f.receiver, 0, testDatagramCount)
	for expected := range testDatagramCount {
		require.Equal(t, expected, f.receiveNumber(t))
		require.GreaterOrEqual(t, time.Since(start), testRoundTrip/2)
	}
	require.Equal(t, []LinkCounter{{"east", "west", testDatagramCount * (testDatagramBytes + udpOverheadBytes)}}, f.ListCounters())
}

func TestFullQueueDropsDatagrams(t *testing.T) {
	f := startDatagramFixture(t)
	// A datagram takes 82 ms at this rate, so the third fills the default queue.
	require.NoError(t, f.SetFault(Fault{ID: "cap", Target: "node/b", Conditions: Conditions{Mbps: 0.1}}))
	start := time.Now()
	f.sendDatagrams(t, f.receiver, 0, testDatagramCount)
	for expected := range 3 {
		require.Equal(t, expected, f.receiveNumber(t))
	}
	require.GreaterOrEqual(t, time.Since(start), 240*time.Millisecond)
	f.sendDatagrams(t, f.receiver, 200, 1)
	require.Equal(t, 200, f.receiveNumber(t))
}
