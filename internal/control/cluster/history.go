package cluster

import "slices"

// maxDeletedHistories bounds Channel.DeletedHistories.
const maxDeletedHistories = 4

// History locates the recordings of one channel among those that have had its ID.
type History struct {
	// FirstGeneration is the result of Channel.GetFirstGeneration, which identifies the channel.
	FirstGeneration uint32 `json:"first_generation"`
	// Sets are in order of generation.
	Sets []ReplicaSet `json:"sets"`
}

// ListHistories returns c.DeletedHistories and then the history of c itself, which may be a tombstone.
func (c *Channel) ListHistories() []History {
	return append(slices.Clip(c.DeletedHistories), History{c.GetFirstGeneration(), append(slices.Clip(c.EarlierSets), c.ReplicaSet)})
}

// ListInheritedHistories returns the DeletedHistories of the channel that replaces the tombstone c.
// It omits a channel with one generation, which each backup of that channel lists.
func (c *Channel) ListInheritedHistories() []History {
	if c.Generation == c.GetFirstGeneration() {
		return c.DeletedHistories
	}
	histories := c.ListHistories()
	return histories[max(0, len(histories)-maxDeletedHistories):]
}
