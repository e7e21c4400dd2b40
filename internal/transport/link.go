package transport

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/transport/congestion"
)

const (
	// idleTimeout closes a link that carries no messages and that nobody watches.
	idleTimeout = 60 * time.Second
	// replaceAfter is the silence after which a new control connection is dialed.
	// The old one may be waiting for a retransmission long after the path heals.
	replaceAfter = time.Second
	// freshConnectionAge is the age below which a second control connection is
	// the result of both ends dialing at once, and does not replace the first.
	freshConnectionAge = time.Second
)

// link is the state that this node keeps for one peer.
type link struct {
	transport *Transport
	name      string
	// heardAt is the last reception on any connection, and usedAt the last message or watch.
	heardAt, usedAt          atomic.Int64
	rest                     restState
	sentBytes, receivedBytes atomic.Uint64

	mutex sync.Mutex // guards the fields below
	// ready[lane] wakes the writers of lane, except laneVideo.
	ready            [laneCount]sync.Cond
	closed           bool
	incarnation      uint64
	session          uint64
	announcedAddress string
	connections      []*connection
	// control is the laneControl connection that this node writes to, or nil.
	control *connection
	dials   [laneCount]dialState
	// queues[laneDuplicate] and queues[lanePing] are unused.
	queues [laneCount]queue
	// spilled is the audio that waits for a video connection, for one tick at most.
	spilled  queue
	batchers [laneCount]batcher
	calls    map[uint64]*pendingCall
	detector detector
	// listenedAt is the last time that listenForPackets read the kernel's counts, and packetAt the last that they had risen.
	listenedAt, packetAt time.Duration
	// referenceUntil is the time until which the peer is a reference of the clock.
	referenceUntil time.Duration
	controller     congestion.Controller
	pings          pingState
	scheduler      schedulerState
}

func newLink(transport *Transport, name string) *link {
	l := &link{transport: transport, name: name, session: transport.sequence.Add(1), calls: map[uint64]*pendingCall{}}
	for index := range l.ready {
		l.ready[index].L = &l.mutex
	}
	l.usedAt.Store(int64(transport.clock.Monotonic()))
	return l
}

// The methods in this file require l.mutex.

// enqueue adds next to its lane's queue and makes sure that a connection will take it.
func (l *link) enqueue(next item) {
	l.usedAt.Store(int64(next.queuedAt))
	itemLane := [...]lane{Control: laneControl, Audio: laneControl, Video: laneVideo, RedundantAudio: laneVideo, Bulk: laneBulk}[next.class]
	if l == l.transport.loopback {
		itemLane = laneControl
	}
	switch waiting := &l.queues[itemLane]; {
	case l.closed || next.size() > MaxMessageBytes || itemLane != laneVideo && !waiting.hasRoom(&next):
		l.drop(&next, dropOverflow)
		return
	case itemLane == laneVideo:
		if len(next.payload) > 0 {
			l.controller.PrepareForVideo(next.queuedAt)
		}
		waiting.insertInOrder(next)
		l.shedVideo()
	case next.class == Audio && l.shouldSpillAudio():
		l.spilled.push(next)
		itemLane = laneVideo
	default:
		waiting.push(next)
	}
	if l.control == nil && l != l.transport.loopback {
		l.startDial(laneControl, next.queuedAt)
	}
	if itemLane != laneControl && !l.detector.silent && l.countWriters(itemLane) == 0 && !l.controller.MayBeSaturated() {
		l.startDial(itemLane, next.queuedAt)
	}
	l.wakeWriter(itemLane)
}

// wakeWriter wakes the writer that takes the next message of writerLane.
func (l *link) wakeWriter(writerLane lane) {
	switch {
	case l.batchers[writerLane].isWaiting:
	case writerLane != laneVideo:
		l.ready[writerLane].Broadcast()
	default:
		if open := l.selectVideoWriter(); open != nil {
			open.ready.Signal()
		}
	}
}

