package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/client/internal/httpconn"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/playback/eventqueue"
	"github.com/sobel-market/livedge/internal/playback/failover"
	"github.com/sobel-market/livedge/internal/playback/ladder"
	"github.com/sobel-market/livedge/internal/playback/playout"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

var (
	// ErrViewerUnauthorized means that the playback token is missing, invalid or expired.
	ErrViewerUnauthorized = errors.New("playback token is missing, invalid or expired")
	// ErrViewerUnknownChannel means that the edges do not know the channel.
	ErrViewerUnknownChannel = errors.New("unknown channel")

	errShowEnded = errors.New("show ended")
)

const (
	// idleTickInterval bounds the delay of OnPlayed while nothing arrives, and
	// busyTickInterval the delay of a start, a timed event or the end of a show.
	idleTickInterval = 260 * time.Millisecond
	busyTickInterval = 25 * time.Millisecond
)

// Viewer plays one channel without decoding it: it keeps a playout buffer and
// clock, follows the ladder and fails over between edges. To switch channels,
// stop the Viewer and create another.
//
// A Viewer has one goroutine for each connection and one timer, which fires only
// when a part is late. It retains no payload.
type Viewer struct {
	options   ViewerOptions
	requester requester
	// origin is the zero of every time that is a time.Duration.
	origin time.Time
	// receivedBytes counts the bytes of all connections, which share the last mile.
	// readTime is when the last of them arrived.
	receivedBytes, readTime atomic.Int64
	// servedBytes is receivedBytes without hedges and probes.
	servedBytes atomic.Int64
	// pipelineLimit is the number of requests that an LL-HLS connection may have outstanding, or 0 for any.
	pipelineLimit atomic.Int32
	goroutines    sync.WaitGroup

	// mutex guards the remaining fields, and serializes the callbacks.
	mutex sync.Mutex
	// ctx is nil until the join has succeeded. stop ends Run with its cause.
	ctx  context.Context
	stop context.CancelCauseFunc
	// timer fires at checkTime.
	timer     *time.Timer
	checkTime time.Duration

	clock   playout.Clock
	buffer  playout.Buffer
	ladder  ladder.Ladder
	path    ladder.PathMonitor
	hedger  failover.Hedger
	route   viewerRoute
	streams streamSet
	events  eventqueue.Queue[TimedEvent]
	viewerPosition
	viewerTracks
	sessionState
	// degraded is the serving edge's state, and reportedEdge the URL in the last OnState.
	degraded     bool
	reportedEdge string
	// isInOutage withholds video from an outage of the last mile until audio plays again.
	isInOutage bool
	// The origin or the edge has announced a handover that ends by handoverEnd.
	handoverEnd time.Duration
	// audioDrift is the error that DisableAudioClock has accumulated.
	audioDrift time.Duration
	// showEnded is true once no further part will arrive.
	showEnded          bool
	isRecoveringEvents bool
}

// NewViewer validates options and returns a Viewer that has not joined yet.
func NewViewer(options ViewerOptions) (*Viewer, error) {
	if len(options.EdgeURLs) == 0 {
		return nil, errors.New("EdgeURLs must not be empty")
	}
	if err := cluster.ValidateName("Channel", options.Channel); err != nil {
		return nil, err
	}
	if options.Protocol > ProtocolHLS {
		return nil, fmt.Errorf("unknown Protocol %d", options.Protocol)
	}
	if options.MaxBitrate < 0 {
		return nil, fmt.Errorf("MaxBitrate %d must not be negative", options.MaxBitrate)
	}
	options.EdgeURLs = slices.Clone(options.EdgeURLs)
	for index, edgeURL := range options.EdgeURLs {
		if _, err := httpconn.ParseBaseURL(edgeURL); err != nil {
			return nil, err
		}
		options.EdgeURLs[index] = strings.TrimSuffix(edgeURL, "/")
	}
	viewer := &Viewer{
		options: options,
		requester: requester{
			dialer:      httpconn.Dialer{DialContext: options.Dial, TLSConfig: options.TLSConfig},
			channelPath: push.ChannelURL("", options.Channel, url.PathEscape(options.Token)),
		},
		ladder: ladder.New(options.InitialBandwidth),
		hedger: failover.NewHedger(rand.Float64()),
	}
	viewer.ladder.MaxBitrate, viewer.ladder.FollowsEdge = options.MaxBitrate, options.Protocol != ProtocolHLS
	if options.Trace.OnResponse != nil {
		viewer.requester.onResponse = func(response ViewerResponse) {
			viewer.mutex.Lock()
			defer viewer.mutex.Unlock()
			options.Trace.OnResponse(response)
		}
	}
	viewer.buffer = playout.New((*viewerOutput)(viewer), options.MinDelay)
	return viewer, nil
}

// Run joins the channel and plays it until ctx is done or the show ends, and
// then returns nil. With OnTimedEvent, it first requests the events that it has
// missed, for up to five minutes. It retries refusals and network errors, and returns an error
// only if the edges reject the channel or the token. No callback follows its
// return. It may be called once.
func (v *Viewer) Run(parent context.Context) error {
	ctx, stop := context.WithCancelCause(parent)
	defer stop(nil)
	v.stop, v.origin = stop, time.Now()
	// The join runs on its own goroutine, so that this one keeps a minimal stack.
	v.goroutines.Go(func() {
		if err := v.start(ctx); err != nil {
			stop(err)
		}
	})
	<-ctx.Done()
	v.mutex.Lock()
	if v.ctx != nil {
		v.timer.Stop()
		v.buffer.Close(v.readClock())
	}
	v.mutex.Unlock()
	v.goroutines.Wait()
	if err := context.Cause(ctx); parent.Err() == nil && !errors.Is(err, errShowEnded) {
		return fmt.Errorf("watch channel %s: %w", v.options.Channel, err)
	}
	return nil
}

