package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/sobel-market/livedge/client/internal/httpconn"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	// sessionTimeout covers the 800 ms for which an edge waits for a cold channel.
	sessionTimeout = 1500 * time.Millisecond
	// edgeConnectTimeout precedes it on a new connection, and covers the TCP and TLS handshakes.
	edgeConnectTimeout = 1500 * time.Millisecond
	maxSessionSize     = 1 << 20
	// maxSessionTransfer, from the first byte of a session, ends the measurement of the path.
	maxSessionTransfer = 200 * time.Millisecond
	// maxIdleDuration is less than the time for which an edge waits for a request.
	maxIdleDuration = 8 * time.Second
)

// statusError is a response whose status is not 200.
type statusError struct{ ViewerResponse }

func (e *statusError) Error() string {
	text := fmt.Sprintf("%s request to %s returned status %d", e.Kind, e.EdgeURL, e.Status)
	if cause := e.Unwrap(); cause != nil {
		return text + ": " + cause.Error()
	}
	return text
}

// Unwrap returns the meaning of a status that every edge with a current directory would answer, or nil.
func (e *statusError) Unwrap() error {
	switch {
	case e.Status == http.StatusUnauthorized:
		return ErrViewerUnauthorized
	case e.Status == http.StatusNotFound && e.Kind == ViewerRequestSession:
		return ErrViewerUnknownChannel
	case e.Status == http.StatusGone && (e.Kind == ViewerRequestSession || e.Kind == ViewerRequestPush || e.Kind == ViewerRequestPlaylist):
		return errShowEnded
	}
	return nil
}

// isRejection reports whether err denies the token, the channel or its show.
func isRejection(err error) bool {
	return errors.Is(err, ErrViewerUnauthorized) || errors.Is(err, ErrViewerUnknownChannel) || errors.Is(err, errShowEnded)
}

// requester sends one viewer's requests and reports their outcome. It keeps
// idle connections for the next ones. Any goroutine may call it.
type requester struct {
	dialer httpconn.Dialer
	// channelPath is the path under which edges serve the channel.
	channelPath string
	// onResponse may be nil.
	onResponse func(ViewerResponse)

	mutex     sync.Mutex // guards idleConns
	idleConns []*httpconn.Conn
}

// formatTLSQuery returns the parameter, with a trailing ampersand, that keeps the
// URLs in a response from edgeURL https behind a proxy.
func formatTLSQuery(edgeURL string) string {
	if strings.HasPrefix(edgeURL, "https:") {
		return push.TLSParameter + "=1&"
	}
	return ""
}

// dial connects for the request in report, and reports a failure.
func (r *requester) dial(ctx context.Context, report ViewerResponse) (*httpconn.Conn, error) {
	dial := r.dialer.Dial
	if report.Kind == ViewerRequestSession && report.Reconnect {
		dial = r.dialer.DialOptional
	}
	conn, err := dial(ctx, report.EdgeURL)
	if err != nil {
		report.Err = err
		r.report(ctx, report)
	}
	return conn, err
}

// dialWithHandshake is dial, followed by the TLS handshake, within edgeConnectTimeout.
func (r *requester) dialWithHandshake(ctx context.Context, report ViewerResponse) (*httpconn.Conn, error) {
	connectContext, cancel := context.WithTimeout(ctx, edgeConnectTimeout)
	defer cancel()
	conn, err := r.dial(connectContext, report)
	if err != nil {
		return nil, err
	}
	if err := r.completeHandshake(connectContext, conn, report); err != nil {
		return nil, err
	}
	conn.Rebind(ctx)
	return conn, nil
}

// completeHandshake performs the TLS handshake of conn, if any. After a failure it closes conn, and reports the request.
func (r *requester) completeHandshake(ctx context.Context, conn *httpconn.Conn, report ViewerResponse) error {
	if report.Err = conn.CompleteHandshake(); report.Err != nil {
		conn.Close()
		r.report(ctx, report)
	}
	return report.Err
}

// dialSpare opens a connection that a later stream can use. Its handshake would
// otherwise wait in the last mile's queue, behind the video that it is to replace.
func (r *requester) dialSpare(ctx context.Context, edgeURL string) {
	if conn, err := r.dialer.DialOptional(ctx, edgeURL); err == nil {
		r.addIdleConn(conn)
	}
}

func (r *requester) addIdleConn(conn *httpconn.Conn) {
	const maxIdleConns = 3 // Any before them have expired.
	conn.SetIdle(maxIdleDuration)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.idleConns = append(r.idleConns[max(len(r.idleConns)+1-maxIdleConns, 0):], conn)
}

