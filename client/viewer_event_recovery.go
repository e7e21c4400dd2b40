package client

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/sobel-market/livedge/client/internal/httpconn"
	"github.com/sobel-market/livedge/internal/playback/eventqueue"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// This file requests the events that the viewer has missed.

const (
	// eventPageTimeout exceeds the 3 s for which an edge waits for the replicas.
	eventPageTimeout = 5 * time.Second
	// The delay after a failure doubles from minRetryDelay to maxEventRetryDelay.
	maxEventRetryDelay = 4 * time.Second
	// From this failure on, every second request goes to another edge.
	minAlternateFailureCount = 3
	// maxEventTimeError bounds the error of an event's time on the viewer's clock.
	maxEventTimeError = 2 * time.Second
)

// startEventRecovery runs recoverEvents if there is a hole and it is not running.
func (v *Viewer) startEventRecovery() {
	if hole, found := v.events.FindHole(); found && !v.isRecoveringEvents {
		v.isRecoveringEvents = true
		edgeURL := v.route.entryEdgeURL
		v.goroutines.Go(func() { v.recoverEvents(hole, edgeURL) })
	}
}

// recoverEvents requests pages, starting with that of hole, until no hole is left.
func (v *Viewer) recoverEvents(hole eventqueue.Hole, edgeURL string) {
	ctx, cancel := context.WithCancel(v.ctx)
	defer cancel()
	// conn carries every page until a failure, and closes with ctx.
	var conn *httpconn.Conn
	failureCount, isAlternate := 0, false
	for delay, hasHole := minRetryDelay, true; hasHole && ctx.Err() == nil; {
		var page push.EventPage
		var err error
		page, conn, err = v.requester.fetchEventPage(ctx, conn, edgeURL, hole)
		status, isStatus := errors.AsType[*statusError](err)
		// An alternate may have a stale directory, or be of an earlier release.
		isRefusal := isStatus && isEventRefusal(status.Status) && !isAlternate
		if err != nil && !isRefusal {
			select {
			case <-time.After(addJitter(delay)):
			case <-ctx.Done():
			}
			delay = min(2*delay, maxEventRetryDelay)
		}
		v.update(nil, func(now time.Duration) {
			if err == nil {
				v.observeEventPage(hole, page)
			} else {
				v.events.ObserveFailure(now, hole, isRefusal)
				failureCount++
				edgeURL, isAlternate = v.selectEventEdge(failureCount)
			}
			hole, hasHole = v.events.FindHole()
			v.isRecoveringEvents = hasHole
		})
	}
}

// isEventRefusal reports whether a retry of a request for events would get the same status.
func isEventRefusal(status int) bool {
	return status < http.StatusInternalServerError &&
		status != http.StatusUnauthorized && status != http.StatusRequestTimeout && status != http.StatusTooManyRequests
}

// selectEventEdge returns the URL of the edge to ask after failureCount failures, and whether another edge delivers the entries.
func (v *Viewer) selectEventEdge(failureCount int) (edgeURL string, isAlternate bool) {
	switch alternates := v.route.alternates; {
	case v.showEnded:
		// No stream shows any longer which edge works.
		v.route.moveTo(v.route.takeAlternate(func(push.Edge) bool { return true }))
		return v.route.edge.URL, false
	case failureCount >= minAlternateFailureCount && failureCount%2 == 1 && len(alternates) > 0:
		// An edge can get entries through a relay, and reach no replica.
		return alternates[(failureCount-minAlternateFailureCount)/2%len(alternates)].URL, true
	}
	return v.route.entryEdgeURL, false
}

func (v *Viewer) observeEventPage(hole eventqueue.Hole, page push.EventPage) {
	var events []queuedEvent
	for _, past := range page.Events {
		dueTime := v.clock.ToLocal(time.UnixMicro(past.ProgramTimeMicroseconds))
		// A hole without an end continues into the channel's next show. Not every entry names its show.
		if hole.To == 0 && (v.isLaterShow(past.ShowStartIndex) || dueTime > hole.FoundTime+maxEventTimeError) {
			page.NextSequence = 0
			break
		}
		event := TimedEvent{Sequence: past.Sequence, ID: past.ID, Type: past.Type, Time: time.Duration(past.PositionNanoseconds), Data: past.Data}
		events = append(events, newQueuedEvent(event, dueTime))
	}
	v.events.ObserveUnknownEnd(hole, events, page.UnknownEnd)
	v.events.ObservePage(hole, events, page.NextSequence)
}

// fetchEventPage requests the first events of hole. It uses conn unless that is
// nil. It returns the connection, which closes with ctx, or nil after a failure.
func (r *requester) fetchEventPage(ctx context.Context, conn *httpconn.Conn, edgeURL string, hole eventqueue.Hole) (page push.EventPage, _ *httpconn.Conn, err error) {
	requestContext, cancel := context.WithTimeout(ctx, eventPageTimeout)
	defer cancel()
	if conn != nil {
		conn.Rebind(requestContext)
	} else if conn, err = r.dialer.Dial(requestContext, edgeURL); err != nil {
		return page, nil, err
	}
	target := "events?from_sequence=" + strconv.FormatUint(hole.From, 10)
	if hole.To > 0 {
		target += "&to_sequence=" + strconv.FormatUint(hole.To, 10)
	}
	if !hole.Since.IsZero() {
		target += "&from_us=" + strconv.FormatInt(hole.Since.UnixMicro(), 10)
	}
	if !hole.IsDeferred {
		target += "&allow_unknown=1"
	}
	if err := r.fetchJSON(conn, target, push.MaxMessageSize, &page); err != nil {
		conn.Close()
		return page, nil, err
	}
	conn.Rebind(ctx)
	return page, conn, nil
}
