package replication

import "slices"

// SetNodes names the regional nodes of the cluster. The replicas of a sealed stream search them all: after
// the restore of a backup, the history may be only on nodes that the stream's Config no longer lists.
func (m *Machine) SetNodes(names []string) {
	m.otherNodes = nil
	for _, name := range names {
		if name != m.self {
			m.otherNodes = append(m.otherNodes, m.getOrAddPeer(name))
		}
	}
	for _, s := range m.order {
		if len(s.listUnsearched()) > 0 {
			s.scheduleRepair(0)
		}
	}
}

// listUnsearched returns the nodes that may have held a replica index of a sealed stream, and that this replica has not copied from.
func (s *stream) listUnsearched() []*peer {
	if !s.ambiguous || s.config.Version == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.machine.otherNodes), func(other *peer) bool {
		return other.Removed || s.config.findReplicaIndex(other.name) >= 0 || slices.Contains(s.repair.searched, other)
	})
}

// IsUnsearched reports whether this replica of a sealed stream has yet to copy from the node called name, which has no replica index.
func (m *Machine) IsUnsearched(id StreamID, name string) bool {
	s := m.streams[id]
	return s != nil && slices.ContainsFunc(s.listUnsearched(), func(other *peer) bool { return other.name == name })
}

// isSearching reports whether the replica's history is unknown until more nodes answer. A replica
// whose disk is as new as its Config searches too, but no silent node holds up its repair.
func (s *stream) isSearching() bool {
	return s.isDiskOutdated && (s.catchUp != nil || len(s.listUnsearched()) > 0)
}

// noteSearched records that this replica has copied everything that the source of round holds. Two repaired
// peers have searched every node or have current disks, so a silent node no longer holds up the repair.
func (s *stream) noteSearched(round *repairRound) {
	state := &s.repair
	if (round.isSourceRepaired || slices.Contains(s.listUnsearched(), round.source)) && !slices.Contains(state.searched, round.source) {
		state.searched = append(state.searched, round.source)
	}
	if !s.isSearching() || !slices.ContainsFunc(s.peers, func(other *peer) bool { return !slices.Contains(state.searched, other) }) {
		s.setDiskCurrent()
	}
}

// setDiskCurrent ends the search, also for later processes.
func (s *stream) setDiskCurrent() {
	if s.isDiskOutdated {
		s.isDiskOutdated = false
		s.writePromise()
	}
}

// RenewPromises writes the version of each changed replica set again. Call it several times
// in a retention period: a disk on which that record has expired counts as outdated.
func (m *Machine) RenewPromises() {
	for _, s := range m.order {
		if s.member && s.promisedVersion > 0 {
			s.writePromise()
		}
	}
}
