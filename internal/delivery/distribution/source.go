package distribution

import (
	"time"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
)

// source is a stream's subscription at an upstream node, and what it has delivered.
type source struct {
	candidate
	stream *stream
	// sent is the last request.
	sent request
	// liveFrom has the first index of each track that the source has to deliver live.
	liveFrom [media.TrackCount]uint64

	// newest is the newest saved index record that the source has shown. It came
	// transit after its cut, and the next one is cut at about nextCutAt.
	newest    uint64
	transit   time.Duration
	nextCutAt time.Time
	// shed, resuming and withdrawn are from the index record at reportedIndex.
	shed, resuming, withdrawn media.TrackSet
	reportedIndex             uint64
}

// observePosition takes what the source says about its video from an item on media.TrackIndex.
func (src *source) observePosition(received *item) {
	if received.has(flagSubscribed) && received.index >= src.reportedIndex {
		src.shed, src.resuming, src.withdrawn, src.reportedIndex = received.shed, received.resuming, received.withdrawn, received.index
	}
}

// observeItem measures an item of r after the stream has processed it.
func (src *source) observeItem(r *row, received *item) {
	s := src.stream
	if received.track == media.TrackIndex && received.has(flagSaved) && r.index > src.newest {
		src.newest = r.index
		if entry := r.getSavedEntry(); entry != nil {
			cutAt := getCutTime(entry)
			src.transit, src.nextCutAt = s.now.Sub(cutAt), cutAt.Add(entry.Duration)
		}
	}
	if t := s.route.probe; t != nil && t.source == src {
		t.observeItem(r, received)
	}
}

// getDelay returns how long the source's index records take from their cut. It is very large before the first one.
func (src *source) getDelay() time.Duration {
	return max(src.transit, src.stream.now.Sub(src.nextCutAt))
}

// getInterest returns what the stream asks of the source.
func (src *source) getInterest() interest {
	s := src.stream
	result := interest{
		mode: modeNotices, isDetour: src.isDetour || !s.need.isWatched, depth: src.depth, demanded: s.need.demanded, joining: s.need.joining,
	}
	switch {
	case s.hub.Tier == TierRelay && !result.isDetour:
		// Filtering needs every rendition at the relay. They start at their last
		// keyframe, because a first viewer asks for the track list before a track.
		if result.optional = stage.AllRenditions; !s.need.isWarm {
			result.joining |= result.optional &^ result.demanded
		}
	case s.hub.Tier == TierRelay:
	case src.depth > 0:
		result.cut, result.nextCut = plan.CutAllRegional, plan.CutAllRegional
	default:
		result.cut, result.nextCut, result.moveIndex = s.placement.active.Cut, s.placement.target.Cut, s.placement.moveIndex
		result.optional, _ = s.placement.filterRenditions(s.placement.target)
		result.demanded &^= s.placement.getCapped()
	}
	takesChunks := true
	if t := s.route.probe; t != nil && t.source == src {
		result.mode, result.demanded, takesChunks = t.getMode(), result.demanded&t.tracks, t.getMode() == modeFull || t.keepsChunks
	}
	if src == s.route.primary {
		result.mode = s.need.mode // What only a probe needs is a second copy at every hop.
		if result.cut == plan.CutAllRegional || result.nextCut == plan.CutAllRegional {
			result.playlists = s.need.playlists
		}
	} else {
		result.optional = 0
	}
	if takesChunks {
		result.streamed = s.need.streamed & result.demanded.With(media.TrackAudio)
	}
	// Chunks are collected once, before the backhaul, and stay together inside the site.
	if length := s.placement.chunkLength; src.depth == 0 && length >= plan.WholeParts*time.Millisecond {
		result.streamed = 0
	} else if src.depth == 0 && result.streamed != 0 {
		result.chunkLength = length
	}
	result.optional &^= result.demanded
	if result.joining &= result.demanded | result.optional; s.window.next == 0 {
		result.joining = result.joining.With(media.TrackIndex)
	}
	return result
}

// sendRequest sends the subscription if it has changed or its lease has ended.
func (src *source) sendRequest() {
	s, next, sent := src.stream, src.getInterest(), &src.sent
	isNew := sent.leaseID != src.peer.leaseID.Load() || sent.hasPayloads() != next.hasPayloads()
	sent.joining &= next.joining // The end of a join needs no request.
	hasChanged := isNew || next != sent.interest || next.mode == modeFull &&
		(differsInMagnitude(s.need.viewerCount, sent.viewerCount) || differsNotably(s.need.underservedCount, sent.underservedCount))
	// Past video comes from the primary alone.
	hasBackfill := src == s.route.primary || next.mode == modeFull
	for track := range next.demanded.All() {
		cursor, from := s.need.cursors[track], sent.ranges[track].from
		hasChanged = hasChanged || hasBackfill && cursor != 0 && (from == 0 || cursor < from)
	}
	if !hasChanged {
		return
	}
	for track := range next.getTracks().All() {
		if isNew || !sent.getTracks().Contains(track) {
			src.liveFrom[track] = max(s.window.next, s.window.newestSaved)
		}
		from := s.window.next
		if next.demanded.Contains(track) && hasBackfill {
			from = s.need.cursors[track]
		} else if track.IsVideo() && !s.need.isWarm {
			from = 0
		} else if from == 0 {
			from = s.need.indexFrom
		}
		sent.ranges[track] = s.window.getRange(track, from)
	}
	sent.interest, sent.viewerCount, sent.underservedCount = next, s.need.viewerCount, s.need.underservedCount
	sent.leaseID = src.peer.queueRequest(sent, s.now)
}

// finishJoins records where the sender has started the joining tracks, so that no request asks for those parts again.
func (src *source) finishJoins() {
	w := &src.stream.window
	for track := range src.sent.joining.Without(media.TrackIndex).All() {
		if src.sent.ranges[track].from == 0 {
			src.sent.ranges[track].from = w.getJoinIndex(track)
		}
	}
	for track := range src.sent.getTracks().All() {
		src.liveFrom[track] = max(src.liveFrom[track], w.next)
	}
	src.stream.wake()
}

// differsInMagnitude reports whether one count is more than twice the other.
func differsInMagnitude(a, b int) bool { return a > 2*b || b > 2*a }

func (src *source) close() {
	if src.sent.mode != modeClosed {
		src.peer.queueRequest(&request{channel: src.sent.channel}, src.stream.now)
	}
	src.peer.sourceCount.Add(-1)
}
