package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// unknownRoundTrip is assumed between regions that the membership does not list.
const unknownRoundTrip = 100 * time.Millisecond

// Members is an immutable, indexed Membership. Callers must not modify the
// slices that its methods return.
type Members struct {
	Membership
	byName     map[string]Node
	byRegion   map[roleKey][]Node
	bySite     map[roleKey][]Node
	regions    []string
	roundTrips map[[2]string]time.Duration
}

type roleKey struct {
	role     Role
	location string
}

// NewMembers indexes membership.
func NewMembers(membership Membership) *Members {
	membership.Nodes = slices.SortedFunc(slices.Values(membership.Nodes), func(a, b Node) int { return cmp.Compare(a.Name, b.Name) })
	members := &Members{
		Membership: membership,
		byName:     make(map[string]Node, len(membership.Nodes)),
		byRegion:   map[roleKey][]Node{},
		bySite:     map[roleKey][]Node{},
		roundTrips: map[[2]string]time.Duration{},
	}
	for _, node := range membership.Nodes {
		members.byName[node.Name] = node
		for _, key := range []roleKey{{node.Role, node.Region}, {node.Role, ""}} {
			members.byRegion[key] = append(members.byRegion[key], node)
		}
		site := roleKey{node.Role, node.Site}
		members.bySite[site] = append(members.bySite[site], node)
		if !slices.Contains(members.regions, node.Region) {
			members.regions = append(members.regions, node.Region)
		}
	}
	slices.Sort(members.regions)
	for _, roundTrip := range membership.RoundTrips {
		duration := time.Duration(roundTrip.Milliseconds * float64(time.Millisecond))
		members.roundTrips[[2]string{roundTrip.From, roundTrip.To}] = duration
		members.roundTrips[[2]string{roundTrip.To, roundTrip.From}] = duration
	}
	return members
}

// FindNode returns the member called name.
func (m *Members) FindNode(name string) (Node, bool) {
	node, found := m.byName[name]
	return node, found
}

// IsRemoved reports whether the node called name is a former member.
func (m *Members) IsRemoved(name string) bool {
	_, isMember := m.byName[name]
	return !isMember && slices.Contains(m.RemovedNodes, name)
}

// WithRole returns every member with role, ordered by name.
func (m *Members) WithRole(role Role) []Node { return m.byRegion[roleKey{role, ""}] }

// InRegion returns the members of region with role, ordered by name.
func (m *Members) InRegion(role Role, region string) []Node { return m.byRegion[roleKey{role, region}] }

// InSite returns the members of site with role, ordered by name.
func (m *Members) InSite(role Role, site string) []Node { return m.bySite[roleKey{role, site}] }

// Regions returns the names of all regions in alphabetical order.
func (m *Members) Regions() []string { return m.regions }

// RoundTrip returns the nominal round-trip time between two regions.
func (m *Members) RoundTrip(from, to string) time.Duration {
	if from == to {
		return 0
	}
	if duration, found := m.roundTrips[[2]string{from, to}]; found {
		return duration
	}
	return unknownRoundTrip
}

// RegionsByDistance returns all regions, nearest to region first.
func (m *Members) RegionsByDistance(region string) []string {
	return slices.SortedStableFunc(slices.Values(m.regions), func(a, b string) int {
		return cmp.Compare(m.RoundTrip(region, a), m.RoundTrip(region, b))
	})
}

// ByDistance returns every member with role, nearest to region first, and
// within a region in the order of RankNodes for key.
func (m *Members) ByDistance(role Role, region, key string) (nodes []Node) {
	for _, candidate := range m.RegionsByDistance(region) {
		nodes = append(nodes, RankNodes(key, m.InRegion(role, candidate))...)
	}
	return nodes
}

// RankNodes returns a copy of nodes in rendezvous hash order for key, with
// draining nodes last. Removing a node changes only the keys that it ranked first for.
//
// A name that ends in a number is hashed by that number, so node 3 of one site
// ranks first for the same keys as node 3 of another. Connections between two
// sites then grow with their size, not with the product of their sizes.
func RankNodes(key string, nodes []Node) []Node {
	keyHash := xxhash.Sum64String(key)
	type scoredNode struct {
		score uint64
		node  *Node
	}
	scored := make([]scoredNode, len(nodes))
	for index := range nodes {
		scored[index] = scoredNode{scoreNode(keyHash, &nodes[index]), &nodes[index]}
	}
	slices.SortFunc(scored, func(a, b scoredNode) int {
		if order := cmp.Compare(a.score, b.score); order != 0 {
			return order
		}
		return cmp.Compare(xxhash.Sum64String(a.node.Name)^keyHash, xxhash.Sum64String(b.node.Name)^keyHash)
	})
	ranked := slices.Grow([]Node(nil), len(nodes))
	for _, next := range scored {
		ranked = append(ranked, *next.node)
	}
	return ranked
}

func scoreNode(keyHash uint64, node *Node) uint64 {
	start := len(node.Name)
	for start > 0 && '0' <= node.Name[start-1] && node.Name[start-1] <= '9' {
		start--
	}
	mixed := (keyHash ^ xxhash.Sum64String(cmp.Or(node.Name[start:], node.Name))) * 0x9e3779b97f4a7c15
	mixed = (mixed ^ mixed>>32) * 0xbf58476d1ce4e5b9 >> 1
	if node.Draining {
		return mixed | 1<<63
	}
	return mixed
}
