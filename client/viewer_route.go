package client

import (
	"context"
	"slices"
	"time"

	"github.com/sobel-market/livedge/client/internal/httpconn"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	// silenceTimeout without a byte means that the edge or the path has failed.
	silenceTimeout = push.HeartbeatInterval + 60*time.Millisecond
	// upstreamTimeout without audio from an edge that answers means that its site may be cut off.
	upstreamTimeout = 800 * time.Millisecond
	// While audio is missing, another hedge opens every hedgeInterval, up to maxHedges.
	hedgeInterval = 300 * time.Millisecond
	maxHedges     = 3
	// A stream that has not answered within answerTimeout, or a hedge that has not
	// won within hedgeTimeout, is replaced by one at the next edge.
	answerTimeout = 1500 * time.Millisecond
	hedgeTimeout  = 3 * time.Second
	// After outageTimeout, what a connection still holds is too old to play.
	outageTimeout = 2 * time.Second
	// Each hedge that an edge answers starts a backoff that doubles between these, so
	// viewers do not add to an overload by moving between busy sites. During it, a
	// hedge opens only after audio has been missing for backoffTimeout.
	minBackoff     = 2 * time.Second
	maxBackoff     = 32 * time.Second
	backoffTimeout = 1300 * time.Millisecond
	// lateAudioAge is the arrival age that leaves no buffer within a 1.5 s budget.
	lateAudioAge = 1400 * time.Millisecond
	// maxIdleDuration is less than the time for which an edge waits for a request.
	maxIdleDuration = 8 * time.Second
	minRetryDelay   = 100 * time.Millisecond
)

// viewerRoute is the state of failover.
type viewerRoute struct {
	// edge is the serving edge, and alternates are the others in the order in which to try them.
	edge       push.Edge
	alternates []push.Edge
	// idleConns are open connections for the next streams. One was last dialled at spareTime.
	idleConns []*httpconn.Conn
	spareTime time.Duration
	degraded  bool
	// isInOutage withholds video from an outage of the last mile until audio plays again.
	isInOutage bool
	// reportedEdge is the URL in the last OnState.
	reportedEdge string
	// failureCount counts the failed edges since the last audio part, and
	// videoFailureCount the failed video streams since the last video part.
	failureCount, videoFailureCount int
	// No active stream opens before retryTime, and no hedge before hedgeTime.
	retryTime, hedgeTime time.Duration
	// backoff is the length of the last backoff, which lasts until backoffEnd.
	backoff, backoffEnd time.Duration
	// sessionTime is when the session was last requested, and fallbackTime when a slate last arrived.
	sessionTime, fallbackTime time.Duration
}

func (v *Viewer) setDegraded(degraded bool) {
	if v.options.Trace.OnState != nil && (degraded != v.degraded || v.edge.URL != v.reportedEdge) {
		v.options.Trace.OnState(v.edge.URL, degraded)
	}
	v.degraded, v.reportedEdge = degraded, v.edge.URL
}

// observeState records the state that the edge of stream has sent.
func (v *Viewer) observeState(now time.Duration, stream *viewerStream, degraded bool, available media.TrackSet) {
	if stream.role == roleHedge && !stream.answered {
		if now-v.backoffEnd > maxBackoff {
			v.backoff = 0
		}
		v.backoff = min(max(2*v.backoff, minBackoff), maxBackoff)
		v.backoffEnd = now + addJitter(v.backoff)
	}
	if v.isInOutage && !stream.answered && !degraded {
		// The first edge to answer gets the last mile to itself.
		stream.role, v.hedgeTime = roleActive, now+backoffTimeout
		v.closeStreams(func(other *viewerStream) bool { return other != stream })
		v.moveTo(stream.edge)
	}
	stream.answered, stream.degraded, stream.available = true, degraded, available
	v.applyState(now, stream)
}

