package replication

import (
	"maps"
	"slices"
	"time"
)

// transferGracePeriod is how long a transfer clock stays behind after a message has arrived, so that it is flushed and answered.
const transferGracePeriod = transferTimeout - backgroundLifetime

// transferClock is the time by which the background transfers with one peer expire. A message is started within
// backgroundLifetime or dropped, and then takes as long as the link needs. So the clock stands at the start of the
// oldest message in transit, and a transfer that is overdue by it is not the one that the link is carrying.
type transferClock struct{ heldAt, heldUntil time.Duration }

func (c *transferClock) update(now time.Duration, state *PeerState) {
	// heldAt keeps its grace period if a later message, as one in the other direction, is now the oldest.
	switch startedAt := now - state.TransferAge; {
	case state.Silent:
		c.heldUntil = 0
	case state.TransferAge > transferGracePeriod && (now >= c.heldUntil || startedAt < c.heldAt+transferGracePeriod):
		c.heldAt, c.heldUntil = startedAt, now+transferGracePeriod
	}
}

func (c *transferClock) getTime(now time.Duration) time.Duration {
	if now < c.heldUntil {
		return c.heldAt
	}
	return now
}

// getTransferTime returns the earliest of the peers' transfer clocks.
func (s *stream) getTransferTime() time.Duration {
	earliest := s.machine.now
	for _, other := range s.peers {
		earliest = min(earliest, other.clock.getTime(s.machine.now))
	}
	return earliest
}

// isRoundOverdue reports whether deadline has passed for a transfer from the source of round. Another source may be
// faster, so a round waits for a message in transit only for a time that doubles with each round that has given up.
func (s *stream) isRoundOverdue(round *repairRound, deadline time.Duration) bool {
	now := s.machine.now
	return round.source.clock.getTime(now) >= deadline || now >= deadline+2*(transferTimeout+s.repair.extensions[round.source])
}

// abortOverdueRound ends the round, and extends the next one with its source if a message is in transit.
func (s *stream) abortOverdueRound() {
	state, now := &s.repair, s.machine.now
	if source := state.round.source; source.clock.getTime(now) < now {
		if state.extensions == nil {
			state.extensions = map[*peer]time.Duration{}
		}
		state.extensions[source] = min(2*state.extensions[source]+transferTimeout, time.Hour)
	}
	s.abortRound()
}

// repeatFetches requests the outstanding single slots again if others have arrived since the last time, and reports whether it did.
// Their copies expire behind one that takes long, and another round would start with the same tentative slots.
func (s *stream) repeatFetches(round *repairRound) bool {
	if !round.hasProgress {
		return false
	}
	for _, slot := range slices.SortedFunc(maps.Keys(round.fetching), compareSlots) {
		if round.fetching[slot] {
			round.singles = append(round.singles, slot)
			delete(round.fetching, slot)
		}
	}
	round.hasProgress, round.deadline = false, s.machine.now+transferTimeout+round.source.RoundTrip
	return true
}
