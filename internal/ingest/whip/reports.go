package whip

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// Two reports of a track agree within maxReportJitter, plus their distance divided by reportDriftDivisor.
	maxReportJitter    = 25 * time.Millisecond
	reportDriftDivisor = 100
	// maxWallClockDifference is how far the reports of two tracks may differ in their wall clock minus their arrival time.
	maxWallClockDifference = 500 * time.Millisecond
	// Reports are wrong if they make video arrive over maxVideoLead before its audio, or maxVideoLag after it.
	maxVideoLead = 500 * time.Millisecond
	maxVideoLag  = 3 * time.Second
	// A track moves by its progress divided by slewDivisor, so that the jitter of the reports does not show.
	// After a larger error it jumps ahead, or keeps only that share of its progress, so that decode times keep rising.
	slewDivisor = 10
)

// senderReport relates a track's timestamps to the host's wall clock (RFC 3550, 6.4.1).
type senderReport struct {
	timestamp           uint32
	wallTime, arrivedAt time.Duration
	// lag is the result of measureLag at arrivedAt, if hasLag is true.
	lag    time.Duration
	hasLag bool
}

func (r senderReport) findWallTime(timestamp, rate uint32) time.Duration {
	return r.wallTime + media.TicksToDuration(int64(int32(timestamp-r.timestamp)), rate)
}

// reportFilter keeps a track's latest report. One that contradicts its predecessor is wrong, or follows
// a step of the wall clock or a short pause. It counts only once the next agrees, or if the arrivals show that pause.
type reportFilter struct {
	latest              senderReport
	hasReport, isUsable bool
	// changedAt is the arrival time of the latest contradiction. The other tracks' earlier reports may have another wall clock.
	changedAt time.Duration
}

// alignment is a track's decode time minus its mediaTime, which follows target.
type alignment struct{ current, target time.Duration }

// addSenderReport takes a report's times. ntpTime is in seconds, with 32 fractional bits.
func (c *trackClock) addSenderReport(ntpTime uint64, timestamp uint32, arrivedAt time.Time) {
	// A sender without a wall clock reports 0.
	if ntpTime == 0 {
		return
	}
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	wallTime := time.Duration(ntpTime>>32)*time.Second + time.Duration(ntpTime&(1<<32-1)*uint64(time.Second)>>32)
	filter, report := &c.reports, senderReport{timestamp: timestamp, wallTime: wallTime, arrivedAt: c.session.convertArrival(arrivedAt)}
	report.lag, report.hasLag = c.measureLag()
	tolerance := maxReportJitter + (report.arrivedAt-filter.latest.arrivedAt)/reportDriftDivisor
	pause := wallTime - filter.latest.findWallTime(timestamp, c.rate)
	switch {
	case !filter.hasReport || pause.Abs() <= tolerance:
		filter.isUsable = true
	case pause > 0 && filter.isUsable && filter.latest.hasLag && report.hasLag && (report.lag-filter.latest.lag-pause).Abs() <= maxReportJitter:
		c.moveAllFrames(pause)
		report.lag -= pause
	default:
		filter.isUsable, filter.changedAt = false, report.arrivedAt
	}
	filter.latest, filter.hasReport = report, true
}

// measureLag returns how much more delay the track has than the first other one, unless either has no frame or holds any.
func (c *trackClock) measureLag() (lag time.Duration, isMeasured bool) {
	for _, peer := range c.session.tracks {
		if peer != c {
			return c.usualDelay - peer.usualDelay, len(c.frames) > 0 && len(peer.frames) > 0 && c.heldCount+peer.heldCount == 0
		}
	}
	return 0, false
}

// moveAllFrames makes the further frames later by distance, and the remembered ones too, with which they are compared.
func (c *trackClock) moveAllFrames(distance time.Duration) {
	c.offset, c.usualDelay = c.offset+distance, c.usualDelay-distance
	for index := range c.frames {
		c.frames[index].mediaTime += distance
	}
}

// findTarget returns the alignment that the reports give frame, if they agree with each other and with the arrivals.
func (c *trackClock) findTarget(frame timedFrame) (target time.Duration, isValid bool) {
	reference := c.session.reference
	own, other := c.reports, reference.reports
	if c == reference || len(reference.frames) == 0 || !own.isUsable || !other.isUsable ||
		own.latest.arrivedAt < other.changedAt || other.latest.arrivedAt < own.changedAt ||
		(own.latest.wallTime-other.latest.wallTime-(own.latest.arrivedAt-other.latest.arrivedAt)).Abs() > maxWallClockDifference {
		return 0, false
	}
	anchor := reference.getLatestFrame()
	decodeTime := anchor.mediaTime + own.latest.findWallTime(frame.timestamp, c.rate) - other.latest.findWallTime(anchor.timestamp, reference.rate)
	lag := frame.arrivedAt - decodeTime - anchor.getDelay()
	return decodeTime - frame.mediaTime, lag >= -maxVideoLead && lag <= maxVideoLag
}

// alignFrame returns the decode time of frame, whose mediaTime follows the previous one by progress.
func (c *trackClock) alignFrame(frame timedFrame, progress time.Duration, isFirst bool) time.Duration {
	if target, isValid := c.findTarget(frame); isValid {
		c.alignment.target = target
	}
	switch correction, limit := c.alignment.target-c.alignment.current, progress/slewDivisor; {
	case isFirst || correction > maxReportJitter && progress > 0:
		c.alignment.current += correction
	case correction < -maxReportJitter:
		c.alignment.current += max(correction, limit-progress)
	default:
		c.alignment.current += min(max(correction, -limit), limit)
	}
	return frame.mediaTime + c.alignment.current
}
