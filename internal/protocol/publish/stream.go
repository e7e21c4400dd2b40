package publish

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

const (
	// headerSize covers a message's type and its 16-bit body length.
	headerSize = 3
	// maxBodySize is the body size limit of every message.
	maxBodySize = MaxFragmentSize + 64
	// initialBufferSize holds every message that an idle connection receives.
	initialBufferSize = 1024
	// maxBatchLength bounds the work that a caller of ReadBatch does at once.
	maxBatchLength = 32
)

// Append appends the encoding of message to buffer.
func Append[M Message](buffer []byte, message M) []byte {
	start := len(buffer)
	buffer, kind := message.appendBody(append(buffer, 0, 0, 0))
	buffer[start] = byte(kind)
	binary.BigEndian.PutUint16(buffer[start+1:], uint16(len(buffer)-start-headerSize))
	return buffer
}

// Reader decodes the messages of one connection.
type Reader struct {
	source *bufio.Reader
	// partial holds each track's incomplete video frame.
	partial [media.TrackCount]Fragment
	// budget, unless nil, includes reservedBytes, the sizes of those frames.
	budget        *FrameBudget
	reservedBytes [media.TrackCount]int
	// batch is the latest result of ReadBatch, which points into frames and fragments.
	batch     []Message
	frames    []Frame
	fragments []Fragment
}

// NewReader returns a Reader of source.
func NewReader(source io.Reader) *Reader {
	return &Reader{source: bufio.NewReaderSize(source, initialBufferSize)}
}

// ReadHello reads the first message of a connection. It reads no other message
// type, so an unauthenticated peer cannot start a frame.
func (r *Reader) ReadHello() (Hello, error) {
	kind, body, err := r.readBody()
	if err != nil {
		return Hello{}, err
	}
	if kind != typeHello {
		return Hello{}, fmt.Errorf("first message has type %d, expected Hello", kind)
	}
	reader := wire.NewReader(body)
	hello := Hello{Lane: Lane(reader.ReadUint8()), Channel: reader.ReadString(), StreamKey: reader.ReadString()}
	if hello.Lane > LaneVideo {
		reader.Fail(fmt.Errorf("lane %d must be 0 or 1", hello.Lane))
	}
	return hello, reader.Err()
}

// Read returns the next message, which the caller may retain. It skips unknown
// message types and trailing fields, which later versions may add.
func (r *Reader) Read() (Message, error) {
	batch, err := r.readMessages(1)
	if err != nil {
		return nil, err
	}
	switch message := batch[0].(type) {
	case *Frame:
		return *message, nil
	case *Fragment:
		return *message, nil
	}
	return batch[0], nil
}

// ReadBatch is Read for the next message and those that have arrived with it. An error follows the messages that it returns.
// To save allocations, the batch has *Frame and *Fragment. It and they are valid until the next call, and their Data is the caller's.
func (r *Reader) ReadBatch() ([]Message, error) { return r.readMessages(maxBatchLength) }

func (r *Reader) readMessages(maxCount int) ([]Message, error) {
	r.batch, r.frames, r.fragments = r.batch[:0], r.frames[:0], r.fragments[:0]
	for len(r.batch) == 0 || len(r.batch) < maxCount && r.hasMessage() {
		kind, body, err := r.readBody()
		if err != nil {
			return r.batch, err
		}
		reader := wire.NewReader(body)
		message := r.decode(kind, &reader)
		if err := reader.Err(); err != nil {
			return r.batch, fmt.Errorf("decode a message of type %d: %w", kind, err)
		}
		if message != nil {
			r.batch = append(r.batch, message)
		}
	}
	return r.batch, nil
}

// hasMessage reports whether readBody would return without a read.
func (r *Reader) hasMessage() bool {
	buffered, _ := r.source.Peek(r.source.Buffered()) // That cannot fail.
	return len(buffered) >= headerSize && len(buffered) >= headerSize+int(binary.BigEndian.Uint16(buffered[1:]))
}

// readBody returns a body that is valid until the next call.
func (r *Reader) readBody() (messageType, []byte, error) {
	header, err := r.source.Peek(headerSize)
	if err != nil {
		return 0, nil, err
	}
	kind, size := messageType(header[0]), int(binary.BigEndian.Uint16(header[1:]))
	if size > maxBodySize {
		return 0, nil, fmt.Errorf("message body size %d exceeds the limit %d", size, maxBodySize)
	}
	if headerSize+size > r.source.Size() {
		// The small reader stays below the large one, and is bypassed once it is empty.
		r.source = bufio.NewReaderSize(r.source, 2*(headerSize+maxBodySize))
	}
	message, err := r.source.Peek(headerSize + size)
	if err != nil {
		return 0, nil, err
	}
	_, err = r.source.Discard(len(message))
	return kind, message[headerSize:], err
}

