package client

import (
	"math"

	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// A publisher that a newer one has replaced connects again, and sends what it captured before that as backlog. It then stops.

// handleReplacement takes a refusal with publish.CodeReplaced.
func (p *Publisher) handleReplacement(link *nodeLink, refusal publish.Refusal) {
	if link.sender.isReplaced || link.sender.isInOrder {
		// The origin is of a release that takes no backlog from a replaced host.
		p.cancel(refusal)
		return
	}
	p.replacement, link.route.IsOrigin = refusal, false
	p.releaseAllFrames()
	p.selectOrigin()
}

// markReplaced makes every frame backlog.
func (s *sender) markReplaced(frames *backlog) {
	s.isReplaced = true
	s.skipFrames(frames, math.MaxInt64)
}
