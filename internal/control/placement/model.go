package placement

import (
	"math"

	"github.com/sobel-market/livedge/internal/control/placement/solver"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
)

// The delay model, in milliseconds.
const (
	partDuration = 200
	// Our players play playerMargin after the latest arrival that they have seen,
	// and never sooner than the minimum delay for the channel's budget.
	playerMargin = 100
	// defaultBurstDelay is the transit time that packaging on the regional node adds,
	// because a part is sent whole.
	defaultBurstDelay = 2
	// hlsHoldBack is PART-HOLD-BACK, which a stock LL-HLS player keeps.
	hlsHoldBack = 650
)

// The resource model. journal/placement-cuts.md has the measurements.
const (
	// streamedTrackCPU and wholePartTrackCPU are the cores that receiving or
	// sending one track takes, as frames or as packaged parts.
	streamedTrackCPU  = 2e-4
	wholePartTrackCPU = 1.5e-4
	// bitCPU is the further cost of one bit/s.
	bitCPU = 4e-10
	// trackOverheadBitrate covers a track's headers, entries and save notices.
	trackOverheadBitrate = 4000
	// playlistBitrate is the traffic of one playlist rendered on the regional node.
	playlistBitrate = 20000
	// heldSeconds of media are in memory: a window of 7 s, and as much garbage.
	heldSeconds = 14
)

// defaultStageCosts apply until a stage has been measured.
var defaultStageCosts = [plan.StageCount]float64{0, 4e-7, 8e-5, 1.7e-4}

// The objective, in milliseconds for each viewer.
const (
	// latePenalty makes any video within the budget better than late video.
	latePenalty = 4000
	// audioOnlyPenalty makes late video better than none.
	audioOnlyPenalty = 10000
	// qualityPenalty is charged for each halving of the bitrate by a cap, so two
	// viewers on a middle rendition beat one on the top and one on the lowest.
	qualityPenalty = 140
	// capChangeShare of a change in the cap's penalty is added to the move cost, so
	// that two feeds trade their caps only if one has 1.5 times the other's audience.
	capChangeShare = 0.2
	// hlsWithdrawalPenalty is added to the move cost for each LL-HLS viewer that loses
	// its rendition. A stock player ignores the announcement, so it shows a slate.
	hlsWithdrawalPenalty = 2000
	// wrongCutPenalty makes a feed leave a cut that a fixed strategy does not give it.
	wrongCutPenalty = 1000
	// minViewerWeight keeps a feed without viewers from being free to shed.
	minViewerWeight = 0.1
	// congestedWastePenalty is charged for each bit/s that nobody watches on a
	// congested link. It equals one viewer's video at 500 kbit/s.
	congestedWastePenalty = audioOnlyPenalty / 500e3
)

// floorPrices make a feed take the leaner option when gains are negligible.
var floorPrices = solver.Vector{dimensionCPU: 2000, dimensionBackhaul: 2e-6, dimensionRegionalCPU: 1000}

// demand is what a feed's viewers receive under one rendition cap.
type demand struct {
	// watched are the renditions with viewers, and allowed all within the cap.
	// Counts are fractional because audiences are smoothed.
	watchedCount, watchedBitrate float64
	allowedCount, allowedBitrate float64
	// capPenalty is the mean cost, for one viewer, of what the cap removes.
	capPenalty float64
}

func (f *Feed) computeDemand(renditionCap uint8) (result demand) {
	ladder := f.Channel.Ladder
	if renditionCap == plan.AudioOnly {
		return demand{capPenalty: audioOnlyPenalty}
	}
	if len(ladder) == 0 {
		return result
	}
	best := min(int(renditionCap), len(ladder)-1)
	var viewers [media.MaxRenditions]float64
	for rendition, count := range &f.Viewers {
		chosen := min(rendition, len(ladder)-1)
		viewers[max(chosen, best)] += count
		if chosen < best && count > 0 {
			result.capPenalty += qualityPenalty * max(math.Log2(ladder[chosen]/ladder[best]), 0) * count / max(f.countViewers(), minViewerWeight)
		}
	}
	for rendition := best; rendition < len(ladder); rendition++ {
		watchedShare := min(viewers[rendition], 1)
		result.watchedCount += watchedShare
		result.watchedBitrate += watchedShare * ladder[rendition]
		result.allowedCount++
		result.allowedBitrate += ladder[rendition]
	}
	return result
}

// getReceived returns the number and the bitrate of the renditions that cross the backhaul.
func (d demand) getReceived(cut plan.Cut) (count, bitrate float64) {
	if cut.IsRegional(plan.StageFilter) {
		return d.watchedCount, d.watchedBitrate
	}
	return d.allowedCount, d.allowedBitrate
}

// countStageTracks returns the number of tracks that each stage processes.
func (f *Feed) countStageTracks(served demand, cut plan.Cut) (tracks [plan.StageCount]float64) {
	tracks[plan.StageFilter], tracks[plan.StageAudio] = served.allowedCount, 1
	receivedCount, _ := served.getReceived(cut)
	tracks[plan.StagePackage] = receivedCount + 1
	tracks[plan.StageManifest] = min(f.HLSShare*f.countViewers(), 1) * (served.watchedCount + 1)
	return tracks
}

