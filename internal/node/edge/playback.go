package edge

import (
	"sync"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
)

// playback has what the node knows of what a channel's viewers play, beyond what it sends them.
type playback struct {
	mutex sync.Mutex // guards players
	// players has the reports since the last viewer sample.
	players []plan.PlayerReport
	// hlsViewerCount is from the last viewer sample throughout which media arrived. Only takeViewerSample uses it.
	hlsViewerCount int
}

func (p *playback) addReport(report plan.PlayerReport) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.players) < plan.MaxPlayerReports {
		p.players = append(p.players, report)
	}
}

// playbackViewerSample is the state of a playback at one viewer sample.
type playbackViewerSample struct {
	players []plan.PlayerReport
	// isStalled is true if the node had no media from the host to send, so that every viewer holds.
	isStalled bool
	// hasEnded is true if no show is live, so that the viewers use no capacity that placement allocates.
	hasEnded bool
	// heldHLSViewers fetch no parts, by which LL-HLS viewers are otherwise counted.
	heldHLSViewers int
}

func (p *playback) takeViewerSample(current *view, viewerSample *channelViewerSample) (result playbackViewerSample) {
	p.mutex.Lock()
	result.players, p.players = p.players, nil
	p.mutex.Unlock()
	newest := current.newest()
	switch {
	case current.isClosed || current.hasShowEnded():
		p.hlsViewerCount, result.hasEnded = 0, true
	case viewerSample.entryCount == 0 || newest != nil && newest.entry.Hold:
		result.isStalled, result.heldHLSViewers = true, max(p.hlsViewerCount-viewerSample.hlsViewers.sum(), 0)
	case viewerSample.entryCount < nominalPartsPerViewerSample:
		// A stall may have begun within this viewer sample, which then counts only a fraction of the viewers.
		p.hlsViewerCount = max(p.hlsViewerCount, viewerSample.hlsViewers.sum())
	default:
		p.hlsViewerCount = viewerSample.hlsViewers.sum()
	}
	return result
}

// fillReport completes report, whose viewers are counted by the track that they request.
func (c playbackViewerSample) fillReport(report *plan.ChannelReport) {
	if report.Players = c.players; c.isStalled {
		report.HLSViewers += c.heldHLSViewers
		report.Viewers = viewerCounts{media.TrackIndex: viewerCounts(report.Viewers).sum() + c.heldHLSViewers}
	}
}
