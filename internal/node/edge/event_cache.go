package edge

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/ingest"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// No window has the events that a viewer has missed, so the node reads them from the replicas, in blocks that its viewers share.

const (
	// minEventReadInterval separates two reads of a block. With
	// maxConcurrentEventReads it bounds the load on regional nodes.
	minEventReadInterval    = 200 * time.Millisecond
	maxConcurrentEventReads = 16
	// openEndReadDelay is added after a block with an open end, which viewers keep asking for.
	openEndReadDelay = 2 * time.Second
	// eventReadTimeout exceeds requestTimeout, so a read that waits for a lost replica serves the viewer's retry.
	eventReadTimeout = 8 * time.Second
)

// savedPosition is how far a channel's log is known to be saved.
type savedPosition struct {
	// Every entry of generation and earlier ones that was captured before captureTime is saved.
	generation  uint32
	captureTime time.Time
	// Every event below nextSequence is saved.
	nextSequence uint64
}

// eventBlock is the result of one ingest.ListEventEntries.
type eventBlock struct {
	entries []media.IndexEntry
	// saved was known when the read began.
	saved savedPosition
	// isReading is true while a read is in progress, and for minEventReadInterval after it.
	isReading bool
}

// hasEvent reports whether b has the event with sequence.
func (b eventBlock) hasEvent(sequence uint64) bool {
	return slices.ContainsFunc(b.entries, func(entry media.IndexEntry) bool {
		return len(entry.Events) > 0 && entry.Events[0].Sequence <= sequence && sequence < entry.NextEventSequence
	})
}

// precedesEvent reports whether b has an entry that was written before sequence was used.
func (b eventBlock) precedesEvent(sequence uint64) bool {
	return slices.ContainsFunc(b.entries, func(entry media.IndexEntry) bool {
		return entry.NextEventSequence > 0 && entry.NextEventSequence <= sequence
	})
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
func (c *channel) requireEventBlock(start time.Time, saved savedPosition) {
	c.events.update(start, func(block *eventBlock) {
		if !block.isReading {
			block.isReading = true
			go c.readEventBlock(start, saved)
		}
	})
}

func (c *channel) readEventBlock(start time.Time, saved savedPosition) {
	s := c.service
	s.eventReadSemaphore <- struct{}{}
	ctx, cancel := context.WithTimeout(context.Background(), eventReadTimeout)
	entries, err := s.listEventEntries(ctx, s.env, c.id, start)
	cancel()
	<-s.eventReadSemaphore
	if err == nil {
		c.events.update(start, func(block *eventBlock) { block.entries, block.saved = entries, saved })
		c.signal.Broadcast(1 << media.TrackIndex)
	}
	if findUnknownEnd(entries, 0) > 0 {
		time.Sleep(openEndReadDelay)
	}
	time.Sleep(minEventReadInterval)
	c.events.update(start, func(block *eventBlock) { block.isReading = false })
	c.signal.Broadcast(1 << media.TrackIndex)
}

// findBlock returns a block that has the event with sequence.
func (c *eventCache) findBlock(sequence uint64) (eventBlock, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, block := range c.blocks {
		if block.hasEvent(sequence) {
			return block, true
		}
	}
	return eventBlock{}, false
}
