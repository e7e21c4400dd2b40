package client

import "time"

const (
	// jitterMemory is how long an idle round trip applies after the last evidence of jitter.
	jitterMemory = 10 * time.Second
	// limitMemory is how long after it has held back a frame a window counts as the limit of the sending rate.
	limitMemory = 750 * time.Millisecond
)

// uplinkWindow is a videoWindow that tells jitter from a queue. Under jitter the shortest round
// trip is rare, so a window that is measured against it drains again and again, and stays too small.
//
// The ping after a drain has no video ahead of it. If that is slow although the window was not
// limiting the sending rate, its round trip replaces the shortest one. On a capped uplink the window
// is the limit, and a slow ping there has waited behind audio.
type uplinkWindow struct {
	videoWindow
	// idleRoundTrip is the longest such round trip, or 0. It applies until idleExpiresAt.
	idleRoundTrip, idleExpiresAt time.Duration
	previousRoundTrip            time.Duration
	// isLimiting is true if limitedUntil had not passed when the window was last in phaseSending.
	isLimiting   bool
	limitedUntil time.Duration
}

func newUplinkWindow(sent uint64, now time.Duration) uplinkWindow {
	return uplinkWindow{videoWindow: newVideoWindow(sent, now)}
}

// findBaseRoundTrip returns the round trip above which a delay is a queue.
func (w *uplinkWindow) findBaseRoundTrip(minRoundTrip time.Duration) time.Duration {
	return max(minRoundTrip, w.idleRoundTrip)
}

func (w *uplinkWindow) countAvailable(now time.Duration) int {
	available := w.videoWindow.countAvailable(now)
	if w.phase == phaseSending {
		if available <= 0 {
			w.limitedUntil = now + limitMemory
		}
		w.isLimiting = now < w.limitedUntil
	}
	return available
}

func (w *uplinkWindow) confirmDelivery(delivered uint64, now, minRoundTrip time.Duration) (hasDrained bool) {
	if w.phase == phaseDraining && w.isLimiting {
		w.idleRoundTrip = 0
	}
	return w.videoWindow.confirmDelivery(delivered, now, w.findBaseRoundTrip(minRoundTrip))
}

func (w *uplinkWindow) adjust(sentAt, roundTrip, minRoundTrip time.Duration) time.Duration {
	if w.phase == phaseSending && !w.isLimiting && w.previousRoundTrip-roundTrip > targetQueueDelay {
		// A delay that ends while all video is sent is jitter.
		w.idleExpiresAt = sentAt + jitterMemory
	} else if sentAt > w.idleExpiresAt {
		w.idleRoundTrip = 0
	}
	base, isProbe := w.findBaseRoundTrip(minRoundTrip), w.phase == phaseProbing && sentAt >= w.drainedAt
	if isProbe && !w.isLimiting && roundTrip-minRoundTrip > targetQueueDelay && roundTrip < maxRouteRoundTrip {
		w.idleRoundTrip, w.idleExpiresAt = max(w.idleRoundTrip, roundTrip), sentAt+jitterMemory
	}
	w.previousRoundTrip = roundTrip
	if adjusted := w.videoWindow.adjust(sentAt, max(roundTrip, base), base); adjusted > base {
		return adjusted
	}
	return minRoundTrip
}
