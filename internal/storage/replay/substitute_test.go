package replay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/property"
	"github.com/sobel-market/livedge/internal/testbed/savedshow"
)

// readRendition returns the hosts' pictures in the files that the playlist of rendition names.
func (l *scriptedLog) readRendition(t *testing.T, rendition media.Track) []replayPicture {
	show := l.shows.GetLatest()
	for index := range show.Timeline.Segments {
		plan := show.PlanSegment(show.Timeline.FirstNumber + index)
		selected := selectRendition(&plan.Segment, rendition)
		input, err := LoadRendition(t.Context(), l.readSlots, "ch0", plan, selected)
		require.NoError(l.t, err)
		stream, _, err := input.BuildSegment(nil, selected)
		require.NoError(l.t, err)
		l.segments[fmt.Sprint(show.ID, plan.Number)] = builtSegment{stream: stream}
	}
	pictures, _ := l.readReplay(show)
	return listHostPictures(pictures)
}

func TestEachRenditionHasEveryPictureOfHostsWithDifferentLadders(t *testing.T) {
	property.Check(t, func(r *rapid.T) {
		log := newScriptedLog(r)
		drawLadder := func() []int { return []int{30_000, 20_000, 10_000}[:rapid.IntRange(1, 3).Draw(r, "renditionCount")] }
		log.videoBitrates = drawLadder()
		log.startSession(showStart)
		log.saveEntries(rapid.IntRange(1, 30).Draw(r, "entryCount"))
		// The second host starts in an outage, with frames that it has captured before its session.
		lead := time.Duration(rapid.IntRange(0, 900).Draw(r, "leadMilliseconds")) * time.Millisecond
		log.videoBitrates = drawLadder()
		log.startSession(log.end.Add(lead + time.Duration(rapid.IntRange(0, 70).Draw(r, "silentEntries"))*savedshow.PartDuration))
		log.pause = -lead
		saves := log.deferEntries(rapid.IntRange(0, 20).Draw(r, "lateEntryCount"))
		log.saveEntries(rapid.IntRange(1, 30).Draw(r, "entryCount"))
		for _, save := range saves {
			save()
		}
		log.saveHold(1, true)
		expected := log.readRendition(t, media.TrackVideo0)
		for _, rendition := range []media.Track{media.VideoTrack(1), media.VideoTrack(2)} {
			actual := log.readRendition(t, rendition)
			require.True(r, slices.Equal(expected, actual), "%s has %d of %d pictures", rendition, len(actual), len(expected))
		}
	})
}
