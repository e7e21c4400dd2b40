package admission

import (
	"maps"
	"time"

	"github.com/sobel-market/livedge/internal/system/starvation"
)

const (
	// A node offers its own region what it can serve up to maxOfferedLoad, and other
	// regions up to maxGuestLoad at the highest renditions. The rest is the reserve
	// for its own viewers.
	maxOfferedLoad = 0.9
	maxGuestLoad   = 0.5
	// From pollLoad a node keeps the offers of its site current.
	pollLoad = 0.75
	// offerLifetime is how long an offer, or the failure to get one, holds.
	offerLifetime = 1500 * time.Millisecond
)

// Offer is the number of viewers that one neighbor may send to a node.
type Offer struct {
	// ViewerCount applies to a neighbor in the node's region, and GuestCount to any other.
	ViewerCount, GuestCount int
	// SiteJoinCount is for the joins of a full node of the same site. It reaches
	// the node's limit, since no join may leave a site that is not full.
	SiteJoinCount int
	// Load is the node's Controller.Load.
	Load float64
	// IsImpaired is true if the node is not Healthy.
	IsImpaired bool
	// IsOpen is true if the node is healthy and not full, whatever it offers.
	IsOpen     bool
	Machine    Machine
	Starvation starvation.Level
}

// Request asks a neighbor for an Offer.
type Request struct {
	// IsSending is true if the node has viewers to send now. Such nodes share the neighbor's capacity.
	IsSending bool
}

// PlanPoll returns the neighbors to ask for an offer in this Interval: the site's
// nodes while the node is busy, is starved or is asked where to join, and all while it may soon
// have viewers that the site cannot take. Any other node asks nobody, so it opens no link for this.
func (c *Controller) PlanPoll(now time.Duration) (request Request, names []string) {
	if c.viewerCount == 0 && now-c.joinTime >= recoveryTime && (!c.starvation.IsAvoided() || now-c.recommendationTime >= recoveryTime) {
		return request, nil
	}
	request.IsSending = c.condition != Healthy || c.load.isSaturated() || c.IsFull()
	isNearlyFull := float64(c.viewerCount) >= handoverLoad*float64(c.findViewerLimit())
	pollsAll := request.IsSending || isNearlyFull || c.load.isLagRising() || c.isMachineAbove(handoverLoad)
	for _, n := range c.neighbors {
		if request.IsSending = request.IsSending || n.sent.sum() > 0; pollsAll || n.Distance == SameSite && (c.Load() >= pollLoad || c.isRecommending(now) || c.starvation.IsAvoided()) {
			names = append(names, n.Name)
		}
	}
	return request, names
}

// senderSet has the time of each neighbor's last Request with IsSending.
type senderSet map[string]time.Duration

func (s senderSet) expire(now time.Duration) {
	maps.DeleteFunc(s, func(_ string, requestTime time.Duration) bool { return now-requestTime > offerLifetime })
}

// MakeOffer returns the share of the node's spare capacity that the neighbor called requester may use.
func (c *Controller) MakeOffer(now time.Duration, requester string, request Request) Offer {
	delete(c.senders, requester)
	senderCount := len(c.senders) + 1
	if request.IsSending {
		c.senders[requester] = now
	}
	offer := Offer{Load: c.Load(), IsImpaired: c.condition != Healthy, IsOpen: c.condition == Healthy && !c.IsFull(), Machine: c.load.machine, Starvation: c.starvation}
	if !offer.IsOpen {
		return offer
	}
	share := func(viewerLimit float64) int {
		return (max(0, int(viewerLimit)-c.viewerCount) + senderCount - 1) / senderCount
	}
	if offer.SiteJoinCount = share(float64(c.findViewerLimit())); now-c.faultTime < recoveryTime || c.starvation.IsAvoided() {
		return offer
	}
	estimated, limit := c.load.estimateCapacity(), float64(c.load.findViewerLimit(c.hasBacklog))
	offer.ViewerCount = share(min(maxOfferedLoad*min(estimated, float64(c.egress.viewerLimit())), limit))
	offer.GuestCount = share(maxGuestLoad * min(estimated, limit, float64(extrapolate(c.egress.viewerCount, c.egress.load))))
	return offer
}
