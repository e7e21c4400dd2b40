package replication

import (
	"maps"
	"slices"
)

func (s *stream) configure(config Config, isNew bool) {
	isFirst := s.config.Replicas == nil
	if config.Version < s.promisedVersion {
		return
	}
	replicas := s.machine.internReplicas(config.Replicas)
	config.Replicas = replicas.names
	hasSettledReplicaIndex := slices.Contains(config.Replicas, s.machine.self) && config.Joining != s.machine.self
	if isFirst {
		s.isDiskEmpty = s.isDiskEmpty || !isNew && s.promised == 0 && hasSettledReplicaIndex
	}
	s.isDiskOutdated = s.isDiskOutdated || hasSettledReplicaIndex && !s.isVoter() && config.Version > s.promisedVersion
	if s.isConfigAdopted = false; !isFirst && config.Version == s.config.Version {
		s.updatePredecessors(config)
		return
	} else if config.Version > s.promisedVersion {
		s.promisedVersion = config.Version
		s.writePromise()
	}
	// After two replacements, another node may have held this replica index in between.
	isSuccessive := s.isVoter() && countReplacements(config.Version, s.config.Version) <= 1
	isContinuous := isSuccessive || isFirst && isNew && config.Version == 0 && s.promised == 0
	if !slices.Contains(config.Replicas, s.machine.self) {
		s.resign()
	}
	origin := s.config.getOwner(s.promised)
	s.config, s.member, s.peers, s.transfer = config, slices.Contains(config.Replicas, s.machine.self), replicas.peers, nil
	s.forgetReplacedReporters()
	s.clearExclusion()
	if isSuccessive {
		s.transfer = &replicaIndexTransfer{}
	}
	s.catchUp, s.campaign, s.unansweredPrepare, s.unansweredCatchUps = nil, nil, nil, nil
	// The proposals of an origin that keeps its replica index stay valid.
	if !s.member || !slices.Contains(config.Replicas, origin) {
		s.follower.parked = nil
	}
	if s.member && !isContinuous {
		// A peer that had confirmed a seal may have restarted, and rejoined in this version with a recovery snapshot.
		s.sealedPeers = nil
		s.startCatchUp()
	}
	s.resumeRepair()
	s.announceConfig()
	s.machine.effects.OnStatusChange(s.id)
}

// forgetReplacedReporters drops the reports of a node that has lost its replica index, which its successor's report would count again.
func (s *stream) forgetReplacedReporters() {
	if s.origin == nil {
		return
	}
	isReplaced := func(other *peer) bool { return !slices.Contains(s.peers, other) }
	for _, state := range s.origin.inspections {
		state.reporters, state.deficientPeers = slices.DeleteFunc(state.reporters, isReplaced), slices.DeleteFunc(state.deficientPeers, isReplaced)
	}
}

// updatePredecessors applies a Config of the current version.
func (s *stream) updatePredecessors(config Config) {
	previous, current := s.config.listPredecessors(), config.listPredecessors()
	s.config = config
	if slices.ContainsFunc(current, func(name string) bool { return !slices.Contains(previous, name) }) {
		s.restartRepair()
		s.checkRepaired()
	} else if len(current) < len(previous) {
		// What only a predecessor held is now on its successor.
		s.resumeRepair()
	}
}

func (s *stream) adoptConfig(config Config) {
	if config.Replicas != nil && (config.Version > s.config.Version || s.config.Replicas == nil) {
		s.configure(config, false)
		s.isConfigAdopted = config.Version > 0
	}
}

// announceConfig tells the other replicas about a change, so that its progress does not depend on the registry.
func (s *stream) announceConfig() {
	if s.transfer != nil && s.transfer.announcementCount < eagerAttemptCount && s.config.Joining != "" {
		s.transfer.announcementCount++
		s.broadcast(Message{kind: typeState, config: s.config})
	}
}

func (s *stream) hasLostPeer() bool {
	return slices.ContainsFunc(s.peers, func(other *peer) bool { return other.Lost })
}

// listPredecessors returns the nodes without a replica index that may hold the only copy of a slot, sorted by name.
func (c *Config) listPredecessors() []string {
	names := slices.Collect(maps.Keys(c.Former))
	if c.Retiring != "" {
		names = append(names, c.Retiring)
	}
	slices.Sort(names)
	return names
}

// isOwnPredecessor reports whether other has held this replica's replica index, and is listed until this replica has its history.
func (s *stream) isOwnPredecessor(other *peer) bool {
	return s.member && s.config.findReplicaIndex(other.name) == s.config.findReplicaIndex(s.machine.self)
}

// hasOtherReplicaIndex reports whether other holds the history of another replica index than this node. A predecessor's
// copy and its successor's count as one, since the predecessor is forgotten once it is copied.
func (s *stream) hasOtherReplicaIndex(other *peer) bool {
	replicaIndex := s.config.findReplicaIndex(other.name)
	return replicaIndex >= 0 && replicaIndex != s.config.findReplicaIndex(s.machine.self)
}

// findReplicaIndex returns the replica index of the replica or predecessor called name, or -1.
func (c *Config) findReplicaIndex(name string) int {
	if replicaIndex, isFormer := c.Former[name]; isFormer {
		return replicaIndex
	} else if name == c.Retiring {
		name = c.Joining
	}
	return slices.Index(c.Replicas, name)
}

