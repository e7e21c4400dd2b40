package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

func TestGenerationThatStartsWithABacklogContinuesTheMediaSequence(t *testing.T) {
	start := time.Date(2028, 1, 1, 0, 0, 0, 0, time.UTC)
	findFirstNumber := func(generation uint32, captureOffset, cutOffset time.Duration) uint64 {
		entry := &media.IndexEntry{Index: media.FirstIndex(generation), CaptureTime: start.Add(captureOffset)}
		new(Cutter).placeInSegment(entry, &cut{}, start.Add(cutOffset))
		return hls.ToSequenceNumber(entry.Segment)
	}
	// Generation 16 makes two segments a second for 30 s. The host resends all of it 6 s later.
	resent := findFirstNumber(17, 0, 36*time.Second)
	require.Greater(t, resent+31, findFirstNumber(16, 0, 0)+2*30, "the oldest listed segment, at one segment a second")
	require.Greater(t, findFirstNumber(18, 37*time.Second, 37*time.Second), resent+2*36, "after a backlog of two segments a second")
}
