package emulator

import (
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/topology"
)

const (
	// hostPrefix starts the SOCKS user name of a client in a region, and the name of its site in counters.
	hostPrefix = "region:"
	// maxFaultCount limits the faults that exist at once.
	maxFaultCount = 1024
	// largeClusterDeliveryInterval separates the deliveries to each node of a
	// cluster with more than nodesPerProcess nodes. A node then wakes once for many
	// messages, which is most of its cost when hundreds share a machine.
	largeClusterDeliveryInterval = 50 * time.Millisecond
)

// activeFault is a fault that applies now. Slot selects the state of its caps.
type activeFault struct {
	Fault
	Slot int `json:"slot"`
}

// snapshot is an immutable set of active faults.
type snapshot struct {
	faults  []activeFault
	changed chan struct{}
}

// network computes the paths between the endpoints of a topology.
type network struct {
	topology topology.Topology
	// byName has the nodes and one host for each region. byAddress has the nodes under every host:port of theirs.
	byName, byAddress map[string]cluster.Node
	sites             []string
	deliveryInterval  time.Duration
	// counters, faultCaps and backhaulCaps are in memory that the emulator's
	// processes share. Caps come in pairs, outbound and inbound.
	counters                []atomic.Int64
	faultCaps, backhaulCaps []capState
	current                 atomic.Pointer[snapshot]
}

// newNetwork takes the memory for its shared state from allocate.
func newNetwork(description topology.Topology, nodes []cluster.Node, allocate func(count int) ([]atomic.Int64, error)) (*network, error) {
	n := &network{topology: description, byName: map[string]cluster.Node{}, byAddress: map[string]cluster.Node{}}
	for _, node := range nodes {
		host := cluster.Node{Name: hostPrefix + node.Region, Region: node.Region, Site: hostPrefix + node.Region}
		n.byName[node.Name], n.byName[host.Name] = node, host
		n.sites = append(n.sites, node.Site, host.Site)
		n.byAddress[node.PeerAddress] = node
		for _, rawURL := range []string{node.APIURL, node.RTMPURL, node.RTMPSURL, node.PublishURL, node.HTTPURL, node.HTTPSURL} {
			if parsed, err := url.Parse(rawURL); err == nil && parsed.Host != "" {
				n.byAddress[parsed.Host] = node
			}
		}
	}
	if len(nodes) > nodesPerProcess {
		n.deliveryInterval = largeClusterDeliveryInterval
	}
	slices.Sort(n.sites)
	n.sites = slices.Compact(n.sites)
	capCount, counterCount := 2*maxFaultCount+2*len(n.sites), len(n.sites)*len(n.sites)
	memory, err := allocate(counterCount + capCount*int(unsafe.Sizeof(capState{})/unsafe.Sizeof(atomic.Int64{})))
	if err != nil {
		return nil, err
	}
	caps := unsafe.Slice((*capState)(unsafe.Pointer(&memory[counterCount])), capCount)
	n.counters, n.faultCaps, n.backhaulCaps = memory[:counterCount], caps[:2*maxFaultCount], caps[2*maxFaultCount:]
	n.current.Store(&snapshot{changed: make(chan struct{})})
	return n, nil
}

func (n *network) setFaults(faults []activeFault) {
	close(n.current.Swap(&snapshot{faults: faults, changed: make(chan struct{})}).changed)
}

func (n *network) findSiteIndex(site string) int {
	index, _ := slices.BinarySearch(n.sites, site)
	return index
}

func (n *network) newRoute(source, destination cluster.Node) route {
	return route{
		findPath: func() *path { return n.computePath(source, destination) },
		counter:  &n.counters[n.findSiteIndex(source.Site)*len(n.sites)+n.findSiteIndex(destination.Site)],
	}
}

func (n *network) computePath(source, destination cluster.Node) *path {
	current := n.current.Load()
	// A host is as far from everything as its region's regional site.
	roundTrip := n.topology.RoundTrip(strings.TrimPrefix(source.Site, hostPrefix), strings.TrimPrefix(destination.Site, hostPrefix))
	result := &path{delay: (roundTrip / 2).Round(time.Microsecond), changed: current.changed}
	// Regional nodes and edges take turns, each at an instant at which their timers wake them anyway.
	if result.deliveryInterval = n.deliveryInterval; destination.Role == cluster.RoleRegional {
		result.deliveryPhase = n.deliveryInterval / 2
	}
	for offset, endpoint := range []cluster.Node{source, destination} {
		if site, found := n.topology.FindSite(endpoint.Site); found && source.Site != destination.Site {
			result.add(Conditions{Mbps: site.BackhaulMbps}, &n.backhaulCaps[2*n.findSiteIndex(site.Name)+offset])
		}
	}
	for _, fault := range current.faults {
		if offset := slices.Index([]string{Outbound, Inbound}, fault.classifyLink(source, destination)); offset >= 0 {
			result.add(fault.Conditions, &n.faultCaps[2*fault.Slot+offset])
		}
	}
	return result
}

// LinkCounter is the traffic from one site to another since the emulator started.
// The hosts of a region count as the site region:NAME.
type LinkCounter struct {
	From  string `json:"from"`
	To    string `json:"to"`
	Bytes int64  `json:"bytes"`
}

func (n *network) listCounters() []LinkCounter {
	counters := []LinkCounter{}
	for index := range n.counters {
		if bytes := n.counters[index].Load(); bytes > 0 {
			counters = append(counters, LinkCounter{n.sites[index/len(n.sites)], n.sites[index%len(n.sites)], bytes})
		}
	}
	return counters
}
