package nonblocking

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func connectPair(t *testing.T) (client, server *Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := Listener{listener}.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return Wrap(dialed).(*Conn), accepted.(*Conn)
}

func TestWritesLargerThanTheSocketBufferArriveWhole(t *testing.T) {
	client, server := connectPair(t)
	require.NoError(t, client.SetWriteBuffer(64<<10))
	random := rand.NewChaCha8([32]byte{1})
	var buffers net.Buffers
	for index := range 300 {
		buffer := make([]byte, index%7*index*10)
		_, _ = random.Read(buffer)
		buffers = append(buffers, buffer)
	}
	joined := bytes.Join(buffers, nil)
	go func() {
		assert.NoError(t, client.WriteBuffers(buffers))
		size, err := client.Write(joined)
		assert.NoError(t, err)
		assert.Equal(t, len(joined), size)
		assert.NoError(t, client.CloseWrite())
	}()
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.True(t, bytes.Equal(bytes.Repeat(joined, 2), received))
}

func TestErrorsAreThoseOfTheNetPackage(t *testing.T) {
	client, server := connectPair(t)
	require.NoError(t, client.SetDeadline(time.Now().Add(20*time.Millisecond)))
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, server.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	size, err := server.Write(make([]byte, 64<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Less(t, size, 64<<20)

	client, server = connectPair(t)
	require.NoError(t, server.SetLinger(0))
	require.NoError(t, server.Close())
	_, err = client.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = client.Write([]byte{1})
	require.ErrorIs(t, err, syscall.EPIPE)
	_, err = server.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}
