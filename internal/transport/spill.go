package transport

// After the path has become much longer, TCP's window on the control connection
// can be a fraction of what the audio needs (socketState.hasStaleWindow). Audio
// then spills to the video connections, which are many and can be opened anew.
// The methods in this file require l.mutex.

// canSpillAudio reports whether the video connections are a safe way for audio.
func (l *link) canSpillAudio() bool {
	return l.control != nil && l.control.kernel.hasStaleWindow() && !l.controller.Congested() && !l.controller.IsPaused() &&
		!l.controller.MayBeSaturated() && !l.transport.testing.IsDisabled(SafeguardVideoPool)
}

// shouldSpillAudio reports whether a video connection has more room than the control connection, which is full.
func (l *link) shouldSpillAudio() bool {
	if !l.canSpillAudio() || l.control.measureWindowUse() < 1 {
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
