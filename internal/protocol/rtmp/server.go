package rtmp

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"

	"github.com/sobel-market/livedge/internal/ingest/source"
)

const (
	protocolVersion = 3
	handshakeSize   = 1536
	// maxSetupBytes limits what a client sends before it is authenticated.
	maxSetupBytes = 64 << 10
	// acknowledgementWindow makes acknowledgements rare. One that reaches an encoder
	// after it has closed its socket resets the connection, and loses what it has not sent.
	acknowledgementWindow = 1 << 30
	mediaBufferSize       = 32 << 10
	// application is the first element of every publish URL's path.
	application = "live"
	// The flags of capsEx and of a FourCC's capabilities in Enhanced RTMP v2.
	capabilityReconnect  = 0x01
	capabilityMultitrack = 0x02
	capabilityModEx      = 0x04
	fourCCCanForward     = 0x04
)

var errBadStreamName = errors.New("the URL must have the form rtmp://host/" + application + "/{channel}?key={stream_key}")

// ServerConn is the server side of one encoder's connection. The caller sets
// deadlines on the underlying connection.
type ServerConn struct {
	chunks *chunkConn
	// limiter limits the bytes that are read before Accept.
	limiter     *io.LimitedReader
	packets     []Packet
	busyTakenAt time.Time
	// canReconnect is true if the client has stated that it follows a reconnect request.
	canReconnect bool
	// isFFmpeg is true if the client has named libavformat as its version.
	isFFmpeg bool
	// takenBytes is the sum of the results of TakeReadSize, modulo 2^32.
	takenBytes uint32
}

// NewServerConn returns a ServerConn that has not read from conn.
func NewServerConn(conn io.ReadWriter) *ServerConn {
	limiter, chunks := &io.LimitedReader{R: conn, N: maxSetupBytes}, newChunkConn(conn)
	chunks.reader.Reset(limiter)
	return &ServerConn{limiter: limiter, busyTakenAt: time.Now(), chunks: chunks}
}

// ReadRequest performs the handshake and answers commands until the client
// asks to publish. The caller then calls Accept or Refuse.
func (s *ServerConn) ReadRequest() (channel, streamKey string, err error) {
	channel, streamKey, err = s.readRequest()
	if err != nil && s.limiter.N <= 0 {
		err = fmt.Errorf("the client sent %d bytes without a publish command", maxSetupBytes)
	}
	return channel, streamKey, err
}

func (s *ServerConn) readRequest() (channel, streamKey string, err error) {
	if err := s.shakeHands(); err != nil {
		return "", "", fmt.Errorf("RTMP handshake: %w", err)
	}
	for path := ""; err == nil; {
		var command []any
		if command, err = s.chunks.readCommand(); err != nil {
			break
		}
		switch transaction := getValue[float64](command, 1); getValue[string](command, 0) {
		case "connect":
			path, _ = getValue[object](command, 2)["app"].(string)
			capabilities, _ := getValue[object](command, 2)["capsEx"].(float64)
			s.canReconnect = int(capabilities)&capabilityReconnect != 0
			version, _ := getValue[object](command, 2)["flashVer"].(string)
			s.isFFmpeg = strings.Contains(version, "Lavf")
			err = s.answerConnect(transaction)
		case "createStream":
			err = s.chunks.writeCommand(0, "_result", transaction, nil, publishStreamID)
		case "releaseStream", "FCPublish":
			err = s.chunks.writeCommand(0, "_result", transaction, nil, nil)
		case "play":
			err = errors.New("RTMP playback is not supported: use LL-HLS from an edge site")
			s.Refuse(CodeRejected, err)
		case "publish":
			if channel, streamKey, err = parseStreamPath(strings.Trim(path, "/") + "/" + getValue[string](command, 3)); err == nil {
				return channel, streamKey, nil
			}
			s.Refuse(CodeBadName, err)
		}
	}
	return "", "", err
}

// parseStreamPath parses live/{channel}?key={stream_key}. Its error never quotes path.
func parseStreamPath(path string) (channel, streamKey string, err error) {
	path, query, _ := strings.Cut(strings.Trim(path, "/ "), "?")
	channel, hasApplication := strings.CutPrefix(path, application+"/")
	for parameter := range strings.SplitSeq(query, "&") {
		if value, isKey := strings.CutPrefix(parameter, "key="); isKey && hasApplication {
			// A key that is not validly escaped is taken literally.
			unescaped, _ := url.PathUnescape(value)
			return channel, cmp.Or(unescaped, value), nil
		}
	}
	return "", "", errBadStreamName
}

// shakeHands performs the handshake of RTMP 1.0, section 5.2. Its S1 has
// version 0, so clients do not expect a digest.
func (s *ServerConn) shakeHands() error {
	version, err := s.chunks.reader.ReadByte()
	if err != nil {
		return err
	}
	if version != protocolVersion {
		return fmt.Errorf("version %d is not supported, expected %d", version, protocolVersion)
	}
	response := make([]byte, 1+2*handshakeSize)
	response[0] = protocolVersion
	if _, err := io.ReadFull(s.chunks.reader, response[1+handshakeSize:]); err != nil {
		return err
	}
	if _, err := s.chunks.writer.Write(response); err != nil {
		return err
	}
	if _, err := s.chunks.reader.Discard(handshakeSize); err != nil {
		return err
	}
	return s.chunks.writeControl(typeSetChunkSize, outgoingChunkSize)
}

