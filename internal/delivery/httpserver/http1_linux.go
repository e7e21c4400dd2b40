package httpserver

import (
	"bytes"
	"net/http"
	"strconv"

	"golang.org/x/net/http2"
)

// http1Protocol serves HTTP/1.1 and HTTP/1.0 (RFC 9112), one request at a time.
type http1Protocol struct {
	stream stream
	// rejection is the status for input that is not a request.
	rejection int
	// isLast closes the connection after the current response.
	isLast, isVersion10, isChunked bool
	// asksForWebSocket describes the latest request.
	asksForWebSocket bool
}

func (p *http1Protocol) isIdle() bool   { return !p.stream.isActive }
func (p *http1Protocol) checkTimeouts() {}
func (p *http1Protocol) beginShutdown() { p.stream.connection.isClosing = true }
func (p *http1Protocol) finishStreams() { p.stream.finish() }

func (p *http1Protocol) listStreams(yield func(*stream) bool) { yield(&p.stream) }

func (p *http1Protocol) consume(input []byte) int {
	connection := p.stream.connection
	if p.stream.isActive {
		if p.isLast {
			return len(input)
		}
		return 0
	}
	if input[0] == '\r' || input[0] == '\n' {
		return 1
	}
	if p.stream.exchange == nil && selectsHTTP2(connection, input) {
		connection.protocol = newHTTP2(connection)
		return connection.protocol.consume(input)
	}
	if p.stream.exchange == nil && isOtherProtocol(input) {
		// The peer does not speak HTTP/1, and may take a response for frames (RFC 9113 §3.4).
		connection.isClosing = true
		return len(input)
	}
	size, rejection := p.parseRequest(input[:min(len(input), maxHeaderBytes)])
	if size == 0 && rejection == 0 && len(input) >= maxHeaderBytes {
		rejection = http.StatusRequestHeaderFieldsTooLarge
	}
	if rejection != 0 {
		p.rejection, connection.isClosing = rejection, true
	} else if size > 0 {
		p.startRequest(input, &connection.loop.request.Request)
	}
	return size
}

// startRequest starts request, whose header section starts input.
func (p *http1Protocol) startRequest(input []byte, request *Request) {
	if p.asksForWebSocket && !p.isLast {
		if upgraded := newWebSocket(p.stream.connection, input, request); upgraded != nil {
			p.stream.connection.protocol = upgraded
			return
		}
	}
	p.stream.start(request)
}

// selectsHTTP2 reports whether a connection whose first input is input uses
// HTTP/2, by ALPN or by prior knowledge (RFC 9113 §3.2, §3.3).
func selectsHTTP2(connection *connection, input []byte) bool {
	if connection.tls != nil {
		return connection.tls.Protocol() == http2.NextProtoTLS
	}
	return bytes.HasPrefix(input, []byte(http2.ClientPreface[:4]))
}

// isOtherProtocol reports whether input starts with a complete line that names no HTTP version.
func isOtherProtocol(input []byte) bool {
	line, _, isComplete := cutLine(input)
	return isComplete && !bytes.Contains(line, []byte("HTTP/"))
}

// cutLine returns the first line without its terminator.
func cutLine(input []byte) (line, rest []byte, found bool) {
	end := bytes.IndexByte(input, '\n')
	if end < 0 {
		return nil, input, false
	}
	if line = input[:end]; end > 0 && line[end-1] == '\r' {
		line = line[:end-1]
	}
	return line, input[end+1:], true
}

