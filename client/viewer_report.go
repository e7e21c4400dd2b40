package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"time"

	"github.com/sobel-market/livedge/client/internal/httpconn"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// playbackReporter tells the edge what the viewer plays, at the interval that the edge asks for.
type playbackReporter struct {
	// interval is 0 if the edge asks for no reports.
	interval, dueTime time.Duration
	// joinTime follows any wait for a show. startDelay runs from then until playout starts, and the first report has it.
	joinTime, startDelay time.Duration
	hasReported          bool
	// conn is idle between reports. Reports never take a connection that media could use.
	conn *httpconn.Conn
}

// scheduleFirst picks a random phase, so that reports sample viewing time evenly.
func (r *playbackReporter) scheduleFirst(now time.Duration, schedule push.ReportSchedule) {
	if r.interval = time.Duration(schedule.ReportIntervalMilliseconds) * time.Millisecond; r.interval > 0 {
		r.dueTime = now + time.Second + rand.N(r.interval)
	}
}

// startReport sends a report if one is due.
func (v *Viewer) startReport(now time.Duration, edgeURL string) {
	reporter := &v.reporter
	if reporter.startDelay == 0 && v.buffer.HasStarted() {
		reporter.startDelay = max(now-reporter.joinTime, time.Millisecond)
	}
	if reporter.interval <= 0 || now < reporter.dueTime || !v.buffer.HasStarted() {
		return
	}
	cmcd := fmt.Sprintf("%s=%s,ltc=%d", plan.RungKey, Rung(v.buffer.Rung()), v.buffer.Delay().Milliseconds())
	if !reporter.hasReported {
		cmcd += fmt.Sprintf(",msd=%d", reporter.startDelay.Milliseconds())
	}
	conn := reporter.conn
	reporter.dueTime, reporter.conn, reporter.hasReported = now+reporter.interval, nil, true
	v.goroutines.Go(func() {
		schedule, conn := v.requester.sendReport(v.ctx, conn, edgeURL, cmcd)
		if conn == nil {
			return
		}
		interval := time.Duration(schedule.ReportIntervalMilliseconds) * time.Millisecond
		if interval >= maxIdleDuration {
			conn.Close()
			conn = nil
		} else {
			conn.SetIdle(maxIdleDuration)
		}
		v.mutex.Lock()
		defer v.mutex.Unlock()
		reporter.interval, reporter.dueTime, reporter.conn = interval, now+interval, conn
	})
}

// sendReport uses the idle conn if it can. It returns the connection, which closes
// with ctx, or nil after a failure. The streams detect a failed edge.
func (r *requester) sendReport(ctx context.Context, conn *httpconn.Conn, edgeURL, cmcd string) (schedule push.ReportSchedule, _ *httpconn.Conn) {
	requestContext, cancel := context.WithTimeout(ctx, plan.MinPlayerReportInterval)
	defer cancel()
	if conn == nil || conn.BaseURL != edgeURL || !conn.Resume(requestContext) {
		var err error
		if conn, err = r.dialer.DialOptional(requestContext, edgeURL); err != nil {
			return schedule, nil
		}
	}
	if r.fetchJSON(conn, "report?CMCD="+url.QueryEscape(cmcd), maxSessionSize, &schedule) != nil {
		conn.Close()
		return schedule, nil
	}
	conn.Rebind(ctx)
	return schedule, conn
}
