package distribution

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/system/starvation"
)

const (
	// A stream is late if its entries take longer than maxTransit from the
	// origin's cut, or twice switchMargin longer than they recently did.
	maxTransit = 600 * time.Millisecond
	// transitDrift, for each entry, lets a lasting increase become the norm.
	transitDrift = 2 * time.Millisecond
	// failoverRate limits the streams a second that change their primary without a probe.
	failoverRate = 2000
	// watchDuration is how long a relay takes notices from the other replicas after it needed them.
	watchDuration = 2 * time.Second
	// slowNoticeDelay is the time from an index record to its notice that marks the sender as the origin, or its disk as slow.
	slowNoticeDelay = 20 * time.Millisecond
	// A stream watches the first watchedOwnerCount possible owners of its site, and the others once one of those is unfit.
	watchedOwnerCount = 3
)

// route chooses a stream's sources from the verdicts on its candidates. A failed
// primary is replaced at once. Any other change needs a successful probe.
type route struct {
	stream *stream
	// candidates are the nodes that may feed the stream, most preferred first.
	// They were derived from members and record, and parent, a node that the site's owner has named.
	candidates []candidate
	members    *cluster.Members
	record     *cluster.Channel
	parent     string
	// hasSpareOwners is set while candidates omit owners beyond watchedOwnerCount, which needsAllOwners ends for good.
	hasSpareOwners, needsAllOwners bool

	// sources has the primary, the source of the probe, and those that send notices until watchUntil.
	sources    []*source
	primary    *source
	probe      *probe
	watchUntil time.Time
	// transit is the time that the last live entry took from the origin, and minTransit the recent lowest.
	transit, minTransit time.Duration
	// missingSince is when the primary began to lack a demanded track, and noVideoSince the lowest one, or zero.
	missingSince, noVideoSince time.Time
	// savesAtOnce is set if the primary's last notice followed its record within slowNoticeDelay.
	savesAtOnce bool
	// isLate is counted in the primary's peer.
	isLate bool
}

// applyNeed tells the upstream about a change of need without waiting for a tick.
func (r *route) applyNeed() {
	if s := r.stream; s.hub.Tier != TierReplica && (len(s.subscribers) > 0 || s.delivery != nil) {
		if r.primary == nil {
			r.update()
		}
		r.sendRequests()
	}
}

func (r *route) sendRequests() {
	for _, src := range r.sources {
		src.sendRequest()
	}
}

// observeRelease wakes the stream unless the first candidate feeds it well.
func (r *route) observeRelease(released *row) {
	if r.primary == nil {
		return
	}
	if !released.slots[media.TrackIndex].isBackfill {
		r.transit = r.stream.now.Sub(getCutTime(released.entry))
		r.minTransit = min(r.minTransit+transitDrift, max(r.transit, 0))
	}
	hasStaleWatch, primary := len(r.sources) > 1 && r.stream.now.After(r.watchUntil), r.primary.peer.verdict.Load()
	if r.isLate || r.transit > r.getTransitLimit() || r.primary.position != 0 || r.getMissing() != 0 || !r.missingSince.IsZero() || hasStaleWatch ||
		primary.isOverloadedAgain || primary.PeerStarvation == starvation.Starved {
		r.stream.wake()
	}
}

func (r *route) getTransitLimit() time.Duration { return min(maxTransit, r.minTransit+2*switchMargin) }

// getShed returns the video tracks that the primary does not deliver, whether it says so or not.
func (r *route) getShed() media.TrackSet {
	if r.primary == nil {
		return 0
	}
	return r.primary.shed | r.stream.repair.starved
}

// getBlocked returns the shed tracks that will not resume at their next keyframe.
func (r *route) getBlocked() media.TrackSet {
	if r.primary == nil {
		return 0
	}
	return r.getShed() &^ r.primary.resuming
}

// getMissing returns the blocked tracks that are demanded.
func (r *route) getMissing() media.TrackSet {
	return r.getBlocked() & r.primary.sent.demanded & r.stream.window.renditions
}

