package recording

import (
	"bytes"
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

func (s *cutStore) exportManifest(from, to time.Time) (*Manifest, error) {
	export, err := Plan(s.t.Context(), s, Range{Channel: "ch0", Rendition: media.TrackVideo0, From: from, To: to})
	if err != nil {
		return nil, err
	}
	return export.Write(s.t.Context(), &bytes.Buffer{})
}

// listGapTracks returns the tracks of manifest that have a gap at captureTime, with its cause.
func listGapTracks(manifest *Manifest, captureTime time.Time) (tracks []string) {
	for _, gap := range manifest.Gaps {
		if !captureTime.Before(gap.From) && captureTime.Before(gap.To) {
			tracks = append(tracks, fmt.Sprint(gap.Track, " ", gap.Cause))
		}
	}
	slices.Sort(tracks)
	return slices.Compact(tracks)
}

func TestRangeListsTheGapsOfTheWholeRecording(t *testing.T) {
	const length = 3 * time.Second
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 2))
		pickDuration := newDurationPicker(random)
		store, outage := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}, 1500*time.Millisecond+pickDuration(26*time.Second)
		newCutter := func(generation uint32, now time.Time) *timeline.Cutter {
			cutter, err := timeline.NewCutter(timeline.Options{
				Channel: "ch0", Log: store, NextIndex: media.FirstIndex(generation), ReconnectWindow: 30 * time.Second, Acknowledge: func(publish.Acknowledgement) {},
			}, now)
			require.NoError(t, err)
			return cutter
		}
		cutter, returnTime := newCutter(0, showStart), showStart.Add(length+outage)
		publishSession(t, cutter, showStart, length)
		switch seed % 3 {
		case 0: // The origin writes hold entries.
			for elapsed := length; elapsed < length+outage; elapsed += 100 * time.Millisecond {
				cutter.Tick(showStart.Add(elapsed))
			}
		case 1: // The replicas restart.
			cutter = newCutter(1, returnTime)
		}
		publishSession(t, cutter, returnTime, length)
		whole, err := store.exportManifest(time.Time{}, time.Time{})
		require.NoError(t, err)
		require.NotEmpty(t, whole.Gaps)
		for range 12 {
			from := showStart.Add(pickDuration(2*length + outage))
			to := from.Add(time.Second + pickDuration(outage))
			manifest, err := store.exportManifest(from, to)
			if seed%3 == 1 && from.After(showStart.Add(length)) && to.Before(returnTime) {
				require.ErrorIs(t, err, ErrEmpty, "the file leaves out the whole range")
				continue
			}
			description := fmt.Sprintf("seed %d, outage %s, range %s to %s", seed, outage, from.Sub(showStart), to.Sub(showStart))
			require.NoError(t, err, description)
			requireSameGaps(t, whole, manifest, from, to, description)
		}
	}
}

func requireSameGaps(t *testing.T, whole, manifest *Manifest, from, to time.Time, description string) {
	const tolerance = 300 * time.Millisecond
	for at := from.Add(tolerance); at.Before(to.Add(-tolerance)); at = at.Add(100 * time.Millisecond) {
		if expected := listGapTracks(whole, at); slices.Equal(expected, listGapTracks(whole, at.Add(-tolerance))) && slices.Equal(expected, listGapTracks(whole, at.Add(tolerance))) {
			require.Equal(t, expected, listGapTracks(manifest, at), "%s, at %s", description, at.Sub(showStart))
		}
	}
}

func TestRangeListsTheGapOfOneTrack(t *testing.T) {
	const gapStart, gapEnd = 4 * time.Second, 10 * time.Second
	for seed := range uint64(4) {
		track, pickDuration := []media.Track{media.TrackAudio, media.TrackVideo0}[seed%2], newDurationPicker(rand.New(rand.NewPCG(seed, 4)))
		store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
		cutter, err := timeline.NewCutter(timeline.Options{Channel: "ch0", Log: store, ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {}}, showStart)
		require.NoError(t, err)
		publishBacklog(t, cutter, showStart, 13*time.Second, 0, func(frame publish.Frame) bool {
			return frame.Track != track || frame.DecodeTime < gapStart || frame.DecodeTime >= gapEnd
		})
		whole, err := store.exportManifest(time.Time{}, time.Time{})
		require.NoError(t, err)
		require.NotEmpty(t, whole.Gaps)
		for range 60 {
			from := showStart.Add(gapStart - time.Second + pickDuration(gapEnd-gapStart+time.Second))
			to := from.Add(700*time.Millisecond + pickDuration(time.Second))
			manifest, err := store.exportManifest(from, to)
			description := fmt.Sprintf("track %s, range %s to %s", track, from.Sub(showStart), to.Sub(showStart))
			require.NoError(t, err, description)
			requireSameGaps(t, whole, manifest, from, to, description)
		}
	}
}

func TestRangeOfSparsePicturesEndsWithoutAGap(t *testing.T) {
	store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	store.runSchedule(0, hostSchedule{options: synthetic.Options{FrameRate: 1, KeyframeInterval: 2 * time.Second}, end: 10 * time.Second})
	for to := 3 * time.Second; to < 7*time.Second; to += 150 * time.Millisecond {
		manifest, err := store.exportManifest(showStart.Add(time.Second), showStart.Add(to))
		require.NoError(t, err)
		require.Empty(t, manifest.Gaps, "until %s", to)
	}
}

