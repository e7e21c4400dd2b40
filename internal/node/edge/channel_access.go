package edge

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	// closeDelay is how long a channel that an operator has ended stays open for
	// its viewers, so that they get the last saved entries and the events in them.
	closeDelay = 1500 * time.Millisecond
	// closeTimeLifetime is the time after its end from which a channel is closed without an element of Service.closeTimes.
	closeTimeLifetime = 5 * time.Minute
	// maxDeferredPuts is about 3 s of the entries, parts and playlists of every track. The newest segment may exceed it.
	maxDeferredPuts = 200
	// recordTimeout limits one attempt to get a newer record from the channel's replicas.
	recordTimeout = time.Second
)

// access is what a channel's directory record allows the edge to serve.
type access struct {
	// firstIndex and endIndex span the record's generations. Any other generation
	// may belong to a channel with the same ID that is private.
	firstIndex, endIndex uint64
	// record is the applied record. Reading it needs no mutex.
	record atomic.Pointer[cluster.Channel]
	// isFetchingRecord is true during fetchRecord.
	isFetchingRecord atomic.Bool
	// deferredPuts are the feed's latest calls from endIndex on. Media can overtake the record
	// of its generation or of its AccessVersion, and endIndex then stops at that entry.
	deferredPuts []deferredPut
	// closeTimer is set from an operator's end of the channel until it is opened again.
	closeTimer *time.Timer
	// isEnded is true from an operator's end on, before the view is closed. It needs no mutex.
	isEnded atomic.Bool
}

type deferredPut struct {
	index, accessVersion uint64
	// startsSegment is true for the entry that has its segment's formats.
	startsSegment bool
	apply         func()
}

// put applies a call of the feed, once the record authorizes its generation and has reached its accessVersion.
func (c *channel) put(call deferredPut) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.putLocked(call)
}

func (c *channel) putLocked(call deferredPut) {
	if call.index >= c.firstIndex && call.accessVersion > c.record.Load().AccessVersion {
		if c.endIndex = min(c.endIndex, call.index); !c.isFetchingRecord.Swap(true) {
			go c.fetchRecord()
		}
	}
	switch {
	case call.index < c.firstIndex:
	case call.index < c.endIndex:
		call.apply()
	default:
		c.deferredPuts = append(c.deferredPuts, call)
		// Only whole segments are dropped, because the first entry after a gap must start one.
		if len(c.deferredPuts) > maxDeferredPuts {
			c.deferredPuts = c.deferredPuts[1+slices.IndexFunc(c.deferredPuts[1:], func(later deferredPut) bool { return later.startsSegment }):]
		}
	}
}

// fetchRecord asks the replicas, which wrote the deferred entry, so that viewers do not wait for the registry.
func (c *channel) fetchRecord() {
	defer c.isFetchingRecord.Store(false)
	ctx, cancel := context.WithTimeout(context.Background(), recordTimeout)
	defer cancel()
	_ = directory.Refresh(ctx, c.service.env, c.id) // The next entry causes another attempt.
}

func (c *channel) applyRecord(record *cluster.Channel) {
	c.record.Store(record)
	c.next.isPrivate, c.next.accessVersion, c.next.budget = record.Private, record.AccessVersion, record.Budget
	c.next.isImmediate = record.GetRelease() == cluster.ReleaseImmediate
	if record.Budget <= 0 {
		c.next.budget = cluster.DefaultBudget
	}
	c.applyClosure(record)
	c.firstIndex, c.endIndex = max(c.firstIndex, media.FirstIndex(getOldestGeneration(record))), media.FirstIndex(record.Generation+1)
	if position, _ := c.next.search(c.firstIndex); position > 0 {
		c.dropSlots(position)
	}
	calls := c.deferredPuts
	c.deferredPuts = nil
	for _, call := range calls {
		c.putLocked(call)
	}
}

func getOldestGeneration(record *cluster.Channel) uint32 {
	if len(record.EarlierSets) > 0 {
		return record.EarlierSets[0].Generation
	}
	return record.Generation
}

// explainEndOfShow returns the reason for a push response that has sent a show's last entry.
func (c *channel) explainEndOfShow() push.EndReason {
	if c.isEnded.Load() {
		return push.EndChannelClosed
	}
	return push.EndOfShow
}

// updateCloseTime applies a change of record in the directory.
func (s *Service) updateCloseTime(record *cluster.Channel) {
	if !record.Ended || record.Deleted || s.hasEndedLongAgo(record) {
		s.closeTimes.Delete(record.ID)
	} else if _, isKnown := s.closeTimes.LoadOrStore(record.ID, time.Now().Add(closeDelay)); !isKnown {
		id := record.ID
		time.AfterFunc(2*closeTimeLifetime, func() {
			if latest := s.env.Directory.GetChannelRecord(id); s.hasEndedLongAgo(&latest) {
				s.closeTimes.Delete(id)
			}
		})
	}
}

func (s *Service) hasEndedLongAgo(record *cluster.Channel) bool {
	return !record.EndedAt.IsZero() && s.env.Transport.Now().Sub(record.EndedAt) > closeTimeLifetime
}

// getTimeUntilClose returns what remains of closeDelay for the ended channel of record.
func (s *Service) getTimeUntilClose(record *cluster.Channel) time.Duration {
	if closeTime, found := s.closeTimes.Load(record.ID); found {
		return time.Until(closeTime.(time.Time))
	} else if s.hasEndedLongAgo(record) {
		return 0
	}
	return closeDelay // The record has yet to reach updateCloseTime.
}

func (c *channel) applyClosure(record *cluster.Channel) {
	c.isEnded.Store(record.Ended)
	delay := c.service.getTimeUntilClose(record)
	if record.Deleted || !record.Ended || delay <= 0 {
		c.next.isClosed, c.closeTimer = record.Deleted || record.Ended, nil
		return
	}
	if c.closeTimer != nil {
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(delay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.closeTimer == timer {
			c.next.isClosed = true
			c.publishToAll()
		}
	})
	c.closeTimer = timer
}
