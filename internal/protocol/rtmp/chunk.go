// Package rtmp implements the publishing side of RTMP 1.0 and Enhanced RTMP v2
// for H.264 and AAC: a server connection, and a client for synthetic hosts.
package rtmp

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// Message types (RTMP 1.0, sections 5.4 and 7.1).
const (
	typeSetChunkSize    = 1
	typeAbort           = 2
	typeAcknowledgement = 3
	typeUserControl     = 4
	typeWindowSize      = 5
	typePeerBandwidth   = 6
	typeAudio           = 8
	typeVideo           = 9
	typeDataAMF3        = 15
	typeCommandAMF3     = 17
	typeData            = 18
	typeCommand         = 20
	typeAggregate       = 22
)

const (
	// maxCommandSize limits every message other than media and metadata, and every message before authentication.
	maxCommandSize = 16 << 10
	// maxMediaSize limits one media message, and half of all incomplete messages together.
	maxMediaSize    = 4<<20 + 64
	maxChunkStreams = 32

	defaultChunkSize  = 128
	outgoingChunkSize = 65536
	extendedTimestamp = 0xffffff
	// minNegativeDelta is -65,536 ms in 24 bits. Some encoders write such a delta when their tracks share a chunk stream.
	minNegativeDelta = 0xff0000
	// Chunk streams of outgoing messages.
	controlChunkStream = 2
	commandChunkStream = 3
	mediaChunkStream   = 4
	// publishStreamID is the one message stream of a connection.
	publishStreamID = 1

	userControlPingRequest  = 6
	userControlPingResponse = 7
)

type message struct {
	kind      uint8
	streamID  uint32
	timestamp uint32
	body      []byte
}

// bodyGrowthFactor is the capacity of an incomplete message relative to its received bytes.
const bodyGrowthFactor = 16

// chunkStream is the state that chunk headers are compressed against (section 5.3.1.2).
type chunkStream struct {
	// message.body is nil between messages.
	message
	size           int
	timestampField uint32
	// isAbsolute is true if timestampField is from a header of format 0, and not a delta.
	isExtended, isAbsolute bool
}

// chunkConn exchanges messages and handles the protocol control messages.
type chunkConn struct {
	reader *bufio.Reader
	// isMediaAllowed raises the size limit of media messages.
	isMediaAllowed bool
	chunkSize      int
	streams        map[uint32]*chunkStream
	bufferedBytes  int
	// idleTime is how long reads have waited with no incomplete message.
	idleTime time.Duration
	// transferTime is the result of findTransferTime.
	transferTime *time.Duration
	pings        pingState
	// Byte counts are modulo 2^32, like the sequence number of an acknowledgement.
	receivedBytes, acknowledgedBytes, windowSize uint32

	writeMutex  sync.Mutex // guards the fields below
	writer      io.Writer
	writeBuffer []byte
}

func newChunkConn(conn io.ReadWriter) *chunkConn {
	return &chunkConn{reader: bufio.NewReader(conn), writer: conn, chunkSize: defaultChunkSize, streams: map[uint32]*chunkStream{}, transferTime: findTransferTime(conn)}
}

// readMessage returns the next message that is not a protocol control message.
func (c *chunkConn) readMessage() (message, error) {
	for {
		received, err := c.readChunk()
		if err != nil {
			return message{}, err
		}
		if c.windowSize > 0 && c.receivedBytes-c.acknowledgedBytes >= c.windowSize {
			c.acknowledgedBytes = c.receivedBytes
			if err := c.writeControl(typeAcknowledgement, c.receivedBytes); err != nil {
				return message{}, err
			}
		}
		if received.kind > typePeerBandwidth {
			return received, nil
		}
		if err := c.handleControl(received); err != nil {
			return message{}, err
		}
	}
}