func (r *Reader) decode(kind messageType, reader *wire.Reader) Message {
	switch kind {
	case typeRoute:
		return Route{
			IsOrigin: reader.ReadBool(), Term: readTerm(reader), SelfURL: reader.ReadString(), URLs: readURLs(reader),
			Version: int(readOptional(reader, math.MaxInt32)),
		}
	case typeStandbys:
		return Standbys{URLs: readURLs(reader)}
	case typeRefusal:
		return Refusal{Code: RefusalCode(reader.ReadUint8()), Reason: reader.ReadString()}
	case typePing:
		return Ping{Value: reader.ReadUvarint()}
	case typePong:
		return Pong{Value: reader.ReadUvarint(), Time: time.UnixMicro(reader.ReadVarint())}
	case typeClaim:
		return Claim{Reason: ClaimReason(reader.ReadUint8())}
	case typeStart:
		start := Start{Term: readTerm(reader), Session: reader.ReadUvarint()}
		for track := range start.FirstUnacknowledged {
			start.FirstUnacknowledged[track] = reader.ReadUvarint()
		}
		start.Version, start.IsOnNode, start.IsReplaced = int(readOptional(reader, math.MaxInt32)), readOptional(reader, 1) == 1, readOptional(reader, 1) == 1
		return start
	case typeConfig:
		return Config{
			Track: readMediaTrack(reader), Data: bytes.Clone(reader.ReadFixed(uint64(readSize(reader, MaxConfigSize)))),
			Bitrate: readSize(reader, math.MaxInt32), Codec: media.Codec(readOptional(reader, math.MaxUint8)),
		}
	case typeFrame:
		frame := readFrame(reader)
		if len(frame.Data) > 0 {
			frame.Data = append(allocateFrameData(len(frame.Data)), frame.Data...)
		}
		r.frames = append(r.frames, frame)
		return &r.frames[len(r.frames)-1]
	case typeFragment:
		return r.assembleFrame(reader)
	case typeAcknowledgement:
		return Acknowledgement{
			Track: readMediaTrack(reader), FirstFrame: reader.ReadUvarint(), FrameCount: readSize(reader, math.MaxInt32),
			Saved: reader.ReadBool(), PartIndex: reader.ReadUvarint(), Hash: reader.ReadUint64(), IsBacklog: readOptional(reader, 1) != 0,
		}
	case typeResume:
		return Resume{Term: readTerm(reader)}
	case typeTargetBitrate:
		return TargetBitrate{Bitrate: readSize(reader, math.MaxInt32)}
	case typeCreditRequest:
		return CreditRequest{Bytes: readSize(reader, math.MaxInt32)}
	case typeCredit:
		return readCredit(reader)
	case typeSendInterval:
		return readSendInterval(reader)
	case typeFinish:
		return Finish{EndShow: reader.ReadBool()}
	}
	return nil
}

// assembleFrame returns nil until a fragment completes its frame.
func (r *Reader) assembleFrame(reader *wire.Reader) Message {
	fragment := Fragment{
		Track: readMediaTrack(reader), Number: reader.ReadUvarint(),
		Size: readSize(reader, MaxVideoFrameSize), Offset: readSize(reader, MaxVideoFrameSize), Data: reader.ReadRemaining(),
	}
	frame := &r.partial[fragment.Track]
	if fragment.Offset == 0 {
		*frame = Fragment{Track: fragment.Track, Number: fragment.Number, Size: fragment.Size}
	}
	if !fragment.Track.IsVideo() || fragment.Number != frame.Number || fragment.Offset != len(frame.Data) ||
		fragment.Offset+len(fragment.Data) > frame.Size {
		reader.Fail(fmt.Errorf("fragment at offset %d does not continue frame %d of track %s", fragment.Offset, fragment.Number, fragment.Track))
		return nil
	}
	incompleteSize := frame.Size
	if fragment.Offset+len(fragment.Data) == frame.Size {
		incompleteSize = 0
	}
	if err := r.reserveFrame(fragment.Track, incompleteSize); err != nil {
		reader.Fail(err)
		return nil
	}
	if frame.Data == nil {
		frame.Data = allocateFrameData(frame.Size)
	}
	if frame.Data = append(frame.Data, fragment.Data...); len(frame.Data) < frame.Size {
		return nil
	}
	r.fragments, *frame = append(r.fragments, *frame), Fragment{}
	return &r.fragments[len(r.fragments)-1]
}
