package topology

import (
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// Node is a member of the cluster that has no addresses yet.
type Node struct {
	cluster.Node
	// Host is the node's machine, or empty if its site lists none.
	Host string
	// SiteLimits are those of an edge node's whole site.
	SiteLimits cluster.SiteLimits
	// TranscodeCores is that of a regional node's Region.
	TranscodeCores *float64
}

// ListNodes returns the nodes of a normalized topology, in the order of the
// file. A node is called SITE-ROLE-INDEX, with INDEX counting from 0.
func (t *Topology) ListNodes() []Node { return t.AssignNodes(nil) }

// AssignNodes is ListNodes for a cluster that has the members previous. A member whose host
// is still listed keeps its name and host, unless a lower count drops the highest indexes.
func (t *Topology) AssignNodes(previous []cluster.Node) []Node {
	var nodes []Node
	appendNodes := func(template cluster.Node, limits cluster.SiteLimits, count int, hosts []string) {
		prefix := fmt.Sprintf("%s-%s-", template.Site, template.Role)
		assigned := assignHosts(findHosts(previous, prefix), count, hosts)
		for _, index := range slices.Sorted(maps.Keys(assigned)) {
			node := Node{Node: template, Host: assigned[index], SiteLimits: limits}
			node.Name = prefix + strconv.Itoa(index)
			nodes = append(nodes, node)
		}
	}
	registryRegions := t.selectRegistryRegions(previous)
	for _, region := range t.Regions {
		template := cluster.Node{Region: region.Name, Site: region.Name}
		if template.Role = cluster.RoleRegistry; slices.Contains(registryRegions, region.Name) {
			appendNodes(template, cluster.SiteLimits{}, 1, region.Hosts)
		}
		template.Role = cluster.RoleController
		appendNodes(template, cluster.SiteLimits{}, region.Controllers, region.Hosts)
		template.Role, template.Capacity = cluster.RoleRegional, region.getCapacity()
		first := len(nodes)
		appendNodes(template, cluster.SiteLimits{}, region.Nodes, region.Hosts)
		for position := first; position < len(nodes); position++ {
			nodes[position].TranscodeCores = region.TranscodeCores
		}
	}
	for _, site := range t.Sites {
		capacity := site.getCapacity()
		limits := cluster.SiteLimits{BackhaulBitsPerSecond: int64(site.BackhaulMbps * 1e6), EgressBitsPerSecond: int64(site.EgressMbps * 1e6)}
		limits.SetShare(&capacity, site.Nodes)
		capacity.Viewers = site.MaxViewers
		appendNodes(cluster.Node{Role: cluster.RoleEdge, Region: site.Region, Site: site.Name, Capacity: capacity}, limits, site.Nodes, site.Hosts)
	}
	return nodes
}

// selectRegistryRegions returns the regions that have a registry member. Those of previous come before all others.
func (t *Topology) selectRegistryRegions(previous []cluster.Node) []string {
	var kept, others []string
	for _, region := range t.Regions {
		if slices.ContainsFunc(previous, func(node cluster.Node) bool { return node.Role == cluster.RoleRegistry && node.Region == region.Name }) {
			kept = append(kept, region.Name)
		} else {
			others = append(others, region.Name)
		}
	}
	count := min(t.RegistryNodes, len(t.Regions))
	if t.hasDefaultRegistryNodes {
		count = max(count, len(kept))
	}
	return append(kept, others...)[:count]
}

// ListHosts returns the hosts of the region or edge site called name.
func (t *Topology) ListHosts(name string) []string {
	if index := slices.IndexFunc(t.Regions, func(region Region) bool { return region.Name == name }); index >= 0 {
		return t.Regions[index].Hosts
	} else if index := slices.IndexFunc(t.Sites, func(site Site) bool { return site.Name == name }); index >= 0 {
		return t.Sites[index].Hosts
	}
	return nil
}

// findHosts returns the host of each of members whose name is prefix and an index, by that index.
func findHosts(members []cluster.Node, prefix string) map[int]string {
	hosts := map[int]string{}
	for _, member := range members {
		suffix, hasPrefix := strings.CutPrefix(member.Name, prefix)
		if index, err := strconv.Atoi(suffix); hasPrefix && err == nil {
			hosts[index], _, _ = net.SplitHostPort(member.PeerAddress) // An invalid address matches no host.
		}
	}
	return hosts
}

// assignHosts returns the hosts of count nodes by index. It keeps those of previous that are
// in hosts. Each further node gets the host with the fewest nodes, and the lowest
// remaining index of previous, which may have a backup, or else the lowest free one.
func assignHosts(previous map[int]string, count int, hosts []string) map[int]string {
	if len(hosts) == 0 {
		hosts = []string{""}
	}
	assigned, nodeCounts := map[int]string{}, make([]int, len(hosts))
	assignHost := func(index int, isEligible func(host string) bool) {
		chosen := -1
		for position, host := range hosts {
			if isEligible(host) && (chosen < 0 || nodeCounts[position] < nodeCounts[chosen]) {
				chosen = position
			}
		}
		if _, isTaken := assigned[index]; chosen >= 0 && !isTaken && len(assigned) < count {
			assigned[index] = hosts[chosen]
			nodeCounts[chosen]++
		}
	}
	for _, index := range slices.Sorted(maps.Keys(previous)) {
		assignHost(index, func(host string) bool { return host == previous[index] })
	}
	for _, index := range slices.Sorted(maps.Keys(previous)) {
		assignHost(index, func(string) bool { return true })
	}
	for index := range count {
		assignHost(index, func(string) bool { return true })
	}
	return assigned
}

func (m Machines) getCapacity() cluster.Capacity {
	return cluster.Capacity{CPUCores: m.CPUCores, MemoryBytes: m.MemoryMB << 20}
}
