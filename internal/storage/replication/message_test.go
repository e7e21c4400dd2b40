package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

func buildMessage(recordCount int) Message {
	index := media.FirstIndex(simulatedStream.Generation)
	message := Message{
		Stream: simulatedStream, kind: typeState, flags: flagAmbiguous, epoch: 7, nonce: 1 << 63, index: index + 2,
		slot: Slot{index, media.TrackVideo0}, slots: []Slot{{index + 1, media.TrackAudio}},
		blocks:  []blockSummary{{number: index / blockSize, digest: 3, saved: []byte{9}}},
		config:  Config{Version: 2, Replicas: []string{"a", "b", "c"}, Joining: "b", Retiring: "d"},
		process: 5, spans: []span{{Slot{index, media.TrackVideo0}, 3, savedEpoch, 0}, {Slot{index, media.TrackAudio}, 1, 7, 6}},
	}
	for offset := range uint64(recordCount) {
		record := NewRecord(Slot{Index: index + offset}, []byte("payload"), 1234)
		record.Epoch, record.Term, record.PreviousTerm, record.Saved, record.EndsShow = 7, 6, 5, true, true
		message.Records = append(message.Records, record)
	}
	return message
}

func TestMessageRoundTrip(t *testing.T) {
	for recordCount := range 3 {
		expected := buildMessage(recordCount)
		header, payload := expected.AppendTo(nil)
		reader := wire.NewReader(header)
		require.Equal(t, expected, ReadMessage(&reader, payload))
		require.NoError(t, reader.Err())
		for size := range header {
			reader = wire.NewReader(header[:size])
			ReadMessage(&reader, payload)
			require.Error(t, reader.Err())
		}
	}
}

// FuzzReceive passes any decodable message to the replicas of a running stream.
func FuzzReceive(f *testing.F) {
	for kind := typeAccept; kind <= typeCopy; kind++ {
		message := buildMessage(int(kind) % 3)
		message.kind, message.config = kind, Config{}
		header, payload := message.AppendTo(nil)
		f.Add(header, payload)
	}
	f.Fuzz(func(t *testing.T, header, payload []byte) {
		reader := wire.NewReader(header)
		message := ReadMessage(&reader, payload)
		if reader.Err() != nil {
			return
		}
		stream := startQuietStream(t)
		for _, node := range stream.nodes[:3] {
			node.machine.Receive("a", message)
			node.machine.Receive("b", message)
		}
	})
}
