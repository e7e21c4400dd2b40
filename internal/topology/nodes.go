package topology

import (
	"fmt"

	"github.com/sobel-market/livedge/internal/cluster"
)

// Node is a member of the cluster that has no addresses yet.
type Node struct {
	cluster.Node
	// Host is the node's machine, or empty if its site lists none.
	Host string
	// SiteLimits are those of an edge node's whole site.
	SiteLimits cluster.SiteLimits
}

// ListNodes returns the nodes of a normalized topology, in the order of the
// file. A node is called SITE-ROLE-INDEX, with INDEX counting from 0.
func (t *Topology) ListNodes() []Node {
	var nodes []Node
	appendNodes := func(template cluster.Node, limits cluster.SiteLimits, count int, hosts []string) {
		for index := range count {
			node := Node{Node: template, SiteLimits: limits}
			node.Name = fmt.Sprintf("%s-%s-%d", node.Site, node.Role, index)
			if len(hosts) > 0 {
				node.Host = hosts[index%len(hosts)]
			}
			nodes = append(nodes, node)
		}
	}
	for index, region := range t.Regions {
		template := cluster.Node{Region: region.Name, Site: region.Name}
		if template.Role = cluster.RoleRegistry; index < t.RegistryNodes {
			appendNodes(template, cluster.SiteLimits{}, 1, region.Hosts)
		}
		template.Role = cluster.RoleController
		appendNodes(template, cluster.SiteLimits{}, region.Controllers, region.Hosts)
		template.Role, template.Capacity = cluster.RoleRegional, region.getCapacity()
		appendNodes(template, cluster.SiteLimits{}, region.Nodes, region.Hosts)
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

func (m Machines) getCapacity() cluster.Capacity {
	return cluster.Capacity{CPUCores: m.CPUCores, MemoryBytes: m.MemoryMB << 20}
}
