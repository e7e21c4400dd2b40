package timing

import (
	"cmp"
	"slices"
	"time"
)

const (
	// delayGrowthDivisor limits the growth of trackArrival.delay to a fraction of the media time. The rate
	// must be equal for all tracks, or a delay that they share would appear as the lag of one of them.
	delayGrowthDivisor = 25
	// maxPauseCount is the number of latest pauses that a lagging track may not have reached.
	maxPauseCount = 16
)

// captureClock dates a frame by when the earliest track reached its decode time, without the queueing on an uplink.
type captureClock struct {
	hasUplink bool
	delays    delayFilter
	// offset is the capture time minus the decode time after the latest of pauses.
	offset time.Duration
	pauses []clockPause
	// lead is the largest decode time. Its frame arrived at leadArrivedAt, on a track with leadLag and leadInterval.
	lead, leadArrivedAt, leadLag, leadInterval time.Duration
}

// clockPause states the offset up to the decode time end, after which all tracks paused.
type clockPause struct{ end, offset time.Duration }

// trackArrival describes when the frames of one track arrive.
type trackArrival struct {
	// latest is the decode time of the latest frame, and delay the smallest recent time from capture to arrival.
	latest, delay time.Duration
	// lag is how much delay exceeded that of the earliest track while that one was sending.
	lag time.Duration
}

func (c *captureClock) start(first Times) {
	c.offset, c.lead, c.leadArrivedAt, c.delays.windowStart = first.ArrivedAt-first.DecodeTime, first.DecodeTime, first.ArrivedAt, first.ArrivedAt
}

// measureLag returns how much later frame arrived than it would have on the earliest track. A delay of all tracks does not count.
func (c *captureClock) measureLag(frame Times) time.Duration {
	return max(c.lead+c.leadLag+min(frame.ArrivedAt-c.leadArrivedAt, c.leadInterval)-frame.DecodeTime, 0)
}

// addFrame takes a frame of source, one of tracks.
func (c *captureClock) addFrame(source *track, frame Times, tracks []*track) {
	// A track's constant lag says nothing about the clock, also while it is the only one that sends.
	arrival, delay := &source.arrival, frame.ArrivedAt-c.offset-frame.DecodeTime
	earliest := slices.MinFunc(tracks, func(a, b *track) int { return cmp.Compare(a.arrival.delay, b.arrival.delay) })
	if earliest == source || frame.DecodeTime <= earliest.arrival.latest+earliest.clock.interval+maxArrivalJitter {
		arrival.lag = arrival.delay - earliest.arrival.delay
	}
	lag := max(min(arrival.lag, arrival.delay-earliest.arrival.delay, delay, MaxTrackLag), 0)
	var adjustment time.Duration
	if delay -= lag; c.hasUplink {
		c.delays.gain -= min(delay, 0)
		adjustment = min(delay, 0) + c.delays.addDelay(max(delay, 0), frame.ArrivedAt)
	} else if frame.DecodeTime > c.lead {
		adjustment = delay
	}
	if adjustment > minOffsetStep {
		c.pauses = append(c.pauses[max(len(c.pauses)+1-maxPauseCount, 0):], clockPause{c.lead, c.offset})
	}
	if c.offset += adjustment; frame.DecodeTime >= c.lead {
		c.lead, c.leadArrivedAt, c.leadLag, c.leadInterval = frame.DecodeTime, frame.ArrivedAt, lag, source.clock.interval
	}
	capturedAt := c.findCaptureTime(frame.DecodeTime)
	arrival.delay = min(max(frame.ArrivedAt-capturedAt, 0), arrival.delay+max(frame.DecodeTime-arrival.latest, 0)/delayGrowthDivisor)
	arrival.latest = frame.DecodeTime
}

func (c *captureClock) findCaptureTime(decodeTime time.Duration) time.Duration {
	for _, pause := range c.pauses {
		if decodeTime <= pause.end {
			return decodeTime + pause.offset
		}
	}
	return decodeTime + c.offset
}
