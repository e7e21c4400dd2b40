package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sobel-market/livedge/client/internal/httpconn"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/hls"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	// sessionTimeout covers the 800 ms for which an edge waits for a cold channel.
	sessionTimeout = 1500 * time.Millisecond
	maxSessionSize = 1 << 20
	maxRedirects   = 4
	// A failed join is retried after a delay that doubles from minJoinDelay to maxJoinDelay.
	minJoinDelay = 100 * time.Millisecond
	maxJoinDelay = time.Second
	// unknownChannelTimeout lets a channel that was just created reach the edge.
	unknownChannelTimeout = 3 * time.Second
	// The session is refreshed for its alternates and its clock sample. LL-HLS has
	// no other signal of availability, so it refreshes faster while a track is missing.
	sessionRefreshInterval      = 5 * time.Minute
	availabilityRefreshInterval = 1500 * time.Millisecond
	// From slowRoundTrip on, a join opens a spare connection in case its first rendition is too high.
	slowRoundTrip = 50 * time.Millisecond
	// probeTimeout, plus two round trips, limits the share of a slow link that a probe takes from audio.
	probeTimeout = 330 * time.Millisecond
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

// Unwrap returns the meaning of a status that no other edge would answer differently, or nil.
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

// dial connects for the request in report, and reports a failure.
func (v *Viewer) dial(ctx context.Context, report ViewerResponse) (*httpconn.Conn, error) {
	conn, err := v.dialer.Dial(ctx, report.EdgeURL)
	if err != nil {
		report.Err = err
		v.reportResponse(ctx, report)
	}
	return conn, err
}

// readResponse reads the response to the request in report, and completes and
// reports it. It returns a 200, and otherwise an error.
func (v *Viewer) readResponse(ctx context.Context, conn *httpconn.Conn, report *ViewerResponse) (*httpconn.Response, error) {
	response, err := conn.ReadResponse()
	if report.Err = err; err == nil {
		report.Status, report.State = response.Status, response.State
		report.Location, report.Refusal, report.RetryAfter = response.Location, response.Refusal, response.RetryAfter
	}
	if err == nil && report.Status != http.StatusOK {
		err = &statusError{*report}
	}
	report.Started = time.Now()
	v.reportResponse(ctx, *report)
	return response, err
}

