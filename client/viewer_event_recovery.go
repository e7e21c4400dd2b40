package client

import (
	"context"
	"errors"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/sobel-market/livedge/client/internal/httpconn"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// This file requests the events of the entries that the viewer has missed.

const (
	// eventPageTimeout exceeds the 3 s for which an edge waits for the replicas.
	eventPageTimeout = 5 * time.Second
	// The delay after a failure doubles from minRetryDelay to maxEventRetryDelay.
	maxEventRetryDelay = 5 * time.Second
	// maxEventTimeError bounds the error of an event's time on the viewer's clock.
	maxEventTimeError = 2 * time.Second
)

// observeEntries records that stream has delivered the consecutive entries from first to last.
func (v *Viewer) observeEntries(now time.Duration, stream *viewerStream, first, last entryPosition, endsShow bool) {
	if last.index > v.events.newest.index {
		v.route.entryEdgeURL, v.hasLastEntry = stream.edge.URL, endsShow
	}
	v.events.observeEntries(now, first, last)
}

// observeShowEnd records that the edge of stream has no further part. The viewer may have missed the last entries.
func (v *Viewer) observeShowEnd(now time.Duration, stream *viewerStream) {
	if !v.showEnded && !v.hasLastEntry {
		end := entryPosition{index: math.MaxUint64}
		v.observeEntries(now, stream, end, end, true)
	}
	v.showEnded = true
}

// startEventRecovery runs recoverEvents if there is a hole and it is not running.
func (v *Viewer) startEventRecovery() {
	if len(v.events.holes) > 0 && !v.isRecoveringEvents {
		v.isRecoveringEvents = true
		hole, edgeURL := v.events.holes[0], v.route.entryEdgeURL
		v.goroutines.Go(func() { v.recoverEvents(hole, edgeURL) })
	}
}

// recoverEvents queues the events of hole, which is the first, and removes it. It
// gives up if an edge refuses the request, or once hole is push.MaxEventAge old.
func (v *Viewer) recoverEvents(hole entryHole, edgeURL string) {
	ctx, cancel := context.WithDeadline(v.ctx, v.origin.Add(hole.foundTime+push.MaxEventAge))
	defer cancel()
	defer v.update(nil, func(time.Duration) { v.events.holes, v.isRecoveringEvents = v.events.holes[1:], false })
	from, delay := hole.after.captureTime.UnixMicro(), minRetryDelay
	// conn carries every page until a failure, and closes with ctx.
	var conn *httpconn.Conn
	for ctx.Err() == nil {
		var page push.EventPage
		var err error
		page, conn, err = v.requester.fetchEventPage(ctx, conn, edgeURL, from, hole.before.captureTime)
		if status, isStatus := errors.AsType[*statusError](err); isStatus && status.Status < http.StatusInternalServerError && status.Status != http.StatusUnauthorized {
			return
		}
		if err != nil {
			select {
			case <-time.After(addJitter(delay)):
			case <-ctx.Done():
			}
			delay = min(2*delay, maxEventRetryDelay)
			v.update(nil, func(time.Duration) {
				if edgeURL = v.route.entryEdgeURL; v.showEnded {
					// No stream shows any longer which edge works.
					v.route.moveTo(v.route.takeAlternate(func(push.Edge) bool { return true }))
					edgeURL = v.route.edge.URL
				}
			})
			continue
		}
		isLastPage := page.NextMicroseconds <= from
		v.update(nil, func(now time.Duration) {
			// In a busy auction, the pages of a hole without an end would follow the live edge.
			isLastPage = isLastPage || v.isBeyondHole(hole, time.UnixMicro(page.NextMicroseconds))
			v.events.holdTime = now + maxEventHold
			for _, past := range page.Events {
				programTime := time.UnixMicro(past.ProgramTimeMicroseconds)
				if hole.before.index == math.MaxUint64 && v.isBeyondHole(hole, programTime) {
					continue // It is of a later show.
				}
				// The hole before a viewer's first entry includes index 0.
				if (hole.after.index < past.Index || hole.after.index == 0) && past.Index < hole.before.index {
					event := TimedEvent{ID: past.ID, Type: past.Type, Time: time.Duration(past.PositionNanoseconds), Data: past.Data}
					v.events.insert(now, pendingEvent{event, programTime, v.clock.ToLocal(programTime), hole.after.index})
				}
			}
		})
		if isLastPage {
			return
		}
		from = page.NextMicroseconds
	}
}

// isBeyondHole reports whether hole has no end, and was found before captureTime.
func (v *Viewer) isBeyondHole(hole entryHole, captureTime time.Time) bool {
	return hole.before.captureTime.IsZero() && v.clock.ToLocal(captureTime) > hole.foundTime+maxEventTimeError
}

// fetchEventPage requests the events from fromMicroseconds on, and before to unless that is zero.
// It uses conn unless that is nil. It returns the connection, which closes with ctx, or nil after a failure.
func (r *requester) fetchEventPage(ctx context.Context, conn *httpconn.Conn, edgeURL string, fromMicroseconds int64, to time.Time) (page push.EventPage, _ *httpconn.Conn, err error) {
	requestContext, cancel := context.WithTimeout(ctx, eventPageTimeout)
	defer cancel()
	if conn != nil {
		conn.Rebind(requestContext)
	} else if conn, err = r.dialer.Dial(requestContext, edgeURL); err != nil {
		return page, nil, err
	}
	target := "events?from_us=" + strconv.FormatInt(fromMicroseconds, 10)
	if !to.IsZero() {
		target += "&to_us=" + strconv.FormatInt(to.UnixMicro(), 10)
	}
	if err := r.fetchJSON(conn, target, push.MaxMessageSize, &page); err != nil {
		conn.Close()
		return page, nil, err
	}
	conn.Rebind(ctx)
	return page, conn, nil
}
