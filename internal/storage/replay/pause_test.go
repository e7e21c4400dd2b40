package replay

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

// generateEntry returns the session's next entry, l.pause later than its generator has it.
func (l *scriptedLog) generateEntry() (*media.IndexRecord, []media.Part) {
	record, parts := l.generator.Next()
	state, err := record.DecodeOriginState()
	require.NoError(l.t, err)
	for _, part := range state.Parts {
		for index := range part.DecodeTimes {
			part.DecodeTimes[index] += l.pause
		}
	}
	state.Offset -= l.pause
	record.OriginState, record.Entry.CaptureTime = state.Encode(), record.Entry.CaptureTime.Add(l.pause)
	return record, parts
}

// A slate resets the decoder with an IDR picture. A blank picture is none.
func requireNoDependenceOnASlate(t require.TestingT, pictures []replayPicture) {
	isReset := false
	for _, picture := range pictures {
		if picture.isKeyframe {
			isReset = picture.session == ""
		}
		require.False(t, picture.session != "" && isReset, "the picture at %s depends on a slate", picture.offset)
	}
}

func TestPicturesAfterALongPauseFollowNoSlate(t *testing.T) {
	property.Check(t, func(r *rapid.T) {
		log := newScriptedLog(r)
		log.startSession(showStart)
		log.saveEntries(rapid.IntRange(1, 40).Draw(r, "entryCount"))
		for range rapid.IntRange(1, 3).Draw(r, "pauseCount") {
			pause := time.Duration(rapid.IntRange(1, 30).Draw(r, "pauseSeconds")) * time.Second
			log.pause, log.end = log.pause+pause, log.end.Add(pause)
			saves := log.deferEntries(rapid.IntRange(0, 2).Draw(r, "lateEntryCount"))
			log.saveEntries(rapid.IntRange(1, 20).Draw(r, "entryCount"))
			for _, save := range saves {
				save()
			}
		}
		log.saveHold(1, true)
		show := log.shows.GetLatest()
		pictures, _ := log.readReplay(show)
		require.Equal(r, log.pictureCount, len(listHostPictures(pictures)))
		requireNoDependenceOnASlate(r, pictures)
		// A segment that loses its blank pictures loses no frame.
		for index := range show.Timeline.Segments {
			plan := show.PlanSegment(show.Timeline.FirstNumber + index)
			plan.Pauses, plan.EarlierPauses = nil, nil
			input, err := LoadAll(context.Background(), log.readSlots, "ch0", plan)
			require.NoError(r, err)
			stream, _, err := input.BuildSegment(nil, media.TrackVideo0)
			require.NoError(r, err)
			stored := StoredSegment{Streams: map[media.Track][]byte{media.TrackVideo0: log.segments[fmt.Sprint(show.ID, plan.Number)].stream}}
			require.Zero(r, input.Compare(map[media.Track][]byte{media.TrackVideo0: stream}, stored))
		}
	})
}
