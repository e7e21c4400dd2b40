package replication

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport/link"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

func draw[T any](t *rapid.T) T { return rapid.Make[T]().Draw(t, "value") }

// drawList returns nil for an empty list, as the decoder does.
func drawList[T any](t *rapid.T, maxLength int, drawElement func(*rapid.T) T) (list []T) {
	for range rapid.IntRange(0, maxLength).Draw(t, "length") {
		list = append(list, drawElement(t))
	}
	return list
}

func drawSlot(t *rapid.T) Slot {
	return Slot{Index: draw[uint64](t), Track: media.Track(rapid.IntRange(0, media.TrackCount-1).Draw(t, "track"))}
}

func drawRecord(t *rapid.T, generation uint32) Record {
	slot := Slot{Index: media.FirstIndex(generation) + uint64(draw[uint32](t)), Track: drawSlot(t).Track}
	record := NewRecord(slot, rapid.SliceOfN(rapid.Byte(), 1, 300).Draw(t, "payload"), rapid.Int64Min(0).Draw(t, "time"))
	record.Epoch, record.Term, record.PreviousTerm, record.Saved, record.EndsShow = draw[uint64](t), draw[uint64](t), draw[uint64](t), draw[bool](t), draw[bool](t)
	return record
}

func drawMessage(t *rapid.T) Message {
	message := Message{
		Stream: draw[StreamID](t), kind: MessageType(rapid.IntRange(int(typeAccept), int(typeReadmitted)).Draw(t, "kind")), flags: draw[messageFlags](t),
		epoch: draw[uint64](t), nonce: draw[uint64](t), index: draw[uint64](t), process: draw[uint64](t), slot: drawSlot(t), slots: drawList(t, 2*LiveWindow, drawSlot),
		config: Config{Version: draw[uint64](t), Replicas: drawList(t, MaxReplicas, draw[string]), Joining: draw[string](t), Retiring: draw[string](t)},
		spans: drawList(t, 5, func(t *rapid.T) span {
			return span{drawSlot(t), uint64(draw[uint32](t)), rapid.OneOf(rapid.Just[uint64](savedEpoch), rapid.Uint64()).Draw(t, "epoch"), draw[uint64](t)}
		}),
		blocks: drawList(t, 5, func(t *rapid.T) blockSummary {
			return blockSummary{draw[uint64](t), draw[uint64](t), make([]byte, rapid.SampledFrom([]int{0, blockSize}).Draw(t, "saved"))}
		}),
	}
	message.Records = drawList(t, LiveWindow+1, func(t *rapid.T) Record { return drawRecord(t, message.Stream.Generation) })
	if len(message.Records) == 1 {
		message.Records[0].Rank = draw[uint8](t)
	}
	return message
}

// recordedLinks implements Links.
type recordedLinks []link.Message

func (l *recordedLinks) Send(_ string, message link.Message) { *l = append(*l, message) }
func (*recordedLinks) Now() time.Time                        { return time.Unix(math.MaxInt32, 0) }

func TestEveryMessageRoundTripsThroughAnOutbox(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		var links recordedLinks
		var decoded []Message
		outbox, expected := NewOutbox(&links), drawList(t, 4, drawMessage)
		for index := range expected {
			outbox.Add("b", &expected[index])
		}
		outbox.Flush()
		for _, sent := range links {
			require.NoError(t, Decode(sent.Header, sent.Payload, func(message Message) { decoded = append(decoded, message) }))
		}
		require.ElementsMatch(t, expected, decoded)
	})
}
