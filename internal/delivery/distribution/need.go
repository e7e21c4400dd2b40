package distribution

import (
	"cmp"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
)

// need is what a stream's Sink and subscribers need from upstream, together.
type need struct {
	stream              *stream
	demanded, playlists media.TrackSet
	// streamed are the tracks whose chunks are needed. streamedAt has the time at which each other one last was.
	streamed   media.TrackSet
	streamedAt [media.TrackCount]time.Time
	// mode is the highest of the subscribers', or modeFull with a Sink. isWatched
	// is set with a Sink, or a subscriber in bandLive.
	mode        mode
	isWatched   bool
	viewerCount int
	// underservedCount is the sum of Demand.UnderservedCount.
	underservedCount int
	// indexFrom is the first index record that a subscriber has asked for, or 0.
	indexFrom uint64
	// maxDepth bounds the stream's own depth in the site's tree. Depth
	// increases along every subscription, so the tree has no cycle.
	maxDepth uint8

	// isWarm is set once the released rows reach warmIndex, the upstream's newest
	// when it first answered, so that they show where the last keyframe is.
	isWarm    bool
	warmIndex uint64
	// joining are the demanded tracks whose first part is unknown until the stream is warm.
	joining media.TrackSet
	// cursors has the first part of each demanded track that may still arrive, or 0.
	cursors [media.TrackCount]uint64
}

// update recomputes the union of all demands.
func (n *need) update() {
	s := n.stream
	for track := range n.streamed.All() {
		n.streamedAt[track] = s.now
	}
	n.demanded, n.playlists, n.isWatched, n.viewerCount, n.maxDepth = 0, 0, false, 0, maxSiteDepth
	hadUnderserved := n.underservedCount > 0
	n.mode, n.indexFrom, n.streamed, n.underservedCount = modeProbe, 0, 0, 0
	if d := s.delivery; d != nil {
		n.mode, n.streamed, n.underservedCount = modeFull, d.demand.Streamed, d.demand.UnderservedCount
		n.demanded, n.playlists, n.isWatched, n.viewerCount = d.demand.Tracks|d.retained, d.demand.Playlists, true, d.demand.ViewerCount
	}
	for _, sub := range s.subscribers {
		n.mode, n.maxDepth = max(n.mode, sub.mode), min(n.maxDepth, max(sub.depth, 1)-1)
		if sub.hasPayloads() {
			n.demanded |= sub.demanded
			n.playlists |= sub.playlists
			n.streamed |= sub.streamed
			n.isWatched = n.isWatched || sub.getLiveBand() == bandLive
			if from := sub.ranges[media.TrackIndex].from; from != 0 {
				n.indexFrom = min(cmp.Or(n.indexFrom, from), from)
			}
			n.viewerCount += sub.viewerCount
		}
		// A probe has the viewers of another subscription.
		if sub.mode == modeFull {
			n.underservedCount += sub.underservedCount
		}
	}
	if n.underservedCount > 0 && !hadUnderserved {
		s.hub.newDemandCount.Add(1)
	}
	n.joining &= n.demanded
	for track := range (stage.AllRenditions &^ n.demanded).All() {
		n.cursors[track] = 0
	}
	s.wake()
}

// requireTrack records that a demanded track is needed from fromIndex, if that
// is not 0, and from the last keyframe, if isJoin is set.
func (n *need) requireTrack(track media.Track, fromIndex uint64, isJoin bool) {
	if isJoin {
		n.joining = n.joining.With(track)
	}
	if fromIndex != 0 && (n.cursors[track] == 0 || fromIndex < n.cursors[track]) {
		n.cursors[track] = fromIndex
	}
}

// observeNewest takes warmIndex from an index record of a subscription.
func (n *need) observeNewest(received *item) {
	if !n.isWarm && (n.warmIndex == 0 || received.has(flagBackfill)) {
		n.warmIndex = max(n.warmIndex, received.newest)
	}
}

// finishJoins gives each joining track its position, if the stream has just become warm.
func (n *need) finishJoins() {
	s := n.stream
	if n.isWarm || s.window.next <= n.warmIndex || s.window.isInOutage(s.now) {
		return
	}
	n.isWarm = true
	for track := range n.demanded.All() {
		if n.joining.Contains(track) || n.cursors[track] == 0 {
			n.requireTrack(track, s.window.getJoinIndex(track), false)
		}
	}
	for _, sub := range s.subscribers {
		for track := range (sub.demanded | sub.optional).All() {
			if sub.floors[track] == 0 {
				sub.floors[track] = cmp.Or(n.cursors[track], s.window.next)
			}
		}
	}
	n.joining = 0
	for _, src := range s.route.sources {
		src.finishJoins()
	}
}

// restartJoins forgets the video positions after an outage, whose video nobody needs.
func (n *need) restartJoins() {
	if n.isWarm && n.stream.hub.Tier != TierReplica {
		n.isWarm, n.warmIndex, n.joining, n.cursors = false, 0, n.demanded, [media.TrackCount]uint64{}
	}
}
