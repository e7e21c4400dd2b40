package httpserver

import (
	"bytes"
	"strconv"
)

const noContentLength = -1

// requestBuilder assembles a Request in buffers that it reuses.
type requestBuilder struct {
	Request
	target []byte
}

func (b *requestBuilder) reset(connection *connection) {
	connection.removePacingLimit()
	b.Request = Request{
		Method: b.Method[:0], Host: b.Host[:0], CMCD: b.CMCD[:0], BearerToken: b.BearerToken[:0], Cookie: b.Cookie[:0],
		IsTLS: connection.tls != nil, ConnectionValue: &connection.handlerValue, BudgetValue: &connection.budgetValue, Socket: connection,
	}
	b.target = b.target[:0]
}

// complete splits the target, and reports whether the request is well-formed.
// Handlers may copy the target and the host into header fields.
func (b *requestBuilder) complete() bool {
	if !isVisible(b.Method) || !isVisible(b.target) || len(b.Host) > 0 && !isVisible(b.Host) {
		return false
	}
	target := b.target
	if scheme, rest, isAbsolute := bytes.Cut(target, []byte("://")); isAbsolute && (equalsFold(scheme, "http") || equalsFold(scheme, "https")) {
		pathStart := bytes.IndexByte(rest, '/')
		if pathStart < 0 {
			return false
		}
		b.Host, target = append(b.Host[:0], rest[:pathStart]...), rest[pathStart:]
	}
	b.Path, b.Query, _ = bytes.Cut(target, []byte("?"))
	return len(b.Host) <= maxHostBytes && (target[0] == '/' || string(target) == "*")
}

// isVisible reports whether text is not empty and has no space or control character.
func isVisible(text []byte) bool {
	for _, character := range text {
		if character <= ' ' || character == 0x7f {
			return false
		}
	}
	return len(text) > 0
}

// mergeContentLength stores a Content-Length value in length. It reports false
// unless value is a decimal number that equals any earlier one (RFC 9110 §8.6).
func mergeContentLength(length *int64, value []byte) bool {
	parsed, err := strconv.ParseUint(string(value), 10, 63)
	isValid := err == nil && (*length == noContentLength || *length == int64(parsed))
	*length = int64(parsed)
	return isValid
}
