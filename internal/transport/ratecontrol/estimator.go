// Package ratecontrol derives a link's rate from acknowledgements. It does no I/O: times are
// arguments, on the sender's monotonic clock unless stated. Rates are in bytes per second.
package ratecontrol

import (
	"math"
	"slices"
	"time"
)

const (
	// sampleInterval is the least time between two samples, on the receiver's clock.
	sampleInterval = 15 * time.Millisecond
	// persistentSamples is the number of consecutive samples that must show a queue.
	persistentSamples = 3
	// lossSamples is the number of samples over which loss is measured.
	lossSamples = 8
	// lossDatagrams make up most of the average of the random loss.
	lossDatagrams = 500
	// historySamples is the most samples over which throughput is measured.
	historySamples = 32
	// throughputTime spans two parts of each track. A throughput below severeRatio of that over this time is a new one.
	throughputTime, severeRatio = 400 * time.Millisecond, 0.7
	// randomLoss is the loss ratio that is no sign of congestion. Each percent above it counts as 10 ms of queue.
	randomLoss = 0.08
	// minPathStep is the least rise of the delay between two samples that counts as a longer path.
	minPathStep = 40 * time.Millisecond
	// A delay whose minimum stays within flatDelay for three periods of throughputTime is no queue: senders make a queue grow or drain.
	flatDelay, flatLoss = 4 * time.Millisecond, 0.001
)

// Feedback describes the newest datagram that an acknowledgement reports.
type Feedback struct {
	// ArrivedAt is on the receiver's clock, whose offset is unknown.
	SentAt, ArrivedAt time.Duration
	// These count from the start of the connection up to that datagram.
	SentCount, SentBytes, BulkBytes, ReceivedBytes uint64
	// LostCount falls again if datagrams were only reordered.
	LostCount int64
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
	// IsOverflowing reports more loss than randomLoss, or a queue that keeps growing far beyond any threshold.
	IsOverflowing bool
	// LossRatio is the average of the random loss. HasLossBurst reports that the last sample has lost most of its datagrams.
	LossRatio    float64
	HasLossBurst bool
	// Throughput is the rate of delivery since the congestion began, and BulkThroughput the part of it that was bulk.
	Throughput, BulkThroughput float64
}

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
	// The delay without a queue is the sum of these. The last two are assumptions, which are dropped
	// when a queue shows: adoptedDelay is from AdoptDelay, and pathStep from a rise in one sample.
	baseDelay, adoptedDelay, pathStep time.Duration
	// minima are the lowest delays of the last periods, newest first. minimumCount counts all periods.
	minima       [3]time.Duration
	minimumCount int
	periodStart  time.Duration
	// lossDelay is the congestion that the loss is equivalent to.
	lossDelay time.Duration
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
		if rise := delay - previous.delay; mayStep && rise > max(minPathStep, e.pathStep) && e.QueueDelay < minPathStep {
			e.pathStep = rise
		}
		e.baseDelay = min(e.baseDelay, delay)
	}
	e.sampleCount++
	*e.getSample(0) = sample{feedback, delay}
	if e.sampleCount < persistentSamples {
		return false
	}
	e.followFlatDelay()
	lowest, highest := delay, delay
	for age := 1; age < persistentSamples; age++ {
		lowest, highest = min(lowest, e.getSample(age).delay), max(highest, e.getSample(age).delay)
	}
	// One fast datagram does not disprove a longer path with jitter.
	e.adoptedDelay = min(e.adoptedDelay, highest-e.baseDelay)
	e.pathStep = min(e.pathStep, highest-e.baseDelay-e.adoptedDelay)
	e.QueueDelay = max(lowest-e.baseDelay-e.adoptedDelay-e.pathStep, 0)
	e.lossDelay = convertLoss(e.measureLoss())
	e.Congestion = max(e.QueueDelay, e.lossDelay)
	e.IsOverflowing = e.lossDelay > 0 || e.QueueDelay > 2*maxThreshold
	if e.Congestion > maxThreshold/2 {
		// The step was the beginning of a queue.
		e.pathStep = 0
	}
	if e.lossDelay > 0 || e.LossRatio > randomLoss {
		e.adoptedDelay = 0
	}
	sent, lost := e.countLoss(0)
	if e.HasLossBurst = lost > sent/2+persistentSamples; !e.HasLossBurst && e.lossDelay == 0 {
		weight := min(sent/lossDatagrams, 1.0/lossSamples)
		e.LossRatio += weight * (lost/max(sent, 1) - e.LossRatio)
	}
	e.updateThroughput()
	return true
}

