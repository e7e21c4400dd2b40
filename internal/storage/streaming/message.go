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
		m.batches = append(m.batches, batch{to: to, header: make([]byte, 0, 256)})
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

// message is one of the messages of a header. Only the fields of its type are set.
type message struct {
	messageType byte
	// channel aliases the header, or the payload of a chunk.
	channel []byte
	// generation, tracks and isAnswer are those of typeLease.
	generation uint32
	tracks     media.TrackSet
	isAnswer   bool
	// notice has no Channel.
	notice media.ChunkNotice
	// body follows the type of typeReference and typeResend.
	body wire.Reader
}

// read sets m to the next message of reader. It does not decode a chunk or a reference, and does not allocate.
func (m *message) read(reader *wire.Reader, payload []byte) {
	*m = message{messageType: reader.ReadUint8()}
	if m.messageType == typeChunk {
		m.channel = media.GetChunkChannel(payload)
		reader.ReadRemaining()
		return
	}
	m.body = *reader
	switch m.channel = reader.ReadBytes(); m.messageType {
	case typeReference:
		reader.ReadRemaining()
	case typeLease:
		m.generation, m.tracks, m.isAnswer = uint32(reader.ReadUvarint()), media.TrackSet(reader.ReadUint8()), reader.ReadBool()
	case typeFlushed:
		m.notice.ReadAfterChannel(reader)
	case typeResend:
		*reader = m.body
		media.ReadPartKey(reader)
	default:
		reader.Fail(fmt.Errorf("streaming message type %d is not supported, expected %d to %d", m.messageType, typeChunk, typeResend))
	}
}

// SplitMessages calls visit with each message in the header of a link message of LinkKind, and its channel.
// Both alias the arguments. Machine.Receive takes any concatenation of these messages, with the same payload.
func SplitMessages(header, payload []byte, visit func(channel, message []byte)) error {
	var next message
	reader := wire.NewReader(header)
	for reader.Len() > 0 {
		start := len(header) - reader.Len()
		if next.read(&reader, payload); reader.Err() == nil {
			visit(next.channel, header[start:len(header)-reader.Len()])
		}
	}
	return reader.Err()
}

// Receive handles a link message of LinkKind from the node called from.
func (m *Machine) Receive(from string, header, payload []byte) error {
	var next message
	reader := wire.NewReader(header)
	for reader.Len() > 0 {
		if next.read(&reader, payload); reader.Err() != nil {
			break
		}
		switch next.messageType {
		case typeChunk:
			return m.receiveChunk(from, next.channel, payload)
		case typeReference:
			received := readReference(&next.body, from, payload)
			if next.body.Err() == nil {
				m.receiveReference(received)
			}
			return next.body.Err()
		case typeLease:
			m.receiveLease(from, replication.StreamID{Channel: string(next.channel), Generation: next.generation}, next.tracks, next.isAnswer)
		case typeFlushed:
			if s := m.findStream(next.channel, next.notice.Epoch); s != nil {
				m.receiveFlushed(s, &next.notice)
			}
		case typeResend:
			m.resendProposal(from, media.ReadPartKey(&next.body))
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
