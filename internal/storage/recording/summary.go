package recording

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording/legacy"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// maxOutage is the longest time without entries that a file fills.
const maxOutage = time.Minute

// indexSummary is what an export keeps of its first scan of the index. It
// has one element for each show and for each blockSize entries, and none for an entry.
type indexSummary struct {
	formats   legacy.Splitter
	store     Store
	selection Range
	// scanFrom is the capture time from which frames are read. entriesFrom and scanTo are the arguments of every scan.
	scanFrom, entriesFrom, scanTo time.Time
	// backlogDelay is what scanTo has beyond media.BacklogReach.
	backlogDelay time.Duration
	// hasEarlierEntry is true if an entry of the scan was captured before Range.From.
	hasEarlierEntry bool
	// indexSpans has the scanned indexes. lastIndex is the last that has frames or events of the range.
	indexSpans []replication.IndexSpan
	lastIndex  uint64
	// followsOutput is true once the file has media before this section.
	followsOutput bool
	// hasMedia is true if a part or a frame is after Range.From, and hasEvent if an event is.
	hasMedia, hasEvent bool
	offAirSpans        []offAirSpan
	// startTime is the capture time from which frames are exported, and firstHoldTime the start of the range's first hold entry, or zero.
	startTime, firstHoldTime time.Time
	tracks                   []*trackSummary
	events                   eventSummary
	configsByVersion         map[uint32]media.TrackConfig
	// eras counts how often the sessions have decreased before each one, which takes a backward step of cluster time.
	eras map[uint64]int
	era  int
	// phaseStarts has the entries from which each track has derived frames and the host's, in turn.
	phaseStarts [media.TrackCount][]phaseStart
}

type phaseStart struct {
	index, session uint64
	captureTime    time.Time
}

// offAirSpan is capture time without entries of a show. The file leaves out the part of it that has no frames.
type offAirSpan struct {
	from, to time.Time
	cause    string
}

func summarizeIndex(ctx context.Context, store Store, selection Range) (*indexSummary, error) {
	summary := &indexSummary{store: store, selection: selection, startTime: selection.From, configsByVersion: map[uint32]media.TrackConfig{}, eras: map[uint64]int{}}
	if !selection.From.IsZero() {
		summary.scanFrom = selection.From.Add(-source.KeyframeSearchWindow)
		summary.entriesFrom = summary.scanFrom.Add(-usualWriteDelay)
	}
	if !selection.To.IsZero() {
		summary.scanTo = selection.To.Add(media.BacklogReach)
	}
	for _, track := range slices.Compact([]media.Track{selection.Rendition, media.TrackAudio}) {
		summary.tracks = append(summary.tracks, &trackSummary{index: summary, config: media.TrackConfig{Track: track}})
	}
	var previous *media.IndexRecord
	for record, err := range summary.scanFirst(ctx) {
		if err == nil {
			err = summary.addRecord(previous, record)
		}
		if previous = record; err != nil {
			return nil, fmt.Errorf("read the index of channel %s: %w", selection.Channel, err)
		}
	}
	if previous != nil && previous.Entry.EndOfShow {
		summary.addOffAirSpan(offAirSpan{previous.Entry.CaptureTime, maxTime, CauseOffAir})
	} else if previous != nil {
		summary.addOffAirSpan(offAirSpan{previous.Entry.CaptureTime.Add(maxOutage), maxTime, CauseOffAir})
	}
	return summary, nil
}

