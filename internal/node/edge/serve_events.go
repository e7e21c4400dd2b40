package edge

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/ingest"
	"github.com/sobel-market/livedge/internal/protocol/hls"
	"github.com/sobel-market/livedge/internal/protocol/push"
	"github.com/sobel-market/livedge/internal/system/bytecache"
)

const (
	// A page ends with the event that brings its JSON to eventPageBytes, so that it delays audio only briefly on a
	// slow link. A page by time ends with that event's entry. eventOverheadBytes is the names and numbers of one event.
	eventPageBytes     = 16 << 10
	eventOverheadBytes = 130

	eventPageCacheBytes = 8 << 20
)

var (
	failureInvalidEventRange = newFailure(http.StatusBadRequest, "from_sequence or from_us is required, to_sequence needs from_sequence, and they and to_us must be integers from 0 to 2^53-1")
	failureUnknownEvents     = newFailure(http.StatusServiceUnavailable, "this edge cannot read the requested events from the replicas", fieldRetryAfter)
)

// eventRange selects the events of the entries that were captured in [from, to).
type eventRange struct {
	from, to time.Time
	// Unless fromSequence is 0, the request is for the events [fromSequence, toSequence), and its pages follow those numbers.
	fromSequence, toSequence uint64
	// allowsUnknown is true if the page may have a push.EventPage.UnknownEnd.
	allowsUnknown bool
}

func (r *eventRange) parse(query []byte, now time.Time) *failure {
	isValid := true
	parse := func(name string, defaultValue uint64) (uint64, bool) {
		text, found := findParameter(query, name)
		if !found {
			return defaultValue, false
		}
		value, isNumber := parseNumber(text, 10)
		isValid = isValid && isNumber
		return value, true
	}
	from, hasFrom := parse("from_us", 0)
	to, _ := parse("to_us", uint64(now.UnixMicro()))
	fromSequence, hasFromSequence := parse("from_sequence", 0)
	toSequence, hasToSequence := parse("to_sequence", math.MaxUint64)
	if !isValid || !hasFromSequence && (!hasFrom || hasToSequence) {
		return failureInvalidEventRange
	}
	// A block of the far future would expire the others in the cache.
	from, to = max(from, uint64(now.Add(-push.MaxEventAge).UnixMicro())), min(to, uint64(now.Add(ingest.EventBlockDuration).UnixMicro()))
	*r = eventRange{from: time.UnixMicro(int64(from)), to: time.UnixMicro(int64(to)), toSequence: toSequence}
	if hasFromSequence {
		r.fromSequence, r.to = max(fromSequence, 1), now
		_, r.allowsUnknown = findParameter(query, "allow_unknown")
	}
	return nil
}

// pollEvents responds with the first page of e.eventRange.
func (e *exchange) pollEvents(output *httpserver.Output, current *view, now time.Time) *failure {
	selectEntries := e.selectEntriesByTime
	if e.eventRange.fromSequence > 0 {
		selectEntries = e.selectEntriesBySequence
	}
	entries, page, isKnown := selectEntries(current, now)
	if !isKnown {
		return e.waitOrFail(output, now, failureUnknownEvents)
	}
	record := e.channel.record.Load()
	// Making a channel public raises its version, so an entry with a lower one may have been private.
	minAccessVersion := record.AccessVersion
	if record.Private || e.selectToken(record) != "" {
		minAccessVersion = 0
	}
	page.Events = []push.PastEvent{}
	for _, entry := range entries {
		// The replicas' records of the channel may be newer or older than this node's.
		if entry.AccessVersion > record.AccessVersion || media.GenerationOf(entry.Index) > record.Generation {
			return e.waitOrFail(output, now, failureStaleDirectory)
		}
		if entry.AccessVersion < minAccessVersion {
			continue
		}
		for _, event := range entry.Events {
			if media.GenerationOf(entry.Index) >= getOldestGeneration(record) && e.eventRange.fromSequence <= event.Sequence && event.Sequence < e.eventRange.toSequence {
				page.Events = append(page.Events, push.PastEvent{
					Sequence: event.Sequence, Index: entry.Index, ShowStartIndex: entry.ShowStartIndex, ID: event.ID, Type: event.Type, Data: event.Data,
					ProgramTimeMicroseconds: entry.CaptureTime.Add(event.Time - entry.Start).UnixMicro(), PositionNanoseconds: int64(event.Time),
				})
			}
		}
	}
	if e.eventRange.fromSequence > 0 {
		limitEventPage(&page)
	}
	if e.sendBody(output, e.encodeEventPage(page), typeJSON, fieldNoStore); e.acceptsGzip {
		output.AddFields(fieldGzip)
	}
	return nil
}

