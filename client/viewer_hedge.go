package client

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/push"
)

// A hedge requests audio from a second edge while the serving one delivers none.
// One fault reaches many viewers at once, so the rules in this file bound the
// load that they add: hedge early only on evidence against the serving edge,
// spread the rest over time, and move only to an edge that is clearly better.

const (
	// silenceTimeout without a byte means that the edge or the path has failed. A
	// congested last mile gets congestedTimeout, since a hedge adds to its queue.
	silenceTimeout   = push.HeartbeatInterval + 60*time.Millisecond
	congestedTimeout = 800 * time.Millisecond
	// An edge that sends heartbeats and is not isolated usually waits for the origin,
	// as every other edge does. It gets originTimeout, plus up to originSpread.
	originTimeout = 1400 * time.Millisecond
	originSpread  = 400 * time.Millisecond
	// A degraded edge that delivers late audio or no video gets poorServiceTimeout,
	// plus up to poorServiceSpread. The backlog after an origin failover is shorter.
	poorServiceTimeout = 500 * time.Millisecond
	poorServiceSpread  = 3 * time.Second
	// lateAudioAge is the arrival age that leaves no buffer within a 1.5 s budget.
	lateAudioAge = 1400 * time.Millisecond

	// The first maxHedges hedges open hedgeInterval apart. After those, and after
	// each that is answered, the interval doubles up to maxHedgeInterval.
	maxHedges        = 3
	hedgeInterval    = 300 * time.Millisecond
	maxHedgeInterval = 4800 * time.Millisecond
	// hedgeTimeout closes a hedge that has not taken over.
	hedgeTimeout = 3 * time.Second
	// minLead is how long a hedge must stay ahead of an edge that may be only slow.
	minLead = 300 * time.Millisecond
	// Each answered hedge starts a backoff that doubles between these. During it, a
	// hedge opens only after audio has been missing for backoffTimeout, and needs minLead.
	minBackoff     = 2 * time.Second
	maxBackoff     = 32 * time.Second
	backoffTimeout = 1300 * time.Millisecond

	// A timer that fires minPause late shows that this process was not running, so
	// bytes may be waiting unread. No timeout expires for as long again, up to maxGrace.
	minPause = 50 * time.Millisecond
	maxGrace = 300 * time.Millisecond
)

// viewerHedging is the state that limits hedges.
type viewerHedging struct {
	// No hedge opens before hedgeTime. hedgeCount have opened since the last audio
	// part, and hedgeDelay is the interval after the last of them.
	hedgeTime, hedgeDelay time.Duration
	hedgeCount            int
	// backoff is the length of the last backoff, which lasts until backoffEnd.
	backoff, backoffEnd time.Duration
	// spreadShare, in [0, 1), is this viewer's position in originSpread and poorServiceSpread.
	spreadShare float64
	// wellServedTime is when isPoorlyServed was last false.
	wellServedTime time.Duration
	graceEnd       time.Duration
}

func isHedge(stream *viewerStream) bool { return stream.role == roleHedge }

func (v *Viewer) addSpread(timeout, spread time.Duration) time.Duration {
	return timeout + time.Duration(v.spreadShare*float64(spread))
}

// observePause starts a grace period, at most one in each silence, after a timer that was late.
func (v *Viewer) observePause(now, lateness time.Duration) {
	if lateness >= minPause && v.graceEnd <= time.Duration(v.readTime.Load()) {
		v.graceEnd = now + min(lateness, maxGrace)
	}
}

// observeHedgeAnswer lengthens the backoff and the interval to the next hedge.
func (v *Viewer) observeHedgeAnswer(now time.Duration, isIsolated bool) {
	if now-v.backoffEnd > maxBackoff {
		v.backoff = 0
	}
	v.backoff = min(max(2*v.backoff, minBackoff), maxBackoff)
	v.backoffEnd = now + addJitter(v.backoff)
	if !isIsolated {
		v.hedgeDelay = min(2*v.hedgeDelay, maxHedgeInterval)
		v.hedgeTime = max(v.hedgeTime, now+addJitter(v.hedgeDelay))
	}
}

// observeAudio updates the route for an audio part on stream. isFirstCopy is
// false if another stream has delivered the part already.
func (v *Viewer) observeAudio(now time.Duration, stream *viewerStream, isFirstCopy bool) {
	if isFirstCopy && v.hedgeCount > 0 {
		v.hedgeCount, v.hedgeTime = 0, min(v.hedgeTime, now+hedgeInterval)
	}
	switch {
	case stream.role == roleActive && stream.nextAudio >= v.nextAudio:
		if v.failureCount = 0; !v.isPoorlyServed() {
			v.closeStreams(isHedge)
		}
		for _, other := range v.streams {
			other.leadTime = 0
		}
	case isHedge(stream) && v.isClearlyBetter(now, stream, isFirstCopy):
		for _, other := range v.streams {
			if other.role == roleActive && other.audio {
				other.role, other.roleTime = roleRetired, now
			}
		}
		stream.role = roleActive
		v.closeStreams(func(other *viewerStream) bool {
			// A video stream that was silent for as long is in a retransmission backoff.
			return isHedge(other) || other != stream && other.measureSilence(now) >= silenceTimeout
		})
		v.moveTo(stream.edge)
		v.applyState(now, stream)
	}
}

