package replication

import (
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// recordCost is the number of payload bytes that take as much CPU time as the handling of one record in a range.
	recordCost = 8 << 10
	// Repair may make the event loop later by lagBudget, and the flush of a live part by flushBudget.
	lagBudget, flushBudget = 5 * time.Millisecond, 30 * time.Millisecond
	// repairHeadroomFactor times the CPU time that backlog leaves unused is left unused by repair, so backlog goes first.
	repairHeadroomFactor = 1.2
	// repairGain is the relative growth of a rateLimit in a second while repair has no effect on live media. It falls at up to minHeadroom times that.
	repairGain, minHeadroom = 2, -4
	// minRangePartCost times Machine.GetTransferRate is the least rate that the CPU permits, and minDiskRate that of the disk. So every repair ends.
	minRangePartCost, minDiskRate = 16 << 10, 512 << 10
	// idleRepairRate is the limit on a node that has not been repairing.
	idleRepairRate = 8 << 20
	// repairSmoothing is the time constant of the measurements, and baselineSmoothing that of their baselines.
	repairSmoothing, baselineSmoothing = 300 * time.Millisecond, 2 * time.Second
)

// WeighRange returns the cost, in the unit of Machine.GetRepairRate, of recordCount records whose payloads have byteCount bytes in all.
func WeighRange(recordCount, byteCount int) int { return recordCount*recordCost + byteCount }

// getWeight returns the weight of a sample that covers elapsed, in an average with timeConstant.
func getWeight(elapsed, timeConstant time.Duration) float64 {
	return 1 - math.Exp(-elapsed.Seconds()/timeConstant.Seconds())
}

// rateMeter averages an amount a second.
type rateMeter struct {
	rate   float64
	amount int
}

func (r *rateMeter) add(amount int) { r.amount += amount }

func (r *rateMeter) update(elapsed time.Duration) {
	if elapsed > 0 {
		r.rate, r.amount = r.rate+getWeight(elapsed, repairSmoothing)*(float64(r.amount)/elapsed.Seconds()-r.rate), 0
	}
}

// delayMeter compares a delay of live media with its baseline: the delay that repair does not cause.
type delayMeter struct {
	average, baseline time.Duration
	hasSample         bool
}

// measureHeadroom adds sample, and returns the part of budget that the delay leaves, or a negative one. The baseline rises only
// if isIdle. A minimum over a period would adopt the delay that repair causes, and add budget to it in each period.
func (d *delayMeter) measureHeadroom(sample, budget, elapsed time.Duration, isIdle bool) float64 {
	if !d.hasSample {
		*d = delayMeter{sample, sample, true}
	}
	d.average += time.Duration(getWeight(elapsed, repairSmoothing) * float64(sample-d.average))
	if isIdle || d.average < d.baseline {
		d.baseline += time.Duration(getWeight(elapsed, baselineSmoothing) * float64(d.average-d.baseline))
	}
	return min(1-float64(d.average-d.baseline)/float64(budget), 1)
}

// rateLimit is the repair rate that one resource permits.
type rateLimit struct {
	rate float64
	// isIdle reports that repair can yield no further, or uses little of the rate.
	isIdle bool
}

// update moves the limit in proportion to headroom, which is at most 1. It rises only while usedRate is near it, and falls from usedRate.
func (l *rateLimit) update(headroom, usedRate, floor float64, elapsed time.Duration) {
	if headroom < 0 {
		l.rate = min(l.rate, max(usedRate, l.rate/2))
	}
	l.rate *= math.Exp(repairGain * max(headroom, minHeadroom) * elapsed.Seconds())
	l.rate = max(min(l.rate, idleRepairRate+2*usedRate), floor)
	l.isIdle = l.rate == floor || usedRate < minDiskRate
}

// repairPacer decides how fast the node reads and fetches ranges. The links' own rate control makes them yield to live media there.
type repairPacer struct {
	rangeSender RangeSender
	// partSizes has the recent size of each track's payloads in ranges.
	partSizes            [media.TrackCount]int
	usedRate             rateMeter
	lagMeter, flushMeter delayMeter
	cpuLimit, diskLimit  rateLimit
	// paidUntil is when the repair rate will have paid for the ranges that are requested.
	paidUntil time.Duration
}

func newRepairPacer() repairPacer {
	return repairPacer{partSizes: defaultPartSizes, cpuLimit: rateLimit{rate: idleRepairRate}, diskLimit: rateLimit{rate: idleRepairRate}}
}

// GetRepairRate returns the cost a second of the ranges that the node may read. It may fetch as much. See WeighRange.
func (m *Machine) GetRepairRate() float64 { return min(m.cpuLimit.rate, m.diskLimit.rate) }

func (m *Machine) updateRepairRate(elapsed time.Duration) {
	m.usedRate.update(elapsed)
	for _, other := range m.peers {
		other.ranges.update(m.now, elapsed, other.MinRoundTrip+2*m.flushMeter.baseline)
	}
	idleShare := repairHeadroomFactor * m.cpu.getIdleTarget()
	// The node may get less than its cores, as the last saturation has shown.
	cpuHeadroom := min(m.lagMeter.measureHeadroom(m.node.Lag, lagBudget, elapsed, m.cpuLimit.isIdle), (1-idleShare-m.cpu.getLoad())/0.25)
	if m.isBusy() || m.isSaturated() || m.isShedding() || m.now < m.yieldsUntil {
		cpuHeadroom = minHeadroom
	}
	diskHeadroom := m.flushMeter.measureHeadroom(max(m.node.EntryLag, m.node.VideoLag), flushBudget, elapsed, m.diskLimit.isIdle)
	if m.node.DiskBehind {
		diskHeadroom = minHeadroom
	}
	m.cpuLimit.update(cpuHeadroom, m.usedRate.rate, minRangePartCost*m.GetTransferRate(), elapsed)
	m.diskLimit.update(diskHeadroom, m.usedRate.rate, minDiskRate, elapsed)
}

func (m *Machine) hasRepairCredit() bool { return m.paidUntil <= m.now }

// spendRepairCredit charges cost, which is negative after too high an estimate. Unused credit lasts for timerInterval.
func (m *Machine) spendRepairCredit(cost int) {
	m.paidUntil = max(m.paidUntil, m.now-timerInterval) + time.Duration(float64(cost)/m.GetRepairRate()*float64(time.Second))
}

// countRepairCost notes ranges that the node has read or written.
func (m *Machine) countRepairCost(cost int) {
	m.usedRate.add(cost)
	m.cpu.backgroundCount += float64(cost) / partBytes
}
