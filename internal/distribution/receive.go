package distribution

import (
	"fmt"
	"slices"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/hls"
	"github.com/sobel-market/livedge/internal/stage"
)

// receiveItem processes an item of size bytes. Items are accepted from any
// node, because a fetch or a closed subscription may still be answered.
func (s *stream) receiveItem(from string, received *item, payload []byte, size int) {
	src := s.findSource(from)
	s.measureArrival(received, size)
	switch {
	case received.itemType == itemRedirect:
		s.receiveRedirect(from, string(payload), received.has(flagIsolated))
		return
	case received.itemType == itemPlaylist:
		if r := s.ensureRow(received.Index); r != nil && r.entry == nil {
			r.ensurePlaylists()[received.Track] = hls.Playlist{FirstIndex: received.oldest, Gzip: payload}
		}
		return
	case received.Track == media.TrackIndex:
		s.receivePosition(src, received)
	case !received.Track.IsVideo():
		return
	}
	r := s.ensureRow(received.Index)
	if r == nil {
		return
	}
	s.observeSource(src, r, received)
	current := r.ensureSlot(received.Track)
	if received.has(flagSaved) && !current.hasNotice {
		current.putNotice(received.hash, s.hub.getPeer(from))
		s.measureNotice(r, received)
	}
	switch {
	case received.itemType == itemNotice:
		s.settleSlot(r, received.Track, false)
	case received.itemType == itemPart && received.offset == 0:
		s.putPart(r, received, payload)
	case received.offset == 0 && received.Track.IsVideo() && s.sharesMemory(from):
		s.putPrefix(r, received.Track, received.epoch, payload)
	case received.Track.IsVideo():
		s.putChunk(r, received, payload)
	}
}

// receivePosition applies what an item on media.TrackIndex says about the sender's window.
func (s *stream) receivePosition(src *source, received *item) {
	s.newestSaved = max(s.newestSaved, received.newest)
	if received.has(flagSaved) {
		s.newestSaved = max(s.newestSaved, received.Index)
	}
	if s.next == 0 && src != nil && src != s.primary && received.oldest == received.Index {
		// Any source can show the start of a show, which the primary may have missed.
		s.jumpTo(received.oldest)
	}
	if src == nil || src != s.primary || !received.has(flagFull) {
		return
	}
	s.upstreamShed, s.upstreamWithdrawn = received.shed, received.withdrawn
	if !s.isWarm && (s.warmIndex == 0 || received.has(flagBackfill)) {
		s.warmIndex = max(s.warmIndex, received.newest)
	}
	if received.oldest > s.next && (s.next == 0 || s.isInOutage() && (s.manifest.Last() != nil || s.hub.Network.Now().Sub(s.releasedAt) > outageThreshold)) {
		s.jumpTo(received.oldest)
	}
}

func (s *slot) putNotice(hash uint64, notifier *peer) {
	if !s.hasNotice {
		s.savedHash, s.hasNotice, s.notifier = hash, true, notifier
	}
}

// accepts reports whether the content with hash from epoch replaces the slot's.
func (s *slot) accepts(hash, epoch uint64) bool {
	switch {
	case s.part != nil && s.hash == hash:
		return false
	case s.hasNotice:
		return s.savedHash == hash
	}
	return s.part == nil || epoch >= s.epoch
}

// ensureAssembly returns the assembly for a chunk from epoch, or nil if the chunk is obsolete.
func (s *slot) ensureAssembly(epoch uint64) *assembly {
	if s.isSaved || s.part != nil && epoch <= s.epoch || s.prefix != nil && epoch < s.prefix.epoch {
		return nil
	}
	if s.prefix == nil || s.prefix.epoch != epoch {
		s.prefix = &assembly{epoch: epoch}
	}
	return s.prefix
}

// putPrefix stores the whole start of an open part, without a copy.
func (s *stream) putPrefix(r *row, track media.Track, epoch uint64, prefix []byte) {
	if partial := r.ensureSlot(track).ensureAssembly(epoch); partial != nil && len(prefix) > len(partial.bytes) {
		partial.bytes = slices.Clip(prefix)
		s.publishPrefix(r, track)
	}
}

func (s *stream) putChunk(r *row, received *item, payload []byte) {
	current := r.slots[received.Track]
	partial := current.ensureAssembly(received.epoch)
	if partial == nil {
		s.settleSlot(r, received.Track, false)
		return
	}
	if previous := s.rows.findRow(r.index - 1); partial.bytes == nil && previous != nil && previous.slots[received.Track] != nil {
		partial.bytes = make([]byte, 0, previous.slots[received.Track].size*9/8)
	}
	partial.addChunk(int(received.offset), payload)
	if received.itemType == itemPart {
		last := *received
		partial.last, partial.size = &last, int(received.offset)+len(payload)
	}
	switch {
	case partial.last == nil || len(partial.bytes) < partial.size:
		s.publishPrefix(r, received.Track)
	case media.HashPayload(partial.bytes) == partial.last.hash:
		s.putPart(r, partial.last, partial.bytes)
	default:
		current.prefix = nil
		s.hub.reportInvalid(s.channel, fmt.Errorf("chunks of %s do not match the part's hash", received.PartKey))
	}
}

// putPart stores a whole payload.
func (s *stream) putPart(r *row, received *item, payload []byte) {
	current := r.ensureSlot(received.Track)
	isNew := current.accepts(received.hash, received.epoch)
	if isNew {
		part, err := stage.NewPart(received.Track, toMediaIndex(r.index), stage.GetForm(received.cut, received.Track), payload)
		if err != nil {
			s.hub.reportInvalid(s.channel, err)
			return
		}
		current.part, current.hash, current.epoch = part, received.hash, received.epoch
		current.isBackfill, current.isEarly = received.has(flagBackfill), s.shouldSendEarly(received.Track)
		s.measurePart(r, received, len(payload))
	} else {
		s.measureDuplicate(len(payload))
	}
	s.settleSlot(r, received.Track, isNew)
}

// settleSlot forwards and releases whatever a new part or a new notice allows.
func (s *stream) settleSlot(r *row, track media.Track, isNewPart bool) {
	current := r.slots[track]
	isNewlySaved := !current.isSaved && current.part != nil && current.hasNotice && current.savedHash == current.hash
	if !isNewPart && !isNewlySaved {
		return
	}
	current.isSaved = isNewlySaved
	if track != media.TrackIndex {
		s.publishSlot(r, track, isNewPart)
		if r.isForwarded(track) {
			current.prefix = nil
		}
		if current.isSaved && r.index+2*livePartCount >= s.next {
			s.starved = s.starved.Without(track)
		}
		if current.isSaved && r.entry != nil {
			s.measureReady(r, track)
		}
		s.deliverVideo(r, track)
		return
	}
	if isNewlySaved {
		s.newestSaved = max(s.newestSaved, r.index)
		if s.hub.Tier == TierReplica {
			smooth(&s.saveDelay, min(s.hub.Network.Now().Sub(r.announcedAt), 4*minEarlyGain))
		}
		isNewTimeline := media.GenerationOf(r.index) > media.GenerationOf(s.next) && s.next != 0 || s.next == 0 && s.hub.Tier == TierReplica
		if isNewTimeline && current.part.Entry().PartInSegment == 0 {
			s.jumpTo(r.index)
		}
		// Playlists precede the notice, so a subscriber has them when it releases the row.
		s.releaseRows()
	}
	s.publishSlot(r, track, isNewPart)
	s.deliverRows()
}
