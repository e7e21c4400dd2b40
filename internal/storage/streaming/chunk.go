package streaming

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// maxHeldChunks limits the chunks of a track whose parts are not saved: 8 s at 60 frames a second.
const maxHeldChunks = 480

// heldChunk is a chunk until saved parts have all its frames.
type heldChunk struct {
	*media.SourceChunk
	encoded []byte
	// from is the origin that sent the chunk. It is empty on that origin, and after a restart.
	from      string
	arrivedAt time.Duration
	// sequence is that of the chunk's latest flushed write, or of its first queued one. It is 0 if the chunk is not logged.
	sequence  uint64
	writtenAt time.Duration
	// isRestored is true if an earlier process has logged the chunk.
	isRestored                 bool
	isFlushed, isFlushedByPeer bool
	// savedFrames has a bit for each frame that is in a saved part.
	savedFrames uint32
}

type logWrite struct {
	sequence uint64
	stream   *stream
	chunk    *heldChunk
}

// AppendChunks streams chunks of one stream, whose origin this node is. renditions are those of its latest entry.
func (m *Machine) AppendChunks(chunks []*media.SourceChunk, renditions media.TrackSet) {
	s := m.streams[findStreamID(chunks[0].Channel, chunks[0].Epoch)]
	if s == nil {
		return
	}
	m.livePeers = m.replication.ListStreamingPeers(m.livePeers[:0], s.id)
	peers := make([]*peer, 0, replication.MaxReplicas)
	for _, other := range s.peers {
		position := slices.IndexFunc(m.livePeers, func(live replication.StreamingPeer) bool { return live.Name == other.name })
		if position >= 0 && other.ending.update(m.now, m.livePeers[position].Capacity) {
			peers = append(peers, other)
		}
	}
	for _, chunk := range chunks {
		m.appendChunk(s, markChunk(chunk, s.ending.isAnnounced), peers, replication.RankTrack(chunk.Track, renditions))
	}
}

func (m *Machine) appendChunk(s *stream, chunk *media.SourceChunk, peers []*peer, rank uint8) {
	isNeededHere := s.tracks.Contains(chunk.Track)
	receivers := make([]*peer, 0, replication.MaxReplicas)
	for _, other := range peers {
		// What this node's hub gets must be flushed on either follower.
		if other.tracks.Contains(chunk.Track) || isNeededHere {
			receivers = append(receivers, other)
		}
	}
	losesEveryFollower := true
	if len(receivers) > 0 || chunk.IsImmediate {
		held := &heldChunk{SourceChunk: chunk, encoded: chunk.Encode(), arrivedAt: m.now}
		chunk.Payload = held.encoded[len(held.encoded)-len(chunk.Payload):]
		if isLogged := s.hold(held) && m.writeChunk(s, held); !isLogged && !chunk.IsImmediate {
			return
		}
		message := replication.NewMediaMessage(chunk.Channel, chunk.Track, rank, m.effects.Now())
		message.Kind, message.Header = LinkKind, chunkHeader
		for _, other := range receivers {
			if message.Payload = held.encoded; other.ending.isAnnounced {
				message.Payload = markChunk(chunk, true).Encode()
			}
			m.effects.Send(other.name, message)
			extendNotice(&other.sent, &chunk.Chunk)
			losesEveryFollower = losesEveryFollower && other.ending.isAnnounced
		}
	}
	if isNeededHere && (chunk.IsImmediate || len(receivers) > 0) {
		m.effects.OnChunk(&markChunk(chunk, losesEveryFollower && !chunk.IsImmediate).Chunk)
	}
}

func (m *Machine) receiveChunk(from string, encoded []byte) error {
	chunk, err := media.DecodeSourceChunk(encoded)
	if err != nil {
		return err
	}
	s := m.getOrAddStream(findStreamID(chunk.Channel, chunk.Epoch))
	held := &heldChunk{SourceChunk: chunk, encoded: encoded, from: from, arrivedAt: m.now, isFlushedByPeer: s.flushedByOrigin.Covers(&chunk.Chunk)}
	if !s.hold(held) {
		return nil
	}
	// A chunk that is not admitted still completes references, and the replica refuses those itself.
	if m.replication.AdmitsChunks(s.id, from, chunk.Epoch-media.FirstIndex(s.id.Generation)) && (m.writeChunk(s, held) || chunk.IsImmediate) && s.tracks.Contains(chunk.Track) {
		m.effects.OnChunk(&markChunk(chunk, s.ending.isAnnounced).Chunk)
	}
	m.retryParked(s, chunk.Track)
	return nil
}

// hold reports whether s has room for chunk.
func (s *stream) hold(chunk *heldChunk) bool {
	if len(s.held[chunk.Track]) >= maxHeldChunks {
		return false
	}
	s.held[chunk.Track] = append(s.held[chunk.Track], chunk)
	return true
}

func (m *Machine) writeChunk(s *stream, chunk *heldChunk) bool {
	sequence := m.effects.Write(chunk.encoded)
	if sequence == 0 {
		return false
	}
	if chunk.writtenAt = m.now; chunk.sequence == 0 {
		chunk.sequence = sequence
	}
	m.unflushed = append(m.unflushed, logWrite{sequence, s, chunk})
	return true
}

// OnFlushed reports that the writes up to sequence are on disk.
func (m *Machine) OnFlushed(sequence uint64) {
	var flushed, saved noticeList
	count := 0
	for ; count < len(m.unflushed) && m.unflushed[count].sequence <= sequence; count++ {
		write := m.unflushed[count]
		chunk := write.chunk
		if chunk.sequence = write.sequence; chunk.isFlushed {
			continue // sweepChunks has written it again.
		}
		if chunk.isFlushed = true; chunk.IsImmediate {
			continue // No hub waits for it.
		} else if chunk.from != "" {
			flushed.add(chunk.from, chunk)
		}
		for _, other := range write.stream.peers {
			if chunk.from == "" && other.tracks.Contains(chunk.Track) {
				flushed.add(other.name, chunk)
			}
		}
		saved.addIfSaved(write.stream, chunk)
	}
	m.unflushed = slices.Delete(m.unflushed, 0, count)
	for _, listed := range flushed {
		m.addControl(listed.to, typeFlushed, listed.AppendTo)
	}
	m.announce(saved)
}

// receiveFlushed takes a notice from a follower on the origin, or from the origin on a follower.
func (m *Machine) receiveFlushed(s *stream, notice *media.ChunkNotice) {
	var saved noticeList
	for track, frames := range notice.Frames {
		if frames.First == frames.End {
			continue
		}
		extendRange(&s.flushedByOrigin, notice.Epoch, notice.Session, media.Track(track), frames)
		for _, chunk := range s.held[track] {
			if !chunk.isFlushedByPeer && notice.Covers(&chunk.Chunk) {
				chunk.isFlushedByPeer = true
				saved.addIfSaved(s, chunk)
			}
		}
	}
	m.announce(saved)
}

func (m *Machine) announce(saved noticeList) {
	for _, listed := range saved {
		m.effects.OnChunksSaved(&listed.ChunkNotice)
	}
}
