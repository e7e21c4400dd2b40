package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/sobel-market/livedge/client/internal/httpconn"
	"github.com/sobel-market/livedge/internal/playback/failover"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	maxRedirects = 4
	// unknownChannelTimeout lets a channel that was just created reach the edge.
	unknownChannelTimeout = 3 * time.Second
	// maxShowStartDelay is how long after its first capture an edge may still lack a show.
	maxShowStartDelay = 5 * time.Second
)

// join repeats admission until an edge has live media. It returns that edge's
// session, and leaves its connection idle.
func (r *requester) join(ctx context.Context, edgeURLs []string, acceptsSteering bool) (timedSession, error) {
	joiner, start := failover.NewJoiner(edgeURLs, rand.Float64()), time.Now()
	// conn has carried the last attempt. A retry that needs no handshake costs a full edge almost nothing.
	var conn *httpconn.Conn
	var waitTime time.Time
	for {
		edgeURL, requested := joiner.EdgeURL(), time.Now()
		target := r.channelPath + "session?" + formatTLSQuery(edgeURL) + push.MeasureParameter + "=1&"
		if !waitTime.IsZero() {
			target += push.WaitParameter + "=1&"
		}
		if acceptsSteering {
			target += "steer=1"
		}
		var session timedSession
		var err error
		session, conn, err = r.requestAdmission(ctx, conn, edgeURL, strings.TrimRight(target, "?&"))
		if err == nil && session.Position == nil {
			if serverTime := time.UnixMicro(session.ServerTimeMicroseconds); waitTime.IsZero() {
				waitTime = serverTime
			} else if serverTime.Sub(waitTime) > maxShowStartDelay {
				waitTime = serverTime.Add(-maxShowStartDelay)
			}
		}
		session.waitTime = waitTime
		delay, isAccepted := joiner.Observe(describeAttempt(session, err, time.Since(requested)))
		if isRejection(err) && joiner.IsRejected() && (!errors.Is(err, ErrViewerUnknownChannel) || time.Since(start) >= unknownChannelTimeout) {
			return session, err
		}
		if isAccepted {
			if conn != nil {
				r.addIdleConn(conn)
			}
			return session, nil
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return session, ctx.Err()
		}
	}
}

func describeAttempt(session timedSession, err error, duration time.Duration) failover.Attempt {
	attempt := failover.Attempt{Outcome: failover.OutcomeFailed, Duration: duration}
	switch status, isStatus := errors.AsType[*statusError](err); {
	case isRejection(err):
		attempt.Outcome = failover.OutcomeRejected
	case isStatus:
		if attempt.RetryAfter = status.RetryAfter; status.Status == http.StatusServiceUnavailable && status.Refusal != "" {
			attempt.Outcome = failover.OutcomeRefused
		}
	case err != nil:
	case session.Position != nil:
		attempt.Outcome = failover.OutcomeLive
	default:
		attempt.Outcome = failover.OutcomeOffline
		if index := slices.IndexFunc(session.Alternates, func(edge push.Edge) bool { return edge.Site != session.Edge.Site }); index >= 0 {
			attempt.Alternate = session.Alternates[index].URL
		}
	}
	return attempt
}

// requestAdmission asks edgeURL to admit a new viewer, and follows redirects.
// It treats conn as fetchSession does, but closes one that leads to another edge.
func (r *requester) requestAdmission(ctx context.Context, conn *httpconn.Conn, edgeURL, target string) (session timedSession, _ *httpconn.Conn, err error) {
	for redirectCount := 0; ; redirectCount++ {
		// A redirect to the same URL asks a load balancer for another node.
		if conn != nil && (conn.BaseURL != edgeURL || redirectCount > 0) {
			conn.Close()
			conn = nil
		}
		session, conn, err = r.fetchSession(ctx, conn, ViewerResponse{EdgeURL: edgeURL}, target)
		status, isStatus := errors.AsType[*statusError](err)
		if !isStatus || status.Location == "" || redirectCount == maxRedirects {
			return session, conn, err
		}
		location, err := httpconn.ParseBaseURL(status.Location)
		if err != nil {
			return session, conn, err
		}
		edgeURL, target = location.Scheme+"://"+location.Host, location.RequestURI()
	}
}