// CanTakeReplicaIndex reports whether the node called name may be the spare for replica index. One that
// still holds the history of another replica index may not: two copies of a slot would become one.
func (c *Config) CanTakeReplicaIndex(name string, replicaIndex int) bool {
	formerReplicaIndex, isFormer := c.Former[name]
	return !slices.Contains(c.Replicas, name) && (!isFormer || formerReplicaIndex == replicaIndex)
}

// Change is the next step in the replacement of a replica, or the end of an exclusion.
type Change struct {
	// IncreasesVersion keeps every replica index. The caller calls Machine.ConfirmVersion before it stores it.
	IncreasesVersion bool
	// IsRejoin makes that increase exclusionVersionStep. A readmission adds 1, the only step that keeps the vote of a replica of an earlier release.
	IsRejoin bool
	// Replaced is the node that must lose its replica index, if any.
	Replaced string
	// Witness must confirm that Replaced is silent, unless it is empty.
	Witness string
	// EndsReplacement clears Config.Joining, so that another replacement can start.
	EndsReplacement bool
	// Copied has the predecessors whose history is no longer needed.
	Copied []string
}

// ApplyChange returns the Config after change. spare takes the replica index of change.Replaced.
func (c *Config) ApplyChange(change Change, spare string) Config {
	next := *c
	next.Former = map[string]int{}
	maps.Copy(next.Former, c.Former)
	if change.IsRejoin {
		next.Version += exclusionVersionStep
	} else if change.IncreasesVersion {
		next.Version++
	}
	if c.Retiring != "" && (change.EndsReplacement || change.Replaced != "") {
		next.Former[c.Retiring] = slices.Index(c.Replicas, c.Joining)
		next.Joining, next.Retiring = "", ""
	}
	if replicaIndex := slices.Index(c.Replicas, change.Replaced); replicaIndex >= 0 {
		next.Version, next.Replicas, next.Joining, next.Retiring = c.Version+1, slices.Clone(c.Replicas), spare, change.Replaced
		next.Replicas[replicaIndex] = spare
	}
	maps.DeleteFunc(next.Former, func(name string, _ int) bool { return name == next.Joining || slices.Contains(change.Copied, name) })
	return next
}

// PlanChanges returns the changes to version of the stream's Config that this node may store in the
// registry, the most urgent first. The caller stores the first that needs no spare node or has one.
func (m *Machine) PlanChanges(id StreamID, version uint64) []Change {
	if s := m.streams[id]; s != nil && s.config.Version == version {
		return s.planChanges()
	}
	return nil
}

// ListChangingStreams returns the streams for which ConfirmVersion or PlanChanges may have an effect.
func (m *Machine) ListChangingStreams() (ids []StreamID) {
	for _, s := range m.order {
		if s.rejoin != nil || len(s.planChanges()) > 0 {
			ids = append(ids, s.id)
		}
	}
	return ids
}

func (s *stream) planChanges() (changes []Change) {
	if !s.member {
		return nil
	}
	if s.mustRecordRejoin() || s.isReadmissionOverdue() {
		return []Change{{IncreasesVersion: true, IsRejoin: s.mustRecordRejoin()}}
	}
	if change := s.planCompletion(); change.EndsReplacement || len(change.Copied) > 0 {
		return []Change{change}
	}
	if s.isRejoinExpected() {
		return nil
	}
	for _, other := range s.peers {
		if !other.Lost && (!other.Draining || s.hasLostPeer()) {
			continue
		}
		if change, isDue := s.planReplacement(other); isDue {
			changes = append(changes, change)
		}
	}
	return changes
}

// planCompletion reports how far this replica has copied the history of its replica index.
func (s *stream) planCompletion() (change Change) {
	if s.config.Joining == s.machine.self {
		// Lost nodes may keep this replica from its repair for any time, and must not block the next replacement.
		isAwaited := func(source *peer) bool { return s.isUnsynced(source) && !source.Lost }
		change.EndsReplacement = s.isVoter() && !slices.ContainsFunc(s.repair.unsynced, isAwaited) ||
			s.hasLostPeer() && !isAwaited(s.machine.getOrAddPeer(s.config.Retiring))
	}
	for _, name := range s.config.listPredecessors() {
		other := s.machine.getOrAddPeer(name)
		if s.isOwnPredecessor(other) && !s.isUnsynced(other) && (name != s.config.Retiring || change.EndsReplacement) {
			change.Copied = append(change.Copied, name)
		}
	}
	return change
}

func (s *stream) planReplacement(replaced *peer) (change Change, isDue bool) {
	// The first retained replica proposes, and the second must be up to take part.
	m := s.machine
	retained := slices.DeleteFunc(slices.Clone(s.config.Replicas), func(name string) bool { return name == replaced.name })
	witness := retained[len(retained)-1]
	if retained[0] != m.self || witness != m.self && m.getOrAddPeer(witness).Silent {
		return Change{}, false
	}
	if replaced.Lost {
		return Change{Replaced: replaced.name, Witness: witness}, s.config.Joining == "" || s.config.Joining == replaced.name
	}
	// A draining replica first hands over its show.
	isServingShow := s.findLiveOriginPeer() == replaced && s.needsOrigin() && m.now < s.follower.heardAt+idleProbeDelay
	// A lost predecessor stays listed through the change, so the drain need not wait for it.
	hasCopiedLiveNodes := s.isVoter() && !s.isSearching() && !s.isConfigAdopted && !slices.ContainsFunc(s.repair.unsynced, func(source *peer) bool { return !source.Lost })
	return Change{Replaced: replaced.name}, s.config.Joining == "" && (s.isRepaired() || hasCopiedLiveNodes) && !isServingShow
}
