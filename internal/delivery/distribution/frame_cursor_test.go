package distribution

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

// Derived frames have the numbers of their source track, and the host counts its own from 0.
func TestCursorFollowsTheHostsFramesOnATrackThatWasDerived(t *testing.T) {
	var cursor frameCursor
	cursor.observePart(&media.IndexEntry{Index: 1, Session: 1}, media.TrackEntry{Present: true, IsDerived: true, FirstFrame: 600, FrameCount: 6})
	cursor.observePart(&media.IndexEntry{Index: 2, Session: 1}, media.TrackEntry{Present: true, FrameCount: 6})
	require.EqualValues(t, 6, cursor.frame)
}
