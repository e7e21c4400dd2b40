package link

import (
	"cmp"
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/network/transport/ratecontrol"
	"github.com/sobel-market/livedge/internal/system/starvation"
)

// Never is the NextWake of a link that has nothing to do.
const Never time.Duration = math.MaxInt64

const (
	// maxLifetime and maxBulkLifetime bound the time from Offer to a message's deadline.
	maxLifetime, maxBulkLifetime = 5 * time.Second, 30 * time.Second
	// tickInterval is the time between updates of the rate and the cutoff.
	tickInterval = 20 * time.Millisecond
)

// Config is the argument of New.
type Config struct {
	// Name is that of the peer.
	Name string
	// RoundTrip is assumed until it is measured.
	RoundTrip time.Duration
	// OverheadBytes are added to each datagram on the path, by IP, UDP and encryption.
	OverheadBytes int
	// MaxPacketBytes, unless 0, limits a datagram with its overhead. The link finds the path's own limit below that.
	MaxPacketBytes int
	// TrustsPacketLimit skips that search. It is for simulations.
	TrustsPacketLimit bool
	// FirstSession is the initial Status.Session.
	FirstSession uint64
	// IgnoresCongestion switches rate control off, for tests.
	IgnoresCongestion bool
	// LateAudio is shared by the links of this node. A link without one has its own.
	LateAudio *LateAudio
	// Destination selects the links whose late audio concerns this one.
	Destination Destination
	// ClusterTime converts a monotonic time.
	ClusterTime func(time.Duration) time.Time
	// OnDrop is called for each message that the link gives up on. It must not call the link, and is
	// responsible for message.OnDrop.
	OnDrop func(message *Message, reason DropReason)
}

// Link is one end of the protocol with one peer. It is not safe for concurrent use.
type Link struct {
	config   Config
	outboxes [laneCount]outbox
	arena    outgoingArena
	flows    map[string]*flow
	demand   allocator
	detector detector
	bulk     bulkTracker
	// connection is nil until Connect, and after Disconnect.
	connection           *connection
	ceiling              float64
	lag, batchInterval   time.Duration
	starvation           starvation.Level
	readDelay, tickedAt  time.Duration
	incarnation, session uint64
	counters             Counters
	// ackWait is how long the last connection had waited for an acknowledgement when it ended.
	ackWait time.Duration
}

// New returns a link that queues messages until Connect.
func New(now time.Duration, config Config) *Link {
	config.LateAudio = cmp.Or(config.LateAudio, &LateAudio{})
	l := &Link{config: config, flows: map[string]*flow{}, demand: newAllocator(), ceiling: ratecontrol.MaxRate, session: config.FirstSession, tickedAt: now}
	for index := range laneCount {
		l.outboxes[index] = outbox{lane: index, onDrop: l.handleDrop}
	}
	return l
}

// Connect starts a connection with the peer's process incarnation, and ends any earlier one. Both ends must call
// it for the same connection, and no datagram of another connection may reach Receive. A partition needs no new one.
func (l *Link) Connect(now time.Duration, incarnation uint64) {
	l.Disconnect()
	l.connection = newConnection(l, now)
	// A process that receives no datagram connects again and again, which is no sign that it does now.
	if sent := &l.connection.flight; incarnation == l.incarnation && l.ackWait > 0 {
		sent.waitingSince, sent.continuesWait = now-l.ackWait, true
	}
	l.incarnation = incarnation
	l.detector.expectedFrom, l.detector.confirmAt = now+l.connection.flight.getAckTimeout(), 0
}

// Disconnect ends the connection, if there is one. Messages that have not been started wait for the next.
func (l *Link) Disconnect() {
	if l.connection != nil {
		for index := range l.outboxes {
			l.outboxes[index].reset()
		}
		l.ackWait = l.connection.flight.measureWait(l.tickedAt)
		l.bulk = bulkTracker{}
		l.connection, l.demand.cutoff, l.demand.limit = nil, noCutoffBucket, noCutoffBucket
		l.session++
	}
}

// MarkSilent records that the peer refuses connections.
func (l *Link) MarkSilent() {
	if !l.detector.isSilent {
		l.detector.isSilent = true
		l.counters[Silences]++
	}
}

// Close drops all messages.
func (l *Link) Close() {
	l.Disconnect()
	for index := range l.outboxes {
		l.outboxes[index].dropIf(DropConnection, func(*outgoing) bool { return true })
	}
}

func (l *Link) handleDrop(message *outgoing, reason DropReason) {
	if message.Class <= Audio && message.IsCanceled == nil && (reason != DropExpired || !message.hasOwnDeadline) {
		if l.session++; l.connection != nil {
			l.connection.discontinuities++
			l.connection.needsFloors = true
		}
	}
	l.config.OnDrop(&message.Message, reason)
}

