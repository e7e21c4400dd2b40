package transport

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/transport/congestion"
	"github.com/sobel-market/livedge/internal/wire"
)

const (
	// A link is pinged at the first interval whose condition holds.
	busyPingInterval      = 100 * time.Millisecond // busyBytes or more are unacknowledged
	activePingInterval    = 250 * time.Millisecond // any are, or the link is congested
	watchPingInterval     = time.Second            // it is watched or carries messages
	referencePingInterval = 2 * time.Second        // the peer is a reference of the clock
	busyBytes             = 8 << 10

	maxPendingPings = 64
	maxUrgentFrames = 64
	// maxDuplicateBytes limits the copies that wait for a stalled laneDuplicate or lanePing connection.
	maxDuplicateBytes = 256 << 10
)

// The flags of a ping.
const (
	pingRequestsHeartbeats = 1 << iota
	pingRequestsWallClock
	// pingLacksRoom reports that the sender's link to the receiver is limited below its demand.
	pingLacksRoom
	// pingReportsNarrowPeer reports that another peer has lately sent pingLacksRoom to the sender.
	pingReportsNarrowPeer
)

// pingState is a link's side of the ping exchange.
type pingState struct {
	// discontinuity asks the control writer for a frame that tells the peer of dropped messages.
	discontinuity bool
	// urgent frames are written before the queue.
	urgent []frame
	// pending has the sender's half of the feedback for each unanswered ping.
	pending     []congestion.Feedback
	sentAt      time.Duration
	smoothedRTT time.Duration
	// answeredSentAt is the timestamp of the peer's last ping.
	answeredSentAt uint64
	// heartbeatsUntil is the end of the peer's watch.
	heartbeatsUntil time.Duration
	// writtenAt is the last write on laneControl or urgent frame, and messageAt the last with a message.
	writtenAt, messageAt         time.Duration
	writtenBytes, deliveredBytes int64
}

// measureUnanswered returns the age of the oldest unanswered ping, or 0.
func (p *pingState) measureUnanswered(now time.Duration) time.Duration {
	if len(p.pending) == 0 {
		return 0
	}
	return now - p.pending[0].SentAt
}

// writeFrames writes the hello and then the lane's frames until open closes.
func (l *link) writeFrames(open *connection) error {
	greeting := hello{open.lane, open.id, l.transport.incarnation, l.transport.self.PeerAddress}.encode()
	l.mutex.Lock()
	open.flight.skip(greeting.size())
	l.mutex.Unlock()
	if err := open.write(greeting.appendTo(nil)); err != nil {
		return err
	}
	if open.lane >= laneVideo {
		return l.writeData(open)
	}
	for {
		buffer := l.waitForControlBatch(open)
		if buffer == nil {
			return nil
		}
		l.countSent(open.lane, len(*buffer))
		err := open.write(*buffer)
		bufferPool.Put(buffer)
		if err != nil {
			return err
		}
	}
}

func (l *link) countSent(sentLane lane, size int) {
	l.sentBytes.Add(uint64(size))
	l.transport.metrics.sentBytes[sentLane].Add(uint64(size))
}

// waitForControlBatch returns a pooled buffer of frames for a connection that is
// not for video or bulk, or nil when it is closed.
func (l *link) waitForControlBatch(open *connection) *[]byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for !open.closed {
		hasFrames := len(l.pings.urgent) > 0 || !l.queues[laneControl].isEmpty()
		switch {
		case len(open.duplicates) > 0:
			buffer := bufferPool.Get().(*[]byte)
			*buffer, open.duplicates = append((*buffer)[:0], open.duplicates...), open.duplicates[:0]
			return buffer
		case open != l.control || !hasFrames:
			l.ready[open.lane].Wait()
		case !l.waitForMoreMessages(open):
			buffer := bufferPool.Get().(*[]byte)
			*buffer = l.appendControlBatch((*buffer)[:0])
			return buffer
		}
	}
	return nil
}

// The methods below require l.mutex.

