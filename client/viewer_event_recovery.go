package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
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
	for delay, hasHole := minRetryDelay, true; hasHole && ctx.Err() == nil; {
		var page push.EventPage
		var err error
		page, conn, err = v.requester.fetchEventPage(ctx, conn, edgeURL, hole)
		status, isStatus := errors.AsType[*statusError](err)
		isRefusal := isStatus && status.Status < http.StatusInternalServerError && status.Status != http.StatusUnauthorized
		if err != nil && !isRefusal {
			select {
			case <-time.After(addJitter(delay)):
			case <-ctx.Done():
			}
			delay = min(2*delay, maxEventRetryDelay)
		}
		v.update(nil, func(now time.Duration) {
			if err == nil {
				v.observeEventPage(now, hole, page)
			} else {
				v.events.ObserveFailure(now, hole, isRefusal)
				edgeURL = v.selectEventEdge()
			}
			hole, hasHole = v.events.FindHole()
			v.isRecoveringEvents = hasHole
		})
	}
}

// selectEventEdge returns the URL of the edge to ask after a failure.
func (v *Viewer) selectEventEdge() string {
	if !v.showEnded {
		return v.route.entryEdgeURL
	}
	// No stream shows any longer which edge works.
	v.route.moveTo(v.route.takeAlternate(func(push.Edge) bool { return true }))
	return v.route.edge.URL
}

func (v *Viewer) observeEventPage(now time.Duration, hole eventqueue.Hole, page push.EventPage) {
	var events []queuedEvent
	for _, past := range page.Events {
		event := TimedEvent{Sequence: past.Sequence, ID: past.ID, Type: past.Type, Time: time.Duration(past.PositionNanoseconds), Data: past.Data}
		events = append(events, newQueuedEvent(event, v.clock.ToLocal(time.UnixMicro(past.ProgramTimeMicroseconds))))
	}
	// A hole without an end continues into the channel's next show, which is not this viewer's.
	isOfNextShow := func(event queuedEvent) bool { return hole.To == 0 && event.DueTime > hole.FoundTime+maxEventTimeError }
	if position := slices.IndexFunc(events, isOfNextShow); position >= 0 {
		events, page.NextSequence = events[:position], 0
	}
	v.events.ObservePage(now, hole, events, page.NextSequence)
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
	if err := r.fetchJSON(conn, target, push.MaxMessageSize, &page); err != nil {
		conn.Close()
		return page, nil, err
	}
	conn.Rebind(ctx)
	return page, conn, nil
}
