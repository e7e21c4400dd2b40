package emulator

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDataFromDuringAPartitionResumesSegmentBySegment(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	link := NewLastMile(Profile{})
	conn, err := link.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()

	link.SetProfile(Profile{Conditions: Conditions{Partition: true}})
	time.Sleep(minRTO / 2) // The emulator's first read chose its size before the partition.
	buffer := make([]byte, 16*segmentBytes)
	_, err = server.Write(buffer)
	require.NoError(t, err)
	time.Sleep(minRTO / 2) // The emulator reads the data while the path is blocked.
	link.SetProfile(Profile{Conditions: Conditions{Mbps: 0.05}})
	size, err := io.ReadAtLeast(conn, buffer, 1)
	require.NoError(t, err)
	assert.Less(t, size, len(buffer), "the data holds the link as one unit")
}
