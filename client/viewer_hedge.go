package client

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/playback/failover"
	"github.com/sobel-market/livedge/internal/playback/ladder"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// This file applies the decisions of failover.Hedger, and the edge's moves, to the viewer's streams.

const (
	// A stream that has not answered within answerTimeout is replaced by one at the next edge.
	answerTimeout = 1500 * time.Millisecond
	// After outageTimeout, what a connection still holds is too old to play.
	outageTimeout = 2 * time.Second
	// hedgeTimeout closes a hedge that has not taken over.
	hedgeTimeout = 3 * time.Second
	// minMoveInterval keeps a load balancer that returns the viewer to the same node from causing a loop.
	minMoveInterval = 500 * time.Millisecond
)

func isHedge(stream *viewerStream) bool { return stream.role == roleHedge }

func isServingAudio(stream *viewerStream) bool { return stream.role == roleActive && stream.audio }

// observeState records the state that the edge of stream has sent.
func (v *Viewer) observeState(now time.Duration, stream *viewerStream, status push.Status) {
	if v.route.acceptTime = now; isHedge(stream) && !stream.answered {
		v.hedger.ObserveAnswer(now, status.Isolated)
		if stream.wasAhead && v.selectVideo() != noVideo {
			// The audio takes two more round trips over LL-HLS, in which the video's connection can open.
			v.goroutines.Go(func() { v.requester.dialSpare(v.ctx, stream.edge.URL) })
		}
	}
	if v.isInOutage && !stream.answered && !status.Degraded {
		stream.activate()
		v.hedger.ObserveReconnect(now)
		v.streams.close(func(other *viewerStream) bool { return other != stream })
		v.route.moveTo(stream.edge)
	}
	if stream.audio && !status.ServerTime.IsZero() {
		v.path.ObserveStatus(v.clock.ToLocal(status.ServerTime) + v.clock.RoundTrip()/2)
	}
	if status.DelayIncrease > 0 && stream.role == roleActive && !stream.isWhole {
		v.buffer.Pacer.ObserveAnnouncement(now, status.DelayIncrease)
	}
	stream.answered, stream.degraded, stream.isolated, stream.available = true, status.Degraded, status.Isolated, status.Available
	v.applyState(now, stream)
}

// observeAudio updates the route for an audio part on stream. isFirstCopy is
// false if another stream has delivered the part already. A part that isLate ends
// no fault, since a trickle of such parts would prevent every hedge.
func (v *Viewer) observeAudio(now time.Duration, stream *viewerStream, isFirstCopy, isLate bool) {
	if isFirstCopy {
		v.route.audioEdgeURL, v.route.acceptTime = stream.edge.URL, now
	}
	if isFirstCopy && !isLate {
		v.timelyAudioTime = now
		v.hedger.ObserveAudio(now)
	}
	if stream.role == roleActive && stream.nextAudio >= v.nextAudio {
		if v.route.failureCount = 0; !isLate {
			v.streams.close(isHedge)
		}
		// The serving edge has caught up, so no hedge is ahead any more.
		for _, other := range v.streams {
			other.leadTime = 0
		}
	}
	if !isHedge(stream) || !isFirstCopy {
		return
	}
	if stream.leadTime == 0 {
		stream.leadTime = now
	}
	if serving := v.streams.find(isServingAudio); serving != nil {
		lead := failover.Lead{
			Duration: now - stream.leadTime, Silence: serving.measureSilence(now), IsIsolated: serving.isolated,
			IsInBackoff: stream.isInBackoff, HasWaited: v.options.Protocol == ProtocolHLS && !stream.wasAhead,
		}
		if !lead.ReplacesServingEdge() {
			return
		}
		serving.retire(now)
	}
	stream.activate()
	v.streams.close(func(other *viewerStream) bool {
		// A video stream that was silent for as long is in a retransmission backoff.
		return isHedge(other) || other != stream && other.measureSilence(now) >= failover.SilenceTimeout
	})
	v.route.moveTo(stream.edge)
	v.applyState(now, stream)
}

