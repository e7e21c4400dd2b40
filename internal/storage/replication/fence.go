package replication

import "slices"

// listUnfencedHolders returns the other nodes that may still vote or accept in any version of the stream.
func (s *stream) listUnfencedHolders() []*peer {
	holders := slices.Clone(s.peers)
	for _, name := range s.config.listPredecessors() {
		holders = append(holders, s.machine.getOrAddPeer(name))
	}
	return slices.DeleteFunc(holders, func(other *peer) bool { return other.Removed || slices.Contains(s.sealedPeers, other) })
}

// isFenced reports whether too few nodes are left to save a slot. A sealed node that
// restarts must catch up from another one, and so is sealed again, or must first increase the Config's version.
func (s *stream) isFenced() bool {
	return s.member && s.ambiguous && !s.isConfigAdopted && len(s.listUnfencedHolders()) < 2
}

// requestSeals asks the other holders of a sealed stream to confirm the seal, until the stream is fenced.
func (s *stream) requestSeals() {
	if !s.ambiguous || s.machine.now < s.sealRequestAt {
		return
	}
	if s.sealRequestAt = s.machine.now + sweepInterval; s.isFenced() {
		return
	}
	for _, other := range s.listUnfencedHolders() {
		// The catch-up asks the peers. A predecessor may not know that it has lost its replica index.
		if !other.Silent && !slices.Contains(s.peers, other) {
			s.send(other, Message{kind: typeCatchUp, config: s.config, flags: flagAmbiguous})
		}
	}
}

// Seal ends a stream that has lost its quorum, if enough nodes answer to make it Status.Fenced.
// Two silent nodes may be saving on the other side of a partition, so their stream is left as it is.
func (m *Machine) Seal(id StreamID) {
	s := m.wakeStream(id)
	if s == nil || !s.hasLostQuorum() || s.delaySeal() {
		return
	}
	if silentHolders := slices.DeleteFunc(s.listUnfencedHolders(), func(other *peer) bool { return !other.Silent }); len(silentHolders) < 2 {
		s.seal()
	}
}
