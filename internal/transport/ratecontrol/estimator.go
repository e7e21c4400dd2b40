// Package ratecontrol derives a link's rate from acknowledgements. It does no I/O: times are
// arguments, on the sender's monotonic clock unless stated. Rates are in bytes per second.
package ratecontrol

import "time"

const (
	// sampleInterval is the least time between two samples, on the receiver's clock.
	sampleInterval = 15 * time.Millisecond
	// persistentSamples is the number of consecutive samples that must show a queue.
	persistentSamples = 3
	// lossSamples is the number of samples over which loss is measured.
	lossSamples = 8
	// historySamples is the most samples over which throughput is measured.
	historySamples = 32
	// randomLoss is the loss ratio that is no sign of congestion. Each percent above it counts as 10 ms of queue.
	randomLoss = 0.08
	// minPathStep is the least rise of the delay between two samples that counts as a longer path.
	minPathStep = 40 * time.Millisecond
	// baseDrift is the fraction of elapsed time by which the base delay rises. It exceeds the drift of any two clocks.
	baseDrift = 0.002
)

// Totals count a link's datagrams since it connected.
type Totals struct {
	Datagrams, Bytes uint64
}

// Feedback describes the newest datagram that an acknowledgement reports.
type Feedback struct {
	// ArrivedAt is on the receiver's clock, whose offset is unknown.
	SentAt, ArrivedAt time.Duration
	// Sent and BulkBytes count up to that datagram, and Received up to the acknowledgement.
	Sent, Received Totals
	BulkBytes      uint64
}

type sample struct {
	Feedback
	// delay is the lowest one-way delay since the previous sample, plus the clocks' offset.
	delay time.Duration
}

// Estimate is the state of a path.
type Estimate struct {
	QueueDelay time.Duration
	// Congestion is the one congestion signal: QueueDelay, or the equivalent of the loss if that is higher.
	Congestion time.Duration
	// LossRatio is the fraction of recent datagrams that was lost.
	LossRatio float64
	// Throughput is the rate of delivery since the congestion began, and BulkThroughput the part of it that was bulk.
	Throughput, BulkThroughput float64
}

// IsOverflowing reports that the congestion signal comes from loss.
func (e Estimate) IsOverflowing() bool { return e.Congestion > e.QueueDelay }

// Estimator turns Feedback into an Estimate. The zero value is ready for use.
//
// A queue delays or drops datagram after datagram. A longer path or a pause of either
// process shows in one sample, so the largest rise in delay and the largest loss are left out.
type Estimator struct {
	Estimate
	samples     [historySamples]sample
	sampleCount int
	// pendingDelay is the lowest delay since the last sample, if hasPendingDelay.
	pendingDelay    time.Duration
	hasPendingDelay bool
	// The delay without a queue is baseDelay + pathStep.
	baseDelay, pathStep time.Duration
}

// getSample returns the sample that is age samples older than the newest.
func (e *Estimator) getSample(age int) *sample {
	return &e.samples[(e.sampleCount-1-age)%historySamples]
}

// Observe reports whether feedback has changed the Estimate. Unless mayStep is set, no rise in delay counts as a longer path.
func (e *Estimator) Observe(feedback Feedback, mayStep bool) bool {
	delay := feedback.ArrivedAt - feedback.SentAt
	if e.hasPendingDelay {
		delay = min(delay, e.pendingDelay)
	}
	if e.sampleCount == 0 {
		e.baseDelay = delay
	} else {
		previous := e.getSample(0)
		elapsed := feedback.ArrivedAt - previous.ArrivedAt
		if e.pendingDelay, e.hasPendingDelay = delay, elapsed < sampleInterval; e.hasPendingDelay {
			return false
		}
		e.baseDelay = min(e.baseDelay+time.Duration(baseDrift*float64(elapsed)), delay)
		if rise := delay - previous.delay; mayStep && rise > max(minPathStep, e.pathStep) && e.QueueDelay < minPathStep {
			e.pathStep = rise
		}
		e.pathStep = min(e.pathStep, delay-e.baseDelay)
	}
	e.sampleCount++
	*e.getSample(0) = sample{feedback, delay}
	if e.sampleCount < persistentSamples {
		return false
	}
	e.QueueDelay = e.measureQueueDelay(0)
	for age := 1; age < persistentSamples; age++ {
		e.QueueDelay = min(e.QueueDelay, e.measureQueueDelay(age))
	}
	e.LossRatio = e.measureLoss()
	e.Congestion = max(e.QueueDelay, convertLoss(e.LossRatio))
	e.measureThroughput()
	return true
}

// AdoptDelay takes the present delay for that of a longer path.
func (e *Estimator) AdoptDelay() {
	e.baseDelay, e.pathStep = e.baseDelay+e.pathStep+e.QueueDelay, 0
	e.QueueDelay, e.Congestion = 0, convertLoss(e.LossRatio)
}

func convertLoss(ratio float64) time.Duration {
	return time.Duration(max(ratio-randomLoss, 0) * float64(time.Second))
}

func (e *Estimator) measureQueueDelay(age int) time.Duration {
	return max(e.getSample(age).delay-e.baseDelay-e.pathStep, 0)
}

// countLoss returns the datagrams of one sample. Reordering can make lost negative.
func (e *Estimator) countLoss(age int) (sent, lost float64) {
	newer, older := e.getSample(age), e.getSample(age+1)
	sent = float64(newer.Sent.Datagrams - older.Sent.Datagrams)
	return sent, sent - float64(newer.Received.Datagrams-older.Received.Datagrams)
}

func (e *Estimator) measureLoss() float64 {
	var sentTotal, lostTotal, worstLost float64
	for age := range min(lossSamples, e.sampleCount-1) {
		sent, lost := e.countLoss(age)
		sentTotal, lostTotal, worstLost = sentTotal+sent, lostTotal+lost, max(worstLost, lost)
	}
	// One more loss is forgiven, because a few datagrams say little about a ratio.
	return max(lostTotal-worstLost-1, 0) / max(sentTotal-worstLost, 1)
}

// measureThroughput uses the samples with at least half of the present congestion.
// They are few after the onset of a severe cap, and many otherwise.
func (e *Estimator) measureThroughput() {
	age := persistentSamples - 1
	for ; age < min(e.sampleCount, historySamples)-1; age++ {
		sent, lost := e.countLoss(age)
		if max(e.measureQueueDelay(age+1), convertLoss(lost/max(sent, 1))) < e.Congestion/2 {
			break
		}
	}
	newest, oldest := e.getSample(0), e.getSample(age)
	e.Throughput = float64(newest.Received.Bytes-oldest.Received.Bytes) / (newest.ArrivedAt - oldest.ArrivedAt).Seconds()
	e.BulkThroughput = e.Throughput * float64(newest.BulkBytes-oldest.BulkBytes) / float64(max(newest.Sent.Bytes-oldest.Sent.Bytes, 1))
}