// The hold entries of an origin of 5237dcef have the capture time of an outage's start, and the late frames of its end.
func TestRangeHasTheLateFramesOfEntriesThatPrecedeIt(t *testing.T) {
	for seed := range uint64(6) {
		pickDuration := newDurationPicker(rand.New(rand.NewPCG(seed, 3)))
		const outageStart = 3 * time.Second
		schedule := hostSchedule{options: synthetic.Options{FrameRate: 5, KeyframeInterval: 2 * time.Second, AudioBitrate: 32_000}, outageStart: outageStart}
		schedule.outageEnd = 25*time.Second + pickDuration(7*time.Second)
		schedule.end = schedule.outageEnd - time.Duration(1+seed%3)*2*time.Second
		store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
		store.runSchedule(0, schedule)
		for _, record := range store.records {
			if entry := &record.Entry; entry.Hold {
				writeTime := getWriteTime(entry)
				entry.CaptureTime = showStart.Add(outageStart)
				entry.CutDelay = writeTime.Sub(getEndTime(entry))
			}
		}
		decodable := store.listDecodableFrames()
		for range 8 {
			from := 16*time.Second + pickDuration(schedule.end-17*time.Second)
			store.checkRange(schedule, decodable, from, from+time.Second+pickDuration(5*time.Second))
		}
	}
}

func TestResentFramesAtTheEndOfARangeAreNoLoss(t *testing.T) {
	newRun := func(first uint64, count int, decodeTime time.Duration) Run {
		return Run{IsBacklog: true, BacklogRange: media.BacklogRange{Session: 1, Track: media.TrackAudio, First: first, Count: count, FirstDecodeTime: decodeTime}}
	}
	track := &trackSummary{index: &indexSummary{selection: Range{To: media.GetSessionStart(1).Add(time.Second)}}, config: media.TrackConfig{Track: media.TrackAudio}}
	track.addBoundaryRuns([]Run{newRun(5, 5, 0), newRun(20, 5, 2*time.Second)})
	require.True(t, track.precedesLoss())
	track.addBoundaryRuns([]Run{newRun(0, 20, 0)})
	require.False(t, track.precedesLoss())
}

func TestRangeLongAfterTheStartOfALossHasItsCause(t *testing.T) {
	store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	cutter, err := timeline.NewCutter(timeline.Options{Channel: "ch0", Log: store, ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {}}, showStart)
	require.NoError(t, err)
	publishBacklog(t, cutter, showStart, 40*time.Second, 0, func(frame publish.Frame) bool {
		return frame.Track == media.TrackAudio || frame.DecodeTime < 4*time.Second || frame.DecodeTime >= 36*time.Second
	})
	whole, err := store.exportManifest(time.Time{}, time.Time{})
	require.NoError(t, err)
	from, to := showStart.Add(28*time.Second), showStart.Add(32*time.Second)
	manifest, err := store.exportManifest(from, to)
	require.NoError(t, err)
	requireSameGaps(t, whole, manifest, from, to, "24 s into the loss")
}

func TestRangesListTheLongLossesAndPausesOfOneTrack(t *testing.T) {
	const length = 45 * time.Second
	for seed := range uint64(12) {
		pickDuration := newDurationPicker(rand.New(rand.NewPCG(seed, 5)))
		track, isLost := []media.Track{media.TrackAudio, media.TrackVideo0}[seed%2], seed/2%2 == 0
		gapStart, gapEnd := 2*time.Second+pickDuration(2*time.Second), []time.Duration{32 * time.Second, 38 * time.Second, length}[seed/4]
		store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
		cutter, err := timeline.NewCutter(timeline.Options{Channel: "ch0", Log: store, ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {}}, showStart)
		require.NoError(t, err)
		isSent := func(frame publish.Frame) bool {
			return frame.Track != track || frame.DecodeTime < gapStart || frame.DecodeTime >= gapEnd
		}
		publishFrames(t, cutter, showStart, length, 0, isSent, isLost)
		whole, err := store.exportManifest(time.Time{}, time.Time{})
		require.NoError(t, err)
		for range 30 {
			from := showStart.Add(pickDuration(length - 2*time.Second))
			to := from.Add(700*time.Millisecond + pickDuration(pickDuration(12*time.Second)+time.Millisecond))
			manifest, err := store.exportManifest(from, to)
			description := fmt.Sprintf("seed %d, range %s to %s", seed, from.Sub(showStart), to.Sub(showStart))
			require.NoError(t, err, description)
			requireSameGaps(t, whole, manifest, from, to, description)
		}
	}
}

// The log is the same if the host was idle, and if it sent into a cluster that was down.
func TestIdleTimeAfterARestartIsNoLoss(t *testing.T) {
	store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	for generation, start := range []time.Time{showStart, showStart.Add(time.Hour)} {
		cutter, err := timeline.NewCutter(timeline.Options{
			Channel: "ch0", Log: store, NextIndex: media.FirstIndex(uint32(generation)), ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {},
		}, start)
		require.NoError(t, err)
		publishSession(t, cutter, start, 3*time.Second)
	}
	whole, err := store.exportManifest(time.Time{}, time.Time{})
	require.NoError(t, err)
	require.Equal(t, []string{"audio interrupted", "v0 interrupted"}, listGapTracks(whole, showStart.Add(30*time.Minute)))
}

func TestRangeFarIntoALongLossHasItsCause(t *testing.T) {
	const length = 14 * time.Minute
	store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	cutter, err := timeline.NewCutter(timeline.Options{Channel: "ch0", Log: store, ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {}}, showStart)
	require.NoError(t, err)
	publishFrames(t, cutter, showStart, length, 0, func(frame publish.Frame) bool {
		return frame.Track == media.TrackAudio || frame.DecodeTime < 4*time.Second || frame.DecodeTime >= length-4*time.Second
	}, true)
	from := showStart.Add(length - 30*time.Second)
	manifest, err := store.exportManifest(from, from.Add(4*time.Second))
	require.NoError(t, err)
	require.Equal(t, []string{"v0 not_saved"}, listGapTracks(manifest, from.Add(2*time.Second)))
}
