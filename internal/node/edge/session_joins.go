package edge

import (
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/admission"
)

const (
	// sessionJoinIntervals is the number of admission samples within which a viewer opens its stream.
	sessionJoinIntervals = 3
	// sessionJoinBacklog is about how far behind the live edge livedge's players start over LL-HLS.
	sessionJoinBacklog = 1500 * time.Millisecond
)

// sessionJoins counts the admitted viewers who have their session and no stream yet. Requests do not identify their viewer, so the
// channel's next stream takes a session's join. One that no push response or multivariant playlist follows is taken for an LL-HLS join.
type sessionJoins struct {
	mutex sync.Mutex // guards counts
	// counts has the joins of each admission sample by channel ID, oldest first.
	counts [sessionJoinIntervals + 1]map[string]int
}

func (j *sessionJoins) addJoin(channelID string) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.counts[sessionJoinIntervals] == nil {
		j.counts[sessionJoinIntervals] = map[string]int{}
	}
	j.counts[sessionJoinIntervals][channelID]++
}

// removeOldestJoin takes a new stream, which counts by itself. It reports whether channelID had a join.
func (j *sessionJoins) removeOldestJoin(channelID string) bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for _, counts := range j.counts {
		if counts[channelID] > 0 {
			counts[channelID]--
			return true
		}
	}
	return false
}

// advanceInterval returns the joins that still wait for a stream, and those that no longer do.
func (j *sessionJoins) advanceInterval() (pendingCount, expiredCount int) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for _, count := range j.counts[0] {
		expiredCount += count
	}
	copy(j.counts[:], j.counts[1:])
	j.counts[sessionJoinIntervals] = nil
	for _, counts := range j.counts {
		for _, count := range counts {
			pendingCount += count
		}
	}
	return pendingCount, expiredCount
}

// sampleSessionJoins returns the joins that may still open a stream, and records the others. It runs once for each admission sample.
func (s *Service) sampleSessionJoins() int {
	const age time.Duration = sessionJoinIntervals * admission.Interval
	pendingCount, expiredCount := s.sessionJoins.advanceInterval()
	for range expiredCount {
		s.recordJoin(joinStartDelay-age, sessionJoinBacklog)
	}
	return pendingCount
}
