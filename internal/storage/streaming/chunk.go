package streaming

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// maxHeldChunks limits the chunks of a track whose parts are not saved: 8 s at 60 frames a second.
const maxHeldChunks = 480

// chunkName identifies the frames of a chunk within a track.
type chunkName struct {
	epoch, session uint64
	media.FrameRange
}

func getChunkName(chunk *media.Chunk) chunkName {
	return chunkName{chunk.Epoch, chunk.Session, media.FrameRange{First: chunk.FirstFrame, End: chunk.EndFrame()}}
}

// heldChunk is a chunk until saved parts have all its frames. Each notice and saved part
// visits all chunks of its track, so they are held by value, and are not decoded.
type heldChunk struct {
	// encoded is a media.SourceChunk whose payload has payloadSize bytes.
	encoded []byte
	chunkName
	// sequence is that of the chunk's latest flushed write, or of its first queued one. It is 0 if the chunk is not logged.
	sequence             uint64
	arrivedAt, writtenAt time.Duration
	payloadSize          uint32
	// savedFrames has a bit for each frame that is in a saved part.
	savedFrames uint32
	// isRestored is true if an earlier process has logged the chunk.
	isRestored, isImmediate    bool
	isFlushed, isFlushedByPeer bool
}

func newHeldChunk(chunk *media.Chunk, encoded []byte, now time.Duration) heldChunk {
	return heldChunk{encoded: encoded, chunkName: getChunkName(chunk), arrivedAt: now, payloadSize: uint32(len(chunk.Payload)), isImmediate: chunk.IsImmediate}
}

// logWrite is a queued write. Saved parts may replace its chunk before it is flushed.
type logWrite struct {
	// heldSequence is heldChunk.sequence, which is sequence unless sweepChunks has written the chunk again.
	sequence, heldSequence uint64
	stream                 *stream
	chunkName
	// from is the origin that sent the chunk. It is empty on that origin.
	from        string
	track       media.Track
	isImmediate bool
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
	now := m.effects.Now()
	for _, chunk := range chunks {
		m.appendChunk(s, markChunk(chunk, s.ending.isAnnounced), peers, replication.RankTrack(chunk.Track, renditions), now)
	}
}

func (m *Machine) appendChunk(s *stream, chunk *media.SourceChunk, peers []*peer, rank uint8, now time.Time) {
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
		encoded := chunk.Encode()
		chunk.Payload = encoded[len(encoded)-len(chunk.Payload):]
		held := s.hold(chunk.Track, newHeldChunk(&chunk.Chunk, encoded, m.now))
		if isLogged := held != nil && m.writeChunk(s, chunk.Track, held, ""); !isLogged && !chunk.IsImmediate {
			return
		}
		message := replication.NewMediaMessage(chunk.Channel, chunk.Track, rank, now)
		message.Kind, message.Header = LinkKind, chunkHeader
		for _, other := range receivers {
			if message.Payload = encoded; other.ending.isAnnounced {
				message.Payload = markChunk(chunk, true).Encode()
			}
			m.effects.Send(other.name, message)
			extendNotice(&other.sent, chunk.Track, getChunkName(&chunk.Chunk))
			losesEveryFollower = losesEveryFollower && other.ending.isAnnounced
		}
	}
	if isNeededHere && (chunk.IsImmediate || len(receivers) > 0) {
		m.effects.OnChunk(&markChunk(chunk, losesEveryFollower && !chunk.IsImmediate).Chunk)
	}
}

func (m *Machine) receiveChunk(from string, channel, encoded []byte) error {
	chunk := &m.received
	if err := chunk.DecodeAfterChannel(encoded); err != nil {
		return err
	}
	s := m.findStream(channel, chunk.Epoch)
	if s == nil {
		s = m.getOrAddStream(findStreamID(string(channel), chunk.Epoch))
	}
	held := s.hold(chunk.Track, newHeldChunk(&chunk.Chunk, encoded, m.now))
	if held == nil {
		return nil
	}
	held.isFlushedByPeer = s.flushedByOrigin.Covers(&chunk.Chunk)
	// A chunk that is not admitted still completes references, and the replica refuses those itself.
	if m.replication.AdmitsChunks(s.id, from, chunk.Epoch-media.FirstIndex(s.id.Generation)) &&
		(m.writeChunk(s, chunk.Track, held, from) || chunk.IsImmediate) && s.tracks.Contains(chunk.Track) {
		passed := chunk.Chunk
		passed.Channel, passed.IsEnding = s.id.Channel, chunk.IsEnding || s.ending.isAnnounced
		m.effects.OnChunk(&passed)
	}
	m.retryParked(s, chunk.Track)
	return nil
}

