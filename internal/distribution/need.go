package distribution

import (
	"cmp"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/plan"
	"github.com/sobel-market/livedge/internal/stage"
)

// need is what a stream's Sink and subscribers need from upstream, together.
type need struct {
	demanded, playlists media.TrackSet
	// isWatched is set if some subscriber is in modeFull.
	isWatched bool
	// joining are the demanded tracks whose first part is unknown until the stream is warm.
	joining media.TrackSet
	// cursors has the first part of each demanded track that may still arrive, or 0.
	cursors [media.TrackCount]uint64
	// maxDepth bounds the stream's own depth in the site's tree. Depth
	// increases along every subscription, so the tree has no cycle.
	maxDepth uint8
}

// updateNeed recomputes the union of all demands.
func (s *stream) updateNeed() {
	s.demanded, s.playlists, s.isWatched, s.maxDepth = 0, 0, false, maxSiteDepth
	if s.local != nil {
		s.demanded, s.playlists = s.local.demand.Tracks, s.local.demand.Playlists
	}
	for _, sub := range s.subscribers {
		s.maxDepth = min(s.maxDepth, max(sub.depth, 1)-1)
		if sub.mode == modeFull {
			s.demanded |= sub.demanded
			s.playlists |= sub.playlists
			s.isWatched = true
		}
	}
	s.joining &= s.demanded
	for track := range (stage.AllRenditions &^ s.demanded).All() {
		s.cursors[track] = 0
	}
}

// requireTrack records that a demanded track is needed from fromIndex, if that
// is not 0, and from the last keyframe, if isJoin is set.
func (s *stream) requireTrack(track media.Track, fromIndex uint64, isJoin bool) {
	if isJoin {
		s.joining = s.joining.With(track)
	}
	if fromIndex != 0 && (s.cursors[track] == 0 || fromIndex < s.cursors[track]) {
		s.cursors[track] = fromIndex
	}
}

// finishJoins marks the stream warm and gives each joining track its position.
func (s *stream) finishJoins() {
	s.isWarm, s.warmAt = true, s.hub.Network.Now()
	for track := range s.demanded.All() {
		if s.joining.Contains(track) || s.cursors[track] == 0 {
			s.requireTrack(track, s.getJoinIndex(track), false)
		}
	}
	for _, sub := range s.subscribers {
		for track := range (sub.demanded | sub.optional).All() {
			if sub.floors[track] == 0 {
				sub.floors[track] = cmp.Or(s.cursors[track], s.next)
			}
		}
	}
	s.joining = 0
}

// applyNeed tells the upstream about a change of need without waiting for a tick.
func (s *stream) applyNeed() {
	if s.hub.Tier != TierReplica {
		s.ensurePrimary(s.hub.Network.Now())
		s.sendRequests(false)
	}
}

func (s *stream) countViewers() (count int) {
	if s.local != nil {
		count = int(s.local.subscription.viewerCount.Load())
	}
	for _, sub := range s.subscribers {
		count += sub.viewerCount
	}
	return count
}

// getInterest returns what the stream asks of src.
func (s *stream) getInterest(src *source) interest {
	result := interest{mode: s.getMode(src), depth: src.depth, demanded: s.demanded, joining: s.joining}
	switch {
	case s.hub.Tier == TierRelay:
		// Filtering needs every rendition at the relay. They start at their last
		// keyframe, because a first viewer asks for the track list before a track.
		if s.isWatched {
			result.optional = stage.AllRenditions
		}
		if !s.isWarm {
			result.joining |= result.optional &^ s.demanded
		}
	case src.depth > 0:
		result.cut, result.nextCut = plan.CutAllRegional, plan.CutAllRegional
	default:
		result.cut, result.nextCut, result.moveIndex = s.active.Cut, s.target.Cut, s.moveIndex
		result.optional, _ = s.filterRenditions(s.target)
		result.demanded &^= s.getCapped()
	}
	if src == s.primary && s.isAudioFirst {
		result.demanded, result.optional = 0, 0
	}
	if result.mode != modeFull || src.region != s.hub.Self.Region && s.isWarm && s.hub.detours.isNarrow(src.region, s.hub.Network.Now()) {
		result.optional = 0
	}
	if result.mode == modeFull && (result.cut == plan.CutAllRegional || result.nextCut == plan.CutAllRegional) {
		result.playlists = s.playlists
	}
	result.optional &^= result.demanded
	result.joining &= result.demanded | result.optional
	return result
}

// getRange returns the parts of track that the stream lacks.
func (s *stream) getRange(track media.Track) trackRange {
	lacking := trackRange{from: s.next}
	if s.demanded.Contains(track) {
		lacking.from = s.cursors[track]
	} else if track.IsVideo() && !s.isWarm {
		lacking.from = 0
	} else if track.IsVideo() && s.hub.Tier == TierRelay && s.hub.Network.Now().Sub(s.warmAt) < refreshInterval {
		lacking.from = s.getJoinIndex(track) // The track's backfill may still be on its way.
	}
	if lacking.from == 0 {
		return lacking
	}
	for _, r := range s.rows.getRowsFrom(lacking.from) {
		if !r.lacks(track) {
			lacking.skip |= 1 << (r.index - lacking.from)
		}
	}
	return lacking
}

// sendRequests sends each source its request if that has changed or isRefresh is set.
func (s *stream) sendRequests(isRefresh bool) {
	for _, src := range s.sources {
		next := s.getInterest(src)
		hasChanged := next != src.sent.interest
		for track := range next.demanded.All() {
			hasChanged = hasChanged || next.mode == modeFull && s.cursors[track] != 0 && s.cursors[track] < src.sent.ranges[track].from
		}
		if session := src.peer.state.Load().Session; session != src.session {
			src.session, src.sent.id, hasChanged = session, s.hub.newSubscriptionID(), true
		}
		if !hasChanged && !isRefresh {
			continue
		}
		for track := range next.getTracks().All() {
			if src.sent.mode != modeFull || !src.sent.getTracks().Contains(track) || src.liveFrom[track] == 0 && s.isWarm {
				src.liveFrom[track] = max(s.next, s.newestSaved)
			}
		}
		src.sent.interest, src.sent.viewerCount = next, s.countViewers()
		src.sent.sequence++
		for track := range next.getTracks().All() {
			src.sent.ranges[track] = s.getRange(track)
		}
		s.hub.touchPeer(src.peer)
		s.hub.queueRecord(src.peer, &src.sent)
	}
}