// drop reports a message that will not be sent.
func (l *link) drop(dropped *item, reason dropReason) {
	l.transport.metrics.countDrop(dropped.class, reason)
	if dropped.class <= Audio && dropped.call == nil && (reason != dropExpired || !dropped.hasDeadline) {
		l.session = l.transport.sequence.Add(1)
		l.pings.discontinuity = true
	}
	if dropped.onDrop != nil {
		go dropped.onDrop()
	}
}

// countWriters returns the number of connections on which this node writes writerLane.
func (l *link) countWriters(writerLane lane) int {
	count := 0
	for _, open := range l.connections {
		if open.isWritable() && open.lane == writerLane {
			count++
		}
	}
	return count
}

func (l *link) needsNewControl(now time.Duration) bool {
	return l.control == nil || now-max(time.Duration(l.control.heardAt.Load()), l.control.establishedAt) > replaceAfter && l.detector.silent ||
		l.pings.measureUnanswered(now) > pongTimeout
}

// addConnection starts the goroutines of an authenticated connection.
func (l *link) addConnection(opened *connection, now time.Duration) {
	opened.establishedAt, opened.ready = now, &l.ready[opened.lane]
	if opened.lane == laneVideo {
		opened.ready = sync.NewCond(&l.mutex)
	}
	opened.socket.onReceive = func() {
		heardAt := int64(l.transport.clock.Monotonic())
		opened.heardAt.Store(heardAt)
		l.heardAt.Store(heardAt)
	}
	l.connections = append(l.connections, opened)
	l.transport.metrics.connections.Inc()
	if opened.lane == laneControl {
		if l.control != nil && now-l.control.establishedAt > freshConnectionAge {
			l.closeOlderConnections(now - freshConnectionAge)
		}
		if l.control == nil {
			l.adoptControl(opened, now)
		}
	}
	l.transport.goroutines.Go(func() { l.runUntilError(opened, l.readFrames) })
	if opened.isWritable() {
		l.transport.goroutines.Go(func() { l.runUntilError(opened, l.writeFrames) })
	}
}

func (l *link) adoptControl(adopted *connection, now time.Duration) {
	l.control = adopted
	l.pings.pending = nil
	l.sendPing()
	l.detector.postpone(now + l.estimateRoundTrip())
}

// closeOlderConnections closes the connections that were established before cutoff.
func (l *link) closeOlderConnections(cutoff time.Duration) {
	for _, open := range slices.Clone(l.connections) {
		if open.establishedAt < cutoff {
			l.closeConnection(open)
		}
	}
}

func (l *link) closeConnection(closing *connection) {
	if closing.closed {
		return
	}
	closing.closed = true
	closing.abort()
	l.transport.metrics.connections.Dec()
	l.connections = slices.DeleteFunc(l.connections, func(open *connection) bool { return open == closing })
	l.abandonFlight(closing)
	closing.ready.Broadcast()
	if closing.lane != laneControl {
		return
	}
	l.session = l.transport.sequence.Add(1)
	l.failCalls()
	if l.control == closing {
		l.control, l.pings.pending = nil, nil
		if index := slices.IndexFunc(l.connections, func(open *connection) bool { return open.lane == laneControl }); index >= 0 {
			l.adoptControl(l.connections[index], l.transport.clock.Monotonic())
		}
	}
}

// handleHello applies the peer's hello on greeted.
func (l *link) handleHello(greeted *connection, greeting hello, now time.Duration) {
	if l.incarnation != 0 && l.incarnation != greeting.incarnation {
		// Connections to the previous process may be open still, and its monotonic clock is gone.
		for _, open := range slices.Clone(l.connections) {
			if open != greeted && now-open.establishedAt > freshConnectionAge {
				l.closeConnection(open)
			}
		}
		l.controller, l.session, l.pings.answeredSentAt = congestion.Controller{}, l.transport.sequence.Add(1), 0
	}
	l.incarnation, l.announcedAddress = greeting.incarnation, greeting.address
	l.heardAt.Store(int64(now))
	l.detector.update(now, now, 0)
	if greeted.lane == laneControl {
		for index := range l.dials {
			l.dials[index].failures, l.dials[index].notBefore = 0, 0
		}
	}
}

