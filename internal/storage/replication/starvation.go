package replication

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/sobel-market/livedge/internal/system/starvation"
)

const (
	// announcementTime is how long the entries of a starved node announce its handovers. Players grow their buffers by 200 ms in it.
	announcementTime = 1500 * time.Millisecond
	// plannedMoveRate limits, per second and node, the handovers from a starved node that still keeps up.
	plannedMoveRate = 50
)

// observeStarvation takes the next NodeState.Starvation.
func (m *Machine) observeStarvation(level starvation.Level) {
	if previous := m.node.Starvation; level == starvation.Starved && previous != level {
		m.starvedAt = m.now
	} else if previous.IsAvoided() && !level.IsAvoided() {
		// A probe has shown that the CPU time is back. Returning streams would stall if they found no chunks here.
		m.cpu.capacity, m.unstreamedShare, m.batchedShare = 1, 0, 0
	}
}

// isStarvedAndLate reports whether a starved node already delays viewers, so that its origins cannot wait for announcementTime.
// Any other hands over between two parts, since a forced move to a distant replica leaves a gap.
func (m *Machine) isStarvedAndLate() bool {
	return m.node.Starvation == starvation.Starved && (m.overloadShare > 0.25 || m.pause > 0)
}

// selectStarvationMove is selectMove for a starved node.
func (s *stream) selectStarvationMove() ([]*peer, *rate.Limiter) {
	m, limiter := s.machine, s.machine.plannedMoves
	if m.isStarvedAndLate() {
		limiter = m.urgentMoves
	} else if m.node.Starvation != starvation.Starved || m.now < m.starvedAt+announcementTime {
		return nil, nil
	}
	// Where all machines lose time, a move gains nothing.
	return slices.DeleteFunc(s.listSuccessors(), func(other *peer) bool { return other.Starvation != starvation.None || other.isBusy() }), limiter
}

// acceptsRelief is false if this node is or may be starved. It is also false if the origin is starved but still keeps up,
// while this node has given up chunks.
func (s *stream) acceptsRelief() bool {
	m, origin := s.machine, s.findLiveOriginPeer()
	return !m.node.Starvation.IsAvoided() && (origin == nil || origin.Starvation != starvation.Starved || origin.Lag > overloadLag || m.unstreamedShare == 0)
}