// takeAlternate returns the first alternate that has no hedge, and moves it to the
// end of the order. It returns the serving edge if there is none.
func (v *Viewer) takeAlternate(mustBeOtherSite bool) push.Edge {
	position := slices.IndexFunc(v.alternates, func(edge push.Edge) bool {
		return (!mustBeOtherSite || edge.Site != v.edge.Site) &&
			v.findStream(func(stream *viewerStream) bool { return stream.role == roleHedge && stream.edge.URL == edge.URL }) == nil
	})
	if position < 0 {
		return v.edge
	}
	edge := v.alternates[position]
	v.alternates = append(slices.Delete(v.alternates, position, position+1), edge)
	return edge
}

// moveTo makes edge the serving edge. The previous one becomes the last alternate.
func (v *Viewer) moveTo(edge push.Edge) {
	if edge.URL != v.edge.URL {
		v.alternates = append(slices.DeleteFunc(v.alternates, func(other push.Edge) bool { return other.URL == edge.URL }), v.edge)
		v.edge = edge
	}
	v.retryTime, v.videoFailureCount = 0, 0
}

// dialSpare opens a connection that a later stream can use. Its handshake would
// otherwise wait in the last mile's queue, behind the video that it is to replace.
func (v *Viewer) dialSpare(ctx context.Context, edgeURL string) {
	v.goroutines.Go(func() {
		if conn, err := v.dialer.Dial(ctx, edgeURL); err == nil {
			v.mutex.Lock()
			defer v.mutex.Unlock()
			v.addIdleConn(conn)
		}
	})
}

func (v *Viewer) addIdleConn(conn *httpconn.Conn) {
	v.idleConns = append(v.idleConns, conn)
	conn.SetIdle(maxIdleDuration)
}

// takeIdleConn returns a connection to edgeURL that closes with ctx, or nil.
func (v *Viewer) takeIdleConn(ctx context.Context, edgeURL string) *httpconn.Conn {
	for len(v.idleConns) > 0 {
		conn := v.idleConns[len(v.idleConns)-1]
		if v.idleConns = v.idleConns[:len(v.idleConns)-1]; conn.BaseURL == edgeURL && conn.Resume(ctx) {
			v.spareTime = 0
			return conn
		}
		conn.Close()
	}
	return nil
}

// handleMove leaves a draining edge for suggestedURL, or for an alternate if it is empty.
func (v *Viewer) handleMove(stream *viewerStream, suggestedURL string) {
	if stream.role == roleHedge {
		v.closeStreams(func(other *viewerStream) bool { return other == stream })
	} else if stream.edge.URL == v.edge.URL {
		target := push.Edge{URL: suggestedURL}
		if position := slices.IndexFunc(v.alternates, func(edge push.Edge) bool { return edge.URL == suggestedURL }); position >= 0 {
			target = v.alternates[position]
		} else if suggestedURL == "" {
			target = v.takeAlternate(false)
		}
		v.moveTo(target)
	}
}

// handleEdgeFailure continues at the next edge: at once, and with a backoff after each has failed.
func (v *Viewer) handleEdgeFailure(now time.Duration, edge push.Edge) {
	if edge.URL != v.edge.URL {
		return
	}
	v.moveTo(v.takeAlternate(false))
	if v.failureCount++; v.failureCount > len(v.alternates)+1 {
		v.retryTime = now + addJitter(minRetryDelay<<min(v.failureCount-len(v.alternates)-2, 2))
	}
}

// observeAudio updates the route for an audio part on stream. isFirstCopy is
// false if another stream has delivered the part already.
func (v *Viewer) observeAudio(now time.Duration, stream *viewerStream, isFirstCopy bool) {
	isHedge := func(other *viewerStream) bool { return other.role == roleHedge }
	switch {
	case stream.role == roleActive && isFirstCopy:
		if v.failureCount = 0; !v.isPoorlyServed() {
			v.closeStreams(isHedge)
		}
	case stream.role != roleHedge:
	case isFirstCopy && now-v.audioTime >= silenceTimeout,
		stream.nextAudio >= v.nextAudio && !stream.degraded && v.isPoorlyServed() && (v.audioAge >= lateAudioAge || stream.available&v.findDeclaredVideo() != 0):
		for _, other := range v.streams {
			if other.role == roleActive && other.audio {
				other.role, other.roleTime = roleRetired, now
			}
		}
		stream.role = roleActive
		v.closeStreams(func(other *viewerStream) bool {
			// A video stream that was silent for as long is in a retransmission backoff.
			return isHedge(other) || other != stream && now-time.Duration(other.meter.readTime.Load()) >= silenceTimeout
		})
		v.moveTo(stream.edge)
		v.applyState(now, stream)
	}
}

