package edge

import (
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
)

// playback has what the node knows of what a channel's viewers play, beyond what it sends them.
type playback struct {
	mutex sync.Mutex // guards players
	// players has the reports since the last viewer sample.
	players []plan.PlayerReport
	// hlsViewerCount is from the last viewer sample throughout which media arrived. Only takeViewerSample uses it.
	hlsViewerCount int
	// silence is the length of the last consecutive viewer samples without an entry. Only takeViewerSample uses it.
	silence time.Duration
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
	shortfall      plan.Shortfall
	entryAge       plan.Delay
}

func (p *playback) takeViewerSample(current *view, viewerSample *channelViewerSample) (result playbackViewerSample) {
	p.mutex.Lock()
	result.players, p.players = p.players, nil
	p.mutex.Unlock()
	newest := current.newest()
	if p.silence += viewerSampleInterval; viewerSample.entryCount > 0 {
		p.silence = 0
	}
	// A shorter silence has no cause yet: the origin may be waiting for its host, or the channel may have just been opened.
	if p.silence == 0 || p.silence > timeline.HoldDelay {
		result.shortfall = current.findShortfall(viewerSample.entryCount)
	}
	result.entryAge = current.measureEntryAge(viewerSample.entryCount)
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

// selectLast returns the newest count slots, or all if there are fewer.
func (w window) selectLast(count int) window { return w[max(len(w)-count, 0):] }

// findShortfall returns why the node lacked media for its viewers while its last entryCount entries
// arrived. It reads only what has reached the node, so no viewer's connection affects the result.
func (v *view) findShortfall(entryCount int) plan.Shortfall {
	recent := v.selectLast(entryCount)
	if len(recent) == 0 {
		return plan.ShortfallDelivery
	}
	var declared, present media.TrackSet
	var isShed bool
	for _, slot := range recent {
		isShed = isShed || slot.entry.IsShed
		for _, trackEntry := range slot.entry.Tracks {
			if trackEntry.Track.IsVideo() {
				if declared = declared.With(trackEntry.Track); trackEntry.Present {
					present = present.With(trackEntry.Track)
				}
			}
		}
	}
	switch {
	case isShed && !recent.newest().entry.Hold:
		return plan.ShortfallDelivery
	case recent.newest().entry.Hold || declared != 0 && present == 0:
		return plan.ShortfallHost
	case declared != 0 && declared&v.available == 0 || v.hasOverdueVideo():
		return plan.ShortfallDelivery
	}
	return plan.ShortfallNone
}

// hasOverdueVideo reports whether, of a track that viewers request, the last part that was due has not arrived.
func (v *view) hasOverdueVideo() bool {
	now := v.newest().arrivalTime.UnixNano()
	for track := range v.demandedTracks.All() {
		for _, slot := range slices.Backward(v.window) {
			trackEntry, _ := slot.entry.FindTrack(track)
			if deadline := slot.tracks[track].deadline.Load(); trackEntry.Present && slot.entry.Index >= v.requestedFrom[track] && deadline != 0 && deadline < now {
				if slot.loadPart(track) == nil {
					return true
				}
				break
			}
		}
	}
	return false
}

// measureEntryAge returns the age at which each of the last entryCount entries arrived, from the capture of its end.
func (w window) measureEntryAge(entryCount int) (age plan.Delay) {
	// A new channel starts with a backlog, which is old by design.
	if entryCount >= len(w) {
		return age
	}
	for _, slot := range w.selectLast(entryCount) {
		if !slot.entry.Hold {
			age.Observe(slot.age(slot.arrivalTime) - slot.entry.Duration)
		}
	}
	return age
}

// fillReport completes report, whose viewers are counted by the track that they request.
func (c playbackViewerSample) fillReport(report *plan.ChannelReport) {
	report.Shortfall, report.EntryAge = c.shortfall, c.entryAge
	if report.Players = c.players; c.isStalled {
		report.HLSViewers += c.heldHLSViewers
		report.Viewers = viewerCounts{media.TrackIndex: viewerCounts(report.Viewers).sum() + c.heldHLSViewers}
	}
}
