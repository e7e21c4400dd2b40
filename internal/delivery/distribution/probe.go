package distribution

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
)

// A route that carries nothing looks free even if it shares the primary's
// bottleneck. So a stream first subscribes there as well, at a priority that
// gets only spare capacity, and moves if that second copy arrives.

const (
	// probeTimeout ends a probe that has not succeeded.
	probeTimeout = 1500 * time.Millisecond
	// probePartCount live parts of each track must arrive in a probe.
	probePartCount = 2
	// switchMargin is the difference in delay below which two sources are equal.
	switchMargin = 100 * time.Millisecond
)

// probeReason is why a stream tries another source. It labels route_changes_total.
type probeReason string

const (
	// reasonLag looks for a source whose index records come sooner. The probe has no video.
	reasonLag probeReason = "lag"
	// reasonVideo looks for a source that delivers one more rendition.
	reasonVideo probeReason = "video"
	// reasonReturn checks that a preferred source is no worse.
	reasonReturn probeReason = "return"
	// reasonOverload leaves a source that the returning streams have made busy again, before its video is late.
	reasonOverload probeReason = "overload"
	// reasonHandover leaves a source that works and is no longer allowed. If that is draining or late, it never fails.
	reasonHandover probeReason = "handover"
	// reasonStarvation leaves a starved source in the same way.
	reasonStarvation probeReason = "starvation"
)

func (r probeReason) isHandover() bool { return r == reasonHandover || r == reasonStarvation }

// probe is a second subscription that may replace the primary.
type probe struct {
	route     *route
	source    *source
	reason    probeReason
	budget    *probeBudget
	startedAt time.Time
	// tracks are the video tracks that must arrive.
	tracks media.TrackSet
	// keepsChunks is set if the probe carries chunks too. Those that start only after the change pause for
	// a round trip at each hop, but a second copy of them costs CPU time that a recently overloaded node lacks.
	keepsChunks bool
	// partCounts has the number of live parts that have arrived in time, by track.
	partCounts [media.TrackCount]int
}

// startProbe starts the most urgent probe that a budget grants, if any.
func (r *route) startProbe() {
	if !r.isAllowed(&r.primary.candidate) {
		if c := r.findHealthiest(healthBacklogged); c != nil {
			r.tryCandidate(c, reasonHandover, stage.AllRenditions&^r.getShed())
		}
		r.stream.wake()
		return
	}
	if c := r.findRelief(); c != nil {
		r.tryCandidate(c, reasonStarvation, stage.AllRenditions)
		r.stream.wake()
		return
	}
	if r.stream.hub.isBacklogged.Load() {
		return
	}
	primary := r.primary.peer.verdict.Load()
	isAhead := func(src *source) bool { return src.newest > r.primary.newest+dueRowCount }
	isLagging := r.isLate && (primary.isLate || slices.ContainsFunc(r.sources, isAhead))
	missing, mayReturn := r.getMissing(), true
	delivered := stage.AllRenditions &^ r.getShed()
	// A probe for more video carries only the lowest rendition that is missing.
	improved := delivered
	if missing != 0 {
		improved = media.TrackSet(0).With(getLowest(missing))
	}
	for position := range r.candidates {
		c := &r.candidates[position]
		verdict := c.peer.verdict.Load()
		if !r.isEligible(c) || verdict.isBusy && !primary.isBusy && !isLagging {
			// A site's nodes must agree on the next owner, so they pass over one only for a reason that all of them see.
			if c.depth > 0 && position > r.primary.position && r.isAllowed(c) && verdict.health != healthFailed && !verdict.isImpaired && !c.isAvoided() {
				return
			}
			continue
		}
		// A move must gain a rendition unless it takes a copy off a full link: by ending a detour, or by leaving that link without starting one.
		tracks := improved
		if !c.isDetour && (r.primary.isDetour || primary.shedsInbound()) {
			tracks = delivered
		}
		// A full path has no capacity for a second copy. Audio that moves there gains only if the shared bottleneck is not what delays it.
		isFull := r.isFull(c)
		// The nodes of a site get their parts by the same links, so one replaces another only if that is slow itself.
		isUseful := c.site != r.primary.site && r.primary.depth == 0 || primary.health <= healthBacklogged || primary.shedsInbound() && r.primary.depth == 0 ||
			r.suspectsOwnerLinks()
		switch {
		case isUseful && isLagging && !verdict.isLate && (!isFull || !c.isDetour && primary.hasUnsharedDelay(verdict, r.stream.now)) && r.tryCandidate(c, reasonLag, 0):
		case primary.isOverloadedAgain && r.primary.depth == 0 && !isFull && verdict.hasSpareCapacity() && r.tryCandidate(c, reasonOverload, stage.AllRenditions):
		case mayReturn && !isFull && position < r.primary.position && r.tryCandidate(c, reasonReturn, tracks):
		case isUseful && !isFull && r.shouldSeekVideo(c) && r.tryCandidate(c, reasonVideo, tracks):
		case r.primary.depth == 0:
			mayReturn = false
			continue
		}
		// Inside a site only the next node is tried, so that one copy crosses the backhaul.
		return
	}
}

