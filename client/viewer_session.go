package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/sobel-market/livedge/client/internal/httpconn"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/playback/failover"
	"github.com/sobel-market/livedge/internal/protocol/hls"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	// The session is refreshed for its alternates and its clock sample. LL-HLS has
	// no other signal of availability, so it refreshes faster while a track is missing.
	sessionRefreshInterval      = 5 * time.Minute
	availabilityRefreshInterval = 1500 * time.Millisecond
	// LL-HLS has bitrates only from sessions. It refreshes once its video has exceeded
	// bitrateTolerance times the bitrate by the size of maxExcessDuration, which allows for keyframes.
	bitrateTolerance  = 1.5
	maxExcessDuration = 2 * time.Second
	// The first session of a show has the bitrates of one part, so an LL-HLS viewer who has waited for it refreshes after 1 to 2 firstRefreshDelay.
	firstRefreshDelay = 10 * time.Second
	// From slowRoundTrip on, a join opens a spare connection in case its first rendition is too high.
	slowRoundTrip = 50 * time.Millisecond
	// probeTimeout, plus two round trips, limits the share of a slow link that a probe takes from audio.
	probeTimeout = 330 * time.Millisecond
)

// sessionState says when the viewer's background requests are due.
type sessionState struct {
	// sessionTime is when the session was last requested, and fallbackTime when a slate last arrived.
	sessionTime, fallbackTime time.Duration
	// firstRefreshTime is when a session is due for the bitrates of a new show, or 0.
	firstRefreshTime time.Duration
	// edgeRoundTrip is what the edge measured at the last session.
	edgeRoundTrip time.Duration
	// spareTime is when a spare connection was last dialled, or 0 if a stream has taken it.
	spareTime time.Duration
	// sessionConn is idle between the frequent refreshes of an LL-HLS viewer that lacks a track.
	sessionConn *httpconn.Conn
	reporter    playbackReporter
	// trackChange is nil while the last session describes the tracks.
	trackChange *trackChange
	// excessDuration is the size of the video beyond bitrateTolerance, as a duration at its bitrate.
	excessDuration time.Duration
}

// trackChange records that the viewer noticed at time that the tracks may differ from index on.
type trackChange struct {
	index uint64
	time  time.Duration
}

// start joins the channel, and starts playing at the edge that admits the viewer.
func (v *Viewer) start(ctx context.Context) error {
	if v.options.Protocol == ProtocolHLS {
		v.goroutines.Go(func() { v.requester.dialSpare(ctx, v.options.EdgeURLs[0]) })
	}
	session, err := v.requester.join(ctx, v.options.EdgeURLs, v.options.AcceptSteering)
	if err != nil {
		return err
	}
	v.mutex.Lock()
	v.ctx, v.route.edge = ctx, session.Edge
	v.route.joinEdge, v.route.returnTimer = session.Edge, failover.NewReturnTimer(rand.Float64())
	v.events.ObserveWait(session.waitTime)
	v.observeClockSample(session)
	v.ladder.ObserveSession(session.transfer.byteCount, session.transfer.duration)
	v.timer = time.AfterFunc(idleTickInterval, func() { v.update(nil, func(time.Duration) {}) })
	now := v.readClock()
	v.checkTime, v.route.acceptTime, v.route.audioEdgeURL = now, now, session.Edge.URL
	if !session.waitTime.IsZero() {
		if v.reporter.joinTime = now - session.roundTrip; v.options.Protocol == ProtocolHLS {
			v.firstRefreshTime = now + firstRefreshDelay + rand.N(firstRefreshDelay)
		}
	}
	v.reporter.scheduleFirst(now, session.ReportSchedule)
	v.setStartPosition(now, session.Position)
	v.applySession(now, &session)
	if v.clock.RoundTrip() >= slowRoundTrip && !v.ladder.IsDelegated(now) {
		v.goroutines.Go(func() { v.requester.dialSpare(ctx, session.Edge.URL) })
	}
	v.mutex.Unlock()
	v.update(nil, func(time.Duration) {})
	return nil
}

