package link

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

const (
	// maxBatchBytes fill a system call, so they do not wait for the batch interval.
	maxBatchBytes = 48 << 10
	// maxOverdue is about the longest queue that links keep on purpose, plus the wait for an acknowledgement.
	maxOverdue = 170 * time.Millisecond
	// Audio that joins a queue of maxAudioOverdue would come too late, and only keep that queue full.
	maxAudioOverdue = 1500 * time.Millisecond
	// maxPathExtension is how much a path's round trip may exceed getBaseRTT. Any more is a queue.
	maxPathExtension = 800 * time.Millisecond
	// A link waits for 1/queueBatchRatio of the queue's delay to fill a packet, up to a tick, because the bottleneck may count packets.
	queueBatchRatio = 4
)

// transmission identifies a sent datagram.
type transmission struct {
	number uint64
	sentAt time.Duration
}

// connection is the state of a link that both ends discard together.
type connection struct {
	link     *Link
	flight   flight
	arrivals arrivals
	inboxes  [laneCount]inbox
	budget   budget
	size     sizeSearch
	longPath longPathDetector

	// The times of the last datagram, the last with a message or padding, and the last with each kind of frame.
	sentAt, dataSentAt, pingedAt, watchSentAt, reportedAt time.Duration
	// lastAwaited is the last datagram that needs an acknowledgement. Pings begin when that of timed is overdue.
	// timed is the last datagram with data, and once that is acknowledged or lost, the lastAwaited of that moment.
	timed, lastAwaited transmission
	// watchedUntil is the time until which the peer expects heartbeats.
	watchedUntil time.Duration
	// discontinuities count the drops that change Status.Session, here and by the peer's report.
	discontinuities, peerDiscontinuities uint64
	needsFloors, needsPing               bool
	reportedState
	reportedCutoff int
	// minRTTs are the lowest round trips of the previous and the present period of watchDuration.
	minRTTs  [2]time.Duration
	minRTTAt time.Duration
	// audioTimelyAt is the last tick at which at most lateAudioBacklog of audio waited.
	audioTimelyAt time.Duration
}

func newConnection(l *Link, now time.Duration) *connection {
	c := &connection{
		link: l, budget: newBudget(l.ceiling), size: sizeSearch{limit: cmp.Or(l.config.MaxPacketBytes, math.MaxUint16)},
		needsPing: true, reportedState: reportedState{peerCutoff: noCutoffBucket}, reportedCutoff: noCutoffBucket, minRTTs: [2]time.Duration{Never, Never},
		dataSentAt: now - watchDuration, pingedAt: now - watchDuration, watchSentAt: now - watchDuration, audioTimelyAt: now,
	}
	c.flight = flight{smoothedRTT: l.config.RoundTrip, onAcknowledgedOrLost: c.handleOutcome}
	if l.config.TrustsPacketLimit {
		c.size.confirm(c.size.limit)
	}
	return c
}

func (c *connection) getPacketSize() int {
	return c.size.getSize(c.budget.getUsedRate(), c.getBatchInterval())
}

// getBaseRTT returns the configured round trip, or a much longer one that the path has shown.
func (c *connection) getBaseRTT() time.Duration {
	return c.link.config.RoundTrip + c.longPath.extension
}

// getMinRTT returns the round trip without queues.
func (c *connection) getMinRTT() time.Duration {
	return min(c.minRTTs[0], c.minRTTs[1], c.flight.smoothedRTT, c.getBaseRTT()+maxPathExtension)
}

// measureOverdue returns by how much the oldest datagram in flight has outlasted the path's round trip.
func (c *connection) measureOverdue(now time.Duration) time.Duration {
	roundTrip := max(c.flight.smoothedRTT-c.budget.estimator.QueueDelay, c.getMinRTT())
	return c.flight.measureAge(now) - min(roundTrip, c.getBaseRTT()+maxPathExtension)
}

func (c *connection) getBatchInterval() time.Duration {
	return max(c.link.batchInterval, min(c.budget.estimator.QueueDelay/queueBatchRatio, tickInterval).Truncate(maxDatagramTime))
}

