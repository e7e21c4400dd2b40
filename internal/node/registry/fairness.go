package registry

import (
	"context"
	"maps"
	"time"
)

// A caller far from the leader would lose every comparison against a stream of
// nearer ones. Each member sees its failures in the log, and holds back newer
// requests for the same element until it has had another attempt.
const (
	// starvationTimeout is how long a request conflicts before it claims priority.
	starvationTimeout = time.Second
	// priorityTimeout covers the round trips of the next attempt.
	priorityTimeout = time.Second
)

type priorityClaim struct {
	requestID    uint64
	waitingSince time.Time
	lifetime     context.Context
	release      context.CancelFunc
}

// precedes reports whether the claim, which may be nil, holds change back.
func (p *priorityClaim) precedes(change *command) bool {
	return p != nil && p.lifetime.Err() == nil && (change.WaitingSince.IsZero() || p.waitingSince.Before(change.WaitingSince))
}

// priorityClaims has the oldest claim for each result of getElementKey.
type priorityClaims map[string]*priorityClaim

func (c command) getElementKey() string {
	switch {
	case c.Channel != nil:
		return "channel/" + c.Channel.ID
	case c.Setting != nil:
		return "setting/" + c.Setting.Key
	}
	return "membership"
}

func (p priorityClaims) recordOutcome(change *command, isApplied bool) {
	current := p[change.getElementKey()]
	if current != nil && current.requestID == change.RequestID && isApplied {
		current.release()
	}
	if isApplied || change.WaitingSince.IsZero() || current.precedes(change) {
		return
	}
	maps.DeleteFunc(p, func(_ string, claim *priorityClaim) bool { return claim.lifetime.Err() != nil })
	claim := &priorityClaim{requestID: change.RequestID, waitingSince: change.WaitingSince}
	claim.lifetime, claim.release = context.WithTimeout(context.Background(), priorityTimeout)
	p[change.getElementKey()] = claim
}

// waitForPriorityClaim blocks for at most priorityTimeout.
func (s *Service) waitForPriorityClaim(change *command) {
	s.mutex.Lock()
	claim := s.claims[change.getElementKey()]
	s.mutex.Unlock()
	if claim.precedes(change) {
		<-claim.lifetime.Done()
	}
}