// shouldSeekVideo reports whether a demanded track has been blocked for long enough to try c. The
// links behind a new cap take seconds to settle, and a detour through it would unsettle them again.
func (r *route) shouldSeekVideo(c *candidate) bool {
	if r.missingSince.IsZero() {
		return false
	}
	duration := r.stream.now.Sub(r.missingSince)
	if !c.isDetour || r.stream.hub.Config.Testing.IsDisabled("detour_guard") {
		return duration >= confirmationTime
	}
	// What the primary itself lacks is most likely behind the region's links, and worth that risk only to have video at all.
	primary := r.primary.peer.verdict.Load()
	hasNoVideo := !r.noVideoSince.IsZero() && r.stream.now.Sub(r.noVideoSince) >= 4*confirmationTime
	return (hasNoVideo || duration >= 2*confirmationTime && r.isLastLinkShedding()) &&
		c.peer.verdict.Load().lastingQueue <= max(primary.lastingQueue/2, queueMargin)
}

// isLastLinkShedding reports whether the link that brings the stream to this node sheds video.
// For a relay that its own replica feeds, that is the link from another replica.
func (r *route) isLastLinkShedding() bool {
	return slices.ContainsFunc(r.candidates, func(c candidate) bool {
		return (c.peer == r.primary.peer || r.primary.peer.isSelf()) && c.peer.verdict.Load().shedsInbound()
	})
}

// suspectsOwnerLinks reports whether another node of the site is the primary and lacks video, although the plan allows
// it and this node's own links shed none. Only a probe can then tell a cap on that node from one on the site's backhaul.
func (r *route) suspectsOwnerLinks() bool {
	s := r.stream
	if r.primary.depth == 0 || r.missingSince.IsZero() || s.now.Sub(r.missingSince) < 4*confirmationTime || s.hub.isBackhaulFull.Load() {
		return false
	}
	_, capped := s.placement.filterRenditions(s.placement.active)
	_, hasEntryRule := s.hub.GetPlan().FindEntryRule(s.channel, s.hub.Self.Site)
	return r.getMissing()&^capped != 0 && !hasEntryRule
}

// isFull reports whether the path from c shows that it has no capacity for a second copy.
func (r *route) isFull(c *candidate) bool {
	verdict := c.peer.verdict.Load()
	return (verdict.isInboundFull() || verdict.isBehindBottleneck(r.primary.peer.verdict.Load())) && !r.stream.hub.Config.Testing.IsDisabled("detour_guard")
}

// tryCandidate starts a probe of c and reports whether its budget has granted that.
func (r *route) tryCandidate(c *candidate, reason probeReason, tracks media.TrackSet) bool {
	s := r.stream
	key := budgetKey{reason: reason, target: c.name}
	if c.region != s.hub.Self.Region && reason != reasonReturn {
		key.target = c.region // The nodes of another region are behind the same links.
		if reason == reasonVideo && c.isDetour {
			key.target = "" // All detours enter this region by the same links.
		}
	}
	budget := s.hub.probeBudgets.acquire(key, c.peer.isSelf() || s.hub.Config.Testing.IsDisabled("detour_guard"), s.now)
	if budget == nil {
		return false
	}
	src := r.ensureSource(*c)
	src.shed = 0
	r.probe = &probe{route: r, source: src, reason: reason, budget: budget, startedAt: s.now, tracks: tracks}
	r.probe.keepsChunks = reason == reasonReturn && !r.isLate && !c.peer.verdict.Load().hasLackedCPU(s.now) && !r.primary.peer.verdict.Load().hasLackedCPU(s.now)
	s.hub.metrics.probes.WithLabelValues(string(reason)).Inc()
	return true
}

