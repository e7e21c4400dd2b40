// Package topology describes the regions, sites and capacities of a cluster, as
// an operator or a scenario writes them.
package topology

import (
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/goccy/go-yaml"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/storage/archive"
)

const (
	// minRegionCount is the number of regions that one replica set spans.
	minRegionCount = 3
	// maxRegistryCount is the default number of registry voters.
	maxRegistryCount = 5
	// defaultSiteRoundTrip and defaultRegionRoundTrip are in milliseconds.
	defaultSiteRoundTrip   = 20
	defaultRegionRoundTrip = 100
)

// Topology is the content of a topology file.
type Topology struct {
	Regions    []Region            `json:"regions"`
	RoundTrips []cluster.RoundTrip `json:"round_trips,omitempty"`
	Sites      []Site              `json:"sites"`
	// RegistryNodes is the number of voters, one in each of the first regions.
	// The default is 5, or 3 with fewer than 5 regions. It removes no existing voter.
	RegistryNodes int `json:"registry_nodes,omitempty"`
	// Archive is the file:// or s3:// URL to which every show is copied, or empty.
	Archive string `json:"archive,omitempty"`

	hasDefaultRegistryNodes bool
}

// Region is a regional site. The site has the region's name.
type Region struct {
	Name string `json:"name"`
	// Nodes is the number of regional nodes. The default is 1, or the number of Hosts.
	Nodes int `json:"nodes,omitempty"`
	// Controllers defaults to 1. Other regions' controllers are its standbys.
	Controllers int `json:"controllers,omitempty"`
	// TranscodeCores is that of config.Node, for each regional node.
	TranscodeCores *float64 `json:"transcode_cores,omitempty"`
	Machines       `json:",inline"`
}

// Site is an edge site.
type Site struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	// Nodes is the number of edge nodes. The default is 1, or the number of Hosts.
	Nodes int `json:"nodes,omitempty"`
	// RoundTripMilliseconds is the round-trip time to the regional site. The default is 20.
	RoundTripMilliseconds float64 `json:"round_trip_ms,omitempty"`
	// BackhaulMbps and EgressMbps limit the whole site, in Mbit/s. Zero means no limit.
	BackhaulMbps float64 `json:"backhaul_mbps,omitempty"`
	EgressMbps   float64 `json:"egress_mbps,omitempty"`
	// MaxViewers limits each node. Zero means no limit.
	MaxViewers int `json:"max_viewers,omitempty"`
	// ViewerShare is the site's relative share of viewers. The default is 1.
	ViewerShare float64 `json:"viewer_share,omitempty"`
	Machines    `json:",inline"`
}

// Machines describes where a site's nodes run.
type Machines struct {
	// CPUCores and MemoryMB (in MiB) limit each regional or edge node. Zero means no limit.
	CPUCores float64 `json:"cpu_cores,omitempty"`
	MemoryMB int64   `json:"memory_mb,omitempty"`
	// Hosts are the DNS names or IP addresses of the site's machines, to which
	// new nodes are assigned in turn. A cluster on loopback ignores them.
	Hosts []string `json:"hosts,omitempty"`
}

//go:embed default.yaml
var defaultFile []byte

// Default returns the topology of "livedge up": 3 regions and 6 edge sites.
func Default() Topology {
	var topology Topology
	if err := errors.Join(yaml.UnmarshalWithOptions(defaultFile, &topology, yaml.Strict()), topology.Normalize()); err != nil {
		panic(fmt.Errorf("embedded default topology: %w", err))
	}
	return topology
}

// Load reads and normalizes the topology file at path.
func Load(path string) (Topology, error) {
	var topology Topology
	if err := config.DecodeFile(path, &topology); err != nil {
		return topology, err
	}
	if err := topology.Normalize(); err != nil {
		return topology, fmt.Errorf("%s: %w", path, err)
	}
	return topology, nil
}

// Normalize fills in defaults and validates t. It is idempotent.
func (t *Topology) Normalize() error {
	t.Regions, t.Sites = slices.Clone(t.Regions), slices.Clone(t.Sites)
	for index := range t.Regions {
		region := &t.Regions[index]
		region.Nodes = cmp.Or(region.Nodes, len(region.Hosts), 1)
		region.Controllers = cmp.Or(region.Controllers, 1)
	}
	for index := range t.Sites {
		site := &t.Sites[index]
		site.Nodes = cmp.Or(site.Nodes, len(site.Hosts), 1)
		site.RoundTripMilliseconds = cmp.Or(site.RoundTripMilliseconds, defaultSiteRoundTrip)
		site.ViewerShare = cmp.Or(site.ViewerShare, 1)
	}
	if t.RegistryNodes == 0 {
		t.RegistryNodes, t.hasDefaultRegistryNodes = minRegionCount, true
		if len(t.Regions) >= maxRegistryCount {
			t.RegistryNodes = maxRegistryCount
		}
	}
	if t.Archive != "" {
		if err := archive.ValidateURL(t.Archive); err != nil {
			return err
		}
	}
	return t.validate()
}

// FindSite returns the edge site called name.
func (t *Topology) FindSite(name string) (Site, bool) {
	if index := slices.IndexFunc(t.Sites, func(site Site) bool { return site.Name == name }); index >= 0 {
		return t.Sites[index], true
	}
	return Site{}, false
}

// HasRegion reports whether t has a region called name.
func (t *Topology) HasRegion(name string) bool {
	return slices.ContainsFunc(t.Regions, func(region Region) bool { return region.Name == name })
}

// RoundTrip returns the round-trip time between two regional or edge sites. An
// edge site reaches every other site through its region.
func (t *Topology) RoundTrip(from, to string) time.Duration {
	if from == to {
		return 0
	}
	var milliseconds float64
	regions := [2]string{from, to}
	for index, name := range regions {
		if site, found := t.FindSite(name); found {
			milliseconds += site.RoundTripMilliseconds
			regions[index] = site.Region
		}
	}
	if regions[0] != regions[1] {
		between := float64(defaultRegionRoundTrip)
		for _, roundTrip := range t.RoundTrips {
			if regions == [2]string{roundTrip.From, roundTrip.To} || regions == [2]string{roundTrip.To, roundTrip.From} {
				between = roundTrip.Milliseconds
			}
		}
		milliseconds += between
	}
	return time.Duration(milliseconds * float64(time.Millisecond))
}
