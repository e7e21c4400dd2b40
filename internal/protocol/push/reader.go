package push

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// Reader decodes the body of a push response.
type Reader struct {
	// ReuseBuffer makes Part.Data and Chunk.Data valid only until the next
	// ReadMessage, which saves one allocation for each.
	ReuseBuffer bool

	source *bufio.Reader
	buffer []byte
}

// NewReader returns a Reader at the start of a response body.
func NewReader(body io.Reader) *Reader { return &Reader{source: bufio.NewReaderSize(body, 512)} }

// ReadMessage returns the next message of a known type. The error is io.EOF
// only if the body ends between two messages.
func (r *Reader) ReadMessage() (Message, error) {
	for {
		messageType, err := r.source.ReadByte()
		if err != nil {
			return nil, err
		}
		body, err := r.readBody(Type(messageType))
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return nil, fmt.Errorf("read push message of type %d: %w", messageType, err)
		}
		if message, err := DecodeMessage(Type(messageType), body); message != nil || err != nil {
			return message, err
		}
	}
}

func (r *Reader) readBody(messageType Type) ([]byte, error) {
	size, err := binary.ReadUvarint(r.source)
	if err != nil {
		return nil, err
	}
	if size > MaxMessageSize {
		return nil, fmt.Errorf("size %d exceeds the limit %d", size, MaxMessageSize)
	}
	var body []byte
	if r.ReuseBuffer && (messageType == TypePart || messageType == TypeChunk || messageType == TypePadding) {
		r.buffer = slices.Grow(r.buffer[:0], int(size))
		body = r.buffer[:size]
	} else {
		body = make([]byte, size)
	}
	_, err = io.ReadFull(r.source, body)
	return body, err
}

// DecodeMessage decodes the body of one message. The result aliases body, and
// is nil for an unknown type.
func DecodeMessage(messageType Type, body []byte) (Message, error) {
	var message Message
	reader := wire.NewReader(body)
	switch messageType {
	case TypeStatus:
		message = readStatus(&reader)
	case TypeEntry:
		message = readEntry(&reader)
	case TypeInit:
		message = Init{
			Track: media.ReadTrack(&reader), Version: uint32(reader.ReadUvarint()), Codec: reader.ReadString(), Data: reader.ReadRemaining(),
		}
	case TypePart:
		message = readPart(&reader)
	case TypeGap:
		message = Gap{Track: media.ReadTrack(&reader), Cause: Cause(reader.ReadUint8()), From: reader.ReadUvarint(), To: reader.ReadUvarint()}
	case TypeSwitch:
		message = readSwitch(&reader)
	case TypeChunk:
		message = readChunk(&reader)
	case TypeMove:
		move := Move{URL: reader.ReadString()}
		if reader.Len() > 0 {
			move.Site = reader.ReadString()
		}
		message = move
	case TypeEnd:
		message = End{Reason: EndReason(reader.ReadUint8())}
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("decode a %d-byte push message of type %d: %w", len(body), messageType, err)
	}
	return message, nil
}

// DecodePart decodes the body of a message of TypePart. The result aliases body.
func DecodePart(body []byte) (Part, error) {
	reader := wire.NewReader(body)
	part := readPart(&reader)
	if err := reader.Err(); err != nil {
		return Part{}, fmt.Errorf("decode a %d-byte part message: %w", len(body), err)
	}
	return part, nil
}

func readSwitch(reader *wire.Reader) Switch {
	message := Switch{Track: media.ReadTrack(reader)}
	if reader.Len() > 0 {
		message.Reason, message.Index, message.Bandwidth = SwitchReason(reader.ReadUint8()), reader.ReadUvarint(), int(reader.ReadUvarint())
	}
	return message
}

func readPart(reader *wire.Reader) Part {
	return Part{Track: media.ReadTrack(reader), Index: reader.ReadUvarint(), Data: reader.ReadRemaining()}
}

func readStatus(reader *wire.Reader) Status {
	status := Status{
		ServerTime: time.UnixMicro(int64(reader.ReadUvarint())),
		ContentAge: time.Duration(reader.ReadUvarint()) * time.Millisecond,
		Degraded:   reader.ReadBool(),
		Available:  media.TrackSet(reader.ReadUint8()),
		Isolated:   reader.Len() > 0 && reader.ReadBool(),
	}
	if reader.Len() > 0 {
		status.DelayIncrease = time.Duration(reader.ReadUvarint()) * time.Millisecond
	}
	return status
}
