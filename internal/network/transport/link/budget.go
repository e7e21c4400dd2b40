package link

import (
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/network/transport/ratecontrol"
)

const (
	// Control and Audio may always use a multiple of their demand, for repair and to catch up. It falls from maxHeadroom to
	// minHeadroom as the queue grows to headroomDelay, so that a path with little more room than that does not overflow.
	minHeadroom, maxHeadroom, headroomDelay = 1.07, 1.4, 150 * time.Millisecond
	// minHeadroomRate is the least that they may use beyond their demand. The demand assumes that messages share datagrams,
	// but on a narrow link each has its own, with headers and an acknowledgement.
	minHeadroomRate = 3000
	// averageTime is the time constant of the average of the rate, which the allocator spends.
	averageTime = time.Second
	// maxAverageRatio bounds the ratio of that average and a rate that the path has shown, so that it follows a steep change at once.
	maxAverageRatio = 1.15
	// maxProbeRatio bounds the rate of a link that sheds, in multiples of its demand.
	maxProbeRatio = 1.5
	// Shallow buffers drop the end of a long burst. So maxBurstBytes may follow each other at once, and
	// the rest at minBurstRate, plus burstRatio times the demand, plus what sends the backlog in a tick.
	maxBurstBytes, minBurstRate, burstRatio = 96 << 10, 32e6, 4
	// Calls may always use minCallRate or callShare of the live traffic, whichever is more, within a quarter of the rate.
	minCallRate, callShare = 40e3, 0.05
	// While the path's queue is short, deferred calls may use catchUpRatio times that, to send what a long queue has held back.
	catchUpRatio = 1.5
	// idleBulkRate is where the rate of Bulk starts, in bytes per second. It rises further only while it is used.
	idleBulkRate = 2e6
)

// budget owns a link's rate, and grants every datagram. Rates are in bytes per second, with all headers.
type budget struct {
	estimator ratecontrol.Estimator
	// total limits all classes together. bulk limits Bulk within it, and yields to any queue.
	total, bulk ratecontrol.Controller
	// essentialPacer grants Control and Audio, callPacer the share of calls, and totalPacer everything else.
	essentialPacer, totalPacer, bulkPacer, callPacer ratecontrol.Pacer
	ceiling, essentialFloor                          float64
	// demandRate includes Bulk while it waits.
	demandRate float64
	// burstPacer spreads what the other pacers would let through at once, at burstRate.
	burstPacer ratecontrol.Pacer
	burstRate  float64
	// heldUntil is the time until which only Control and Audio are granted.
	heldUntil   time.Duration
	averageRate float64
}

func newBudget(ceiling float64) budget {
	return budget{
		total: ratecontrol.NewController(ratecontrol.MaxRate), bulk: ratecontrol.NewController(idleBulkRate),
		ceiling: ceiling, averageRate: ceiling, burstRate: minBurstRate,
	}
}

// restart undoes the reaction to a queue that was the path's own delay.
func (b *budget) restart(share float64) {
	b.estimator, b.total, b.averageRate = ratecontrol.Estimator{}, ratecontrol.NewController(share), min(share, b.ceiling)
}

func (b *budget) getRate() float64 { return min(b.total.Rate(), b.ceiling) }

// getUsedRate returns the part of the rate for which there is demand.
func (b *budget) getUsedRate() float64 { return min(max(b.getRate(), b.essentialFloor), b.demandRate) }

// getAllocatableRate returns the rate that messages may fill: what repair leaves of the average.
func (b *budget) getAllocatableRate() float64 {
	return b.averageRate * (1 - b.estimator.RandomLoss)
}

// needsPadding reports that only more traffic can show whether the path has room for what is shed.
// The later bands are not worth that: they return on the timer, and are their own probe.
func (b *budget) needsPadding(demand *allocator) bool {
	return demand.cutoff < bandBuckets && b.total.Rate() < b.ceiling
}

// mayFill reports whether a link that needs padding sends it, or Bulk in its place. A drain that
// does not lower the queue has neither, because even the lowest rate would take that room from audio.
func (b *budget) mayFill(now time.Duration) bool { return !b.total.IsStalled(now) }

// hasSpareCapacity reports that nothing suggests a limit of the path.
func (b *budget) hasSpareCapacity(demand *allocator) bool {
	return b.total.Rate() >= b.ceiling && !demand.isShedding() && b.estimator.Congestion < ackInterval && !b.estimator.HasLossBurst
}

func (b *budget) observe(now time.Duration, feedback ratecontrol.Feedback, demand *allocator, roundTrip time.Duration) {
	wasDraining := b.total.IsDraining()
	if !b.estimator.Observe(feedback, !wasDraining && !demand.shedsLiveMedia()) {
		return
	}
	path, urgency := b.estimator.Estimate, 1.0
	if path.Congestion > ackInterval || b.total.Rate() < ratecontrol.MaxRate {
		urgency = demand.measureUrgency(b.getAllocatableRate())
	}
	// That may be the onset of a severe cap. Waiting for the next sample loses nothing.
	if b.heldUntil = 0; path.HasLossBurst {
		b.heldUntil = now + maxBacklog
	}
	b.total.SetRequiredRate(demand.measureRequiredRate() / (1 - b.estimator.RandomLoss))
	var packetInterval time.Duration
	if b.needsPadding(demand) {
		packetInterval = time.Duration(float64(packetSizes[0]) / b.getRate() * float64(time.Second))
	}
	b.total.SetPacketInterval(packetInterval)
	b.total.Observe(now, path, urgency, demand.cutoff < bandBuckets, roundTrip)
	// Bulk that is a small part of the traffic is not to blame for a short queue.
	isBulkSaturated := path.BulkThroughput > path.Throughput/4
	if path.Throughput = path.BulkThroughput; isBulkSaturated && !b.bulk.IsDraining() && !path.HasHeavyLoss {
		// Bulk regains its rate slowly, so the low throughput of a pause must not become its share.
		path.Throughput = max(path.Throughput, min(b.bulk.Rate()*3/4, 2*path.Throughput))
	}
	b.bulk.Observe(now, path, 0, isBulkSaturated, roundTrip)
}

