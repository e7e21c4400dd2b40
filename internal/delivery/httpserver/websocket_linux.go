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
	// maxControlPayloadBytes is also the longest length that fits in the second byte of a frame.
	maxControlPayloadBytes = 125

	// The first bytes of final frames.
	frameStartBinary, frameStartClose, frameStartPing, frameStartPong = 0x82, 0x88, 0x89, 0x8a
	maskFlag, lengthMarker16                                          = 0x80, 126
)

// webSocket carries the body of a streaming response as binary messages (RFC 6455).
// It gives a page a TCP connection of its own, whereas its other requests to a host share one.
type webSocket struct {
	key []byte
	// pong is the frame that answers the latest ping, until it is written.
	pong   []byte
	isOpen bool
}

// parseWebSocketRequest returns nil unless request, whose header lines start fields, may be upgraded.
func parseWebSocketRequest(fields []byte, request *Request) *webSocket {
	var key, version, originHost []byte
	hasCredentials := false
	for line, rest, _ := cutLine(fields); len(line) > 0; line, rest, _ = cutLine(rest) {
		name, value, _ := bytes.Cut(line, []byte(":"))
		switch value = bytes.TrimSpace(value); {
		case equalsFold(name, "sec-websocket-key"):
			key = value
		case equalsFold(name, "sec-websocket-version"):
			version = value
		case equalsFold(name, "origin"):
			_, originHost, _ = bytes.Cut(value, []byte("://"))
		case equalsFold(name, "cookie"), equalsFold(name, "authorization"):
			hasCredentials = true
		}
	}
	// CORS does not apply to WebSocket, so a page of another origin must not get what its user's credentials unlock at a proxy.
	isForeign := hasCredentials && !bytes.EqualFold(originHost, request.Host)
	if isForeign || len(key) == 0 || string(version) != "13" || string(request.Method) != http.MethodGet {
		return nil
	}
	return &webSocket{key: bytes.Clone(key)}
}

func (w *webSocket) appendHandshake(buffer []byte) []byte {
	w.isOpen = true
	digest := sha1.Sum(append(w.key, webSocketGUID...)) //nolint:gosec // See the import.
	buffer = append(appendStatusLine(buffer, http.StatusSwitchingProtocols), "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: "...)
	return append(base64.StdEncoding.AppendEncode(buffer, digest[:]), "\r\n\r\n"...)
}

// consume parses one frame and returns its size, or 0 if it is incomplete. isEnd is true for all but a ping or a pong.
func (w *webSocket) consume(input []byte) (size int, isEnd bool) {
	const headerBytes, maskBytes = 2, 4
	if len(input) < headerBytes {
		return 0, false
	}
	length := int(input[1] &^ maskFlag)
	if input[0] != frameStartPing && input[0] != frameStartPong || input[1]&maskFlag == 0 || length > maxControlPayloadBytes {
		return len(input), true
	}
	if size = headerBytes + maskBytes + length; len(input) < size {
		return 0, false
	}
	if input[0] == frameStartPing {
		w.pong = append(w.pong[:0], frameStartPong, byte(length))
		for index, masked := range input[headerBytes+maskBytes : size] {
			w.pong = append(w.pong, masked^input[headerBytes+index%maskBytes])
		}
	}
	return size, false
}

// moveBody moves size bytes of the pending body of stream to batch, after any pong.
func (w *webSocket) moveBody(stream *stream, batch *batch, size int) {
	batch.scratch, w.pong = append(batch.scratch, w.pong...), w.pong[:0]
	for size > 0 {
		length := min(size, maxWebSocketMessageBytes)
		if length <= maxControlPayloadBytes {
			batch.scratch = append(batch.scratch, frameStartBinary, byte(length))
		} else {
			batch.scratch = binary.BigEndian.AppendUint16(append(batch.scratch, frameStartBinary, lengthMarker16), uint16(length))
		}
		stream.moveBody(batch, length)
		size -= length
	}
}
