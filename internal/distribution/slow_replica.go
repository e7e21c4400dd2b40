package distribution

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// slowSaveDelay exceeds the time in which a healthy origin hears from its nearest follower.
	slowSaveDelay = 400 * time.Millisecond
	// overdueRowCount is the number of newest rows in which a replica looks for overdue saves.
	overdueRowCount = 5
)

// forwardOverdueParts sends the parts that a replica kept back because it expected
// to save them at once. Its relays get the notices from the other replicas, so a
// disk that stalls changes no route.
func (s *stream) forwardOverdueParts(now time.Time) {
	if s.hasSlowSaves = false; len(s.subscribers) == 0 {
		return
	}
	for _, r := range s.rows[max(0, len(s.rows)-overdueRowCount):] {
		if r.announcedAt.IsZero() || now.Sub(r.announcedAt) < TickInterval {
			continue
		}
		for track, current := range r.slots {
			if current == nil || current.part == nil || current.isSaved {
				continue
			}
			s.hasSlowSaves = s.hasSlowSaves || now.Sub(r.announcedAt) > slowSaveDelay
			if !current.isEarly {
				current.isEarly, s.saveDelay = true, max(s.saveDelay, 2*minEarlyGain)
				s.publishSlot(r, media.Track(track), true)
			}
		}
	}
}