// handleOutcome ends or repairs the content of a datagram that was acknowledged or lost.
func (c *connection) handleOutcome(datagram *sentDatagram) {
	isLost := datagram.state == stateLost
	for number := range uint64(datagram.fragmentCount) {
		sent := *c.flight.fragments.get(datagram.firstFragment + number)
		switch source := &c.link.outboxes[sent.message.lane]; {
		case !isLost:
			source.acknowledge(sent)
		case !c.link.demand.admits(sent.message.Priority()):
			source.drop(sent.message, DropShed)
		default:
			source.repair(sent)
		}
	}
	if isLost {
		c.needsFloors = c.needsFloors || datagram.hasFloors
		if datagram.needsAck && !datagram.isProbe {
			c.link.counters[LostDatagrams]++
		}
	}
	if !datagram.isProbe {
		c.size.observe(datagram.sentAt, int(datagram.byteCount), isLost)
	} else if !isLost {
		c.size.confirm(int(datagram.byteCount))
	}
}

func (c *connection) receive(now time.Duration, datagram []byte, deliveries []Delivery) ([]Delivery, error) {
	l, byteCount := c.link, len(datagram)+c.link.config.OverheadBytes
	if len(datagram) < NumberBytes {
		return deliveries, errInvalidFrame
	}
	number := ReadNumber(datagram)
	if !c.arrivals.add(now, c.findHiddenDelay(), number, byteCount) {
		return deliveries, nil
	}
	l.counters[ReceivedBytes] += uint64(byteCount)
	frames := wire.NewReader(datagram[NumberBytes:])
	for frames.Len() > 0 && frames.Err() == nil {
		frameType := frames.ReadUint8()
		switch {
		case frameType == frameAck:
			c.readAck(now, &frames)
			continue
		case frameType == frameReport:
			if lag, cutoff := frames.ReadUvarint(), frames.ReadUvarint(); number+1 == c.arrivals.next {
				c.applyReport(now, lag, cutoff)
			}
			continue
		case frameType == framePadding:
			frames.ReadRemaining()
		case frameType == framePing:
		case frameType == frameWatch:
			c.watchedUntil = now + watchDuration
		case frameType == frameFloors:
			deliveries = c.readFloors(&frames, deliveries)
		case lane(frameType&laneMask) < laneCount && (frameType&^laneMask == frameMessage || frameType&^laneMask == frameFragment):
			deliveries = c.inboxes[frameType&laneMask].readFragment(&frames, frameType, deliveries)
		default:
			frames.Fail(errInvalidFrame)
		}
		c.arrivals.requestAck(now)
	}
	l.detector.hear(now, c.flight.measureWait(now))
	return deliveries, frames.Err()
}

// findHiddenDelay returns the part of the wait in the socket that acknowledgements leave out.
// A peer that sheds is looking for this node's capacity, and needs to see all of it.
func (c *connection) findHiddenDelay() time.Duration {
	if c.peerCutoff < liveBands*bandBuckets {
		return 0
	}
	return c.link.readDelay
}

func (c *connection) readAck(now time.Duration, frames *wire.Reader) {
	feedback, isNew := c.flight.readAck(now, frames)
	// On a round trip above heartbeatInterval, a ping is always in flight while pings repeat, and must not prolong them.
	if c.flight.unresolved > c.timed.number {
		c.timed = c.lastAwaited
	}
	if !isNew {
		return
	}
	if now-c.minRTTAt > watchDuration {
		c.minRTTs, c.minRTTAt = [2]time.Duration{c.minRTTs[1], Never}, now
	}
	c.minRTTs[1] = min(c.minRTTs[1], c.flight.latestRTT)
	if c.longPath.observe(feedback, c.flight.latestRTT-c.link.config.RoundTrip, c.budget.total.Share(now)) {
		c.budget.restart(c.longPath.previousShare)
	}
	feedback.ExcessDelay = max(min(c.flight.latestRTT, c.flight.smoothedRTT)-c.getBaseRTT()-maxPathExtension, 0)
	// A link that sheds nothing has seen no sign of that bottleneck.
	feedback.IsOverflowing = c.link.demand.shedsLiveMedia() && c.sharesLateAudio(now)
	if !c.link.config.IgnoresCongestion {
		c.budget.observe(now, feedback, &c.link.demand, c.getMinRTT())
	}
}