func (c *chunkConn) handleControl(received message) error {
	reader := wire.NewReader(received.body)
	switch received.kind {
	case typeSetChunkSize:
		if c.chunkSize = int(readBigEndian(&reader, 4) & 0x7fffffff); c.chunkSize == 0 {
			return fmt.Errorf("chunk size %d must be positive", c.chunkSize)
		}
	case typeAbort:
		if stream := c.streams[readBigEndian(&reader, 4)]; stream != nil {
			c.takeMessage(stream)
		}
	case typeWindowSize:
		c.windowSize = readBigEndian(&reader, 4)
	case typeUserControl:
		switch readBigEndian(&reader, 2) {
		case userControlPingResponse:
			c.pings.handleResponse(readBigEndian(&reader, 4), time.Now())
		case userControlPingRequest:
			return c.writeMessage(message{kind: typeUserControl, body: append([]byte{0, userControlPingResponse}, reader.ReadFixed(4)...)})
		}
	}
	return nil
}

// readChunk returns a message of kind 0 unless the chunk completes its message.
func (c *chunkConn) readChunk() (message, error) {
	if c.bufferedBytes == 0 && c.reader.Buffered() == 0 {
		idleSince, earlierTransferTime := time.Now(), *c.transferTime
		_, err := c.reader.Peek(1)
		if c.idleTime += time.Since(idleSince) - (*c.transferTime - earlierTransferTime); err != nil {
			return message{}, err
		}
	}
	stream, err := c.readChunkHeader()
	if err != nil {
		return message{}, err
	}
	start := len(stream.body)
	end := start + min(c.chunkSize, stream.size-start)
	if end > cap(stream.body) {
		// The declared size alone must not allocate, because an Abort can follow the first chunk.
		stream.body = append(make([]byte, 0, min(bodyGrowthFactor*end, stream.size)), stream.body...)
	}
	stream.body = stream.body[:end]
	if _, err := io.ReadFull(c.reader, stream.body[start:]); err != nil {
		return message{}, err
	}
	if c.receivedBytes += uint32(len(stream.body) - start); len(stream.body) < stream.size {
		return message{}, nil
	}
	return c.takeMessage(stream), nil
}

func (c *chunkConn) takeMessage(stream *chunkStream) message {
	taken := stream.message
	if stream.body != nil {
		c.bufferedBytes -= stream.size
	}
	stream.body = nil
	return taken
}

// readField returns a reader of the next size bytes, valid until the next read.
func (c *chunkConn) readField(size int) (wire.Reader, error) {
	field, err := c.reader.Peek(size)
	if err == nil {
		_, err = c.reader.Discard(size)
	}
	c.receivedBytes += uint32(size)
	return wire.NewReader(field), err
}

func (c *chunkConn) readChunkHeader() (*chunkStream, error) {
	field, err := c.readField(1)
	if err != nil {
		return nil, err
	}
	basicHeader := field.ReadUint8()
	format, id := basicHeader>>6, uint32(basicHeader&0x3f)
	extraSize := 0
	if id < 2 {
		extraSize = int(id) + 1
	}
	if field, err = c.readField(extraSize + [...]int{11, 7, 3, 0}[format]); err != nil {
		return nil, err
	}
	if extraSize > 0 {
		if id = 64 + uint32(field.ReadUint8()); extraSize == 2 {
			id += uint32(field.ReadUint8()) << 8
		}
	}
	stream := c.streams[id]
	if stream == nil {
		if len(c.streams) == maxChunkStreams {
			return nil, fmt.Errorf("chunk stream %d exceeds the limit of %d chunk streams", id, maxChunkStreams)
		}
		stream = &chunkStream{}
		c.streams[id] = stream
	}
	if stream.body != nil {
		if format != 3 {
			return nil, fmt.Errorf("chunk of format %d interrupts a message on chunk stream %d", format, id)
		}
		return stream, c.skipRepeatedTimestamp(stream)
	}
	return stream, c.startMessage(stream, format, field)
}

// skipRepeatedTimestamp consumes the extended timestamp of a continuation
// chunk. Section 5.3.1.3 requires it, but librtmp omits it.
func (c *chunkConn) skipRepeatedTimestamp(stream *chunkStream) error {
	if !stream.isExtended {
		return nil
	}
	field, err := c.reader.Peek(4)
	if err == nil && (binary.BigEndian.Uint32(field) == stream.timestampField || binary.BigEndian.Uint32(field) == stream.timestamp) {
		_, err = c.readField(4)
	}
	return err
}

