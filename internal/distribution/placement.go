package distribution

import (
	"math/bits"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/plan"
	"github.com/sobel-market/livedge/internal/stage"
)

// An edge enforces these limits whatever the plan says, so that two
// controllers at once cost efficiency and nothing else.
const (
	// maxWarmUps limits the moves in progress on a node.
	maxWarmUps = 8
	// placementDwell is how long a channel does not return to a cut that it has left.
	placementDwell = 30 * time.Second
	// moveTimeout ends a move that no part confirms, as when the host pauses.
	moveTimeout = 2 * time.Second
	// withdrawalTime is how long a watched rendition continues after a cap
	// excludes it, so that its viewers reach a keyframe of a lower one.
	withdrawalTime = 4500 * time.Millisecond
)

// placement is the cut of a stream on an edge node.
type placement struct {
	// active applies to the parts before moveIndex and target to the others.
	// They are equal, and moveIndex is 0, unless a move is in progress.
	active, target plan.Assignment
	moveIndex      uint64
	movedAt        time.Time
	// withdrawn are the capped tracks that continue until withdrawalTime after movedAt.
	withdrawn media.TrackSet
	// leftAt has the time at which the stream last left each cut.
	leftAt [plan.CutCount]time.Time
}

func (s *stream) initPlacement() {
	if s.hub.Tier != TierEdge {
		return
	}
	current := s.hub.GetPlan()
	s.active = current.Lookup(s.channel, s.hub.Self.Site)
	if rule, applies := current.FindEntryRule(s.channel, s.hub.Self.Site); applies {
		s.active.RenditionCap = s.hub.entryLimiter.SelectCap(s.hub.Network.Now(), rule)
	}
	s.target = s.active
}

// isFedByRelay reports whether the stream crosses the backhaul to this node.
func (s *stream) isFedByRelay() bool {
	return s.hub.Tier == TierEdge && s.primary != nil && s.primary.depth == 0
}

// updatePlacement starts a move if the plan asks for one and the limits allow it.
//
// A move names the first part that travels in the new cut. Each item states its
// own form and an edge can finish the chain from any form, so the relay switches
// at that part with no overlap, and a request that comes late only delays the move.
func (s *stream) updatePlacement(now time.Time) {
	if s.hub.Tier != TierEdge {
		return
	}
	if s.withdrawn &= s.demanded; now.Sub(s.movedAt) > withdrawalTime {
		s.withdrawn = 0
	}
	if s.moveIndex != 0 {
		if now.Sub(s.movedAt) > moveTimeout {
			s.finishMove()
		}
		return
	}
	current := s.hub.GetPlan()
	channelPlan := current.FindChannel(s.channel)
	planned := channelPlan.AtSite(s.hub.Self.Site)
	if _, applies := current.FindEntryRule(s.channel, s.hub.Self.Site); applies {
		planned.RenditionCap = s.active.RenditionCap
	}
	if planned == s.active {
		return
	}
	if !s.isFedByRelay() || !s.isWarm {
		s.active, s.target = planned, planned
		return
	}
	testing := s.hub.Config.Testing
	if !channelPlan.Pinned && now.Sub(s.leftAt[planned.Cut]) < placementDwell && !testing.IsDisabled("placement_dwell") {
		planned.Cut = s.active.Cut
	}
	if planned == s.active || s.hub.warmUpCount.Load() >= maxWarmUps && !testing.IsDisabled("warmup_limit") {
		return
	}
	s.hub.warmUpCount.Add(1)
	s.target, s.moveIndex, s.movedAt = planned, max(s.next, s.primary.newest+1), now
}

// observeCut finishes the move when a saved index record shows that the relay has switched.
func (s *stream) observeCut(received *item) {
	if s.moveIndex != 0 && received.Index >= s.moveIndex && received.cut == s.target.Cut && received.has(flagSaved) {
		s.finishMove()
	}
}

func (s *stream) finishMove() {
	if s.moveIndex == 0 {
		return
	}
	if s.target.Cut != s.active.Cut {
		s.leftAt[s.active.Cut] = s.hub.Network.Now()
	}
	wasCapped := s.getCapped()
	s.active, s.moveIndex, s.withdrawn = s.target, 0, 0
	if s.active.RenditionCap != plan.AudioOnly {
		s.withdrawn = s.getCapped() &^ wasCapped & s.demanded
	}
	s.hub.warmUpCount.Add(-1)
	s.hub.metrics.moves.Inc()
}

func (s *stream) filterRenditions(assignment plan.Assignment) (unfiltered, capped media.TrackSet) {
	renditionCount := bits.OnesCount8(uint8(s.renditions))
	if renditionCount == 0 {
		// Before the first entry, any rendition may be the lowest one.
		renditionCount = 1
	}
	return stage.FilterRenditions(assignment, renditionCount)
}

// getCapped returns the renditions that the plan keeps off the backhaul.
func (s *stream) getCapped() media.TrackSet {
	if s.active.RenditionCap == 0 || !s.isFedByRelay() {
		return 0
	}
	_, capped := s.filterRenditions(s.active)
	return capped &^ s.withdrawn
}

// getWithdrawn returns the renditions that still arrive and that viewers should leave.
func (s *stream) getWithdrawn() media.TrackSet { return s.withdrawn | s.upstreamWithdrawn }
