package distribution

import (
	"cmp"
	"time"
)

// A relay that lacks CPU keeps answering and keeps delivering, but each entry is
// older than the one before. Its link shows nothing, so edges judge it by the
// entries of all the channels that it feeds.

const (
	// An entry is late if it takes lateTransit longer than usual from the origin to an edge.
	lateTransit = 250 * time.Millisecond
	// baseTransitRise lets the usual time follow a longer route by 25 ms a second.
	baseTransitRise = 5 * time.Millisecond
	// A relay has a backlog from a lateScore of backlogScore, which a slow origin of
	// less than half of its channels does not sustain.
	backlogScore = 5
	maxLateScore = 2 * backlogScore
	// backlogProbeRate limits the probes that backlogs cause, per second and edge node.
	backlogProbeRate = 100
	// calmDuration is how long after congestion late audio may try a route that was narrow.
	calmDuration = 5 * time.Second
)

// observeTransit takes the time in which a live entry came from the origin through the primary.
func (s *stream) observeTransit(transit time.Duration) {
	s.baseTransit = min(cmp.Or(s.baseTransit, transit)+baseTransitRise, transit)
	score := &s.primary.peer.lateScore
	if s.isLate = transit > s.baseTransit+lateTransit; s.isLate {
		score.Store(min(score.Load()+1, maxLateScore))
	} else {
		score.Store(max(score.Load()-1, 0))
	}
}

// hasBackloggedRelay reports whether this stream and most others of its relay are late,
// or an entry is overdue while the link from the relay has a queue.
func (s *stream) hasBackloggedRelay() bool {
	return s.isLate && s.primary.peer.lateScore.Load() >= backlogScore ||
		s.primary.peer.state.Load().hasQueue() && s.isStalled(relayStallTimeout, s.hub.Network.Now())
}

// shouldRescueAudio reports whether entries are late while no link shows a reason.
// The memory of an earlier shared bottleneck must then not keep the stream from c.
func (s *stream) shouldRescueAudio(c candidate, now time.Time) bool {
	return (s.isStalled(relayStallTimeout, now) || s.hasBackloggedRelay()) && s.hub.detours.isCalm(now) && !s.hub.detours.hasQueue(c.region, now)
}

// isCalm reports whether no region has shed video for calmDuration, and the backhaul has room.
func (g *detourGuard) isCalm(now time.Time) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, link := range g.regions {
		if now.Sub(link.congestedAt) < calmDuration {
			return false
		}
	}
	return !g.isBackhaulFull
}
