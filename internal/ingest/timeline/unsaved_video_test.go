package timeline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func (v *unsavedVideo) saveSlot(track media.Track, index uint64) {
	v.noteSaved(media.SaveNotice{PartKey: media.PartKey{Track: track, Index: index}})
}

func TestVideoIsStalledOnlyWhileEntriesAreSavedWithoutIt(t *testing.T) {
	var video unsavedVideo
	for index := range uint64(100) {
		video.noteAppended(index)
		require.False(t, video.isStalled(nil), "nothing is saved without a quorum")
	}
	video.saveSlot(media.VideoTrack(1), 99)
	for index := uint64(100); index < 1000; index++ {
		video.noteAppended(index)
		video.saveSlot(media.TrackIndex, index)
		video.saveSlot(media.TrackVideoBacklog, index)
		require.Equal(t, index >= 100+maxUnsavedVideoEntries, video.isStalled(nil), "entry %d", index)
		require.LessOrEqual(t, len(video.parts), maxUnsavedVideoEntries+2)
	}
	video.saveSlot(media.TrackVideo0, 100)
	require.True(t, video.isStalled(nil), "viewers get no old part")
	video.saveSlot(media.TrackVideo0, 998)
	require.False(t, video.isStalled(&media.IndexEntry{IsShed: true}))
}

func TestNewOriginKeepsTheStallOfVideoUntilItCanTell(t *testing.T) {
	var video, withoutVideo unsavedVideo
	last := &media.IndexEntry{IsShed: true}
	for index := range uint64(100) {
		require.True(t, video.isStalled(last), "entry %d", index)
		video.noteAppended(index)
		video.saveSlot(media.TrackIndex, index)
		withoutVideo.saveSlot(media.TrackIndex, index)
	}
	require.False(t, withoutVideo.isStalled(last))
}
