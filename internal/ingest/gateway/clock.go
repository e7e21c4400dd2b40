package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	// assumedEncoderDelay is subtracted from arrival times, because RTMP carries no capture time.
	assumedEncoderDelay = 100 * time.Millisecond
	// maxTimestampJump is how far a timestamp may move ahead of real time, or a
	// B-frame's back, before it is taken to start a new sequence.
	maxTimestampJump = time.Second
	// maxTimestampJitter is how far the timestamps of an irregular track may move back.
	maxTimestampJitter = 100 * time.Millisecond
	// maxArrivalJitter is how much later than usual a frame may arrive without a pause of its encoder.
	maxArrivalJitter = 250 * time.Millisecond
	// timestampTolerance covers the rounding to milliseconds.
	timestampTolerance = 2 * time.Millisecond
	// minRegularCount is the number of equal intervals after which a track is regular.
	minRegularCount = 8
	// delayGrowthDivisor limits the growth of trackClock.delay to a fraction of the media time. The rate
	// must be equal for all tracks, or a delay that they share would appear as the lag of one of them.
	delayGrowthDivisor = 25
)

// encoderClock converts the timestamps of an encoder
// into continuous media times, and estimates capture times from arrival times.
// The zero value is ready to use.
type encoderClock struct {
	// zeroAt is when media time 0 would have arrived with no queueing.
	zeroAt time.Time
	// startedAt is when the first frame arrived.
	startedAt time.Time
	// maxShift is the largest trackClock.shift.
	maxShift time.Duration
	// tracks are those that have had a frame. lead is their largest media time.
	tracks []*trackClock
	lead   time.Duration
	delays delayFilter
	// steps are the moves of zeroAt that are discontinuities, and that a lagging track may not have reached.
	steps []clockStep
}

// clockStep adds size to the capture times from mediaTime on.
type clockStep struct{ mediaTime, size time.Duration }

// timestampSequence is a recent timestamp with its media time. Tracks that share one stay aligned.
type timestampSequence struct {
	timestamp time.Duration
	mediaTime time.Duration
}

func (s *timestampSequence) convert(timestamp time.Duration) time.Duration {
	return s.mediaTime + timestamp - s.timestamp
}

// trackClock is one track's state in an encoderClock.
type trackClock struct {
	// sequence is nil until the track's first frame. previous is the one that it left last, or nil.
	sequence, previous *timestampSequence
	// latest is the track's largest media time. It has advanced by interval regularCount times in a row.
	latest, interval time.Duration
	regularCount     int
	// delay is the smallest recent difference between the arrival and the media time of a frame.
	delay     time.Duration
	arrivedAt time.Time
	// lag is how much delay exceeded that of the leader while the leader was sending.
	lag time.Duration
	// shift is the sum of the shifts of shiftTrack.
	shift time.Duration
	// othersLatest is the other tracks' largest media time at arrivedAt.
	othersLatest time.Duration
	// mayBeReordered is true if the timestamps may be presentation times, which step forward before B-frames.
	mayBeReordered bool
}

// convert returns the media time of a frame of track, and whether its timestamp has jumped.
// mayPrecede is true if the frame may be presented before earlier ones.
func (c *encoderClock) convert(track *trackClock, timestamp time.Duration, arrivedAt time.Time, mayPrecede bool) (mediaTime time.Duration, hasJumped bool) {
	if c.zeroAt.IsZero() {
		c.zeroAt, c.startedAt, c.delays.windowStart = arrivedAt, arrivedAt, arrivedAt
	}
	realTime := arrivedAt.Sub(c.zeroAt)
	if track.sequence == nil {
		c.addTrack(track, timestamp, realTime)
	} else if selected := c.selectSequence(track, timestamp, arrivedAt, mayPrecede); selected != track.sequence {
		track.sequence, track.previous, hasJumped = selected, track.sequence, true
	}
	mediaTime = track.sequence.convert(timestamp)
	*track.sequence, c.lead = timestampSequence{timestamp, mediaTime}, max(c.lead, mediaTime)
	if interval := mediaTime - track.latest; interval > 0 && (interval-track.interval).Abs() <= timestampTolerance {
		track.regularCount++
	} else if interval > 0 || !mayPrecede {
		track.regularCount, track.interval = 0, max(interval, 0)
	}
	// A track's constant lag says nothing about the clock, also while it is the only one that sends.
	delay, leader := realTime-mediaTime, c.findLeader()
	if mediaTime <= leader.latest+leader.interval+maxArrivalJitter || leader == track {
		track.lag = track.delay - leader.delay
	}
	c.trackDelay(delay-max(min(track.lag, track.delay-leader.delay, delay, timeline.MaxTrackLag), 0), arrivedAt)
	track.delay = min(arrivedAt.Sub(c.zeroAt)-mediaTime, track.delay+max(mediaTime-track.latest, 0)/delayGrowthDivisor)
	track.latest = max(track.latest, mediaTime)
	track.arrivedAt, track.othersLatest = arrivedAt, c.findOthersLatest(track)
	return mediaTime, hasJumped
}

// findPresentTime returns the media time of a frame of track that arrives at now without queueing.
func (c *encoderClock) findPresentTime(track *trackClock, now time.Time) time.Duration {
	return now.Sub(c.zeroAt) - track.delay
}

// findCaptureTime returns when the frame at mediaTime was captured.
func (c *encoderClock) findCaptureTime(mediaTime time.Duration) time.Time {
	captureTime := c.zeroAt.Add(mediaTime - assumedEncoderDelay)
	for _, step := range c.steps {
		if mediaTime < step.mediaTime {
			captureTime = captureTime.Add(-step.size)
		}
	}
	return captureTime
}

