package replica

import (
	"slices"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// HasBaseline reports whether the node has read the registry since its start.
func (s *Service) HasBaseline() bool { return s.baselineChannels.Load() != nil }

// MayHaveHeld reports whether an earlier process of this node may have been a replica of the channel called id.
func (s *Service) MayHaveHeld(id string) bool {
	if channels := s.baselineChannels.Load(); channels != nil {
		return (*channels)[id]
	}
	channel, found := s.env.Directory.FindChannel(id)
	return !found || IsHolder(channel, s.env.Self.Name)
}

// IsHolder reports whether any generation of channel lists the node called name.
func IsHolder(channel *cluster.Channel, name string) bool {
	return slices.ContainsFunc(listReplicaSets(channel), func(set cluster.ReplicaSet) bool { return slices.Contains(set.ListHolders(), name) })
}

// HasCaughtUpWithout reports whether this process has caught up in the channel's current generation without any message from peer.
func (s *Service) HasCaughtUpWithout(channel, peer string) (isCaughtUp bool) {
	stream, _ := s.findCurrentStream(channel)
	s.call(channel, func() { isCaughtUp = !s.senders[peer] && s.machine.GetStatus(stream).CaughtUp })
	return isCaughtUp
}
