package distribution

import (
	"fmt"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
)

// putChunk stores a chunk. publishChunks must follow.
func (s *stream) putChunk(chunk *media.Chunk, isSaved bool) {
	held, isNew := s.chunks[chunk.Track].add(chunk, s.now)
	if !isNew {
		s.meter.measureDuplicate(len(chunk.Payload))
	}
	if isSaved && !held.isSaved && held.recipients != 0 {
		// Subscribers have the unsaved copy of another source, and wait for a notice.
		notice := &media.ChunkNotice{Channel: chunk.Channel, Epoch: chunk.Epoch, Session: chunk.Session}
		notice.Frames[chunk.Track] = media.FrameRange{First: chunk.FirstFrame, End: chunk.EndFrame()}
		s.putChunkNotice(notice)
	}
	held.isSaved, s.epoch = held.isSaved || isSaved || !chunk.IsImmediate && s.hasEarlyNotice(chunk), max(s.epoch, chunk.Epoch)
}

// publishChunks forwards and delivers what the new chunks of track allow, and rebuilds the parts that have waited for them.
func (s *stream) publishChunks(track media.Track) {
	for _, sub := range s.subscribers {
		sub.forwardChunks(track)
	}
	s.delivery.deliverChunks(track)
	if !s.incompleteTracks.Contains(track) {
		return
	}
	s.incompleteTracks = s.incompleteTracks.Without(track)
	// A rebuilt part can release and evict rows.
	for _, r := range slices.Clone(s.window.rows) {
		if current := r.slots[getPartTrack(track)]; current != nil && current.incomplete != nil {
			s.rebuildPart(r, current.incomplete)
		}
	}
}

// rebuildPart stores the part of an itemRebuild, or leaves the item in its slot until the missing chunks arrive.
func (s *stream) rebuildPart(r *row, received *item) {
	current, part := r.slots[received.track], received.frames
	if current.incomplete, current.hasMismatch = nil, false; !current.accepts(received.hash, received.epoch) {
		s.settleSlot(r, received.track, false)
		return
	}
	chunks := s.chunks[part.Track].findPart(part.getSpan())
	if chunks == nil {
		current.incomplete, s.incompleteTracks = new(*received), s.incompleteTracks.With(part.Track)
		return
	}
	whole := *received
	var video *stage.Part
	if received.offset > 0 {
		startedAt := time.Now()
		frames := rebuildFrames(part, chunks)
		hash, size := media.HashFrames(frames)
		if current.hasMismatch = frames == nil || hash != part.hash; received.track.IsVideo() {
			video = stage.NewRebuiltPart(toMediaIndex(r.index), frames, size)
		} else {
			whole.payload = slices.Concat(received.payload, media.EncodeFrames(frames))
		}
		s.meter.rebuildTime += time.Since(startedAt)
	}
	if current.hasMismatch {
		s.hub.metrics.mismatchedParts.Inc()
		s.hub.reportInvalid(s.channel, fmt.Errorf("chunks of part %d of %s do not match its hash", toMediaIndex(r.index), received.track))
		s.repair.fetchMismatch(r, received.track)
		return
	}
	if s.hub.metrics.rebuiltParts.Inc(); video != nil {
		s.storePart(r, received, video)
	} else {
		s.putPart(r, &whole)
	}
}

// rebuildFrames returns the frames of part, or nil if one of found is malformed.
func rebuildFrames(part *partFrames, found []heldChunk) []media.Frame {
	chunks := make([]*media.Chunk, 0, 16)
	for _, held := range found {
		chunks = append(chunks, held.chunk)
	}
	frames, _ := media.RebuildFrames(part.session, part.TrackEntry, chunks)
	return frames
}

// findFrames returns the frames of the part that has just been stored from received, or nil if chunks cannot replace them.
func (s *stream) findFrames(r *row, received *item) *partFrames {
	track, record := getFrameTrack(received.track), r.slots[media.TrackIndex]
	if received.frames != nil || len(s.chunks[track].chunks) == 0 || record == nil || record.part == nil || record.epoch != received.epoch {
		return received.frames
	}
	entry, frames := record.part.Entry(), r.slots[received.track].part.GetFrames()
	trackEntry, _ := entry.FindTrack(track)
	if frames == nil || !trackEntry.HasOnlyHostFrames() {
		return nil
	}
	part := &partFrames{epoch: received.epoch, session: entry.Session, TrackEntry: trackEntry, size: len(frames), hash: received.hash}
	if track == media.TrackAudio {
		part.hash = media.HashPayload(frames)
	}
	return part
}