// predictUse returns the resources that feed needs for served under cut.
func (s *Snapshot) predictUse(site *Site, feed *Feed, served demand, cut plan.Cut) (use solver.Vector) {
	videoCount, videoBitrate := served.getReceived(cut)
	bitrate := videoBitrate + feed.Channel.AudioBitrate
	linkCPU := (videoCount+1)*wholePartTrackCPU + bitrate*bitCPU
	if !cut.IsRegional(plan.StagePackage) {
		linkCPU += videoCount * (streamedTrackCPU - wholePartTrackCPU)
	}
	use[dimensionCPU], use[dimensionRegionalCPU] = linkCPU, linkCPU
	tracks := feed.countStageTracks(served, cut)
	for stage, count := range tracks {
		if cut.IsRegional(plan.Stage(stage)) {
			use[dimensionRegionalCPU] += count * s.StageCosts[stage] / float64(max(feed.Channel.SiteCount, 1))
		} else {
			use[dimensionCPU] += count * s.StageCosts[stage]
		}
	}
	use[dimensionMemory] = bitrate / 8 * heldSeconds
	bitrate += (videoCount + 1) * trackOverheadBitrate
	if cut.IsRegional(plan.StageManifest) {
		bitrate += tracks[plan.StageManifest] * playlistBitrate
	}
	use[dimensionBackhaul] = bitrate * site.BackhaulFactor
	return use
}

// setTransit sets Transit to half a round trip and extraTransit, plus burstDelay
// for the cuts that send parts whole.
func (s *Site) setTransit(extraTransit, burstDelay float64) {
	for cut := range plan.Cut(plan.CutCount) {
		if s.Transit[cut] = s.RoundTrip/2 + extraTransit; cut.IsRegional(plan.StagePackage) {
			s.Transit[cut] = max(s.Transit[cut]+burstDelay, 0)
		}
	}
}

// predictNewUse returns the resources that feed needs under renditionCap and the default cut.
func (s *Snapshot) predictNewUse(site *Site, feed *Feed, renditionCap uint8) solver.Vector {
	return s.predictUse(site, feed, feed.computeDemand(renditionCap), plan.DefaultCut)
}

// predictLowestBackhaul returns the backhaul of site with every feed at its lowest rendition.
func (s *Snapshot) predictLowestBackhaul(site *Site) (total float64) {
	for index := range site.Feeds {
		total += s.predictNewUse(site, &site.Feeds[index], plan.LowestRendition)[dimensionBackhaul]
	}
	return total
}

// playout has the p99 delay from capture to playout in our players, and in stock
// LL-HLS players, as which every LL-HLS viewer is budgeted.
type playout struct{ push, hls, hlsShare float64 }

// findMinDelay returns the delay below which the model rewards no further gain.
func (c *Channel) findMinDelay() float64 { return min(720, c.Budget/2) }

// computePlayout returns the delays if the site can serve a part at readyAge.
func (f *Feed) computePlayout(readyAge float64) playout {
	arrival := readyAge + f.LastMileRoundTrip/2
	return playout{
		push: max(arrival+partDuration+playerMargin, arrival+f.PlayerBuffer, f.Channel.findMinDelay()),
		hls:  arrival + partDuration + hlsHoldBack, hlsShare: f.HLSShare,
	}
}

func (f *Feed) predictPlayout(site *Site, cut plan.Cut) playout {
	return f.computePlayout(f.Upstream + site.Transit[cut])
}

// computeLateShare returns the fraction of viewers whose delay exceeds budget.
func (p playout) computeLateShare(budget float64) (share float64) {
	if p.push > budget {
		share += 1 - p.hlsShare
	}
	if p.hls > budget {
		share += p.hlsShare
	}
	return share
}

// getWeight returns the feed's audience, doubled for each step of priority.
func (f *Feed) getWeight() float64 {
	const maxPriority = 16
	factor := float64(int64(1)<<(maxPriority+min(max(f.Channel.Priority, -maxPriority), maxPriority))) / (1 << maxPriority)
	return factor * max(f.countViewers(), minViewerWeight)
}

// evaluateOption returns the cost and the resources of assignment, whose
// rendition cap results in served instead of current.
func (s *Snapshot) evaluateOption(site *Site, feed *Feed, current, served demand, assignment plan.Assignment) solver.Option {
	option := solver.Option{Use: s.predictUse(site, feed, served, assignment.Cut)}
	weight := feed.getWeight()
	budget := feed.Channel.Budget
	if assignment.Cut != feed.Current.Cut {
		budget -= s.EntryBand
	}
	delays := feed.predictPlayout(site, assignment.Cut)
	viewerCost := delays.push + delays.hlsShare*(delays.hls-delays.push) - feed.Channel.findMinDelay() + served.capPenalty
	if assignment.RenditionCap < plan.AudioOnly {
		viewerCost += latePenalty * delays.computeLateShare(budget)
	}
	if assignment.Cut.IsRegional(plan.StageFilter) && served.allowedCount > 1 {
		// A switch to a rendition that nobody watches is late by one round trip.
		unwatchedShare := min((served.allowedCount-served.watchedCount)/(served.allowedCount-1), 1)
		viewerCost += latePenalty * site.SwitchRate * site.RoundTrip / 1000 * unwatchedShare
	}
	option.Cost = weight*viewerCost + option.Use.Dot(&floorPrices)
	if _, bitrate := served.getReceived(assignment.Cut); site.Congested {
		option.Cost += congestedWastePenalty * (bitrate - served.watchedBitrate)
	}
	if assignment.Cut != feed.Current.Cut {
		option.Cost += s.MoveCost * (weight + 1)
	}
	if !feed.allowsCut(assignment.Cut) {
		option.Cost += wrongCutPenalty * (weight + 1)
	}
	if assignment.RenditionCap != feed.Current.RenditionCap && s.MoveCost > 0 {
		option.Cost += s.MoveCost*(weight+1) + capChangeShare*weight*math.Abs(served.capPenalty-current.capPenalty)
		if served.capPenalty > current.capPenalty {
			option.Cost += hlsWithdrawalPenalty * weight * feed.HLSShare
		}
	}
	return option
}
