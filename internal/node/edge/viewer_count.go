package edge

// CountViewers returns the node's push and LL-HLS viewers.
func (s *Service) CountViewers() int { return int(s.pushViewers.Load()) + s.census.Load().hlsViewers }

// countPendingJoins returns the admitted LL-HLS joins that CountViewers does not include yet.
func (s *Service) countPendingJoins() int {
	return int(s.waitingJoins.Load()+s.recentJoins.Load()) + s.census.Load().uncountedJoins
}
