package distribution

import "github.com/sobel-market/livedge/internal/media"

// OnChunk implements replica.Observer for TierReplica.
func (h *Hub) OnChunk(chunk *media.Chunk) {
	s := h.ensureStream(chunk.Channel, h.Network.Now())
	defer s.mutex.Unlock()
	s.endDormancy()
	s.putChunk(chunk, false)
	s.publishChunks(chunk.Track)
}

// OnChunksSaved implements replica.Observer for TierReplica.
func (h *Hub) OnChunksSaved(notice *media.ChunkNotice) {
	if s := h.lockStream([]byte(notice.Channel), h.Network.Now()); s != nil {
		defer s.mutex.Unlock()
		s.putChunkNotice(notice)
	}
}

// GetChunkDemand implements replica.Observer for TierReplica. It returns the tracks that a subscriber
// takes in chunks, or did within returnDelay, so that a change of route does not interrupt them at the origin.
func (h *Hub) GetChunkDemand(channel string) (tracks media.TrackSet) {
	s := h.lockStream([]byte(channel), h.Network.Now())
	if s == nil {
		return 0
	}
	defer s.mutex.Unlock()
	for track, streamedAt := range s.need.streamedAt {
		if s.need.streamed.Contains(media.Track(track)) || s.now.Sub(streamedAt) < returnDelay {
			tracks = tracks.With(media.Track(track))
		}
	}
	return tracks
}

// OnPart implements replica.Observer for TierReplica.
func (h *Hub) OnPart(part media.Part, epoch uint64) {
	h.putEvent(part.PartKey, replicaEvent{payload: part.Payload, hash: media.HashPayload(part.Payload), epoch: epoch})
}

// OnSaved implements replica.Observer for TierReplica.
func (h *Hub) OnSaved(notice media.SaveNotice) {
	h.putEvent(notice.PartKey, replicaEvent{hash: notice.Hash, isNotice: true})
}

// replicaEvent is a call of OnPart or, if isNotice is set, of OnSaved.
type replicaEvent struct {
	payload            []byte
	index, hash, epoch uint64
	// receivedAt is in Unix nanoseconds.
	receivedAt int64
	track      media.Track
	isNotice   bool
}

// putEvent completes event, and passes it to its stream unless it is late audio, which is not for live viewers.
func (h *Hub) putEvent(key media.PartKey, event replicaEvent) {
	if key.Track != media.TrackIndex && !key.Track.IsVideo() {
		return
	}
	s := h.ensureStream(key.Channel, h.Network.Now())
	defer s.mutex.Unlock()
	event.index, event.track, event.receivedAt = fromMediaIndex(key.Index), key.Track, s.now.UnixNano()
	if s.isDormant {
		s.deferredEvents = append(s.deferredEvents, event)
	} else {
		s.applyEvent(&event)
	}
}

// applyEvent ignores a part that has left the window.
func (s *stream) applyEvent(event *replicaEvent) {
	switch r := s.window.ensureRow(event.index, s.now); {
	case r == nil:
	case event.isNotice:
		r.ensureSlot(event.track).putNotice(event.hash, nil)
		s.settleSlot(r, event.track, false)
	default:
		s.putPart(r, &item{track: event.track, hash: event.hash, epoch: event.epoch, payload: event.payload})
	}
}
