package udpoffload

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitCountsFromTheArrivalOfACoalescedBatch(t *testing.T) {
	const segmentSize, wait = 1200, 20 * time.Millisecond
	sender, receiver := listenUDP(t, "127.0.0.1:0"), listenUDP(t, "127.0.0.1:0")
	reader, err := NewReader(receiver)
	require.NoError(t, err)
	require.Zero(t, reader.MeasureWait())
	require.NoError(t, reader.EnableTimestamps())
	// The kernel turns its timestamps on in the background, and until then gives the time of the read.
	for reader.MeasureWait() < wait {
		sendTime := time.Now()
		require.NoError(t, WriteBatch(sender, make([]byte, 3*segmentSize), segmentSize, receiver.LocalAddr().(*net.UDPAddr).AddrPort()))
		time.Sleep(2 * wait)
		for remaining := 3 * segmentSize; remaining > 0; {
			batch, receivedSegmentSize, err := reader.ReadBatch()
			require.NoError(t, err)
			require.Equal(t, segmentSize, receivedSegmentSize)
			remaining -= len(batch)
		}
		require.Less(t, reader.MeasureWait(), time.Since(sendTime)+wait)
	}
}