// hasNoVideo reports whether video is demanded and even the lowest rendition is blocked.
func (r *route) hasNoVideo() bool {
	return r.getMissing() != 0 && r.getBlocked().Contains(getLowest(r.stream.window.renditions))
}

// getLowest returns the lowest rendition of tracks, which must not be empty.
func getLowest(tracks media.TrackSet) media.Track { return media.Track(bits.Len8(uint8(tracks)) - 1) }

// isFedByRelay reports whether the stream crosses the backhaul to this node.
func (r *route) isFedByRelay() bool {
	return r.stream.hub.Tier == TierEdge && r.primary != nil && r.primary.depth == 0
}

// update replaces a failed primary, starts and ends probes, and opens and closes sources.
func (r *route) update() {
	s := r.stream
	if record, _ := s.hub.Directory.FindChannel(s.channel); record != r.record || r.members != s.hub.Directory.Members() {
		r.record, r.members = record, s.hub.Directory.Members()
		r.setCandidates(r.omitSpareOwners(s.hub.router.listCandidates(s.channel, r.parent)))
	}
	if r.hasSpareOwners && slices.ContainsFunc(r.candidates, func(c candidate) bool { return c.isOwner() && c.isUnfit() }) {
		r.hasSpareOwners, r.needsAllOwners = false, true
		r.setCandidates(s.hub.router.listCandidates(s.channel, r.parent))
	}
	if r.primary == nil {
		if r.selectFirstPrimary(); r.primary == nil {
			return
		}
	}
	last := s.window.manifest.Last()
	isStalled := s.now.Sub(s.window.releasedAt) > stallTimeout
	r.setLate((isStalled || r.transit > r.getTransitLimit()) && (last == nil || !last.EndOfShow))
	r.missingSince, r.noVideoSince = getOnset(r.missingSince, r.getMissing() != 0, s.now), getOnset(r.noVideoSince, r.hasNoVideo(), s.now)
	// A stream whose probe ends leaves its share of the budget to the next streams of this tick.
	hadProbe := r.probe != nil
	if hadProbe {
		r.probe.update()
	}
	if target, reason := r.findFailoverTarget(); target != nil {
		if s.hub.failoverLimiter.AllowN(s.now, 1) {
			r.switchPrimary(*target, reason)
		}
		s.wake()
	} else if !hadProbe {
		r.startProbe()
	}
	if r.isLate || r.isSaveOverdue() || s.repair.starved != 0 || s.window.next == 0 && s.now.Sub(s.window.releasedAt) > 2*TickInterval {
		r.watchReplicas()
	}
	if r.probe != nil || s.window.next == 0 && !isStalled {
		s.wake()
	}
	r.updateSources()
}

// getOnset returns when a condition began to hold, or zero if it does not. previous is the last result.
func getOnset(previous time.Time, holds bool, now time.Time) time.Time {
	if !holds {
		return time.Time{}
	}
	return cmp.Or(previous, now)
}

func (r *route) setParent(name string) {
	if name != r.parent {
		r.parent, r.members = name, nil
		r.stream.wake()
	}
}

// omitSpareOwners keeps the heartbeats of a site with few channels from growing with the square of its nodes.
func (r *route) omitSpareOwners(candidates []candidate) []candidate {
	ownerCount := 0
	kept := slices.DeleteFunc(candidates, func(c candidate) bool {
		if c.isOwner() {
			ownerCount++
		}
		return c.isOwner() && ownerCount > watchedOwnerCount && !r.needsAllOwners
	})
	r.hasSpareOwners = len(kept) < len(candidates)
	return kept
}

// isOwner reports whether c ranks before this node as the owner of the channel in its site.
func (c *candidate) isOwner() bool { return c.depth == 1 }

func (c *candidate) isUnfit() bool {
	verdict := c.peer.verdict.Load()
	return verdict.health == healthFailed || verdict.health == healthBacklogged || verdict.isDraining || c.isAvoided()
}

