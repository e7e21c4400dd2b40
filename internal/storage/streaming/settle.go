package streaming

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

const (
	// overdueDelay is the age at which a logged chunk is overdue, and any other is dropped. A host has resent its frames by then.
	overdueDelay = 2 * time.Second
	// rewriteInterval is how often an overdue chunk is written again, so that it does not keep every later segment of the log.
	rewriteInterval = 5 * time.Second
)

// OnHeld takes each record of replication.Effects.OnHeld.
func (m *Machine) OnHeld(id replication.StreamID, record *replication.Record) {
	s := m.streams[id]
	if s == nil || !record.IsEntry() {
		return
	} else if known := s.rows.find(record.Index); known != nil && known.hash == record.Hash {
		return
	}
	if decoded, err := media.DecodeIndexRecord(record.Payload); err == nil {
		s.rows.add(decoded, record.Hash)
	}
}

// OnSaved takes each record of replication.Effects.OnSaved, and drops the chunks that it has the last frames of.
func (m *Machine) OnSaved(id replication.StreamID, record *replication.Record) {
	s := m.streams[id]
	if s == nil || record.IsBacklog() {
		return
	}
	entry := s.rows.find(record.Index)
	if entry == nil || record.IsEntry() && record.Hash != entry.hash {
		return
	}
	// Until the entry is saved, it may be a deposed origin's, which names other frames than the saved parts have.
	if entry.saved = entry.saved.With(record.Track); !entry.saved.Contains(media.TrackIndex) {
		return
	}
	for _, named := range entry.tracks[:entry.trackCount] {
		if !named.track.IsVideo() || entry.saved.Contains(named.track) {
			s.settle(entry.session, named.track, named.getFrames())
		}
	}
}

// Settle reports that frames are saved in a part or a backlog record, or need not be.
func (m *Machine) Settle(id replication.StreamID, session uint64, track media.Track, frames media.FrameRange) {
	if s := m.streams[id]; s != nil {
		s.settle(session, track, frames)
	}
}

func (s *stream) settle(session uint64, track media.Track, frames media.FrameRange) {
	s.dropChunks(track, func(chunk *heldChunk) bool {
		for number := max(frames.First, chunk.First); chunk.session == session && number < min(frames.End, chunk.End); number++ {
			chunk.savedFrames |= 1 << (number - chunk.First)
		}
		return chunk.savedFrames == 1<<(chunk.End-chunk.First)-1
	})
}

// sweepChunks drops the overdue chunks that are not logged, writes the others again, and reports whether s has any left.
func (m *Machine) sweepChunks(s *stream) (hasChunks bool) {
	for track := range media.Track(media.TrackCount) {
		s.dropChunks(track, func(chunk *heldChunk) bool {
			if chunk.sequence == 0 {
				return m.now >= chunk.arrivedAt+overdueDelay
			}
			if m.now >= chunk.writtenAt+rewriteInterval {
				m.writeChunk(s, track, chunk, "")
			}
			return false
		})
		hasChunks = hasChunks || len(s.held[track]) > 0
	}
	return hasChunks
}

// Restore takes a write of an earlier process from the chunk log.
func (m *Machine) Restore(sequence uint64, encoded []byte) error {
	chunk, err := media.DecodeSourceChunk(encoded)
	if err != nil {
		return err
	}
	s, held := m.getOrAddStream(findStreamID(chunk.Channel, chunk.Epoch)), newHeldChunk(&chunk.Chunk, encoded, 0)
	held.sequence, held.isRestored, held.isFlushed, held.isFlushedByPeer = sequence, true, true, true
	s.dropChunks(chunk.Track, func(earlier *heldChunk) bool {
		return earlier.session == held.session && earlier.FrameRange == held.FrameRange
	})
	s.held[chunk.Track] = append(s.held[chunk.Track], held)
	return nil
}

// listChunks yields the held chunks of all tracks.
func (s *stream) listChunks(yield func(*heldChunk) bool) {
	for _, chunks := range &s.held {
		for position := range chunks {
			if !yield(&chunks[position]) {
				return
			}
		}
	}
}

func (s *stream) containsChunk(matches func(*heldChunk) bool) bool {
	for chunk := range s.listChunks {
		if matches(chunk) {
			return true
		}
	}
	return false
}

// FindFirstNeeded returns the lowest sequence of the chunk log that m needs, or limit if that is lower.
func (m *Machine) FindFirstNeeded(limit uint64) uint64 {
	first := limit
	if len(m.unflushed) > 0 {
		first = min(first, m.unflushed[0].sequence)
	}
	for _, s := range m.order {
		for chunk := range s.listChunks {
			if chunk.sequence != 0 {
				first = min(first, chunk.sequence)
			}
		}
	}
	return first
}

func (m *Machine) isOverdue(chunk *heldChunk) bool {
	return chunk.isRestored || chunk.isFlushed && m.now >= chunk.arrivedAt+overdueDelay
}

// ListOverdueStreams returns the streams for which ListOverdueChunks returns any.
func (m *Machine) ListOverdueStreams() (ids []replication.StreamID) {
	for _, s := range m.order {
		if s.containsChunk(m.isOverdue) {
			ids = append(ids, s.id)
		}
	}
	return ids
}

// ListOverdueChunks returns the logged chunks whose frames viewers may have got, and that no saved part is known to
// have. The caller has the current origin save them, and then calls Settle.
func (m *Machine) ListOverdueChunks(id replication.StreamID) (chunks []*media.SourceChunk) {
	if s := m.streams[id]; s != nil {
		for held := range s.listChunks {
			if m.isOverdue(held) {
				// The chunk has been decoded or encoded here before.
				if chunk, err := media.DecodeSourceChunk(held.encoded); err == nil {
					chunks = append(chunks, chunk)
				}
			}
		}
	}
	return chunks
}

// HasLoggedChunks reports whether any generation of channel has a logged chunk that no saved part is known to have.
func (m *Machine) HasLoggedChunks(channel string) bool {
	return slices.ContainsFunc(m.order, func(s *stream) bool {
		return s.id.Channel == channel && s.containsChunk(func(chunk *heldChunk) bool { return chunk.sequence != 0 })
	})
}
