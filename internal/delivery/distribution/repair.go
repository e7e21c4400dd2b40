package distribution

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
)

// The link repairs lost packets. What is left to fetch is a message that has
// missed its deadline, and a part that the primary itself lacks.

const (
	// A missing part is fetched after fetchTimeout and two round trips. Every third
	// attempt adds another fetchTimeout, and it is given up after maxFetchCount.
	fetchTimeout  = 150 * time.Millisecond
	maxFetchCount = 8
	// fetchRate limits the fetches that a node sends a peer in a second.
	fetchRate = 200
	// holeTimeout is how long later entries wait for one that no node supplies.
	// Waiting longer would make their audio too old to play.
	holeTimeout = 1500 * time.Millisecond
	// A video part is overdue once dueRowCount later entries are released, and minOverdueAge
	// after its own: a host that sends in bursts has many entries saved before their video.
	// starvedPartCount such parts in a row make a relay report their track as shed.
	dueRowCount      = 2
	minOverdueAge    = 300 * time.Millisecond
	starvedPartCount = 3
)

// repair finds the parts that a stream lacks, and fetches or skips them.
type repair struct {
	stream *stream
	// blockedAt is when a later saved row first had to wait for the window's next one.
	blockedAt time.Time
	// starved are the tracks that a relay's primary fails to deliver without saying so.
	starved media.TrackSet
}

// skipLostRows continues at a later segment if the next row is still missing after holeTimeout.
func (p *repair) skipLostRows() {
	s, w := p.stream, &p.stream.window
	if w.next == 0 || w.newestSaved < w.next {
		return
	}
	if p.blockedAt.IsZero() {
		p.blockedAt = s.now
	}
	// A live row that was already late leaves less time before the audio behind it is too old.
	waited, last := s.now.Sub(p.blockedAt), w.manifest.Last()
	if s.need.isWarm && last != nil && waited > stallTimeout {
		waited = max(waited, s.now.Sub(getCutTime(last))-last.Duration)
	}
	if waited < holeTimeout {
		s.wake()
		return
	}
	for _, r := range w.rows.getRowsFrom(w.next) {
		if entry := r.getSavedEntry(); entry != nil && entry.PartInSegment == 0 {
			s.jumpTo(r.index)
			return
		}
	}
}

// observeRelease advances the cursors, and wakes the stream if a demanded track has a hole.
func (p *repair) observeRelease(released *row) {
	s := p.stream
	if !s.need.isWarm || s.route.primary == nil {
		return
	}
	if s.hub.Tier == TierRelay {
		p.detectStarvation()
	}
	for track := range s.need.demanded.All() {
		cursor := s.window.next
		for _, r := range s.window.rows.getRowsFrom(s.need.cursors[track]) {
			// Viewers of a shed track continue at a later keyframe, and need no earlier part.
			if r.entry != nil && r.lacks(track) && !released.shed.Contains(track) {
				cursor = r.index
				break
			}
		}
		if s.need.cursors[track] = max(s.need.cursors[track], cursor); cursor < p.findHoleEnd(track) {
			s.wake()
		}
	}
}

// findHoleEnd returns the index before which a missing part of track is a hole:
// a later one has overtaken it, or none will follow. Any other part is only late.
func (p *repair) findHoleEnd(track media.Track) uint64 {
	s, w := p.stream, &p.stream.window
	if last := w.manifest.Last(); last != nil && last.EndOfShow {
		return w.next
	}
	for _, r := range slices.Backward(w.rows.getRowsFrom(s.need.cursors[track])) {
		if r.isSaved(track) {
			return r.index
		}
		if r.isHeld(track) && r.index+dueRowCount < w.next {
			s.route.watchReplicas() // Another replica may have the notice.
		}
	}
	return 0
}

// detectStarvation marks the tracks whose newest due parts are all missing, as
// when replication sheds video. An optional track counts only from this node's
// own replica, since a link may refuse it.
func (p *repair) detectStarvation() {
	w, primary := &p.stream.window, p.stream.route.primary
	expected := primary.sent.demanded
	if primary.peer.isSelf() {
		expected |= primary.sent.optional
	}
	p.starved &= expected
	for track := range (expected & w.renditions &^ p.starved).All() {
		overdueCount := 0
		for _, r := range slices.Backward(w.rows) {
			if r.isSaved(track) || r.index+2*livePartCount < w.next || r.index < primary.liveFrom[track] {
				break
			}
			if r.entry != nil && r.index+dueRowCount < w.next && p.stream.now.Sub(r.releasedAt) >= minOverdueAge && r.lacks(track) {
				overdueCount++
			}
		}
		if overdueCount >= starvedPartCount {
			p.starved = p.starved.With(track)
		}
	}
}

// fetchOverdueParts runs the timers of the missing index records and demanded video.
func (p *repair) fetchOverdueParts() {
	s, w := p.stream, &p.stream.window
	if w.next == 0 || s.route.primary == nil {
		return
	}
	// Only a record that the primary has passed is missing. One that is late is a matter for the route.
	last := s.route.primary.newest
	if entry := w.manifest.Last(); last < w.next && entry != nil && !entry.EndOfShow && s.now.Sub(w.releasedAt) > outageThreshold {
		last = w.next // No later record would reveal the loss of the last one before a pause.
	}
	for index := w.next; index <= min(last, w.next+2*livePartCount); index++ {
		if r := w.ensureRow(index, s.now); !r.isSaved(media.TrackIndex) && r.ensureSlot(media.TrackIndex).fetchCount <= maxFetchCount {
			p.fetchIfDue(r, media.TrackIndex)
		}
	}
	if !s.need.isWarm {
		return
	}
	for track := range s.need.demanded.All() {
		end := p.findHoleEnd(track)
		for _, r := range w.rows.getRowsFrom(s.need.cursors[track]) {
			if r.entry != nil && r.index < end && r.lacks(track) {
				p.fetchIfDue(r, track)
			}
		}
	}
}