// isPoorlyServed reports whether the serving edge is degraded and delivers late audio or no video.
func (v *Viewer) isPoorlyServed() bool {
	return v.degraded && (v.audioAge >= lateAudioAge || v.lacksAllVideo())
}

// lacksAllVideo reports whether the channel has video but the serving edge can deliver none.
func (v *Viewer) lacksAllVideo() bool {
	declared := v.findDeclaredVideo()
	return declared != 0 && declared&v.available == 0
}

// checkLiveness opens hedges while audio is missing or the edge serves poorly.
// The serving edge's streams stay open, since the fault may be on the last mile.
func (v *Viewer) checkLiveness(now time.Duration) {
	v.isInOutage = v.isInOutage && (v.buffer.IsEmpty() || v.buffer.IsWaiting() && v.buffer.HasStarted())
	hedgeCount, audioSilence, edgeSilence := 0, time.Duration(0), now
	for _, stream := range slices.Backward(v.streams) {
		silence := now - time.Duration(stream.meter.readTime.Load())
		switch {
		case stream.role == roleHedge:
			hedgeCount++
		case stream.role == roleActive && stream.audio && (silence >= outageTimeout || !stream.answered && silence >= answerTimeout):
			// If nothing at all arrives, the last mile may be at fault, and the hedges try the other edges.
			if v.isInOutage = now-time.Duration(v.readTime.Load()) >= answerTimeout; !v.isInOutage {
				v.handleEdgeFailure(now, stream.edge)
			}
			v.closeStreams(func(other *viewerStream) bool { return other == stream || v.isInOutage && other.role != roleHedge })
			return
		case stream.role == roleActive:
			if edgeSilence = min(edgeSilence, silence); stream.audio {
				audioSilence = silence
			}
		}
	}
	if hedgeCount > 0 {
		v.closeStreams(func(stream *viewerStream) bool {
			return stream.role == roleHedge && (now-stream.roleTime >= hedgeTimeout || !stream.answered && now-stream.roleTime >= answerTimeout)
		})
	}
	edge, missing := v.edge, now-v.audioTime
	if now < v.hedgeTime || hedgeCount >= maxHedges || now < v.backoffEnd && missing < backoffTimeout {
		return
	}
	switch {
	case missing >= silenceTimeout && audioSilence >= silenceTimeout:
		// On a congested last mile, a hedge would only add to the queue.
		isCongested := v.ladder.IsConstrained(now) || now-time.Duration(v.readTime.Load()) < silenceTimeout/2
		if isCongested && hedgeCount == 0 && audioSilence < upstreamTimeout {
			return
		}
		if edgeSilence >= silenceTimeout-100*time.Millisecond || hedgeCount > 0 {
			edge = v.takeAlternate(false)
		}
	case hedgeCount == 0 && (missing >= upstreamTimeout || v.isPoorlyServed()):
		if edge = v.takeAlternate(true); edge.URL == v.edge.URL {
			return
		}
	default:
		return
	}
	v.hedgeTime = now + addJitter(hedgeInterval)
	v.openStream(now, edge, streamTracks{audio: true}, roleHedge)
}

// findNextCheck returns the next time at which a timeout can expire.
func (v *Viewer) findNextCheck(now time.Duration) time.Duration {
	next := now + idleTickInterval
	if now-v.audioTime >= silenceTimeout {
		next = now + 4*busyTickInterval
	}
	for _, deadline := range [...]time.Duration{v.audioTime + silenceTimeout, v.retryTime} {
		if deadline > now {
			next = min(next, deadline)
		}
	}
	return next
}
