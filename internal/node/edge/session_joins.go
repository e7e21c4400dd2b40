package edge

import (
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/admission"
)

const (
	// sessionJoinIntervals is the number of admission samples within which a viewer opens its push response.
	sessionJoinIntervals = 3
	// sessionJoinBacklog is about how far behind the live edge livedge's players start over LL-HLS.
	sessionJoinBacklog = 1500 * time.Millisecond
)

// sessionJoins counts the admitted viewers who have their session and no stream yet. A session
// does not name its protocol, so one that no push response follows is taken for an LL-HLS join.
type sessionJoins struct {
	mutex sync.Mutex // guards counts
	// counts has the joins of each admission sample, oldest first.
	counts [sessionJoinIntervals + 1]int
}

func (j *sessionJoins) addJoin() {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.counts[sessionJoinIntervals]++
}

// removeOldestJoin takes a new push viewer, which counts by itself.
func (j *sessionJoins) removeOldestJoin() {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for index, count := range j.counts {
		if count > 0 {
			j.counts[index]--
			return
		}
	}
}

// advanceInterval returns the joins that still wait for a push response, and those that no longer do.
func (j *sessionJoins) advanceInterval() (pendingCount, expiredCount int) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	expiredCount = j.counts[0]
	copy(j.counts[:], j.counts[1:])
	j.counts[sessionJoinIntervals] = 0
	for _, count := range j.counts {
		pendingCount += count
	}
	return pendingCount, expiredCount
}

// sampleSessionJoins returns the joins that may still open a push response, and records the others. It runs once for each admission sample.
func (s *Service) sampleSessionJoins() int {
	const age time.Duration = sessionJoinIntervals * admission.Interval
	pendingCount, expiredCount := s.sessionJoins.advanceInterval()
	for range expiredCount {
		s.recordJoin(joinStartDelay-age, sessionJoinBacklog)
	}
	return pendingCount
}
