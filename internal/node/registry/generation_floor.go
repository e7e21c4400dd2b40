package registry

import (
	"encoding/json"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// A restored log does not know the generations that were started after its backup.
// New ones skip them, so that no part URL gets a second content.

const generationFloorKey = "generation-floor"

// generationFloor is the value of generationFloorKey.
type generationFloor struct {
	Generation uint32 `json:"generation"`
}

// GetGenerationFloor returns the least generation that a channel of state may start.
func GetGenerationFloor(state *cluster.Directory) uint32 {
	var floor generationFloor
	_ = json.Unmarshal(state.FindSetting(generationFloorKey).Value, &floor) // The setting may not exist.
	return floor.Generation
}

// NewGenerationFloor returns the setting at revision for which GetGenerationFloor returns generation.
func NewGenerationFloor(generation uint32, revision int64) cluster.Setting {
	value, _ := json.Marshal(generationFloor{generation}) // A number always encodes.
	return cluster.Setting{Key: generationFloorKey, Revision: revision, Value: value}
}

// raiseGeneration applies the floor to channel if it starts a generation, and reports whether that has changed it.
func raiseGeneration(state *cluster.Directory, channel *cluster.Channel) bool {
	current := state.GetChannelRecord(channel.ID)
	if current.Revision > 0 && current.Generation == channel.Generation {
		return false
	}
	floor := GetGenerationFloor(state)
	isBelow := channel.Generation < floor
	channel.Generation = max(channel.Generation, floor)
	return isBelow
}
