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
	// maxRows is the number of entries, about 6 s, whose parts can settle chunks.
	maxRows = 32
)

// row is an entry, and which of its slots are saved.
type row struct {
	*media.IndexEntry
	hash      uint64
	audioSize int
	saved     media.TrackSet
}

func (s *stream) findRow(index uint64) *row {
	for _, candidate := range slices.Backward(s.rows) {
		if candidate.Index == index {
			return candidate
		}
	}
	return nil
}

// OnHeld takes each record of replication.Effects.OnHeld.
func (m *Machine) OnHeld(id replication.StreamID, record *replication.Record) {
	s := m.streams[id]
	if s == nil || !record.IsEntry() {
		return
	} else if known := s.findRow(record.Index); known != nil && known.hash == record.Hash {
		return
	}
	if decoded, err := media.DecodeIndexRecord(record.Payload); err == nil {
		s.rows = append(slices.Delete(s.rows, 0, max(len(s.rows)+1-maxRows, 0)), &row{IndexEntry: &decoded.Entry, hash: record.Hash, audioSize: len(decoded.Audio)})
	}
}

// OnSaved takes each record of replication.Effects.OnSaved, and drops the chunks that it has the last frames of.
func (m *Machine) OnSaved(id replication.StreamID, record *replication.Record) {
	s := m.streams[id]
	if s == nil || record.IsBacklog() {
		return
	}
	entry := s.findRow(record.Index)
	if entry == nil || record.IsEntry() && record.Hash != entry.hash {
		return
	}
	// Until the entry is saved, it may be a deposed origin's, which names other frames than the saved parts have.
	if entry.saved = entry.saved.With(record.Track); !entry.saved.Contains(media.TrackIndex) {
		return
	}
	for _, trackEntry := range entry.Tracks {
		if !trackEntry.Track.IsVideo() || entry.saved.Contains(trackEntry.Track) {
			s.settle(entry.Session, trackEntry.Track, media.FrameRange{First: trackEntry.FirstFrame, End: trackEntry.EndFrame()})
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
	s.held[track] = slices.DeleteFunc(s.held[track], func(chunk *heldChunk) bool {
		for number := max(frames.First, chunk.FirstFrame); chunk.Session == session && number < min(frames.End, chunk.EndFrame()); number++ {
			chunk.savedFrames |= 1 << (number - chunk.FirstFrame)
		}
		return chunk.savedFrames == 1<<chunk.FrameCount-1
	})
}

// sweepChunks drops the overdue chunks that are not logged, writes the others again, and reports whether s has any left.
func (m *Machine) sweepChunks(s *stream) (hasChunks bool) {
	for track := range s.held {
		s.held[track] = slices.DeleteFunc(s.held[track], func(chunk *heldChunk) bool {
			if chunk.sequence == 0 {
				return m.now >= chunk.arrivedAt+overdueDelay
			}
			if m.now >= chunk.writtenAt+rewriteInterval {
				m.writeChunk(s, chunk)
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
	s := m.getOrAddStream(findStreamID(chunk.Channel, chunk.Epoch))
	s.held[chunk.Track] = append(slices.DeleteFunc(s.held[chunk.Track], func(earlier *heldChunk) bool {
		return earlier.Session == chunk.Session && earlier.FirstFrame == chunk.FirstFrame && earlier.FrameCount == chunk.FrameCount
	}), &heldChunk{SourceChunk: chunk, encoded: encoded, sequence: sequence, isRestored: true, isFlushed: true, isFlushedByPeer: true})
	return nil
}

// FindFirstNeeded returns the lowest sequence of the chunk log that m needs, or limit if that is lower.
func (m *Machine) FindFirstNeeded(limit uint64) uint64 {
	first := limit
	if len(m.unflushed) > 0 {
		first = min(first, m.unflushed[0].sequence)
	}
	for _, s := range m.order {
		for _, chunks := range s.held {
			for _, chunk := range chunks {
				if chunk.sequence != 0 {
					first = min(first, chunk.sequence)
				}
			}
		}
	}
	return first
}

// ListOverdueStreams returns the streams for which ListOverdueChunks returns any.
func (m *Machine) ListOverdueStreams() (ids []replication.StreamID) {
	for _, s := range m.order {
		if len(m.ListOverdueChunks(s.id)) > 0 {
			ids = append(ids, s.id)
		}
	}
	return ids
}

// ListOverdueChunks returns the logged chunks whose frames viewers may have got, and that no saved part is known to
// have. The caller has the current origin save them, and then calls Settle.
func (m *Machine) ListOverdueChunks(id replication.StreamID) (chunks []*media.SourceChunk) {
	if s := m.streams[id]; s != nil {
		for _, held := range s.held {
			for _, chunk := range held {
				if chunk.isRestored || chunk.isFlushed && m.now >= chunk.arrivedAt+overdueDelay {
					chunks = append(chunks, chunk.SourceChunk)
				}
			}
		}
	}
	return chunks
}

// HasLoggedChunks reports whether any generation of channel has a logged chunk that no saved part is known to have.
func (m *Machine) HasLoggedChunks(channel string) bool {
	return slices.ContainsFunc(m.order, func(s *stream) bool {
		return s.id.Channel == channel && slices.ContainsFunc(s.held[:], func(held []*heldChunk) bool {
			return slices.ContainsFunc(held, func(chunk *heldChunk) bool { return chunk.sequence != 0 })
		})
	})
}
