package timeline

import (
	"iter"
	"maps"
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
	// maxUndelayedSlotWait is how long an appended slot may be unsaved before it adds to the delay. It is within the same margin.
	maxUndelayedSlotWait = 15 * time.Second
	// maxUndelayedLiveAge is how old a live frame may arrive before it adds to the delay.
	maxUndelayedLiveAge = resendWindow - time.Minute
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

// noteUnsavedSlots makes the delay cover the slots that this origin has appended. Its log saves them, or they expire, or it ends.
// The delay that a host counts meanwhile is at most the age of its oldest frame, and the next origin must allow as much.
func (c *Cutter) noteUnsavedSlots(now time.Time) {
	for session := range c.listSessions() {
		for appended := range c.listAppendedRanges(session) {
			if wait := now.Sub(appended.changedAt); wait > maxUndelayedSlotWait {
				c.raiseBacklogDelay(appended.ageAtAppend+wait, now)
			}
		}
	}
}

// listSessions iterates over the current session, which must exist, and then the restored ones.
func (c *Cutter) listSessions() iter.Seq[*session] {
	return slices.Values(slices.AppendSeq([]*session{c.session}, maps.Values(c.restored)))
}

// listAppendedRanges iterates over the ranges of session in the unsaved slots that this origin has appended under its own entries.
func (c *Cutter) listAppendedRanges(session *session) iter.Seq[*frameRange] {
	return func(yield func(*frameRange) bool) {
		for key, ranges := range session.unsaved {
			for _, named := range ranges {
				if key.index >= c.options.NextIndex && named.part == nil && !yield(named) {
					return
				}
			}
		}
	}
}

// raiseBacklogDelay raises the delay toward a positive target, as far as the latest entry allows.
func (c *Cutter) raiseBacklogDelay(target time.Duration, now time.Time) {
	if target > 0 && c.last != nil {
		c.backlog.delay = max(c.backlog.delay, min(target, c.last.BacklogDelay+maxUnstatedDelay, media.MaxBacklogDelay))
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