func (l *link) appendControlBatch(buffer []byte) []byte {
	now := l.transport.clock.Monotonic()
	// A ping that would be due at the next tick shares this write and saves one of its own.
	if l.isPingDue(now) {
		l.sendPing()
	}
	for _, urgent := range l.pings.urgent {
		buffer = urgent.appendTo(buffer)
	}
	l.pings.urgent = l.pings.urgent[:0]
	urgentBytes, firstIndex := len(buffer), l.control.writtenFrames
	add := func(next frame) {
		buffer = next.appendTo(buffer)
		l.control.writtenFrames++
	}
	if l.pings.discontinuity {
		l.pings.discontinuity = false
		add(frame{kind: kindDiscontinuity})
	}
	for waiting := &l.queues[laneControl]; !waiting.isEmpty() && len(buffer) < maxBatchBytes; {
		if next := waiting.pop(); next.isExpired(now) {
			l.drop(&next, dropExpired)
		} else {
			add(next.frame)
			if next.class == Audio && l.control.kernel.minRoundTrip > time.Millisecond && l.scheduler.countUnacknowledged() > 0 {
				l.control.flight.audio = append(l.control.flight.audio, flightAudio{l.control.flight.writtenBytes + int64(len(buffer)), next})
			}
			l.pings.messageAt = now
			l.batchers[laneControl].messageCount++
		}
	}
	l.pings.writtenBytes += int64(len(buffer))
	if len(buffer) > urgentBytes {
		l.control.flight.addWrite(len(buffer), now)
	} else {
		// Heartbeats and pongs cause no ping, so nothing would remove their records.
		l.control.flight.writtenBytes += int64(len(buffer))
	}
	if open := l.findCopyWriter(laneDuplicate); open != nil && len(buffer) > urgentBytes {
		open.duplicates = frame{kindDuplicate, encodeFields(l.control.id, firstIndex), buffer[urgentBytes:]}.appendTo(open.duplicates)
		l.ready[laneDuplicate].Broadcast()
	}
	l.pings.writtenAt = now
	return buffer
}

// findCopyWriter returns a connection of copyLane that is not stalled, or nil.
// Both ends may have dialed one, and only one carries the copy.
func (l *link) findCopyWriter(copyLane lane) *connection {
	for _, open := range l.connections {
		if open.lane == copyLane && open.isWritable() && len(open.duplicates) < maxDuplicateBytes {
			return open
		}
	}
	return nil
}

// sendUrgent writes a frame ahead of the control queue. Its copy on lanePing
// leaves even while the writer of laneControl is blocked.
func (l *link) sendUrgent(urgent frame) {
	if len(l.pings.urgent) < maxUrgentFrames {
		l.pings.urgent = append(l.pings.urgent, urgent)
	}
	l.pings.writtenAt = l.transport.clock.Monotonic()
	l.ready[laneControl].Broadcast()
	if open := l.findCopyWriter(lanePing); open != nil {
		open.duplicates = urgent.appendTo(open.duplicates)
		l.ready[lanePing].Broadcast()
	}
}

func (l *link) isPingDue(now time.Duration) bool {
	elapsed := now - l.pings.sentAt + tickInterval/4
	switch unacknowledged := l.scheduler.countUnacknowledged(); {
	case l.detector.silent:
		return elapsed >= watchPingInterval
	case unacknowledged >= busyBytes || l.controller.Congested() && l.controller.HasQueue():
		return elapsed >= busyPingInterval
	case unacknowledged > 0 || l.controller.Congested():
		return elapsed >= activePingInterval
	case l.detector.isWatched(now) || l.pings.messageAt > l.pings.sentAt || len(l.calls) > 0:
		return elapsed >= watchPingInterval
	}
	return now < l.referenceUntil && elapsed >= referencePingInterval
}

func (l *link) schedulePings(now time.Duration) {
	switch {
	case l.isPingDue(now):
		l.sendPing()
	case now < l.pings.heartbeatsUntil && now-l.pings.writtenAt >= heartbeatInterval-tickInterval/4:
		l.sendUrgent(frame{kind: kindHeartbeat})
	}
}