func (l *link) handleDialFailure(err error, now time.Duration) {
	if l.dials[laneControl].failures == 1 && !l.closed {
		l.transport.logger.Debug("dial failed", "peer", l.name, "error", err)
	}
	if l.control == nil {
		l.detector.update(now, l.getHeardAt(), 0)
		l.detector.silent = true
		l.failCalls()
	}
}

// estimateRoundTrip returns the smoothed round trip, or the nominal one before it is measured.
func (l *link) estimateRoundTrip() time.Duration {
	if l.pings.smoothedRTT > 0 {
		return l.pings.smoothedRTT
	}
	members := l.transport.directory.Members()
	peer, _ := members.FindNode(l.name)
	return members.RoundTrip(l.transport.self.Region, peer.Region)
}

func (l *link) watch(now time.Duration) {
	l.usedAt.Store(int64(now))
	responseTime := l.estimateRoundTrip()
	if l.control == nil {
		responseTime = 3*responseTime + connectTimeout
		l.startDial(laneControl, now)
	}
	if l.detector.watch(now, responseTime) {
		l.sendPing()
	}
}

func (l *link) getStatus() PeerStatus {
	status := PeerStatus{
		Name: l.name, Silent: l.detector.silent, Incarnation: l.incarnation, Session: l.session,
		RTT: l.pings.smoothedRTT, MinRTT: l.controller.MinRTT(),
		Congested: l.isRateLimited(), Precautionary: l.controller.IsPrecaution(), VideoBitsPerSecond: math.MaxInt64, BitsPerSecond: math.MaxInt64, Cutoff: NoCutoff, PeerCutoff: NoCutoff,
		SentBytes: l.sentBytes.Load(), ReceivedBytes: l.receivedBytes.Load(),
	}
	if heardAt := l.getHeardAt(); heardAt > 0 {
		status.Stalled = heardAt-time.Duration(l.heardAt.Load()) > quietThreshold
		status.LastHeard = l.transport.clock.ToClusterTime(heardAt)
		status.Alive = !status.Silent && (l.control != nil || l.dials[laneControl].activeCount > 0)
	}
	if status.Congested {
		status.VideoBitsPerSecond = int64(8 * l.controller.Rate())
	}
	return status
}

// tick runs the link's timers.
func (l *link) tick(now time.Duration) {
	if now-time.Duration(l.usedAt.Load()) > idleTimeout && now > l.referenceUntil && len(l.calls) == 0 {
		l.close()
		return
	}
	wasSilent := l.detector.silent
	l.detector.roundTrip = l.pings.smoothedRTT
	l.listenForPackets(now)
	l.detector.update(now, l.getHeardAt(), l.pings.measureUnanswered(now))
	if l.detector.silent && !wasSilent {
		l.transport.metrics.silences.Inc()
	}
	l.recallSpilledAudio()
	needed := l.detector.isWatched(now) || now < l.referenceUntil || len(l.calls) > 0
	for index := range l.queues {
		l.queues[index].removeIf(func(queued *item) bool {
			expired := queued.isExpired(now)
			if expired {
				l.drop(queued, dropExpired)
			}
			return expired
		})
		needed = needed || !l.queues[index].isEmpty()
	}
	if (needed || l.control != nil) && l.needsNewControl(now) {
		l.startDial(laneControl, now)
	}
	l.expireCalls(now)
	if l.control != nil {
		l.schedulePings(now)
		l.scheduleData(now)
	}
}

// close ends the link for good. A later message creates a new one.
func (l *link) close() {
	l.closed = true
	l.closeOlderConnections(math.MaxInt64)
	l.failCalls()
	l.recallSpilledAudio()
	for index := range l.queues {
		for !l.queues[index].isEmpty() {
			dropped := l.queues[index].pop()
			l.drop(&dropped, dropConnection)
		}
	}
}
