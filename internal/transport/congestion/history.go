package congestion

import (
	"math"
	"slices"
	"time"
)

// Feedback is what the answer to one ping tells the sender.
type Feedback struct {
	// SentAt is on the sender's clock and ReceivedAt on the peer's.
	SentAt, ReceivedAt time.Duration
	RoundTrip          time.Duration
	// AudioBytes, which includes control messages, and VideoBytes were written
	// before the ping. DeliveredBytes, of all classes, had arrived with it. All are cumulative.
	AudioBytes, VideoBytes, DeliveredBytes int64
	// AudioLag and VideoLag are how long before the ping the oldest byte that
	// had not arrived was written. A longer path does not change them. A
	// retransmission raises them briefly, and a shortage of capacity for good.
	AudioLag, VideoLag time.Duration
	// HasBulkBacklog reports that bulk written before the ping had not arrived with it.
	HasBulkBacklog bool
	// VideoAdvanced reports that some video had arrived since the previous ping.
	VideoAdvanced bool
	// VideoWait is how long the next video message had been queued at the sender.
	VideoWait time.Duration
}

// getForwardDelay includes the unknown offset between the two clocks.
func (f Feedback) getForwardDelay() time.Duration { return f.ReceivedAt - f.SentAt }

func (f Feedback) getLag() time.Duration { return max(f.AudioLag, f.VideoLag) }

func getRoundTrip(f Feedback) time.Duration { return f.RoundTrip }

func getVideoWait(f Feedback) time.Duration { return f.VideoWait }

func getSentAt(f Feedback) time.Duration { return f.SentAt }

const (
	// A history keeps the samples of sampleWindow, and minSamples whatever their age.
	sampleWindow = 3 * time.Second
	minSamples   = 3
	// baseDrift is the fraction of elapsed time by which the base delay rises
	// unless a sample confirms it. It covers clock drift and small route changes.
	baseDrift = 0.002
)

// history is the recent feedback of a link.
type history struct {
	samples []Feedback // oldest first
	// baseDelay and minRTT are those of the path without queues. A windowed
	// minimum would take a queue that stands for the window as part of the path.
	baseDelay, minRTT time.Duration
}

func (h *history) add(feedback Feedback) {
	if len(h.samples) == 0 {
		h.baseDelay, h.minRTT = feedback.getForwardDelay(), feedback.RoundTrip
	} else {
		drift := time.Duration(baseDrift * float64(feedback.SentAt-h.fromEnd(0).SentAt))
		h.baseDelay, h.minRTT = min(h.baseDelay+drift, feedback.getForwardDelay()), min(h.minRTT+2*drift, feedback.RoundTrip)
	}
	for len(h.samples) >= minSamples && feedback.SentAt-h.samples[0].SentAt > sampleWindow {
		h.samples = slices.Delete(h.samples, 0, 1)
	}
	h.samples = append(h.samples, feedback)
}

// rebase takes the lowest delays of window as those of a new path.
func (h *history) rebase(window time.Duration) {
	h.baseDelay, h.minRTT = h.findMinimum(window, Feedback.getForwardDelay), h.findMinimum(window, getRoundTrip)
}

func (h *history) fromEnd(index int) Feedback { return h.samples[len(h.samples)-1-index] }

// findMinimum returns the lowest value of the samples that span window and at
// least two arrivals. That ignores pings that one retransmission held up together.
func (h *history) findMinimum(window time.Duration, valueOf func(Feedback) time.Duration) time.Duration {
	if len(h.samples) < 2 {
		return 0
	}
	lowest := time.Duration(math.MaxInt64)
	for index := range h.samples {
		lowest = min(lowest, valueOf(h.fromEnd(index)))
		if h.fromEnd(0).SentAt-h.fromEnd(index).SentAt >= window && h.fromEnd(0).ReceivedAt-h.fromEnd(index).ReceivedAt > 2*time.Millisecond {
			break
		}
	}
	return lowest
}

// measureQueue returns the queueing delay that has lasted for window.
func (h *history) measureQueue(window time.Duration) time.Duration {
	return h.findMinimum(window, func(f Feedback) time.Duration { return f.getForwardDelay() - h.baseDelay })
}

// measureRate returns the growth of bytesOf over at least window of timeOf, or over the whole history.
func (h *history) measureRate(window time.Duration, timeOf func(Feedback) time.Duration, bytesOf func(Feedback) int64) float64 {
	if len(h.samples) < 2 {
		return 0
	}
	first, last := h.samples[0], h.fromEnd(0)
	for _, first = range slices.Backward(h.samples) {
		if timeOf(last)-timeOf(first) >= window {
			break
		}
	}
	return float64(bytesOf(last)-bytesOf(first)) / max(timeOf(last)-timeOf(first), time.Millisecond).Seconds()
}

func (h *history) measureAudioRate() float64 {
	return h.measureRate(2*time.Second, getSentAt, func(f Feedback) int64 { return f.AudioBytes })
}

func (h *history) measureVideoRate(window time.Duration) float64 {
	return h.measureRate(window, getSentAt, func(f Feedback) int64 { return f.VideoBytes })
}

// measureDeliveredRate returns the rate at which the peer received all classes.
func (h *history) measureDeliveredRate(window time.Duration) float64 {
	return h.measureRate(window, func(f Feedback) time.Duration { return f.ReceivedAt }, func(f Feedback) int64 { return f.DeliveredBytes })
}
