package distribution

import (
	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

// receiveItem processes an item. Items are accepted from any node, because a
// fetch or a closed subscription may still be answered.
func (s *stream) receiveItem(from *peer, received *item) {
	src := s.route.findSource(from)
	isPrimary := src != nil && src == s.route.primary
	s.meter.measureArrival(received, isPrimary)
	switch {
	case received.itemType == itemChunk:
		if s.placement.isEnding() {
			received.chunk = new(*received.chunk)
			received.chunk.IsEnding = true
		}
		if s.putChunk(received.chunk, received.has(flagSaved)); !received.has(flagContinued) {
			s.publishChunks(received.track)
		}
		return
	case received.itemType == itemChunkNotice:
		s.putChunkNotice(received.chunkNotice)
		return
	case received.itemType == itemRedirect:
		s.route.setParent(string(received.payload))
		return
	case received.itemType == itemPlaylist:
		if r := s.window.ensureRow(received.index, s.now); r != nil && r.entry == nil {
			r.ensurePlaylists()[received.track] = hls.Playlist{FirstIndex: received.oldest, Gzip: received.payload}
		}
		return
	case received.track == media.TrackIndex:
		s.receivePosition(src, received)
	case !received.track.IsVideo():
		return
	}
	s.epoch = max(s.epoch, received.epoch)
	r := s.window.ensureRow(received.index, s.now)
	if r == nil {
		return
	}
	if received.track == media.TrackIndex && r.entry == nil {
		r.shed = s.getShed()
		r.abandoned = r.shed & s.need.demanded
	}
	current := r.ensureSlot(received.track)
	if src != nil && s.hub.Tier == TierRelay {
		s.route.observeSaving(src, r, received)
	}
	if received.has(flagSaved) && !current.hasNotice {
		current.putNotice(received.hash, from)
		if s.hub.Tier == TierRelay && received.track == media.TrackIndex {
			r.noticeDelay = received.delay
		}
	}
	switch {
	case received.itemType == itemNotice:
		s.settleSlot(r, received.track, false)
		s.repair.fetchMismatch(r, received.track)
	case received.itemType == itemPart && received.offset == 0:
		s.putPart(r, received)
	case received.itemType == itemRebuild:
		s.rebuildPart(r, received)
	case received.track.IsVideo():
		s.putPiece(r, received)
	}
	current.isFromPrimary = current.isFromPrimary || isPrimary && received.isPart()
	if current.isFromPrimary && current.isSaved && r.index+2*livePartCount >= s.window.next {
		s.repair.starved = s.repair.starved.Without(received.track)
	}
	if src != nil {
		src.observeItem(r, received)
	}
}

// receivePosition applies what an item on media.TrackIndex says about the window of src, which may be nil.
func (s *stream) receivePosition(src *source, received *item) {
	w := &s.window
	w.newestSaved = max(w.newestSaved, received.newest)
	if received.has(flagSaved) {
		w.newestSaved = max(w.newestSaved, received.index)
	}
	if src == nil {
		return
	}
	src.observePosition(received)
	if w.next == 0 && received.oldest == received.index && src != s.route.primary {
		// Any source can show the start of a show, which the primary may have missed.
		s.jumpTo(received.oldest)
	}
	if !received.has(flagSubscribed) {
		return
	}
	if src == s.route.primary {
		s.placement.observeCut(received)
	}
	s.need.observeNewest(received)
	// A stream that is still receiving its backfill has old entries too, and must not skip any.
	if received.oldest > w.next && (w.next == 0 || w.isInOutage(s.now) && s.now.Sub(w.releasedAt) > stallTimeout) {
		s.jumpTo(received.oldest)
	}
}

// putPart stores a whole payload.
func (s *stream) putPart(r *row, received *item) {
	if !r.ensureSlot(received.track).accepts(received.hash, received.epoch) {
		s.meter.measureDuplicate(len(received.payload))
		s.settleSlot(r, received.track, false)
	} else if received.part != nil {
		s.storePart(r, received, received.part)
	} else if part, err := stage.NewPart(received.track, toMediaIndex(r.index), received.getForm(), received.payload); err != nil {
		s.hub.reportInvalid(s.channel, err)
	} else {
		s.storePart(r, received, part)
	}
}

// storePart puts the part of received in its slot, which must accept it.
func (s *stream) storePart(r *row, received *item, part *stage.Part) {
	current := r.slots[received.track]
	current.part, current.hash, current.epoch = part, received.hash, received.epoch
	current.size, current.isBackfill = part.Size(), received.has(flagBackfill)
	current.incomplete, current.hasMismatch, current.prefix, s.epoch = nil, false, nil, max(s.epoch, received.epoch)
	current.frames = s.findFrames(r, received)
	s.window.addHeldBytes(r, current.size)
	s.meter.bitrates.addPart(received.track, toMediaIndex(r.index), current.size)
	s.settleSlot(r, received.track, true)
}

// settleSlot forwards and releases whatever a new part or a new notice allows.
func (s *stream) settleSlot(r *row, track media.Track, isNewPart bool) {
	current, w := r.slots[track], &s.window
	isNewlySaved := !current.isSaved && current.part != nil && current.hasNotice && current.savedHash == current.hash
	if !isNewPart && !isNewlySaved {
		return
	}
	if current.isSaved = isNewlySaved; isNewlySaved && current.frames != nil {
		// Subscribers that were sent these chunks rebuild the part, so they stay until it is published.
		defer s.chunks[current.frames.Track].removePart(current.frames.getSpan())
	}
	if track != media.TrackIndex {
		s.publishSlot(r, track, isNewPart)
		if current.isSaved && r.entry != nil {
			s.meter.measureReady(r, track)
		}
		s.delivery.deliverVideo(r, track)
		return
	}
	if isNewlySaved {
		w.newestSaved = max(w.newestSaved, r.index)
		isNewTimeline := media.GenerationOf(r.index) > media.GenerationOf(w.next) && w.next != 0 || w.next == 0 && s.hub.Tier == TierReplica
		if isNewTimeline && current.part.Entry().PartInSegment == 0 {
			s.jumpTo(r.index)
		}
		// Playlists precede the notice, so a subscriber has them when it releases the row.
		s.releaseRows()
	}
	s.publishSlot(r, track, isNewPart)
	s.delivery.deliverRows()
}