func (v *Viewer) observeClockSample(session timedSession) {
	v.clock.ObserveRoundTrip(session.roundTrip)
	v.clock.ObserveServerTime(session.received.Sub(v.origin), time.UnixMicro(session.ServerTimeMicroseconds))
}

func (v *Viewer) applySession(now time.Duration, session *timedSession) {
	v.sessionTime, v.route.edge = now, session.Edge
	// During a fault, the order of the alternates records which ones have been tried.
	if len(v.route.alternates) == 0 || now-v.timelyAudioTime < failover.SilenceTimeout {
		v.route.alternates = session.Alternates
	}
	v.buffer.Pacer.Budget = time.Duration(session.BudgetMilliseconds) * time.Millisecond
	v.buffer.Pacer.IsImmediate = session.IsImmediate && v.acceptsChunks()
	v.ladder.SetEdgeAdapts(session.Adapts && v.options.Protocol != ProtocolHLS)
	v.edgeRoundTrip = time.Duration(session.RoundTripMicroseconds) * time.Microsecond
	v.ladder.IsDirect = session.isDirect
	v.ladder.ObserveRoundTrips(v.clock.RoundTrip(), v.edgeRoundTrip)
	v.applyTracks(now, &session.Session)
	v.setDegraded(session.State == push.StateDegraded)
}

func (v *Viewer) applyTracks(now time.Duration, session *push.Session) {
	if v.trackChange != nil && len(session.Tracks) > 0 && session.Position != nil && session.Position.Index >= v.trackChange.index {
		v.trackChange = nil
	}
	if len(session.Tracks) > 0 {
		v.bitrates, v.available = [media.TrackCount]int{}, 0
	}
	for _, track := range session.Tracks {
		if v.bitrates[track.Name] = max(track.Bitrate, 1); track.Available {
			v.available = v.available.With(track.Name)
		}
	}
	v.updateRenditions(now)
	v.streams.close(func(stream *viewerStream) bool {
		return stream.video == noVideo && stream.clockTrack != v.selectClockTrack()
	})
}

// observeVideoSize notices from an LL-HLS part that the bitrates of the last session are too low.
func (v *Viewer) observeVideoSize(now time.Duration, part *receivedPart) {
	sizeDuration := time.Duration(8*len(part.Data)) * time.Second / time.Duration(max(v.bitrates[part.Track], 1))
	v.excessDuration = max(0, v.excessDuration+sizeDuration-time.Duration(bitrateTolerance*float64(part.timing.End-part.timing.Start)))
	if v.excessDuration > maxExcessDuration {
		v.excessDuration, v.trackChange = 0, cmp.Or(v.trackChange, &trackChange{index: part.Index, time: now})
	}
}

// selectClockTrack returns the track of a stream without video. LL-HLS has no entries, so
// the slate, which never waits for the host's video, is the clock of a channel without audio.
func (v *Viewer) selectClockTrack() Track {
	if v.options.Protocol == ProtocolHLS && v.bitrates[media.TrackAudio] == 0 {
		return media.TrackSlate
	}
	return media.TrackAudio
}

// lacksRendition reports whether a rendition is unavailable, or the link or MaxBitrate allows none. A transcoder adds renditions without a discontinuity.
func (v *Viewer) lacksRendition() bool {
	declared := v.findDeclaredVideo()
	return declared&^v.available != 0 || declared != 0 && v.selectVideo() == noVideo || v.ladder.ExceedsMaxBitrate()
}

