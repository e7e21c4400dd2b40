package cluster

// SiteLimits are the capacities that an edge site's nodes share. Zero means no stated limit.
type SiteLimits struct {
	BackhaulBitsPerSecond int64 `json:"backhaul_bits_per_second,omitempty"`
	EgressBitsPerSecond   int64 `json:"egress_bits_per_second,omitempty"`
}

// Member is the content of a member.json.
type Member struct {
	Node
	SiteLimits SiteLimits `json:"site_limits,omitzero"`
	// RoundTrips are those between the node's region and others.
	RoundTrips []RoundTrip `json:"round_trips,omitempty"`
	// SecretFingerprints identify the API tokens and playback keys in the node's files.
	SecretFingerprints []string `json:"secret_fingerprints,omitempty"`
}

// SetShare gives capacity one of nodeCount equal shares of each stated limit.
func (l SiteLimits) SetShare(capacity *Capacity, nodeCount int) {
	if l.BackhaulBitsPerSecond > 0 {
		capacity.BackhaulBitsPerSecond = l.BackhaulBitsPerSecond / int64(nodeCount)
	}
	if l.EgressBitsPerSecond > 0 {
		capacity.EgressBitsPerSecond = l.EgressBitsPerSecond / int64(nodeCount)
	}
}

func (m *Membership) listEdges(site string) (nodes []*Node) {
	for index := range m.Nodes {
		if node := &m.Nodes[index]; node.Role == RoleEdge && node.Site == site {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// SumSiteLimits adds up the shares of the edge nodes of site.
func (m *Membership) SumSiteLimits(site string) (limits SiteLimits) {
	for _, node := range m.listEdges(site) {
		limits.BackhaulBitsPerSecond += node.Capacity.BackhaulBitsPerSecond
		limits.EgressBitsPerSecond += node.Capacity.EgressBitsPerSecond
	}
	return limits
}

// DivideSiteLimits divides each stated limit evenly among the edge nodes of site.
func (m *Membership) DivideSiteLimits(site string, limits SiteLimits) {
	nodes := m.listEdges(site)
	for _, node := range nodes {
		limits.SetShare(&node.Capacity, len(nodes))
	}
}
