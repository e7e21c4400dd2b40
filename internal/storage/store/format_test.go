package store

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

func drawWrite(t *rapid.T) replication.Write {
	write := replication.Write{Kind: rapid.SampledFrom([]replication.WriteKind{replication.WritePart, replication.WriteMark, replication.WritePromise}).Draw(t, "kind")}
	slot := replication.Slot{Index: rapid.Uint64Max(1<<53).Draw(t, "index"), Track: media.Track(rapid.IntRange(0, media.TrackCount-1).Draw(t, "track"))}
	write.Record = replication.NewRecord(slot, rapid.SliceOfN(rapid.Byte(), 1, 300).Draw(t, "payload"), rapid.Int64Range(0, math.MaxInt64).Draw(t, "time"))
	write.Stream = replication.StreamID{Channel: rapid.StringMatching(`[a-z0-9][a-z0-9_-]{0,63}`).Draw(t, "channel"), Generation: media.GenerationOf(slot.Index)}
	write.Epoch, write.Term, write.PreviousTerm = rapid.Uint64().Draw(t, "epoch"), rapid.Uint64().Draw(t, "term"), rapid.Uint64().Draw(t, "previous term")
	write.Saved, write.EndsShow = rapid.Bool().Draw(t, "saved"), rapid.Bool().Draw(t, "ends show")
	if write.Kind != replication.WritePart {
		write.Payload = nil
	}
	return write
}

func TestSegmentsAndTablesRoundTrip(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		writes, salt := rapid.SliceOf(rapid.Custom(drawWrite)).Draw(t, "writes"), rapid.Uint32().Draw(t, "salt")
		content := encodeFileHeader(segmentMagic)
		for _, write := range writes {
			content = append(appendFrameHeader(content, rapid.SampledFrom([]string{commitMagic, frameMagic}).Draw(t, "magic"), &write, salt), write.Payload...)
		}
		require.NoError(t, checkFileHeader(content, segmentMagic))
		table, damagedBytes := scanSegment(content, salt)
		require.Zero(t, damagedBytes)
		table, err := trimChecksum(appendChecksum(table))
		require.NoError(t, err)
		rowCount := 0
		require.NoError(t, visitTable(table, 1, func(row *frame) {
			expected := writes[rowCount]
			decoded, size, err := decodeFrame(content[row.offset:], salt)
			require.NoError(t, err)
			require.EqualValues(t, row.size, size)
			require.Equal(t, string(expected.Payload), string(decoded.Payload))
			expected.Payload, decoded.Payload = nil, nil
			require.Equal(t, expected, decoded)
			require.Equal(t, expected, row.Write)
			rowCount++
		}))
		require.Len(t, writes, rowCount)
	})
}
