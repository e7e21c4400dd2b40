package whip

import (
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// initialTime is the session's first decode time. It keeps the times of tracks with earlier captures positive.
	initialTime = time.Minute
	// slewDivisor limits a correction to that fraction of the track's progress, so decode times keep rising.
	slewDivisor = 10
)

// sessionClock puts the tracks of one session on one clock. It does no I/O.
//
// Each track's RTP timestamps start at a random value. A track is first aligned by its arrival, so that
// the show starts at once, and then by the sender reports, which relate it to the host's wall clock
// (RFC 3550, 6.4.1). The reference track keeps its timestamps, and the others move gradually.
type sessionClock struct {
	mutex     sync.Mutex // guards all fields, and those of every trackClock
	startedAt time.Time
	// reference is the audio track, whose samples must stay contiguous, or without audio the first track.
	reference *trackClock
}

type trackClock struct {
	session *sessionClock
	rate    uint32
	// ticks is the latest RTP timestamp without its wraps, if hasTicks is true.
	ticks    int64
	hasTicks bool
	// offset is the decode time minus the RTP time, and latestTime the latest RTP time, if hasStarted is true.
	offset, latestTime time.Duration
	hasStarted         bool
	// wallOffset is the host's wall clock minus the RTP time, if hasReport is true.
	wallOffset time.Duration
	hasReport  bool
}

func (s *sessionClock) addTrack(rate uint32, isAudio bool) *trackClock {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added := &trackClock{session: s, rate: rate}
	if isAudio || s.reference == nil {
		s.reference = added
	}
	return added
}

func (c *trackClock) unwrap(timestamp uint32) time.Duration {
	if !c.hasTicks {
		c.ticks, c.hasTicks = int64(timestamp), true
	}
	c.ticks += int64(int32(timestamp - uint32(c.ticks)))
	return media.TicksToDuration(c.ticks, c.rate)
}

// addSenderReport takes a report's times. ntpTime is in seconds, with 32 fractional bits.
func (c *trackClock) addSenderReport(ntpTime uint64, timestamp uint32) {
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	// A sender without a wall clock reports 0.
	if ntpTime != 0 {
		wallTime := time.Duration(ntpTime>>32)*time.Second + time.Duration(ntpTime&(1<<32-1)*uint64(time.Second)>>32)
		c.wallOffset, c.hasReport = wallTime-c.unwrap(timestamp), true
	}
}

// convert returns the decode time of a frame.
func (c *trackClock) convert(timestamp uint32, arrivedAt time.Time) time.Duration {
	session := c.session
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if session.startedAt.IsZero() {
		session.startedAt = arrivedAt
	}
	rtpTime, reference := c.unwrap(timestamp), session.reference
	if !c.hasStarted {
		c.offset, c.latestTime, c.hasStarted = initialTime+arrivedAt.Sub(session.startedAt)-rtpTime, rtpTime, true
	}
	if c.hasReport && reference.hasReport && reference.hasStarted {
		limit := max(rtpTime-c.latestTime, 0) / slewDivisor
		c.offset += min(max(reference.offset+c.wallOffset-reference.wallOffset-c.offset, -limit), limit)
	}
	c.latestTime = rtpTime
	return rtpTime + c.offset
}
