package client

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// minOffsetStep is the change of a track's write offset that is a pause or a jump of its timestamps, and not jitter.
	minOffsetStep = time.Second
	// maxTrackLag is the longest lag that an origin absorbs, with jitter.
	maxTrackLag = maxVideoLag + minOffsetStep
)

// lagEstimator measures how much later than the earliest track each track is written. The default
// capture time leaves that out, because an origin takes capture times that disagree for a discontinuity.
type lagEstimator struct {
	tracks [media.TrackCount]struct {
		hasFrames bool
		// offset is the latest frame's writtenAt minus its decode time.
		writtenAt, offset, lag time.Duration
	}
	// Lags stay constant from steppedAt to settledAt, because a step reaches the tracks one after another.
	steppedAt, settledAt time.Duration
}

// measureLag takes each frame in the order of writing, and returns its track's lag.
func (e *lagEstimator) measureLag(frame queuedFrame) time.Duration {
	track, offset := &e.tracks[frame.Track], frame.writtenAt-frame.DecodeTime
	if track.hasFrames && (offset-track.offset).Abs() > minOffsetStep {
		e.steppedAt, e.settledAt = frame.writtenAt, frame.writtenAt+maxTrackLag
	}
	track.hasFrames, track.writtenAt, track.offset = true, frame.writtenAt, offset
	if frame.writtenAt < e.settledAt {
		return track.lag
	}
	// A track keeps its lag when the others stop, so that its capture times do not jump.
	var lags []time.Duration
	for index, other := range e.tracks {
		isCurrent := other.hasFrames && other.writtenAt >= e.steppedAt
		if lag := offset - other.offset; Track(index) != frame.Track && isCurrent && lag <= maxTrackLag {
			lags = append(lags, max(lag, 0))
		}
	}
	if len(lags) > 0 {
		track.lag = slices.Max(lags)
	}
	return track.lag
}
