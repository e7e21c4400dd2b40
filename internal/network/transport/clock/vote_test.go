package clock

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

func buildMembers(regionCount int) *cluster.Members {
	var membership cluster.Membership
	for index := range regionCount {
		region := fmt.Sprint("region", index)
		for _, role := range []cluster.Role{cluster.RoleRegional, cluster.RoleController, cluster.RoleRegistry} {
			membership.Nodes = append(membership.Nodes, cluster.Node{Name: region + "-" + string(role), Role: role, Region: region, Site: region})
		}
		membership.Nodes = append(membership.Nodes, cluster.Node{Name: region + "-edge", Role: cluster.RoleEdge, Region: region, Site: region + "-edge"})
	}
	return cluster.NewMembers(membership)
}

// Every node keeps the right time while any region's clocks are wrong, whichever regions it reaches.
func TestOneRegionNeverMovesClusterTime(t *testing.T) {
	for regionCount := 3; regionCount <= 6; regionCount++ {
		members := buildMembers(regionCount)
		regions := members.RegionsByDistance("region0")
		for _, self := range members.Nodes[:4] {
			for _, wrongRegion := range regions {
				for reachableSet := range 1 << regionCount {
					synctest.Test(t, func(t *testing.T) {
						clock, references := New(), SelectReferences(members, self)
						clock.SetReferences(references)
						if self.Region == wrongRegion {
							clock.InjectFault(2*time.Hour, 0)
						}
						for _, reference := range references {
							wall := time.Now()
							if reference.Region == wrongRegion {
								wall = wall.Add(2 * time.Hour)
							}
							if reachableSet>>slices.Index(regions, reference.Region)&1 == 1 {
								clock.AddSample(reference.Name, wall, 0)
							}
						}
						clock.Synchronize()
						require.Zero(t, time.Until(clock.Now()), "%s with %s wrong, reaching %b of %d regions", self.Name, wrongRegion, reachableSet, regionCount)
					})
				}
			}
		}
	}
}

func TestClocksThatAllDisagreeFollowTheMedian(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.InDelta(t, time.Minute, runClock(t, New(), 1, time.Minute, time.Hour), float64(time.Millisecond))
	})
}