// followFlatDelay follows a longer path, and the drift of the clocks.
func (e *Estimator) followFlatDelay() {
	newest := e.getSample(0)
	if e.minimumCount > 0 && newest.ArrivedAt-e.periodStart < throughputTime {
		e.minima[0] = min(e.minima[0], newest.delay)
		return
	}
	if lowest := slices.Min(e.minima[:]); e.minimumCount >= len(e.minima) && slices.Max(e.minima[:])-lowest < flatDelay && e.lossDelay == 0 {
		rise := max(min(lowest, newest.delay)-e.baseDelay-e.adoptedDelay, 0)
		e.adoptedDelay, e.pathStep = e.adoptedDelay+rise, max(e.pathStep-rise, 0)
		// A full queue is flat too, but it drops datagrams.
		if e.LossRatio < flatLoss {
			e.baseDelay, e.adoptedDelay = e.baseDelay+e.adoptedDelay, 0
		}
	}
	copy(e.minima[1:], e.minima[:])
	e.minima[0], e.periodStart = newest.delay, newest.ArrivedAt
	e.minimumCount++
}

// AdoptDelay takes up to delay of the present queue for a longer path.
func (e *Estimator) AdoptDelay(delay time.Duration) {
	delay = min(delay, e.QueueDelay)
	e.adoptedDelay, e.QueueDelay = e.adoptedDelay+delay, e.QueueDelay-delay
}

func convertLoss(ratio float64) time.Duration {
	return time.Duration(max(ratio-randomLoss, 0) * float64(time.Second))
}

func (e *Estimator) measureQueueDelay(age int) time.Duration {
	return max(e.getSample(age).delay-e.baseDelay-e.adoptedDelay-e.pathStep, 0)
}

// countLoss returns the datagrams of one sample. Reordering can make lost negative.
func (e *Estimator) countLoss(age int) (sent, lost float64) {
	newer, older := e.getSample(age), e.getSample(age+1)
	sent = float64(newer.SentCount - older.SentCount)
	return sent, min(float64(newer.LostCount-older.LostCount), sent)
}

// measureLoss returns the highest loss ratio that chance does not explain, over any number of recent samples.
func (e *Estimator) measureLoss() (ratio float64) {
	var sentTotal, lostTotal, worstLost float64
	for age := range min(lossSamples, e.sampleCount-1) {
		sent, lost := e.countLoss(age)
		sentTotal, lostTotal, worstLost = sentTotal+sent, lostTotal+lost, max(worstLost, lost)
		count := max(sentTotal-worstLost, 1)
		ratio = max(ratio, (lostTotal-worstLost-1-2*math.Sqrt(randomLoss*count))/count)
	}
	return ratio
}

// measureThroughput returns the rates over the samples up to age.
func (e *Estimator) measureThroughput(age int) (total, bulk float64) {
	newest, oldest := e.getSample(0), e.getSample(age)
	total = float64(newest.ReceivedBytes-oldest.ReceivedBytes) / (newest.ArrivedAt - oldest.ArrivedAt).Seconds()
	return total, total * float64(newest.BulkBytes-oldest.BulkBytes) / float64(max(newest.SentBytes-oldest.SentBytes, 1))
}

// updateThroughput measures over throughputTime, which evens out bursts. After the onset of a severe
// cap that is too long, and only the samples with at least half of the present congestion count.
func (e *Estimator) updateThroughput() {
	const first = persistentSamples - 1
	age, onsetAge := first, 0
	for ; age < min(e.sampleCount, historySamples)-1 && e.getSample(0).ArrivedAt-e.getSample(age).ArrivedAt < throughputTime; age++ {
		sent, lost := e.countLoss(age)
		if onsetAge == 0 && max(e.measureQueueDelay(age+1), convertLoss(lost/max(sent, 1))) < e.Congestion/2 {
			onsetAge = age
		}
	}
	e.Throughput, e.BulkThroughput = e.measureThroughput(age)
	if onsetAge > 0 {
		if total, bulk := e.measureThroughput(onsetAge); total < e.Throughput*severeRatio {
			e.Throughput, e.BulkThroughput = total, bulk
		}
	}
}
