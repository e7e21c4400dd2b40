// Package starvation decides whether a machine withholds so much CPU time from a node that other nodes should do its work.
//
// A queue shows that only under load, so work that leaves on account of a queue soon returns. Most evidence here
// does not depend on the load: late timers, the hypervisor's steal time, and a probe that uses the CPU time of the
// work that has left. journal/starved-machines.md has the figures behind the constants.
package starvation

import (
	"math"
	"time"
)

// Level is a node's verdict on itself. Its values are part of the links' wire format.
type Level uint8

const (
	// None is a node that gets the CPU time that it asks for.
	None Level = iota
	// Suspected is a node that keeps its usual work, and takes none from a Starved one.
	Suspected
	// Recovering is a node that was Starved and may still be. It keeps the work that it has, and none returns to it.
	Recovering
	// Starved is a node whose work moves to nodes with the level None.
	Starved
)

// IsAvoided reports whether new and returning work should go to another node.
func (l Level) IsAvoided() bool { return l >= Recovering }

const (
	// SampleInterval is the period of the timer whose lateness Detector.Update takes.
	SampleInterval = 50 * time.Millisecond
	// ProbeDuration is the time in which a probe must get its CPU time.
	ProbeDuration = 200 * time.Millisecond
	probeInterval = time.Second
	// No probe starts within quietFactor times a pause, because the runs between long pauses are long too.
	quietFactor = 6

	// A timer is late from minLateness. A pause counts as at most maxPause.
	minLateness, maxPause = 20 * time.Millisecond, 800 * time.Millisecond
	// lateAllowance is a share of the timers. It grows by usualWeight of the share that was late at least usualDelay ago, up to maxLateAllowance.
	lateAllowance, usualWeight, maxLateAllowance, usualDelay = 0.28, 0.6, 0.4, 3 * time.Second
	// stealAllowance is a share of the machine's time. That is a mean over all processors and varies little, so it has stealWeight.
	// Steal falls with the load, so a starved node is held, and another is Suspected, from suspectedSteal.
	stealAllowance, suspectedSteal, stealWeight = 0.47, 0.36, 2
	// Its score falls by at most maxStealDecay a second, since a busy hypervisor has seconds without steal.
	maxStealDecay = 0.14
	// A Sample.SiteDelay from maxSiteDelay adds queueRate a second to its score, and any other subtracts that.
	maxSiteDelay, queueRate = 100 * time.Millisecond, 0.25
	// Only load shows such a queue, and steal can be periodic, so each relapse by either holds the node twice as long.
	minRelapseHold, maxRelapseHold = 10 * time.Second, time.Minute
	// A node is Suspected while suspectedShare of its timers have been late over about lateShareTime.
	suspectedShare, lateShareTime = 0.22, 10 * time.Second
	// It stays so for suspicionTime after any sign, and for probationTime after suspectedSteal or its recovery.
	suspicionTime, probationTime = 2 * time.Second, 10 * time.Second
	// A process that uses maxUtilization of its cores delays its timers itself.
	maxUtilization, utilizationTime = 0.7, 500 * time.Millisecond
	// A probe asks for probeFactor times the cores that the node used over about usageTime before it was starved, within maxUtilization.
	probeFactor, usageTime = 1.2, 3 * time.Second
	// That demand halves in demandHalfLife, since the work may have shrunk. A node that is starved
	// again within relapseTime shows that it has not, and gets its earlier demand back.
	demandHalfLife, relapseTime = 2 * time.Minute, 30 * time.Second
)

// Sample is one expiry of a timer with SampleInterval.
type Sample struct {
	// Lateness is how long after its deadline the timer ran.
	Lateness time.Duration
	// CPUTime is the total that the process has used, and Cores what it may use.
	CPUTime time.Duration
	Cores   float64
	// StealShare is the share of the machine's recent time that its hypervisor has withheld, or 0 if that is unknown.
	StealShare float64
	// SiteDelay is the wait in the node's own network path, which lacks CPU time first on some machines.
	SiteDelay time.Duration
}

// Detector derives a Level from samples. It does no I/O. The zero value is ready to use.
type Detector struct {
	level                             Level
	lateScore, stealScore, queueScore score
	// stealShare and cores are those of the last sample.
	stealShare, cores float64
	suspectedUntil    time.Duration
	// relapseHold is the least time from the level Starved to a probe.
	relapseHold time.Duration
	lateShare   float64
	// nextUsualShare is lateShare as of usualAt, and usualShare its previous value.
	usualShare, nextUsualShare float64
	usualAt                    time.Duration
	// usedCores is averaged over utilizationTime. usualCores is averaged over usageTime, while nothing is wrong.
	usedCores, usualCores float64
	// demandedCores is usualCores as of starvedAt.
	demandedCores                             float64
	starvedAt, recoveredAt, probeAt, sampleAt time.Duration
	cpuTime                                   time.Duration
}

// GetLevel returns the verdict.
func (d *Detector) GetLevel() Level { return d.level }

// GetLateShare returns the share of the timers that have been late over about lateShareTime.
func (d *Detector) GetLateShare() float64 { return d.lateShare }

