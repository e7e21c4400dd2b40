package catalog

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/testbed/property"
	"github.com/sobel-market/livedge/internal/testbed/savedshow"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

var firstStart = time.Date(2027, 1, 2, 12, 0, 0, 0, time.UTC)

// session is one host's entries from firstIndex on.
type session struct {
	firstIndex       uint64
	start, length    time.Duration
	keyframeInterval time.Duration
	endsShow         bool
}

func (s session) addTo(t require.TestingT, shows *Catalog, rules Rules) {
	generator, err := savedshow.New(synthetic.Options{Channel: "ch0", VideoBitrates: []int{14_000}, AudioBitrate: 12_000, KeyframeInterval: s.keyframeInterval, StartTime: firstStart.Add(s.start)})
	require.NoError(t, err)
	for range s.length / savedshow.PartDuration {
		record, _ := generator.Next()
		record.Entry.Index, record.Entry.EndOfShow = record.Entry.Index+s.firstIndex, s.endsShow && record.Entry.End() == s.length
		require.NoError(t, shows.AddRecord(record, rules))
	}
}

func TestWhenTheNextSessionStartsAShow(t *testing.T) {
	nextGeneration := media.FirstIndex(1)
	for name, test := range map[string]struct {
		isEnded       bool
		next          session
		endedAt       time.Time
		expectedCount int
	}{
		"a reconnect":                    {next: session{firstIndex: 50, start: 12 * time.Second}, expectedCount: 1},
		"after the end":                  {isEnded: true, next: session{firstIndex: 50, start: 12 * time.Second}, expectedCount: 2},
		"a generation within the window": {next: session{firstIndex: nextGeneration, start: 35 * time.Second}, expectedCount: 1},
		"a generation after the window":  {next: session{firstIndex: nextGeneration, start: 45 * time.Second}, expectedCount: 2},
		"a generation after an operator": {next: session{firstIndex: nextGeneration, start: 15 * time.Second}, endedAt: firstStart.Add(11 * time.Second), expectedCount: 2},
	} {
		shows, rules := New(0), Rules{ReconnectWindow: 30 * time.Second, EndedAt: test.endedAt}
		session{length: 10 * time.Second, endsShow: test.isEnded}.addTo(t, shows, rules)
		test.next.length = 2 * time.Second
		test.next.addTo(t, shows, rules)
		require.Len(t, shows.Shows, test.expectedCount, name)
		require.Equal(t, test.expectedCount == 2, shows.Shows[0].HasEnded, name)
		require.WithinDuration(t, firstStart.Add(test.next.start+2*time.Second), shows.GetLatest().End, 50*time.Millisecond, name)
	}
}

func TestCatalogRoundTrip(t *testing.T) {
	property.Check(t, func(r *rapid.T) {
		shows, start := New(0), time.Duration(0)
		for range rapid.IntRange(0, 3).Draw(r, "sessionCount") {
			next := session{
				firstIndex: rapid.SampledFrom([]uint64{shows.NextIndex, media.FirstIndex(media.GenerationOf(shows.NextIndex) + 1)}).Draw(r, "firstIndex"),
				start:      start + time.Duration(rapid.IntRange(-2, 600).Draw(r, "pause"))*time.Second, length: time.Duration(rapid.IntRange(1, 15).Draw(r, "length")) * time.Second,
				keyframeInterval: time.Duration(rapid.IntRange(1, 14).Draw(r, "keyframeInterval")) * time.Second, endsShow: rapid.Bool().Draw(r, "endsShow"),
			}
			next.addTo(r, shows, Rules{ReconnectWindow: 30 * time.Second})
			start = next.start + next.length + 2*time.Second + time.Millisecond
			sample := &Sample{Viewers: [media.TrackCount]int{media.TrackVideo0: rapid.IntRange(0, 1<<21).Draw(r, "viewers")}}
			sample.Delays.Observe(time.Duration(rapid.Int64Range(0, int64(time.Hour)).Draw(r, "delay")), 1)
			require.NotNil(r, shows.AddSample(firstStart.Add(next.start), sample, sample.CountViewers()))
		}
		encoded, err := json.Marshal(shows)
		require.NoError(r, err)
		var decoded Catalog
		require.NoError(r, json.Unmarshal(encoded, &decoded))
		require.NoError(r, decoded.Validate())
		require.Len(r, decoded.Shows, len(shows.Shows))
		for position, show := range shows.Shows {
			require.Equal(r, show.Audience, decoded.Shows[position].Audience)
			for index := range show.Timeline.Segments {
				plan := show.PlanSegment(show.Timeline.FirstNumber + index)
				require.Equal(r, plan, decoded.Shows[position].PlanSegment(plan.Number))
				require.LessOrEqual(r, plan.End-plan.Start, MaxSegmentDuration)
			}
		}
	})
}

