package client

import "time"

const (
	minVideoWindow     = 2 << 10
	initialVideoWindow = 256 << 10
	// maxVideoBatchSize is half a second of an uplink that has twice the rate of 64 kbit/s audio.
	minVideoBatchSize, maxVideoBatchSize = minVideoWindow / 2, 8 << 10
	// targetQueueDelay is the queue that video may keep on a full uplink.
	targetQueueDelay = 50 * time.Millisecond
	// maxQueueDelay is the rise in the control lane's round-trip time at which
	// video is taken to be delaying audio.
	maxQueueDelay = 100 * time.Millisecond
	// probeLead lets the ping after a drain leave before video does.
	probeLead = 10 * time.Millisecond
	// maxRouteRoundTrip is the longest round trip that a route without a queue is taken to have.
	maxRouteRoundTrip = time.Second
	// rateInterval is the shortest period over which the delivery rate is measured.
	rateInterval = 400 * time.Millisecond
)

type windowPhase uint8

const (
	phaseSending windowPhase = iota
	// phaseDraining sends no video until all of it is delivered.
	phaseDraining
	// phaseProbing waits for a ping that was sent with no video ahead of it.
	phaseProbing
)

// videoWindow limits the video bytes in flight, so that they cannot build a
// queue on the uplink in which audio would wait. The video lane's pings carry
// byte counts, and their pongs confirm delivery. Times are relative to the publisher's start.
//
// When the control lane's round-trip time rises, the window drains and
// restarts at the delivery rate. If the round trip is still long on the empty
// path, the cause was a longer route, and the earlier size returns.
type videoWindow struct {
	size, sizeBeforeDrain    int
	sent, probed, delivered  uint64
	phase                    windowPhase
	drainedAt, lastRoundTrip time.Duration
	// batchSize is the size at which a write takes no further fragment.
	batchSize int
	// promptAt is when the latest ping that showed no queue was sent.
	promptAt time.Duration
	// jitter is the mean delay of such pings above the minimum. Video takes that much longer too.
	jitter time.Duration
	// wasFull is true if size has held back a frame since it last changed.
	wasFull bool
	// bytesPerSecond was measured up to measuredAt, when measuredBytes were delivered.
	bytesPerSecond float64
	measuredAt     time.Duration
	measuredBytes  uint64
}

// newVideoWindow returns the window of a link that starts to send, after sent bytes, at now.
func newVideoWindow(sent uint64, now time.Duration) videoWindow {
	return videoWindow{
		size: initialVideoWindow, batchSize: minVideoBatchSize, sent: sent, probed: sent, delivered: sent,
		bytesPerSecond: initialVideoWindow / targetQueueDelay.Seconds(), measuredAt: now, measuredBytes: sent,
	}
}

// countAvailable returns the number of bytes that may be sent.
func (w *videoWindow) countAvailable(now time.Duration) int {
	if w.phase == phaseDraining || w.phase == phaseProbing && now-w.drainedAt < probeLead {
		return 0
	}
	available := w.size - int(w.sent-w.delivered)
	w.wasFull = w.wasFull || available <= 0
	return available
}

// observeWrite lets batches grow only while the uplink takes them promptly, because a drain cannot withdraw one.
func (w *videoWindow) observeWrite(byteCount int, duration time.Duration) {
	if duration > targetQueueDelay {
		w.batchSize = minVideoBatchSize
	} else if byteCount >= w.batchSize {
		w.batchSize = min(2*w.batchSize, maxVideoBatchSize)
	}
}

// addSent reports whether a ping on the video lane should follow the bytes.
func (w *videoWindow) addSent(byteCount int) (needsPing bool) {
	w.sent += uint64(byteCount)
	if unprobed := int(w.sent - w.probed); unprobed == 0 || unprobed < w.size/4 && w.phase != phaseDraining {
		return false
	}
	w.probed = w.sent
	return true
}

// confirmDelivery reports whether the window has drained, in which case the caller pings the control lane at now.
func (w *videoWindow) confirmDelivery(delivered uint64, now, minRoundTrip time.Duration) (hasDrained bool) {
	w.delivered = min(max(w.delivered, delivered), w.sent)
	if elapsed := now - w.measuredAt; elapsed >= rateInterval {
		w.bytesPerSecond = float64(w.delivered-w.measuredBytes) / elapsed.Seconds()
		w.measuredAt, w.measuredBytes = now, w.delivered
	}
	if w.phase != phaseDraining || w.delivered < w.sent {
		return false
	}
	// Deliveries are confirmed a quarter of the window at a time, hence the factor.
	sustained := int(w.bytesPerSecond * (minRoundTrip + w.jitter + targetQueueDelay).Seconds() * 4 / 3)
	w.phase, w.drainedAt, w.wasFull = phaseProbing, now, false
	w.size, w.sizeBeforeDrain = max(min(w.size*7/8, sustained), minVideoWindow), w.size
	return true
}

// startDrain takes the evidence of a queue from a ping that was sent at sentAt.
func (w *videoWindow) startDrain(sentAt time.Duration) {
	if w.phase == phaseSending && sentAt > w.drainedAt && w.delivered < w.sent {
		w.phase = phaseDraining
	}
}

// findRetransmissionTime returns how long one lost packet delays a connection. On a
// long route that exceeds maxQueueDelay, and only a longer or lasting delay shows a queue.
func findRetransmissionTime(minRoundTrip time.Duration) time.Duration { return minRoundTrip * 5 / 4 }

// adjust takes the round-trip time of the control lane's ping that was sent at
// sentAt, and returns the path's round-trip time without a queue.
func (w *videoWindow) adjust(sentAt, roundTrip, minRoundTrip time.Duration) time.Duration {
	previousRoundTrip := w.lastRoundTrip
	if w.lastRoundTrip = roundTrip; roundTrip-minRoundTrip <= maxQueueDelay {
		w.promptAt = sentAt
		w.jitter += (roundTrip - minRoundTrip - w.jitter) / 8
	}
	retransmissionTime := findRetransmissionTime(minRoundTrip + w.jitter)
	// A queue delays consecutive pings, whereas jitter and a lost packet delay single ones.
	sharedDelay := max(min(roundTrip, previousRoundTrip)-minRoundTrip, 0)
	switch queueDelay := roundTrip - minRoundTrip; {
	case w.phase == phaseProbing && sentAt >= w.drainedAt:
		w.phase = phaseSending
		// A backlog of audio also delays the ping, but then the round trip is long or falling.
		if queueDelay > targetQueueDelay && roundTrip < maxRouteRoundTrip && previousRoundTrip-roundTrip < queueDelay/4 {
			w.size = w.sizeBeforeDrain
			return roundTrip
		}
	case queueDelay > maxQueueDelay:
		if sentAt-w.promptAt > maintenanceInterval+retransmissionTime || queueDelay > w.jitter+retransmissionTime*3/2 {
			w.startDrain(sentAt)
		}
	case sharedDelay < targetQueueDelay && w.wasFull && w.phase == phaseSending:
		// The window grows fast on an empty path, and slowly near the target.
		w.size += int(float64(w.size)*(1-float64(sharedDelay)/float64(targetQueueDelay))) + minVideoWindow/4
		w.wasFull = false
	}
	return minRoundTrip
}
