package registry

import (
	"encoding/json"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// incarnationsKey is the setting with the revision at which each member was added.
// The members of a new cluster, and those that an earlier release added, are not in it.
const incarnationsKey = "registry-incarnations"

func readIncarnations(state *cluster.Directory) map[string]int64 {
	incarnations := map[string]int64{}
	_ = json.Unmarshal(state.FindSetting(incarnationsKey).Value, &incarnations) // The setting may not exist.
	return incarnations
}

// buildIncarnations returns the setting after next replaces the membership of state at revision.
// A removed member keeps its entry, since it is a voter until the leader has removed that too.
func buildIncarnations(state *cluster.Directory, next *cluster.Membership, revision int64) cluster.Setting {
	incarnations := readIncarnations(state)
	for _, node := range next.Nodes {
		if previous, _ := state.Members().FindNode(node.Name); node.Role == cluster.RoleRegistry && previous.Role != cluster.RoleRegistry {
			incarnations[node.Name] = revision
		}
	}
	value, _ := json.Marshal(incarnations) // A map of integers always encodes.
	return cluster.Setting{Key: incarnationsKey, Revision: revision, Value: value}
}

// getRaftID returns another ID for each time that a member is added, as Raft
// requires. It avoids 0 and the largest values, which Raft reserves.
func getRaftID(name string, incarnations map[string]int64) uint64 {
	if revision, found := incarnations[name]; found {
		name = fmt.Sprint(name, "/", revision)
	}
	return xxhash.Sum64String(name)>>1 | 1
}
