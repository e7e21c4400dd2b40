package distribution

import "time"

const (
	// An edge probes one other route for probeDuration when its link is slower
	// than slowLinkDelay or impaired, or when no entry has come for edgeStallTimeout.
	probeDuration    = 2500 * time.Millisecond
	probeInterval    = 5 * time.Second
	slowLinkDelay    = 150 * time.Millisecond
	edgeStallTimeout = time.Second
	// A relay that is fed by its own replica watches the others for watchDuration
	// after entries have taken longer than slowTransit, or none has come for relayStallTimeout.
	watchDuration     = 3 * time.Second
	slowTransit       = 300 * time.Millisecond
	relayStallTimeout = 450 * time.Millisecond
)

// isStalled reports whether a live channel has had no entry for timeout.
func (s *stream) isStalled(timeout time.Duration, now time.Time) bool {
	last := s.manifest.Last()
	return last != nil && !last.EndOfShow && now.Sub(s.releasedAt) > timeout
}

// isBlocked reports that entries have stopped while the link from an edge's relay has a
// queue. That link is then the likely cause, not a failover of the origin, which no route avoids.
func (s *stream) isBlocked(now time.Time) bool {
	return s.hub.Tier == TierEdge && s.primary.depth == 0 && s.isStalled(relayStallTimeout, now) && s.primary.peer.state.Load().hasQueue()
}

// watchReplicas keeps a subscription at every replica, unless this node's own
// replica feeds the stream well.
func (s *stream) watchReplicas(now time.Time) {
	isLocal := s.primary.name == s.hub.Self.Name
	hasNothing := s.manifest.Last() == nil && now.Sub(s.switchedAt) > 2*TickInterval
	if !isLocal || hasNothing || s.isStalled(relayStallTimeout, now) || s.transit > slowTransit || s.starved != 0 || now.Sub(s.missedAt) < refreshInterval {
		for _, c := range s.candidates {
			// A congested link has no room even for notices that lead nowhere.
			if !isLocal || hasNothing || s.isWorthTrying(c, now) {
				s.ensureSource(c).expiresAt = now.Add(watchDuration)
			}
		}
	}
	isEligible := func(src *source) bool {
		return !isLocal && src != s.primary && s.isUsable(src.candidate, src.peer, now) && s.hub.detours.hasRoom(src.region, now)
	}
	if s.secondary != nil && !isEligible(s.secondary) {
		s.secondary = nil
	}
	for _, src := range s.sources {
		if isEligible(src) && (s.secondary == nil || src.lag+switchMargin < s.secondary.lag) {
			s.secondary = src
		}
	}
}

// probeAlternative opens a probe of a preferred node that is usable again, or
// of another region if the link from the relay is bad. Video that the relay
// itself lacks is no reason: every site would then pull its own copy of the
// channel over the links that the relay finds too narrow.
func (s *stream) probeAlternative(now time.Time) {
	isUrgent := len(s.sources) == 1 && s.isBlocked(now)
	if now.Before(s.nextProbeAt) && !isUrgent || s.hub.isOverloaded() && now.Sub(s.releasedAt) < outageThreshold {
		return
	}
	isFromRelay := s.primary.depth == 0
	isStalled := isFromRelay && (s.isStalled(edgeStallTimeout, now) || s.isBlocked(now) || s.hasBackloggedRelay() && s.hub.backlogProbeLimiter.TokensAt(now) >= 1)
	isBad := isFromRelay && (s.primary.isImpaired() || s.linkDelay > slowLinkDelay)
	if !isStalled && (!isBad && s.primary.name == s.candidates[0].name || now.Sub(s.switchedAt) < s.dwell || s.manifest.Last() == nil) {
		return
	}
	var choices []candidate
	for _, c := range s.candidates {
		isPreferred := c.bias+switchMargin < s.primary.bias
		if c.name == s.primary.name || !isPreferred && (!isStalled && !isBad || c.region == s.primary.region) {
			continue
		}
		if p := s.hub.getPeer(c.name); s.isUsable(c, p, now) && p.state.Load().isStable(now) && s.isWorthTrying(c, now) {
			if choices = append(choices, c); isPreferred {
				break
			}
		}
	}
	if len(choices) > 0 && (isStalled || s.hub.routeLimiter.AllowN(now, 1)) {
		s.ensureSource(choices[s.probeCount%len(choices)]).expiresAt = now.Add(probeDuration)
		if s.hasBackloggedRelay() {
			s.hub.backlogProbeLimiter.AllowN(now, 1)
		}
		s.nextProbeAt = now.Add(probeInterval)
		s.probeCount++
	}
}
