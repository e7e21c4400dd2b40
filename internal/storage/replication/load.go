package replication

import "time"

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
	// A busy node also delays viewers if consecutive ticks are slowTickInterval apart. Its messages
	// then wait for the Machine, which NodeState.Lag does not measure.
	slowTickInterval = 150 * time.Millisecond
	// saturationMemory outlasts the seconds in which links send less to a node that has had a queue.
	saturationMemory = 2500 * time.Millisecond

	// At most, a node copies transferRatePerStream parts a second for each of
	// its streams, which is half of their live rate, or minTransferRate.
	transferRatePerStream = 10
	minTransferRate       = 1000
	// minTransferShare of that rate remains on a busy node, so that every repair ends.
	minTransferShare = 1.0 / 8
	// transferRecoveryTime is the time in which the share grows from 0 to 1.
	transferRecoveryTime = 5 * time.Second
)

// NodeState is what the node observes of itself.
type NodeState struct {
	// Leaving reports that the node is drained or about to stop.
	Leaving bool
	// DiskFull reports that video is refused for lack of space, and DiskBehind that live parts are queued.
	DiskFull, DiskBehind bool
	// EntryLag and VideoLag are the age of the oldest unflushed entry and part of a lowest rendition.
	EntryLag, VideoLag time.Duration
	// Lag is how late the event loop runs.
	Lag time.Duration
}

// loadState decides what the node's CPU and disk can take beside live media.
type loadState struct {
	node NodeState
	// overloadShare is the share of recent ticks in which the node delayed viewers.
	overloadShare float64
	// saturatedUntil is saturationMemory after the node last was busy, if an overload or slow ticks began that period.
	saturatedUntil   time.Duration
	lastTickInterval time.Duration
	// transferShare is the part of the largest transfer rate that is granted, and
	// transferCredit the number of background writes that may start in this tick.
	transferShare, transferCredit float64
	updatedAt                     time.Duration
}

// SetNode updates the state of this node. It takes effect at the next Tick.
func (m *Machine) SetNode(state NodeState) { m.node = state }

// GetTransferShare returns the part of its largest rate, above 0 and at most 1, at which background work may run.
func (m *Machine) GetTransferShare() float64 { return m.transferShare }

// GetTransferRate returns the number of parts a second that backlog and repair may read, and may write.
func (m *Machine) GetTransferRate() float64 {
	return m.transferShare * float64(max(minTransferRate, transferRatePerStream*len(m.order)))
}

func (m *Machine) updateLoad() {
	// One late tick alone does not make the node overloaded.
	elapsed := min(m.now-m.updatedAt, overloadSmoothing/2).Seconds()
	hasSlowTicks := min(m.now-m.updatedAt, m.lastTickInterval) > slowTickInterval
	m.updatedAt, m.lastTickInterval = m.now, m.now-m.updatedAt
	sample := 0.0
	if m.node.Lag > overloadLag || m.node.EntryLag > slowDiskLag || m.node.VideoLag > videoSaveBudget {
		sample = 1
	}
	m.overloadShare += (sample - m.overloadShare) * elapsed / overloadSmoothing.Seconds()
	if m.isBusy() && (m.isOverloaded() || hasSlowTicks || m.now < m.saturatedUntil) {
		m.saturatedUntil = m.now + saturationMemory
	}
	if m.transferShare += elapsed / transferRecoveryTime.Seconds(); m.isBusy() || m.node.DiskBehind {
		m.transferShare /= 2
	}
	m.transferShare = min(max(m.transferShare, minTransferShare), 1)
	m.transferCredit = min(m.transferCredit, 0) + m.GetTransferRate()*elapsed
}

func (m *Machine) isBusy() bool { return m.node.Lag > BusyLag }

func (m *Machine) isOverloaded() bool { return m.overloadShare > 0.5 }

// isSaturated reports whether the node is still busy after it has delayed viewers. Its lag has then fallen only
// because its peers send less, and their backlog takes any CPU time that a handover frees.
func (m *Machine) isSaturated() bool { return m.isBusy() && m.now < m.saturatedUntil }

// mustGiveUpOrigins reports whether this node can save nothing in time, now or soon.
func (m *Machine) mustGiveUpOrigins() bool {
	return m.node.Leaving || m.node.DiskFull || m.node.EntryLag > stalledDiskLag
}

// declinesLeadership reports whether this node should be an origin only as a last resort.
// It then refuses handovers and campaigns late.
func (m *Machine) declinesLeadership() bool { return m.mustGiveUpOrigins() || m.overloadShare > 0.25 }