// SetCeiling limits the rate to a declared one. Zero removes the limit.
func (l *Link) SetCeiling(bitsPerSecond int64) {
	l.ceiling = min(max(cmp.Or(float64(bitsPerSecond)/8, ratecontrol.MaxRate), ratecontrol.MinRate), ratecontrol.MaxRate)
	if l.connection != nil {
		l.connection.budget.ceiling = l.ceiling
	}
}

// SetLag sets how late this node's event loop runs. The peer is told, and gets that much more time to be heard.
func (l *Link) SetLag(lag time.Duration) { l.lag = lag }

// SetBatchInterval makes messages that closely follow others wait for a multiple of interval, to share datagrams.
func (l *Link) SetBatchInterval(interval time.Duration) { l.batchInterval = interval }

// Watch asks the peer for heartbeats for the next 3 s, so that its silence is detected in about 350 ms.
func (l *Link) Watch(now time.Duration) {
	responseTime := l.config.RoundTrip
	if l.connection != nil {
		responseTime = l.connection.flight.smoothedRTT
	}
	l.detector.watch(now, responseTime)
}

// ReportDemand counts byteCount bytes that the caller withholds as demand, and reports whether priority is inside the cutoff.
func (l *Link) ReportDemand(now time.Duration, priority Priority, byteCount int) bool {
	l.tick(now)
	packetBytes, overhead := packetSizes[0], l.config.OverheadBytes+NumberBytes+maxFragmentHeaderBytes/2
	if l.connection != nil {
		packetBytes = l.connection.getPacketSize()
	}
	// The last datagram of a message is shared with the next message about every other time.
	l.demand.addDemand(priority, float64(byteCount)*float64(packetBytes)/float64(packetBytes-overhead)+float64(overhead)/2)
	return l.demand.isInsideCutoff(priority)
}

// Offer counts message as demand, and queues it if its priority is inside the cutoff. Otherwise it returns false,
// but for a higher rendition of the first band only after 2.8 s or with a long backlog, so that it can stop at a keyframe.
func (l *Link) Offer(now time.Duration, message Message) bool {
	size := len(message.Header) + len(message.Payload)
	lifetime, hasOwnDeadline := maxLifetime, false
	var messageFlow *flow
	if message.Class == Bulk {
		lifetime = maxBulkLifetime
	} else if message.Class == Control && message.Flow != "" {
		if messageFlow = l.findFlow(message.Flow); !messageFlow.admitControl(now, size, l.getRate(), l.hasLongQueue()) {
			message.Class, message.IsCall = Bulk, true
			l.noteDeferral(now)
		}
	}
	if l.ReportDemand(now, message.Priority(), size); !l.demand.admits(message.Priority()) {
		return false
	}
	if !message.Deadline.IsZero() {
		if remaining := message.Deadline.Sub(l.config.ClusterTime(now)); remaining < lifetime {
			lifetime, hasOwnDeadline = remaining, true
		}
	}
	if queued := l.arena.newOutgoing(&message, now+lifetime, hasOwnDeadline); size > MaxMessageBytes {
		l.outboxes[queued.lane].drop(queued, DropOverflow)
	} else if l.outboxes[queued.lane].push(queued); messageFlow != nil {
		messageFlow.addMessage(queued)
	}
	return true
}

// tick runs the timers that need no precision.
func (l *Link) tick(now time.Duration) {
	elapsed := now - l.tickedAt
	if elapsed < tickInterval {
		return
	}
	l.tickedAt = now
	l.demand.advance(elapsed)
	var backlogBytes [laneCount]int
	for index := range l.outboxes {
		if source := &l.outboxes[index]; source.pendingBytes > 0 && source.findSource(now) != nil {
			backlogBytes[index] = source.pendingBytes
		}
	}
	c := l.connection
	if c == nil {
		return
	}
	l.trackBulk(now)
	l.trackLateAudio(now, backlogBytes[laneAudio])
	c.flight.expire(now)
	c.budget.advance(now, elapsed, c.flight.smoothedRTT, &l.demand, &backlogBytes)
	wasCongested := l.demand.shedsLiveMedia()
	if l.demand.update(now, c.budget.getAllocatableRate(), c.budget.total.HasDrainedRecently(now), &l.outboxes) {
		for index := laneVideo; index < laneBulk; index++ {
			l.outboxes[index].dropIf(DropShed, func(message *outgoing) bool { return !l.demand.admits(message.Priority()) })
		}
	}
	if !wasCongested && l.demand.shedsLiveMedia() {
		l.counters[Congestions]++
	}
}

// IsSilent returns Status.Silent.
func (l *Link) IsSilent() bool { return l.detector.isSilent }