// hold returns nil if s has no room for chunk. The result is valid until the chunks of track change.
func (s *stream) hold(track media.Track, chunk heldChunk) *heldChunk {
	count := len(s.held[track])
	if count >= maxHeldChunks {
		return nil
	}
	s.held[track] = append(s.held[track], chunk)
	return &s.held[track][count]
}

// dropChunks removes the chunks of track for which isDropped, which may change them, returns true.
func (s *stream) dropChunks(track media.Track, isDropped func(*heldChunk) bool) {
	chunks, count := s.held[track], 0
	for position := range chunks {
		if !isDropped(&chunks[position]) {
			if count < position {
				chunks[count] = chunks[position]
			}
			count++
		}
	}
	clear(chunks[count:])
	s.held[track] = chunks[:count]
}

func (m *Machine) writeChunk(s *stream, track media.Track, chunk *heldChunk, from string) bool {
	sequence := m.effects.Write(chunk.encoded)
	if sequence == 0 {
		return false
	}
	if chunk.writtenAt = m.now; chunk.sequence == 0 {
		chunk.sequence = sequence
	}
	m.unflushed = append(m.unflushed, logWrite{sequence, chunk.sequence, s, chunk.chunkName, from, track, chunk.isImmediate})
	return true
}

// findChunk returns nil if the chunk of w is no longer held.
func (w *logWrite) findChunk() *heldChunk {
	chunks := w.stream.held[w.track]
	for position := len(chunks) - 1; position >= 0; position-- {
		if chunks[position].sequence == w.heldSequence {
			return &chunks[position]
		}
	}
	return nil
}

// OnFlushed reports that the writes up to sequence are on disk.
func (m *Machine) OnFlushed(sequence uint64) {
	count := 0
	for ; count < len(m.unflushed) && m.unflushed[count].sequence <= sequence; count++ {
		write := &m.unflushed[count]
		chunk := write.findChunk()
		if chunk != nil {
			chunk.sequence, chunk.isFlushed = write.sequence, true
		}
		// No hub waits for an immediate chunk, or for a second write.
		if write.isImmediate || write.sequence != write.heldSequence {
			continue
		}
		m.notifyPeers(write)
		if chunk != nil {
			m.addIfSaved(write.stream, write.track, chunk)
		}
	}
	m.unflushed = slices.Delete(m.unflushed, 0, count)
	m.sendNotices()
}

// notifyPeers adds a flushed write to the notices for the peers that may wait for it.
func (m *Machine) notifyPeers(write *logWrite) {
	if write.from != "" {
		// The origin's lease may not have arrived yet.
		if origin := write.stream.findPeer(write.from); origin == nil || origin.tracks.Contains(write.track) {
			m.addNotice(write.from, write.stream, write.track, write.chunkName)
		}
		return
	}
	for _, other := range write.stream.peers {
		if other.tracks.Contains(write.track) {
			m.addNotice(other.name, write.stream, write.track, write.chunkName)
		}
	}
}

// receiveFlushed takes a notice from a follower on the origin, or from the origin on a follower.
func (m *Machine) receiveFlushed(s *stream, notice *media.ChunkNotice) {
	for track, frames := range notice.Frames {
		if frames.First == frames.End {
			continue
		}
		extendNotice(&s.flushedByOrigin, media.Track(track), chunkName{notice.Epoch, notice.Session, frames})
		for position := range s.held[track] {
			if chunk := &s.held[track][position]; !chunk.isFlushedByPeer && notice.CoversFrames(chunk.epoch, chunk.session, media.Track(track), chunk.FrameRange) {
				chunk.isFlushedByPeer = true
				m.addIfSaved(s, media.Track(track), chunk)
			}
		}
	}
	m.sendNotices()
}