// getMode returns modeFull for a probe whose audio is not a lasting second copy and must not be shed.
func (t *probe) getMode() mode {
	if t.reason.isHandover() || t.reason == reasonLag && !t.source.isDetour && t.source.peer.verdict.Load().isInboundFull() {
		return modeFull
	}
	return modeProbe
}

func (t *probe) observeItem(r *row, received *item) {
	if received.isPart() && !received.has(flagBackfill) && r.index+livePartCount/2 >= t.route.stream.window.next {
		t.partCounts[received.track]++
	}
}

// hasDelivered reports whether enough live parts of every track have arrived in time.
func (t *probe) hasDelivered() bool {
	s, partCount := t.route.stream, probePartCount
	if t.reason == reasonVideo && t.source.isDetour {
		partCount *= 2 // A copy that only displaces other links' video takes a while to build a queue.
	}
	for track := range (t.source.sent.demanded & s.window.renditions).All() {
		// A track that the host has suspended has no parts to show. The primary
		// stays until no part is outstanding that only it may have.
		if t.partCounts[track] < partCount && !s.window.isAbsent(track) || s.need.cursors[track]+1 < s.window.next {
			return false
		}
	}
	return t.partCounts[media.TrackIndex] >= partCount
}

// evaluate reports whether the probe has succeeded, and otherwise whether it has failed.
func (t *probe) evaluate() (hasSucceeded, hasFailed bool) {
	r, src, w := t.route, t.source, &t.route.stream.window
	age, delay, primaryDelay := r.stream.now.Sub(t.startedAt), src.getDelay(), r.primary.getDelay()
	isShed := src.shed&src.sent.demanded&w.renditions != 0
	switch {
	case t.reason == reasonLag:
		return src.reportedIndex >= src.newest && delay < primaryDelay-switchMargin, t.hasDelivered() || age > stallTimeout+2*src.peer.verdict.Load().RTT
	case t.reason.isHandover():
		mustLeave := r.isLate || r.primary.peer.verdict.Load().isDraining
		return t.hasDelivered() || mustLeave && (isShed || age > probeTimeout), isShed || age > probeTimeout
	case isShed || r.isFull(&src.candidate):
		return false, true
	case age > probeTimeout:
		// Nothing is lost by returning a stream that no node has.
		return t.reason == reasonReturn && w.newestSaved < w.next && w.releasedAt.Before(t.startedAt), true
	}
	return t.hasDelivered() && (delay-switchMargin <= primaryDelay || delay < r.getTransitLimit()-switchMargin), false
}

// update ends the probe if its outcome is known, and moves the stream if it has succeeded.
func (t *probe) update() {
	r, src := t.route, t.source
	switch hasSucceeded, hasFailed := t.evaluate(); {
	case !r.isAllowed(&src.candidate) || src.peer.verdict.Load().health == healthFailed, t.reason == reasonVideo && r.getMissing() == 0:
		t.end(outcomeCanceled)
	case hasSucceeded:
		if t.end(outcomeSuccess); t.reason == reasonLag {
			r.stream.hub.shouldWakeAll.Store(true) // The budget has grown, and audio cannot wait for its next entry.
		}
		if r.switchPrimary(src.candidate, string(t.reason)); t.keepsChunks && r.stream.need.streamed != 0 {
			r.watchReplicas() // The previous primary may have learned of saves sooner.
		}
	case hasFailed && t.reason == reasonLag && t.partCounts[media.TrackIndex] == 0 && !r.isFull(&src.candidate):
		t.end(outcomeCanceled) // The channel itself may have stalled, which says nothing about the others.
	case hasFailed:
		t.end(outcomeFailure)
	}
}

func (t *probe) end(result outcome) {
	t.route.stream.hub.probeBudgets.release(t.budget, result, t.route.stream.now)
	t.route.probe = nil
}