// fetchIfDue runs the timer of a missing slot.
func (p *repair) fetchIfDue(r *row, track media.Track) {
	s, missing := p.stream, r.ensureSlot(track)
	isFirstCall := missing.fetchAt.IsZero()
	if s.wake(); s.now.Before(missing.fetchAt) {
		return
	}
	if !isFirstCall {
		missing.fetchCount++
	}
	missing.fetchAt = s.now.Add(2*s.route.primary.peer.verdict.Load().RTT + fetchTimeout*time.Duration(1+missing.fetchCount/3))
	if isFirstCall || missing.fetchCount > maxFetchCount {
		return
	}
	p.sendFetch(r, track)
}

// fetchMismatch asks for a saved part at once if its chunks gave other bytes. No further item would bring it.
func (p *repair) fetchMismatch(r *row, track media.Track) {
	if missing := r.slots[track]; missing.hasMismatch && missing.hasNotice && missing.fetchCount == 0 && p.stream.route.primary != nil {
		missing.fetchCount++
		p.sendFetch(r, track)
	}
}

func (p *repair) sendFetch(r *row, track media.Track) {
	s, missing := p.stream, r.slots[track]
	holder, cut := p.selectHolder(missing)
	if !s.hub.Config.Testing.IsDisabled("retry_budget") && (!p.mayFetch(holder, track, missing) || !holder.fetchLimiter.AllowN(s.now, 1)) {
		return
	}
	s.hub.metrics.fetches.Inc()
	outgoing := &fetch{PartKey: media.PartKey{Channel: s.channel, Track: track, Index: r.index}, cut: cut, heldHash: missing.hash}
	if missing.hasMismatch {
		outgoing.heldHash = mismatchHash
	}
	holder.queueRequest(outgoing, s.now)
}

// mayFetch reports whether holder and the link from it have capacity for the answer.
func (p *repair) mayFetch(holder *peer, track media.Track, missing *slot) bool {
	verdict, primary := holder.verdict.Load(), p.stream.route.primary.peer
	switch {
	case track == media.TrackIndex && p.stream.route.primary.depth > 0:
		return true // What one node of a site has listed, all of them must be able to serve.
	case p.stream.hub.isBacklogged.Load() || verdict.health <= healthBacklogged:
		return false
	case holder != primary && !primary.isSelf():
		return !verdict.isInboundFull() // The primary may still be delivering the part through the same bottleneck.
	}
	return track == media.TrackIndex || missing.part != nil || !verdict.shedsInbound()
}

// selectHolder returns the peer to ask for a missing part, and the cut to ask
// in. A relay asks the sender of the notice, and then each other replica in turn.
func (p *repair) selectHolder(missing *slot) (*peer, plan.Cut) {
	r := &p.stream.route
	switch {
	case p.stream.hub.Tier == TierEdge:
		return r.primary.peer, r.primary.getInterest().nextCut
	case missing.notifier != nil && missing.fetchCount == 1:
		return missing.notifier, plan.CutAllEdge
	}
	for offset := range r.candidates {
		if other := r.candidates[(missing.fetchCount-1+offset)%len(r.candidates)].peer; !other.isSelf() && other.verdict.Load().health > healthBacklogged {
			return other, plan.CutAllEdge
		}
	}
	return r.primary.peer, plan.CutAllEdge
}

// answerFetch sends a saved part, or only its notice if p holds the payload. Video gets only the capacity that live parts leave.
func (s *stream) answerFetch(p *peer, f *fetch) {
	r := s.window.rows.findRow(f.Index)
	if r == nil || !r.isSaved(f.Track) {
		return
	}
	itemType := itemPart
	if f.heldHash == r.slots[f.Track].hash {
		itemType = itemNotice
	}
	isVideo := itemType == itemPart && f.Track.IsVideo()
	drops := &p.audioDrops
	if isVideo {
		drops = &p.videoDrops
	}
	if itemType == itemPart && f.heldHash != mismatchHash && !drops.isRecent(s.now) && s.hasSent(p, f) {
		return // The link is still repairing the part, and a second copy would arrive no sooner.
	}
	answer, isValid := s.newItem(itemType, r, f.Track, f.cut)
	b := bandBackfill
	if s.hub.Config.Testing.IsDisabled("retry_budget") {
		b = bandLive
	}
	switch {
	case !isValid:
	case !isVideo:
		p.queueItem(&answer, transport.Audio, s.now)
	case !p.offerVideo(&answer, newVideoPriority(b, f.Track, s.window.renditions, getShedKey(s.channel, 0, 0)), p.videoDrops.onDrop, s.now):
		s.hub.metrics.deniedFetches.Inc()
	}
}

// hasSent reports whether the subscription of p includes the part of f.
func (s *stream) hasSent(p *peer, f *fetch) bool {
	return slices.ContainsFunc(s.subscribers, func(sub *subscriber) bool {
		return sub.peer == p && sub.hasPayloads() && sub.covers(f.Track, f.Index)
	})
}
