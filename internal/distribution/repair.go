package distribution

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/plan"
	"github.com/sobel-market/livedge/internal/stage"
)

const (
	// A missing part is fetched after its timeout, and again after one round
	// trip and twice the previous timeout. TCP loses a part only with a
	// connection or a deadline, so the timeouts allow for retransmission.
	indexFetchTimeout = 60 * time.Millisecond
	lateFetchTimeout  = 200 * time.Millisecond
	videoFetchTimeout = 300 * time.Millisecond
	maxVideoFetches   = 3
	// dropMemory is how long after a drop a link may be asked for the part.
	dropMemory = 3 * time.Second
	// starvedPartCount overdue parts in a row make a relay report a track as shed.
	starvedPartCount = 3
	// dueRowCount later entries make a video part overdue.
	dueRowCount = 2
	// maxIndexFetchSpan limits the records that are fetched at one time.
	maxIndexFetchSpan = 40
	// holeTimeout is how long later entries wait for one that no node supplies.
	// Waiting longer would make their audio too old to play.
	holeTimeout = 1500 * time.Millisecond

	// A node sends each peer maxFetchRate fetches a second after a burst of
	// maxFetchBurst. One counts backlogFetchCost times while either is backlogged.
	maxFetchRate     = 200
	maxFetchBurst    = 1000
	backlogFetchCost = 10

	// Answering a video fetch costs fetchCost, and each part sent earns 1, so
	// repair adds at most a tenth to a hub's traffic after a burst of maxFetchDebt.
	fetchCost    = 10
	maxFetchDebt = 100 * fetchCost
)

// fetchBudget is a hub's retry budget for video. The sender keeps it, because a
// fetch costs next to nothing unless it is answered.
type fetchBudget struct{ debt atomic.Int64 }

func (b *fetchBudget) deposit() {
	if b.debt.Load() > 0 {
		b.debt.Add(-1)
	}
}

func (b *fetchBudget) withdraw() bool {
	if b.debt.Load() >= maxFetchDebt {
		return false
	}
	b.debt.Add(fetchCost)
	return true
}

// skipLostRows continues at a later segment if row next is still missing after holeTimeout.
func (s *stream) skipLostRows(now time.Time) {
	if s.next == 0 || s.newestSaved < s.next {
		return
	}
	if s.blockedAt.IsZero() {
		s.blockedAt = now
	}
	if now.Sub(s.blockedAt) < holeTimeout {
		return
	}
	for _, r := range s.rows.getRowsFrom(s.next) {
		if entry := r.getSavedEntry(); entry != nil && entry.PartInSegment == 0 {
			s.jumpTo(r.index)
			return
		}
	}
}

// repairIndex fetches the index records that are saved and have not arrived.
func (s *stream) repairIndex(now time.Time) {
	if s.next == 0 || s.primary == nil {
		return
	}
	if !s.isWarm && now.Sub(s.releasedAt) < lateFetchTimeout+s.primary.peer.state.Load().RTT && s.primary.newest < s.next {
		return // The window is arriving in order, as fast as TCP's slow start allows.
	}
	isAlternative := func(c candidate) bool { return c.name != s.primary.name && s.isWorthTrying(c, now) }
	for index := s.next; index <= min(s.newestSaved, s.next+maxIndexFetchSpan); index++ {
		r := s.ensureRow(index)
		timeout := indexFetchTimeout
		if s.primary.newest < index && !slices.ContainsFunc(s.candidates, isAlternative) {
			return // The record is late, and a second copy would lengthen the queue that delays it.
		}
		if !s.isWarm || s.previous != nil || s.primary.newest < index {
			// The record, or the backfill of a new subscription, is probably on its way.
			timeout = lateFetchTimeout
		}
		if current := r.ensureSlot(media.TrackIndex); !current.isSaved && s.isFetchDue(current, timeout, now) {
			s.sendFetch(r, media.TrackIndex)
		}
	}
}

// repairVideo advances the cursors and fetches the demanded video that is overdue.
func (s *stream) repairVideo(now time.Time) {
	if !s.isWarm || s.primary == nil {
		return
	}
	if s.hub.Tier == TierRelay {
		s.detectStarvation()
	}
	for track := range s.demanded.All() {
		cursor := s.next
		for _, r := range s.rows.getRowsFrom(s.cursors[track]) {
			if r.entry == nil || !r.lacks(track) {
				continue
			}
			cursor = min(cursor, r.index)
			current, timeout := r.ensureSlot(track), videoFetchTimeout
			if r.index+livePartCount < s.next || s.previous != nil {
				timeout *= 2 // Backfill takes a round trip and yields to live parts.
			}
			if !s.isFetchDue(current, timeout, now) || current.fetchCount > maxVideoFetches {
				continue
			}
			if current.fetchCount == 1 && r.index+2*livePartCount >= s.next {
				s.observeMiss(current, now)
			}
			if current.part != nil || !s.primary.isCongested && !s.isAudioFirst {
				s.sendFetch(r, track)
			}
		}
		s.cursors[track] = max(s.cursors[track], cursor)
	}
}

