package replication

// Of the CPU time of live media, audio alone takes about audioCostShare, and all renditions without chunks and
// with batches about unstreamedCostShare. journal/bugs/live-22-sudden-quota.md has the measurements.
const audioCostShare, unstreamedCostShare = 0.2, 0.8

// getCores returns the cores that the node may use.
func (n *NodeState) getCores() float64 {
	if n.Quota > 0 {
		return min(n.Cores, n.Quota)
	}
	return n.Cores
}

// observeQuota takes the next state. A quota below the present usage is a certain overload, which lag would show only
// after seconds of work have queued in the sockets ahead of the audio. So the node sheds at once what cannot fit.
func (m *Machine) observeQuota(next *NodeState) {
	if next.Quota == m.node.Quota || next.Cores == 0 {
		return
	}
	usedCores := m.cpu.coreShare * m.node.getCores()
	m.cpu.coreShare, m.cpu.capacity = min(usedCores/next.getCores(), 1), 1
	liveCores := usedCores * m.cpu.getLiveShare()
	if next.Quota == 0 || next.Quota >= min(liveCores, m.node.getCores()) {
		return
	}
	m.markSaturated()
	m.unstreamedShare, m.batchedShare = 1, 1
	if videoShare := (next.Quota/liveCores - audioCostShare) / (unstreamedCostShare - audioCostShare); videoShare < 1 {
		m.cutoff = min(m.cutoff, Cutoff(max(videoShare, 0)*float64(m.rankCount)))
	}
}
