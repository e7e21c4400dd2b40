package replication

import "slices"

// maxRelayedBacklog is the number of unsaved entries, about 1 s, above which the link to the entry relay does not carry the audio.
const maxRelayedBacklog = 5

// selectEntryRelay returns the follower that forwards entries to the other one, or nil if each gets its own copy.
// A link's rate follows its demand over seconds, so each change delays audio. The relay therefore
// changes only for a follower that keeps up, or for a link with room for video once entries are late.
func (s *stream) selectEntryRelay() *peer {
	if slices.ContainsFunc(s.peers, func(other *peer) bool { return other.Silent || !other.Congested }) {
		return nil
	}
	origin := s.origin
	if relay := origin.entryRelay; !slices.Contains(s.peers, relay) || relay.Lag > overloadLag {
		origin.entryRelay = slices.MinFunc(s.peers, comparePeers)
	}
	if origin.entryRelay.AudioOnly && len(origin.unsaved) > maxRelayedBacklog {
		if position := slices.IndexFunc(s.peers, func(other *peer) bool { return !other.AudioOnly }); position >= 0 {
			origin.entryRelay, origin.resendAt = s.peers[position], s.machine.now
		}
	}
	return origin.entryRelay
}