// isClearlyBetter reports whether hedge, which has just delivered audio, replaces the serving edge.
func (v *Viewer) isClearlyBetter(now time.Duration, hedge *viewerStream, isFirstCopy bool) bool {
	if hedge.nextAudio >= v.nextAudio && !hedge.degraded && v.lacksAllVideo() && hedge.available&v.findDeclaredVideo() != 0 {
		return true
	}
	if !isFirstCopy {
		return false
	}
	if hedge.leadTime == 0 {
		hedge.leadTime = now
	}
	serving := v.findStream(func(stream *viewerStream) bool { return stream.role == roleActive && stream.audio })
	switch {
	case serving == nil || serving.isolated || now-hedge.leadTime >= minLead:
		return true
	case hedge.isInBackoff || serving.measureSilence(now) < silenceTimeout:
		return false
	}
	// LL-HLS has no heartbeat, so its silence shows a failed edge only if the hedge did not have to wait.
	return v.options.Protocol != ProtocolHLS || hedge.wasAhead
}

// isPoorlyServed reports whether the serving edge is degraded and delivers late audio or no video.
func (v *Viewer) isPoorlyServed() bool {
	return v.degraded && (v.audioAge >= lateAudioAge || v.lacksAllVideo())
}

// checkLiveness replaces streams that have timed out, and opens a hedge if one is due.
// The serving edge's streams stay open beside it, since the fault may be on the last mile.
func (v *Viewer) checkLiveness(now time.Duration) {
	v.isInOutage = v.isInOutage && (v.buffer.IsEmpty() || v.buffer.IsWaiting())
	if !v.isPoorlyServed() {
		v.wellServedTime = now
	}
	if now < v.graceEnd {
		return
	}
	var serving *viewerStream
	openCount, edgeSilence := 0, now
	for _, stream := range slices.Backward(v.streams) {
		switch silence := stream.measureSilence(now); {
		case isHedge(stream):
			openCount++
		case stream.role != roleActive:
		case stream.audio && (silence >= outageTimeout || !stream.answered && silence >= answerTimeout):
			// If nothing at all arrives, the last mile may be at fault, and the hedges try the other edges.
			if v.isInOutage = now-time.Duration(v.readTime.Load()) >= answerTimeout; !v.isInOutage {
				v.handleEdgeFailure(now, stream.edge)
			}
			v.closeStreams(func(other *viewerStream) bool { return other == stream || v.isInOutage && !isHedge(other) })
			return
		default:
			if edgeSilence = min(edgeSilence, silence); stream.audio {
				serving = stream
			}
		}
	}
	if openCount > 0 {
		v.closeStreams(func(stream *viewerStream) bool {
			return isHedge(stream) && (now-stream.roleTime >= hedgeTimeout || !stream.answered && now-stream.roleTime >= answerTimeout)
		})
	}
	if serving == nil || now < v.hedgeTime || openCount >= maxHedges || now < v.backoffEnd && now-v.audioTime < backoffTimeout {
		return
	}
	if edge, isDue := v.selectHedgeEdge(now, serving, openCount, edgeSilence); isDue {
		if v.hedgeCount++; v.hedgeCount == 1 {
			v.hedgeDelay, v.spreadShare = hedgeInterval, rand.Float64()
		} else if v.hedgeCount >= maxHedges {
			v.hedgeDelay = min(2*v.hedgeDelay, maxHedgeInterval)
		}
		v.hedgeTime = now + addJitter(v.hedgeDelay)
		v.openStream(now, edge, streamTracks{audio: true}, roleHedge).isInBackoff = now < v.backoffEnd
	}
}

// selectHedgeEdge returns the edge for a hedge, if one is due. openCount hedges are
// open, and no stream of the serving edge has delivered a byte for edgeSilence.
func (v *Viewer) selectHedgeEdge(now time.Duration, serving *viewerStream, openCount int, edgeSilence time.Duration) (edge push.Edge, isDue bool) {
	missing, silence := now-v.audioTime, serving.measureSilence(now)
	isElsewhere := func(other push.Edge) bool { return other.Site != v.edge.Site }
	switch {
	case missing >= silenceTimeout && silence >= silenceTimeout:
		isCongested := v.ladder.IsConstrained(now) || now-time.Duration(v.readTime.Load()) < silenceTimeout/2
		if isCongested && openCount == 0 && silence < congestedTimeout {
			return edge, false
		}
		if edgeSilence < silenceTimeout-100*time.Millisecond && openCount == 0 {
			return v.edge, true // Only the audio connection has stalled.
		}
		return v.takeAlternate(nil), true
	case missing >= silenceTimeout && serving.isolated, missing >= v.addSpread(originTimeout, originSpread):
		edge = v.takeAlternate(isElsewhere)
	case openCount == 0 && missing < silenceTimeout && now-max(v.wellServedTime, v.audioResumeTime) >= v.addSpread(poorServiceTimeout, poorServiceSpread):
		// Another region has no capacity for all viewers of a region that lacks video.
		edge = v.takeAlternate(func(other push.Edge) bool {
			return isElsewhere(other) && (other.Region == v.edge.Region || v.audioAge >= lateAudioAge)
		})
	default:
		return edge, false
	}
	return edge, edge.URL != v.edge.URL
}

// findNextCheck returns the next time at which a timeout can expire.
func (v *Viewer) findNextCheck(now time.Duration) time.Duration {
	next := now + idleTickInterval
	if now-v.audioTime >= silenceTimeout {
		next = now + 4*busyTickInterval
	}
	for _, deadline := range [...]time.Duration{v.audioTime + silenceTimeout, v.retryTime, v.graceEnd} {
		if deadline > now {
			next = min(next, deadline)
		}
	}
	return next
}
