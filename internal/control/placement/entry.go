package placement

import (
	"math"

	"github.com/sobel-market/livedge/internal/control/placement/solver"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
)

// A link that congests sheds video without warning, which its viewers see as gaps,
// and moves are too slow to undo a burst of new feeds. So a site keeps a reserve,
// and its entry rule admits only the renditions that fit beside that reserve.

const (
	// growthHorizon is the number of rounds of growth that the reserve covers.
	growthHorizon = 20
	// The allowance for bursts is burstFeedCount uncapped feeds, for keyframes and
	// the backfill of joins. It is at least burstShare of the limit, for packet
	// headers and for the backlog after a short stall upstream.
	burstFeedCount = 1.5
	burstShare     = 0.1
	// entryHorizon is the least number of rounds in which new feeds may use up a
	// site's spare capacity. It is several times the delay of the control loop.
	entryHorizon = 12
)

// bitrateDimensions are the resources whose use follows a feed's bitrate.
var bitrateDimensions = [...]int{dimensionMemory, dimensionBackhaul}

// describeNewFeed returns a feed with one viewer and the mean bitrates of the
// region's channels, or the default ladder if none is known.
func (p *Planner) describeNewFeed() Feed {
	mean, count := Channel{Ladder: make([]float64, media.MaxRenditions)}, 0.0
	for _, channel := range p.sortedChannels {
		if len(channel.Ladder) == 0 {
			continue
		}
		count++
		mean.AudioBitrate += (channel.AudioBitrate - mean.AudioBitrate) / count
		for rendition, bitrate := range mean.Ladder {
			mean.Ladder[rendition] += (channel.Ladder[min(rendition, len(channel.Ladder)-1)] - bitrate) / count
		}
	}
	if count == 0 {
		mean.Ladder = buildLadder(nil)
	}
	return newSingleViewerFeed(&mean)
}

func newSingleViewerFeed(channel *Channel) Feed {
	return Feed{Channel: channel, Viewers: [media.MaxRenditions]float64{1}}
}

// updateGrowth applies the round's number of feeds, and returns by how many it
// grows in a round, beyond what chance explains.
func (s *siteState) updateGrowth() float64 {
	// All feeds are new to a planner in its first round.
	if s.feedCount.hasSample {
		s.startRate.update(float64(s.sample.startedFeeds), smoothingWeight)
	}
	count := float64(len(s.feeds))
	s.feedCount.update(count, smoothingWeight)
	return max(count-s.feedCount.value-math.Sqrt(count)/3, 0) / smoothingLag
}

// setReserve reserves the lowest rendition of the feeds that growth or chance may
// add to site, and an allowance for bursts.
func (s *Snapshot) setReserve(site *Site, growth float64) {
	addedCount := growth*growthHorizon + math.Sqrt(float64(len(site.Feeds)))
	lowest, top := s.predictNewUse(site, &s.NewFeed, plan.LowestRendition), s.predictNewUse(site, &s.NewFeed, 0)
	for _, dimension := range bitrateDimensions {
		if resource := &site.Resources[dimension]; resource.Limit > 0 {
			resource.Reserve = addedCount*lowest[dimension] + max(burstFeedCount*top[dimension], burstShare*resource.Limit)
		}
	}
}

// updateEntryRules sets the entry rule of each site with a bitrate limit.
func (p *Planner) updateEntryRules() {
	isEnabled := !p.testing.IsDisabled(SafeguardEntryCap) && !p.snapshot.ForbidsCaps
	for index, site := range p.plannedSites {
		if site.entryRule, site.isScarce = nil, false; !site.hasBitrateLimit() {
			continue
		}
		rule := site.chooseEntryRule(p.snapshot, p.decision.Problem.Groups[index].Select(p.decision.currentUse))
		if site.isScarce = rule.RenditionCap > 0; isEnabled {
			site.entryRule = &rule
		}
	}
}

// chooseEntryRule returns the best rendition cap under which new feeds take at
// least entryHorizon to use up what plannedUse and the reserve leave.
func (s *siteState) chooseEntryRule(snapshot *Snapshot, plannedUse solver.Vector) plan.EntryRule {
	rule := plan.EntryRule{RenditionCap: plan.LowestRendition}
	lowest := snapshot.predictNewUse(&s.Site, &snapshot.NewFeed, plan.LowestRendition)
	for renditionCap := range uint8(plan.LowestRendition) {
		use := snapshot.predictNewUse(&s.Site, &snapshot.NewFeed, renditionCap)
		if renditionCap > 0 && use == lowest {
			break
		}
		feedCount := math.Inf(1)
		for _, dimension := range bitrateDimensions {
			if resource := s.Resources[dimension]; resource.Limit > 0 {
				// The reserve covers a new feed's lowest rendition. Charging at least that
				// much keeps the count finite for a ladder of one rendition.
				charge := max(use[dimension]-lowest[dimension], lowest[dimension])
				feedCount = min(feedCount, (resource.getUsable()-resource.Reserve-plannedUse[dimension])/charge)
			}
		}
		if feedCount >= 1 {
			rule = plan.EntryRule{RenditionCap: renditionCap, FeedsPerSecond: feedCount / entryHorizon / float64(s.sample.reportCount)}
		}
		if feedCount >= max(s.startRate.value*entryHorizon, 1) {
			break
		}
	}
	return rule
}
