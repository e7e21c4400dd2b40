package replica

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/sobel-market/livedge/internal/replication"
)

const (
	// takeOverRate limits the calls of TakeOver that start an election, per second and node.
	takeOverRate = 20
	// A node takes nothing over for lateEntryMemory after the entries of its own
	// origins have taken lateEntryDelay to save, on average over entryDelaySmoothing of them.
	lateEntryDelay      = 500 * time.Millisecond
	lateEntryMemory     = 2 * time.Second
	entryDelaySmoothing = 16
	// maxVoterQueueDelay is how far the round trip to the third replica may exceed its minimum.
	maxVoterQueueDelay = 100 * time.Millisecond
)

type takeOverState struct {
	takeOverLimiter *rate.Limiter
	entrySaveDelay  time.Duration
	entriesLateAt   time.Time
}

func newTakeOverState() takeOverState {
	return takeOverState{takeOverLimiter: rate.NewLimiter(takeOverRate, takeOverRate)}
}

func (s *takeOverState) observeEntrySave(delay time.Duration) {
	if s.entrySaveDelay += (delay - s.entrySaveDelay) / entryDelaySmoothing; s.entrySaveDelay > lateEntryDelay {
		s.entriesLateAt = time.Now()
	}
}

// TakeOver makes this replica the channel's origin in place of a live one, with
// the vote of the third replica. Call it when a host finds that origin too slow.
func (s *Service) TakeOver(channel string) {
	stream, found := s.findCurrentStream(channel)
	s.mutex.Lock()
	defer s.unlock()
	if found && s.canSaveSooner(stream) && s.takeOverLimiter.Allow() {
		s.env.Logger.Info("taking over from an origin that its host finds too slow", "channel", channel)
		s.machine.TakeOver(stream)
	}
}

// canSaveSooner reports whether this node and the third replica are free of the
// origin's delay. When a whole cluster is overloaded, moving shows only adds work.
func (s *Service) canSaveSooner(stream replication.StreamID) bool {
	status := s.machine.GetStatus(stream)
	if !status.Member || status.Origin == "" || time.Since(s.entriesLateAt) < lateEntryMemory || !s.isCurrent(stream) {
		return false
	}
	return slices.ContainsFunc(getConfig(&s.channels[stream.Channel].ReplicaSet).Replicas, func(name string) bool {
		if name == s.env.Self.Name || name == status.Origin {
			return false
		}
		link := s.env.Transport.Peer(name)
		return link.Alive && link.RTT < link.MinRTT+maxVoterQueueDelay
	})
}
