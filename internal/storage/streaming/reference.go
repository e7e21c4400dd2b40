package streaming

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport/link"
	"github.com/sobel-market/livedge/internal/protocol/wire"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

const (
	// chunkTimeout is how long a reference waits for a chunk that its link may be repairing.
	chunkTimeout = 150 * time.Millisecond
	// proposalLifetime is how long an origin can send a proposal again. Replication has retried it by then.
	proposalLifetime = 1500 * time.Millisecond
)

// reference is a proposal without the frames of its part, which are those of trackEntry.
type reference struct {
	key            media.PartKey
	epoch, session uint64
	trackEntry     media.TrackEntry
	hash           uint64
	// header is that of the proposal's link message, and head is its payload up to the frames.
	header, head []byte
	from         string
	arrivedAt    time.Duration
}

// proposal is a link message that was replaced by a reference.
type proposal struct {
	key       media.PartKey
	message   link.Message
	expiresAt time.Duration
}

func (r *reference) appendHeader(buffer []byte) []byte {
	buffer = append(r.key.AppendTo(append(buffer, typeReference)), byte(r.trackEntry.Track))
	for _, value := range [...]uint64{r.epoch, r.session, r.trackEntry.FirstFrame, uint64(r.trackEntry.FrameCount)} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	buffer = binary.AppendVarint(binary.AppendVarint(buffer, r.trackEntry.StartTicks), r.trackEntry.DurationTicks)
	return append(binary.BigEndian.AppendUint64(buffer, r.hash), r.header...)
}

// readReference is the inverse of reference.appendHeader, after the type.
func readReference(reader *wire.Reader, from string, head []byte) reference {
	result := reference{key: media.ReadPartKey(reader), from: from, head: head}
	trackEntry := &result.trackEntry
	trackEntry.Track, result.epoch, result.session = media.ReadTrack(reader), reader.ReadUvarint(), reader.ReadUvarint()
	trackEntry.FirstFrame, trackEntry.FrameCount = reader.ReadUvarint(), int(reader.ReadUvarint()&math.MaxInt32)
	trackEntry.StartTicks, trackEntry.DurationTicks = reader.ReadVarint(), reader.ReadVarint()
	result.hash, result.header = reader.ReadUint64(), reader.ReadRemaining()
	return result
}

// SendReference sends message to the peer called to without its frames, if it is the first live proposal
// of a part whose frames the peer was sent as chunks. It reports whether it did.
func (m *Machine) SendReference(to string, message *replication.Message) bool {
	s := m.streams[message.Stream]
	if s == nil || !message.IsLiveProposal() {
		return false
	}
	record := &message.Records[0]
	receiver, entry, key := s.findPeer(to), s.rows.find(record.Index), s.id.Key(record.Slot)
	if receiver == nil || entry == nil ||
		record.Index < receiver.referencedEnds[record.Track] && slices.ContainsFunc(receiver.proposals, func(sent proposal) bool { return sent.key == key }) {
		return false
	}
	track, headSize := record.Track, 0
	if record.IsEntry() {
		track, headSize = media.TrackAudio, record.Size-entry.audioSize
	}
	trackEntry := entry.findTrack(track)
	if frames := receiver.sent.Frames[track]; !trackEntry.HasOnlyHostFrames() || record.IsEntry() && record.Hash != entry.hash ||
		receiver.sent.Session != entry.session || receiver.sent.Epoch != media.FirstIndex(s.id.Generation)+record.Epoch ||
		trackEntry.FirstFrame < frames.First || trackEntry.EndFrame() > frames.End {
		return false
	}
	whole := message.Encode(message.GetDeadline(m.effects.Now()))
	receiver.proposals = append(receiver.proposals, proposal{key, whole, m.now + proposalLifetime})
	receiver.referencedEnds[record.Track] = max(receiver.referencedEnds[record.Track], record.Index+1)
	sent, replacement := reference{key: key, epoch: receiver.sent.Epoch, session: entry.session, trackEntry: trackEntry, hash: record.Hash, header: whole.Header}, whole
	replacement.Kind, replacement.Header, replacement.Payload = LinkKind, sent.appendHeader(make([]byte, 0, 96+len(whole.Header))), whole.Payload[:headSize]
	m.effects.Send(to, replacement)
	return true
}

func (m *Machine) receiveReference(received reference) {
	if received.arrivedAt = m.now; !m.resolveReference(&received) {
		m.parked = append(m.parked, received)
	}
}

// resolveReference delivers the proposal of target or asks for it, unless a chunk is missing.
func (m *Machine) resolveReference(target *reference) (isResolved bool) {
	s := m.streams[findStreamID(target.key.Channel, target.epoch)]
	if s == nil {
		return false
	}
	payload, isComplete := m.rebuildPayload(s, target)
	if !isComplete {
		return false
	}
	if len(target.head) > 0 {
		payload = slices.Concat(target.head, payload)
	}
	if media.HashPayload(payload) == target.hash {
		m.effects.Deliver(target.from, target.header, payload)
	} else {
		m.addControl(target.from, typeResend, target.key.AppendTo)
	}
	return true
}

func (m *Machine) rebuildPayload(s *stream, target *reference) (payload []byte, isComplete bool) {
	named := target.trackEntry
	m.rebuildChunks = m.rebuildChunks[:0]
	for position := range s.held[named.Track] {
		if held := &s.held[named.Track][position]; held.epoch == target.epoch && held.First < named.EndFrame() && named.FirstFrame < held.End {
			m.rebuildChunks = append(m.rebuildChunks, media.Chunk{
				Track: named.Track, Session: held.session, FirstFrame: held.First, FrameCount: int(held.End - held.First), Payload: held.encoded[len(held.encoded)-int(held.payloadSize):],
			})
		}
	}
	defer clear(m.rebuildChunks)
	chunks := make([]*media.Chunk, 0, media.MaxChunkFrames)
	for position := range m.rebuildChunks {
		chunks = append(chunks, &m.rebuildChunks[position])
	}
	slices.SortFunc(chunks, func(a, b *media.Chunk) int { return cmp.Compare(a.FirstFrame, b.FirstFrame) })
	return media.RebuildPayload(target.session, named, chunks)
}

func (m *Machine) retryParked(s *stream, track media.Track) {
	m.parked = slices.DeleteFunc(m.parked, func(parked reference) bool {
		return parked.trackEntry.Track == track && parked.key.Channel == s.id.Channel && m.resolveReference(&parked)
	})
}

func (m *Machine) requestOverdueProposals() {
	count := 0
	for ; count < len(m.parked) && m.now >= m.parked[count].arrivedAt+chunkTimeout; count++ {
		m.addControl(m.parked[count].from, typeResend, m.parked[count].key.AppendTo)
	}
	m.parked = slices.Delete(m.parked, 0, count)
}

func (m *Machine) resendProposal(to string, key media.PartKey) {
	s := m.streams[findStreamID(key.Channel, key.Index)]
	if s == nil || s.findPeer(to) == nil {
		return
	}
	for _, sent := range s.findPeer(to).proposals {
		if sent.key == key {
			m.effects.Send(to, sent.message)
		}
	}
}
