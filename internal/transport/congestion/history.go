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
	// VideoLag is the mean of the connections that have advanced since the
	// previous ping, or of the backlogged ones if none has.
	AudioLag, VideoLag time.Duration
	// HasBulkBacklog reports that bulk written before the ping had not arrived with it.
	HasBulkBacklog bool
	// VideoWait is how long the next video message had been queued at the sender.
	VideoWait time.Duration

	// isPaced reports that the link was congested.
	isPaced bool
	// videoAdvanced reports that some video had arrived since the previous ping.
	videoAdvanced bool
	// poolBacklogBytes were written before the ping and had not arrived, if video is spread over minPoolSize connections or more.
	poolBacklogBytes int64
	// trickleCount is that of the control connection or of the median video connection, whichever is higher.
	trickleCount int
}

// getForwardDelay includes the unknown offset between the two clocks.
func (f Feedback) getForwardDelay() time.Duration { return f.ReceivedAt - f.SentAt }

// getBacklog returns how far delivery is behind the messages that were offered to the link.
// On a paced link, the wait at the sender is not the path's doing.
func (f Feedback) getBacklog() time.Duration {
	if f.isPaced {
		return max(f.AudioLag, f.VideoLag)
	}
	return max(f.AudioLag, f.VideoLag+f.VideoWait)
}

func getRoundTrip(f Feedback) time.Duration { return f.RoundTrip }

func getVideoWait(f Feedback) time.Duration { return f.VideoWait }

func getSentAt(f Feedback) time.Duration { return f.SentAt }

const (
	// A history keeps the samples of sampleWindow, and minSamples whatever their age.
	sampleWindow = 3 * time.Second
	minSamples   = 3
	// floorDrift is the fraction of elapsed time by which floorDelay rises unless a sample confirms it.
	floorDrift = 0.005
)

// history is the recent feedback of a link.
type history struct {
	samples []Feedback // oldest first
	// baseDelay and minRTT are the lowest forward delay and round trip of samples.
	baseDelay, minRTT time.Duration
	// floorDelay and floorRTT are the same with a memory of tens of seconds.
	floorDelay, floorRTT time.Duration
	// baseFellAt is the SentAt of the last sample that lowered baseDelay by more than jitter does.
	baseFellAt time.Duration
}

func (h *history) add(feedback Feedback) {
	if len(h.samples) == 0 {
		h.floorDelay, h.floorRTT = feedback.getForwardDelay(), feedback.RoundTrip
	} else {
		drift := time.Duration(floorDrift * float64(feedback.SentAt-h.fromEnd(0).SentAt))
		h.floorDelay, h.floorRTT = min(h.floorDelay+drift, feedback.getForwardDelay()), min(h.floorRTT+2*drift, feedback.RoundTrip)
	}
	for len(h.samples) >= minSamples && feedback.SentAt-h.samples[0].SentAt > sampleWindow {
		h.samples = slices.Delete(h.samples, 0, 1)
	}
	if feedback.getForwardDelay() < h.baseDelay-3*time.Millisecond {
		h.baseFellAt = feedback.SentAt
	}
	h.samples = append(h.samples, feedback)
	h.baseDelay, h.minRTT = feedback.getForwardDelay(), feedback.RoundTrip
	for _, past := range h.samples {
		h.baseDelay, h.minRTT = min(h.baseDelay, past.getForwardDelay()), min(h.minRTT, past.RoundTrip)
	}
}

// excludeStandingQueue removes from baseDelay and minRTT a rise in the forward
// direction alone that is older than the samples.
func (h *history) excludeStandingQueue() {
	forwardRise := h.baseDelay - h.floorDelay
	returnRise := h.minRTT - h.floorRTT - forwardRise
	queue := max(forwardRise-max(returnRise, 0), 0)
	h.baseDelay, h.minRTT = h.baseDelay-queue, h.minRTT-queue
}

func (h *history) fromEnd(index int) Feedback { return h.samples[len(h.samples)-1-index] }

// findMinimum returns the lowest value of the last samples that span window on
// both clocks, and at least two arrivals. Pings that a retransmission or a pause
// of the peer held up together therefore count as one.
func (h *history) findMinimum(window time.Duration, valueOf func(Feedback) time.Duration) time.Duration {
	if len(h.samples) < 2 {
		return 0
	}
	lowest := time.Duration(math.MaxInt64)
	for index := range h.samples {
		lowest = min(lowest, valueOf(h.fromEnd(index)))
		if h.fromEnd(0).SentAt-h.fromEnd(index).SentAt >= window && h.fromEnd(0).ReceivedAt-h.fromEnd(index).ReceivedAt > max(window, 2*time.Millisecond) {
			break
		}
	}
	return lowest
}

// getPathRoundTrip returns the round trip of f without a recent rise in the forward
// direction alone, which is more likely this link's queue than a longer path.
func (h *history) getPathRoundTrip(f Feedback) time.Duration {
	forwardRise := f.getForwardDelay() - h.baseDelay
	returnRise := f.RoundTrip - h.minRTT - forwardRise
	return max(f.RoundTrip-max(forwardRise-returnRise, 0), 0)
}

// estimateRepairRoundTrip returns the round trip of the retransmissions that may be under way:
// the present one or a percentile of the history, which describes a longer path that has just ended.
func (h *history) estimateRepairRoundTrip(percentile int) time.Duration {
	roundTrips := make([]time.Duration, 0, 64)
	for _, past := range h.samples {
		roundTrips = append(roundTrips, h.getPathRoundTrip(past))
	}
	slices.Sort(roundTrips)
	return max(roundTrips[len(roundTrips)*percentile/100], h.findMinimum(0, h.getPathRoundTrip))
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