// addTrack takes a difference from another track for a lag, if a cutter can
// absorb it. Otherwise the track has its own clock, and is aligned by arrival.
func (c *encoderClock) addTrack(track *trackClock, timestamp time.Duration, realTime time.Duration) {
	track.sequence = &timestampSequence{timestamp, realTime}
	for _, other := range c.tracks {
		if mediaTime := other.sequence.convert(timestamp); mediaTime >= c.lead-timeline.MaxTrackLag && mediaTime <= realTime+timeline.MaxTrackLag {
			track.sequence = other.sequence
			break
		}
	}
	track.latest = track.sequence.convert(timestamp)
	track.delay, c.tracks = realTime-track.latest, append(c.tracks, track)
}

// selectSequence returns the sequence in which timestamp continues track best.
func (c *encoderClock) selectSequence(track *trackClock, timestamp time.Duration, arrivedAt time.Time, mayPrecede bool) *timestampSequence {
	// A frame is plausible from earliest, the next after the last, until latest, which was captured as it arrived.
	earliest, backwardLimit := track.latest+time.Millisecond, maxTimestampJitter
	isRegular := track.regularCount >= minRegularCount
	if isRegular {
		earliest, backwardLimit = track.latest+track.interval, 0
	}
	if mayPrecede {
		backwardLimit = maxTimestampJump
	}
	latest := max(earliest, c.findPresentTime(track, arrivedAt))
	measureDistance := func(mediaTime time.Duration) time.Duration { return max(earliest-mediaTime, mediaTime-latest, 0) }
	mediaTime := track.sequence.convert(timestamp)
	if isRegular && !mayPrecede && track.previous != nil && (mediaTime-earliest).Abs() > timestampTolerance && (track.previous.convert(timestamp)-earliest).Abs() <= timestampTolerance {
		// The last jump was a single wrong timestamp.
		return track.previous
	}
	// After a gap in a regular track, real time or the other tracks have advanced as far as its timestamps.
	hasStepped := isRegular && !track.mayBeReordered && len(c.tracks) > 1 &&
		mediaTime > max(latest, earliest+c.findOthersLatest(track)-track.othersLatest)+maxTimestampJitter
	isBroken := hasStepped || mediaTime < track.latest-backwardLimit || mediaTime > latest+maxTimestampJump
	if !isBroken && mediaTime <= latest+maxTimestampJitter {
		return track.sequence
	}
	// Tracks make the same jump at different times.
	selected, distance := track.sequence, min(measureDistance(mediaTime), maxTimestampJump)
	for _, other := range c.tracks {
		candidate := other.sequence
		if other == track {
			candidate = track.previous
		}
		if candidate != nil && candidate.convert(timestamp) >= earliest-maxTimestampJitter && measureDistance(candidate.convert(timestamp)) < distance {
			selected, distance = candidate, measureDistance(candidate.convert(timestamp))
		}
	}
	if selected == track.sequence && isBroken {
		// The new sequence leaves out as much time as the track has paused.
		pause := arrivedAt.Sub(track.arrivedAt)
		if isRegular && pause-track.interval <= maxArrivalJitter {
			pause = 0
		}
		return &timestampSequence{timestamp, min(max(track.latest+max(pause, track.interval), earliest), latest)}
	}
	if overlap := earliest - selected.convert(timestamp); selected != track.sequence && selected != track.previous && overlap > timestampTolerance {
		// The other track gets a short gap, so that this one loses no frame.
		selected.mediaTime += overlap
	}
	return selected
}

// measurePause returns the shift of track with which reference has the track's usual lag.
func (c *encoderClock) measurePause(track *trackClock, reference latePacket) time.Duration {
	lag := min(track.delay-c.findLeader().delay, timeline.MaxTrackLag-maxArrivalJitter)
	// The frame is at most one interval after the lead.
	mediaTime := min(c.findPresentTime(track, reference.ArrivedAt), reference.lead-lag+c.findLeader().interval)
	return max(mediaTime, reference.lead-lag) - track.sequence.convert(reference.DecodeTime)
}

// shiftTrack adds shift to the media times of track from firstTimestamp on.
func (c *encoderClock) shiftTrack(track *trackClock, firstTimestamp time.Duration, shift time.Duration) {
	track.sequence, track.previous = &timestampSequence{firstTimestamp, track.sequence.convert(firstTimestamp) + shift}, track.sequence
	track.shift += shift
	c.maxShift = max(c.maxShift, track.shift)
	track.latest, track.regularCount = max(track.latest, track.sequence.convert(firstTimestamp)-time.Millisecond), 0
}

// findLeader returns the track that arrives earliest.
func (c *encoderClock) findLeader() *trackClock {
	return slices.MinFunc(c.tracks, func(a, b *trackClock) int { return cmp.Compare(a.delay, b.delay) })
}

// findOthersLatest returns the largest media time of the tracks other than track.
func (c *encoderClock) findOthersLatest(track *trackClock) (latest time.Duration) {
	for _, other := range c.tracks {
		if other != track {
			latest = max(latest, other.latest)
		}
	}
	return latest
}

// trackDelay moves zeroAt so that the smallest recent delay is 0, unless it is that of a backlog.
func (c *encoderClock) trackDelay(delay time.Duration, now time.Time) {
	adjustment := min(delay, 0) + c.delays.addDelay(max(delay, 0), now)
	c.steps = slices.DeleteFunc(c.steps, func(step clockStep) bool { return c.lead-step.mediaTime > timeline.MaxTrackLag+maxArrivalJitter })
	if c.zeroAt = c.zeroAt.Add(adjustment); adjustment > publish.MaxContinuousStep {
		c.steps = append(c.steps, clockStep{c.lead, adjustment})
	}
}