// Reconnect closes the viewer's connections. It continues from its last part on new ones.
func (v *Viewer) Reconnect() {
	v.update(nil, func(time.Duration) { v.streams.close(func(*viewerStream) bool { return true }) })
}

// Status returns the current state of the viewer.
func (v *Viewer) Status() ViewerStatus {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return ViewerStatus{
		EdgeURL: v.route.edge.URL, Rung: Rung(v.buffer.Rung()), Degraded: v.degraded,
		Delay: v.buffer.Delay(), TargetDelay: v.buffer.Pacer.Target(), Bandwidth: v.ladder.Bandwidth(),
	}
}

func (v *Viewer) readClock() time.Duration { return time.Since(v.origin) }

// update runs change under the mutex and then acts on the new state. It does
// nothing unless the viewer is playing and stream, if not nil, is open.
func (v *Viewer) update(stream *viewerStream, change func(now time.Duration)) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.ctx == nil || v.ctx.Err() != nil || stream != nil && stream.closed {
		return
	}
	now := v.readClock()
	v.ladder.AudioLag = now - v.audioEndCaptured - v.lowestAudioAge
	// A retransmission may have prolonged the session's own round trip, which later responses correct.
	v.ladder.ObserveRoundTrips(v.clock.RoundTrip(), v.edgeRoundTrip)
	change(now)
	v.hedger.ObservePause(now, now-v.checkTime, time.Duration(v.readTime.Load()))
	v.buffer.Pacer.Reserve = v.findReserve(now)
	v.buffer.Advance(now)
	if v.buffer.HasStarted() {
		v.ladder.StartPlayout()
	}
	if v.events.HasPending() {
		v.deliverEvents(v.buffer.FindCaptureTime(now))
	}
	v.startEventRecovery()
	next := now + idleTickInterval
	switch {
	case v.showEnded && v.buffer.IsEmpty():
		if v.deliverEvents(math.MaxInt64); !v.events.HasHole() {
			v.stop(errShowEnded)
			return
		}
	case !v.showEnded:
		if v.checkStalledTransfer(now) {
			next = now + busyTickInterval
		}
		v.checkPath(now)
		v.checkLiveness(now)
		v.applyPendingMove(now)
		v.reconcileStreams(now)
		v.startBackgroundRequests(now)
		next = min(next, v.findNextCheck(now))
	}
	if v.buffer.StartTime > now {
		next = min(next, v.buffer.StartTime)
	}
	if v.buffer.IsWaiting() || v.events.HasPending() {
		next = min(next, now+busyTickInterval)
	}
	// The messages of one read would each move the timer by microseconds.
	if next < v.checkTime || next-v.checkTime > time.Millisecond || v.checkTime <= now {
		v.checkTime = next
		v.timer.Reset(next - now)
	}
}

// findReserve returns the buffer for the longest pause that the viewer foresees.
func (v *Viewer) findReserve(now time.Duration) time.Duration {
	switch reserve := v.ladder.FindReserve(now); {
	case v.lacksAllVideo():
		return ladder.StepDownReserve
	case now < v.handoverEnd:
		return max(reserve, ladder.HandoverReserve)
	default:
		return reserve
	}
}

func (v *Viewer) setDegraded(degraded bool) {
	if v.options.Trace.OnState != nil && (degraded != v.degraded || v.route.edge.URL != v.reportedEdge) {
		v.options.Trace.OnState(v.route.edge.URL, degraded)
	}
	v.degraded, v.reportedEdge = degraded, v.route.edge.URL
}

func (v *Viewer) reportGap(gap ViewerGap) {
	if v.options.Trace.OnGap != nil {
		v.options.Trace.OnGap(gap)
	}
}

// addJitter returns a random duration from duration to 1.5 times duration.
func addJitter(duration time.Duration) time.Duration { return duration + rand.N(duration/2+1) }

// viewerOutput passes what the buffer plays to the callbacks.
type viewerOutput Viewer

func (o *viewerOutput) Play(span playout.Span) {
	if span.Track.IsVideo() {
		span.MediaStart, span.MediaEnd = span.MediaStart-o.audioDrift, span.MediaEnd-o.audioDrift
	}
	if o.options.Trace.OnPlayed != nil && span.Track != media.TrackIndex {
		o.options.Trace.OnPlayed(ViewerPlayed{
			Track: span.Track, Index: span.Index, Start: o.origin.Add(span.Start), End: o.origin.Add(span.End),
			MediaStart: span.MediaStart, MediaEnd: span.MediaEnd, Delay: span.Delay,
		})
	}
}

func (o *viewerOutput) Skip(first, last uint64) {
	(*Viewer)(o).reportGap(ViewerGap{Track: media.TrackIndex, From: first, To: last, Cause: ViewerGapCatchUp})
}

func (o *viewerOutput) SetRung(rung int, at time.Duration) {
	if o.options.Trace.OnRung != nil {
		o.options.Trace.OnRung(Rung(rung), o.origin.Add(at))
	}
}