// detectStarvation marks the tracks whose newest due parts are all missing, as
// when replication sheds video or the host's uplink does. An optional track
// counts only from this node's own replica, which never sheds it.
func (s *stream) detectStarvation() {
	expected := s.primary.sent.demanded
	if s.primary.name == s.hub.Self.Name {
		expected |= s.primary.sent.optional
	}
	s.starved &= expected
	for track := range (expected & s.renditions &^ s.starved).All() {
		overdueCount := 0
		for _, r := range slices.Backward(s.rows) {
			if r.isSaved(track) || r.index+2*livePartCount < s.next || r.index < s.primary.liveFrom[track] {
				break
			}
			if r.entry != nil && r.index+dueRowCount < s.next && r.lacks(track) {
				overdueCount++
			}
		}
		if overdueCount >= starvedPartCount {
			s.starved = s.starved.With(track)
		}
	}
}

// isFetchDue runs the timer of a missing slot, and counts an attempt when it expires.
func (s *stream) isFetchDue(missing *slot, timeout time.Duration, now time.Time) bool {
	if missing.fetchAt.IsZero() {
		missing.fetchAt = now.Add(timeout)
	}
	if now.Before(missing.fetchAt) {
		return false
	}
	missing.fetchAt = now.Add(s.primary.peer.state.Load().RTT + timeout<<min(missing.fetchCount, 3))
	missing.fetchCount++
	return true
}

// sendFetch asks the node that is known to hold the part, or else the primary
// source. A relay's later attempts go to each replica in turn.
func (s *stream) sendFetch(r *row, track media.Track) {
	missing := r.slots[track]
	holder, cut := s.primary.peer, s.getInterest(s.primary).nextCut
	if s.hub.Tier == TierRelay {
		if missing.notifier != nil && missing.fetchCount == 1 {
			holder = missing.notifier
		} else if other := s.findOtherReplica(missing.fetchCount); other != nil && (missing.fetchCount > 1 || holder.name == s.hub.Self.Name) {
			holder = other
		}
	} else if notifier := missing.notifier; notifier != nil && notifier != holder && !notifier.state.Load().Silent && missing.fetchCount%2 == 1 {
		holder, cut = notifier, plan.CutAfterPackage
	}
	if !s.hub.admitFetch(holder, track.IsVideo() && missing.part == nil) {
		return
	}
	s.hub.metrics.fetches.Inc()
	s.hub.queueRecord(holder, &fetch{
		PartKey: media.PartKey{Channel: s.channel, Track: track, Index: r.index},
		cut:     cut, heldHash: missing.hash, isLast: missing.fetchCount == maxVideoFetches,
	})
}

// admitFetch applies the rate limit of fetches to holder. A backlog makes every
// part overdue at once, and fetching them all would keep it from draining.
func (h *Hub) admitFetch(holder *peer, isForVideo bool) bool {
	if h.Config.Testing.IsDisabled("retry_budget") {
		return true
	}
	if holder.state.Load().hasQueue() || h.isOverloaded() {
		return !isForVideo && holder.fetchLimiter.AllowN(h.Network.Now(), backlogFetchCost)
	}
	return holder.fetchLimiter.AllowN(h.Network.Now(), 1)
}

// findOtherReplica returns the remote replica whose turn attempt is, or nil if all are silent.
func (s *stream) findOtherReplica(attempt int) *peer {
	for offset := range s.candidates {
		name := s.candidates[(attempt-1+offset)%len(s.candidates)].name
		if p := s.hub.getPeer(name); name != s.hub.Self.Name && !p.state.Load().Silent {
			return p
		}
	}
	return nil
}

// answerFetch sends a saved part, or only its notice if p holds the payload.
// It sends no video into a congested link.
func (s *stream) answerFetch(p *peer, f *fetch) {
	r := s.rows.findRow(f.Index)
	if r == nil || !r.isSaved(f.Track) {
		return
	}
	if f.heldHash == r.slots[f.Track].hash {
		s.send(p, s.newItem(itemNotice, r, f.Track, f.cut), nil)
		return
	}
	if f.Track.IsVideo() && !f.isLast && s.isInFlight(p, f.PartKey) {
		return
	}
	if f.Track.IsVideo() && !s.hub.Config.Testing.IsDisabled("retry_budget") && (p.isFull() || !s.hub.fetchBudget.withdraw()) {
		s.hub.metrics.deniedFetches.Inc()
		return
	}
	if payload, isValid := s.encodePart(r, f.Track, stage.GetForm(f.cut, f.Track)); isValid {
		s.send(p, s.newItem(itemPart, r, f.Track, f.cut), payload)
	}
}

// isInFlight reports whether a video part was sent to p and the transport has
// dropped nothing since. TCP is then still retransmitting it, and a second copy
// would arrive no sooner.
func (s *stream) isInFlight(p *peer, key media.PartKey) bool {
	return !p.hasDroppedWithin(dropMemory) && slices.ContainsFunc(s.subscribers, func(sub *subscriber) bool {
		return sub.peer == p && sub.covers(key.Track, key.Index) && sub.carries(key.Track)
	})
}
