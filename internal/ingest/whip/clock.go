package whip

import (
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// initialTime is the session's first decode time. It keeps the times of tracks with earlier captures positive.
	initialTime = time.Minute
	// A correction is at most half of the track's progress, so decode times keep rising. It is a
	// tenth of it once the error is small, so that the jitter of the reports does not show.
	fastSlewDivisor, slewDivisor = 2, 10
	// minAudioPause exceeds the jitter between audio and video, which share one transport.
	minAudioPause = 200 * time.Millisecond
	// maxReportDrift exceeds the drift and the jitter between two sender reports.
	maxReportDrift = 100 * time.Millisecond
)

// sessionClock puts the tracks of one session on one clock. It does no I/O.
//
// Each track's RTP timestamps start at a random value. A track is first aligned by its arrival, so that
// the show starts at once, and then by the sender reports, which relate it to the host's wall clock
// (RFC 3550, 6.4.1). The reference track keeps its timestamps, and the others move gradually.
//
// A browser's audio timestamps stop while it has no microphone, and continue without a gap. The reference track
// moves forward by that pause: if video has advanced in it, once a pauseDetector has measured it, and otherwise at its next sender report.
type sessionClock struct {
	mutex     sync.Mutex // guards all fields, and those of every trackClock
	startedAt time.Time
	// reference is the audio track, whose samples must stay contiguous, or without audio the first track.
	reference *trackClock
	// wallOffset is the host's wall clock minus the decode time, if hasWallOffset is true.
	wallOffset    time.Duration
	hasWallOffset bool
	// lead is the greatest decode time of any track.
	lead time.Duration
}

type trackClock struct {
	session *sessionClock
	rate    uint32
	isAudio bool
	// delay is from the decode time of the track's latest frame to its arrival, and leadDistance from it to the session's lead.
	delay, leadDistance time.Duration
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
	added := &trackClock{session: s, rate: rate, isAudio: isAudio}
	if isAudio || s.reference == nil {
		s.reference, s.hasWallOffset = added, false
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
		if c == c.session.reference && c.hasStarted {
			c.updateSessionWallOffset()
		}
	}
}

func (c *trackClock) updateSessionWallOffset() {
	session := c.session
	if step := c.wallOffset - c.offset - session.wallOffset; session.hasWallOffset && step > maxReportDrift {
		c.offset += step
	}
	session.wallOffset, session.hasWallOffset = c.wallOffset-c.offset, true
}

// convert returns the decode time of a frame.
func (c *trackClock) convert(timestamp uint32, arrivedAt time.Time) time.Duration {
	session := c.session
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if session.startedAt.IsZero() {
		session.startedAt = arrivedAt
	}
	rtpTime := c.unwrap(timestamp)
	progress := rtpTime - c.latestTime
	switch {
	case !c.hasStarted && c != session.reference && c.hasReport && session.hasWallOffset:
		c.offset, c.hasStarted = c.wallOffset-session.wallOffset, true
	case !c.hasStarted:
		c.offset, c.hasStarted = initialTime+arrivedAt.Sub(session.startedAt)-rtpTime, true
	case c != session.reference && c.hasReport && session.hasWallOffset:
		correction, limit := c.wallOffset-session.wallOffset-c.offset, max(progress, 0)/slewDivisor
		if correction.Abs() > maxReportDrift {
			limit = max(progress, 0) / fastSlewDivisor
		}
		c.offset += min(max(correction, -limit), limit)
	}
	session.lead = max(session.lead, rtpTime+c.offset)
	decodeTime := rtpTime + c.offset
	c.latestTime, c.delay, c.leadDistance = rtpTime, arrivedAt.Sub(session.startedAt)-decodeTime, session.lead-decodeTime
	return decodeTime
}

// measurePause returns how much later than its track's latest frame packet has arrived, or 0 unless the other tracks have advanced meanwhile.
func (c *trackClock) measurePause(packet arrival) time.Duration {
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	decodeTime := c.unwrap(packet.Timestamp) + c.offset
	pause := packet.arrivedAt.Sub(c.session.startedAt) - decodeTime - c.delay
	if !c.hasStarted || c.session.lead-decodeTime-c.leadDistance <= pause/2 {
		return 0
	}
	return pause
}

func (c *trackClock) skipPause(pause time.Duration) {
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	c.offset += pause
}