func (c *connection) readFloors(frames *wire.Reader, deliveries []Delivery) []Delivery {
	if count := frames.ReadUvarint(); count > c.peerDiscontinuities {
		c.peerDiscontinuities = count
		c.link.session++
	}
	for index := range c.inboxes {
		deliveries = c.inboxes[index].advance(frames.ReadUvarint(), deliveries)
	}
	return deliveries
}

func (c *connection) hasFloorsToSend() bool {
	hasDropped := c.needsFloors
	for index := range c.link.outboxes {
		hasDropped = hasDropped || c.link.outboxes[index].hasDropped
	}
	return hasDropped
}

// findPingTime returns when the peer must next be asked for an acknowledgement. Nothing is sent
// again on a timeout: the answer to a ping shows what was lost. The interval never backs off.
func (c *connection) findPingTime(now time.Duration) time.Duration {
	switch {
	case c.needsPing:
		return 0
	case c.link.detector.isWatching(now) && now-c.watchSentAt >= watchDuration:
		return 0
	case c.hasFloorsToSend():
		return c.pingedAt + heartbeatInterval
	case c.flight.awaitedCount > 0:
		// While acknowledgements make progress, datagrams are only queued, and pings would lengthen that queue.
		pause := min(c.flight.smoothedRTT-c.getMinRTT(), ackSilence/4)
		return max(c.timed.sentAt+c.flight.getAckTimeout(), c.pingedAt+heartbeatInterval, c.flight.waitingSince+pause)
	}
	return Never
}

// findSignalTime returns when the next acknowledgement, ping or heartbeat is due.
func (c *connection) findSignalTime(now time.Duration) time.Duration {
	due := min(c.findPingTime(now), cmp.Or(c.arrivals.ackAt, Never))
	if renewAt := roundUp(c.watchSentAt+watchDuration/3, heartbeatInterval); c.link.detector.isWatching(max(now, renewAt)) {
		due = min(due, renewAt)
	}
	if heartbeatAt := (c.sentAt + heartbeatInterval + ackInterval/2) / ackInterval * ackInterval; heartbeatAt < c.watchedUntil {
		due = min(due, heartbeatAt)
	}
	return due
}

// findGrantTime returns when the budget grants a lane. Only Control and Audio are sent while datagrams are
// overdue, which shows a partition at once, and a deep queue long before the delayed acknowledgements do.
func (c *connection) findGrantTime(now time.Duration, index lane) time.Duration {
	if index > laneAudio && c.measureOverdue(now) > maxOverdue || index == laneAudio && c.flight.measureAge(now) > c.getBaseRTT()+maxAudioOverdue {
		return Never
	}
	if index != laneCall {
		return c.budget.findGrantTime(now, laneClasses[index], &c.link.demand)
	}
	for other := laneVideo; other < laneBulk; other++ {
		if c.link.outboxes[other].pendingBytes > 0 {
			return c.budget.callPacer.ReadyAt()
		}
	}
	return min(c.budget.callPacer.ReadyAt(), c.budget.findGrantTime(now, Bulk, &c.link.demand))
}

// findDataTime returns when the next datagram with a message or padding is due.
func (c *connection) findDataTime(now time.Duration) time.Duration {
	l, due, pendingBytes := c.link, Never, 0
	if c.budget.needsPadding(&l.demand) {
		due = c.findGrantTime(now, laneBulk)
	}
	for index := range laneCount {
		if l.outboxes[index].pendingBytes > 0 {
			pendingBytes += l.outboxes[index].pendingBytes
			due = min(due, c.findGrantTime(now, index))
		}
	}
	if due > now && due != Never {
		due = roundUp(due, time.Millisecond)
	}
	if interval := c.getBatchInterval(); interval > 0 && due != Never && (c.budget.totalPacer.ReadyAt() > now || pendingBytes < maxBatchBytes) {
		due = max(due, roundUp(c.dataSentAt+1, interval))
	}
	return due
}