func (v *Viewer) reportResponse(ctx context.Context, report ViewerResponse) {
	if v.options.Trace.OnResponse == nil || errors.Is(ctx.Err(), context.Canceled) {
		return
	}
	if report.Started.IsZero() {
		report.Started = time.Now()
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.options.Trace.OnResponse(report)
}

// fetchSession returns the session document and its connection, which closes with ctx.
func (v *Viewer) fetchSession(ctx context.Context, edgeURL, target string) (*push.Session, *httpconn.Conn, error) {
	requestContext, cancel := context.WithTimeout(ctx, sessionTimeout)
	defer cancel()
	report := ViewerResponse{EdgeURL: edgeURL, Kind: ViewerRequestSession, Reconnect: strings.Contains(target, "?from="), Requested: time.Now()}
	conn, err := v.dial(requestContext, report)
	if err != nil {
		return nil, nil, err
	}
	sent := time.Now()
	conn.QueueGet(target)
	var session push.Session
	var body []byte
	response, err := v.readResponse(requestContext, conn, &report)
	if err == nil {
		body, err = io.ReadAll(io.LimitReader(response, maxSessionSize))
	}
	if err == nil {
		err = json.Unmarshal(body, &session)
	}
	if err != nil {
		conn.Close()
		return nil, nil, err
	}
	conn.Rebind(ctx)
	// The edge's own URL may not be reachable from here, as behind a proxy.
	session.Edge.URL = edgeURL
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.clock.ObserveRoundTrip(report.Started.Sub(sent) - time.Duration(session.HeldMicroseconds)*time.Microsecond)
	v.clock.ObserveServerTime(report.Started.Sub(v.origin), time.UnixMicro(session.ServerTimeMicroseconds))
	return &session, conn, nil
}

// requestAdmission asks edgeURL to admit a new viewer, and follows redirects.
func (v *Viewer) requestAdmission(ctx context.Context, edgeURL string) (*push.Session, *httpconn.Conn, error) {
	target := v.channelPath + "session"
	if v.options.AcceptSteering {
		target += "?steer=1"
	}
	for redirectCount := 0; ; redirectCount++ {
		session, conn, err := v.fetchSession(ctx, edgeURL, target)
		status, isStatus := errors.AsType[*statusError](err)
		if !isStatus || status.Location == "" || redirectCount == maxRedirects {
			return session, conn, err
		}
		location, err := httpconn.ParseBaseURL(status.Location)
		if err != nil {
			return nil, nil, err
		}
		edgeURL, target = location.Scheme+"://"+location.Host, location.RequestURI()
	}
}

// join repeats admission until an edge has live media, and starts playing there.
func (v *Viewer) join(ctx context.Context) error {
	edgeURLs := slices.Clone(v.options.EdgeURLs)
	if v.options.Protocol != ProtocolPushSingle {
		v.dialSpare(ctx, strings.TrimSuffix(edgeURLs[0], "/"))
	}
	for attempt := 0; ; attempt++ {
		requested := time.Now()
		session, conn, err := v.requestAdmission(ctx, strings.TrimSuffix(edgeURLs[attempt%len(edgeURLs)], "/"))
		if err == nil && session.Position != nil {
			return v.start(ctx, session, conn)
		}
		if errors.Is(err, ErrViewerUnauthorized) || errors.Is(err, errShowEnded) ||
			errors.Is(err, ErrViewerUnknownChannel) && v.readClock() >= unknownChannelTimeout {
			return err
		}
		delay := max(min(minJoinDelay<<min(attempt/len(edgeURLs), 8), maxJoinDelay)-time.Since(requested), minJoinDelay)
		if status, ok := errors.AsType[*statusError](err); ok {
			delay = max(delay, status.RetryAfter)
		}
		if err == nil {
			// The site may be cut off from a channel that is live elsewhere.
			conn.Close()
			if len(session.Alternates) > 0 && !slices.Contains(edgeURLs, session.Alternates[0].URL) && len(edgeURLs) <= len(v.options.EdgeURLs) {
				edgeURLs = slices.Insert(edgeURLs, attempt%len(edgeURLs)+1, session.Alternates[0].URL)
			}
		}
		select {
		case <-time.After(addJitter(delay)):
		case <-ctx.Done():
			return nil
		}
	}
}

func (v *Viewer) start(ctx context.Context, session *push.Session, conn *httpconn.Conn) error {
	if v.options.Protocol == ProtocolHLS && !slices.ContainsFunc(session.Tracks, func(track push.Track) bool { return track.Name == media.TrackAudio }) {
		return errors.New("ProtocolHLS needs a channel with an audio track")
	}
	v.mutex.Lock()
	v.ctx, v.edge = ctx, session.Edge
	v.addIdleConn(conn)
	if v.clock.RoundTrip() >= slowRoundTrip {
		v.dialSpare(ctx, v.edge.URL)
	}
	v.timer = time.AfterFunc(idleTickInterval, func() { v.update(nil, func(time.Duration) {}) })
	now := v.readClock()
	v.checkTime = now
	v.setStartPosition(now, session.Position)
	v.applySession(now, session)
	v.mutex.Unlock()
	v.update(nil, func(time.Duration) {})
	return nil
}

func (v *Viewer) applySession(now time.Duration, session *push.Session) {
	v.sessionTime, v.alternates = now, session.Alternates
	if len(session.Tracks) > 0 {
		v.bitrates, v.available = [media.TrackCount]int{}, 0
	}
	for _, track := range session.Tracks {
		if v.bitrates[track.Name] = max(track.Bitrate, 1); track.Available {
			v.available = v.available.With(track.Name)
		}
	}
	v.updateRenditions(now)
	v.setDegraded(session.State == push.StateDegraded)
}

// startBackgroundRequests starts a session refresh, a spare connection or a probe when one is due.
func (v *Viewer) startBackgroundRequests(now time.Duration) {
	interval := sessionRefreshInterval
	if v.fallbackTime > v.sessionTime && !v.lacksAllVideo() {
		interval = availabilityRefreshInterval / 4
	} else if v.options.Protocol == ProtocolHLS && v.findDeclaredVideo()&^v.available != 0 {
		interval = availabilityRefreshInterval
	}
	edgeURL := v.edge.URL
	if now-v.sessionTime >= interval {
		v.sessionTime = now
		target := v.channelPath + "session?from=" + strconv.FormatUint(v.nextAudio, 10)
		v.goroutines.Go(func() { v.refreshSession(edgeURL, target) })
	}
	if v.ladder.IsConstrained(now) && v.ladder.Rendition() < v.ladder.Lowest() && v.selectVideo() != noVideo &&
		(v.spareTime == 0 || now-v.spareTime > maxIdleDuration-time.Second) {
		v.spareTime, v.idleConns = now, v.idleConns[max(len(v.idleConns)-1, 0):] // The others have expired.
		v.dialSpare(v.ctx, edgeURL)
	}
	if now-v.audioTime < idleTickInterval && v.ladder.StartProbe(now) {
		// The newest video may still be on its way to the site.
		track, index := media.VideoTrack(v.ladder.Lowest()), max(v.nextAudio, 2)-2
		timeout := probeTimeout + 2*v.clock.RoundTrip()
		v.goroutines.Go(func() { v.probe(edgeURL, track, index, timeout) })
	}
}

func (v *Viewer) refreshSession(edgeURL, target string) {
	session, conn, err := v.fetchSession(v.ctx, edgeURL, target)
	if err != nil {
		return
	}
	conn.Close()
	v.update(nil, func(now time.Duration) {
		if v.edge.URL == edgeURL {
			v.applySession(now, session)
		}
	})
}

// probe measures the throughput with one part. After a success, the video
// stream takes over its connection.
func (v *Viewer) probe(edgeURL string, track Track, index uint64, timeout time.Duration) {
	ctx, cancel := context.WithCancel(v.ctx)
	defer cancel()
	defer time.AfterFunc(timeout, cancel).Stop()
	meter := transferMeter{viewer: v}
	report := ViewerResponse{EdgeURL: edgeURL, Kind: ViewerRequestProbe, Reconnect: true, Track: track, Index: index, Requested: time.Now()}
	conn, err := v.dial(ctx, report)
	var result transfer
	if err == nil {
		conn.OnRead = meter.observeRead
		conn.QueueGet(v.channelPath, hls.PartURI(track, index))
		var response *httpconn.Response
		if response, err = v.readResponse(ctx, conn, &report); err == nil {
			meter.begin()
			size, copyErr := io.Copy(io.Discard, response)
			if err = copyErr; err == nil {
				result = meter.finish(int(size))
			}
		}
	}
	v.update(nil, func(now time.Duration) {
		v.ladder.ObserveProbe(now, result.byteCount, result.duration)
		if err == nil && v.selectVideo() != noVideo {
			conn.Rebind(v.ctx)
			v.addIdleConn(conn)
		}
	})
}
