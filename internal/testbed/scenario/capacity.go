package scenario

import (
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/media"
)

// EdgeCapacity is the number of viewers that an edge node can serve. Only the
// checker reads it: the nodes have to find their capacity themselves.
type EdgeCapacity struct {
	ViewersPerNode float64 `json:"viewers_per_node,omitempty"`
	// ViewersPerCore applies to the sites that have cpu_cores.
	ViewersPerCore float64 `json:"viewers_per_core,omitempty"`
}

// GetSiteCapacity returns the number of viewers that site can serve at the lowest
// rendition, or +Inf if s states no limit. viewersByGroup is as in GetMeanKbps.
func (s *Scenario) GetSiteCapacity(site topology.Site, viewersByGroup []float64) float64 {
	capacity, nodeCount := math.Inf(1), float64(site.Nodes)
	for _, limit := range []float64{
		float64(site.MaxViewers) * nodeCount, s.EdgeCapacity.ViewersPerNode * nodeCount,
		s.EdgeCapacity.ViewersPerCore * site.CPUCores * nodeCount, site.EgressMbps * 1000 / s.GetMeanKbps(viewersByGroup, media.MaxRenditions-1),
	} {
		if limit > 0 {
			capacity = min(capacity, limit)
		}
	}
	return capacity
}

// GetMeanKbps returns the mean bitrate at rendition of viewersByGroup, which has
// the viewers of each channel group. Without viewers, the groups count equally.
func (s *Scenario) GetMeanKbps(viewersByGroup []float64, rendition int) float64 {
	var kbps, totalWeight float64
	for index, viewers := range viewersByGroup {
		weight := max(viewers, 1e-9)
		kbps, totalWeight = kbps+weight*s.Channels[index].GetKbps(rendition), totalWeight+weight
	}
	return kbps / totalWeight
}

// EstimatePresent returns the expected number of the cohort's viewers at a time
// whose home is the site with index site, and the variance of that number.
func (a *Audience) EstimatePresent(site int, at time.Duration) (mean, variance float64) {
	elapsed, period := at-a.cohort.Start, a.getArrivalPeriod()
	if elapsed < 0 || at > a.cohort.End {
		return 0, 0
	}
	share, total := a.getSiteShare(site), float64(a.ViewerCount())
	if a.cohort.Count == 0 && a.cohort.SessionLength > 0 {
		mean = share * total / period.Seconds() * (a.getMeanStay(elapsed) - a.getMeanStay(max(elapsed-period, 0)))
		return mean, mean
	}
	if elapsed < period {
		total *= float64(elapsed) / float64(period)
	}
	return share * total, share * (1 - share) * total
}

// getMeanStay returns the expected length of a session that is cut off at limit, in seconds.
func (a *Audience) getMeanStay(limit time.Duration) float64 {
	fixed := min(a.cohort.SessionLength, minSessionLength)
	tail := (a.cohort.SessionLength - fixed).Seconds()
	if limit <= fixed || tail == 0 {
		return min(limit, fixed).Seconds()
	}
	return fixed.Seconds() - tail*math.Expm1(-(limit-fixed).Seconds()/tail)
}
