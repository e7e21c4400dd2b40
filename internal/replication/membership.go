package replication

import "slices"

func (s *stream) configure(config Config, isNew bool) {
	isFirst := s.config.Replicas == nil
	if config.Version < s.promisedVersion {
		return
	} else if !isFirst && config.Version == s.config.Version {
		if config.Retiring == "" && s.config.Retiring != "" {
			// What only the retiring node held is now on the one that has joined.
			s.config = config
			s.resumeRepair()
		}
		return
	} else if config.Version > s.promisedVersion {
		s.promisedVersion = config.Version
		s.writePromise()
	}
	// After a skipped version, another node may have held this seat in between.
	isSuccessive := s.isVoter() && config.Version == s.config.Version+1
	isContinuous := isSuccessive || isFirst && isNew && config.Version == 0 && s.promised == 0
	if !slices.Contains(config.Replicas, s.machine.self) {
		s.resign()
	}
	origin := s.config.getOwner(s.promised)
	s.config, s.member, s.peers, s.transfer = config, slices.Contains(config.Replicas, s.machine.self), nil, nil
	for _, name := range config.Replicas {
		if name != s.machine.self {
			s.peers = append(s.peers, s.machine.getOrAddPeer(name))
		}
	}
	if isSuccessive {
		s.transfer = &seatTransfer{}
	}
	s.catchUp, s.campaign, s.unansweredPrepare, s.unansweredCatchUps = nil, nil, nil, nil
	// The proposals of an origin that keeps its seat stay valid.
	if !s.member || !slices.Contains(config.Replicas, origin) {
		s.follower.parked = nil
	}
	if s.member && !isContinuous {
		s.startCatchUp()
	}
	s.resumeRepair()
	s.announceConfig()
	s.machine.effects.OnStatusChange(s.id)
}

func (s *stream) adoptConfig(config Config) {
	if config.Replicas != nil && (config.Version > s.config.Version || s.config.Replicas == nil) {
		s.configure(config, false)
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

// Change is the next step in the replacement of a replica.
type Change struct {
	// Replaced is the node that must lose its seat. If it is empty, the replacement
	// in progress is complete, and Config.Retiring must be cleared.
	Replaced string
	// Witness must confirm that Replaced is silent, unless it is empty.
	Witness string
}

// PlanChange returns the change to version of the stream's Config that this node must store in the registry, if any.
func (m *Machine) PlanChange(id StreamID, version uint64) (Change, bool) {
	s := m.streams[id]
	if s == nil || !s.member || s.config.Version != version {
		return Change{}, false
	}
	// A lost peer may keep this replica from its repair, and cannot be replaced before the retiring node is copied.
	if s.config.Joining == m.self && (s.isRepaired() || s.hasLostPeer() && !s.isUnsynced(m.getOrAddPeer(s.config.Retiring))) {
		return Change{}, true
	}
	seat := slices.IndexFunc(s.peers, func(other *peer) bool { return other.Lost })
	if seat < 0 {
		seat = slices.IndexFunc(s.peers, func(other *peer) bool { return other.Draining })
	}
	if seat < 0 {
		return Change{}, false
	}
	// The first retained replica proposes, and the second must be up to take part.
	replaced := s.peers[seat]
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
	return Change{Replaced: replaced.name}, s.config.Joining == "" && s.isRepaired() && !isServingShow
}
