package legacy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
)

func TestPictureThatWasMovedToTheStartOfItsPartFollowsThePreviousOne(t *testing.T) {
	buildFrame := func(index uint64, isLegacy bool, decodeTime, compositionOffset time.Duration) *source.Frame {
		return &source.Frame{
			Run:         &source.Run{Entry: &media.IndexEntry{Index: index}, IsLegacy: isLegacy},
			SourceFrame: media.SourceFrame{DecodeTime: decodeTime, CompositionOffset: compositionOffset, CaptureTime: time.Unix(0, 0).Add(decodeTime), Data: []byte{byte(index)}},
		}
	}
	inserter := &lateFrameInserter{selection: source.Range{Rendition: media.TrackVideo0}}
	moved := buildFrame(93, true, time.Second, 67*time.Millisecond)
	for _, previous := range []*source.Frame{buildFrame(92, true, time.Second, 0), buildFrame(92, true, 1020*time.Millisecond, 0), buildFrame(200, false, time.Second, 0)} {
		require.True(t, inserter.precedes(previous, moved), "entry %d at %s", previous.Entry.Index, previous.DecodeTime)
	}
	require.False(t, inserter.precedes(buildFrame(200, false, 1133*time.Millisecond, 0), moved))
}
