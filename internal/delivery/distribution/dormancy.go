package distribution

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// Most channels have a subscriber at only one of their three replicas. At the others the stream is dormant: it
// only lists the replica's events, and builds its window from them when a request, a fetch or a chunk needs it.

// dormantMaintenanceInterval is the period at which a dormant stream drops what has expired.
const dormantMaintenanceInterval = time.Second

// startDormancyIfUnused makes the stream of a replica dormant if it has neither a subscriber nor a chunk.
func (s *stream) startDormancyIfUnused() {
	s.isDormant = s.hub.Tier == TierReplica && len(s.subscribers) == 0 &&
		!slices.ContainsFunc(s.chunks[:], func(log chunkLog) bool { return len(log.chunks) > 0 })
}

// endDormancy applies the deferred events, each at the time of its arrival.
func (s *stream) endDormancy() {
	if !s.isDormant {
		return
	}
	now := s.now
	for position := range s.deferredEvents {
		event := &s.deferredEvents[position]
		s.now = time.Unix(0, event.receivedAt)
		if s.applyEvent(event); event.track == media.TrackIndex {
			s.repair.skipLostRows()
		}
	}
	s.now, s.isDormant, s.deferredEvents = now, false, nil
	s.repair.skipLostRows()
	s.wake()
}

// maintainDormant replaces maintain.
func (s *stream) maintainDormant() {
	s.wakeAt.Store(s.now.Add(dormantMaintenanceInterval).UnixNano())
	s.window.evictRows(s.now)
	expiredCount, _ := slices.BinarySearchFunc(s.deferredEvents, s.window.getExpiryLimit(s.now).UnixNano(),
		func(event replicaEvent, limit int64) int { return cmp.Compare(event.receivedAt, limit) })
	if expiredCount > 0 {
		clear(s.deferredEvents[:expiredCount])
		// The remaining events do not continue the window, whose rows are older still.
		s.deferredEvents, s.window, s.need.isWarm = s.deferredEvents[expiredCount:], newWindow(s.hub, s.now), false
	}
	if len(s.deferredEvents) == 0 && len(s.window.rows) == 0 {
		s.remove()
	}
}
