package replay

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/testbed/property"
	"github.com/sobel-market/livedge/internal/testbed/savedshow"
)

// deferEntries takes the media of count entries from the session, and returns a function for each that saves it in the backlog records of a hold.
func (l *scriptedLog) deferEntries(count int) (saves []func()) {
	for range count {
		record, parts := l.generateEntry()
		l.end = l.end.Add(savedshow.PartDuration)
		source := &Input{slots: map[media.PartKey]Slot{}}
		for _, part := range parts {
			source.slots[part.PartKey] = Slot{Payload: part.Payload}
		}
		runs, err := recording.ListRuns(record)
		require.NoError(l.t, err)
		var late []media.BacklogRun
		for _, run := range runs {
			config := l.generator.GetConfig(run.Track)
			frames, _, err := run.Read(context.Background(), source, fmt.Sprint(l.session), config)
			require.NoError(l.t, err)
			late = append(late, media.BacklogRun{Session: run.Session, Config: config, Frames: frames})
		}
		saves = append(saves, func() { l.saveBacklog(late) })
	}
	return saves
}

// saveBacklog saves runs, which have one track each, in an entry of the current session that changes no show's state.
func (l *scriptedLog) saveBacklog(runs []media.BacklogRun) {
	show := l.shows.GetLatest()
	state := media.OriginState{Session: uint64(l.startedAt.UnixMicro())}
	record := &media.IndexRecord{Entry: media.IndexEntry{Index: l.shows.NextIndex, CaptureTime: l.end, Hold: true, EndOfShow: show.HasEnded}}
	for _, run := range runs {
		state.Backlog = append(state.Backlog, run.Describe())
		// All renditions share one slot.
		backlog := media.BacklogRecord{Runs: slices.DeleteFunc(slices.Clone(runs), func(other media.BacklogRun) bool { return other.Config.Track.IsVideo() != run.Config.Track.IsVideo() })}
		l.slots[media.PartKey{Channel: "ch0", Track: media.GetBacklogTrack(run.Config.Track), Index: record.Entry.Index}] = Slot{Payload: backlog.Encode()}
		if run.Config.Track.IsVideo() {
			l.pictureCount += len(run.Frames)
		}
	}
	record.OriginState = state.Encode()
	l.slots[media.PartKey{Channel: "ch0", Index: record.Entry.Index}] = Slot{Payload: record.Encode()}
	require.NoError(l.t, l.shows.AddRecord(record, catalog.Rules{}))
}

var durationPattern = regexp.MustCompile(`#EXT-X-TARGETDURATION:(\d+)|#EXTINF:([0-9.]+)`)

// requirePlaylistDuration requires that the playlist of show lasts for expected, in segments within its target duration.
func requirePlaylistDuration(t require.TestingT, show *catalog.Show, expected time.Duration) {
	playlist := Listing{Show: show, SegmentCount: len(show.Timeline.Segments)}.BuildPlaylist(media.TrackVideo0)
	var seconds []float64
	for _, match := range durationPattern.FindAllStringSubmatch(string(playlist), -1) {
		value, err := strconv.ParseFloat(match[1]+match[2], 64)
		require.NoError(t, err)
		seconds = append(seconds, value)
	}
	require.Equal(t, seconds[0], slices.Max(seconds), "a segment exceeds the target duration")
	sum := 0.0
	for _, duration := range seconds[1:] {
		sum += duration
	}
	require.InDelta(t, expected.Seconds(), sum, (savedshow.PartDuration + 2*timingTolerance).Seconds())
}

