package edge

import (
	"context"
	"encoding/base64"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/ingest"
	"github.com/sobel-market/livedge/internal/protocol/hls"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// A viewer that has missed entries asks for their events. No window has them any
// longer, so the node reads them from the replicas, in blocks that its viewers share.

const (
	// minEventReadInterval separates two reads of a block. With
	// maxConcurrentEventReads it bounds the load on regional nodes.
	minEventReadInterval    = 200 * time.Millisecond
	maxConcurrentEventReads = 16
	// eventReadTimeout exceeds requestTimeout, so a read that waits for a lost replica serves the viewer's retry.
	eventReadTimeout = 8 * time.Second
	// A page ends with the entry that brings its JSON to eventPageBytes, so that it delays audio
	// only briefly on a slow link. eventOverheadBytes is the names and numbers of one event.
	eventPageBytes     = 16 << 10
	eventOverheadBytes = 110
)

var (
	failureInvalidEventRange = newFailure(http.StatusBadRequest, "from_us is required, and from_us and to_us must be microseconds since 1970")
	failureUnknownEvents     = newFailure(http.StatusServiceUnavailable, "this edge cannot read the requested events from the replicas", fieldRetryAfter)
)

// eventRange has the capture times [from, to) of a request for events.
type eventRange struct{ from, to time.Time }

func (r *eventRange) parse(query []byte, now time.Time) *failure {
	fromText, _ := findParameter(query, "from_us")
	toText, hasTo := findParameter(query, "to_us")
	from, isFromValid := parseNumber(fromText, 10)
	to, isToValid := parseNumber(toText, 10)
	if !isFromValid || hasTo && !isToValid {
		return failureInvalidEventRange
	}
	r.from, r.to = time.UnixMicro(max(int64(from), now.Add(-push.MaxEventAge).UnixMicro())), now
	if hasTo {
		r.to = time.UnixMicro(int64(to))
	}
	return nil
}

// eventBlock is the result of one ingest.ListEventEntries.
type eventBlock struct {
	entries []media.IndexEntry
	// Every entry that was captured before savedUntil had been saved when the read began.
	savedUntil time.Time
	// isReading is true while a read is in progress, and for minEventReadInterval after it.
	isReading bool
}

// eventCache has the blocks that a channel's viewers have asked for.
type eventCache struct {
	mutex sync.Mutex // guards blocks
	// blocks are keyed by their start in Unix seconds.
	blocks map[int64]eventBlock
}

// update applies change to the block at start.
func (c *eventCache) update(start time.Time, change func(*eventBlock)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	block, found := c.blocks[start.Unix()]
	if c.blocks == nil {
		c.blocks = map[int64]eventBlock{}
	} else if !found {
		oldestStart := start.Add(-push.MaxEventAge - 2*ingest.EventBlockDuration).Unix()
		maps.DeleteFunc(c.blocks, func(blockStart int64, _ eventBlock) bool { return blockStart < oldestStart })
	}
	change(&block)
	c.blocks[start.Unix()] = block
}

func (c *eventCache) getBlock(start time.Time) eventBlock {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.blocks[start.Unix()]
}

// requireEventBlock reads the block at start, unless a read of it is in progress. The end of either wakes the exchanges.
func (c *channel) requireEventBlock(start, savedUntil time.Time) {
	c.events.update(start, func(block *eventBlock) {
		if !block.isReading {
			block.isReading = true
			go c.readEventBlock(start, savedUntil)
		}
	})
}

func (c *channel) readEventBlock(start, savedUntil time.Time) {
	s := c.service
	s.eventReadSemaphore <- struct{}{}
	ctx, cancel := context.WithTimeout(context.Background(), eventReadTimeout)
	entries, err := s.listEventEntries(ctx, s.env, c.id, start)
	cancel()
	<-s.eventReadSemaphore
	if err == nil {
		c.events.update(start, func(block *eventBlock) { block.entries, block.savedUntil = entries, savedUntil })
		c.signal.Broadcast(1 << media.TrackIndex)
	}
	time.Sleep(minEventReadInterval)
	c.events.update(start, func(block *eventBlock) { block.isReading = false })
	c.signal.Broadcast(1 << media.TrackIndex)
}

// pollEvents responds with the part of e.eventRange that is in the block of its start.
func (e *exchange) pollEvents(output *httpserver.Output, current *view, now time.Time) *failure {
	from, to := e.eventRange.from, e.eventRange.to
	start, page := from.Truncate(ingest.EventBlockDuration), push.EventPage{Events: []push.PastEvent{}}
	if end := start.Add(ingest.EventBlockDuration); end.Before(to) {
		to, page.NextMicroseconds = end, end.UnixMicro()
	}
	block := e.channel.events.getBlock(start)
	if from.Before(to) && block.savedUntil.Before(to) {
		if newest := current.newest(); newest != nil && !newest.entry.CaptureTime.Before(to) {
			e.channel.requireEventBlock(start, newest.entry.CaptureTime)
		} else if e.confirmShowEnd(current, now) {
			e.channel.requireEventBlock(start, current.showCheck.time)
		}
		return e.waitOrFail(output, now, failureUnknownEvents)
	}
	record := e.channel.record.Load()
	// The replicas' records of the channel may be newer or older than this node's.
	if slices.ContainsFunc(block.entries, func(entry media.IndexEntry) bool {
		return entry.AccessVersion > record.AccessVersion || media.GenerationOf(entry.Index) > record.Generation
	}) {
		return e.waitOrFail(output, now, failureStaleDirectory)
	}
	if end, isFull := block.findPageEnd(from); isFull && end.Before(to) {
		to, page.NextMicroseconds = end, end.UnixMicro()
	}
	for _, entry := range block.entries {
		if entry.CaptureTime.Before(from) || !entry.CaptureTime.Before(to) || media.GenerationOf(entry.Index) < getOldestGeneration(record) {
			continue
		}
		for _, event := range entry.Events {
			page.Events = append(page.Events, push.PastEvent{
				Index: entry.Index, ID: event.ID, Type: event.Type, Data: event.Data,
				ProgramTimeMicroseconds: entry.CaptureTime.Add(event.Time - entry.Start).UnixMicro(), PositionNanoseconds: int64(event.Time),
			})
		}
	}
	if e.acceptsGzip {
		e.sendBody(output, hls.Compress(encodeJSON(page)), typeJSON, fieldNoStore)
		output.AddFields(fieldGzip)
	} else {
		e.sendJSON(output, page)
	}
	return nil
}

// findPageEnd returns the capture time before which the events from from on reach eventPageBytes.
func (b eventBlock) findPageEnd(from time.Time) (end time.Time, isFull bool) {
	size := 0
	for _, entry := range b.entries {
		if entry.CaptureTime.Before(from) {
			continue
		}
		for _, event := range entry.Events {
			size += eventOverheadBytes + len(event.ID) + len(event.Type) + base64.StdEncoding.EncodedLen(len(event.Data))
		}
		if size >= eventPageBytes {
			return time.UnixMicro(entry.CaptureTime.UnixMicro() + 1), true
		}
	}
	return end, false
}