func (b *budget) advance(now, elapsed, roundTrip time.Duration, demand *allocator, backlogBytes *[laneCount]int) {
	isBulkWaiting := backlogBytes[laneBulk]+backlogBytes[laneCall] > 0
	if b.demandRate = demand.measureTotalRate(); isBulkWaiting {
		b.demandRate += b.bulk.Rate()
	}
	b.burstRate = minBurstRate + burstRatio*b.demandRate + float64(backlogBytes[laneVideo])/tickInterval.Seconds()
	bulkLimit := idleBulkRate
	if isBulkWaiting && b.bulkPacer.ReadyAt() > now-ackInterval/4 {
		bulkLimit = ratecontrol.MaxRate
	}
	limit := b.ceiling
	if demand.isShedding() {
		// Padding need not show more room than all the demand takes.
		limit = min(limit, max((maxProbeRatio+demand.backoff.getMargin(now))*demand.measureTotalRate(), b.total.Rate()))
	}
	bulkDelay := b.bulk.Advance(now, elapsed, roundTrip, bulkLimit, 0)
	if pathDelay := b.total.Advance(now, elapsed, roundTrip, limit, demand.measureEssentialRate()); pathDelay > 0 {
		b.estimator.AdoptDelay(pathDelay)
	} else if isBulkWaiting && !b.total.IsDraining() {
		b.estimator.AdoptDelay(bulkDelay)
	}
	essentialRate := demand.measureEssentialRate()
	b.essentialFloor = min(max(b.findHeadroom(now)*essentialRate, essentialRate+minHeadroomRate), b.ceiling)
	weight := 1 - math.Exp(-elapsed.Seconds()/averageTime.Seconds())
	share := min(b.total.Share(now), b.ceiling)
	b.averageRate += weight * (share - b.averageRate)
	b.averageRate = min(max(b.averageRate, min(share, b.estimator.Throughput)/maxAverageRatio), maxAverageRatio*share, b.ceiling)
}

func (b *budget) findHeadroom(now time.Duration) float64 {
	queueShare := min(b.estimator.QueueDelay.Seconds()/headroomDelay.Seconds(), 1)
	if queueShare > 0.5 && b.total.IsStalled(now) {
		// Audio that catches up would hold the queue at one length, and links would take that for a longer path.
		return 1 + b.estimator.RandomLoss
	}
	return maxHeadroom - (maxHeadroom-minHeadroom)*queueShare + b.estimator.RandomLoss
}

// findGrantTime returns the time from which a datagram of class may be sent.
func (b *budget) findGrantTime(now time.Duration, class Class, demand *allocator) time.Duration {
	if class <= Audio {
		return b.essentialPacer.ReadyAt()
	}
	grantAt := max(b.totalPacer.ReadyAt(), b.burstPacer.ReadyAt(), b.heldUntil)
	if class == Bulk && !b.needsPadding(demand) {
		return max(grantAt, b.bulkPacer.ReadyAt())
	} else if class == Bulk && !b.mayFill(now) {
		return Never
	}
	return grantAt
}

// spend accounts for a datagram of byteCount bytes, of which essentialBytes and bulkBytes belong to those classes.
func (b *budget) spend(now time.Duration, byteCount, essentialBytes, bulkBytes int) {
	rate := b.getRate()
	b.totalPacer.Spend(now, byteCount, rate, tickInterval)
	b.burstPacer.Spend(now, byteCount, b.burstRate, max(time.Duration(maxBurstBytes/b.burstRate*float64(time.Second)), time.Millisecond))
	if essentialBytes > 0 {
		b.essentialPacer.Spend(now, essentialBytes, max(rate, b.essentialFloor), tickInterval)
	}
	if bulkBytes > 0 {
		b.bulkPacer.Spend(now, bulkBytes, b.bulk.Rate(), tickInterval)
	}
}

func (b *budget) spendOnCalls(now time.Duration, byteCount int, demand *allocator) {
	rate, limit := max(minCallRate, callShare*b.getUsedRate()), max(b.getRate(), b.essentialFloor)/4
	if now < demand.deferredUntil && b.mayFill(now) {
		// A drain takes the throughput for the share, so a link that used a quarter of its rate would lose the rest each time.
		limit = max(limit, b.getRate()-demand.measureTotalRate())
		if b.estimator.QueueDelay < maxFlowQueueDelay {
			rate *= catchUpRatio
		}
	}
	b.callPacer.Spend(now, byteCount, min(rate, limit), tickInterval)
}
