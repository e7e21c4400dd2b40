package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A follower that waited for the flush would park a backlog's entries, and drop all but parkedLimit.
func TestFirstEntryOfEveryGenerationIsAParentBeforeItsFlush(t *testing.T) {
	for generation := range uint32(2) {
		follower := stream{log: newSlotLog(generation)}
		index := follower.log.firstIndex
		follower.log.setTerms(&Record{Slot: Slot{Index: index}, Term: 7, Saved: true})
		require.True(t, follower.isParentSaved(&Record{Slot: Slot{Index: index + 1}, Term: 7, PreviousTerm: 7}), "generation %d", generation)
	}
}
