package httpserver

import "bytes"

// requestBuilder assembles a Request in buffers that it reuses.
type requestBuilder struct {
	Request
	target []byte
}

func (b *requestBuilder) reset(connection *connection) {
	b.Request = Request{Method: b.Method[:0], Host: b.Host[:0], CMCD: b.CMCD[:0], IsTLS: connection.tls != nil, socket: connection}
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
	return target[0] == '/' || string(target) == "*"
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
