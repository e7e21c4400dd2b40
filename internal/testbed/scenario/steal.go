package scenario

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/topology"
)

const (
	// minStopLength is the least Fault.StopLength that signals can follow.
	minStopLength = 5 * time.Millisecond
	// maxStopFactor is the longest random stop or run, as a multiple of its mean.
	maxStopFactor = 5
)

// ListStops returns the periods in which the faults of kind FaultSteal stop node, in order and without overlaps.
func (s *Scenario) ListStops(node cluster.Node) []Window {
	nodeIndex := slices.IndexFunc(s.Topology.ListNodes(), func(other topology.Node) bool { return other.Name == node.Name })
	var stops []Window
	for faultIndex, fault := range s.Faults {
		if fault.Kind != FaultSteal || !fault.Target.Contains(node) {
			continue
		}
		// Indexes 0 and 1 of the stream have other uses.
		random := s.NewRandom(streamFaults, (faultIndex+1)<<20|nodeIndex)
		drawLength := func(mean float64) time.Duration {
			if fault.IsRegular {
				return time.Duration(mean)
			}
			// The limit keeps a stop from becoming a pause, which is another fault.
			return time.Duration(mean * min(random.ExpFloat64(), maxStopFactor))
		}
		end := min(fault.End(), s.Duration)
		for at := fault.At; at < end; at += drawLength(float64(fault.StopLength) * (1 - fault.TimeShare) / fault.TimeShare) {
			stop := Window{From: at, To: min(at+drawLength(float64(fault.StopLength)), end)}
			stops, at = append(stops, stop), stop.To
		}
	}
	return mergeWindows(stops)
}

func mergeWindows(windows []Window) (merged []Window) {
	slices.SortFunc(windows, func(a, b Window) int { return cmp.Compare(a.From, b.From) })
	for _, window := range windows {
		if last := len(merged) - 1; last >= 0 && window.From <= merged[last].To {
			merged[last].To = max(merged[last].To, window.To)
		} else {
			merged = append(merged, window)
		}
	}
	return merged
}
