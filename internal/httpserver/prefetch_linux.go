package httpserver

import "github.com/sobel-market/livedge/internal/httpserver/prefetch"

// prefetchDistance is the number of connections that prefetchConnections takes.
const prefetchDistance = 3

// prefetchConnections loads the state of the connections that are served after
// the current one, any of which may be nil. That state is three pointers deep,
// and each call follows one more pointer for each connection, so it reads only
// what an earlier call has loaded.
func prefetchConnections(upcoming [prefetchDistance]*connection) {
	prefetch.Object(upcoming[2])
	if second := upcoming[1]; second != nil {
		prefetch.Target(second.protocol)
		prefetch.Object(second.tls)
	}
	if first := upcoming[0]; first != nil {
		if first.protocol.prefetchState(); first.tls != nil {
			first.tls.PrefetchState()
		}
	}
}

// listQueueHead returns the first connections of the queue.
func (l *loop) listQueueHead() (upcoming [prefetchDistance]*connection) {
	upcoming[0] = l.first
	for position := 1; position < len(upcoming) && upcoming[position-1] != nil; position++ {
		upcoming[position] = upcoming[position-1].next
	}
	return upcoming
}

func (s *stream) prefetchState() {
	if prefetch.Target(s.exchange); cap(s.body) > len(s.inlineBody) {
		prefetch.Elements(s.body[:cap(s.body)])
	}
}

func (p *http1Protocol) prefetchState() { p.stream.prefetchState() }

func (p *http2Protocol) prefetchState() {
	for position := range p.inlineStreams {
		p.inlineStreams[position].prefetchState()
	}
	prefetch.Elements(p.encoder.table)
}