// appendSignals appends the frames that are due and need no grant of their own.
func (c *connection) appendSignals(now time.Duration, buffer []byte, record *sentDatagram, hasData bool) []byte {
	l := c.link
	if c.arrivals.hasNews && (!hasData || now-c.arrivals.ackedAt >= ackInterval/2) || c.arrivals.ackAt != 0 && now >= c.arrivals.ackAt {
		buffer = c.arrivals.appendAck(now, buffer)
	}
	if now-c.reportedAt >= heartbeatInterval-ackInterval {
		buffer, c.reportedAt = l.appendReport(buffer, c.findLateAudioFlags(now)), now
	}
	if now >= c.findPingTime(now) {
		buffer, c.pingedAt, c.needsPing, record.needsAck = append(buffer, framePing), now, false, true
		if c.hasFloorsToSend() {
			buffer, c.needsFloors, record.hasFloors = appendFields(buffer, frameFloors, c.discontinuities), false, true
			for index := range l.outboxes {
				buffer, l.outboxes[index].hasDropped = binary.AppendUvarint(buffer, l.outboxes[index].open.head), false
			}
		}
	}
	// A ping repeats the request for heartbeats, which may have been lost.
	if l.detector.isWatching(now) && (record.needsAck || now-c.watchSentAt >= watchDuration/3) {
		buffer, c.watchSentAt, record.needsAck = append(buffer, frameWatch), now, true
	}
	return buffer
}

func (c *connection) appendDatagram(now time.Duration, buffer []byte) []byte {
	l, start := c.link, len(buffer)
	var isGranted [laneCount]bool
	isPadded := c.budget.needsPadding(&l.demand) && now >= c.findGrantTime(now, laneBulk)
	hasData := isPadded
	for index := range laneCount {
		source := &l.outboxes[index]
		isGranted[index] = source.pendingBytes > 0 && now >= c.findGrantTime(now, index) && source.findSource(now) != nil
		hasData = hasData || isGranted[index]
	}
	if !hasData && now < c.findSignalTime(now) {
		return buffer
	}
	record := sentDatagram{sentAt: now, firstFragment: c.flight.fragments.tail}
	buffer = c.appendSignals(now, appendNumber(buffer, c.flight.datagrams.tail), &record, hasData)
	protocolBytes := len(buffer) - start + l.config.OverheadBytes
	limit := start + c.getPacketSize() - l.config.OverheadBytes
	// If nothing is acknowledged, the path's MTU may have fallen. Only smaller packets can show that.
	if c.flight.measureWait(now) > c.flight.getAckTimeout()+maxOverdue {
		limit = start + packetSizes[0] - l.config.OverheadBytes
	}
	if hasData {
		record.needsAck, c.dataSentAt = true, now
		// A probe carries no message, because it may be too large for the path.
		if size := c.size.takeProbe(c.flight.totalBytes, c.budget.getUsedRate()); size > 0 {
			record.isProbe, limit, isPadded, isGranted = true, start+size-l.config.OverheadBytes, true, [laneCount]bool{}
		}
	}
	var classBytes [ClassCount]int
	for index := range laneCount {
		if before := len(buffer); isGranted[index] {
			buffer = l.outboxes[index].appendFragments(now, buffer, limit, &c.flight.fragments, laneClasses[index] != Bulk && c.budget.hasSpareCapacity(&l.demand))
			class := laneClasses[index]
			classBytes[class] += len(buffer) - before
			if index == laneCall {
				c.budget.spendOnCalls(now, len(buffer)-before, &l.demand)
			}
			l.counters[class] += uint64(len(buffer) - before)
		}
	}
	// Datagrams of equal length can share a system call.
	if remaining := limit - len(buffer); hasData && (isPadded || remaining <= maxFragmentHeaderBytes) && remaining > 0 {
		buffer = appendPadding(buffer, limit)
		l.counters[PaddingBytes] += uint64(remaining)
	}
	byteCount, essentialBytes := len(buffer)-start+l.config.OverheadBytes, classBytes[Control]+classBytes[Audio]
	if essentialBytes > 0 {
		essentialBytes += protocolBytes
	}
	c.budget.spend(now, byteCount, essentialBytes, classBytes[Bulk])
	if record.needsAck {
		if c.lastAwaited = (transmission{c.flight.datagrams.tail, now}); hasData || c.flight.awaitedCount == 0 {
			c.timed = c.lastAwaited
		}
	}
	c.flight.add(record, byteCount, classBytes[Bulk])
	c.sentAt = now
	l.counters[ProtocolBytes] += uint64(protocolBytes)
	l.counters[SentDatagrams]++
	return buffer
}
