package edge

// CountViewers returns the node's push and LL-HLS viewers.
func (s *Service) CountViewers() int { return int(s.pushViewers.Load()) + s.census.Load().hlsViewers }
