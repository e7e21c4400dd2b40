// Package ratecontrol derives a link's rate from acknowledgements. It does no I/O: times are
// arguments, on the sender's monotonic clock unless stated. Rates are in bytes per second.
package ratecontrol

import (
	"math"
	"time"
)

const (
	// sampleInterval is the least time between two samples, on the receiver's clock.
	sampleInterval = 15 * time.Millisecond
	// Loss is measured over lossSamples, and throughput over at most historySamples.
	lossSamples, historySamples = 8, 32
	// throughputTime spans two parts of each track. A throughput below severeRatio of that over this time is a new one.
	throughputTime, severeRatio = 400 * time.Millisecond, 0.7
	// lossMemory is the age from which a sample's loss does not count. The last samples of an idle link span minutes.
	lossMemory = 5 * time.Second
	// maxRandomLoss is the loss ratio that is no sign of congestion without a queue.
	maxRandomLoss = 0.08
	// lossPenalty is the queue that a loss ratio of 1 above the random loss is equivalent to.
	lossPenalty = time.Second
	// lossDatagrams make up most of the average of the random loss.
	lossDatagrams = 300
)

// Feedback describes the newest datagram that an acknowledgement reports.
type Feedback struct {
	// ArrivedAt is on the receiver's clock, whose offset is unknown.
	SentAt, ArrivedAt time.Duration
	// ExcessDelay is the part of the round trip that no path explains, so it is a queue whatever the history says.
	ExcessDelay time.Duration
	// IsOverflowing reports that another link, probably behind the same bottleneck, has no room for its audio.
	IsOverflowing bool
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
	// Congestion is the one congestion signal: QueueDelay plus a penalty for the loss that is not random.
	Congestion time.Duration
	// HasHeavyLoss reports more loss than can be random, in more than one sample.
	HasHeavyLoss bool
	// IsOverflowing is that of the last Feedback. No delay counts as a longer path then.
	IsOverflowing bool
	// HasLossBurst reports that the last sample has lost most of its datagrams.
	HasLossBurst bool
	// HasLongerPath reports that the last sample has shown a supposed queue to be the path's own delay.
	HasLongerPath bool
	// RecentLoss is the loss ratio of about the last historySamples, whatever its cause.
	RecentLoss float64
	// RandomLoss is the average loss ratio while there is no queue.
	RandomLoss float64
	// Throughput is the rate of delivery, and BulkThroughput the part of it that was bulk.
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
	delay           delayFilter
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
	if e.pendingDelay, e.hasPendingDelay = delay, e.sampleCount > 0 && feedback.ArrivedAt-e.getSample(0).ArrivedAt < sampleInterval; e.hasPendingDelay {
		return false
	}
	e.sampleCount++
	*e.getSample(0) = sample{feedback, delay}
	adopted := e.delay.adopted
	e.QueueDelay = e.delay.observe(feedback.ArrivedAt, delay, mayStep, e.RecentLoss)
	if e.HasLongerPath = e.delay.adopted > adopted+drainedDelay; e.sampleCount < persistentSamples {
		return false
	}
	heavyLoss, queuedLoss := e.measureLoss()
	if e.IsOverflowing = feedback.IsOverflowing; e.IsOverflowing || heavyLoss > 0 || feedback.ExcessDelay > 0 {
		e.delay.forgetLongerPath()
	}
	e.QueueDelay = max(e.QueueDelay, feedback.ExcessDelay)
	e.Congestion = max(e.QueueDelay, convertLoss(heavyLoss))
	if e.QueueDelay > queuedDelay {
		e.Congestion = e.QueueDelay + convertLoss(max(heavyLoss, queuedLoss))
	}
	e.HasHeavyLoss = heavyLoss > 0
	sent, lost := e.countLoss(0)
	e.RecentLoss += (lost/max(sent, 1) - e.RecentLoss) / historySamples
	if e.HasLossBurst = lost > sent/2+persistentSamples; !e.HasLossBurst && e.Congestion < queuedDelay {
		e.RandomLoss += min(sent/lossDatagrams, 1.0/lossSamples) * (lost/max(sent, 1) - e.RandomLoss)
		e.RandomLoss = min(max(e.RandomLoss, 0), maxRandomLoss)
	}
	e.updateThroughput()
	return true
}

// AdoptDelay takes up to delay of the present queue for a longer path.
func (e *Estimator) AdoptDelay(delay time.Duration) {
	delay = min(delay, e.QueueDelay)
	e.delay.adopted, e.QueueDelay = e.delay.adopted+delay, e.QueueDelay-delay
}

func convertLoss(ratio float64) time.Duration { return time.Duration(ratio * float64(lossPenalty)) }

// countLoss returns the datagrams of one sample. Reordering can make lost negative.
func (e *Estimator) countLoss(age int) (sent, lost float64) {
	newer, older := e.getSample(age), e.getSample(age+1)
	sent = float64(newer.SentCount - older.SentCount)
	return sent, min(float64(newer.LostCount-older.LostCount), sent)
}

// measureExcessLoss returns the loss ratio above expectedRatio and two standard deviations of it.
func measureExcessLoss(sent, lost, expectedRatio float64) float64 {
	return (lost - expectedRatio*sent - 2*math.Sqrt(expectedRatio*sent)) / max(sent, 1)
}

// measureLoss returns the highest excess of loss over any number of recent samples. heavy is
// the excess over any random loss. queued is that over twice the path's own, and counts only beside a queue.
func (e *Estimator) measureLoss() (heavy, queued float64) {
	var sentTotal, lostTotal, worstLost float64
	for age := range min(lossSamples, e.sampleCount-1) {
		if e.getSample(0).ArrivedAt-e.getSample(age).ArrivedAt > lossMemory {
			break
		}
		sent, lost := e.countLoss(age)
		sentTotal, lostTotal, worstLost = sentTotal+sent, lostTotal+lost, max(worstLost, lost)
		heavy = max(heavy, measureExcessLoss(sentTotal-worstLost, lostTotal-worstLost-1, maxRandomLoss))
		queued = max(queued, measureExcessLoss(sentTotal, lostTotal, 2*e.RandomLoss))
	}
	return heavy, min(queued, maxRandomLoss)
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
	age, onsetAge := persistentSamples-1, 0
	for ; age < min(e.sampleCount, historySamples)-1 && e.getSample(0).ArrivedAt-e.getSample(age).ArrivedAt < throughputTime; age++ {
		if onsetAge == 0 && e.Congestion > maxThreshold {
			if sent, lost := e.countLoss(age); max(e.delay.measureQueue(e.getSample(age+1).delay), convertLoss(lost/max(sent, 1)-maxRandomLoss)) < e.Congestion/2 {
				onsetAge = age
			}
		}
	}
	e.Throughput, e.BulkThroughput = e.measureThroughput(age)
	if onsetAge > 0 {
		if total, bulk := e.measureThroughput(onsetAge); total < e.Throughput*severeRatio {
			e.Throughput, e.BulkThroughput = total, bulk
		}
	}
}
