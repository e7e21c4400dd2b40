package distribution

import "time"

// The nodes of a site must agree on a channel's owner, so a probe passes over one only for a reason that all of them see.
// A slow path between two of them is no such reason. It is no bottleneck of the backhaul either, so leaving it needs no probe.

// maxSiteRTT is the round trip at which a peer of the node's own site has failed. Its link
// withholds audio from 1.5 s on, and still carries the heartbeats that keep it from being silent.
const maxSiteRTT = time.Second

func (p *peer) isInSite() bool {
	node, _ := p.hub.Directory.Members().FindNode(p.name)
	return node.Site == p.hub.Self.Site
}

func (c *candidate) hasSlowSitePath() bool {
	return c.depth > 0 && c.peer.verdict.Load().RTT > queueThreshold
}

// isBlockedInSite reports whether the primary is behind a slow site path that delivers no entry in time to be played.
func (r *route) isBlockedInSite() bool {
	s := r.stream
	return r.primary.hasSlowSitePath() &&
		(r.primary.peer.verdict.Load().RTT > maxSiteRTT || s.now.Sub(s.window.releasedAt) > holeTimeout || r.transit > outageThreshold)
}

// findSitePathBypass returns the first candidate that is heard and has no slow site path, or nil.
func (r *route) findSitePathBypass() *candidate {
	for position := range r.candidates {
		if c := &r.candidates[position]; r.isAllowed(c) && !c.hasSlowSitePath() && c.peer.verdict.Load().health >= healthBacklogged {
			return c
		}
	}
	return nil
}
