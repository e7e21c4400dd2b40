package client

import (
	"context"
	"slices"
	"time"

	"github.com/sobel-market/livedge/client/internal/httpconn"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	// A stream that has not answered within answerTimeout is replaced by one at the next edge.
	answerTimeout = 1500 * time.Millisecond
	// After outageTimeout, what a connection still holds is too old to play.
	outageTimeout = 2 * time.Second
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
	// No active stream opens before retryTime.
	retryTime time.Duration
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
func (v *Viewer) observeState(now time.Duration, stream *viewerStream, status push.Status) {
	if isHedge(stream) && !stream.answered {
		v.observeHedgeAnswer(now, status.Isolated)
	}
	if v.isInOutage && !stream.answered && !status.Degraded {
		// The first edge to answer gets the last mile to itself.
		stream.role, v.hedgeTime = roleActive, now+backoffTimeout
		v.closeStreams(func(other *viewerStream) bool { return other != stream })
		v.moveTo(stream.edge)
	}
	stream.answered, stream.degraded, stream.isolated, stream.available = true, status.Degraded, status.Isolated, status.Available
	v.applyState(now, stream)
}

// takeAlternate returns the first alternate that has no hedge and, unless isEligible
// is nil, passes it. It moves that to the end of the order. It returns the serving edge if there is none.
func (v *Viewer) takeAlternate(isEligible func(push.Edge) bool) push.Edge {
	position := slices.IndexFunc(v.alternates, func(edge push.Edge) bool {
		return (isEligible == nil || isEligible(edge)) &&
			v.findStream(func(stream *viewerStream) bool { return isHedge(stream) && stream.edge.URL == edge.URL }) == nil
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
	if isHedge(stream) {
		v.closeStreams(func(other *viewerStream) bool { return other == stream })
	} else if stream.edge.URL == v.edge.URL {
		target := push.Edge{URL: suggestedURL}
		if position := slices.IndexFunc(v.alternates, func(edge push.Edge) bool { return edge.URL == suggestedURL }); position >= 0 {
			target = v.alternates[position]
		} else if suggestedURL == "" {
			target = v.takeAlternate(nil)
		}
		v.moveTo(target)
	}
}

// handleEdgeFailure continues at the next edge: at once, and with a backoff after each has failed.
func (v *Viewer) handleEdgeFailure(now time.Duration, edge push.Edge) {
	if edge.URL != v.edge.URL {
		return
	}
	v.moveTo(v.takeAlternate(nil))
	if v.failureCount++; v.failureCount > len(v.alternates)+1 {
		v.retryTime = now + addJitter(minRetryDelay<<min(v.failureCount-len(v.alternates)-2, 2))
	}
}

// lacksAllVideo reports whether the channel has video but the serving edge can deliver none.
func (v *Viewer) lacksAllVideo() bool {
	declared := v.findDeclaredVideo()
	return declared != 0 && declared&v.available == 0
}
