package distribution

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
)

// stallTimeout is the time without an entry after which a stream is late and is maintained at every tick.
const stallTimeout = 450 * time.Millisecond

// stream is the state of one channel in one hub. It connects the components that each do one job.
type stream struct {
	// wakeAt is when Hub.Tick next maintains the stream, in Unix nanoseconds. It is written under mutex.
	wakeAt  atomic.Int64
	hub     *Hub
	channel string
	// name is channel, for items.
	name []byte

	mutex sync.Mutex // guards all other fields, and everything they point to
	// now is the time at which mutex was locked.
	now       time.Time
	isRemoved bool
	// deferredEvents wait while isDormant is set.
	isDormant      bool
	deferredEvents []replicaEvent

	window      window
	subscribers []*subscriber
	// epoch is the highest that the node has seen. The origin of any other is deposed.
	epoch  uint64
	chunks [media.TrackCount]chunkLog
	// earlyNotices have arrived before some of their chunks, oldest first.
	earlyNotices []*media.ChunkNotice
	// isChunkSaveSlow is set if the last notice followed its chunk by more than slowNoticeDelay.
	isChunkSaveSlow bool
	// incompleteTracks may have a part that waits for a chunk.
	incompleteTracks media.TrackSet
	// recipientBits is the union of the subscribers' chunkFeed.bit.
	recipientBits uint64
	// delivery is nil without a Sink.
	delivery  *delivery
	need      need
	route     route
	repair    repair
	placement placement
	meter     meter
}

func newStream(hub *Hub, channel string, now time.Time) *stream {
	s := &stream{hub: hub, channel: channel, name: []byte(channel), now: now}
	s.window = newWindow(hub, now)
	s.startDormancyIfUnused()
	s.need.stream, s.route.stream, s.repair.stream, s.meter.stream = s, s, s, s
	s.route.minTransit = maxTransit
	s.placement.start(s)
	return s
}

func (s *stream) lock(now time.Time) {
	s.mutex.Lock()
	s.now = now
}

// wake makes the next tick maintain the stream.
func (s *stream) wake() { s.wakeAt.Store(0) }

// maintain runs the stream's timers. A component that needs the next tick too calls wake.
func (s *stream) maintain() {
	if s.isDormant {
		s.maintainDormant()
		return
	}
	wakeAt := s.window.releasedAt.Add(stallTimeout)
	if s.now.Sub(s.window.releasedAt) > outageThreshold {
		wakeAt = s.now.Add(stallTimeout)
		s.window.evictRows(s.now)
		s.removeExpiredChunks()
		s.need.restartJoins()
	}
	s.wakeAt.Store(wakeAt.UnixNano())
	s.removeSubscribers(func(sub *subscriber) bool { return sub.leaseID != sub.peer.grantID.Load() })
	if len(s.subscribers) == 0 && s.delivery == nil && (s.hub.Tier != TierReplica || len(s.window.rows) == 0) {
		s.remove()
		return
	}
	s.repair.skipLostRows()
	if s.hub.Tier != TierReplica {
		s.placement.update()
		s.route.update()
		s.repair.fetchOverdueParts()
		s.route.sendRequests()
	}
}

func (s *stream) remove() {
	s.placement.finishMove()
	s.route.close()
	s.isRemoved = true
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	delete(s.hub.streams, s.channel)
}

// releaseRows releases the saved rows that follow the released ones, and sends
// their playlists. The caller then calls deliverRows.
func (s *stream) releaseRows() {
	for r := s.window.releaseNext(s.now); r != nil; r = s.window.releaseNext(s.now) {
		if s.wakeAt.Load() != 0 {
			s.wakeAt.Store(s.now.Add(stallTimeout).UnixNano())
		}
		s.repair.blockedAt = time.Time{}
		if r.entry.PartInSegment == 0 {
			s.removeExpiredChunks()
			s.startDormancyIfUnused()
		}
		s.publishPlaylists(r)
		s.window.compactRecord(r.index-1, s.hub.Tier == TierEdge)
		if s.hub.Tier != TierReplica {
			s.meter.measureRelease(r)
			s.placement.observeEntry(r.entry)
			s.route.observeRelease(r)
			s.repair.observeRelease(r)
		}
	}
	if s.window.newestSaved >= s.window.next {
		s.wake()
	}
	s.need.finishJoins()
}

func (s *stream) removeExpiredChunks() {
	for track := range s.chunks {
		s.chunks[track].removeExpired(s.now)
	}
}

// jumpTo continues the stream at index, a segment start.
func (s *stream) jumpTo(index uint64) {
	if next := s.window.next; next != 0 && media.GenerationOf(index) == media.GenerationOf(next) {
		s.hub.metrics.skippedEntries.Add(float64(index - next))
		s.hub.Logger.Debug("skipped entries", "channel", s.channel, "node", s.hub.Self.Name, "from", toMediaIndex(next), "to", toMediaIndex(index))
	}
	s.window.jumpTo(index, s.now)
	s.repair.blockedAt = time.Time{}
	s.releaseRows()
	s.delivery.deliverRows()
}

// encodePart runs the stages that bring the part of track into form.
func (s *stream) encodePart(r *row, track media.Track, form stage.Form) (payload []byte, isValid bool) {
	part := r.slots[track].part
	previousSize := part.Size()
	payload, err := part.Encode(form, &s.meter.stageTimes)
	if err == nil && s.hub.Tier == TierEdge && track.IsVideo() {
		part.DropSavedForm() // An edge sends only the packaged form.
	}
	s.window.addHeldBytes(r, part.Size()-previousSize)
	if err != nil {
		s.hub.reportInvalid(s.channel, err)
	}
	return payload, err == nil
}

// getShed returns the video tracks that do not reach this node at present.
func (s *stream) getShed() media.TrackSet { return s.route.getShed() | s.placement.getCapped() }

// getWithdrawn returns the renditions that still arrive and that viewers should leave.
func (s *stream) getWithdrawn() media.TrackSet {
	if s.route.primary == nil {
		return 0
	}
	return s.placement.withdrawn | s.route.primary.withdrawn
}
