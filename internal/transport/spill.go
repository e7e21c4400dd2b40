package transport

import "time"

// stallMargin is how much longer than one retransmission a repair may take before audio is repeated elsewhere.
const stallMargin = 120 * time.Millisecond

// After the path has become much longer, TCP's window on the control connection
// can be a fraction of what the audio needs (socketState.hasStaleWindow). Audio
// then spills to the video connections, which are many and can be opened anew.
// They also repeat audio that waits for a retransmission timeout.
// The methods in this file require l.mutex.

// canSpillAudio reports whether the video connections are a safe way for audio.
func (l *link) canSpillAudio() bool {
	return l.control != nil && (!l.controller.Congested() || !l.controller.HasQueue()) && !l.controller.IsPaused() &&
		!l.controller.MayBeSaturated() && !l.transport.testing.IsDisabled(SafeguardVideoPool)
}

// needsSpill reports whether the control connection may be unable to carry the audio.
func (l *link) needsSpill() bool {
	return l.control != nil && (l.control.kernel.hasStaleWindow() || l.control.kernel.isStalled)
}

// resendStalledAudio repeats the unacknowledged audio of open on a video
// connection, if a pong has found it lagging by more than one retransmission.
func (l *link) resendStalledAudio(open *connection, lag, now time.Duration) {
	open.kernel.isStalled = open.kernel.isRepairing && lag > l.controller.GetRoundTrip()*5/4+stallMargin
	if !open.kernel.isStalled || len(open.flight.audio) == 0 || !l.canSpillAudio() || l.transport.isOverloaded(now) {
		return
	}
	if other := l.selectVideoWriter(); other != nil && !other.kernel.isStalled {
		l.spillAgain(open)
		l.wakeWriter(laneVideo)
	}
}

// spillAgain queues the unacknowledged audio of open for another connection.
func (l *link) spillAgain(open *connection) {
	for _, sent := range open.flight.audio {
		l.spilled.push(sent.item)
	}
	open.flight.audio = nil
}

// shouldSpillAudio reports whether a video connection has more room than the control connection, which is full.
func (l *link) shouldSpillAudio() bool {
	if !l.needsSpill() || !l.canSpillAudio() || l.control.measureWindowUse() < 1 {
		return false
	}
	open := l.selectVideoWriter()
	return open != nil && open.measureWindowUse() < l.control.measureWindowUse()
}

// recallSpilledAudio returns the audio that no video connection has taken to the control queue.
func (l *link) recallSpilledAudio() {
	if l.spilled.isEmpty() {
		return
	}
	for !l.spilled.isEmpty() {
		l.queues[laneControl].push(l.spilled.pop())
	}
	l.wakeWriter(laneControl)
}

// getDataQueue returns the queue from which a connection of dataLane takes its next message.
func (l *link) getDataQueue(dataLane lane) *queue {
	if dataLane == laneVideo && !l.spilled.isEmpty() {
		return &l.spilled
	}
	return &l.queues[dataLane]
}
