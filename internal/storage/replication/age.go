package replication

import "time"

// checkpointsPerRetention bounds the checkpoints of a stream, and so how late ExpireByAge acts.
const checkpointsPerRetention = 256

// ageCheckpoint says that every entry below nextIndex existed at the monotonic time at.
type ageCheckpoint struct {
	at        time.Duration
	nextIndex uint64
}

// ExpireByAge expires the entries that this process has known of for retention, whatever their Record.Time, which may
// be from a clock that was ahead. They first count as Status.AgedIndex, and are forgotten after margin more.
// now must be a fresh reading of the monotonic clock. Call it about once a second.
func (m *Machine) ExpireByAge(now, retention, margin time.Duration) {
	for _, s := range m.order {
		s.log.expireByAge(now, retention, margin)
	}
}

func (l *slotLog) expireByAge(now, retention, margin time.Duration) {
	next, last := l.getNextIndex(), len(l.checkpoints)-1
	if next > l.floor && (last < 0 || next > l.checkpoints[last].nextIndex && now >= l.checkpoints[last].at+retention/checkpointsPerRetention) {
		l.checkpoints = append(l.checkpoints, ageCheckpoint{now, next})
	}
	for _, checkpoint := range l.checkpoints {
		if now < checkpoint.at+retention {
			break
		}
		if l.agedIndex = checkpoint.nextIndex; now >= checkpoint.at+retention+margin {
			l.raiseFloor(checkpoint.nextIndex)
			l.checkpoints = l.checkpoints[1:]
		}
	}
}

// ExpireWrite forgets a write that the store has held for longer than retention, and the slots
// that are at least as old. Call it before the store deletes a write that Expire has not covered.
func (m *Machine) ExpireWrite(write Write) {
	s := m.streams[write.Stream]
	if s == nil || write.Kind == WritePromise {
		return
	}
	// The index of a tentative record may since have got a younger entry of another term.
	if write.Saved || s.log.getTerm(write.Index) == write.Term {
		s.log.raiseFloor(write.Index + 1)
	} else if pending := s.log.pending.get(write.Slot); pending != nil && pending.hasSameContent(&write.Record) && s.log.mayExpire(pending) {
		s.log.pending.delete(write.Slot)
	}
}