// limitEventPage leaves the events beyond eventPageBytes to the next page.
func limitEventPage(page *push.EventPage) {
	size := 0
	for position, event := range page.Events {
		if size >= eventPageBytes {
			page.Events, page.NextSequence, page.UnknownEnd = page.Events[:position], event.Sequence, 0
			return
		}
		size += measureEvent(event.ID, event.Type, event.Data)
	}
}

func measureEvent(id, eventType string, data []byte) int {
	return eventOverheadBytes + len(id) + len(eventType) + base64.StdEncoding.EncodedLen(len(data))
}

// encodeEventPage encodes each page once. Saved entries never change, so the positions of its events identify it.
func (e *exchange) encodeEventPage(page push.EventPage) []byte {
	key := fmt.Appendln(nil, e.channel.id, e.acceptsGzip, page.NextSequence, page.NextMicroseconds, page.UnknownEnd)
	for _, event := range page.Events {
		key = binary.AppendUvarint(binary.AppendUvarint(key, event.Index), event.Sequence)
	}
	body, _ := e.service.eventPages.Get(string(key), func() (bytecache.Entry[[]byte], error) { // The function returns no error.
		body := encodeJSON(page)
		if e.acceptsGzip {
			body = hls.Compress(body)
		}
		return bytecache.Entry[[]byte]{Value: body, Size: len(body), Lifetime: push.MaxEventAge}, nil
	})
	return body
}

// loadEventBlock returns the block at start, and whether that has every event of e.eventRange that belongs there. If not, it starts a read.
func (e *exchange) loadEventBlock(start time.Time, current *view, now time.Time) (block eventBlock, isComplete bool) {
	generation, end := e.channel.record.Load().Generation, slices.MinFunc([]time.Time{start.Add(ingest.EventBlockDuration), e.eventRange.to}, time.Time.Compare)
	// A later generation repeats the capture times of the frames that its host sends again.
	coversRange := func(saved savedPosition) bool {
		return saved.nextSequence >= e.eventRange.toSequence || saved.generation >= generation && !saved.captureTime.Before(end)
	}
	block = e.channel.events.getBlock(start)
	if coversRange(block.saved) && (e.eventRange.allowsUnknown || findUnknownEnd(block.entries, e.eventRange.fromSequence) == 0) {
		return block, true
	}
	var saved savedPosition
	if newest := current.newest(); newest != nil {
		saved = savedPosition{media.GenerationOf(newest.entry.Index), newest.entry.CaptureTime, newest.entry.NextEventSequence}
	}
	if coversRange(saved) {
		e.channel.requireEventBlock(start, saved)
	} else if e.confirmShowEnd(current, now) {
		e.channel.requireEventBlock(start, savedPosition{generation: generation, captureTime: current.showCheck.time})
	}
	return block, false
}

// selectEntriesByTime returns the entries of the first page, which are in the block of the range's start.
func (e *exchange) selectEntriesByTime(current *view, now time.Time) (entries []media.IndexEntry, page push.EventPage, isKnown bool) {
	from, to := e.eventRange.from, e.eventRange.to
	if !from.Before(to) {
		return nil, page, true
	}
	start := from.Truncate(ingest.EventBlockDuration)
	block, isKnown := e.loadEventBlock(start, current, now)
	if end := start.Add(ingest.EventBlockDuration); end.Before(to) {
		to, page.NextMicroseconds = end, end.UnixMicro()
	}
	entries = slices.DeleteFunc(slices.Clone(block.entries), func(entry media.IndexEntry) bool { return entry.CaptureTime.Before(from) })
	if count := countPageEntries(entries); count < len(entries) && entries[count-1].CaptureTime.Add(time.Microsecond).Before(to) {
		to = entries[count-1].CaptureTime.Add(time.Microsecond)
		page.NextMicroseconds = to.UnixMicro()
	}
	return slices.DeleteFunc(entries, func(entry media.IndexEntry) bool { return !entry.CaptureTime.Before(to) }), page, isKnown
}