func (r *route) setCandidates(candidates []candidate) {
	for position := range candidates {
		c := &candidates[position]
		c.peer, c.position = r.stream.hub.peers.ensure(c.name), position
		c.peer.watch(r.stream.now)
	}
	for _, c := range r.candidates {
		c.peer.watchCount.Add(-1)
	}
	r.candidates = candidates
	for _, src := range r.sources {
		if src.position = slices.IndexFunc(candidates, func(c candidate) bool { return c.peer == src.peer }); src.position >= 0 {
			src.candidate = candidates[src.position]
		}
	}
}

func (r *route) setLate(isLate bool) {
	if isLate && !r.isLate {
		r.primary.peer.lateCount.Add(1)
	} else if !isLate && r.isLate {
		r.primary.peer.lateCount.Add(-1)
	}
	r.isLate = isLate
}

// isAllowed reports whether c may feed the stream, whatever its health.
func (r *route) isAllowed(c *candidate) bool {
	return c.position >= 0 && c.depth <= r.stream.need.maxDepth && !c.peer.verdict.Load().isDraining
}

// selectFirstPrimary takes the first candidate that has not failed and is not starved. An overloaded regional node
// gives way to one with spare capacity. The nodes of a site must agree on its owner, so that one does not.
func (r *route) selectFirstPrimary() {
	position := slices.IndexFunc(r.candidates, func(c candidate) bool { return r.isAllowed(&c) && c.peer.verdict.Load().health != healthFailed })
	if position < 0 {
		return
	}
	position = r.skipAvoided(position)
	if first := r.candidates[position]; first.depth == 0 && first.peer.verdict.Load().isOverloaded {
		position = max(position, slices.IndexFunc(r.candidates, func(c candidate) bool {
			return r.isAllowed(&c) && c.peer.verdict.Load().hasSpareCapacity()
		}))
	}
	r.switchPrimary(r.candidates[position], "")
}

// findHealthiest returns the first of the healthiest other candidates, or nil if that is worse than minHealth.
func (r *route) findHealthiest(minHealth health) (best *candidate) {
	// What cuts a relay off from the other regions does so to its whole site.
	isSiteIsolated := r.isFedByRelay() && r.primary.peer.verdict.Load().isIsolated
	for position := range r.candidates {
		c := &r.candidates[position]
		if c.peer == r.primary.peer || !r.isAllowed(c) || isSiteIsolated && c.site == r.primary.site {
			continue
		}
		if health := c.peer.verdict.Load().health; health >= minHealth {
			best, minHealth = c, health+1
		}
	}
	return best
}

// findFailoverTarget returns the candidate that must replace the primary without a probe, or nil.
func (r *route) findFailoverTarget() (target *candidate, reason string) {
	s, primary := r.stream, r.primary.peer.verdict.Load()
	if r.isBlockedInSite() {
		return r.findSitePathBypass(), "failure"
	}
	if primary.health == healthFailed {
		// When a shared link is capped, every peer behind it is backlogged and
		// some seem silent. A move would add a second copy while the queue drains.
		if primary.Silent && s.now.Sub(primary.failedFrom) > quietTimeout {
			return r.findHealthiest(healthBacklogged), "failure"
		}
		return r.findHealthiest(healthRecovering), "failure"
	}
	// A detour is a second copy, so it ends at once when it runs into a bottleneck itself.
	if r.primary.isDetour && (r.getMissing() != 0 || r.isLate && primary.isLate) {
		for position := range max(r.primary.position, 0) {
			c := &r.candidates[position]
			// Video may be missing on every route, as when the overloaded node is also the origin.
			verdict := c.peer.verdict.Load()
			if c.region == s.hub.Self.Region && r.isEligible(c) && (r.hasNoVideo() && !verdict.isOverloaded || primary.isBehindBottleneck(verdict)) {
				return c, "congestion"
			}
		}
	}
	return nil, ""
}

// isEligible reports whether a stream that still works may move to c.
func (r *route) isEligible(c *candidate) bool {
	verdict := c.peer.verdict.Load()
	if src := r.findSource(c.peer); src != nil && src.newest+1 < r.primary.newest && !verdict.isInboundFull() {
		return false // Its notices show that it is behind.
	}
	return c.peer != r.primary.peer && r.isAllowed(c) && verdict.health == healthGood
}