// parseRequest fills the loop's request. It returns the size of the header
// section, or a status to reject it with, or neither if it is incomplete.
func (p *http1Protocol) parseRequest(input []byte) (size, rejection int) {
	line, rest, found := cutLine(input)
	if !found {
		return 0, 0
	}
	method, line, _ := bytes.Cut(line, []byte(" "))
	target, version, _ := bytes.Cut(line, []byte(" "))
	if p.isVersion10 = string(version) == "HTTP/1.0"; !p.isVersion10 && string(version) != "HTTP/1.1" {
		return 0, http.StatusBadRequest
	}
	request := &p.stream.connection.loop.request
	request.reset(p.stream.connection)
	request.Method, request.target = append(request.Method, method...), append(request.target, target...)
	p.isLast, p.asksForWebSocket = p.isVersion10, false
	contentLength, isEncoded := int64(noContentLength), false
	for hostCount := 0; ; {
		if line, rest, found = cutLine(rest); !found {
			return 0, 0
		}
		if len(line) == 0 {
			if hostCount > 1 || hostCount == 0 && !p.isVersion10 || isEncoded && contentLength != noContentLength || !request.complete() {
				return 0, http.StatusBadRequest
			}
			// A body is never parsed, so nothing after it can be taken for a request.
			if p.isLast = p.isLast || isEncoded || contentLength > 0; p.isLast {
				request.ConnectionValue = nil
			}
			return len(input) - len(rest), 0
		}
		name, value, hasColon := bytes.Cut(line, []byte(":"))
		if !hasColon || !isVisible(name) {
			return 0, http.StatusBadRequest
		}
		switch value = bytes.TrimSpace(value); {
		case equalsFold(name, "host"):
			request.Host, hostCount = append(request.Host[:0], value...), hostCount+1
		case equalsFold(name, "connection"):
			p.isLast = p.isLast || listsClose(value)
		case equalsFold(name, "upgrade"):
			p.asksForWebSocket = equalsFold(value, "websocket")
		case equalsFold(name, "transfer-encoding"):
			isEncoded = true
		case equalsFold(name, "content-length"):
			if !mergeContentLength(&contentLength, value) {
				return 0, http.StatusBadRequest
			}
		default:
			request.addField(name, value)
		}
	}
}

func listsClose(value []byte) bool {
	for len(value) > 0 {
		var option []byte
		if option, value, _ = bytes.Cut(value, []byte(",")); equalsFold(bytes.TrimSpace(option), "close") {
			return true
		}
	}
	return false
}

func (p *http1Protocol) produce(batch *batch) bool {
	stream := &p.stream
	if p.rejection != 0 {
		batch.scratch = append(appendStatusLine(batch.scratch, p.rejection), "Connection: close\r\nContent-Length: 0\r\n\r\n"...)
		p.rejection = 0
	}
	if !stream.isActive {
		return false
	}
	if stream.canPoll() {
		if output := stream.poll(); output.status != 0 {
			batch.scratch = p.appendHeader(batch.scratch, output)
		}
	}
	if size := min(stream.pendingSize, batch.room); size > 0 && p.isChunked {
		batch.scratch = append(strconv.AppendInt(batch.scratch, int64(size), 16), "\r\n"...)
		stream.moveBody(batch, size)
		batch.scratch = append(batch.scratch, "\r\n"...)
	} else if size > 0 {
		stream.moveBody(batch, size)
	}
	if stream.isDone && stream.pendingSize == 0 {
		p.endResponse(batch)
	}
	return stream.pendingSize > 0 || stream.needsPoll || p.rejection != 0
}

func (p *http1Protocol) endResponse(batch *batch) {
	if p.isChunked {
		batch.scratch = append(batch.scratch, "0\r\n\r\n"...)
	}
	p.stream.finish()
	connection := p.stream.connection
	connection.markIdle()
	if connection.isClosing = p.isLast; len(connection.input) > 0 {
		connection.deliver(nil)
	}
}

func appendStatusLine(buffer []byte, status int) []byte {
	buffer = strconv.AppendInt(append(buffer, "HTTP/1.1 "...), int64(status), 10)
	return append(append(append(buffer, ' '), http.StatusText(status)...), "\r\n"...)
}

func (p *http1Protocol) appendHeader(buffer []byte, output *Output) []byte {
	buffer = appendStatusLine(buffer, output.status)
	for _, field := range output.fields {
		buffer = append(buffer, field.line...)
	}
	if p.isChunked = !p.stream.isDone && !p.isVersion10; p.isChunked {
		buffer = append(buffer, "Transfer-Encoding: chunked\r\n"...)
	} else if output.isDone {
		buffer = append(strconv.AppendInt(append(buffer, "Content-Length: "...), int64(output.size), 10), "\r\n"...)
	}
	if p.isLast {
		buffer = append(buffer, "Connection: close\r\n"...)
	}
	return append(buffer, "\r\n"...)
}
