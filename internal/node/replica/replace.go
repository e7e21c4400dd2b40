package replica

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/periodic"
	"github.com/sobel-market/livedge/internal/replication"
	"github.com/sobel-market/livedge/internal/transport"
)

const (
	registryTimeout       = 3 * time.Second
	baselineRetryInterval = 100 * time.Millisecond
	maintenanceInterval   = time.Second
	// replacementDelay is how long a replica may be silent before it is replaced.
	// A restart is much cheaper than a copy of its history.
	replacementDelay = 20 * time.Second
	// maxConcurrentChanges limits the registry writes of one node.
	maxConcurrentChanges = 8
	// Each replacement starts a copy of history, and may move the channel's relay. A node
	// starts one a second for every streamsPerReplacement of its streams, or minReplacementRate.
	streamsPerReplacement = 50
	minReplacementRate    = 3
	// generationOverlap bounds how long a generation is written after its successor is created.
	generationOverlap = time.Minute

	silenceMethod = "replica.is_silent"
)

// errOutdated cancels a change that was planned on an older record.
var errOutdated = errors.New("replica set has changed")

// setChange replaces one seat of a stream. With a negative seat, it only completes
// the replacement in progress, if any, and drops expired generations.
type setChange struct {
	channel string
	set     cluster.ReplicaSet
	seat    int
	// witness must confirm that the seat's node is silent, unless it is "".
	witness string
}

func (s *Service) serveSilenceChecks() {
	transport.Serve(s.env.Transport, silenceMethod, func(_ context.Context, _, name string) (bool, error) {
		s.mutex.Lock()
		defer s.unlock()
		return s.getSilence(name) >= replacementDelay/2, nil
	})
}

// getSilence returns how long a node that shares a stream has been silent, or 0.
func (s *Service) getSilence(name string) time.Duration {
	if known, found := s.silences[name]; found && s.peers[name] != nil {
		return time.Since(known.since)
	}
	return 0
}

// maintainReplicaSets replaces the replicas that are lost, draining or removed.
func (s *Service) maintainReplicaSets(ctx context.Context) {
	if s.registry == nil {
		return
	}
	baselineContext, cancel := context.WithCancel(ctx)
	defer cancel()
	periodic.Run(baselineContext, baselineRetryInterval, func() {
		if s.loadBaseline(baselineContext) {
			cancel()
		}
	})
	periodic.Run(ctx, maintenanceInterval, func() {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentChanges)
		for _, change := range s.planChanges() {
			group.Go(func() error { return s.applyChange(ctx, &change) })
		}
		if err := group.Wait(); err != nil && !errors.Is(err, context.Canceled) {
			s.env.Logger.Warn("cannot change a replica set", "error", err)
		}
	})
}

func (s *Service) planChanges() (changes []setChange) {
	s.mutex.Lock()
	defer s.unlock()
	needsReplacement := func(name string) bool { return s.isDraining(name) || s.getSilence(name) >= replacementDelay }
	hasUnfitPeer := slices.ContainsFunc(slices.Collect(maps.Keys(s.peers)), needsReplacement)
	budget := max(minReplacementRate, s.streamCount.Load()/streamsPerReplacement)
	for _, channel := range s.channels {
		if !hasUnfitPeer && channel.ProposedReplicas == nil && len(channel.EarlierSets) == 0 {
			continue
		}
		for _, set := range listReplicaSets(channel) {
			change, found := s.planChange(channel.ID, set)
			if found && change.seat >= 0 {
				budget--
				found = budget >= 0
			}
			if found {
				changes = append(changes, change)
			}
		}
		if s.hasExpiredGeneration(listReplicaSets(channel)) && channel.ProposedReplicas == nil && channel.Replicas[0] == s.env.Self.Name {
			changes = append(changes, setChange{channel: channel.ID, set: channel.ReplicaSet, seat: -1})
		}
	}
	return changes
}

// planChange returns the change that this node is responsible for in set, if any.
func (s *Service) planChange(channel string, set cluster.ReplicaSet) (setChange, bool) {
	self, config := s.env.Self.Name, getConfig(&set)
	status := s.machine.GetStatus(replication.StreamID{Channel: channel, Generation: set.Generation})
	if !status.Member || status.Version != config.Version {
		return setChange{}, false
	}
	change := setChange{channel: channel, set: set, seat: -1}
	if config.Retiring != "" && !slices.Contains(set.Replicas, self) && status.Repaired {
		return change, true
	}
	lostSeat := slices.IndexFunc(config.Replicas, func(name string) bool { return s.getSilence(name) >= replacementDelay })
	if change.seat = lostSeat; lostSeat < 0 {
		change.seat = slices.IndexFunc(config.Replicas, s.isDraining)
	}
	if change.seat < 0 {
		return change, false
	}
	// The first retained replica proposes, and the second must be up to take part.
	retained := slices.Delete(slices.Clone(config.Replicas), change.seat, change.seat+1)
	if retained[0] != self || s.getSilence(retained[len(retained)-1]) > 0 {
		return change, false
	}
	if lostSeat >= 0 {
		change.witness = retained[len(retained)-1]
		return change, true
	}
	// A draining replica first hands over, and waits for a change in progress.
	isServingShow := status.Origin == config.Replicas[change.seat] && status.IsShowRunning()
	return change, config.Retiring == "" && status.Repaired && (!isServingShow || s.isIdle(&status))
}

