package timeline

import "time"

// A host can return only while an origin runs and answers in time. The time in which none did, as in
// a pause, an election or a lack of CPU time, is therefore no part of the reconnect window.

// MaxTimelyInterval is the longest time between two ticks, or two hold entries, of a node that can take a host. A connection
// needs about six steps of the node, and a host abandons it after 3 s.
const MaxTimelyInterval = 500 * time.Millisecond

// findSilenceStart returns the time from which the reconnect window counts.
func (c *Cutter) findSilenceStart() time.Time {
	if c.postponedSilenceStart.After(c.heardAt) {
		return c.postponedSilenceStart
	}
	return c.heardAt
}

// excludeDowntime takes the interval between two ticks or two entries.
func (c *Cutter) excludeDowntime(interval time.Duration) {
	if interval > MaxTimelyInterval {
		c.postponedSilenceStart = c.findSilenceStart().Add(interval)
	}
}

// excludeDowntimeBefore is excludeDowntime for the time from the last entry until end.
func (c *Cutter) excludeDowntimeBefore(end time.Time) {
	interval := end.Sub(findWriteTime(c.last))
	if !c.last.Hold {
		interval -= HoldDelay
	}
	c.excludeDowntime(interval)
}
