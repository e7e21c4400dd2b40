package replay

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

// listArchivedGaps builds every rendition of the latest show, as the uploader does, and returns the gaps of each track.
func (l *scriptedLog) listArchivedGaps(t *testing.T) map[media.Track][]recording.Gap {
	show := l.shows.GetLatest()
	for index := range show.Timeline.Segments {
		plan := show.PlanSegment(show.Timeline.FirstNumber + index)
		input, err := LoadAll(t.Context(), l.readSlots, "ch0", plan)
		require.NoError(t, err)
		var gaps []recording.Gap
		for _, rendition := range plan.ListRenditions() {
			_, streamGaps, err := input.BuildSegment(nil, rendition)
			require.NoError(t, err)
			gaps = append(gaps, slices.DeleteFunc(streamGaps, func(gap recording.Gap) bool { return gap.Track != rendition && rendition != media.TrackVideo0 })...)
		}
		show.MarkArchived(plan, 0, gaps)
	}
	gaps := map[media.Track][]recording.Gap{}
	for _, gap := range (Listing{Show: show, SegmentCount: len(show.Timeline.Segments)}).ListGaps() {
		track := gap.Track
		gap.Track = 0
		gaps[track] = append(gaps[track], gap)
	}
	return gaps
}

func TestRenditionHasTheGapsOfItsSubstitute(t *testing.T) {
	log := newScriptedLog(t)
	log.videoBitrates = []int{30_000, 20_000, 10_000}
	log.startSession(showStart)
	log.saveEntries(6 * entriesPerSecond)
	// Segments without frames list the gap of each rendition themselves.
	log.saveHold(20*entriesPerSecond, false)
	log.videoBitrates = log.videoBitrates[:2]
	log.startSession(log.end.Add(20 * time.Second))
	log.saveEntries(10 * entriesPerSecond)
	log.slots[media.PartKey{Channel: "ch0", Track: media.VideoTrack(1), Index: log.shows.NextIndex - 18}] = Slot{Err: replica.ErrAbsent}
	log.saveHold(1, true)
	gaps := log.listArchivedGaps(t)
	require.Len(t, gaps[media.TrackVideo0], 1)
	require.Len(t, gaps[media.VideoTrack(1)], 2)
	require.Equal(t, recording.CauseNotSaved, gaps[media.VideoTrack(1)][1].Cause)
	require.Equal(t, gaps[media.VideoTrack(1)], gaps[media.VideoTrack(2)])
}

func TestPicturesThatNoEntryNamesAreAGap(t *testing.T) {
	log := newScriptedLog(t)
	log.startSession(showStart)
	log.saveEntries(3*entriesPerSecond - 2)
	log.skipEntries(2)
	log.saveEntries(3 * entriesPerSecond)
	log.saveHold(1, true)
	require.Len(t, log.listArchivedGaps(t)[media.TrackVideo0], 1)
}

func TestPicturesThatNoEntryNamesAtTheEndOfASegmentAreAGap(t *testing.T) {
	log := newScriptedLog(t)
	log.startSession(showStart)
	log.saveEntries(4*entriesPerSecond - 2)
	log.skipEntries(2)
	log.saveEntries(3 * entriesPerSecond)
	log.saveHold(1, true)
	require.Len(t, log.listArchivedGaps(t)[media.TrackVideo0], 1)
}

// The scripted log builds a segment again only if its revision has risen.
func TestGapsCoverEachLossAndNoPictureAfterLateFrames(t *testing.T) {
	property.Check(t, func(r *rapid.T) {
		log := newScriptedLog(r)
		log.startSession(showStart)
		log.saveEntries(rapid.IntRange(1, 25).Draw(r, "entryCount"))
		var saves []func()
		for range rapid.IntRange(1, 4).Draw(r, "outageCount") {
			saves = append(saves, log.deferEntries(rapid.IntRange(1, rapid.SampledFrom([]int{4, 70}).Draw(r, "maxLateCount")).Draw(r, "lateCount"))...)
			log.saveEntries(rapid.IntRange(1, 25).Draw(r, "entryCount"))
		}
		log.saveEntries(2 * entriesPerSecond)
		lostCount := rapid.IntRange(0, len(saves)).Draw(r, "lostCount")
		for _, save := range rapid.Permutation(saves).Draw(r, "saves")[lostCount:] {
			save()
			log.buildChangedSegments()
		}
		log.saveHold(1, true)
		show := log.shows.GetLatest()
		listing := Listing{Show: show, SegmentCount: len(show.Timeline.Segments)}
		gaps := listing.ListGaps()
		pictures, _ := log.readReplay(show)
		for index := 1; index < len(pictures); index++ {
			require.Greater(r, pictures[index].offset-pictures[index-1].offset, time.Millisecond, "the time before the picture at %s", pictures[index].offset)
		}
		pictures = listHostPictures(pictures)
		log.requireTrueGaps(show, pictures)
		if lostCount == 0 {
			// The last entry has no frames, and can have a bid.
			require.False(r, slices.ContainsFunc(gaps, func(gap recording.Gap) bool { return gap.To.Before(log.end) }), "gaps %v", gaps)
			require.Len(r, pictures, log.pictureCount)
		}
		log.listArchivedGaps(t)
		require.Equal(r, listing.ListGaps(), gaps, "the gaps after every segment was built again")
		for index := 1; index < len(pictures); index++ {
			from, to := pictures[index-1].captureTime, pictures[index].captureTime
			unlisted := to.Sub(from)
			for _, gap := range gaps {
				if gap.Track == media.TrackVideo0 {
					unlisted -= max(min(gap.To.Sub(from), to.Sub(from))-max(gap.From.Sub(from), 0), 0)
				}
			}
			require.Less(r, unlisted, timingTolerance, "the unlisted time from %s to %s, with the gaps %v", from, to, gaps)
		}
	})
}
