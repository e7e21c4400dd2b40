package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// In the simulation, a part of TrackVideo0 is late: its entry does not name its frames. The host omits a quarter of them.
func TestLatePartThatALoneReplicaServedSurvivesTheLossOfItsDisk(t *testing.T) {
	knownbug.ExpectFailure(t, "LOSS-9", func(t *testing.T) {
		s := startQuietStream(t)
		getTopSlot := func() Slot { return Slot{s.getStatus("a").Top.Index, media.TrackVideo0} }
		for s.findNode("a").read(getTopSlot()).Payload != nil {
			s.advance(partInterval)
		}
		slot := getTopSlot()
		s.saveSlotOnOneDisk(slot)
		s.findNode("a").crash(10 * time.Second)
		s.partitionNodes(s.now+10*time.Second, "c")
		s.advance(5 * time.Second)
		follower := s.findNode("b")
		require.True(t, follower.hasSavedCopy(slot))
		require.False(t, s.confirmed[slot])
		wasServed := follower.isServing(slot)

		follower.crash(5 * time.Second)
		follower.disk = [2][]Write{}
		s.advance(time.Minute)
		require.True(t, !wasServed || follower.isServing(slot), "the part was served, and is not served any more")
	})
}