func (s *ServerConn) answerConnect(transaction float64) error {
	const dynamicLimit = 2
	s.chunks.windowSize = cmp.Or(s.chunks.windowSize, acknowledgementWindow)
	return cmp.Or(
		s.chunks.writeControl(typeWindowSize, acknowledgementWindow),
		s.chunks.writeControl(typePeerBandwidth, acknowledgementWindow, dynamicLimit),
		s.chunks.writeCommand(0, "_result", transaction,
			object{
				"fmsVer": "FMS/3,0,1,123", "capabilities": 31, "capsEx": capabilityReconnect | capabilityMultitrack | capabilityModEx,
				"videoFourCcInfoMap": object{fourCCAVC: fourCCCanForward}, "audioFourCcInfoMap": object{fourCCAAC: fourCCCanForward},
			},
			object{"level": "status", "code": "NetConnection.Connect.Success", "description": "Connection succeeded.", "objectEncoding": 0}),
	)
}

// Accept lets the client send media.
//
// A socket that is closed with unread input discards its unsent media, and librtmp reads nothing after this answer.
// The first ping therefore shares the answer's write, and so its read. ffmpeg would leave that ping in its socket, and does read later.
func (s *ServerConn) Accept() error {
	s.limiter.N, s.chunks.isMediaAllowed = 1<<63-1, true
	s.chunks.reader = bufio.NewReaderSize(s.chunks.reader, mediaBufferSize)
	answer := newStatusMessage("status", "NetStream.Publish.Start", "Publishing.")
	if s.isFFmpeg {
		return s.chunks.writeMessage(answer)
	}
	return s.chunks.writeMessage(answer, s.chunks.pings.startPing(probeValue))
}

// RefusalCode is the status code of a refusal. OBS shows the description of only these three.
type RefusalCode string

const (
	// CodeBadName refuses a URL that names no channel.
	CodeBadName RefusalCode = "NetStream.Publish.BadName"
	// CodeDenied refuses a stream key.
	CodeDenied RefusalCode = "NetStream.Publish.Denied"
	// CodeRejected refuses for any other reason.
	CodeRejected RefusalCode = "NetStream.Publish.Rejected"
)

// Refuse tells the client why it cannot publish, or cannot go on. It may be
// called concurrently with ReadPacket.
func (s *ServerConn) Refuse(code RefusalCode, reason error) {
	// The connection is closed next, whether or not the client is told.
	_ = s.chunks.writeMessage(newStatusMessage("error", string(code), reason.Error()))
}

// RequestReconnect asks a client that supports it to continue at serverURL, such as rtmp://host:1935 (Enhanced
// RTMP v2, Reconnect Request). The client moves at its next keyframe. It may be called concurrently with ReadPacket.
func (s *ServerConn) RequestReconnect(serverURL string) error {
	if !s.canReconnect {
		return nil
	}
	return s.chunks.writeCommand(0, "onStatus", 0, nil, object{
		"level": "status", "code": "NetConnection.Connect.ReconnectRequest", "description": "The node is draining.",
		"tcUrl": serverURL + "/" + application,
	})
}

func newStatusMessage(level, code, description string) message {
	return message{kind: typeCommand, streamID: publishStreamID, body: appendAMF(nil, "onStatus", 0, nil, object{"level": level, "code": code, "description": description})}
}

// ReadPacket returns the next packet, whose Data the caller may retain, or
// io.EOF once the client stops publishing. It can be called again after a source.MalformedError.
func (s *ServerConn) ReadPacket() (Packet, error) {
	for len(s.packets) == 0 {
		received, err := s.chunks.readMessage()
		if err != nil {
			return Packet{}, err
		}
		command, err := decodeCommand(received)
		if err != nil {
			return Packet{}, err
		}
		if name := getValue[string](command, 0); name == "deleteStream" || name == "closeStream" {
			return Packet{}, io.EOF
		}
		if s.packets, err = appendPackets(s.packets, received); err != nil {
			return Packet{}, source.MalformedError{IsVideo: received.kind != typeAudio, Err: err}
		}
	}
	packet := s.packets[0]
	s.packets = s.packets[1:]
	return packet, nil
}

// TakeBusyTime returns how long the connection has not been idle between two messages since the last call.
// On a saturated uplink that is nearly all the time, because its segments end inside messages.
func (s *ServerConn) TakeBusyTime() time.Duration {
	now := time.Now()
	busyTime := now.Sub(s.busyTakenAt) - s.chunks.idleTime
	s.busyTakenAt, s.chunks.idleTime = now, 0
	return busyTime
}

// TakeReadSize returns how many bytes have arrived since the last call, including those of later messages.
func (s *ServerConn) TakeReadSize() int {
	size := s.chunks.receivedBytes + uint32(s.chunks.reader.Buffered()) - s.takenBytes
	s.takenBytes += size
	return int(size)
}

// readCommand skips messages until a command arrives.
func (c *chunkConn) readCommand() ([]any, error) {
	for {
		received, err := c.readMessage()
		if err != nil {
			return nil, err
		}
		if command, err := decodeCommand(received); err != nil || command != nil {
			return command, err
		}
	}
}