// checkLiveness replaces streams that have timed out, and opens a hedge if one is due.
// The serving edge's streams stay open beside it, since the fault may be on the last mile.
func (v *Viewer) checkLiveness(now time.Duration) {
	v.isInOutage = v.isInOutage && (v.buffer.IsEmpty() || v.buffer.IsWaiting())
	serving := v.streams.find(isServingAudio)
	if v.hedger.IsInGrace(now) || serving == nil {
		return
	}
	reception := failover.Reception{
		Missing: now - v.timelyAudioTime, Buffered: v.bufferedAudio,
		Silence: serving.measureSilence(now), EdgeSilence: now, LinkSilence: now - time.Duration(v.readTime.Load()),
		IsConstrained: v.ladder.IsConstrained(now), IsIsolated: serving.isolated, IsBehind: v.path.IsBehind(),
	}
	if reception.Silence >= outageTimeout || !serving.answered && reception.Silence >= answerTimeout {
		// If nothing at all arrives, the last mile may be at fault, and the hedges try the other edges.
		if v.isInOutage = reception.LinkSilence >= answerTimeout; !v.isInOutage {
			v.handleEdgeFailure(now, serving.edge)
		}
		v.streams.close(func(other *viewerStream) bool { return other == serving || v.isInOutage && !isHedge(other) })
		return
	}
	for _, stream := range v.streams {
		if isHedge(stream) {
			reception.HedgeCount++
		} else if stream.role == roleActive {
			reception.EdgeSilence = min(reception.EdgeSilence, stream.measureSilence(now))
		}
	}
	if reception.HedgeCount > 0 {
		v.streams.close(func(stream *viewerStream) bool {
			return isHedge(stream) && (now-stream.roleTime >= hedgeTimeout || !stream.answered && stream.measureSilence(now) >= answerTimeout)
		})
	}
	edge := v.route.edge
	switch target := v.hedger.SelectTarget(now, reception); target {
	case failover.TargetNone:
		return
	case failover.TargetAlternate, failover.TargetOtherSite:
		edge = v.takeAlternate(target, v.hedger.PrefersOtherRegion(now, target, serving.isolated))
		if target == failover.TargetOtherSite && edge.URL == v.route.edge.URL {
			return
		}
	case failover.TargetServingEdge:
	}
	v.hedger.ObserveHedge(now)
	v.openStream(now, edge, v.selectAudioTracks(), roleHedge).isInBackoff = v.hedger.IsInBackoff(now)
}

// takeAlternate returns the next alternate for target that has no hedge, or else the serving edge.
func (v *Viewer) takeAlternate(target failover.Target, prefersOtherRegion bool) push.Edge {
	isEligible := func(edge push.Edge) bool {
		return (target != failover.TargetOtherSite || edge.Site != v.route.edge.Site) &&
			v.streams.find(func(stream *viewerStream) bool { return isHedge(stream) && stream.edge.URL == edge.URL }) == nil
	}
	isInOtherRegion := func(edge push.Edge) bool { return edge.Region != v.route.edge.Region && isEligible(edge) }
	if prefersOtherRegion && slices.ContainsFunc(v.route.alternates, isInOtherRegion) {
		return v.route.takeAlternate(isInOtherRegion)
	}
	return v.route.takeAlternate(isEligible)
}

func (v *Viewer) handleEdgeFailure(now time.Duration, edge push.Edge) {
	if edge.URL == v.route.edge.URL {
		v.route.handleEdgeFailure(now, v.takeAlternate(failover.TargetAlternate, false))
	}
}

// handleMove leaves the edge of stream for the one that move names, or else for an alternate.
func (v *Viewer) handleMove(stream *viewerStream, move push.Move) {
	if stream.role == roleActive {
		// The next edge may pause while it fetches the channels of all the viewers who move.
		v.handoverEnd = v.readClock() + ladder.HandoverMemory
	}
	switch {
	case isHedge(stream):
		v.streams.close(func(other *viewerStream) bool { return other == stream })
	case stream.role != roleActive:
	case move.URL == "":
		v.route.moveTo(v.takeAlternate(failover.TargetAlternate, false))
	case move.URL != v.route.edge.URL:
		v.route.moveTo(v.route.findEdge(move))
	default:
		// The URL is a load balancer's, so new connections reach another node.
		stream.hasPendingMove = true
	}
}

// applyPendingMove retires every stream once a move to the same URL is due. An edge sends it only once a response.
func (v *Viewer) applyPendingMove(now time.Duration) {
	isDue := func(stream *viewerStream) bool {
		return stream.hasPendingMove && stream.role == roleActive && now-stream.roleTime >= minMoveInterval
	}
	if v.streams.find(isDue) == nil {
		return
	}
	for _, stream := range v.streams {
		stream.retire(now)
		stream.hasMoved = true
	}
}

// findNextCheck returns the next time at which a timeout can expire.
func (v *Viewer) findNextCheck(now time.Duration) time.Duration {
	next := now + idleTickInterval
	if now-v.timelyAudioTime >= failover.SilenceTimeout {
		next = now + 4*busyTickInterval
	}
	for _, deadline := range [...]time.Duration{v.timelyAudioTime + failover.SilenceTimeout, v.route.retryTime} {
		if deadline > now {
			next = min(next, deadline)
		}
	}
	return next
}
