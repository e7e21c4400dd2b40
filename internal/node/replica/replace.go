package replica

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/system/periodic"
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
	// Each replacement adds a live copy and a copy of history. A node starts minReplacementRate
	// a second, and one more for every streamsPerReplacement of its streams while it and the spare are not busy.
	streamsPerReplacement = 50
	minReplacementRate    = 3
	// generationOverlap bounds how long a generation is written after its successor is created.
	generationOverlap = time.Minute

	silenceMethod = "replica.is_silent"
)

// errOutdated cancels a change that was planned on an older record.
var errOutdated = errors.New("replica set has changed")

// setChange is a replication.Change to set.
type setChange struct {
	replication.Change
	channel string
	set     cluster.ReplicaSet
	// spare takes the replica index of Replaced.
	spare string
}

func (s *Service) serveSilenceChecks() {
	transport.Serve(s.env.Transport, silenceMethod, func(_ context.Context, _, name string) (bool, error) {
		s.lock()
		defer s.unlock()
		return s.getSilence(name) >= replacementDelay/2, nil
	})
}

// getSilence returns how long a node that shares a stream has been silent, or 0.
func (s *Service) getSilence(name string) time.Duration {
	if known, found := s.silences[name]; found && s.sharedStreamCounts[name] > 0 {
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
	s.lock()
	defer s.unlock()
	replacementCount, limit := 0, max(minReplacementRate, int(s.machine.GetTransferShare()*float64(s.streamCount))/streamsPerReplacement)
	streams := s.machine.ListChangingStreams()
	// No stream whose replacement fails may take the limit in every round.
	rand.Shuffle(len(streams), func(a, b int) { streams[a], streams[b] = streams[b], streams[a] })
	for _, stream := range streams {
		for _, set := range listReplicaSets(s.channels[stream.Channel]) {
			if set.Generation != stream.Generation {
				continue
			}
			change, found := s.selectChange(stream.Channel, &set)
			if found && change.Replaced != "" {
				replacementCount++
				found = replacementCount <= minReplacementRate || replacementCount <= limit && s.getLag(change.spare) <= replication.BusyLag
			}
			if found {
				changes = append(changes, change)
			}
		}
	}
	return changes
}

// selectChange returns the most urgent change of set that is possible.
func (s *Service) selectChange(channel string, set *cluster.ReplicaSet) (setChange, bool) {
	config := getConfig(set)
	stream := replication.StreamID{Channel: channel, Generation: set.Generation}
	// Changes are planned only after loadBaseline, so set is at least as new as this process.
	s.machine.ConfirmVersion(stream, config.Version)
	for _, planned := range s.machine.PlanChanges(stream, config.Version) {
		change, isPossible := setChange{Change: planned, channel: channel, set: *set}, true
		if replicaIndex := slices.Index(config.Replicas, planned.Replaced); replicaIndex >= 0 {
			change.spare, isPossible = s.selectSpare(channel, config, replicaIndex)
			// A spare may have no room for the parts that wait for the archive, or have expired them, so a drain could give up a copy.
			isPossible = isPossible && (!s.isExpiryHeld || s.getSilence(planned.Replaced) >= replacementDelay)
		}
		if isPossible {
			return change, true
		}
	}
	return setChange{}, false
}

// applyChange returns an error only if the registry fails.
func (s *Service) applyChange(ctx context.Context, change *setChange) error {
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	if !s.confirmSilence(ctx, change.Witness, change.Replaced) {
		return nil
	}
	_, err := s.registry.UpdateChannel(ctx, change.channel, func(channel *cluster.Channel) error {
		sets := listReplicaSets(channel)
		position := slices.IndexFunc(sets, func(set cluster.ReplicaSet) bool {
			return set.Generation == change.set.Generation && set.ReplicaVersion == change.set.ReplicaVersion &&
				slices.Equal(set.ProposedReplicas, change.set.ProposedReplicas)
		})
		// A replica must not rejoin a generation that has a successor.
		if position < 0 || change.IncreasesVersion && change.set.Generation != channel.Generation {
			return errOutdated
		}
		config := getConfig(&sets[position])
		storeConfig(&sets[position], config.ApplyChange(change.Change, change.spare))
		storeReplicaSets(channel, sets)
		return nil
	})
	if errors.Is(err, errOutdated) {
		return nil
	} else if err == nil && change.Replaced != "" {
		s.metrics.replacements.Inc()
		s.env.Logger.Info("replacing a replica", "channel", change.channel, "old", change.Replaced, "new", change.spare)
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

// selectSpare returns a live node for replica index, in a region of its own and as near
// to the replica index's present node as possible.
func (s *Service) selectSpare(channel string, config replication.Config, replicaIndex int) (string, bool) {
	members, nearRegion := s.env.Directory.Members(), s.env.Self.Region
	var usedRegions []string
	for position, name := range config.Replicas {
		if node, found := members.FindNode(name); found && position == replicaIndex {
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
			if node.Draining || !config.CanTakeReplicaIndex(node.Name, replicaIndex) {
				continue
			}
			if status := s.getPeer(node.Name); node.Name == s.env.Self.Name || status.Alive {
				return node.Name, true
			} else if !status.Silent {
				return "", false // The first connection is still being established.
			}
		}
	}
	return "", false
}

// storeReplicaSets is the inverse of listReplicaSets.
func storeReplicaSets(channel *cluster.Channel, sets []cluster.ReplicaSet) {
	channel.EarlierSets, channel.ReplicaSet = sets[:len(sets)-1], sets[len(sets)-1]
}

// startGeneration makes the successor of stream, with this node as a replica.
func (s *Service) startGeneration(ctx context.Context, stream replication.StreamID) {
	var session, showStartIndex uint64
	backlogDelay := s.env.Directory.GetChannelRecord(stream.Channel).PreviousBacklogDelay
	status := s.getStatus(stream)
	if top, err := media.DecodeIndexRecord(status.Top.Payload); err == nil {
		session, showStartIndex, backlogDelay = timeline.FindSession(top), top.Entry.ShowStartIndex, top.Entry.BacklogDelay
	}
	updated, err := s.registry.UpdateChannel(ctx, stream.Channel, func(channel *cluster.Channel) error {
		if channel.Generation != stream.Generation || !status.Fenced || getConfig(&channel.ReplicaSet).Version > status.Version {
			return errOutdated
		}
		replicas := slices.Clone(getConfig(&channel.ReplicaSet).Replicas)
		if !slices.Contains(replicas, s.env.Self.Name) {
			replicaIndex := slices.IndexFunc(replicas, func(name string) bool {
				node, _ := s.env.Directory.Members().FindNode(name)
				return node.Region == s.env.Self.Region
			})
			replicas[max(replicaIndex, 0)] = s.env.Self.Name
		}
		liveCount := 0
		for replicaIndex, name := range replicas {
			if name == s.env.Self.Name || !s.getPeer(name).Silent {
				liveCount++
			} else if spare, found := s.selectSpare(channel.ID, replication.Config{Replicas: replicas}, replicaIndex); found {
				replicas[replicaIndex] = spare
				liveCount++
			}
		}
		if liveCount < 2 {
			return errOutdated
		}
		next := cluster.ReplicaSet{
			Generation: channel.Generation + 1, Replicas: replicas, CreatedAt: s.env.Transport.Now().UTC(), PreviousBacklogDelay: backlogDelay,
			PreviousSession: cmp.Or(session, channel.PreviousSession), PreviousShowStartIndex: max(showStartIndex, channel.PreviousShowStartIndex),
		}
		channel.EarlierSets, channel.ReplicaSet = listReplicaSets(channel), next
		return nil
	})
	if err == nil {
		s.metrics.generations.Inc()
		s.env.Logger.Info("continuing in a new generation", "channel", stream.Channel, "generation", updated.Generation)
	}
}
