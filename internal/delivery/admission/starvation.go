package admission

import (
	"time"

	"github.com/sobel-market/livedge/internal/system/starvation"
)

// shouldLeaveMachine reports whether present viewers move for starvation. Many starved machines still serve them in time.
func (c *Controller) shouldLeaveMachine(now time.Duration) bool {
	return c.starvation == starvation.Starved && now-c.delayTime < recoveryTime
}

// selectUnstarved returns a node of the site that gets its CPU time and whose offer is not used up, or nil.
// Where all machines lose time there is none, and viewers stay.
func (t neighborTable) selectUnstarved(countSent func(*neighbor) int) *neighbor {
	return t.selectBest(func(n *neighbor) float64 {
		if n.Distance != SameSite || n.offer.Starvation != starvation.None || n.countRemaining() <= 0 {
			return 0
		}
		return (1 + max(1-n.offer.Load, 0)) / float64(1+countSent(n))
	})
}

func (n *neighbor) countSent() int { return n.sent.sum() }

func (n *neighbor) countRecommended() int { return n.recommended.sum() }
