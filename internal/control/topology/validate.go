package topology

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

func (t *Topology) validate() error {
	if len(t.Regions) < minRegionCount {
		return fmt.Errorf("regions has %d elements and needs at least %d, one for each replica", len(t.Regions), minRegionCount)
	}
	if len(t.Sites) == 0 {
		return errors.New("sites must have at least one edge site")
	}
	if t.RegistryNodes < 1 || t.RegistryNodes > len(t.Regions) {
		return fmt.Errorf("registry_nodes %d must be from 1 to the number of regions, %d", t.RegistryNodes, len(t.Regions))
	}
	names := nameSet{}
	for index, region := range t.Regions {
		if err := errors.Join(names.add(region.Name), region.validate(), requireNonNegative("transcode_cores", *cmp.Or(region.TranscodeCores, new(0.0))),
			requireNonNegative("nodes", region.Nodes), requireNonNegative("controllers", region.Controllers)); err != nil {
			return fmt.Errorf("regions[%d]: %w", index, err)
		}
	}
	for index, site := range t.Sites {
		if err := errors.Join(names.add(site.Name), site.validate(), t.requireRegion("region", site.Region),
			requireNonNegative("nodes", site.Nodes), requireNonNegative("round_trip_ms", site.RoundTripMilliseconds),
			requireNonNegative("backhaul_mbps", site.BackhaulMbps), requireNonNegative("egress_mbps", site.EgressMbps),
			requireNonNegative("max_viewers", site.MaxViewers), requireNonNegative("viewer_share", site.ViewerShare)); err != nil {
			return fmt.Errorf("sites[%d]: %w", index, err)
		}
	}
	for index, roundTrip := range t.RoundTrips {
		if err := errors.Join(t.requireRegion("from", roundTrip.From), t.requireRegion("to", roundTrip.To),
			roundTrip.ValidateDuration()); err != nil {
			return fmt.Errorf("round_trips[%d]: %w", index, err)
		}
	}
	nodeNames := nameSet{}
	for _, node := range t.ListNodes() {
		if err := nodeNames.add(node.Name); err != nil {
			return fmt.Errorf("node of site %q: %w", node.Site, err)
		}
	}
	return nil
}

func (t *Topology) requireRegion(parameter, name string) error {
	if !t.HasRegion(name) {
		return fmt.Errorf("%s %q is not in regions", parameter, name)
	}
	return nil
}

func (m Machines) validate() error {
	return errors.Join(requireNonNegative("cpu_cores", m.CPUCores), requireNonNegative("memory_mb", m.MemoryMB))
}

func requireNonNegative[T int | int64 | float64](parameter string, value T) error {
	if value >= 0 {
		return nil
	}
	return fmt.Errorf("%s %v must not be negative", parameter, value)
}

type nameSet map[string]bool

func (s nameSet) add(name string) error {
	if s[name] {
		return fmt.Errorf("name %q is used twice", name)
	}
	s[name] = true
	return cluster.ValidateName("name", name)
}
