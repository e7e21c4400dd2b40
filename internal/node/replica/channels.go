package replica

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// baselineWait is how long readiness waits for the registry.
const baselineWait = 10 * time.Second

// silence is the current period in which a node does not answer.
type silence struct{ since time.Time }

// getConfig returns the replicas in force. A proposed set is in force at once:
// its new member votes only after two of the previous ones have adopted it.
func getConfig(set *cluster.ReplicaSet) replication.Config {
	if len(set.ProposedReplicas) == 0 {
		return replication.Config{Version: set.ReplicaVersion, Replicas: set.Replicas, Former: set.FormerReplicas}
	}
	config := replication.Config{Version: set.ReplicaVersion + 1, Replicas: set.ProposedReplicas, Former: set.FormerReplicas}
	for replicaIndex, name := range set.Replicas {
		if name != set.ProposedReplicas[replicaIndex] {
			config.Joining, config.Retiring = set.ProposedReplicas[replicaIndex], name
		}
	}
	return config
}

// storeConfig is the inverse of getConfig.
func storeConfig(set *cluster.ReplicaSet, config replication.Config) {
	set.ReplicaVersion, set.Replicas, set.ProposedReplicas, set.FormerReplicas = config.Version, config.Replicas, nil, config.Former
	if replicaIndex := slices.Index(config.Replicas, config.Joining); replicaIndex >= 0 {
		set.ReplicaVersion, set.Replicas, set.ProposedReplicas = config.Version-1, slices.Clone(config.Replicas), config.Replicas
		set.Replicas[replicaIndex] = config.Retiring
	}
}

// listReplicaSets returns every generation of channel, oldest first. channel may be nil.
func listReplicaSets(channel *cluster.Channel) []cluster.ReplicaSet {
	if channel == nil || channel.Deleted {
		return nil
	}
	return append(slices.Clone(channel.EarlierSets), channel.ReplicaSet)
}

// findFirstStream returns the oldest stream that channel has, or can have once it is created again.
func findFirstStream(channel *cluster.Channel) replication.StreamID {
	if sets := listReplicaSets(channel); len(sets) > 0 {
		return replication.StreamID{Channel: channel.ID, Generation: sets[0].Generation}
	}
	return replication.StreamID{Channel: channel.ID, Generation: channel.Generation + 1}
}

func (s *Service) applyUpdate(update cluster.Update) {
	s.lock()
	defer s.unlock()
	for _, channel := range update.Channels {
		s.applyChannel(channel)
	}
}

// appliedVersion is what a node keeps of the record of a channel in which it has no stream.
type appliedVersion struct {
	revision                    int64
	firstGeneration, generation uint32
}

// findAppliedVersion returns false if the last applied record of the channel called id is a tombstone, or there is none.
func (s *Service) findAppliedVersion(id string) (appliedVersion, bool) {
	if channel := s.channels[id]; channel != nil {
		return newAppliedVersion(channel), true
	}
	version, found := s.otherChannels[id]
	return version, found
}

func newAppliedVersion(channel *cluster.Channel) appliedVersion {
	return appliedVersion{channel.Revision, findFirstStream(channel).Generation, channel.Generation}
}

// storeChannel makes channel the last applied record.
func (s *Service) storeChannel(channel *cluster.Channel) {
	delete(s.channels, channel.ID)
	delete(s.otherChannels, channel.ID)
	hasStream := func(set cluster.ReplicaSet) bool {
		return s.machine.HasStream(replication.StreamID{Channel: channel.ID, Generation: set.Generation})
	}
	if IsHolder(channel, s.env.Self.Name) || slices.ContainsFunc(listReplicaSets(channel), hasStream) {
		s.channels[channel.ID] = channel
	} else if !channel.Deleted {
		s.otherChannels[channel.ID] = newAppliedVersion(channel)
	}
}