func (c *chunkConn) startMessage(stream *chunkStream, format uint8, header wire.Reader) error {
	if format <= 2 {
		stream.timestampField = readBigEndian(&header, 3)
		stream.isExtended, stream.isAbsolute = stream.timestampField == extendedTimestamp, format == 0
	}
	if format <= 1 {
		stream.size, stream.kind = int(readBigEndian(&header, 3)), header.ReadUint8()
	}
	if format == 0 {
		stream.streamID, stream.timestamp = binary.LittleEndian.Uint32(header.ReadFixed(4)), 0
	}
	if stream.isExtended {
		field, err := c.readField(4)
		if err != nil {
			return err
		}
		stream.timestampField = readBigEndian(&field, 4)
	}
	if stream.timestamp += stream.timestampField; !stream.isAbsolute && stream.timestampField >= minNegativeDelta && stream.timestampField <= extendedTimestamp {
		stream.timestamp -= extendedTimestamp + 1
	}

	sizeLimit, bufferLimit := maxCommandSize, 2*maxCommandSize
	if c.isMediaAllowed {
		if bufferLimit = 2 * maxMediaSize; slices.Contains([]uint8{typeAudio, typeVideo, typeAggregate, typeData, typeDataAMF3}, stream.kind) {
			sizeLimit = maxMediaSize
		}
	}
	if stream.size > sizeLimit {
		return fmt.Errorf("size %d of a message of type %d exceeds the limit %d", stream.size, stream.kind, sizeLimit)
	}
	if c.bufferedBytes += stream.size; c.bufferedBytes > bufferLimit {
		return fmt.Errorf("%d bytes of incomplete messages exceed the limit %d", c.bufferedBytes, bufferLimit)
	}
	stream.body = []byte{}
	return nil
}

// writeMessage makes one write for all messages. It uses outgoingChunkSize, which must be announced first.
func (c *chunkConn) writeMessage(messages ...message) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.writeBuffer = c.writeBuffer[:0]
	for _, sent := range messages {
		c.writeBuffer = appendChunks(c.writeBuffer, sent)
	}
	_, err := c.writer.Write(c.writeBuffer)
	return err
}

func appendChunks(buffer []byte, sent message) []byte {
	chunkStreamID := byte(mediaChunkStream)
	if sent.kind <= typePeerBandwidth {
		chunkStreamID = controlChunkStream
	} else if sent.kind == typeCommand {
		chunkStreamID = commandChunkStream
	}
	buffer = appendUint24(append(buffer, chunkStreamID), min(sent.timestamp, extendedTimestamp))
	buffer = binary.LittleEndian.AppendUint32(append(appendUint24(buffer, uint32(len(sent.body))), sent.kind), sent.streamID)
	for body := sent.body; ; buffer = append(buffer, 0xc0|chunkStreamID) {
		if sent.timestamp >= extendedTimestamp {
			buffer = binary.BigEndian.AppendUint32(buffer, sent.timestamp)
		}
		size := min(len(body), outgoingChunkSize)
		if buffer, body = append(buffer, body[:size]...), body[size:]; len(body) == 0 {
			return buffer
		}
	}
}

func (c *chunkConn) writeControl(kind uint8, value uint32, suffix ...byte) error {
	return c.writeMessage(message{kind: kind, body: append(binary.BigEndian.AppendUint32(nil, value), suffix...)})
}

func (c *chunkConn) writeCommand(streamID uint32, values ...any) error {
	return c.writeMessage(message{kind: typeCommand, streamID: streamID, body: appendAMF(nil, values...)})
}

func appendUint24(buffer []byte, value uint32) []byte {
	return append(buffer, byte(value>>16), byte(value>>8), byte(value))
}

// decodeCommand returns the name, transaction ID and arguments of a command, or nil for another message.
func decodeCommand(received message) ([]any, error) {
	switch {
	case received.kind == typeCommand:
		return decodeAMF(received.body)
	case received.kind == typeCommandAMF3 && len(received.body) > 0:
		// The body is a format selector followed by AMF0, whose values may switch to AMF3.
		return decodeAMF(received.body[1:])
	}
	return nil, nil
}
