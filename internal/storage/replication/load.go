package replication

import (
	"time"

	"github.com/sobel-market/livedge/internal/system/starvation"
)

const (
	// BusyLag is the event-loop lag at which a node has no CPU left for background work.
	BusyLag = 25 * time.Millisecond
	// A node delays viewers at overloadLag, or once a write of an entry or of a lowest rendition has waited slowDiskLag.
	overloadLag = 100 * time.Millisecond
	slowDiskLag = 250 * time.Millisecond
	// stalledDiskLag is the wait of an entry at which an origin cannot flush its vote for a successor.
	stalledDiskLag = 700 * time.Millisecond
	// overloadSmoothing is the time over which loadState.overloadShare is averaged.
	overloadSmoothing = 600 * time.Millisecond
	// A lag below severeLag raises that share more slowly in proportion, so that a garbage collection ends before it is an overload.
	severeLag = 400 * time.Millisecond
	// slackFactor is the number of times that a save or a vote waits for a node's event loop.
	slackFactor = 8
	// saturationMemory outlasts the seconds in which links send less to a node that has had a queue.
	saturationMemory = 2500 * time.Millisecond

	// At most, a node copies transferRatePerStream parts a second for each of
	// its streams, which is half of their live rate, or minTransferRate.
	transferRatePerStream = 10
	minTransferRate       = 1000
	// minTransferShare of that rate remains on a node whose event loop or disk is late. One that live media
	// fills keeps minSpareShare of its live rate, and at least minSpareRate. So every repair ends.
	minTransferShare, minSpareShare, minSpareRate = 1.0 / 8, 1.0 / 256, 1
	// transferRecoveryTime is the time in which the share grows from 0 to 1.
	transferRecoveryTime = 5 * time.Second
)

// NodeState is what the node observes of itself.
type NodeState struct {
	// Leaving reports that the node is drained or about to stop.
	Leaving bool
	// DelaysHandovers keeps the origins of a node that is Leaving, while their viewers prepare for the pause.
	DelaysHandovers bool
	// DiskFull reports that video is refused for lack of space, and DiskBehind that live parts are queued.
	DiskFull, DiskBehind bool
	// RefusesChunks reports that the disk is too slow for the chunk log.
	RefusesChunks bool
	// EntryLag and VideoLag are the age of the oldest unflushed entry and part of a lowest rendition.
	EntryLag, VideoLag time.Duration
	// Lag is the age of the oldest live work, whether it waits for a thread, for a lock or in a queue.
	Lag time.Duration
	// Starvation says whether the machine withholds CPU time from the node.
	Starvation starvation.Level
	// CPUTime is the total that the process has used, and Cores what it may use. With 0 Cores, only Lag shows a shortage.
	CPUTime time.Duration
	Cores   float64
	// Quota, unless 0, is the cores to which the kernel limits the process.
	Quota float64
	// BusyTime is the total for which the busiest stage that runs on one thread has been at work.
	BusyTime time.Duration
}

// loadState decides what the node's CPU and disk can take beside live media.
type loadState struct {
	node NodeState
	// overloadShare is the share of recent ticks in which the node delayed viewers.
	overloadShare float64
	// saturatedUntil is saturationMemory after the node last was short of CPU time for live media, and saturatedAt when that period began.
	saturatedAt, saturatedUntil time.Duration
	lastTickInterval            time.Duration
	// pause is the length of the last gap between ticks that is not yet made up for, at resumedAt.
	pause, resumedAt time.Duration
	// unsettledUntil is when the measured utilization will be that of all the node's live media, after a pause or a lag.
	unsettledUntil time.Duration
	cpu            cpuMeter
	shedder
	// unstreamedShare is the share of the channels whose chunks the node has given up.
	unstreamedShare float64
	batchedShare    BatchedShare
	repairPacer
	// transferShare is the part of the largest transfer rate that lag permits, and spareRate the rate that the CPU does.
	transferShare, spareRate float64
	// yieldsUntil is when background work continues after it may have taken the room for an origin.
	yieldsUntil time.Duration
	// transferCredit is the number of background writes that may start in this tick, and backlogCredit that of parts from hosts.
	transferCredit, backlogCredit float64
	// starvedAt is when the node last became starvation.Starved.
	starvedAt time.Duration
	updatedAt time.Duration
}

func newLoadState() loadState {
	return loadState{transferShare: 1, cpu: cpuMeter{capacity: 1}, shedder: shedder{cutoff: NoCutoff}, repairPacer: newRepairPacer()}
}

// SetNode updates the state of this node. It takes effect at the next Tick.
func (m *Machine) SetNode(state NodeState) {
	m.observeStarvation(state.Starvation)
	m.observeQuota(&state)
	m.node = state
}

// GetTransferShare returns the part of its largest rate, above 0 and at most 1, at which background work may run.
func (m *Machine) GetTransferShare() float64 { return m.GetTransferRate() / m.getMaxTransferRate() }

// GetTransferRate returns the number of parts a second that the node may read for backlog and single copies. It may fetch as many, and take as many from hosts.
func (m *Machine) GetTransferRate() float64 {
	return min(m.transferShare*m.getMaxTransferRate(), max(m.spareRate, minSpareShare*m.cpu.liveRate, minSpareRate))
}

