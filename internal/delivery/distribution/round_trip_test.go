package distribution

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

func drawValue[T any](t *rapid.T) T { return rapid.Make[T]().Draw(t, "value") }

func drawBelow[T ~uint8](t *rapid.T, limit T) T {
	return T(rapid.Uint8Max(uint8(limit-1)).Draw(t, "element"))
}

func drawChannel(t *rapid.T) string {
	return rapid.StringMatching(`[a-z0-9][a-z0-9_-]{0,62}`).Draw(t, "channel")
}

func drawItem(t *rapid.T) item {
	drawn := item{
		channel: []byte(drawChannel(t)), track: drawBelow(t, media.Track(media.TrackCount)), index: drawValue[uint64](t),
		itemType: drawBelow(t, itemTypeCount), flags: drawValue[itemFlags](t), cut: drawBelow(t, plan.Cut(plan.CutCount)),
		hash: drawValue[uint64](t), epoch: drawValue[uint64](t), offset: rapid.Uint64Max(maxPartBytes).Draw(t, "offset"),
		payload: append([]byte{}, rapid.SliceOfN(rapid.Byte(), 0, 300).Draw(t, "payload")...),
	}
	if drawn.hasPosition() {
		drawn.oldest, drawn.newest = drawValue[uint64](t), drawValue[uint64](t)
		drawn.shed, drawn.resuming, drawn.withdrawn = drawValue[media.TrackSet](t), drawValue[media.TrackSet](t), drawValue[media.TrackSet](t)
	}
	switch drawn.itemType {
	case itemChunk:
		drawn.chunk = &media.Chunk{
			Channel: string(drawn.channel), Track: drawn.track, Epoch: drawn.epoch, Index: drawn.index, FirstFrame: drawValue[uint64](t), FrameCount: 1,
			Timescale: media.VideoTimescale, CaptureTime: time.UnixMicro(int64(drawValue[uint32](t))), Payload: drawn.payload,
		}
		return item{itemType: itemChunk, flags: drawn.flags, channel: drawn.channel, track: drawn.track, chunk: drawn.chunk, payload: drawn.payload}
	case itemChunkNotice:
		drawn.chunkNotice = &media.ChunkNotice{Channel: string(drawn.channel), Epoch: drawn.epoch, Session: drawValue[uint64](t)}
		drawn.chunkNotice.Frames[drawn.track] = drawValue[media.FrameRange](t)
		return item{itemType: itemChunkNotice, flags: drawn.flags, channel: drawn.channel, chunkNotice: drawn.chunkNotice, payload: drawn.payload}
	case itemRebuild:
		drawCount := rapid.IntRange(0, math.MaxInt32)
		drawn.frames = &partFrames{epoch: drawn.epoch, session: drawValue[uint64](t), size: drawCount.Draw(t, "size"), hash: drawValue[uint64](t), TrackEntry: media.TrackEntry{
			Track: getFrameTrack(drawn.track), FirstFrame: drawValue[uint64](t), FrameCount: drawCount.Draw(t, "frames"),
			StartTicks: drawValue[int64](t), DurationTicks: drawValue[int64](t),
		}}
	}
	return drawn
}

func TestEveryBatchOfItemsRoundTrips(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOfN(rapid.Custom(drawItem), 1, 5).Draw(t, "items")
		sentAt := time.UnixMicro(rapid.Int64Range(0, 1<<53).Draw(t, "time"))
		delay := time.Duration(rapid.Int32().Draw(t, "delay")) * time.Microsecond
		header, last := newItemHeader(sentAt, 0), &expected[len(expected)-1]
		for index := range expected[:len(expected)-1] {
			header = expected[index].appendTo(header)
		}
		var payload []byte
		if drawValue[bool](t) {
			header, payload = last.appendWithoutPayload(header), last.payload
		} else {
			header = last.appendTo(header)
		}
		var decoded []item
		totalSize := len(newItemHeader(sentAt, 0))
		require.NoError(t, decodeItems(header, payload, sentAt.Add(delay), func(received item) {
			require.Equal(t, delay, received.delay)
			totalSize += received.size
			decoded = append(decoded, received)
			decoded[len(decoded)-1].size, decoded[len(decoded)-1].delay = 0, 0
		}))
		require.Equal(t, expected, decoded)
		require.Equal(t, len(header)+len(payload), totalSize)
	})
}

func drawRequest(t *rapid.T) request {
	drawn := request{channel: drawChannel(t), viewerCount: rapid.IntRange(0, math.MaxUint32).Draw(t, "viewers"), interest: interest{
		mode: drawBelow(t, modeCount), isDetour: drawValue[bool](t), depth: drawValue[uint8](t), moveIndex: drawValue[uint64](t),
		cut: drawBelow(t, plan.Cut(plan.CutCount)), nextCut: drawBelow(t, plan.Cut(plan.CutCount)), playlists: drawValue[media.TrackSet](t).Without(media.TrackIndex),
		demanded: drawValue[media.TrackSet](t) & stage.AllRenditions, optional: drawValue[media.TrackSet](t) & stage.AllRenditions,
	}}
	drawn.streamed, drawn.chunkLength = drawValue[media.TrackSet](t)&drawn.demanded.With(media.TrackAudio), time.Duration(drawValue[uint8](t))*time.Millisecond
	drawn.joining = drawValue[media.TrackSet](t) & drawn.getTracks()
	for track := range drawn.getTracks().All() {
		drawn.ranges[track] = trackRange{from: drawValue[uint64](t), skip: drawValue[uint64](t)}
	}
	return drawn
}

func TestEveryBatchOfRequestsRoundTrips(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		position := leasePosition{id: drawValue[uint64](t), sequence: drawValue[uint64](t)}
		batch, expected := position.appendTo(nil), []any{position}
		for _, isFetch := range rapid.SliceOfN(rapid.Bool(), 0, 6).Draw(t, "records") {
			if isFetch {
				key := media.PartKey{Channel: drawChannel(t), Track: drawBelow(t, media.Track(media.TrackCount)), Index: drawValue[uint64](t)}
				record := fetch{PartKey: key, cut: drawBelow(t, plan.Cut(plan.CutCount)), heldHash: drawValue[uint64](t)}
				batch, expected = record.appendTo(batch), append(expected, record)
			} else {
				record := drawRequest(t)
				record.leaseID = position.id
				batch, expected = record.appendTo(batch), append(expected, record)
			}
		}
		var decoded []any
		require.NoError(t, decodeRequests(batch, func(received leasePosition) bool {
			decoded = append(decoded, received)
			return true
		}, func(r *request) { decoded = append(decoded, *r) }, func(f *fetch) { decoded = append(decoded, *f) }))
		require.Equal(t, expected, decoded)
	})
}