// sendPing does nothing without a control connection, whose adoption sends a ping.
func (l *link) sendPing() {
	if l.control == nil {
		return
	}
	// The peer tells a ping from its copy by the time.
	now := max(l.transport.clock.Monotonic().Truncate(time.Microsecond), l.pings.sentAt+time.Microsecond)
	l.pings.sentAt = now
	if len(l.pings.pending) == maxPendingPings {
		l.pings.pending = slices.Delete(l.pings.pending, 1, 2)
	}
	l.pings.pending = append(l.pings.pending, congestion.Feedback{
		SentAt: now, VideoWait: l.queues[laneVideo].measureWait(now), AudioBytes: l.pings.writtenBytes, VideoBytes: l.scheduler.videoBytes,
	})
	var flags uint64
	if l.detector.isWatched(now) {
		flags |= pingRequestsHeartbeats
	}
	if now < l.referenceUntil {
		flags |= pingRequestsWallClock
	}
	if l.controller.LacksRoom() {
		flags |= pingLacksRoom
	}
	if l.transport.narrowPeers.hasOtherThan(l.name, now) {
		flags |= pingReportsNarrowPeer
	}
	l.sendUrgent(frame{kind: kindPing, header: encodeFields(encodeDuration(now), flags)})
}

// handlePing answers with the time of arrival and the bytes received on each
// connection that has advanced since the last answer. It ignores a second copy.
func (l *link) handlePing(fields *wire.Reader, now time.Duration) {
	sentAt, flags := fields.ReadUvarint(), fields.ReadUvarint()
	if sentAt <= l.pings.answeredSentAt {
		return
	}
	l.pings.answeredSentAt = sentAt
	if flags&pingRequestsHeartbeats != 0 {
		l.pings.heartbeatsUntil = now + watchDuration
	}
	if flags&pingLacksRoom != 0 {
		l.transport.narrowPeers.add(l.name, now)
	}
	l.controller.SetNarrowNeighbor(flags&pingReportsNarrowPeer != 0, now)
	var wallClock uint64
	if flags&pingRequestsWallClock != 0 {
		wallClock = uint64(l.transport.clock.Wall().UnixMicro())
	}
	l.usedAt.Store(int64(now))
	if len(l.pings.urgent) == maxUrgentFrames && l.findCopyWriter(lanePing) == nil {
		return
	}
	header := encodeFields(sentAt, encodeDuration(now), wallClock)
	for _, open := range l.connections {
		received, heardAt := open.receivedBytes.Load(), open.heardAt.Load()
		if (open.lane == laneControl || open.lane >= laneVideo) && (received != open.reportedBytes || heardAt != open.reportedHeardAt) {
			open.reportedBytes, open.reportedHeardAt = received, heardAt
			header = binary.AppendUvarint(binary.AppendUvarint(header, open.id), uint64(received))
		}
	}
	l.sendUrgent(frame{kind: kindPong, header: header})
}

func (l *link) handlePong(fields *wire.Reader, now time.Duration) {
	sentAt, receivedAt, wallClock := readDuration(fields), readDuration(fields), fields.ReadUvarint()
	for fields.Len() > 0 {
		l.acknowledge(fields.ReadUvarint(), int64(fields.ReadUvarint()), now)
	}
	index := slices.IndexFunc(l.pings.pending, func(ping congestion.Feedback) bool { return ping.SentAt == sentAt })
	if index < 0 || fields.Err() != nil {
		return
	}
	feedback := l.pings.pending[index]
	l.pings.pending = slices.Delete(l.pings.pending, 0, index+1)
	feedback.ReceivedAt, feedback.RoundTrip = receivedAt, max(now-sentAt, time.Microsecond)
	if l.pings.smoothedRTT == 0 {
		l.pings.smoothedRTT = feedback.RoundTrip
	}
	// A pong that waited out a partition says nothing about the path.
	l.pings.smoothedRTT += (min(feedback.RoundTrip, l.pings.smoothedRTT+maxSilence/2) - l.pings.smoothedRTT) / 4
	if wallClock != 0 {
		l.transport.clock.AddSample(l.name, time.UnixMicro(int64(wallClock)), feedback.RoundTrip)
	}
	l.applyFeedback(feedback, now)
}