// HeardAt returns the time of the last datagram from the peer, or 0.
func (l *Link) HeardAt() time.Duration { return l.detector.heardAt }

// MeasureOutage returns for how long either direction has carried nothing.
func (l *Link) MeasureOutage(now time.Duration) time.Duration {
	if l.connection == nil {
		return now - l.detector.heardAt
	}
	return max(now-l.detector.heardAt, l.connection.flight.measureWait(now))
}

// IsNeeded reports that the peer is watched, or that messages wait for it.
func (l *Link) IsNeeded(now time.Duration) bool {
	return l.detector.isWatching(now) || l.hasPendingMessages()
}

func (l *Link) hasPendingMessages() bool {
	for index := range l.outboxes {
		if l.outboxes[index].pendingBytes > 0 {
			return true
		}
	}
	return false
}

// AppendDatagram runs the link's timers, and appends the next datagram to buffer if one is due.
// Datagrams that follow each other without a pause mostly have the same length.
func (l *Link) AppendDatagram(now time.Duration, buffer []byte) []byte {
	l.tick(now)
	if l.connection == nil {
		return buffer
	}
	wasSilent := l.detector.isSilent
	if l.detector.update(now, l.lag, &l.connection.flight); l.detector.isSilent && !wasSilent {
		l.counters[Silences]++
	}
	return l.connection.appendDatagram(now, buffer)
}

// GetDatagramLimit returns the length that the path is known to carry. A longer datagram is a probe, which the
// kernel may refuse, so it must not share a system call with others.
func (l *Link) GetDatagramLimit() int {
	if l.connection == nil {
		return 0
	}
	return l.connection.size.getLimit() - l.config.OverheadBytes
}

// CancelCalls drops the queued messages with IsCall that match.
func (l *Link) CancelCalls(matches func(*Message) bool) {
	l.outboxes[laneCall].dropIf(DropExpired, func(message *outgoing) bool { return matches(&message.Message) })
}

// Receive applies an authentic datagram, which it does not retain, and appends the messages that it completes
// to deliveries. It ignores a datagram that it has seen. An error means that the peer violates the protocol.
func (l *Link) Receive(now time.Duration, datagram []byte, deliveries []Delivery) ([]Delivery, error) {
	if l.connection == nil {
		return deliveries, nil
	}
	l.tick(now)
	return l.connection.receive(now, datagram, deliveries)
}

// SetReadDelay sets how long the datagrams of the next calls of Receive have waited in the socket.
func (l *Link) SetReadDelay(delay time.Duration) { l.readDelay = min(max(delay, 0), maxReadDelay) }

// NextWake returns the time at which AppendDatagram must be called next. It may be in the past, or Never.
func (l *Link) NextWake(now time.Duration) time.Duration {
	wake := Never
	if l.hasPendingMessages() || l.demand.isShedding() && l.connection != nil {
		wake = roundUp(l.tickedAt+tickInterval, tickInterval)
	}
	if c := l.connection; c != nil {
		wake = min(wake, l.detector.findDeadline(&c.flight), c.findSignalTime(now), c.findDataTime(now))
	}
	return wake
}

// Counters returns the link's totals.
func (l *Link) Counters() Counters { return l.counters }

// Status returns the state of the link.
func (l *Link) Status(now time.Duration) Status {
	l.tick(now)
	status := Status{
		Name: l.config.Name, Silent: l.detector.isSilent, Incarnation: l.incarnation, Session: l.session,
		Congested: l.demand.shedsLiveMedia(), BitsPerSecond: math.MaxInt64, Cutoff: convertBucket(l.demand.cutoff), PeerCutoff: NoCutoff,
		QueuedBulkBytes: l.outboxes[laneBulk].pendingBytes, BulkTransferAge: l.bulk.age, ReceivedBytes: l.counters[ReceivedBytes],
	}
	for _, byteCount := range l.counters[:PaddingBytes+1] {
		status.SentBytes += byteCount
	}
	if l.detector.wasHeard {
		status.LastHeard, status.Alive = l.config.ClusterTime(l.detector.heardAt), !status.Silent
	}
	if c := l.connection; c != nil {
		status.QueueDelay, status.PeerLag, status.PeerCutoff = c.budget.estimator.QueueDelay, c.peerLag, convertBucket(c.peerCutoff)
		status.PeerStarvation = c.getPeerStarvation()
		if c.flight.hasRTT {
			status.RTT, status.MinRTT = max(c.flight.smoothedRTT, 1), max(c.getMinRTT(), 1)
		}
		if c.budget.getRate() < ratecontrol.MaxRate {
			status.BitsPerSecond = int64(8 * max(c.budget.averageRate, c.budget.essentialFloor))
		}
	}
	return status
}
