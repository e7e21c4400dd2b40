package edge

import (
	"sync"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/plan"
)

// playback has what the node knows of what a channel's viewers play, beyond what it sends them.
type playback struct {
	mutex sync.Mutex // guards players
	// players has the reports since the last census.
	players []plan.PlayerReport
	// hlsViewerCount is from the last census throughout which media arrived. Only takeCensus uses it.
	hlsViewerCount int
}

func (p *playback) addReport(report plan.PlayerReport) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.players) < plan.MaxPlayerReports {
		p.players = append(p.players, report)
	}
}

// playbackCensus is the state of a playback at one census.
type playbackCensus struct {
	players []plan.PlayerReport
	// isStalled is true if the node had no media from the host to send, so that every viewer holds.
	isStalled bool
	// hasEnded is true if no show is live, so that the viewers use no capacity that placement allocates.
	hasEnded bool
	// heldHLSViewers fetch no parts, by which LL-HLS viewers are otherwise counted.
	heldHLSViewers int
}

func (p *playback) takeCensus(current *view, census *channelCensus) (result playbackCensus) {
	p.mutex.Lock()
	result.players, p.players = p.players, nil
	p.mutex.Unlock()
	newest := current.newest()
	switch {
	case current.isClosed || current.hasShowEnded():
		p.hlsViewerCount, result.hasEnded = 0, true
	case census.entryCount == 0 || newest != nil && newest.entry.Hold:
		result.isStalled, result.heldHLSViewers = true, max(p.hlsViewerCount-census.hlsViewers.sum(), 0)
	case census.entryCount < nominalPartsPerCensus:
		// A stall may have begun within this census, which then counts only a fraction of the viewers.
		p.hlsViewerCount = max(p.hlsViewerCount, census.hlsViewers.sum())
	default:
		p.hlsViewerCount = census.hlsViewers.sum()
	}
	return result
}

// fillReport completes report, whose viewers are counted by the track that they request.
func (c playbackCensus) fillReport(report *plan.ChannelReport) {
	if report.Players = c.players; c.isStalled {
		report.HLSViewers += c.heldHLSViewers
		report.Viewers = viewerCounts{media.TrackIndex: viewerCounts(report.Viewers).sum() + c.heldHLSViewers}
	}
}
