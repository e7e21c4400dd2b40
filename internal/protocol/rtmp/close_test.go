package rtmp

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// checkClosingEncoder has an encoder that reads nothing after its setup, as librtmp does. It closes its socket after
// packetCount packets, of which the last unsentCount are still in its send buffer. The server calls afterClose, and must get all.
func checkClosingEncoder(t *testing.T, afterClose func(*ServerConn)) {
	const packetCount, unsentCount, packetSize = 300, 12, 10_000
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	encoderSide, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer encoderSide.Close()
	serverSide, err := listener.Accept()
	require.NoError(t, err)
	defer serverSide.Close()
	require.NoError(t, serverSide.(*net.TCPConn).SetReadBuffer(32<<10))
	require.NoError(t, encoderSide.(*net.TCPConn).SetWriteBuffer(200<<10))
	isPaused, isClosed := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(isClosed)
		defer encoderSide.Close()
		encoder, err := NewClient(encoderSide, "ch0", "key")
		for index := 0; index < packetCount && err == nil; index++ {
			if index == packetCount-unsentCount {
				<-isPaused
			}
			err = encoder.WritePacket(Packet{IsVideo: true, Data: make([]byte, packetSize)})
		}
		assert.NoError(t, err)
	}()
	server := NewServerConn(serverSide)
	_, _, err = server.ReadRequest()
	require.NoError(t, err)
	require.NoError(t, server.Accept())
	for index := range packetCount {
		if index == packetCount-unsentCount {
			close(isPaused)
			<-isClosed
			afterClose(server)
		}
		_, err = server.ReadPacket()
		require.NoError(t, err, "packet %d", index)
	}
	_, err = server.ReadPacket()
	require.ErrorIs(t, err, io.EOF)
}

func TestEncoderThatClosesBehindABacklogLosesNoPacket(t *testing.T) {
	checkClosingEncoder(t, func(*ServerConn) {})
}

func TestEncoderThatIsPingedAfterItsCloseLosesNoPacket(t *testing.T) {
	checkClosingEncoder(t, (*ServerConn).Ping)
}

// Only an encoder that has answered the first ping gets further ones.
func TestEncoderThatAnswersPingsAndIsPingedAfterItsCloseLosesNoPacket(t *testing.T) {
	knownbug.ExpectFailure(t, "LOSS-44", func(t *testing.T) {
		checkClosingEncoder(t, func(server *ServerConn) {
			server.chunks.pings.handleResponse(probeValue, time.Now())
			server.Ping()
		})
	})
}

func TestClientGetsFurtherPingsOnlyAfterItHasAnsweredTheFirst(t *testing.T) {
	server, input, output := acceptClient(t, object{"app": "live"})
	probe := slices.Clone(output.Bytes()[output.Len()-6:])
	require.Equal(t, []byte{0, userControlPingRequest}, probe[:2])
	output.Reset()
	server.Ping()
	require.Zero(t, output.Len())
	input.Write(encodeMessages(message{kind: typeUserControl, body: append([]byte{0, userControlPingResponse}, probe[2:]...)}, audioMessage))
	_, err := server.ReadPacket()
	require.NoError(t, err)
	roundTrip, pingAge := server.TakeRoundTrip()
	require.Zero(t, roundTrip+pingAge)
	server.Ping()
	require.NotZero(t, output.Len())
}
