package cluster

import (
	"cmp"
	"encoding/json"
	"slices"
)

// The keys of the settings that the last restore has computed.
const (
	lineageSettingKey     = "lineage"
	ancestorIDsSettingKey = "ancestor_ids"
)

// GenerationRange is the generations from First to before End.
type GenerationRange struct {
	First uint32 `json:"first"`
	End   uint32 `json:"end"`
}

// Lineage has the generations of the clusters that a cluster was restored from. Any other generation
// below its generation floor is that of another restore of one of those clusters, such as a test of a backup.
// The ranges are estimates, for the entries that name no cluster.
type Lineage []GenerationRange

// HasGeneration reports whether a range of l contains generation.
func (l Lineage) HasGeneration(generation uint32) bool {
	return slices.ContainsFunc(l, func(r GenerationRange) bool { return r.First <= generation && generation < r.End })
}

// MergeRanges returns the generations of l as sorted ranges that neither overlap nor adjoin.
func (l Lineage) MergeRanges() (merged Lineage) {
	for _, next := range slices.SortedFunc(slices.Values(l), func(a, b GenerationRange) int { return cmp.Compare(a.First, b.First) }) {
		if last := len(merged) - 1; last >= 0 && next.First <= merged[last].End {
			merged[last].End = max(merged[last].End, next.End)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// ApplyDefault returns l, or all generations below floor if l is empty, as after a restore by release 5237dcef or earlier.
func (l Lineage) ApplyDefault(floor uint32) Lineage {
	if len(l) == 0 {
		return Lineage{{End: floor}}
	}
	return l
}

// NewLineageSetting returns the setting at revision for which GetLineage returns lineage.
func NewLineageSetting(lineage Lineage, revision int64) Setting {
	value, _ := json.Marshal(lineage) // Numbers always encode.
	return Setting{Key: lineageSettingKey, Revision: revision, Value: value}
}

// GetLineage returns the lineage of the cluster, whose generation floor is floor.
func (d *Directory) GetLineage(floor uint32) Lineage {
	var lineage Lineage
	_ = json.Unmarshal(d.FindSetting(lineageSettingKey).Value, &lineage) // The setting may not exist.
	return lineage.ApplyDefault(floor)
}

// NewAncestorIDsSetting returns the setting at revision for which ListAncestorIDs returns ids.
func NewAncestorIDsSetting(ids []uint64, revision int64) Setting {
	value, _ := json.Marshal(ids) // Numbers always encode.
	return Setting{Key: ancestorIDsSettingKey, Revision: revision, Value: value}
}

// ListAncestorIDs returns the IDs of the clusters that the cluster was restored from.
func (d *Directory) ListAncestorIDs() (ids []uint64) {
	_ = json.Unmarshal(d.FindSetting(ancestorIDsSettingKey).Value, &ids) // The setting may not exist.
	return ids
}

// IsInLineage reports whether an entry of generation, which names clusterID as its writer, is of this cluster or of one that it was restored from.
// floor is the generation floor.
func (d *Directory) IsInLineage(clusterID uint64, generation, floor uint32) bool {
	switch {
	case generation >= floor:
		return clusterID == 0 || clusterID == d.Members().ClusterID
	case clusterID == 0:
		return d.GetLineage(floor).HasGeneration(generation)
	}
	return slices.Contains(d.ListAncestorIDs(), clusterID)
}
