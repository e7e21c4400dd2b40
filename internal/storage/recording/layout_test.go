package recording

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// checkResendAcrossShowEnd exports a session whose outage ends its show. Generation 0 saves the start
// of the backlog and of the next show, and generation 1 receives the frames that are not acknowledged.
func checkResendAcrossShowEnd(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 2))
	pickDuration := newDurationPicker(random)
	schedule := hostSchedule{end: 48 * time.Second, outageStart: 2*time.Second + pickDuration(2*time.Second), options: synthetic.Options{
		FrameRate: []float64{2, 15, 30}[random.IntN(3)], KeyframeInterval: 2 * time.Second, AudioBitrate: min(random.IntN(4), 1) * 32_000,
	}}
	schedule.outageEnd = schedule.outageStart + 31*time.Second + pickDuration(6*time.Second)
	schedule.lags[exportedTracks[random.IntN(2)]] = []time.Duration{0, 0, 300, 2000}[random.IntN(4)] * time.Millisecond
	store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	store.runSchedule(0, schedule)
	store.records = store.records[:len(store.records)-10-random.IntN(70)]
	for _, track := range exportedTracks {
		for _, record := range store.records[20+random.IntN(len(store.records)-20):] {
			if record.Entry.Hold {
				delete(store.payloads, media.PartKey{Channel: "ch0", Track: media.GetBacklogTrack(track), Index: record.Entry.Index})
			}
		}
	}
	bidEntry := &store.records[random.IntN(len(store.records))].Entry
	bidEntry.Events = []media.Event{{ID: "bid", Type: "bid", Time: bidEntry.Start}}
	for position, indexes := range store.listDecodableFrames() {
		schedule.acknowledged[exportedTracks[position]] = indexes[:len(indexes)*(50+random.IntN(51))/100]
	}
	schedule.firstNumbers[media.TrackIndex], schedule.outageStart, schedule.outageEnd = 1, 0, 47*time.Second
	firstCount := len(store.records)
	store.runSchedule(1, schedule)
	clear(schedule.acknowledged[:])

	decodable := store.listDecodableFrames()
	actual, manifest := store.exportHostFrames(time.Time{})
	for position := range actual {
		require.Equal(t, fmt.Sprint(decodable[position]), fmt.Sprint(actual[position]), "track %d of %+v", position, schedule)
	}
	for _, gap := range manifest.Gaps {
		isShowEnd := gap.Cause == CauseOffAir && gap.From.Before(store.records[firstCount].Entry.CaptureTime)
		require.True(t, isShowEnd || manifest.To.Sub(gap.From) < time.Second, "%+v has %+v", schedule, gap)
	}
	require.InDelta(t, bidEntry.CaptureTime.Sub(manifest.From).Seconds(), manifest.Events[0].Offset, (25 * time.Millisecond).Seconds())
	for range 10 {
		from := pickDuration(schedule.end)
		store.checkRange(schedule, decodable, from, from+time.Millisecond+pickDuration(20*time.Second))
	}
}

func TestResendAcrossTheEndOfAShowHasEachFrameOnce(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkResendAcrossShowEnd(t, seed)
		})
	}
}

func TestKeyframeAfterDelayedPicturesLeavesNoGap(t *testing.T) {
	checkResendAcrossShowEnd(t, 128)
}

func TestPauseAtANewGenerationIsAGap(t *testing.T) {
	for pause, expectedCause := range map[time.Duration]string{5 * time.Second: CauseHostOutage, 40 * time.Second: CauseOffAir} {
		store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
		schedule := hostSchedule{options: synthetic.Options{AudioBitrate: 32_000}, end: 8 * time.Second, pauseStart: 4 * time.Second, pause: pause}
		store.runSchedule(0, schedule)
		store.records = store.records[:slices.IndexFunc(store.records, func(record *media.IndexRecord) bool {
			return getWriteTime(&record.Entry).Sub(showStart) >= schedule.pauseStart+pause
		})]
		for position, indexes := range store.listDecodableFrames() {
			schedule.firstNumbers[exportedTracks[position]] = uint64(len(indexes))
		}
		store.runSchedule(1, schedule)
		actual, manifest := store.exportHostFrames(time.Time{})
		require.Equal(t, store.listDecodableFrames(), actual)
		require.Len(t, manifest.Gaps, 2)
		for _, gap := range manifest.Gaps {
			require.Equal(t, expectedCause, gap.Cause)
			require.InDelta(t, pause, gap.To.Sub(gap.From), float64(minOutage))
		}
	}
}

