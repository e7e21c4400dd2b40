package source

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media/bitstream"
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

func TestEveryTrackIsDeclaredBeforeTheFirstFrame(t *testing.T) {
	queue := NewQueue()
	queue.ExpectTracks(3)
	audioConfig := []byte{0x11, 0x90}
	written := []Packet{{IsVideo: true, TrackID: 1, Data: keyframe}, {IsVideo: true, Data: keyframe}, {Data: bitstream.AddADTSHeader(audioConfig, []byte{9})}}
	for _, packet := range written {
		queue.WritePacket(packet)
	}
	queue.Finish(io.EOF)
	configs := []Packet{{IsVideo: true, TrackID: 1, IsConfig: true, Data: parameterSets}, {IsVideo: true, IsConfig: true, Data: parameterSets}, {IsConfig: true, Data: audioConfig}}
	require.Equal(t, append(configs, written...), readPackets(t, queue, 6))
	_, err := queue.ReadPacket()
	require.Equal(t, io.EOF, err)
}

func TestVideoTrackThatNeverStartsDelaysTheOthersOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, startedAt := NewQueue(), time.Now()
		queue.ExpectTracks(3)
		queue.WritePacket(Packet{IsVideo: true, Data: keyframe})
		readPackets(t, queue, 2)
		queue.WritePacket(Packet{IsVideo: true, Data: keyframe})
		require.False(t, readPackets(t, queue, 1)[0].IsConfig)
		require.Equal(t, declarationTimeout, time.Since(startedAt))
	})
}
