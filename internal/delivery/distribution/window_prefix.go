package distribution

import (
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/network/transport"
)

// windowPrefix is the part of a join's window that precedes the short window. A link that was idle shows its
// cap only after the join, and live audio would wait behind these records. So they are canceled once it does.
type windowPrefix struct {
	peer *peer
	// end is the first index of the short window.
	end uint64
	// expiresAt is the deadline of the records' messages.
	expiresAt time.Time
	// canceled is also set by the transport's goroutines.
	canceled atomic.Bool
}

// isCanceled reports whether the link has shed a lowest rendition in this or an earlier call.
func (w *windowPrefix) isCanceled() bool {
	if w.peer.verdict.Load().shedsLowestRendition() {
		w.canceled.Store(true)
	}
	return w.canceled.Load()
}

// handleDrop ignores a canceled record, because the peer's fetches would be answered after a recorded drop.
func (w *windowPrefix) handleDrop() {
	if !w.canceled.Load() {
		w.peer.audioDrops.onDrop()
	}
}

// queueRecord sends an index record in a message of its own, after the items that are queued.
func (w *windowPrefix) queueRecord(outgoing *item, now time.Time) {
	p := w.peer
	header := outgoing.appendWithoutPayload(newItemHeader(now, maxBatchBytes/8))
	p.hub.metrics.sentBytes[outgoing.itemType].Add(float64(len(header) + len(outgoing.payload)))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closeItems(transport.Audio, nil, now)
	p.queueMessage(transport.Message{
		Kind: p.hub.Tier.getDownstreamKinds().item, Class: transport.Audio, Header: header, Payload: outgoing.payload,
		Deadline: w.expiresAt, IsCanceled: w.isCanceled, OnDrop: w.handleDrop,
	})
}

// updateWindowStart moves the subscriber's start past a canceled prefix, and forgets one that has expired.
func (sub *subscriber) updateWindowStart() {
	switch prefix := sub.windowPrefix; {
	case prefix == nil:
	case prefix.isCanceled():
		sub.windowStart, sub.windowPrefix = prefix.end, nil
	case sub.stream.now.After(prefix.expiresAt):
		sub.windowPrefix = nil
	}
}