func TestBacklogOfANewSessionReplacesEmptyHolds(t *testing.T) {
	const restartTime, bidTime = 8300 * time.Millisecond, 8700 * time.Millisecond
	for generation := range uint32(2) {
		store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
		options := timeline.Options{Channel: "ch0", Log: store, ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {}}
		cutter, err := timeline.NewCutter(options, showStart)
		require.NoError(t, err)
		publishSession(t, cutter, showStart, 3*time.Second)
		require.NoError(t, cutter.AddEvent(media.Event{ID: "bid", Type: "bid"}, showStart.Add(bidTime)))
		cutter.Tick(showStart.Add(9300 * time.Millisecond))
		// Without a tail, the next Cutter has no slot in the hold entries.
		last := &store.records[len(store.records)-1].Entry
		options.NextIndex, options.TimelineOffset = max(last.Index+1, media.FirstIndex(generation)), last.End()-store.records[0].Entry.Start
		firstCount := len(store.records)
		cutter, err = timeline.NewCutter(options, showStart.Add(restartTime))
		require.NoError(t, err)
		publishSession(t, cutter, showStart.Add(restartTime), 3*time.Second)
		for _, record := range store.records[firstCount:] {
			record.Entry.DiscontinuitySequence = last.DiscontinuitySequence + 1
		}

		_, manifest := store.exportHostFrames(time.Time{})
		require.Len(t, manifest.Events, 1)
		require.WithinDuration(t, showStart.Add(bidTime), manifest.Events[0].Time, time.Millisecond)
		require.InDelta(t, bidTime.Seconds(), manifest.Events[0].Offset, (25 * time.Millisecond).Seconds())
		for _, part := range manifest.Parts {
			require.InDelta(t, part.Time.Sub(showStart).Seconds(), part.Offset, (25 * time.Millisecond).Seconds())
		}
		require.Len(t, manifest.Gaps, 2)
		for _, gap := range manifest.Gaps {
			require.WithinDuration(t, showStart.Add(restartTime), gap.To, (25 * time.Millisecond))
		}
	}
}

func TestResendOfABacklogInTheHoldsOfAnotherSessionHasEachFrameOnce(t *testing.T) {
	const restartTime, bidTime, delay = 5300 * time.Millisecond, 22 * time.Second, 20 * time.Second
	// Generation 0 receives sentSeconds of the second session. Generation 1 receives all but the acknowledged range.
	for _, test := range []struct{ sentSeconds, acknowledgedFrom, acknowledgedTo float64 }{{0, 0, 0}, {4, 0, 0}, {4, 0, 2.5}, {4.5, 0, 4.5}, {23, 18.5, 22.5}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
			options := timeline.Options{Channel: "ch0", Log: store, ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {}}
			cutter, err := timeline.NewCutter(options, showStart)
			require.NoError(t, err)
			publishSession(t, cutter, showStart, 3*time.Second)
			expected := store.listDecodableFrames()
			require.NoError(t, cutter.AddEvent(media.Event{ID: "bid", Type: "bid"}, showStart.Add(bidTime)))
			start := showStart.Add(restartTime)
			cutter.Tick(start.Add(delay))
			publishBacklog(t, cutter, start, time.Duration(test.sentSeconds*float64(time.Second)), delay, func(publish.Frame) bool { return true })
			finishSession(cutter, false, start.Add(max(delay, time.Duration(test.sentSeconds*float64(time.Second)))))
			options.NextIndex = media.FirstIndex(1)
			cutter, err = timeline.NewCutter(options, start.Add(24*time.Second))
			require.NoError(t, err)
			publishBacklog(t, cutter, start, 24*time.Second, 24*time.Second, func(frame publish.Frame) bool {
				return frame.DecodeTime.Seconds() < test.acknowledgedFrom || frame.DecodeTime.Seconds() >= test.acknowledgedTo
			})
			for position, frameCount := range []int{24 * 30, 24 * 48000 / media.AudioFrameSamples} {
				for index := range frameCount {
					expected[position] = append(expected[position], index)
				}
			}

			actual, manifest := store.exportHostFrames(time.Time{})
			require.Equal(t, fmt.Sprint(expected), fmt.Sprint(actual))
			require.Len(t, manifest.Gaps, 2)
			_, rangeManifest := store.exportHostRange(showStart.Add(bidTime-time.Second), showStart.Add(bidTime+time.Second))
			require.Empty(t, rangeManifest.Gaps)
			for _, manifest := range []*Manifest{manifest, rangeManifest} {
				require.Len(t, manifest.Events, 1)
				require.InDelta(t, showStart.Add(bidTime).Sub(manifest.From).Seconds(), manifest.Events[0].Offset, (25 * time.Millisecond).Seconds())
			}
		})
	}
}

func TestLostEntriesAreNotReportedAsOffAir(t *testing.T) {
	store := newMemoryStore(t)
	store.records = slices.Delete(store.records, 7, 10)
	requireOneGap(t, store, CauseNotSaved, 7*partDuration, 10*partDuration)
}
