package timing

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/tracklag"
)

const (
	// minOffsetStep is the change of a track's write offset that is a pause or a jump of its timestamps, and not jitter.
	minOffsetStep = time.Second
	// MaxTrackLag is the longest constant lag of one track behind another that an origin absorbs as delay.
	MaxTrackLag = tracklag.MaxLag
	// maxTrackLag adds jitter to it.
	maxTrackLag = MaxTrackLag + minOffsetStep
)

// lagEstimator measures how much later than the earliest track each track is written. The default
// capture time leaves that out, because an origin takes capture times that disagree for a discontinuity.
type lagEstimator struct {
	tracks [media.TrackCount]struct {
		hasFrames bool
		// offset is the latest frame's writtenAt minus its decode time.
		writtenAt, offset, lag time.Duration
		// captureOffset is offset minus the lag that measureLag returned for that frame.
		captureOffset time.Duration
		// lead is the largest decode time of the tracks whose captureOffset agrees with
		// this one, and leadOffset is the captureOffset of the frame that reached it first.
		lead, leadOffset time.Duration
	}
	// Lags stay constant from steppedAt to settledAt, because a step reaches the tracks one after another.
	steppedAt, settledAt time.Duration
	// hasShift is true after shiftTrack, which can cause a lag of any length later.
	hasShift bool
}

// shiftTrack records that shift is added to the decode times of track, which leaves it with lag.
func (e *lagEstimator) shiftTrack(track media.Track, shift, lag time.Duration) {
	e.tracks[track].offset -= shift
	e.tracks[track].lag, e.hasShift = lag, true
}

// measureLag takes each frame in the order of writing, and returns its lag.
func (e *lagEstimator) measureLag(frame Times) time.Duration {
	track := &e.tracks[frame.Track]
	isInOrder := track.hasFrames && frame.DecodeTime >= track.writtenAt-track.offset
	if track.hasFrames && !isInOrder {
		// After a backward jump, a decode time up to an earlier lead can be that of a new frame.
		for index, other := range e.tracks {
			e.tracks[index].lead = other.writtenAt - other.offset
		}
	}
	if !track.hasFrames {
		// All tracks share one media clock, so a first frame at or before another track's lead was buffered.
		for _, other := range e.tracks {
			if other.hasFrames && frame.DecodeTime <= other.lead {
				isInOrder, track.lead, track.leadOffset = true, other.lead, other.leadOffset
			}
		}
	}
	lag, isMeasured := e.measureTrackLag(frame)
	if !isMeasured && isInOrder && frame.DecodeTime <= track.lead {
		// Another track has passed this decode time without a step, so the frame was buffered.
		lag = max(lag, track.offset-track.leadOffset)
	}
	captureOffset := track.offset - lag
	if !isInOrder || (captureOffset-track.captureOffset).Abs() > minOffsetStep {
		track.lead, track.leadOffset = frame.DecodeTime, captureOffset
	}
	track.captureOffset = captureOffset
	for index := range e.tracks {
		if other := &e.tracks[index]; frame.DecodeTime > other.lead && (captureOffset-other.captureOffset).Abs() <= minOffsetStep {
			other.lead, other.leadOffset = frame.DecodeTime, captureOffset
		}
	}
	return lag
}

// measureTrackLag returns the lag of the track of frame. isMeasured is false if that is the lag of an earlier frame.
func (e *lagEstimator) measureTrackLag(frame Times) (lag time.Duration, isMeasured bool) {
	track, offset := &e.tracks[frame.Track], frame.ArrivedAt-frame.DecodeTime
	if track.hasFrames && (offset-track.offset).Abs() > minOffsetStep {
		e.steppedAt, e.settledAt = frame.ArrivedAt, frame.ArrivedAt+maxTrackLag
	}
	track.hasFrames, track.writtenAt, track.offset = true, frame.ArrivedAt, offset
	if frame.ArrivedAt < e.settledAt {
		return track.lag, false
	}
	// A track keeps its lag when the others stop, so that its capture times do not jump.
	var lags []time.Duration
	for index, other := range e.tracks {
		isCurrent := other.hasFrames && other.writtenAt >= e.steppedAt
		isUnlimited := e.hasShift && frame.ArrivedAt-other.writtenAt < maxTrackLag
		if lag := offset - other.offset; media.Track(index) != frame.Track && isCurrent && (lag <= maxTrackLag || isUnlimited) {
			lags = append(lags, max(lag, 0))
		}
	}
	if len(lags) > 0 {
		track.lag = slices.Max(lags)
	}
	return track.lag, len(lags) > 0
}
