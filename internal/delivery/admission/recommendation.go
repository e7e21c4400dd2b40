package admission

import "time"

// A viewer that asks where to join is sent past a machine from balanceUtilization. A channel's owner
// keeps such viewers up to ownerUtilization, because any other node has to hold the channel for them.
const (
	balanceUtilization = 0.55
	ownerUtilization   = 0.7
)

// Recommend returns the node of the site at which a viewer should join: preferred, or one whose machine
// is less busy. "" is this node, in both. isOwner tells whether preferred owns the viewer's channel.
//
// Following it costs no redirect, so it starts far below maxMachineUtilization. It uses up no
// offer, because many who ask never join.
func (c *Controller) Recommend(now time.Duration, preferred string, isOwner bool) string {
	c.recommendationTime = now
	if preferred == "" && c.starvation.IsAvoided() {
		if selected := c.neighbors.selectUnstarved((*neighbor).countRecommended); selected != nil {
			selected.recommended.add()
			return selected.Name
		}
	}
	busy, threshold := c.load.machine, balanceUtilization
	if isOwner {
		threshold = ownerUtilization
	}
	if sibling := c.neighbors.find(preferred); sibling != nil {
		busy = sibling.offer.Machine
	} else if preferred != "" {
		return preferred
	}
	if busy.Utilization < threshold || c.viewerCount < minViewerLimit && preferred == "" {
		return preferred
	}
	measureRelief := func(other Machine) float64 {
		if other.ID == "" || other.ID == busy.ID {
			return 0
		}
		return handoverRatio*busy.Utilization - other.Utilization
	}
	if c.condition == Healthy && !c.IsFull() && !c.starvation.IsAvoided() && measureRelief(c.load.machine) > 0 {
		return ""
	}
	selected := c.neighbors.selectBest(func(n *neighbor) float64 {
		if n.Distance != SameSite || n.countRemaining() <= 0 {
			return 0
		}
		return measureRelief(n.offer.Machine) / float64(1+n.recommended.sum())
	})
	if selected == nil {
		return preferred
	}
	selected.recommended.add()
	return selected.Name
}

// isRecommending reports whether Recommend needs the offers of the site.
func (c *Controller) isRecommending(now time.Duration) bool {
	return now-c.recommendationTime < recoveryTime && c.viewerCount >= minViewerLimit
}