// isIdle reports whether the stream has had no entry for longer than a show may pause.
func (s *Service) isIdle(status *replication.Status) bool {
	return s.env.Transport.Now().Sub(time.UnixMilli(status.Top.Time)) > replacementDelay
}

// applyChange returns an error only if the registry fails.
func (s *Service) applyChange(ctx context.Context, change *setChange) error {
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	config := getConfig(&change.set)
	var proposed []string
	if change.seat >= 0 {
		spare, found := s.selectSpare(change.channel, config.Replicas, change.seat)
		if !found || !s.confirmSilence(ctx, change.witness, config.Replicas[change.seat]) {
			return nil
		}
		proposed = slices.Clone(config.Replicas)
		proposed[change.seat] = spare
	}
	_, err := s.registry.UpdateChannel(ctx, change.channel, func(channel *cluster.Channel) error {
		sets := listReplicaSets(channel)
		position := slices.IndexFunc(sets, func(set cluster.ReplicaSet) bool {
			return set.Generation == change.set.Generation && set.ReplicaVersion == change.set.ReplicaVersion &&
				slices.Equal(set.ProposedReplicas, change.set.ProposedReplicas)
		})
		if position < 0 {
			return errOutdated
		}
		sets[position].ReplicaVersion, sets[position].Replicas, sets[position].ProposedReplicas = config.Version, config.Replicas, proposed
		s.storeReplicaSets(channel, sets)
		return nil
	})
	if errors.Is(err, errOutdated) {
		return nil
	} else if err == nil && proposed != nil {
		s.metrics.replacements.Inc()
		s.env.Logger.Info("replacing a replica", "channel", change.channel, "old", config.Replicas[change.seat], "new", proposed[change.seat])
	}
	return err
}

// confirmSilence keeps one bad link from evicting a replica.
func (s *Service) confirmSilence(ctx context.Context, witness, name string) bool {
	if witness == "" {
		return true
	}
	isSilent, err := transport.Call[string, bool](ctx, s.env.Transport, witness, silenceMethod, name)
	return err == nil && isSilent
}

// selectSpare returns a live node for seat, in a region of its own and as near
// to the seat's present node as possible.
func (s *Service) selectSpare(channel string, replicas []string, seat int) (string, bool) {
	members, nearRegion := s.env.Directory.Members(), s.env.Self.Region
	var usedRegions []string
	for position, name := range replicas {
		if node, found := members.FindNode(name); found && position == seat {
			nearRegion = node.Region
		} else if found {
			usedRegions = append(usedRegions, node.Region)
		}
	}
	for _, region := range members.RegionsByDistance(nearRegion) {
		if slices.Contains(usedRegions, region) {
			continue
		}
		for _, node := range cluster.RankNodes(channel, members.InRegion(cluster.RoleRegional, region)) {
			if node.Draining || slices.Contains(replicas, node.Name) {
				continue
			}
			if status := s.env.Transport.Peer(node.Name); node.Name == s.env.Self.Name || status.Alive {
				return node.Name, true
			} else if !status.Silent {
				return "", false // The first connection is still being established.
			}
		}
	}
	return "", false
}

func (s *Service) hasExpiredGeneration(sets []cluster.ReplicaSet) bool {
	return len(sets) > 1 && s.env.Transport.Now().Sub(sets[1].CreatedAt) > s.env.Config.Retention+generationOverlap
}

// storeReplicaSets is the inverse of listReplicaSets. It drops the generations that retention has emptied.
func (s *Service) storeReplicaSets(channel *cluster.Channel, sets []cluster.ReplicaSet) {
	for s.hasExpiredGeneration(sets) {
		sets = sets[1:]
	}
	channel.EarlierSets, channel.ReplicaSet = sets[:len(sets)-1], sets[len(sets)-1]
}

// startGeneration makes the successor of stream, with this node as a replica.
func (s *Service) startGeneration(ctx context.Context, stream replication.StreamID) {
	_, err := s.registry.UpdateChannel(ctx, stream.Channel, func(channel *cluster.Channel) error {
		if channel.Generation != stream.Generation {
			return errOutdated
		}
		replicas := slices.Clone(getConfig(&channel.ReplicaSet).Replicas)
		if !slices.Contains(replicas, s.env.Self.Name) {
			seat := slices.IndexFunc(replicas, func(name string) bool {
				node, _ := s.env.Directory.Members().FindNode(name)
				return node.Region == s.env.Self.Region
			})
			replicas[max(seat, 0)] = s.env.Self.Name
		}
		liveCount := 0
		for seat, name := range replicas {
			if name == s.env.Self.Name || !s.env.Transport.Peer(name).Silent {
				liveCount++
			} else if spare, found := s.selectSpare(channel.ID, replicas, seat); found {
				replicas[seat] = spare
				liveCount++
			}
		}
		if liveCount < 2 {
			return errOutdated
		}
		next := cluster.ReplicaSet{Generation: channel.Generation + 1, Replicas: replicas, CreatedAt: s.env.Transport.Now().UTC()}
		s.storeReplicaSets(channel, append(listReplicaSets(channel), next))
		return nil
	})
	if err == nil {
		s.metrics.generations.Inc()
		s.env.Logger.Info("continuing in a new generation", "channel", stream.Channel, "generation", stream.Generation+1)
	}
}
