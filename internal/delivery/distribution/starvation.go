package distribution

import (
	"slices"

	"github.com/sobel-market/livedge/internal/system/starvation"
)

// A node's starvation.Level is its own report, so all nodes of a site pass over the same owners.

// isAvoided reports whether no further stream should come to c.
func (c *candidate) isAvoided() bool { return c.peer.verdict.Load().PeerStarvation.IsAvoided() }

// isAvoided reports whether this node is or may be starved itself. Its streams would be late by any route, so it changes none.
func (h *Hub) isAvoided() bool { return h.Network.Peer(h.Self.Name).PeerStarvation.IsAvoided() }

// isSubstitute reports whether c can feed the stream in place of a starved node.
func (r *route) isSubstitute(c *candidate) bool {
	verdict := c.peer.verdict.Load()
	if !r.isAllowed(c) || c.isAvoided() || verdict.health == healthFailed {
		return false
	} else if c.depth > 0 {
		return !verdict.isImpaired
	}
	return !verdict.isOverloaded && !verdict.shedsInbound()
}

// skipAvoided returns the position of the first substitute after an avoided candidate at position, or else position.
func (r *route) skipAvoided(position int) int {
	if !r.candidates[position].isAvoided() || r.stream.hub.isAvoided() {
		return position
	}
	return max(position, slices.IndexFunc(r.candidates, func(c candidate) bool { return r.isSubstitute(&c) }))
}

// findRelief returns the candidate that should replace a starved primary, or nil.
func (r *route) findRelief() *candidate {
	if r.primary.peer.verdict.Load().PeerStarvation != starvation.Starved || r.stream.hub.isAvoided() {
		return nil
	}
	position := slices.IndexFunc(r.candidates, func(c candidate) bool {
		// Where all machines lose time, a change gains nothing.
		return c.depth <= r.primary.depth && r.isSubstitute(&c) && c.peer.verdict.Load().PeerStarvation == starvation.None
	})
	if position < 0 {
		return nil
	}
	return &r.candidates[position]
}
