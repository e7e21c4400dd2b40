package timing

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// A writer that relays segments always writes in batches. If each batch were dated as a queue, its first frames would be too old for
// live viewers. The first frame of a batch therefore counts as captured when it is written, and the others are sent in real time.

const (
	maxPacingDelay = MaxTrackLag
	// The pacing delay falls by 1/pacingDecayDivisor of real time, so it ends without a discontinuity.
	pacingDecayDivisor = 20
)

// pacingEstimator detects batches. A run is the writes between two idle periods of over minOffsetStep.
type pacingEstimator struct {
	runStartedAt, writtenAt time.Duration
	// firstOffsets has the write offset of each track's first frame in the run, for the tracks in runTracks.
	firstOffsets [media.TrackCount]time.Duration
	runTracks    media.TrackSet
	// surplus is how far the run's decode times have advanced beyond real time.
	surplus time.Duration
	delay   time.Duration
}

// addFrame takes each frame in the order of writing.
func (e *pacingEstimator) addFrame(frame Times) {
	idleTime := max(frame.ArrivedAt-e.writtenAt, 0)
	e.delay = max(e.delay-idleTime/pacingDecayDivisor, 0)
	if idleTime > minOffsetStep {
		if period := min(idleTime, maxPacingDelay); e.writtenAt-e.runStartedAt < period && e.surplus > minOffsetStep/2 {
			e.delay = max(e.delay, min(period, e.surplus))
		}
		e.runStartedAt, e.runTracks = frame.ArrivedAt, 0
	}
	offset := frame.ArrivedAt - frame.DecodeTime
	if !e.runTracks.Contains(frame.Track) {
		e.firstOffsets[frame.Track], e.runTracks = offset, e.runTracks.With(frame.Track)
	}
	e.writtenAt, e.surplus = frame.ArrivedAt, e.firstOffsets[frame.Track]-offset
}