// startBackgroundRequests starts a session refresh, a spare connection or a probe when one is due.
func (v *Viewer) startBackgroundRequests(now time.Duration) {
	if v.path.IsBehind() {
		return
	}
	interval := sessionRefreshInterval
	if v.fallbackTime > v.sessionTime && !v.lacksAllVideo() || v.trackChange != nil && v.trackChange.time > v.sessionTime {
		interval = availabilityRefreshInterval / 4
	} else if v.trackChange != nil || v.options.Protocol == ProtocolHLS && v.lacksRendition() {
		interval = availabilityRefreshInterval
	}
	edgeURL := v.route.edge.URL
	v.startReport(now, edgeURL)
	v.startReturn(now)
	// LL-HLS has no heartbeat, so a viewer without audio asks for the edge's state, once.
	stateTime := v.audioTime + availabilityRefreshInterval
	isDue := func(dueTime time.Duration) bool { return now >= dueTime && v.sessionTime < dueTime }
	if now-v.sessionTime >= interval || v.options.Protocol == ProtocolHLS && (isDue(stateTime) || isDue(v.firstRefreshTime)) {
		v.sessionTime = now
		target := v.requester.channelPath + "session?" + formatTLSQuery(edgeURL) + "from=" + strconv.FormatUint(v.nextAudio, 10)
		conn := v.sessionConn
		if v.sessionConn = nil; conn != nil && (conn.BaseURL != edgeURL || !conn.Resume(v.ctx)) {
			conn = nil
		}
		v.goroutines.Go(func() { v.refreshSession(conn, edgeURL, target) })
	}
	if v.ladder.IsConstrained(now) && !v.ladder.IsDelegated(now) && v.ladder.Rendition() < v.ladder.Lowest() && v.selectVideo() != noVideo &&
		(v.spareTime == 0 || now-v.spareTime > maxIdleDuration-time.Second) {
		v.spareTime = now
		v.goroutines.Go(func() { v.requester.dialSpare(v.ctx, edgeURL) })
	}
	if now-v.audioTime < idleTickInterval && v.ladder.StartProbe(now) {
		// The newest video may still be on its way to the site.
		track, index := media.VideoTrack(v.ladder.Lowest()), max(v.nextAudio, 2)-2
		timeout := probeTimeout + 2*v.clock.RoundTrip()
		v.goroutines.Go(func() { v.probe(edgeURL, track, index, timeout) })
	}
}

// refreshSession uses conn unless that is nil.
func (v *Viewer) refreshSession(conn *httpconn.Conn, edgeURL, target string) {
	session, conn, err := v.requester.fetchSession(v.ctx, conn, ViewerResponse{EdgeURL: edgeURL, Reconnect: true}, target)
	if conn != nil {
		conn.SetIdle(maxIdleDuration)
	}
	v.update(nil, func(now time.Duration) {
		v.sessionConn = conn
		switch isFinal := v.route.isRejectionFinal(now, edgeURL); {
		case v.showEnded:
		case isFinal && errors.Is(err, ErrViewerUnknownChannel) && v.buffer.IsEmpty():
			v.stop(err)
		case err != nil:
		default:
			if v.observeClockSample(session); v.route.edge.URL == edgeURL {
				v.applySession(now, &session)
			} else if v.trackChange != nil {
				// Every edge answers 404 for a removed track, so the viewer keeps changing edges.
				v.applyTracks(now, &session.Session)
			}
		}
	})
}

// probe measures the throughput with one part. After a success, the video
// stream takes over its connection.
func (v *Viewer) probe(edgeURL string, track Track, index uint64, timeout time.Duration) {
	ctx, cancel := context.WithCancel(v.ctx)
	defer cancel()
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()
	meter := transferMeter{viewer: v}
	report := ViewerResponse{EdgeURL: edgeURL, Kind: ViewerRequestProbe, Reconnect: true, Track: track, Index: index, Requested: time.Now()}
	conn, err := v.requester.dial(ctx, report)
	var result transfer
	if err == nil {
		// timeout has the lowest round trip so far, but the viewer may have moved to a farther edge. The dial took the present one.
		roundTrip := time.Since(report.Requested)
		timer.Reset(max(timeout-roundTrip, probeTimeout+roundTrip))
		conn.OnRead = meter.observeRead
		conn.QueueGet(v.requester.channelPath, hls.PartURI(track, index))
		var response *httpconn.Response
		if response, err = v.requester.readResponse(ctx, conn, &report); err == nil {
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
			v.requester.addIdleConn(conn)
		}
	})
}
