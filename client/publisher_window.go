package client

import "time"

const (
	minVideoWindow     = 2 << 10
	initialVideoWindow = 256 << 10
	// targetQueueDelay is the queue that video may keep on a full uplink.
	targetQueueDelay = 50 * time.Millisecond
	// maxQueueDelay is the rise in the control lane's round-trip time at which
	// video is taken to be delaying audio.
	maxQueueDelay = 100 * time.Millisecond
	// rateInterval is the shortest period over which the delivery rate is measured.
	rateInterval = 400 * time.Millisecond
)

// videoWindow limits the video bytes in flight, so that they cannot build a
// queue on the uplink in which audio would wait. The video lane's pings carry
// byte counts, and their pongs confirm delivery. Times are relative to the publisher's start.
type videoWindow struct {
	size                    int
	sent, probed, delivered uint64
	// wasFull is true if size has held back a frame since it last changed.
	wasFull bool
	// reducedAt is when size was last reduced. Earlier pings do not reflect that.
	reducedAt time.Duration
	// bytesPerSecond was measured up to measuredAt, when measuredBytes were delivered.
	bytesPerSecond float64
	measuredAt     time.Duration
	measuredBytes  uint64
}

// newVideoWindow returns the window of a link that starts to send, after sent bytes, at now.
func newVideoWindow(sent uint64, now time.Duration) videoWindow {
	return videoWindow{
		size: initialVideoWindow, sent: sent, probed: sent, delivered: sent,
		bytesPerSecond: initialVideoWindow / targetQueueDelay.Seconds(), measuredAt: now, measuredBytes: sent,
	}
}

// countAvailable returns the number of bytes that may be sent.
func (w *videoWindow) countAvailable() int {
	available := w.size - int(w.sent-w.delivered)
	w.wasFull = w.wasFull || available <= 0
	return available
}

// addSent reports whether a ping should follow the bytes.
func (w *videoWindow) addSent(byteCount int) (needsPing bool) {
	if w.sent += uint64(byteCount); int(w.sent-w.probed) < w.size/4 {
		return false
	}
	w.probed = w.sent
	return true
}

func (w *videoWindow) confirmDelivery(delivered uint64, now time.Duration) {
	w.delivered = min(max(w.delivered, delivered), w.sent)
	if elapsed := now - w.measuredAt; elapsed >= rateInterval {
		w.bytesPerSecond = float64(w.delivered-w.measuredBytes) / elapsed.Seconds()
		w.measuredAt, w.measuredBytes = now, w.delivered
	}
}

// adjust takes the round-trip time of the control lane's ping that was sent at sentAt.
func (w *videoWindow) adjust(sentAt, roundTrip, minRoundTrip time.Duration) {
	switch queueDelay := roundTrip - minRoundTrip; {
	case queueDelay < targetQueueDelay && w.wasFull:
		// The window grows fast on an empty path, and slowly near the target.
		w.size += int(float64(w.size)*(1-float64(queueDelay)/float64(targetQueueDelay))) + minVideoWindow/4
		w.wasFull = false
	case queueDelay > maxQueueDelay && sentAt > w.reducedAt:
		// Deliveries are confirmed a quarter of the window at a time, hence the factor.
		sustained := int(w.bytesPerSecond * (minRoundTrip + targetQueueDelay).Seconds() * 4 / 3)
		w.size, w.reducedAt, w.wasFull = max(min(w.size*7/8, sustained), minVideoWindow), sentAt+roundTrip, false
	}
}
