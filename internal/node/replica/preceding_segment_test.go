package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
)

func TestPrecedingSegmentIsReadOnlyWhileItIsLive(t *testing.T) {
	t.Parallel()
	const partsPerSegment = 3
	f := newFixture(t, func(node *config.Node) { node.MaxContentAge = 30 * time.Minute }, "a", "b", "c")
	origin := f.acquire("a")
	firstIndex := origin.NextIndex()
	var parts []media.Part
	var expected [][]byte
	for offset := range 3 * partsPerSegment {
		part := buildEntry(origin, firstIndex+uint64(offset))
		record, err := media.DecodeIndexRecord(part.Payload)
		require.NoError(t, err)
		if record.Entry.PartInSegment = offset % partsPerSegment; offset < partsPerSegment {
			record.Entry.CaptureTime = time.Now().Add(-time.Hour)
		}
		expected, record.OriginState = append(expected, record.Encode()), []byte("state")
		part.Payload = record.Encode()
		parts = append(parts, part)
	}
	f.save(origin, parts...)

	readBefore := func(segment uint64) [][]byte {
		payloads, err := ReadPrecedingSegment(t.Context(), f.cluster.Node("a").Environment, media.PartKey{Channel: testChannel, Index: firstIndex + segment*partsPerSegment})
		require.NoError(t, err)
		return payloads
	}
	require.Equal(t, expected[partsPerSegment:2*partsPerSegment], readBefore(2))
	require.Empty(t, readBefore(1), "the segment has expired")
	require.Empty(t, readBefore(0), "the generation has no earlier entry")
}
