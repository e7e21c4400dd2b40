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
)

// captureInterval is the capture times, as offsets from showStart, at which one host has frames of a track.
type captureInterval struct{ start, end time.Duration }

func TestGapBetweenOverlappingHostsHasNoFrameOfEither(t *testing.T) {
	const length, tolerance = 6 * time.Second, 50 * time.Millisecond
	for seed := range uint64(96) {
		pickDuration := newDurationPicker(rand.New(rand.NewPCG(seed, 6)))
		// The track of the replaced host ends early or is not saved to its end, and that of its successor starts late or never.
		track, earlyDuration, lateDuration := exportedTracks[seed%2], pickDuration(2500*time.Millisecond), []time.Duration{0, time.Second, 3 * time.Second, 2 * length}[seed/2%4]
		successorStart := length - pickDuration(2*time.Second)
		store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
		cutter, err := timeline.NewCutter(timeline.Options{Channel: "ch0", Log: store, ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {}}, showStart)
		require.NoError(t, err)
		isUnsaved := track.IsVideo() && seed/8%2 == 1
		if isUnsaved {
			earlyDuration = earlyDuration.Truncate(fragmentDuration)
		}
		publishFrames(t, cutter, showStart, length, 0, func(frame publish.Frame) bool {
			return isUnsaved || frame.Track != track || frame.DecodeTime < length-earlyDuration
		}, false)
		for _, record := range store.records {
			if isUnsaved && getEndTime(&record.Entry).Sub(showStart) > length-earlyDuration+tolerance {
				store.deleteVideo(record.Entry.Index)
			}
		}
		publishFrames(t, cutter, showStart.Add(successorStart), 2*length, length-successorStart, func(frame publish.Frame) bool {
			return frame.Track != track || frame.DecodeTime >= lateDuration
		}, false)
		manifest, err := store.exportManifest(time.Time{}, time.Time{})
		require.NoError(t, err)
		replaced, successor := captureInterval{0, length - earlyDuration}, captureInterval{successorStart + lateDuration, successorStart + 2*length}
		description := fmt.Sprintf("seed %d, track %s has frames in %s to %s and in %s to %s", seed, track, replaced.start, replaced.end, successor.start, successor.end)
		var listedDuration time.Duration
		for _, gap := range slices.DeleteFunc(manifest.Gaps, func(gap Gap) bool { return gap.Track != track }) {
			from, to := gap.From.Sub(showStart), gap.To.Sub(showStart)
			for _, interval := range []captureInterval{replaced, successor} {
				require.Less(t, min(to, interval.end)-max(from, interval.start), tolerance, "%s, and the gap %s to %s", description, from, to)
			}
			listedDuration += to - from
		}
		if missingDuration := successor.start - replaced.end; missingDuration > 2*minStillDuration {
			require.InDelta(t, missingDuration.Seconds(), listedDuration.Seconds(), 2*tolerance.Seconds(), description)
		}
	}
}
