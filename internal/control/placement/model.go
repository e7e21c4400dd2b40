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
	// frameDuration is that of 30 frames a second.
	frameDuration = 1000.0 / 30
	// Our players play playerMargin after the latest arrival that they have seen, or immediateMargin with cluster.ReleaseImmediate.
	playerMargin, immediateMargin = 100, 50
	// The audio that just misses a group of frames waits for the next one, and is older than its video by groupAudioWait.
	groupAudioWait = 20
	// hlsHoldBack is PART-HOLD-BACK, which a stock LL-HLS player keeps.
	hlsHoldBack = 650
)

// The resource model. journal/placement-cuts.md has the measurements.
const (
	// trackCPU is the cores that an edge node takes for the parts of one track.
	trackCPU = 1.5e-4
	// chunkCPU is the further cost of one chunk a second on a link, and chunkWriteCPU that of one further write a second to one viewer.
	chunkCPU      = 14e-6
	chunkWriteCPU = 14e-6
	// chunkOverheadBitrate covers the headers of a track's frames in chunks.
	chunkOverheadBitrate = 18000
	// bitCPU is the further cost of one bit/s.
	bitCPU = 4e-10
	// Sending a track to another node takes sentPartCPU for its parts, sentChunkCPU for one chunk a second, and sentBitCPU for one bit/s.
	sentPartCPU, sentChunkCPU, sentBitCPU = 5e-5, 5e-6, 2.2e-10
	// trackOverheadBitrate covers a track's headers, entries and save notices.
	trackOverheadBitrate = 4000
	// playlistBitrate is the traffic of one playlist rendered on the regional node.
	playlistBitrate = 20000
	// heldSeconds of media are in memory: the window and its garbage.
	heldSeconds = 9
)

// defaultStageCosts apply until a stage has been measured.
var defaultStageCosts = [plan.StageCount]float64{0, 4e-7, 8e-5, 1.7e-4}