// switchPrimary makes c the primary, which continues from the first missing part.
func (r *route) switchPrimary(c candidate, reason string) {
	s := r.stream
	if r.probe != nil {
		r.probe.end(outcomeCanceled)
	}
	if r.primary != nil {
		s.hub.metrics.routeChanges.WithLabelValues(reason).Inc()
		s.hub.Logger.Debug("changed upstream", "channel", s.channel, "node", s.hub.Self.Name, "from", r.primary.name, "to", c.name, "reason", reason)
		r.setLate(false)
		r.primary.peer.primaryCount.Add(-1)
	}
	r.primary, r.transit, s.repair.starved = r.ensureSource(c), 0, 0
	r.missingSince, r.noVideoSince = time.Time{}, time.Time{}
	r.primary.shed, r.primary.resuming, r.primary.withdrawn = 0, 0, 0
	c.peer.primaryCount.Add(1)
}

// observeSaving takes an item that a relay is about to process, and decides whether
// another replica may send notices sooner than the primary: a follower knows of a
// save before the origin does, unless its disk is slow.
func (r *route) observeSaving(src *source, target *row, received *item) {
	s := r.stream
	switch {
	case src != r.primary:
		if received.has(flagSaved) && !target.slots[received.track].hasNotice {
			r.watchReplicas()
		}
	case received.track != media.TrackIndex || received.has(flagBackfill):
	case received.has(flagSaved):
		if r.savesAtOnce = s.now.Sub(target.createdAt) <= slowNoticeDelay || !target.isHeld(media.TrackIndex); !r.savesAtOnce && !src.peer.isSelf() {
			r.watchReplicas()
		}
	case r.savesAtOnce:
		// The release of the row cancels this timer.
		s.wakeAt.Store(min(s.wakeAt.Load(), s.now.Add(TickInterval).UnixNano()))
	}
}

// isSaveOverdue reports whether a primary that used to save at once has not saved the next record.
func (r *route) isSaveOverdue() bool {
	next := r.stream.window.rows.findRow(r.stream.window.next)
	return r.savesAtOnce && next != nil && next.isHeld(media.TrackIndex) && r.stream.now.Sub(next.createdAt) >= TickInterval
}

// watchReplicas makes a relay take notices from every replica for watchDuration.
func (r *route) watchReplicas() {
	if r.stream.hub.Tier == TierRelay {
		if r.watchUntil = r.stream.now.Add(watchDuration); len(r.sources) < len(r.candidates) {
			r.stream.wake()
		}
	}
}

// updateSources opens and closes the sources of notices.
func (r *route) updateSources() {
	isWatching := r.stream.now.Before(r.watchUntil)
	if isWatching {
		for _, c := range r.candidates {
			r.ensureSource(c)
		}
	}
	r.sources = slices.DeleteFunc(r.sources, func(src *source) bool {
		if src == r.primary || r.probe != nil && src == r.probe.source || isWatching && src.position >= 0 {
			return false
		}
		src.close()
		return true
	})
}

func (r *route) findSource(p *peer) *source {
	for _, src := range r.sources {
		if src.peer == p {
			return src
		}
	}
	return nil
}

// ensureSource returns the source for c. sendRequests subscribes a new one.
func (r *route) ensureSource(c candidate) *source {
	src := r.findSource(c.peer)
	if src == nil {
		src = &source{candidate: c, stream: r.stream, sent: request{channel: r.stream.channel}}
		r.sources = append(r.sources, src)
		c.peer.sourceCount.Add(1)
	}
	return src
}

func (r *route) close() {
	if r.probe != nil {
		r.probe.end(outcomeCanceled)
	}
	if r.primary != nil {
		r.setLate(false)
		r.primary.peer.primaryCount.Add(-1)
	}
	for _, src := range r.sources {
		src.close()
	}
	r.sources, r.primary = nil, nil
	r.setCandidates(nil)
}