// selectEntriesBySequence returns the entries of the first page.
func (e *exchange) selectEntriesBySequence(current *view, now time.Time) (entries []media.IndexEntry, page push.EventPage, isKnown bool) {
	requested := e.eventRange
	if requested.fromSequence >= requested.toSequence {
		return nil, page, true
	}
	block, hasFirstEvent := e.channel.events.findBlock(requested.fromSequence)
	var unknownEnd uint64
	if entries = slices.Clone(block.entries); !hasFirstEvent {
		if entries, isKnown = e.searchEventBlocks(current, now); !isKnown {
			return nil, page, false
		}
		entries, unknownEnd = splitAtOpenEnd(entries, requested.fromSequence)
	}
	entries = slices.DeleteFunc(entries, func(entry media.IndexEntry) bool {
		return len(entry.Events) == 0 || entry.NextEventSequence <= requested.fromSequence || entry.Events[0].Sequence >= requested.toSequence
	})
	slices.SortFunc(entries, func(a, b media.IndexEntry) int { return cmp.Compare(a.Index, b.Index) })
	// A page ends before a jump in the numbers, since other blocks may have events there.
	count := countPageEntries(entries)
	for position := count - 1; position > 0; position-- {
		if entries[position].Events[0].Sequence != entries[position-1].NextEventSequence {
			count = position
		}
	}
	if (hasFirstEvent || count < len(entries)) && entries[count-1].NextEventSequence < requested.toSequence {
		page.NextSequence = entries[count-1].NextEventSequence
	} else if page.UnknownEnd = unknownEnd; unknownEnd < requested.toSequence {
		page.NextSequence = unknownEnd
	}
	return slices.DeleteFunc(entries[:count], func(entry media.IndexEntry) bool { return entry.CaptureTime.Before(requested.from) }), page, true
}

// searchEventBlocks returns the entries of the blocks from the newest back to the start of the requested events.
func (e *exchange) searchEventBlocks(current *view, now time.Time) (entries []media.IndexEntry, isKnown bool) {
	start, oldestStart := e.eventRange.to, e.eventRange.from.Truncate(ingest.EventBlockDuration)
	if newest := current.newest(); newest != nil && newest.entry.CaptureTime.After(start) {
		start = newest.entry.CaptureTime
	}
	// With each incomplete block it reads as many older ones as it has searched, so five minutes take five rounds.
	searchedCount, missingCount := 0, 0
	for start = start.Truncate(ingest.EventBlockDuration); !start.Before(oldestStart) && missingCount <= searchedCount+1; start = start.Add(-ingest.EventBlockDuration) {
		block, isComplete := e.loadEventBlock(start, current, now)
		if !isComplete || missingCount > 0 {
			missingCount++
			continue
		}
		searchedCount, entries = searchedCount+1, append(entries, block.entries...)
		// An event waits for its origin for less than one block, so no later entry with events has an earlier capture time than that.
		if previousStart := start.Add(-ingest.EventBlockDuration); block.precedesEvent(e.eventRange.fromSequence) && previousStart.After(oldestStart) {
			oldestStart = previousStart
		}
	}
	return entries, missingCount == 0
}

// countPageEntries returns the number of first entries whose events reach eventPageBytes, or len(entries).
func countPageEntries(entries []media.IndexEntry) int {
	size := 0
	for position, entry := range entries {
		for _, event := range entry.Events {
			size += measureEvent(event.ID, event.Type, event.Data)
		}
		if size >= eventPageBytes {
			return position + 1
		}
	}
	return len(entries)
}
