package streaming

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport/link"
	"github.com/sobel-market/livedge/internal/protocol/wire"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// LinkKind is the kind of link message whose header has one chunk or reference, or any number of the other messages.
const LinkKind link.Kind = 17

// Each message starts with its type. The values are part of the wire format.
const (
	// typeChunk has an encoded media.SourceChunk as its payload.
	typeChunk = iota + 1
	// typeReference has a reference, and the part's bytes before its frames as its payload.
	typeReference
	// typeLease has a stream, the tracks that the sender needs, and whether it answers a lease.
	typeLease
	// typeFlushed has a media.ChunkNotice of frames that the sender has flushed.
	typeFlushed
	// typeResend asks for the whole proposal of a media.PartKey.
	typeResend
)

const (
	// controlLifetime and maxBatchBytes are as for replication's control messages.
	controlLifetime = 2 * time.Second
	maxBatchBytes   = 32 << 10
)

var chunkHeader = []byte{typeChunk}

type batch struct {
	to     string
	header []byte
}

// addControl appends a message of messageType to the batch for the peer called to. appendBody appends the rest of it.
func (m *Machine) addControl(to string, messageType byte, appendBody func([]byte) []byte) {
	position := 0
	for position < len(m.batches) && (m.batches[position].to != to || len(m.batches[position].header) >= maxBatchBytes) {
		position++
	}
	if position == len(m.batches) {
		m.batches = append(m.batches, batch{to: to, header: make([]byte, 0, 128)})
	}
	m.batches[position].header = appendBody(append(m.batches[position].header, messageType))
}

// Flush sends the control messages that other methods have queued.
func (m *Machine) Flush() {
	for _, queued := range m.batches {
		m.effects.Send(queued.to, link.Message{Kind: LinkKind, Class: link.Control, Header: queued.header, Deadline: m.effects.Now().Add(controlLifetime)})
	}
	clear(m.batches)
	m.batches = m.batches[:0]
}

// Receive handles a link message of LinkKind from the node called from.
func (m *Machine) Receive(from string, header, payload []byte) error {
	reader := wire.NewReader(header)
	for reader.Len() > 0 && reader.Err() == nil {
		switch messageType := reader.ReadUint8(); messageType {
		case typeChunk:
			return m.receiveChunk(from, payload)
		case typeReference:
			if received := readReference(&reader, from, payload); reader.Err() == nil {
				m.receiveReference(received)
			}
		case typeLease:
			id := replication.StreamID{Channel: reader.ReadString(), Generation: uint32(reader.ReadUvarint())}
			if tracks, isAnswer := media.TrackSet(reader.ReadUint8()), reader.ReadBool(); reader.Err() == nil {
				m.receiveLease(from, id, tracks, isAnswer)
			}
		case typeFlushed:
			if notice := media.ReadChunkNotice(&reader); reader.Err() == nil {
				m.receiveFlushed(&notice)
			}
		case typeResend:
			if key := media.ReadPartKey(&reader); reader.Err() == nil {
				m.resendProposal(from, key)
			}
		default:
			reader.Fail(fmt.Errorf("streaming message type %d is not supported, expected %d to %d", messageType, typeChunk, typeResend))
		}
	}
	return reader.Err()
}

func (m *Machine) sendLease(to string, s *stream, isAnswer bool) {
	m.addControl(to, typeLease, func(buffer []byte) []byte {
		buffer = binary.AppendUvarint(wire.AppendBytes(buffer, s.id.Channel), uint64(s.id.Generation))
		return wire.AppendBool(append(buffer, byte(s.tracks)), isAnswer)
	})
}
