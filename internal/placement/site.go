package placement

import (
	"time"

	"github.com/sobel-market/livedge/internal/plan"
)

const (
	// linkHoldTime is how long a link counts as congested after it was.
	linkHoldTime = 60 * time.Second
	// cutOffsetDecay is the weight with which an unused cut returns to its prior.
	cutOffsetDecay = 0.02
)

// siteState is what the planner knows about one edge site.
type siteState struct {
	Site
	// feeds parallels Site.Feeds.
	feeds  []*feedState
	sample siteSample

	roundTrip      average
	congestedUntil time.Time
	used           [siteDimensionCount]average
	backhaulFactor average
	// extraTransit is the transit time beyond half a round trip, over all feeds.
	extraTransit average
	// cutOffsets correct the prior of each cut by what was measured.
	cutOffsets [plan.CutCount]float64
	// steeringUntil is when joins stop being steered away from the site.
	steeringUntil time.Time
	// entryCap is the rendition cap of a new feed, last confirmed at entryCapAt.
	entryCap   uint8
	entryCapAt time.Time
}

// siteSample merges the round's reports about one site.
type siteSample struct {
	nodeCount, reportCount int
	degraded, congested    bool
	roundTrip              ratio
	limits, used           [siteDimensionCount]float64
}

func (s *siteState) isReporting() bool { return s.sample.reportCount > 0 }

func (s *siteState) isHealthy() bool {
	return s.isReporting() && !s.sample.degraded && !s.Congested
}

// updateLink applies the round's sample of the link and the resources.
func (s *siteState) updateLink(now time.Time, weight float64, damped bool) {
	if s.sample.roundTrip.denominator > 0 {
		s.roundTrip.update(s.sample.roundTrip.get(), weight)
	}
	if s.sample.congested && damped {
		s.congestedUntil = now.Add(linkHoldTime)
	}
	s.RoundTrip, s.Congested = s.roundTrip.value, s.sample.congested || now.Before(s.congestedUntil)
	for dimension := range s.Resources {
		s.used[dimension].update(s.sample.used[dimension], weight)
		s.Resources[dimension].Limit, s.Resources[dimension].Used = s.sample.limits[dimension], s.used[dimension].value
	}
}

// updateTransit fits Transit to the feeds that were measured at both ends of the
// link. What all cuts have in common also predicts the cuts that are not in use.
func (s *siteState) updateTransit(weight float64) {
	computeOffset := func(cut plan.Cut) float64 {
		return getBurstDelay(cut) + s.cutOffsets[cut]
	}
	var all ratio
	var byCut [plan.CutCount]ratio
	for _, feed := range s.feeds {
		if feed.sample.ReadyAge.Count == 0 || feed.channel.sample.RelayAge.Count == 0 || feed.sample.Upstream == "" || feed.sample.Moving {
			continue
		}
		cut := feed.sample.Active.Cut
		extra := feed.readyAge.estimateP99() - feed.channel.relayAge.estimateP99() - s.RoundTrip/2 - computeOffset(cut)
		all.add(extra, 1)
		byCut[cut].add(extra, 1)
	}
	if all.denominator > 0 {
		s.extraTransit.update(max(all.get(), 0), min(2*weight, 1))
	}
	for cut, measured := range byCut {
		// A cut that few feeds use says more about those feeds than about the cut.
		const halfConfidenceCount = 10
		confidence := measured.denominator / (measured.denominator + halfConfidenceCount)
		s.cutOffsets[cut] += weight*confidence*(measured.get()-all.get()) - cutOffsetDecay*s.cutOffsets[cut]
		s.Transit[cut] = max(s.RoundTrip/2+s.extraTransit.value+computeOffset(plan.Cut(cut)), 0)
	}
}

// updateSwitchRate leaves out the switches that a congested link forces.
func (s *siteState) updateSwitchRate(weight float64) {
	var switches ratio
	for _, feed := range s.feeds {
		feed.countSwitches(&switches)
	}
	if switches.denominator > 0 && !s.Congested {
		s.SwitchRate += weight * weight * (switches.get()/RoundInterval.Seconds() - s.SwitchRate)
	}
}

// calibrate reconciles the model with the site's measured use, and returns the
// regional CPU that the site's feeds need.
func (s *siteState) calibrate(snapshot *Snapshot, weight float64) float64 {
	measured := s.Site
	measured.BackhaulFactor, measured.Feeds = 1, nil
	for _, feed := range s.feeds {
		if feed.reservedViewers <= feed.audience.value || feed.audience.value > 0 {
			measured.Feeds = append(measured.Feeds, feed.Feed)
		}
	}
	modelled := snapshot.predictCurrentUse(&measured)
	for _, dimension := range []int{dimensionCPU, dimensionMemory} {
		s.Resources[dimension].Base = max(s.Resources[dimension].Used-modelled[dimension], 0)
	}
	// A congested link carries less than is asked of it, and says nothing about the model.
	if !s.sample.congested && modelled[dimensionBackhaul] > 0 && s.sample.used[dimensionBackhaul] > 0 {
		const minFactor, maxFactor = 0.8, 2
		s.backhaulFactor.update(min(max(s.sample.used[dimensionBackhaul]/modelled[dimensionBackhaul], minFactor), maxFactor), weight/2)
	}
	s.BackhaulFactor = s.backhaulFactor.value
	return modelled[dimensionRegionalCPU]
}