// The objective, in milliseconds for each viewer.
const (
	// latePenalty makes any video within the budget better than late video.
	latePenalty = 4000
	// With riseProbability, a feed's delay rises before a move could follow, by an exponential amount
	// with the mean meanRise. So spare CPU time goes first to the feeds that are closest to their budgets.
	riseProbability, meanRise = 0.2, 150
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
	// wrongFormPenalty makes a feed leave a form that it may not keep, even if it is late then.
	wrongFormPenalty = 2 * latePenalty
	// minViewerWeight keeps a feed without viewers from being free to shed.
	minViewerWeight = 0.1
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

// predictUse returns the resources that feed needs for served in form. Of its viewers' CPU, that includes only what chunks add.
func (s *Snapshot) predictUse(site *Site, feed *Feed, served demand, form Form) (use solver.Vector) {
	cut, pushViewers := form.Cut, (1-feed.HLSShare)*feed.countViewers()
	videoCount, videoBitrate := served.getReceived(cut)
	bitrate := videoBitrate + feed.Channel.AudioBitrate
	// Only a feed with push viewers is streamed.
	streamedShare := min(pushViewers, form.getChunkRate(), 1)
	streamedCount := streamedShare * (served.watchedCount + 1)
	linkCPU := (videoCount+1)*trackCPU + bitrate*bitCPU + streamedCount*form.getChunkRate()*chunkCPU
	sentCPU := (videoCount+1)*sentPartCPU + bitrate*sentBitCPU + streamedCount*form.getChunkRate()*sentChunkCPU
	// Each further node of the site gets a copy from another one.
	copyCount := max(feed.NodeCount, 1)
	use[dimensionCPU] = copyCount*linkCPU + (copyCount-1)*sentCPU + pushViewers*form.getWriteRate(site.WriteInterval)*chunkWriteCPU
	use[dimensionRegionalCPU] = sentCPU
	tracks := feed.countStageTracks(served, cut)
	for stage, count := range tracks {
		if !cut.IsRegional(plan.Stage(stage)) {
			use[dimensionCPU] += count * s.StageCosts[stage]
			continue
		}
		if use[dimensionRegionalCPU] += count * s.StageCosts[stage] / float64(max(feed.Channel.SiteCount, 1)); plan.Stage(stage) == plan.StagePackage {
			use[dimensionCPU] += streamedCount * s.StageCosts[stage] // The edge packages what it rebuilds from chunks.
		}
	}
	use[dimensionCPU] *= site.CPUFactor
	use[dimensionMemory] = copyCount * bitrate / 8 * heldSeconds
	bitrate += (videoCount+1)*trackOverheadBitrate + streamedCount*chunkOverheadBitrate
	if cut.IsRegional(plan.StageManifest) {
		bitrate += tracks[plan.StageManifest] * playlistBitrate
	}
	use[dimensionBackhaul] = bitrate * site.BackhaulFactor
	return use
}

// predictNewUse returns the resources that feed needs under renditionCap in the default form.
func (s *Snapshot) predictNewUse(site *Site, feed *Feed, renditionCap uint8) solver.Vector {
	return s.predictUse(site, feed, feed.computeDemand(renditionCap), formFrames)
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

// computePlayout returns the delays in form if the site can serve a part at readyAge.
func (f *Feed) computePlayout(readyAge float64, form Form) playout {
	arrival, margin := readyAge+f.LastMileRoundTrip/2, float64(playerMargin)
	if f.Channel.IsImmediate {
		margin = immediateMargin
	}
	return playout{
		push: arrival + form.getFillTime() + max(margin, f.PlayerBuffer-getForm(f.Current).getFillTime()),
		hls:  arrival + partDuration + hlsHoldBack, hlsShare: f.HLSShare,
	}
}

// modelPlayout returns the delays in form, before Site.Residuals.
func (f *Feed) modelPlayout(site *Site, form Form) playout {
	delays := f.computePlayout(f.Upstream+site.Transit, form)
	if delays.push -= f.Jitter; form.isStreamed() {
		delays.push -= f.Lead
	}
	if form.isStreamed() && form.ChunkMilliseconds > 0 {
		delays.push += groupAudioWait
	}
	return delays
}

// predictPlayout returns the delays of the median viewer in form.
func (f *Feed) predictPlayout(site *Site, form Form) playout {
	delays := f.modelPlayout(site, form)
	delays.push += site.Residuals.findMedian()
	return delays
}

// predictLateShare returns the expected fraction of the viewing time in form whose delay exceeds budget.
// A recent rise of the delay is taken to be as likely to end as to last, so a short fault gives no feed up.
func (f *Feed) predictLateShare(site *Site, form Form, budget float64) float64 {
	delays := f.modelPlayout(site, form)
	slack := budget - delays.push
	share := (1 - f.HLSShare) * (site.Residuals.getShareAbove(slack) + site.Residuals.getShareAbove(slack+f.Surge)) / 2
	if delays.hls > budget {
		share += f.HLSShare
	}
	return share
}

// rateLateness returns the cost for one viewer of exceeding budget in form, now or after a rise of the delay.
func (f *Feed) rateLateness(site *Site, form Form, budget float64) float64 {
	share := f.predictLateShare(site, form, budget)
	slack := max(budget-f.predictPlayout(site, form).push, 0)
	return latePenalty * (share + (1-share)*riseProbability*math.Exp(-slack/meanRise))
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
	form := getForm(assignment)
	option, isMove := solver.Option{Use: s.predictUse(site, feed, served, form)}, form != getForm(feed.Current)
	weight := feed.getWeight()
	budget := feed.Channel.Budget
	if form.ChunkMilliseconds > feed.Current.ChunkMilliseconds {
		budget -= s.EntryBand
	}
	// Only the delay that the best form would not have is a cost.
	viewerCost := (1-feed.HLSShare)*(form.getFillTime()-frameDuration) + served.capPenalty
	if assignment.RenditionCap < plan.AudioOnly {
		viewerCost += feed.rateLateness(site, form, budget)
	}
	option.Cost = weight*viewerCost + option.Use.Dot(&floorPrices)
	if isMove {
		option.Cost += s.MoveCost * (weight + 1)
	}
	if !feed.allowsForm(form) {
		option.Cost += wrongFormPenalty * (weight + 1)
	}
	if assignment.RenditionCap != feed.Current.RenditionCap && s.MoveCost > 0 {
		option.Cost += s.MoveCost*(weight+1) + capChangeShare*weight*math.Abs(served.capPenalty-current.capPenalty)
		if served.capPenalty > current.capPenalty {
			option.Cost += hlsWithdrawalPenalty * weight * feed.HLSShare
		}
	}
	return option
}
