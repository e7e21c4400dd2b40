package legacy

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
)

// Span is consecutive entries that one reader exports. A session belongs
// to this package only if earlier releases have written all of its entries.
type Span struct {
	IsLegacy              bool
	firstIndex, lastIndex uint64
	// from and to enclose the capture times of the entries.
	from, to time.Time
}

// Splitter divides the entries of a scan into spans.
type Splitter struct {
	// HasLegacy is true if an earlier release has written any entry.
	HasLegacy bool
	spans     []Span
	// sessionSpan has the entries of session, which are not in spans yet.
	sessionSpan *Span
	session     uint64
}

// AddRecord takes the next record of the scan.
func (s *Splitter) AddRecord(record *media.IndexRecord) {
	entry := &record.Entry
	if session := record.FindSession(); session != s.session {
		s.endSession()
		s.session = session
	}
	added := Span{IsLegacy(record), entry.Index, entry.Index, entry.CaptureTime, getEndTime(entry)}
	if s.HasLegacy = s.HasLegacy || added.IsLegacy; s.sessionSpan == nil {
		s.sessionSpan = &added
	}
	s.sessionSpan.extend(added)
}

// ListSpans ends the scan, and returns its spans in the order of the log.
func (s *Splitter) ListSpans() []Span {
	s.endSession()
	return s.spans
}

func (s *Splitter) endSession() {
	if count := len(s.spans); s.sessionSpan == nil {
		return
	} else if count > 0 && s.spans[count-1].IsLegacy == s.sessionSpan.IsLegacy {
		s.spans[count-1].extend(*s.sessionSpan)
	} else {
		s.spans = append(s.spans, *s.sessionSpan)
	}
	s.sessionSpan = nil
}

func (s *Span) extend(next Span) {
	s.lastIndex, s.IsLegacy = next.lastIndex, s.IsLegacy && next.IsLegacy
	s.from, s.to = slices.MinFunc([]time.Time{s.from, next.from}, time.Time.Compare), slices.MaxFunc([]time.Time{s.to, next.to}, time.Time.Compare)
}

// Restrict returns a view of store whose index has only the entries of s.
func (s Span) Restrict(store source.Store) source.Store { return &spanStore{store, s} }

type spanStore struct {
	source.Store
	span Span
}

func (s *spanStore) ScanIndex(ctx context.Context, channel string, from, to time.Time) iter.Seq2[*media.IndexRecord, error] {
	if from.Before(s.span.from) {
		from = s.span.from
	}
	if to.IsZero() || to.After(s.span.to) {
		to = s.span.to
	}
	return func(yield func(*media.IndexRecord, error) bool) {
		for record, err := range s.Store.ScanIndex(ctx, channel, from, to) {
			if err == nil && record.Entry.Index < s.span.firstIndex {
				continue
			} else if err == nil && record.Entry.Index > s.span.lastIndex || !yield(record, err) {
				return
			}
		}
	}
}