// applyChannel configures the streams of channel, unless its record is outdated.
func (s *Service) applyChannel(channel *cluster.Channel) {
	previous, hasPrevious := s.findAppliedVersion(channel.ID)
	if hasPrevious && previous.revision >= channel.Revision {
		return
	}
	// No tombstone is kept, so the directory shows whether a deletion has overtaken channel.
	if !hasPrevious && !channel.Deleted && findFirstStream(new(s.env.Directory.GetChannelRecord(channel.ID))).Generation > channel.Generation {
		return
	}
	previousSets := listReplicaSets(s.channels[channel.ID])
	s.storeChannel(channel)
	// This includes the streams that only the disk knows of.
	if first := findFirstStream(channel); !hasPrevious || first.Generation != previous.firstGeneration {
		s.machine.RemoveBefore(first)
	}
	for _, set := range previousSets {
		s.markChanged(replication.StreamID{Channel: channel.ID, Generation: set.Generation})
	}
	if hasPrevious && previousSets == nil {
		// A host may wait here for the record to list this node.
		s.markChanged(replication.StreamID{Channel: channel.ID, Generation: previous.generation})
	}
	for _, set := range listReplicaSets(channel) {
		stream, config := replication.StreamID{Channel: channel.ID, Generation: set.Generation}, getConfig(&set)
		if slices.Contains(config.Replicas, s.env.Self.Name) || s.machine.HasStream(stream) {
			s.machine.Configure(stream, config, s.hasBaseline && (!hasPrevious || set.Generation > previous.generation))
		}
		s.countSharedStreams(&set, 1)
	}
	for _, set := range previousSets {
		s.countSharedStreams(&set, -1)
	}
	if origin := s.findLocalOrigin(channel.ID); origin != nil && !s.isCurrent(origin.stream) {
		s.closeOrigin(origin)
	}
}

// listHeldChannels iterates over those of s.channels that have a stream on this node.
func (s *Service) listHeldChannels() iter.Seq[*cluster.Channel] {
	return func(yield func(*cluster.Channel) bool) {
		for id := range s.machine.ListChannels() {
			if channel := s.channels[id]; channel != nil && !yield(channel) {
				return
			}
		}
	}
}

// isKnownChannel reports whether a record of the channel called id has been applied, and is no tombstone.
func (s *Service) isKnownChannel(id string) bool {
	_, found := s.findAppliedVersion(id)
	return found
}

// addStream lets the machine hear of a replica index in stream from the other replicas, which may be ahead of the directory.
func (s *Service) addStream(stream replication.StreamID) {
	channel := s.channels[stream.Channel]
	if _, isOther := s.otherChannels[stream.Channel]; isOther {
		channel = new(s.env.Directory.GetChannelRecord(stream.Channel))
		s.applyChannel(channel)
	}
	for _, set := range listReplicaSets(channel) {
		if set.Generation == stream.Generation && !s.machine.HasStream(stream) {
			s.machine.Configure(stream, getConfig(&set), false)
			s.storeChannel(channel)
		}
	}
}

func (s *Service) countSharedStreams(set *cluster.ReplicaSet, change int) {
	names := set.ListHolders()
	if !slices.Contains(names, s.env.Self.Name) {
		return
	}
	s.streamCount += change
	for _, name := range names {
		if name == s.env.Self.Name {
			continue
		}
		if s.sharedStreamCounts[name] += change; s.sharedStreamCounts[name] == 0 {
			delete(s.sharedStreamCounts, name)
			delete(s.silences, name)
			s.machine.SetPeer(name, replication.PeerState{})
		}
	}
}

