package recording

import (
	"context"
	"iter"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording/legacy"
)

// formatSpan is consecutive entries that one reader exports. A session belongs to
// the legacy reader only if earlier releases have written all of its entries.
type formatSpan struct {
	firstIndex, lastIndex uint64
	// from and to enclose the capture times of the entries.
	from, to time.Time
	isLegacy bool
}

// formatSplitter divides the entries of a scan into spans.
type formatSplitter struct {
	formatSpans []formatSpan
	// sessionSpan has the entries of session, which are not in formatSpans yet.
	sessionSpan *formatSpan
	session     uint64
}

func (s *formatSplitter) addRecord(record *media.IndexRecord) {
	entry := &record.Entry
	if session := record.FindSession(); session != s.session {
		s.endSession()
		s.session = session
	}
	added := formatSpan{entry.Index, entry.Index, entry.CaptureTime, getEndTime(entry), legacy.IsLegacy(record)}
	if s.sessionSpan == nil {
		s.sessionSpan = &added
	}
	s.sessionSpan.extend(added)
}

func (s *formatSplitter) endSession() {
	if count := len(s.formatSpans); s.sessionSpan == nil {
		return
	} else if count > 0 && s.formatSpans[count-1].isLegacy == s.sessionSpan.isLegacy {
		s.formatSpans[count-1].extend(*s.sessionSpan)
	} else {
		s.formatSpans = append(s.formatSpans, *s.sessionSpan)
	}
	s.sessionSpan = nil
}

func (s *formatSpan) extend(next formatSpan) {
	s.lastIndex, s.from, s.to, s.isLegacy = next.lastIndex, getEarlier(s.from, next.from), getLater(s.to, next.to), s.isLegacy && next.isLegacy
}

// spanStore is a Store whose index has only the entries of span.
type spanStore struct {
	Store
	span formatSpan
}

func (s *spanStore) ScanIndex(ctx context.Context, channel string, from, to time.Time) iter.Seq2[*media.IndexRecord, error] {
	return func(yield func(*media.IndexRecord, error) bool) {
		if to.IsZero() || to.After(s.span.to) {
			to = s.span.to
		}
		for record, err := range s.Store.ScanIndex(ctx, channel, getLater(from, s.span.from), to) {
			if err == nil && record.Entry.Index < s.span.firstIndex {
				continue
			} else if err == nil && record.Entry.Index > s.span.lastIndex || !yield(record, err) {
				return
			}
		}
	}
}

func getEndTime(entry *media.IndexEntry) time.Time { return entry.CaptureTime.Add(entry.Duration) }

func getEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func getLater(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
