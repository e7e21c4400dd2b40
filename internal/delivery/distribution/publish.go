package distribution

import (
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
)

// sendsEarly reports whether parts of track leave before their notice. That
// gains nothing inside a site, or for an index record on the backhaul, which is no slower than its notice.
func (s *stream) sendsEarly(track media.Track) bool {
	return s.hub.Tier == TierReplica || s.hub.Tier == TierRelay && track.IsVideo()
}

// isForwarded reports whether the part of track is held and may leave the node.
func (s *stream) isForwarded(r *row, track media.Track) bool {
	return r.isSaved(track) || r.isHeld(track) && s.sendsEarly(track)
}

// publishSlot forwards a slot that has a new part, has become saved, or both.
func (s *stream) publishSlot(r *row, track media.Track, isNewPart bool) {
	if !s.isForwarded(r, track) {
		return
	}
	if part := r.slots[track].frames; part != nil {
		s.chunks[part.Track].observePart(r.index, part.getSpan())
	}
	for _, sub := range s.subscribers {
		sub.forwardSlot(r, track, isNewPart || !s.sendsEarly(track))
	}
}

// publishPlaylists runs the manifest stage for a row that was just released.
func (s *stream) publishPlaylists(r *row) {
	if !s.window.isLive(r.index) {
		r.playlists = nil
		return
	}
	var needed media.TrackSet
	if s.delivery != nil {
		needed = s.delivery.demand.Playlists
	}
	for _, sub := range s.subscribers {
		needed |= sub.getPlaylists(r.index)
	}
	for track := range needed.All() {
		playlist, found := s.window.manifest.Render(track, r.ensurePlaylists()[track], &s.meter.stageTimes)
		if r.playlists[track] = playlist; !found {
			continue
		}
		for _, sub := range s.subscribers {
			if sub.getPlaylists(r.index).Contains(track) {
				sub.peer.queueItem(&item{
					channel: s.name, track: track, index: r.index, itemType: itemPlaylist, cut: plan.CutAllRegional,
					oldest: playlist.FirstIndex, newest: r.index, payload: playlist.Gzip,
				}, transport.Audio, s.now)
			}
		}
	}
	if s.delivery == nil {
		r.playlists = nil
	}
}

// newItem returns the item for a slot, with the payload of an itemPart or of an index record.
func (s *stream) newItem(itemType itemType, r *row, track media.Track, cut plan.Cut) (result item, isValid bool) {
	current := r.slots[track]
	result = item{
		channel: s.name, track: track, index: r.index, itemType: itemType, cut: cut,
		hash: current.hash, epoch: current.epoch, newest: s.window.newestSaved,
	}
	if current.isSaved {
		result.flags |= flagSaved
	}
	if current.isBackfill {
		result.flags |= flagBackfill
	}
	if itemType == itemRebuild {
		result.frames = current.frames
	}
	// A video part has nothing but its frames.
	if itemType == itemNotice || itemType == itemRebuild && track.IsVideo() {
		return result, true
	}
	result.payload, isValid = s.encodePart(r, track, result.getForm())
	return result, isValid
}