func TestOverlappingHostsPlayOneAfterTheOther(t *testing.T) {
	property.Check(t, func(r *rapid.T) {
		log := newScriptedLog(r)
		log.startSession(showStart)
		drawEntryCount := func(label string, minSeconds, maxSeconds int) int {
			return entriesPerSecond * rapid.IntRange(minSeconds, maxSeconds).Draw(r, label)
		}
		log.saveEntries(drawEntryCount("seconds", 1, 6))
		var saves []func()
		for range rapid.IntRange(1, 2).Draw(r, "replacementCount") {
			// The successor starts within the media of the replaced host, of which some is late. Its own first media can be late too.
			lateCount := drawEntryCount("lateSeconds", 0, 16)
			saves = append(saves, log.deferEntries(lateCount)...)
			overlap := time.Duration(rapid.IntRange(0, lateCount+entriesPerSecond-1).Draw(r, "overlapEntries")) * savedshow.PartDuration
			log.startSession(log.end.Add(-overlap))
			saves = append(saves, log.deferEntries(drawEntryCount("earlySeconds", 0, 16))...)
			log.saveEntries(drawEntryCount("seconds", 1, 6))
		}
		endsFirst := rapid.Bool().Draw(r, "endsFirst")
		if endsFirst {
			log.saveHold(1, true)
		}
		for _, save := range rapid.Permutation(saves).Draw(r, "order") {
			if save(); rapid.IntRange(0, 20).Draw(r, "buildChance") == 0 {
				log.buildChangedSegments()
			}
		}
		if log.buildChangedSegments(); !endsFirst {
			log.saveHold(1, true)
		}
		require.Len(r, log.shows.Shows, 1)
		show := log.shows.GetLatest()
		pictures, events := log.readReplay(show)
		pictures = listHostPictures(pictures)
		require.Equal(r, log.pictureCount, len(pictures))
		for index, picture := range pictures[1:] {
			if previous := pictures[index]; picture.session == previous.session {
				require.InDelta(r, picture.captureTime.Sub(previous.captureTime), picture.offset-previous.offset, float64(time.Millisecond), "the picture at %s", picture.offset)
			} else {
				require.Greater(r, picture.session, previous.session)
				require.Greater(r, picture.offset, previous.offset)
			}
		}
		for index := range show.Timeline.Segments {
			presentation, origin := show.Timeline.GetPresentation(index), show.Timeline.GetPresentation(0).Start
			for _, picture := range pictures {
				if offset := origin + picture.offset - presentation.Start; offset > time.Millisecond && offset < presentation.End-presentation.Start-time.Millisecond {
					require.WithinDuration(r, picture.captureTime, presentation.Time.Add(offset), timingTolerance, "the program time of the picture at %s", picture.offset)
				}
			}
		}
		// The bid of the last hold follows the last host, also if a replaced one has a picture of its time.
		log.requireBidsAtTheirPictures(pictures, slices.DeleteFunc(events, func(event recording.Event) bool { return log.bidSessions[event.ID] == "" }))
		// A bid in the last hold extends the show.
		for _, gap := range (Listing{Show: show, SegmentCount: len(show.Timeline.Segments)}).ListGaps() {
			require.Greater(r, gap.Offset, pictures[len(pictures)-1].offset.Seconds())
		}
		requirePlaylistDuration(r, show, time.Duration(len(pictures))*time.Second/30)
	})
}

func TestBacklogOfAHostThatWasNeverLiveJoinsTheShowOfItsSuccessor(t *testing.T) {
	for name, hasNextShow := range map[string]bool{"between shows": false, "in the next show": true} {
		t.Run(name, func(t *testing.T) {
			log := newScriptedLog(t)
			log.startSession(showStart)
			saves := log.deferEntries(2 * entriesPerSecond)
			log.startSession(log.end)
			log.saveEntries(2 * entriesPerSecond)
			log.saveHold(1, true)
			expected := [][]string{{"1", "2"}}
			if hasNextShow {
				log.startSession(log.end.Add(time.Minute))
				log.saveEntries(2 * entriesPerSecond)
				expected = append(expected, []string{"3"})
			}
			for _, save := range saves {
				save()
			}
			log.saveHold(1, true)
			var actual [][]string
			for _, show := range log.shows.Shows {
				var sessions []string
				pictures, _ := log.readReplay(show)
				for _, picture := range listHostPictures(pictures) {
					sessions = append(sessions, picture.session)
				}
				actual = append(actual, slices.Compact(sessions))
			}
			require.Equal(t, expected, actual)
		})
	}
}

func TestBidFromBeforeAnOverlappingHostIsAtThePictureOfTheReplacedOne(t *testing.T) {
	log := newScriptedLog(t)
	log.startSession(showStart)
	log.saveEntries(6 * entriesPerSecond)
	log.startSession(log.end.Add(-3 * time.Second))
	record, parts := log.generateEntry()
	// The bid has waited for an origin since before the second host started.
	record.Entry.Events = []media.Event{{ID: "waiting", Type: "bid", Time: -500 * time.Millisecond, Data: []byte("1")}}
	log.saveRecord(record, parts, "2")
	log.saveEntries(2 * entriesPerSecond)
	log.saveHold(1, true)
	_, events := log.readReplay(log.shows.GetLatest())
	position := slices.IndexFunc(events, func(event recording.Event) bool { return event.ID == "waiting" })
	require.InDelta(t, 2.5, events[position].Offset, timingTolerance.Seconds())
}
