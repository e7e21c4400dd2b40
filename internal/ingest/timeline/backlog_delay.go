package timeline

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// A backlog does not age while it waits for the origin's credit, nor a part while it waits for a disk, nor live frames
// while they wait for an uplink. Entries state that time as media.IndexEntry.BacklogDelay, so that readers know how much further its records can be.

const (
	// maxUnstatedDelay is how far the delay may exceed that of the latest entry. It is within the margin of maxLateFrameAge.
	maxUnstatedDelay = 15 * time.Second
	// maxCreditWaitInterval is the longest time between two calls of NoteCreditWait that counts as one wait.
	maxCreditWaitInterval = 2 * time.Second
	// maxUndelayedSlotAge is how long an appended slot may be unsaved before it adds to the delay.
	maxUndelayedSlotAge = resendWindow - time.Minute
)

// InheritBacklogDelay takes the delay of the previous generation's last entry, unless this generation, which began at startedAt, has an entry.
func (c *Cutter) InheritBacklogDelay(delay time.Duration, startedAt time.Time) {
	if c.last == nil {
		c.backlog.delay, c.backlog.waitedAt = delay, startedAt
	}
}

// NoteCreditWait takes each tick at which a host has requested credit that it has not got.
func (c *Cutter) NoteCreditWait(now time.Time) {
	if elapsed := now.Sub(c.backlog.waitedAt); c.last != nil && elapsed > 0 && elapsed <= maxCreditWaitInterval {
		c.backlog.delay = min(c.backlog.delay+elapsed, c.last.BacklogDelay+maxUnstatedDelay, media.MaxBacklogDelay)
	}
	c.backlog.waitedAt = now
}

// noteUnsavedSlots makes the delay cover the slots that this origin has appended. Its log saves them, or it ends.
func (c *Cutter) noteUnsavedSlots(now time.Time) {
	c.coverAge(c.findUnsavedAge(c.session, now), now)
	for _, restored := range c.restored {
		c.coverAge(c.findUnsavedAge(restored, now), now)
	}
}

// findUnsavedAge returns the age of the oldest unsaved slot that this origin has appended for session, or 0.
func (c *Cutter) findUnsavedAge(session *session, now time.Time) (oldestAge time.Duration) {
	for key, ranges := range session.unsaved {
		if key.index >= c.options.NextIndex && ranges[0].part == nil {
			oldestAge = max(oldestAge, now.Sub(ranges[0].changedAt))
		}
	}
	return oldestAge
}

// coverAge makes the delay cover a slot that is unsaved for age, or a live frame that a slow uplink delivers at that age.
func (c *Cutter) coverAge(age time.Duration, now time.Time) {
	if excess := age - maxUndelayedSlotAge; excess > 0 && c.last != nil {
		c.backlog.delay = max(c.backlog.delay, min(excess, c.last.BacklogDelay+maxUnstatedDelay, media.MaxBacklogDelay))
		c.backlog.waitedAt = now
	}
}

// stateBacklogDelay writes an empty carrier when the delay, after a show, has reached what the last entry allows.
// The carrier states twice that delay, so a wait of an hour takes seven of them.
func (c *Cutter) stateBacklogDelay(now time.Time) {
	if c.last == nil || c.backlog.delay < c.last.BacklogDelay+maxUnstatedDelay {
		return
	}
	c.backlog.announcedDelay = min(2*c.backlog.delay, media.MaxBacklogDelay)
	c.writeCarrier(now)
	c.backlog.announcedDelay = 0
}

// expireBacklogDelay runs before session.expire. It ends the delay once no host has waited for a resendWindow.
// Until then, it makes the frames of each part that is incomplete after a resendWindow late, because its headers take memory.
func (c *Cutter) expireBacklogDelay(now time.Time) {
	if c.noteUnsavedSlots(now); now.Sub(c.backlog.waitedAt) > resendWindow {
		c.backlog.delay = 0
	}
	if c.backlog.delay < time.Second {
		return
	}
	var expiring []*videoPart
	for _, ranges := range c.session.unsaved {
		if part := ranges[0].part; part != nil && now.Sub(part.changedAt) > resendWindow {
			expiring = append(expiring, part)
		}
	}
	slices.SortFunc(expiring, compareParts)
	for _, part := range expiring {
		c.abandonPart(part)
	}
}
