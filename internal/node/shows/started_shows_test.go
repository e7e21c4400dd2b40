package shows

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/savedshow"
)

func TestHostThatContinuesAShowThatTheBackupLacksIsArchivedOnce(t *testing.T) {
	runSeeds(t, func(s *simulation, lost *simulatedCluster) {
		lost.startNodes()
		backup := &simulatedBackup{record: lost.getRecord()}
		lost.startHost()
		if s.random.IntN(2) == 0 {
			// The backup has an earlier show of the session.
			s.runFor(8 * time.Second)
			lost.saveEntry(true)
			backup = lost.backUpParts()
			lost.backUpCatalogs(backup)
		}
		s.runFor(25 * time.Second)
		s.runForUpTo(40 * time.Second)
		// A replay omits pictures that depend on a lost one, so the host continues at a keyframe.
		for len(lost.entries)%int(time.Second/savedshow.PartDuration) != 0 {
			lost.saveEntry(false)
		}
		continuing := lost.host
		lost.host = nil
		lost.stopNodes()
		expected := slices.Concat(backup.entries, s.listArchivedEntries(lost.entries[len(backup.entries):]))

		restored := lost.restoreBackup(backup)
		s.clusters[0] = restored
		if s.random.IntN(2) == 0 {
			s.logStep("read the archive before the host returns")
			_, err := restored.listShows(2)
			require.NoError(s, err)
		}
		s.runForUpTo(5 * time.Second)
		restored.startGeneration()
		restored.host = continuing
		s.runFor(30 * time.Second)
		restored.endShow()
		s.runFor(settleDuration)
		expected = append(expected, restored.entries[len(backup.entries):]...)
		items := s.requireReplays(listItems(expected))
		require.Equal(s, len(items), len(slices.Compact(slices.Sorted(slices.Values(items)))), "the distinct items in all replays")
		s.requireRecording(restored, expected)
	})
}
