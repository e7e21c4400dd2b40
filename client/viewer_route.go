package client

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/playback/failover"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const minRetryDelay = 100 * time.Millisecond

// viewerRoute is the order in which a viewer uses edges.
type viewerRoute struct {
	// edge is the serving edge, and alternates are the others in the order in which to try them.
	edge       push.Edge
	alternates []push.Edge
	// joinEdge admitted the viewer, which returns to its site after a fault.
	joinEdge    push.Edge
	returnTimer failover.ReturnTimer
	// failureCount counts the failed edges since the last audio part, and
	// videoFailureCount the failed video streams since the last video part.
	failureCount, videoFailureCount int
	// No active stream opens before retryTime.
	retryTime time.Duration
	// audioEdgeURL delivered the last audio part, and an edge last sent audio or its state at acceptTime.
	audioEdgeURL string
	acceptTime   time.Duration
	// entryEdgeURL delivered the newest entry or the show's end, so it is not cut off from the replicas.
	entryEdgeURL string
}

// isRejectionFinal reports whether the viewing ends because the edge at edgeURL has rejected a request.
func (r *viewerRoute) isRejectionFinal(now time.Duration, edgeURL string) bool {
	return failover.IsRejectionFinal(edgeURL == r.audioEdgeURL, now-r.acceptTime)
}

// takeAlternate returns the first alternate that passes isEligible, and moves it
// to the end of the order. It returns the serving edge if there is none.
func (r *viewerRoute) takeAlternate(isEligible func(push.Edge) bool) push.Edge {
	position := slices.IndexFunc(r.alternates, isEligible)
	if position < 0 {
		return r.edge
	}
	edge := r.alternates[position]
	r.alternates = append(slices.Delete(r.alternates, position, position+1), edge)
	return edge
}

// findEdge returns the description of the edge that move names.
func (r *viewerRoute) findEdge(move push.Move) push.Edge {
	if position := slices.IndexFunc(r.alternates, func(edge push.Edge) bool { return edge.URL == move.URL }); position >= 0 {
		return r.alternates[position]
	}
	return push.Edge{URL: move.URL, Site: move.Site}
}

// moveTo makes edge the serving edge. The previous one becomes the last alternate.
func (r *viewerRoute) moveTo(edge push.Edge) {
	if edge.URL != r.edge.URL {
		r.alternates = append(slices.DeleteFunc(r.alternates, func(other push.Edge) bool { return other.URL == edge.URL }), r.edge)
		r.edge = edge
	}
	r.retryTime, r.videoFailureCount = 0, 0
}

// handleEdgeFailure continues at next: at once, and with a backoff after each edge has failed.
func (r *viewerRoute) handleEdgeFailure(now time.Duration, next push.Edge) {
	r.moveTo(next)
	if r.failureCount++; r.failureCount > len(r.alternates)+1 {
		r.retryTime = now + addJitter(minRetryDelay<<min(r.failureCount-len(r.alternates)-2, 2))
	}
}

// handleVideoFailure delays the next stream. If the edge has failed, the audio stream shows it and resets the delay.
func (r *viewerRoute) handleVideoFailure(now time.Duration) {
	r.retryTime = now + addJitter(minRetryDelay<<min(r.videoFailureCount, 3))
	r.videoFailureCount++
}
