package httpserver

import (
	"bytes"
	"crypto/sha1" //nolint:gosec // RFC 6455 §4.2.2 prescribes it, and it protects nothing.
	"encoding/base64"
	"encoding/binary"
	"net/http"
)

const (
	webSocketGUID = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"
	// maxWebSocketMessageBytes lets a page on a slow link see progress, since a browser delivers only whole messages.
	maxWebSocketMessageBytes = 2048
	// maxShortLength is the longest payload whose length fits in the second byte of a frame, and that of a control frame.
	maxShortLength = 125

	// The first bytes of final frames.
	frameStartText, frameStartBinary, frameStartClose, frameStartPing, frameStartPong = 0x81, 0x82, 0x88, 0x89, 0x8a
	maskFlag, lengthMarker16                                                          = 0x80, 126
	// closeCodeBase plus an HTTP status other than 200 is the code of the closing frame.
	closeCodeBase, closeCodeNormal = 4000, 1000
)

// webSocketProtocol serves one GET request over a WebSocket (RFC 6455), with the body as binary
// messages. That gives a page a TCP connection of its own, whereas its other requests to a host share one.
// If the upgrade's target has no query, the first message is the query, so a page can connect before it knows that.
type webSocketProtocol struct {
	stream stream
	// request is nil once it has started.
	request *Request
	// handshake and pong are output that precedes the body.
	handshake, pong []byte
	status          int
}

// newWebSocket returns nil unless request, whose header section starts header, may be upgraded.
func newWebSocket(connection *connection, header []byte, request *Request) *webSocketProtocol {
	var key, version, originHost []byte
	hasOrigin, hasCredentials := false, false
	for line, rest, _ := cutLine(header); len(line) > 0; line, rest, _ = cutLine(rest) {
		name, value, _ := bytes.Cut(line, []byte(":"))
		switch value = bytes.TrimSpace(value); {
		case equalsFold(name, "sec-websocket-key"):
			key = value
		case equalsFold(name, "sec-websocket-version"):
			version = value
		case equalsFold(name, "origin"):
			_, originHost, _ = bytes.Cut(value, []byte("://"))
			hasOrigin = true
		case equalsFold(name, "cookie"), equalsFold(name, "authorization"):
			hasCredentials = true
		}
	}
	// CORS does not apply to WebSocket, so a page of another origin must not get what its user's credentials unlock at a proxy.
	// Browsers always send Origin (§4.1), so a request without it is not from a page.
	isForeign := hasOrigin && hasCredentials && !bytes.EqualFold(originHost, request.Host)
	if isForeign || len(key) == 0 || string(version) != "13" || string(request.Method) != http.MethodGet {
		return nil
	}
	digest := sha1.Sum([]byte(string(key) + webSocketGUID)) //nolint:gosec // See the import.
	handshake := append(appendStatusLine(nil, http.StatusSwitchingProtocols), "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: "...)
	handshake = append(base64.StdEncoding.AppendEncode(handshake, digest[:]), "\r\n\r\n"...)
	upgraded := &webSocketProtocol{stream: stream{connection: connection}, request: request.Clone(), handshake: handshake}
	// No header follows the handshake, so nothing could name a content coding.
	upgraded.request.AcceptsGzip = false
	if upgraded.request.ConnectionValue = nil; len(request.Query) > 0 {
		upgraded.startRequest()
	}
	return upgraded
}

func (p *webSocketProtocol) isIdle() bool   { return !p.stream.isActive }
func (p *webSocketProtocol) checkTimeouts() {}
func (p *webSocketProtocol) beginShutdown() { p.stream.connection.isClosing = true }
func (p *webSocketProtocol) finishStreams() { p.stream.finish() }

func (p *webSocketProtocol) listStreams(yield func(*stream) bool) { yield(&p.stream) }

func (p *webSocketProtocol) startRequest() {
	p.stream.start(p.request)
	p.request = nil
}

// readClientFrame returns the payload and the size of the masked frame that starts input. size
// is 0 while the frame is incomplete. isValid is false if it has no mask or exceeds maxHeaderBytes.
func readClientFrame(input []byte) (payload []byte, size int, isValid bool) {
	const maskBytes, minFrameBytes = 4, 6
	if len(input) < minFrameBytes {
		return nil, 0, true
	}
	length, maskOffset := int(input[1]&^maskFlag), 2
	if length == lengthMarker16 {
		length, maskOffset = int(binary.BigEndian.Uint16(input[2:])), 4
	}
	if input[1]&maskFlag == 0 || input[1]&^maskFlag > lengthMarker16 || length > maxHeaderBytes {
		return nil, 0, false
	}
	if size = maskOffset + maskBytes + length; len(input) < size {
		return nil, 0, true
	}
	for index, masked := range input[size-length : size] {
		payload = append(payload, masked^input[maskOffset+index%maskBytes])
	}
	return payload, size, true
}

func (p *webSocketProtocol) consume(input []byte) int {
	payload, size, isValid := readClientFrame(input)
	switch {
	case isValid && (size == 0 || input[0] == frameStartPong):
	case isValid && input[0] == frameStartPing && len(payload) <= maxShortLength:
		p.pong = append([]byte{frameStartPong, byte(len(payload))}, payload...)
	case isValid && input[0] == frameStartText && p.request != nil && isVisible(payload):
		p.request.Query = payload
		p.startRequest()
	default:
		// A viewer closes its stream to free the link, so unsent output is discarded.
		p.stream.connection.mustAbort, p.stream.connection.isClosing = true, true
	}
	return size
}

func (p *webSocketProtocol) produce(batch *batch) bool {
	batch.scratch, p.handshake, p.pong = append(append(batch.scratch, p.handshake...), p.pong...), nil, nil
	stream := &p.stream
	if !stream.isActive {
		return false
	}
	if stream.canPoll() {
		p.status = max(p.status, stream.poll().status)
	}
	if p.status != 0 && p.status != http.StatusOK {
		return p.endResponse(batch, closeCodeBase+p.status)
	}
	for stream.pendingSize > 0 && batch.room > 0 {
		length := min(stream.pendingSize, batch.room, maxWebSocketMessageBytes)
		if length <= maxShortLength {
			batch.scratch = append(batch.scratch, frameStartBinary, byte(length))
		} else {
			batch.scratch = binary.BigEndian.AppendUint16(append(batch.scratch, frameStartBinary, lengthMarker16), uint16(length))
		}
		stream.moveBody(batch, length)
	}
	if stream.isDone && stream.pendingSize == 0 {
		return p.endResponse(batch, closeCodeNormal)
	}
	return stream.pendingSize > 0 || stream.needsPoll
}

// endResponse writes the closing frame, and returns false.
func (p *webSocketProtocol) endResponse(batch *batch, code int) bool {
	batch.scratch = binary.BigEndian.AppendUint16(append(batch.scratch, frameStartClose, 2), uint16(code))
	p.stream.finish()
	p.stream.connection.isClosing = true
	return false
}