// takeIdleConn returns a connection to edgeURL that closes with ctx, or nil.
func (r *requester) takeIdleConn(ctx context.Context, edgeURL string) *httpconn.Conn {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(r.idleConns) > 0 {
		conn := r.idleConns[len(r.idleConns)-1]
		if r.idleConns = r.idleConns[:len(r.idleConns)-1]; conn.BaseURL == edgeURL && conn.Resume(ctx) {
			return conn
		}
		conn.Close()
	}
	return nil
}

// readResponse reads the response to the request in report, and completes and
// reports it. It returns a 200, and otherwise an error.
func (r *requester) readResponse(ctx context.Context, conn *httpconn.Conn, report *ViewerResponse) (*httpconn.Response, error) {
	response, err := conn.ReadResponse()
	if report.Err = err; err == nil {
		report.Status, report.State = response.Status, response.State
		report.Location, report.Refusal, report.RetryAfter = response.Location, response.Refusal, response.RetryAfter
	}
	if err == nil && report.Status != http.StatusOK {
		err = &statusError{*report}
	}
	report.Started = time.Now()
	r.report(ctx, *report)
	return response, err
}

func (r *requester) report(ctx context.Context, report ViewerResponse) {
	if r.onResponse == nil || errors.Is(ctx.Err(), context.Canceled) {
		return
	}
	if report.Started.IsZero() {
		report.Started = time.Now()
	}
	r.onResponse(report)
}

// fetchJSON requests target, which is relative to the channel, and decodes a 200 into value. It reports nothing.
func (r *requester) fetchJSON(conn *httpconn.Conn, target string, maxSize int64, value any) error {
	conn.QueueGet(r.channelPath, target)
	response, err := conn.ReadResponse()
	if err != nil {
		return err
	}
	if response.Status != http.StatusOK {
		return &statusError{ViewerResponse{EdgeURL: conn.BaseURL, Status: response.Status}}
	}
	var reader io.Reader = response
	if response.IsGzip {
		if reader, err = gzip.NewReader(response); err != nil {
			return err
		}
	}
	body, err := io.ReadAll(io.LimitReader(reader, maxSize))
	if err != nil {
		return err
	}
	return json.Unmarshal(body, value)
}

// timedSession is a session document with its clock sample.
type timedSession struct {
	push.Session
	received  time.Time
	roundTrip time.Duration
	// transfer is the response after its first read.
	transfer transfer
	// isDirect is true if the edge's connection is the viewer's, by its port.
	isDirect bool
	// waitTime is the cluster time from which a join may have missed the start of the show, or zero.
	waitTime time.Time
}

// fetchSession requests the session document in report from target. It uses conn
// unless that is nil. Even with an error, it returns the connection if that can
// take another request. The connection closes with ctx.
func (r *requester) fetchSession(ctx context.Context, conn *httpconn.Conn, report ViewerResponse, target string) (session timedSession, _ *httpconn.Conn, err error) {
	report.Kind, report.Requested = ViewerRequestSession, time.Now()
	if conn == nil {
		if conn, err = r.dialWithHandshake(ctx, report); err != nil {
			return session, nil, err
		}
	}
	requestContext, cancel := context.WithTimeout(ctx, sessionTimeout)
	defer cancel()
	conn.Rebind(requestContext)
	sent := time.Now()
	conn.QueueGet(target)
	meter := burstMeter{sent: sent}
	conn.OnRead = meter.observeRead
	response, err := r.readResponse(requestContext, conn, &report)
	body := &io.LimitedReader{R: response, N: maxSessionSize}
	if report.Err == nil {
		if err == nil {
			err = json.NewDecoder(body).Decode(&session.Session)
			// The padding may overflow a slow link's buffer, and a new connection is sooner than its repair.
			defer time.AfterFunc(time.Until(meter.firstRead.Add(maxSessionTransfer)), cancel).Stop()
		}
		_, report.Err = io.Copy(io.Discard, body)
	}
	session.isDirect = conn.HasLocalPort(session.PeerPort)
	if conn.OnRead, session.transfer = nil, meter.transfer; report.Err != nil || body.N == 0 {
		conn.Close()
		conn = nil
	} else {
		conn.Rebind(ctx)
	}
	// The edge's own URL may not be reachable from here, as behind a proxy.
	session.Edge.URL, session.received = report.EdgeURL, report.Started
	session.roundTrip = report.Started.Sub(sent) - time.Duration(session.HeldMicroseconds)*time.Microsecond
	return session, conn, err
}
