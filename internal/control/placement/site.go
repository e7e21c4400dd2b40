package placement

import (
	"time"

	"github.com/sobel-market/livedge/internal/control/placement/solver"
	"github.com/sobel-market/livedge/internal/control/plan"
)

const (
	// linkHoldTime is how long a link counts as congested after it was.
	linkHoldTime = 60 * time.Second
	// A congested link that carries saturatedShare of the declared backhaul is
	// full, not faulty. The site then plans for saturationStep more traffic each round.
	saturatedShare = 0.7
	saturationStep = 1.01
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
	// extraTransit is the transit time beyond half a round trip, over all feeds.
	extraTransit average
	// feedCount follows len(feeds), and startRate the feeds that start in a round.
	feedCount, startRate average
	// servedCPU follows the modelled CPU of the forms that viewers got, and viewerCPU that of serving them whole parts.
	servedCPU, viewerCPU average
	// cpuPrice follows the solver's price of the site's CPU. entryForms is nil if new feeds start streamed.
	cpuPrice   average
	entryForms plan.EntryForms
	residuals  residualCounts
	// viewerCount follows Viewers.Used.
	viewerCount average
	// burstLoad is the CPU time that the site would need to stream the feeds of a burst of joins, over what
	// it may plan. It is 0 while the site has an audience that does not grow.
	burstLoad float64
	// entryRule is nil if new feeds start without a cap.
	entryRule *plan.EntryRule
	// isScarce is true if new feeds cannot all start without a cap.
	isScarce bool
	// fault is the last congestion of the backhaul, or nil once that is known to have ended.
	fault *backhaulFault
}

// backhaulFault is the last round in which a backhaul was congested.
type backhaulFault struct {
	// watchedTime is how long the site has had viewers since then.
	watchedTime time.Duration
	// bitrate is the smoothed traffic of that round, in bit/s.
	bitrate float64
}

// siteSample merges the round's reports about one site.
type siteSample struct {
	nodeCount, reportCount, drainingCount int
	degraded, congested                   bool
	roundTrip, writeInterval              ratio
	limits, used                          [siteDimensionCount]float64
	// startedFeeds counts the feeds that were not live in the previous round.
	startedFeeds    int
	viewers, egress Resource
}

func (s *siteState) isReporting() bool { return s.sample.reportCount > 0 }

func (s *siteState) isFullyReporting() bool { return s.sample.reportCount == s.sample.nodeCount }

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
	s.Viewers, s.Egress = s.sample.viewers, s.sample.egress
	s.Resources[dimensionCPU].isEdgeCPU = true
	for dimension := range s.Resources {
		s.used[dimension].update(s.sample.used[dimension], weight)
		s.Resources[dimension].Limit, s.Resources[dimension].Used = s.sample.limits[dimension], s.used[dimension].value
	}
}

// updateFault keeps a congestion in s.fault until the backhaul carries as much again, or has served
// viewers for linkHoldTime. Congestion also ends when viewers leave, which does not repair the link.
func (s *siteState) updateFault() {
	if s.sample.congested {
		s.fault = &backhaulFault{bitrate: s.used[dimensionBackhaul].value}
	} else if s.fault != nil && s.sample.viewers.Used > 0 {
		if s.fault.watchedTime += RoundInterval; s.sample.used[dimensionBackhaul] >= s.fault.bitrate || s.fault.watchedTime >= linkHoldTime {
			s.fault = nil
		}
	}
}

// updateTransit fits Transit to the feeds that were measured at both ends of the link.
func (s *siteState) updateTransit(weight float64) {
	var extra ratio
	for _, feed := range s.feeds {
		if feed.sample.ReadyAge.Count > 0 && feed.channel.sample.RelayAge.Count > 0 && feed.sample.Upstream != "" && !feed.sample.Moving {
			extra.add(feed.readyAge.estimateP99()-feed.channel.relayAge.estimateP99()-s.RoundTrip/2, 1)
		}
	}
	if extra.denominator > 0 {
		s.extraTransit.update(max(extra.get(), 0), min(2*weight, 1))
	}
	s.Transit = s.RoundTrip/2 + s.extraTransit.value
}

// calibrate reconciles the model with the site's measured use, and returns the
// regional CPU that the site's feeds need.
func (s *siteState) calibrate(snapshot *Snapshot, weight float64) float64 {
	uncalibrated := Site{BackhaulFactor: 1, CPUFactor: 1, WriteInterval: s.sample.writeInterval.get()}
	var modelled solver.Vector
	var viewerCPU float64
	for _, feed := range s.feeds {
		// A show that is only reserved causes no traffic yet.
		if feed.reservedViewers == 0 || feed.audience.value > 0 {
			served := feed.computeDemand(feed.Current.RenditionCap)
			for dimension, use := range snapshot.predictUse(&uncalibrated, &feed.Feed, served, feed.getServedForm()) {
				modelled[dimension] += use
			}
			viewerCPU += predictViewerCPU(feed.countViewers(), feed.HLSShare, feed.computeEgress(feed.Current))
		}
	}
	s.Resources[dimensionMemory].Base = max(s.Resources[dimensionMemory].Used-modelled[dimensionMemory], 0)
	s.calibrateCPU(modelled[dimensionCPU], viewerCPU, weight)
	s.updateBackhaulFactor(modelled[dimensionBackhaul], weight)
	return modelled[dimensionRegionalCPU]
}

// updateBackhaulFactor follows the measured traffic over the modelled traffic.
// A congested link carries less than is asked of it, so there the factor can only
// rise, until the feeds that the plan allows fit.
func (s *siteState) updateBackhaulFactor(modelled, weight float64) {
	const minFactor, maxFactor = 0.8, 2
	used, limit := s.sample.used[dimensionBackhaul], s.sample.limits[dimensionBackhaul]
	switch {
	case modelled == 0 || used == 0:
	case !s.sample.congested:
		s.BackhaulFactor += weight / 2 * (used/modelled - s.BackhaulFactor)
	case limit > 0 && used > saturatedShare*limit && modelled*s.BackhaulFactor < limit:
		s.BackhaulFactor *= saturationStep
	}
	s.BackhaulFactor = min(max(s.BackhaulFactor, minFactor), maxFactor)
}
