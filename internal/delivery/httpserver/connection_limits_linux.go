package httpserver

import (
	"cmp"
	"runtime/debug"
	"slices"
)

// maxStaleBytes limits, for one loop, the unsent bodies that are older than Options.WriteTimeout.
// No cache need have them any longer, so slow readers alone may keep them in memory.
const maxStaleBytes = 64 << 20

// countPrivateBytes returns the unsent bytes of the bodies that only this connection has.
func (p *http2Protocol) countPrivateBytes() (size int) {
	for _, stream := range p.streams {
		size += stream.countPrivateBytes()
	}
	return size
}

func (s *stream) countPrivateBytes() int {
	if s.isPrivate {
		return s.pendingSize
	}
	return 0
}

func (p *http2Protocol) countTargetBytes() (size int) {
	for _, stream := range p.streams {
		size += int(stream.targetSize)
	}
	return size
}

// abortStaleReaders aborts connections, those with the most stale output first, until the rest is within maxStaleBytes.
func (l *loop) abortStaleReaders() {
	type reader struct {
		*connection
		staleBytes int
	}
	var readers []reader
	totalBytes := 0
	for _, open := range l.connections {
		if open == nil {
			continue
		}
		staleBytes := 0
		for stream := range open.protocol.listStreams {
			if stream.pendingSize > 0 && l.now.Sub(stream.pollTime) > l.server.options.WriteTimeout {
				staleBytes += stream.pendingSize
			}
		}
		if totalBytes += staleBytes; staleBytes > 0 {
			readers = append(readers, reader{open, staleBytes})
		}
	}
	slices.SortFunc(readers, func(a, b reader) int { return cmp.Compare(b.staleBytes, a.staleBytes) })
	for ; totalBytes > maxStaleBytes; readers = readers[1:] {
		totalBytes -= readers[0].staleBytes
		readers[0].abort()
	}
}

// abortOnPanic is deferred by the methods that run an Exchange, so that a panic costs only this connection.
func (c *connection) abortOnPanic() {
	if cause := recover(); cause != nil {
		c.loop.server.options.Logger.Error("HTTP handler panicked", "panic", cause, "stack", string(debug.Stack()))
		if !c.isClosed {
			c.abort()
		}
	}
}