// updatePeers passes the links' status and the membership to the machine.
func (s *Service) updatePeers() {
	members := s.env.Directory.Members()
	if members != s.members {
		var names []string
		for _, node := range members.WithRole(cluster.RoleRegional) {
			names = append(names, node.Name)
		}
		s.members = members
		s.machine.SetNodes(names)
	}
	for name := range s.sharedStreamCounts {
		status := s.getPeer(name)
		s.noteSilence(name, &status)
		node, found := members.FindNode(name)
		state := replication.DescribeLink(&status)
		state.Lost, state.Draining = s.getSilence(name) >= replacementDelay, !found || node.Draining
		state.Removed = state.Lost && !found
		state.Lag, state.NominalRoundTrip = s.getLag(name), members.RoundTrip(s.env.Self.Region, node.Region)
		s.machine.SetPeer(name, state)
	}
}

// noteSilence keeps s.silences current.
func (s *Service) noteSilence(name string, status *transport.PeerStatus) {
	if !status.Silent {
		delete(s.silences, name)
	} else if _, found := s.silences[name]; !found {
		s.silences[name] = silence{since: time.Now()}
	}
}

// loadBaseline reads the registry once. A stream that appears later was created
// after this process started, so it has no past to catch up with. No clock is involved.
func (s *Service) loadBaseline(ctx context.Context) bool {
	if _, err := s.registry.GetRevision(ctx); err != nil {
		return false
	}
	s.setBaseline()
	return true
}

func (s *Service) setBaseline() {
	s.lock()
	defer s.unlock()
	isHeld := map[string]bool{}
	for channel := range s.env.Directory.Channels() {
		if s.applyChannel(channel); IsHolder(channel, s.env.Self.Name) {
			isHeld[channel.ID] = true
		}
	}
	s.baselineChannels.Store(&isHeld)
	s.hasBaseline, s.unlistedStreams = true, s.findUnlistedStreams()
}

func (s *Service) isCurrent(stream replication.StreamID) bool {
	channel := s.channels[stream.Channel]
	return channel != nil && !channel.Deleted && channel.Generation == stream.Generation
}

func (s *Service) findCurrentStream(id string) (replication.StreamID, bool) {
	channel, found := s.env.Directory.FindChannel(id)
	if !found {
		return replication.StreamID{}, false
	}
	return replication.StreamID{Channel: id, Generation: channel.Generation}, true
}

func (s *Service) getStatus(stream replication.StreamID) (status replication.Status) {
	s.call(stream.Channel, func() { status = s.machine.GetStatus(stream) })
	return status
}

// streamCounts sums the status of the streams in which this node has a replica index.
type streamCounts struct {
	catchingUp, noQuorum, repairing, missingCopy, healthy int
	// blocked counts those of noQuorum in which this node has not caught up. Earlier generations need no quorum.
	blocked, pendingSlots int
}

func (s *Service) countStreams() (counts streamCounts) {
	for stream, status := range s.machine.Statuses() {
		counts.pendingSlots += status.PendingCount
		switch {
		case status.QuorumLost:
			if counts.noQuorum++; !status.CaughtUp && s.isCurrent(stream) {
				counts.blocked++
			}
		case !status.CaughtUp || status.AwaitsRecoverySnapshot:
			counts.catchingUp++
		case !status.Repaired || !s.store.IsScrubbed() || !s.isChannelRepaired(stream.Channel):
			counts.repairing++
		case status.HasLostPeer:
			counts.missingCopy++
		default:
			counts.healthy++
		}
	}
	return counts
}

// checkReady fails until the node has caught up in every stream, so that a
// rolling restart never has two replicas of a stream catching up at once.
func (s *Service) checkReady() error {
	s.lock()
	defer s.unlock()
	if !s.hasBaseline && time.Since(s.startedAt) < baselineWait {
		return errors.New("waiting for the registry's list of channels")
	}
	if counts := s.countStreams(); counts.blocked > 0 {
		return fmt.Errorf("cannot catch up in %d streams, because another of their replicas is silent", counts.blocked)
	} else if counts.catchingUp > 0 {
		return fmt.Errorf("catching up with the other replicas of %d streams", counts.catchingUp)
	}
	return nil
}
