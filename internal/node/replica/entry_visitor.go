package replica

import (
	"context"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// entryVisitor has the arguments of VisitEntriesBeforeExpiry.
type entryVisitor struct {
	maxAge time.Duration
	visit  func(channel string, entry *media.IndexEntry)
	// spans has the indexes of the last pass in each stream.
	spans map[replication.StreamID]replication.IndexSpan
}

// VisitEntriesBeforeExpiry has visit called with the saved entries of the last maxAge on this node's disk, and then with each new one.
// Expiry waits for visit. An entry that repair copies after later ones may be omitted. Call it before Run.
func (s *Service) VisitEntriesBeforeExpiry(maxAge time.Duration, visit func(channel string, entry *media.IndexEntry)) {
	s.visitor = entryVisitor{maxAge: maxAge, visit: visit}
}

func (s *Service) visitEntries(ctx context.Context) {
	if s.visitor.visit == nil {
		return
	}
	s.visitor.spans = s.findUnvisitedSpans()
	for stream, span := range s.visitor.spans {
		for index := span.First; index < span.Next && ctx.Err() == nil; index++ {
			if record, err := media.DecodeIndexRecord(s.readSaved(stream.Key(replication.Slot{Index: index})).Payload); err == nil {
				s.visitor.visit(stream.Channel, &record.Entry)
			}
		}
	}
}

func (s *Service) findUnvisitedSpans() map[replication.StreamID]replication.IndexSpan {
	spans, from := map[replication.StreamID]replication.IndexSpan{}, s.env.Transport.Now().Add(-s.visitor.maxAge)
	s.lock()
	defer s.unlock()
	for _, stream := range s.machine.ListStreams() {
		first, next := s.machine.FindRange(stream, from.UnixMilli())
		spans[stream] = replication.IndexSpan{First: max(first, s.visitor.spans[stream].Next), Next: next}
	}
	return spans
}
