package timeline

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// HoldDelay is how long a host is silent before hold entries start.
	HoldDelay = 2 * time.Second
	// holdMargin keeps hold entries behind the position at which a host would resume.
	holdMargin = targetPartDuration
	// maxFillerDuration is the longest time without frames that entries cover at once. The timeline
	// leaves out a longer one with a discontinuity, because its first entries would be too old to list.
	maxFillerDuration = 3500 * time.Millisecond
	// maxLiveLateness is how far behind the timeline a host may be for hold entries to stop.
	maxLiveLateness = time.Second
	// An event that has waited for minEventWait does not wait for media that is maxEventMediaAge old, which no edge lists.
	minEventWait     = time.Second
	maxEventMediaAge = 5 * time.Second
	// closingHoldDuration is the length of an entry that only ends a show, carries backlog records or precedes a jump.
	closingHoldDuration = 40 * time.Millisecond
)

// recordProgress takes the arrival of a live frame of a mapped session.
func (c *Cutter) recordProgress(now time.Time) {
	session := c.session
	c.progressAt, c.progressPosition = now, session.lead+session.offset+c.measureBacklog(now.Sub(session.findLeadCaptureTime()))
}

// measureBacklog takes the delay of the session's lead, and returns how much media hold
// entries must cover before they are current. A delay that the host has always had is no backlog.
func (c *Cutter) measureBacklog(delay time.Duration) time.Duration {
	if c.session.minDelay = min(c.session.minDelay, delay); delay+c.lag <= maxFillerDuration {
		return 0
	}
	return min(delay-c.session.minDelay, resendWindow)
}

// pauseHolds lets a host with a constant delay reach the end of the timeline.
func (c *Cutter) pauseHolds(now time.Time) { c.progressAt, c.progressPosition = now, c.findHead() }

// planHold returns a hold entry of at most duration.
func (c *Cutter) planHold(duration time.Duration) cut {
	next := cut{start: c.findHead(), isHold: true, layout: c.layout}
	if next.layout == (layout{}) {
		next.layout = c.findDeclaredLayout()
	}
	next.audioStart = c.findAudioStart(next.layout[media.TrackAudio])
	next.setEnd(min(next.start+duration, next.findLatestEnd()))
	return next
}

// findMissingDuration returns how far the timeline is behind the host's position without a backlog.
func (c *Cutter) findMissingDuration(now time.Time) time.Duration {
	return c.progressPosition + now.Sub(c.progressAt) - holdMargin - c.lag - c.findHead()
}

// writeHoldsForEvents treats a host whose uplink has fallen far behind as silent once an event waits. Its late frames go into backlog records.
func (c *Cutter) writeHoldsForEvents(now time.Time) {
	if len(c.events) == 0 || !c.IsLive() || now.Sub(c.events[0].addedAt) < minEventWait {
		return
	}
	if now.Sub(findCaptureEnd(c.last)) >= maxEventMediaAge && c.findMissingDuration(now) >= HoldDelay {
		c.cutPendingFrames(now, false)
		c.writeDueHolds(now)
	}
}

// writeDueHolds advances the timeline to where the host would be if it had not fallen silent.
func (c *Cutter) writeDueHolds(now time.Time) {
	for c.findMissingDuration(now) >= targetPartDuration {
		next := c.planHold(targetPartDuration)
		if missing := c.findMissingDuration(now); missing > maxFillerDuration && c.findHead() >= c.earlierChunksEnd {
			// After a burst, capture times are less far behind than positions.
			next.skippedDuration = max(min(missing, now.Sub(findCaptureEnd(c.last))-holdMargin)-targetPartDuration, 0)
			next.isDiscontinuous, c.session.state = true, stateUnmapped
			c.progressPosition -= missing - targetPartDuration
		}
		c.writeEntry(next, now)
	}
}

// writeHoldsBeforeMapping ends with a hold entry that no chunk of an earlier origin covers. Viewers keep such chunks, so they
// would get no filler, and old video would play beside the audio of the new mapping. first is the first frame of that mapping.
func (c *Cutter) writeHoldsBeforeMapping(first *frame) {
	for isClosing := false; !isClosing; {
		next := c.planHold(targetPartDuration)
		if isClosing = c.findHead() >= c.earlierChunksEnd; isClosing {
			next = c.planHold(closingHoldDuration)
		}
		// The outage may be shorter than these entries, whose capture times must not pass those of the frames that follow.
		excess := findCaptureEnd(c.last).Add(next.end - next.start).Sub(first.findCaptureTime())
		next.skippedDuration = -max(min(excess, c.last.Duration-time.Millisecond), 0)
		c.writeEntry(next, c.tickedAt)
	}
}

// openShow writes a hold entry as the first of the generation, unless no track is known.
func (c *Cutter) openShow(now time.Time) {
	if next := c.planHold(targetPartDuration); next.layout != (layout{}) {
		c.writeEntry(next, now)
		c.pauseHolds(now)
	}
}

// endShow writes the last entry, after hold entries up to the time of the last waiting event.
func (c *Cutter) endShow(now time.Time) {
	// The limit applies after a forward step of cluster time.
	for limit := c.findHead() + resendWindow; c.hasEventFrom(findCaptureEnd(c.last).Add(closingHoldDuration)) && c.findHead() < limit; {
		c.writeEntry(c.planHold(targetPartDuration), now)
	}
	next := c.planHold(closingHoldDuration)
	next.endsShow = true
	c.writeEntry(next, now)
}

// carryBacklog writes an entry for the late frames that wait while no show is live.
func (c *Cutter) carryBacklog(now time.Time) {
	switch finish := c.session.finish; {
	case !c.backlog.hasFrames():
		c.stateBacklogDelay(now)
	case c.last == nil && (finish == nil || !finish.EndShow):
		c.openShow(now)
	case !now.Before(c.backlog.carrierDueAt):
		c.writeCarrier(now)
	}
}

// writeCarrier writes an entry only for its backlog records. It neither starts a show nor ends a live one.
func (c *Cutter) writeCarrier(now time.Time) {
	// Readers look for a record among the entries that were captured around or after its frames.
	next := c.planHold(closingHoldDuration)
	if next.endsShow = !c.IsLive(); c.last != nil {
		next.skippedDuration = max(c.backlog.findLatestCaptureTime().Sub(findCaptureEnd(c.last)), 0)
	}
	c.writeEntry(next, now)
}

// scheduleCarrier takes each entry that ends a show or follows one. Viewers get HoldDelay to play a show to its end.
func (c *Cutter) scheduleCarrier(now time.Time) {
	if c.backlog.carrierDueAt = now.Add(targetPartDuration); c.IsLive() {
		c.backlog.carrierDueAt = now.Add(HoldDelay)
	}
}