func TestMergeRestoresTheShowsThatAPartialCopyLacks(t *testing.T) {
	old, partial := New(0), New(0)
	session{length: time.Second}.addTo(t, old, Rules{})
	partial.IsPartial = true
	session{firstIndex: 5000, start: 2 * time.Hour, length: time.Second}.addTo(t, partial, Rules{})
	merged := Merge(old, partial)
	require.False(t, merged.IsPartial)
	require.EqualValues(t, 5005, merged.NextIndex)
	require.Equal(t, []bool{true, false}, []bool{merged.Shows[0].HasEnded, merged.Shows[1].HasEnded})
}

func TestShowIsClosedOnlyOnceItIsReportedAndCannotChange(t *testing.T) {
	shows := New(0)
	session{length: time.Second, endsShow: true}.addTo(t, shows, Rules{})
	show, later := shows.GetLatest(), firstStart.Add(time.Hour)
	require.False(t, shows.CloseArchived(later))
	show.ArchivedRevision = show.Revision
	require.False(t, shows.CloseArchived(later))
	show.NotifiedRevision = show.Revision
	require.False(t, shows.CloseArchived(firstStart.Add(media.BacklogReach)))
	require.True(t, shows.CloseArchived(later))
	require.Nil(t, show.Timeline)
}

func TestQuantileIsAtMostFivePercentHigh(t *testing.T) {
	var histogram Histogram
	histogram.Observe(400*time.Millisecond, 98)
	histogram.Observe(3*time.Second, 2)
	require.InDelta(t, 410, histogram.GetQuantile(0.5).Milliseconds(), 10)
	require.InDelta(t, 3075, histogram.GetQuantile(0.99).Milliseconds(), 75)
}

func TestArchivedShowsCompleteACatalogFromABackup(t *testing.T) {
	backup, later := New(0), New(0)
	session{length: time.Second}.addTo(t, backup, Rules{})
	session{length: 2 * time.Second, endsShow: true}.addTo(t, later, Rules{})
	session{firstIndex: 10, start: time.Hour, length: time.Second, endsShow: true}.addTo(t, later, Rules{})
	require.True(t, backup.AddArchived(later.Shows))
	require.Equal(t, later.Shows, backup.Shows)
	require.Equal(t, later.NextIndex, backup.NextIndex)
	require.False(t, backup.AddArchived(later.Shows))
}

func TestEndlessBroadcastIsDividedIntoShows(t *testing.T) {
	generator, err := savedshow.New(synthetic.Options{Channel: "ch0", VideoBitrates: []int{14_000}, AudioBitrate: 12_000, StartTime: firstStart})
	require.NoError(t, err)
	shows := New(0)
	for index := range 20 {
		record, _ := generator.Next()
		if index == 7 {
			// The show now looks as if it had run for a day.
			timeline := shows.GetLatest().Timeline
			timeline.End, timeline.Periods[0].Shift = timeline.End+maxShowDuration, timeline.Periods[0].Shift+maxShowDuration
			timeline.Segments[0].Start += maxShowDuration
		}
		require.NoError(t, shows.AddRecord(record, Rules{}))
	}
	require.Len(t, shows.Shows, 2)
	require.Equal(t, Span{10, 20}, shows.Shows[1].Span)
	require.WithinDuration(t, shows.Shows[0].End, shows.Shows[1].Start, 50*time.Millisecond)
}

// newRun returns audio frames of the session that starts at start after firstStart.
func newRun(start, first, last time.Duration, isBacklog bool) *recording.Run {
	return &recording.Run{Record: &media.IndexRecord{}, IsBacklog: isBacklog, BacklogRange: media.BacklogRange{
		Session: uint64(firstStart.Add(start).UnixMicro()), Track: media.TrackAudio, Count: 30, FirstDecodeTime: first, LastDecodeTime: last,
	}}
}