// Update takes the sample at now, which must be positive.
func (d *Detector) Update(now time.Duration, sample Sample) {
	elapsed, usedTime, isFirst := now-d.sampleAt, sample.CPUTime-d.cpuTime, d.sampleAt == 0
	if d.sampleAt, d.cpuTime = now, sample.CPUTime; isFirst || elapsed <= 0 {
		return
	}
	cores := usedTime.Seconds() / elapsed.Seconds()
	addSample(&d.usedCores, cores, elapsed, utilizationTime)
	// Each deadline stands for one SampleInterval, also those that a late timer has missed.
	countedTime, lateTime := min(sample.Lateness.Truncate(SampleInterval)+SampleInterval, maxPause), time.Duration(0)
	if sample.Lateness >= minLateness && max(cores, d.usedCores) < maxUtilization*sample.Cores {
		lateTime = min((sample.Lateness-minLateness).Truncate(SampleInterval)+SampleInterval, maxPause)
	}
	lateShare := lateTime.Seconds() / countedTime.Seconds()
	addSample(&d.lateShare, lateShare, countedTime, lateShareTime)
	d.lateScore.add(lateShare-min(lateAllowance+usualWeight*d.usualShare, maxLateAllowance), countedTime, d.level.IsAvoided())
	d.scoreMachine(sample, countedTime)
	d.probeAt = max(d.probeAt, now+quietFactor*lateTime)
	if !d.level.IsAvoided() && d.getScore() < starvedScore/2 {
		if addSample(&d.usualCores, cores, countedTime, usageTime); now >= d.usualAt+usualDelay {
			d.usualShare, d.nextUsualShare, d.usualAt = d.nextUsualShare, d.lateShare, now
		}
	}
	d.updateLevel(now)
}

// scoreMachine takes what sample says apart from its timer.
func (d *Detector) scoreMachine(sample Sample, elapsed time.Duration) {
	allowance, queueExcess := stealAllowance, -queueRate
	if d.level.IsAvoided() {
		allowance = suspectedSteal
	}
	if sample.SiteDelay >= maxSiteDelay {
		queueExcess = queueRate
	}
	d.stealShare, d.cores = sample.StealShare, sample.Cores
	d.stealScore.add(max(stealWeight*(sample.StealShare-allowance), -maxStealDecay), elapsed, d.level.IsAvoided())
	d.queueScore.add(queueExcess, elapsed, d.level.IsAvoided())
}

func addSample(average *float64, sample float64, elapsed, timeConstant time.Duration) {
	*average += (sample - *average) * -math.Expm1(-elapsed.Seconds()/timeConstant.Seconds())
}

func (d *Detector) getScore() float64 {
	return max(d.lateScore.value, d.stealScore.value, d.queueScore.value)
}

func (d *Detector) updateLevel(now time.Duration) {
	switch value := d.getScore(); {
	case value >= starvedScore && !d.level.IsAvoided():
		d.startStarvation(now)
	case value >= starvedScore, value >= starvedScore/2 && d.level == Starved:
		d.level, d.probeAt = Starved, max(d.probeAt, now+d.relapseHold)
	case d.level.IsAvoided():
		d.level = Recovering
	case d.stealShare >= suspectedSteal:
		d.level, d.suspectedUntil = Suspected, now+probationTime
	case value >= starvedScore/2 || d.lateShare >= suspectedShare:
		d.level, d.suspectedUntil = Suspected, max(d.suspectedUntil, now+suspicionTime)
	case now < d.suspectedUntil:
		d.level = Suspected
	default:
		d.level = None
	}
}

func (d *Detector) startStarvation(now time.Duration) {
	if d.recoveredAt == 0 || now > d.recoveredAt+relapseTime {
		d.demandedCores, d.relapseHold = 0, 0
	} else if max(d.queueScore.value, d.stealScore.value) >= starvedScore {
		d.relapseHold = min(max(2*d.relapseHold, minRelapseHold), maxRelapseHold)
	}
	d.level, d.starvedAt, d.probeAt, d.demandedCores = Starved, now, now+d.relapseHold, max(d.demandedCores, d.usualCores)
}

// StartProbe reports whether a probe is due. The process must then try to use cores for
// ProbeDuration, its other work included, and call Recover if it has got that CPU time.
func (d *Detector) StartProbe(now time.Duration) (cores float64, isDue bool) {
	if d.level != Recovering || d.getScore() > 0 || now < d.probeAt {
		return 0, false
	}
	d.probeAt = now + probeInterval
	return min(probeFactor*d.demandedCores*math.Exp2(-(now-d.starvedAt).Seconds()/demandHalfLife.Seconds()), maxUtilization*d.cores), true
}

// Recover takes the success of a probe.
func (d *Detector) Recover(now time.Duration) {
	if d.level == Recovering {
		d.level, d.recoveredAt, d.lateShare, d.nextUsualShare = Suspected, now, d.usualShare, d.usualShare
		d.suspectedUntil = now + probationTime
	}
}
