package replica

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

const (
	acquirePollInterval = 100 * time.Millisecond
	// redirectDelay is how long a campaign may go unanswered before the host is
	// sent to the node that was last known as the origin.
	redirectDelay = 1500 * time.Millisecond
	// registryLead is how long the registry must answer while the quorum is lost
	// before the channel continues in a new generation.
	registryLead = time.Second
)

// NotOriginError names the node that a host must use instead of this one.
type NotOriginError struct{ Origin string }

func (e NotOriginError) Error() string { return fmt.Sprintf("the channel's origin is %s", e.Origin) }

// acquisition is the state of one call of Acquire.
type acquisition struct {
	channel   string
	stream    replication.StreamID
	startedAt time.Time
	// refusalCount is Status.RefusalCount when the call first saw the stream.
	refusalCount int
	// hasLostQuorum reports that the stream should be sealed, and isFenced that it needs a successor.
	isFenced, hasLostQuorum bool
	// registryReachedAt is when the registry first answered with hasLostQuorum set.
	registryReachedAt time.Time
}

// Acquire is called when a host is here. It returns the channel's Origin if this
// node is or may become the origin, and otherwise NotOriginError. It never takes
// a show from a live origin. Without a quorum, it starts a new generation if it can fence the current one.
func (s *Service) Acquire(ctx context.Context, channel string) (*Origin, error) {
	call := acquisition{channel: channel}
	for {
		var origin *Origin
		var changed <-chan struct{}
		var err error
		s.call(channel, func() { origin, changed, err = s.tryAcquire(&call) })
		if origin != nil || err != nil {
			return origin, err
		}
		s.recoverGeneration(ctx, &call)
		select {
		case <-changed:
		case <-time.After(acquirePollInterval):
		case <-ctx.Done():
			return nil, fmt.Errorf("become the origin of channel %s: %w", channel, ctx.Err())
		}
	}
}

// tryAcquire returns the result of the call, or a channel to wait on. It requires the lock of the channel's shard.
func (s *Service) tryAcquire(call *acquisition) (*Origin, <-chan struct{}, error) {
	channel, found := s.env.Directory.FindChannel(call.channel)
	if !found {
		return nil, nil, fmt.Errorf("channel %s does not exist", call.channel)
	}
	shard := s.findShard(channel.ID)
	if applied, found := s.findAppliedVersion(channel.ID); !found || applied.revision < channel.Revision {
		shard.runExclusively(func() { s.applyChannel(channel) })
	}
	stream := replication.StreamID{Channel: channel.ID, Generation: channel.Generation}
	status := s.machine.GetStatus(stream)
	if stream != call.stream || call.startedAt.IsZero() {
		*call = acquisition{channel: channel.ID, stream: stream, startedAt: time.Now(), refusalCount: status.RefusalCount}
	}
	if status.Leading {
		s.machine.RequestOrigin(stream)
		s.updateOrigin(stream)
	}
	if origin := shard.origins[channel.ID]; origin != nil {
		return origin, nil, nil
	}
	if target := s.selectRedirect(call, channel, &status); target != "" {
		return nil, nil, NotOriginError{Origin: target}
	}
	call.isFenced = status.Fenced && (status.CaughtUp || status.QuorumLost)
	call.hasLostQuorum = s.areSilentReplicasLost(&channel.ReplicaSet) && status.QuorumLost
	s.machine.RequestOrigin(stream)
	if shard.waiters[channel.ID] == nil {
		shard.waiters[channel.ID] = make(chan struct{})
	}
	return nil, shard.waiters[channel.ID], nil
}

// selectRedirect returns the node that the host should use, or "" to keep trying here.
func (s *Service) selectRedirect(call *acquisition, channel *cluster.Channel, status *replication.Status) string {
	if status.Ambiguous {
		return ""
	}
	if status.Origin != "" && status.Origin != s.env.Self.Name &&
		(status.RefusalCount > call.refusalCount || time.Since(call.startedAt) > redirectDelay) {
		return status.Origin
	}
	if status.Member && !s.isLeaving() {
		return ""
	}
	others := slices.DeleteFunc(slices.Clone(getConfig(&channel.ReplicaSet).Replicas), func(name string) bool {
		return name == s.env.Self.Name || s.getPeer(name).Silent || status.Member && s.isDraining(name)
	})
	if slices.Contains(others, status.Origin) {
		return status.Origin
	} else if len(others) > 0 {
		return others[0]
	}
	return ""
}

// areSilentReplicasLost reports whether every silent replica of set has been
// silent for replacementDelay. A congested link is silent for seconds at a time,
// and a new generation would abandon the video that waits behind it.
func (s *Service) areSilentReplicasLost(set *cluster.ReplicaSet) bool {
	return !slices.ContainsFunc(getConfig(set).Replicas, func(name string) bool {
		silence := s.getSilence(name)
		return silence > 0 && silence < replacementDelay
	})
}

// recoverGeneration seals the call's stream if it cannot continue, and starts a new
// generation once that stream is fenced. The caller retries whatever happens.
func (s *Service) recoverGeneration(ctx context.Context, call *acquisition) {
	if !call.hasLostQuorum {
		call.registryReachedAt = time.Time{}
	}
	if s.registry == nil || !call.isFenced && !call.hasLostQuorum {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	switch {
	case call.isFenced:
		s.startGeneration(ctx, call.stream)
	case call.registryReachedAt.IsZero():
		// When a partition heals, the registry may answer a moment before the replicas do.
		probeContext, cancel := context.WithTimeout(ctx, registryLead)
		defer cancel()
		if _, err := s.registry.GetRevision(probeContext); err == nil {
			call.registryReachedAt = time.Now()
		}
	case time.Since(call.registryReachedAt) >= registryLead:
		s.call(call.channel, func() { s.machine.Seal(call.stream) })
		call.registryReachedAt = time.Time{}
	}
}

// FindOrigin returns the node that this replica believes to be the channel's origin.
func (s *Service) FindOrigin(channel string) (string, bool) {
	stream, found := s.findCurrentStream(channel)
	origin := s.getStatus(stream).Origin
	return origin, found && origin != ""
}
