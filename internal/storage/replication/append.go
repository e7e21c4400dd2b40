package replication

import "slices"

const (
	// backlogLimit is the number of unsaved slots, 5 minutes of three renditions,
	// at which the top rendition and backlog records with video are refused.
	// Each lower rendition has half as much again.
	backlogLimit = 4500
	// maxDeferredBytes bounds the deferred parts of a node.
	maxDeferredBytes = 256 << 20
)

// appendMedia proposes a part that is not an entry, or keeps it until that is possible.
func (s *stream) appendMedia(record Record) bool {
	origin := s.origin
	if record.Index >= origin.nextIndex || record.Index < s.log.floor {
		return false
	}
	if record.Index+liveMediaWindow < origin.nextIndex || record.IsBacklog() {
		record.Rank = RankBackground
	}
	hasRoom := !record.HasVideo() || s.log.pending.len() < backlogLimit+max(record.Track.Rendition(), 0)*backlogLimit/2
	if hasRoom && s.proposeMedia(record) {
		return true
	}
	if !hasRoom || s.machine.deferredBytes.Load()+int64(record.Size) > maxDeferredBytes {
		origin.needsResend = true
		return false
	}
	record.Rank = RankBackground
	origin.deferred = append(origin.deferred, record)
	s.machine.deferredBytes.Add(int64(record.Size))
	return true
}

// proposeMedia returns false if record must wait for repair, for other inspections or for the disk.
func (s *stream) proposeMedia(record Record) bool {
	origin := s.origin
	if pending := s.log.pending.get(record.Slot); record.Index < s.log.floor || s.log.isSaved(record.Slot) || pending != nil && (pending.Saved || s.isProposal(pending)) {
		return true
	}
	if savedIndex := origin.getSavedIndex(); record.Index >= savedIndex {
		entry := origin.unsaved[record.Index-savedIndex]
		record.Term, record.Time = entry.Term, entry.Time
	} else {
		record.Term, record.Time = s.log.getTerm(record.Index), s.log.getBlock(record.Index).times[record.Index%blockSize]
	}
	switch {
	case s.log.isMissing(record.Slot, s.promised):
		// The slot is saved, or has a proposal of this epoch. It takes no other content.
		return s.isRepaired()
	case record.Time == 0:
		s.scheduleRepair(0)
		return s.isLost(Slot{Index: record.Index})
	case record.Index < origin.firstOwnIndex:
		return s.inspect(record.Slot, new(record))
	}
	return s.propose(record)
}

// retryDeferred proposes deferred parts as far as the node's transfer rate allows.
func (s *stream) retryDeferred() {
	m, origin := s.machine, s.origin
	if m.node.DiskBehind {
		return
	}
	origin.deferred = slices.DeleteFunc(origin.deferred, func(record Record) bool {
		if m.transferCredit <= 0 || m.node.DiskFull && record.HasVideo() || !s.proposeMedia(record) {
			return false
		}
		m.transferCredit -= weighPart(record.Size)
		m.deferredBytes.Add(-int64(record.Size))
		return true
	})
}

// hasRoomForResend reports whether this origin could save what its host would send again.
func (s *stream) hasRoomForResend() bool {
	m := s.machine
	return !m.declinesLeadership() && !m.node.DiskBehind && m.deferredBytes.Load() < maxDeferredBytes/2 && len(s.origin.deferred)+len(s.origin.unsaved) == 0 &&
		s.log.pending.len() < backlogLimit/2 && !slices.ContainsFunc(s.log.listGaps(ResendWindow), func(slot Slot) bool { return !s.isLost(slot) })
}
