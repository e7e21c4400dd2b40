package timeline

import "time"

// A host can return only while an origin runs. The time in which none did, as in
// a pause or an election, is therefore no part of the reconnect window.

// findSilenceStart returns the time from which the reconnect window counts.
func (c *Cutter) findSilenceStart() time.Time {
	if c.postponedSilenceStart.After(c.heardAt) {
		return c.postponedSilenceStart
	}
	return c.heardAt
}

// excludeDowntime takes the interval between two ticks or two entries. With a running origin it is at most HoldDelay.
func (c *Cutter) excludeDowntime(interval time.Duration) {
	if interval > HoldDelay {
		c.postponedSilenceStart = c.findSilenceStart().Add(interval - HoldDelay)
	}
}