func (m *Machine) getMaxTransferRate() float64 {
	return float64(max(minTransferRate, transferRatePerStream*len(m.order)))
}

func (m *Machine) updateLoad() {
	interval := m.now - m.updatedAt
	// One late tick alone does not make the node overloaded.
	elapsed := min(interval, max(m.lastTickInterval, overloadSmoothing/2), overloadSmoothing)
	m.updatedAt, m.lastTickInterval = m.now, interval
	m.cpu.update(&m.node, interval)
	if m.observePause(interval); m.isBusy() {
		// Peers send less to a node that is late, so it then looks idle for a while.
		m.unsettledUntil = m.now + saturationMemory
	}
	m.updateOverloadShare(elapsed)
	// The lag of a saturated node falls as its peers send less, and their backlog takes any CPU time that becomes free.
	if m.isBusy() && (m.isOverloaded() || m.isSaturated()) {
		m.markSaturated()
		m.shed(m.node.Lag, elapsed)
		m.cpu.capacity = m.cpu.coreShare
	} else {
		m.restore(m.cpu.utilization, m.isBusy(), elapsed)
	}
	m.updateTransferRate(elapsed)
	m.updateStreamingShare(elapsed)
	m.updateBatchedShare(elapsed)
	m.updateRepairRate(elapsed)
}

func (m *Machine) markSaturated() {
	if !m.isSaturated() {
		m.saturatedAt = m.now
	}
	m.saturatedUntil = m.now + saturationMemory
}

func (m *Machine) updateOverloadShare(elapsed time.Duration) {
	sample, weight := 0.0, elapsed.Seconds()/overloadSmoothing.Seconds()
	if m.node.EntryLag > slowDiskLag || m.node.VideoLag > videoSaveBudget {
		sample = 1
	} else if m.node.Lag > overloadLag {
		sample, weight = 1, weight*min(m.node.Lag.Seconds()/severeLag.Seconds(), 1)
	}
	m.overloadShare += (sample - m.overloadShare) * weight
}

// observePause takes the time since the last update.
func (m *Machine) observePause(interval time.Duration) {
	if m.now >= m.resumedAt+min(m.pause, saturationMemory) {
		m.pause = 0
	}
	if interval > max(stallTimeout, m.pause) && interval < m.now {
		m.pause, m.resumedAt = interval, m.now
	}
	if m.pause > 0 {
		m.unsettledUntil = m.now + saturationMemory
	}
}

// getSlack returns the time that is added to the timeouts after which this node gives up on an origin, itself included.
// A delay that its own lack of CPU time explains is no evidence against the origin, and an election would only add work.
func (m *Machine) getSlack() time.Duration { return max(slackFactor*m.node.Lag, m.pause) }

func (m *Machine) updateTransferRate(elapsed time.Duration) {
	if m.transferShare += elapsed.Seconds() / transferRecoveryTime.Seconds(); m.isBusy() || m.node.DiskBehind {
		m.transferShare /= 2
	}
	m.transferShare = min(max(m.transferShare, minTransferShare), 1)
	// Reads, fetches and hosts each get spareRate, so one that has been idle starts with only half of what is left.
	spareRate := m.cpu.getSpareRate()
	m.spareRate = min(m.spareRate+spareRate*elapsed.Seconds()/cpuSmoothing.Seconds(), m.cpu.backgroundRate+spareRate/2, m.getMaxTransferRate())
	// A late event loop on a node that is nearly full shows a burst for which background work has left too little.
	if isBursting := m.isBusy() && m.cpu.getLoad() > 1-maxIdleTarget; m.spareRate < 0 || isBursting || m.isShedding() || m.now < m.yieldsUntil {
		m.spareRate = 0
	}
	partCount := m.GetTransferRate() * elapsed.Seconds()
	m.transferCredit, m.backlogCredit = min(m.transferCredit, 0)+partCount, min(m.backlogCredit, 0)+partCount
	for _, other := range m.peers {
		transferRate := float64(other.transferRate.Load())
		if transferRate == 0 {
			other.transferCredit = 0
		}
		other.transferCredit = min(other.transferCredit, 0) + transferRate*elapsed.Seconds()
	}
}

func (m *Machine) isBusy() bool { return m.node.Lag > BusyLag }

func (m *Machine) isOverloaded() bool { return m.overloadShare > 0.5 }

// isSaturated reports whether the node has recently shed video for lack of CPU time.
func (m *Machine) isSaturated() bool { return m.now < m.saturatedUntil }

// isDiskStalled is false if the writes wait for the CPU and not for the disk.
func (m *Machine) isDiskStalled() bool { return m.node.EntryLag > stalledDiskLag+m.getSlack() }

// mustGiveUpOrigins reports whether this node can save nothing in time, now or soon.
func (m *Machine) mustGiveUpOrigins() bool {
	return m.node.Leaving && !m.node.DelaysHandovers || m.node.DiskFull || m.isDiskStalled()
}

// declinesLeadership reports whether this node should be an origin only as a last resort.
// It then refuses handovers and campaigns late.
func (m *Machine) declinesLeadership() bool {
	return m.node.Leaving || m.mustGiveUpOrigins() || m.overloadShare > 0.25 || m.node.Starvation == starvation.Starved
}
