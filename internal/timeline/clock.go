package timeline

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// assumedEncoderDelay is subtracted from arrival times, because RTMP carries no capture time.
	assumedEncoderDelay = 100 * time.Millisecond
	// maxTimestampJump is how far a timestamp may move back, or ahead of real
	// time, before it is taken to start a new sequence.
	maxTimestampJump = time.Second
	// delayWindow is the period over which the smallest arrival delay is taken.
	delayWindow = time.Second
	// maxSlewPerWindow is how fast capture times follow a slow encoder clock.
	maxSlewPerWindow = 10 * time.Millisecond
	// maxSteadyDelay is the largest delay that is slewed away rather than stepped.
	maxSteadyDelay = 300 * time.Millisecond
)

// EncoderClock converts the 32-bit millisecond timestamps of an RTMP encoder
// into continuous decode times, and estimates capture times from arrival times.
// The zero value is ready to use.
type EncoderClock struct {
	// zeroAt is when decode time 0 would have arrived with no queueing.
	zeroAt time.Time
	// current maps the latest sequence of timestamps. previous maps the one
	// before it, for tracks that have not made the same jump yet.
	current, previous timestampSequence
	tracks            [media.TrackCount]encoderTrack
	lead              time.Duration

	windowStart time.Time
	// minDelay and previousMinDelay are the smallest delays of this window and the last.
	minDelay, previousMinDelay time.Duration
}

// timestampSequence is a recent timestamp with its decode time.
type timestampSequence struct {
	id         int
	timestamp  uint32
	decodeTime time.Duration
}

// convert takes the difference modulo 2^31, which covers encoders that wrap at 2^31 and at 2^32.
func (s timestampSequence) convert(timestamp uint32) time.Duration {
	return s.decodeTime + time.Duration(int32((timestamp-s.timestamp)<<1)>>1)*time.Millisecond
}

type encoderTrack struct {
	// sequence is 0 until the track's first frame.
	sequence   int
	decodeTime time.Duration
}

// Convert returns the decode time and the capture time of a frame on track.
func (c *EncoderClock) Convert(track media.Track, timestamp uint32, arrivedAt time.Time) (decodeTime time.Duration, captureTime time.Time) {
	if c.zeroAt.IsZero() {
		c.zeroAt, c.windowStart, c.current = arrivedAt, arrivedAt, timestampSequence{id: 1, timestamp: timestamp}
	}
	state, realTime := &c.tracks[track], arrivedAt.Sub(c.zeroAt)
	isContinuous := func(decodeTime time.Duration) bool {
		earliest := c.lead - 5*maxTimestampJump
		if state.sequence != 0 {
			earliest = max(earliest, state.decodeTime-maxBackwardStep)
		}
		return decodeTime >= earliest && decodeTime <= max(c.lead, realTime)+maxTimestampJump
	}
	sequence := &c.current
	if step := c.previous.convert(timestamp) - state.decodeTime; state.sequence != 0 && state.sequence == c.previous.id && step >= 0 && step < maxTimestampJump/4 {
		sequence = &c.previous
	} else if !isContinuous(c.current.convert(timestamp)) {
		c.previous = c.current
		c.current = timestampSequence{id: c.previous.id + 1, timestamp: timestamp, decodeTime: c.lead + maxEdgeMismatch}
	}
	decodeTime = sequence.convert(timestamp)
	sequence.timestamp, sequence.decodeTime = timestamp, decodeTime
	state.sequence, state.decodeTime, c.lead = sequence.id, decodeTime, max(c.lead, decodeTime)
	c.trackDelay(realTime-decodeTime, arrivedAt)
	return decodeTime, c.zeroAt.Add(decodeTime - assumedEncoderDelay)
}

// trackDelay moves zeroAt so that the smallest recent delay is 0. A delay that
// shrinks is a backlog being delivered, and keeps its capture times. A delay
// that stays is an encoder whose timestamps paused.
func (c *EncoderClock) trackDelay(delay time.Duration, now time.Time) {
	if delay < 0 {
		c.zeroAt, delay = c.zeroAt.Add(delay), 0
	}
	if now.Sub(c.windowStart) < delayWindow {
		c.minDelay = min(c.minDelay, delay)
		return
	}
	adjustment := min(c.minDelay, maxSlewPerWindow)
	if c.minDelay > maxSteadyDelay && c.previousMinDelay > maxSteadyDelay && c.minDelay > c.previousMinDelay*4/5 {
		adjustment = min(c.minDelay, delay)
	}
	c.zeroAt = c.zeroAt.Add(adjustment)
	c.windowStart, c.previousMinDelay, c.minDelay = now, c.minDelay-adjustment, max(delay-adjustment, 0)
}