func TestLateFramesOfAReplacedHostKeepTheirPositionsUntilTheNextSession(t *testing.T) {
	timeline := newTimeline(0, firstStart)
	timeline.addRun(newRun(0, 0, 3*time.Second, false), true)
	timeline.addRun(newRun(5*time.Second, 2*time.Second, 3*time.Second, false), true)
	timeline.addRun(newRun(0, 4*time.Second, 6*time.Second, true), true)
	require.InDelta(t, firstPosition+4900*time.Millisecond, timeline.Periods.GetPosition(0, 4900*time.Millisecond), float64(time.Millisecond))
	require.InDelta(t, firstPosition+5*time.Second, timeline.Periods.GetPosition(0, 6*time.Second), float64(time.Millisecond), "the overlap is compressed")
	require.InDelta(t, firstPosition+5100*time.Millisecond, timeline.Periods.GetPosition(1, 100*time.Millisecond), float64(time.Millisecond))
}

func TestBacklogOfANewSessionKeepsItsPositionsBeforeAnEventOfTheHold(t *testing.T) {
	timeline := newTimeline(0, firstStart)
	timeline.addRun(newRun(0, 0, 3*time.Second, false), true)
	timeline.addEntry(&media.IndexEntry{Hold: true, CaptureTime: firstStart.Add(11 * time.Second), Events: make([]media.Event, 1)}, true)
	timeline.addRun(newRun(4*time.Second, 8*time.Second, 9*time.Second, false), true)
	timeline.addRun(newRun(4*time.Second, 0, 7900*time.Millisecond, true), true)
	for _, decodeTime := range []time.Duration{0, 3 * time.Second, 8 * time.Second} {
		require.InDelta(t, firstPosition+4*time.Second+decodeTime, timeline.Periods.GetPosition(1, decodeTime), float64(time.Millisecond))
	}
}

func TestBacklogOfAReplacedHostWithoutAPeriodMovesNoOtherFrame(t *testing.T) {
	// The sessions start at these times, and each has 4 s of frames. The last one is live and continues.
	starts := []time.Duration{0, 5 * time.Second, 10 * time.Second, 15 * time.Second}
	property.Check(t, func(r *rapid.T) {
		wasLive := rapid.SliceOfN(rapid.Bool(), 3, 3).Draw(r, "wasLive")
		var live, late []*recording.Run
		for index, start := range starts {
			if index == 3 || wasLive[index] {
				live = append(live, newRun(start, 0, time.Second, false))
			} else {
				late = append(late, newRun(start, 0, time.Second, true))
			}
			rest := newRun(start, 2*time.Second, 4*time.Second, true)
			if index < 3 && rapid.Bool().Draw(r, "hasDiscontinuity") {
				rest.Discontinuity = 1
			}
			late = append(late, rest)
		}
		timeline := newTimeline(0, live[0].GetStartTime())
		runs := append(live, rapid.Permutation(late).Draw(r, "late")...)
		for _, run := range runs {
			run.Record.OriginState = (&media.OriginState{Session: live[len(live)-1].Session}).Encode()
			timeline.addRun(run, true)
		}
		for _, run := range runs {
			expected := firstPosition + run.GetStartTime().Sub(live[0].GetStartTime())
			require.InDelta(r, expected, timeline.Periods.GetPosition(timeline.Periods.Find(run), run.FirstDecodeTime), float64(time.Millisecond))
			require.InDelta(r, expected+run.LastDecodeTime-run.FirstDecodeTime, timeline.Periods.GetPosition(timeline.Periods.Find(run), run.LastDecodeTime), float64(time.Millisecond))
		}
	})
}

func TestShowStaysOpenForTheBacklogDelay(t *testing.T) {
	shows := New(0)
	session{length: time.Second, endsShow: true}.addTo(t, shows, Rules{})
	carrier := media.IndexEntry{Index: shows.NextIndex, CaptureTime: firstStart.Add(time.Second), Hold: true, EndOfShow: true, BacklogDelay: 30 * time.Minute}
	require.NoError(t, shows.AddRecord(&media.IndexRecord{Entry: carrier, OriginState: (&media.OriginState{}).Encode()}, Rules{}))
	show := shows.GetLatest()
	show.ArchivedRevision, show.NotifiedRevision = show.Revision, show.Revision
	require.False(t, shows.CloseArchived(firstStart.Add(36*time.Minute)))
	require.True(t, shows.CloseArchived(firstStart.Add(38*time.Minute)))
}
