package publish

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func TestBatchEndsAtAnIncompleteMessageWithoutARead(t *testing.T) {
	audio := Frame{Track: media.TrackAudio, Size: 1, Data: []byte{7}}
	stream := Append(Append(Append([]byte(nil), Ping{Value: 1}), audio), Fragment{Track: media.TrackVideo0, Size: 2, Data: []byte{1}})
	stream = append(stream, Append([]byte(nil), Ping{Value: 2})[:headerSize]...)
	errRead := errors.New("the test's read failed")
	reader := NewReader(io.MultiReader(bytes.NewReader(stream), iotest.ErrReader(errRead)))
	batch, err := reader.ReadBatch()
	require.NoError(t, err)
	require.Equal(t, []Message{Ping{Value: 1}, &audio}, batch)
	_, err = reader.ReadBatch()
	require.ErrorIs(t, err, errRead)
}

func TestBatchHasTheMessagesBeforeAMalformedOne(t *testing.T) {
	batch, err := NewReader(bytes.NewReader(Append(Append([]byte(nil), Ping{Value: 1}), Fragment{Track: media.TrackAudio}))).ReadBatch()
	require.Error(t, err)
	require.Equal(t, []Message{Ping{Value: 1}}, batch)
}

func TestFrameDataStaysIntactUntilItIsRecycled(t *testing.T) {
	var readers sync.WaitGroup
	for value := range byte(4) {
		readers.Go(func() {
			var stream []byte
			for size := 1; size < 300; size++ {
				stream = Append(stream, Frame{Track: media.TrackAudio, Size: size, Data: bytes.Repeat([]byte{value + byte(size)}, size)})
			}
			var held [][]byte
			reader := NewReader(bytes.NewReader(stream))
			for batch, err := reader.ReadBatch(); err == nil; batch, err = reader.ReadBatch() {
				for _, data := range held {
					assert.Equal(t, bytes.Repeat([]byte{value + byte(len(data))}, len(data)), data)
					RecycleFrameData(data)
				}
				held = held[:0]
				for _, message := range batch {
					held = append(held, message.(*Frame).Data)
				}
			}
			assert.NotEmpty(t, held)
		})
	}
	readers.Wait()
}
