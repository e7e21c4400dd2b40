package edge

import "time"

// joinStartDelay is the usual time from a multivariant playlist until its viewer fetches parts.
const joinStartDelay = 300 * time.Millisecond

// recordJoin counts an answered request for a multivariant playlist.
func (s *Service) recordJoin() {
	s.recentJoins.Add(1)
	s.recentJoinAbsence.Add(int64(min(max(s.now().Sub(s.census.Load().time), 0), censusInterval) + joinStartDelay))
}

// CountViewers returns the node's push and LL-HLS viewers.
func (s *Service) CountViewers() int { return int(s.pushViewers.Load()) + s.census.Load().hlsViewers }

// countPendingJoins returns the admitted LL-HLS joins that CountViewers does not include yet.
func (s *Service) countPendingJoins() int {
	return int(s.waitingJoins.Load()+s.recentJoins.Load()) + s.census.Load().uncountedJoins
}
