package edge

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// A URL with fallback=slate gives its own rendition, a lower one or the slate. Every
// keyframe has its parameter sets, so each decodes under any initialization section.

// substituteDelay lets the players that follow Livedge-Withdrawn leave a rendition before
// a lower one replaces it. A cap lasts until a keyframe that is at least that far away.
const substituteDelay = 900 * time.Millisecond

// findSubstitute returns the best available rendition below track, if track is not available.
func (v *view) findSubstitute(track media.Track, formats *formats) (substitute media.Track, found bool) {
	if !track.IsVideo() || v.available.Contains(track) {
		return track, false
	}
	substitute, _ = selectSubstitute(track, v.available, formats)
	return substitute, substitute > track && v.available.Contains(substitute)
}

// demandSubstitutes demands the substitute of each rendition whose playlist is demanded. One that is
// in use stays demanded, because its successor starts only at a keyframe.
func (c *channel) demandSubstitutes(now time.Time) {
	newest := c.next.newest()
	if newest == nil {
		return
	}
	for track := range c.next.demandedPlaylists.All() {
		if substitute, found := c.next.findSubstitute(track, newest.formats); found {
			c.usage.tracks[substitute].renew(now)
			c.setDemand(c.next.demandedTracks.With(substitute), c.next.demandedPlaylists)
		}
		if listed := c.next.listed[track]; listed != nil {
			if outcome := listed.tracks[track].outcome.Load(); outcome >= outcomeSubstitute {
				c.usage.tracks[outcome-outcomeSubstitute].renew(now)
			}
		}
	}
}

// decideOutcomes decides the content of the requested slots of track. It changes only at a keyframe, or to the slate.
func (c *channel) decideOutcomes(track media.Track, now time.Time, wakeup *alarm) {
	if len(c.next.window) == 0 {
		return
	}
	start, _ := c.next.search(c.undecidedFrom[track])
	c.undecidedFrom[track] = c.next.newest().entry.Index + 1
	for position := start; position < len(c.next.window); position++ {
		slot := c.next.window[position]
		state := &slot.tracks[track]
		if state.outcome.Load() != outcomePending || state.deadline.Load() == 0 {
			continue
		}
		previous := uint32(outcomeVideo)
		if c.next.continuesAt(position) {
			previous = c.next.window[position-1].tracks[track].outcome.Load()
		} else if preceding := slot.preceding.slots.Load(); preceding != nil && len(*preceding) > 0 {
			previous = outcomeSlate
		}
		isOverdue := func() bool { return wakeup.isDue(time.Unix(0, state.deadline.Load()), now) }
		outcome := c.decideOwnOutcome(track, slot, previous, isOverdue)
		if outcome == outcomeSlate || slot.arrivalTime.Sub(c.availableTime[track]) >= substituteDelay {
			outcome = c.decideSubstitute(track, position, previous, outcome, isOverdue)
		}
		if outcome != outcomePending {
			state.outcome.Store(outcome)
			c.changed |= 1 << track
		} else {
			c.undecidedFrom[track] = min(c.undecidedFrom[track], slot.entry.Index)
		}
	}
}

// decideOwnOutcome chooses between track's part and the slate. previous is the outcome of the slot before.
func (c *channel) decideOwnOutcome(track media.Track, slot *slot, previous uint32, isOverdue func() bool) uint32 {
	trackEntry, _ := slot.entry.FindTrack(track)
	if trackEntry.Keyframe {
		previous = outcomeVideo
	}
	hasPart := slot.loadPart(track) != nil
	switch {
	case trackEntry.IsPushOnly:
		return outcomeSlate
	case hasPart && previous == outcomeVideo:
		return outcomeVideo
	case previous >= outcomeSlate || !trackEntry.Present, !hasPart && (!c.next.reachable.Contains(track) || isOverdue()):
		return outcomeSlate
	}
	return outcomePending
}

// decideSubstitute returns the outcome of the slot at position if a lower rendition can start
// or continue there, and otherwise own.
func (c *channel) decideSubstitute(track media.Track, position int, previous, own uint32, isOverdue func() bool) uint32 {
	slot := c.next.window[position]
	substitute, found := c.next.findSubstitute(track, slot.formats)
	canContinue := previous >= outcomeSubstitute && (own != outcomeVideo || found)
	switch {
	case found && slot.startsVideo(substitute) && c.expectsPart(substitute, slot, isOverdue):
	case canContinue && c.expectsPart(media.Track(previous-outcomeSubstitute), slot, isOverdue):
		substitute = media.Track(previous - outcomeSubstitute)
	case previous == outcomePending && own == outcomeSlate && found && c.next.window[position-1].tracks[track].deadline.Load() != 0:
		return outcomePending // The slot before may yet start a substitute.
	default:
		return own
	}
	if slot.loadPart(substitute) == nil {
		return outcomePending
	}
	return outcomeSubstitute + uint32(substitute)
}

// expectsPart reports whether slot has the part of substitute, or may still get it in time.
func (c *channel) expectsPart(substitute media.Track, slot *slot, isOverdue func() bool) bool {
	trackEntry, _ := slot.entry.FindTrack(substitute)
	return slot.loadPart(substitute) != nil ||
		trackEntry.Present && (c.next.demandedTracks&c.next.reachable).Contains(substitute) && c.demandTime[substitute].Before(slot.arrivalTime) && !isOverdue()
}
