package source

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	parameterSets = []byte{0, 0, 0, 1, 0x67, 1, 0, 0, 0, 1, 0x68, 2}
	keyframe      = append(parameterSets[:len(parameterSets):len(parameterSets)], 0, 0, 0, 1, 0x65, 3)
)

func readPackets(t *testing.T, queue *Queue, count int) (packets []Packet) {
	for range count {
		packet, err := queue.ReadPacket()
		require.NoError(t, err)
		packets = append(packets, packet)
	}
	return packets
}

func TestEveryVideoTrackIsDeclaredBeforeTheFirstFrame(t *testing.T) {
	queue := NewQueue()
	queue.ExpectVideoTracks(2)
	written := []Packet{{Data: []byte{9}}, {IsVideo: true, TrackID: 1, Data: keyframe}, {IsVideo: true, Data: keyframe}}
	for _, packet := range written {
		queue.WritePacket(packet)
	}
	queue.Finish(io.EOF)
	configs := []Packet{{IsVideo: true, TrackID: 1, IsConfig: true, Data: parameterSets}, {IsVideo: true, IsConfig: true, Data: parameterSets}}
	require.Equal(t, append(configs, written...), readPackets(t, queue, 5))
	_, err := queue.ReadPacket()
	require.Equal(t, io.EOF, err)
}

func TestVideoTrackThatNeverStartsDelaysTheOthersOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, startedAt := NewQueue(), time.Now()
		queue.ExpectVideoTracks(3)
		queue.WritePacket(Packet{IsVideo: true, Data: keyframe})
		readPackets(t, queue, 2)
		queue.WritePacket(Packet{IsVideo: true, Data: keyframe})
		require.False(t, readPackets(t, queue, 1)[0].IsConfig)
		require.Equal(t, declarationTimeout, time.Since(startedAt))
	})
}
