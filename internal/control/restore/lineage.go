package restore

import (
	"slices"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/registry"
)

// buildLineage returns the generations of each cluster that the backup, a surviving directory or the members file describes, and of their lineages.
func buildLineage(in inputs) cluster.Lineage {
	var lineage cluster.Lineage
	if last := in.members.LastRestore; in.members.ClusterID != 0 {
		lineage = append(lineage, last.Lineage.ApplyDefault(last.GenerationFloor)...)
		lineage = append(lineage, estimateGenerationRange(last.GenerationFloor, last.GenerationFloor))
	}
	for _, state := range append([]cluster.Update{in.backup}, in.survivors...) {
		directory := newDirectory(state)
		floor := registry.GetGenerationFloor(directory)
		lineage = append(lineage, directory.GetLineage(floor)...)
		lineage = append(lineage, estimateGenerationRange(floor, findHighestGeneration(state)))
	}
	return lineage.MergeRanges()
}

// listAncestorIDs returns the sorted IDs of the clusters of buildLineage.
func listAncestorIDs(in inputs) []uint64 {
	ids := append(slices.Clone(in.members.LastRestore.AncestorIDs), in.members.ClusterID)
	for _, state := range append([]cluster.Update{in.backup}, in.survivors...) {
		ids = append(append(ids, state.GetClusterID()), newDirectory(cluster.Update{Settings: state.Settings}).ListAncestorIDs()...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// estimateGenerationRange returns the generations of a cluster whose generation floor is floor, and that has started at least highest.
// No restore of it has a floor below floor+minGenerationSkip. Past that, half of the skip is for
// the generations after highest, and half for those between highest and an earlier backup that was tested.
func estimateGenerationRange(floor, highest uint32) cluster.GenerationRange {
	return cluster.GenerationRange{First: floor, End: max(floor+minGenerationSkip, highest+minGenerationSkip/2)}
}

// findHighestGeneration returns the highest generation of a channel in state, or its generation floor if that is higher.
func findHighestGeneration(state cluster.Update) uint32 {
	highest := registry.GetGenerationFloor(newDirectory(state))
	for _, channel := range state.Channels {
		highest = max(highest, channel.Generation)
	}
	return highest
}