// addRecord takes the record after previous, which is nil for the first.
func (s *indexSummary) addRecord(previous, record *media.IndexRecord) error {
	entry := &record.Entry
	if session := record.FindSession(); session != 0 && previous != nil && session < previous.FindSession() {
		s.era++
	}
	s.formats.AddRecord(record)
	s.hasEarlierEntry = s.hasEarlierEntry || entry.CaptureTime.Before(s.selection.From)
	if previous == nil || entry.Index != previous.Entry.Index+1 {
		s.indexSpans = append(s.indexSpans, replication.IndexSpan{First: entry.Index})
	}
	s.indexSpans[len(s.indexSpans)-1].Next = entry.Index + 1
	if cause := findOffAirCause(previous, record); cause != "" {
		s.addOffAirSpan(offAirSpan{previous.Entry.CaptureTime, getLater(entry.CaptureTime, getEndTime(&previous.Entry)), cause})
	}
	for _, trackEntry := range entry.Tracks {
		if starts := &s.phaseStarts[trackEntry.Track]; trackEntry.IsDerived != (len(*starts)%2 == 1) && (!trackEntry.IsDerived || trackEntry.FrameCount > 0) {
			*starts = append(*starts, phaseStart{entry.Index, record.FindSession(), entry.CaptureTime})
		}
	}
	for _, config := range entry.Configs {
		if _, isKnown := s.configsByVersion[config.Version()]; !isKnown {
			config.Data = bytes.Clone(config.Data)
			s.configsByVersion[config.Version()] = config
		}
	}
	if isInRange := s.overlapsRange(entry.CaptureTime, getEndTime(entry).Add(-1)); isInRange && !entry.Hold {
		s.hasMedia, s.lastIndex = true, entry.Index
	} else if isInRange && !entry.EndOfShow && s.firstHoldTime.IsZero() {
		s.firstHoldTime = entry.CaptureTime
	}
	s.addEvents(entry)
	for _, track := range s.tracks {
		if err := track.addRecord(record); err != nil {
			return err
		}
	}
	return nil
}

// findOffAirCause returns the cause of the gap between previous and next, or "" if next continues the show of previous.
func findOffAirCause(previous, next *media.IndexRecord) string {
	if previous == nil {
		return ""
	}
	last, entry := &previous.Entry, &next.Entry
	distance := entry.CaptureTime.Sub(getEndTime(last))
	isNewGeneration := media.GenerationOf(last.Index) != media.GenerationOf(entry.Index)
	isOtherShow := isNewGeneration && previous.FindSession() != next.FindSession()
	switch {
	case distance > 0 && entry.Index != last.Index+1 && entry.Index != media.FirstIndex(media.GenerationOf(entry.Index)):
		return CauseNotSaved
	case distance > 0 && isOtherShow && !last.Hold && !last.EndOfShow:
		// The generation has ended while its host was sending, so nothing records when the host stopped.
		if distance > maxOutage {
			return CauseInterrupted
		}
		return CauseNotSaved
	case last.EndOfShow || isOtherShow || distance > maxOutage:
		return CauseOffAir
	}
	return ""
}

// addOffAirSpan joins the spans around the entries that carry a backlog after the end of a show.
func (s *indexSummary) addOffAirSpan(span offAirSpan) {
	if count := len(s.offAirSpans); count > 0 && s.offAirSpans[count-1].cause == span.cause && s.offAirSpans[count-1].to.Equal(span.from) {
		s.offAirSpans[count-1].to = span.to
	} else {
		s.offAirSpans = append(s.offAirSpans, span)
	}
}

// overlapsRange reports whether the selection has any of the capture times from first to last.
func (s *indexSummary) overlapsRange(first, last time.Time) bool {
	return !last.Before(s.selection.From) && s.isBeforeEnd(first)
}

func (s *indexSummary) isBeforeEnd(captureTime time.Time) bool {
	return s.selection.To.IsZero() || captureTime.Before(s.selection.To)
}

// scanAgain iterates over the records of the first scan up to lastIndex. It ends with source.ErrRemoved if one of them
// has expired, except at the start of the file: at the edge of retention, each scan starts later than the one before.
func (s *indexSummary) scanAgain(ctx context.Context) iter.Seq2[*media.IndexRecord, error] {
	return func(yield func(*media.IndexRecord, error) bool) {
		spans := s.indexSpans
		expectedIndex, maySkip := spans[0].First, !s.followsOutput
		for record, err := range s.store.ScanIndex(ctx, s.selection.Channel, s.entriesFrom, s.scanTo) {
			if err == nil && maySkip && record.Entry.Index <= s.lastIndex {
				spans = spans[slices.IndexFunc(spans, func(span replication.IndexSpan) bool { return span.Next > record.Entry.Index }):]
				expectedIndex = max(spans[0].First, record.Entry.Index)
			}
			if maySkip = false; err == nil && record.Entry.Index < expectedIndex {
				continue
			} else if err == nil && record.Entry.Index > expectedIndex {
				break
			} else if !yield(record, err) || err != nil || expectedIndex >= s.lastIndex {
				return
			}
			if expectedIndex++; expectedIndex == spans[0].Next {
				spans = spans[1:]
				expectedIndex = spans[0].First
			}
		}
		yield(nil, fmt.Errorf("read entry %d: %w", expectedIndex, source.ErrRemoved))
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
