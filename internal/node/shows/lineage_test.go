package shows

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func TestRestoreTakesNothingOfAnEarlierTestOfABackup(t *testing.T) {
	for name, isShowRunning := range map[string]bool{"backup between shows": false, "backup in a show": true} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation, production *simulatedCluster) {
				production.startNodes()
				production.startHost()
				if s.runFor(8 * time.Second); !isShowRunning {
					production.endShow()
					s.runFor(20 * time.Second)
				}
				tested := production.restoreBackup(production.backUpParts())
				tested.omitsClusterID = true
				if s.clusters = append(s.clusters, tested); isShowRunning {
					production.endShow()
				}
				s.runShow(tested, 8*time.Second)
				s.runFor(time.Minute)
				tested.stopNodes()
				backup := production.backUpParts()
				s.runShow(production, 8*time.Second)
				s.runFor(time.Minute)
				production.stopNodes()

				restored := production.restoreBackupWithFloor(backup, 25_000)
				s.clusters[0] = restored
				s.runFor(time.Minute)
				s.requireRecording(restored, production.entries)
				summaries, err := restored.listShows(2)
				require.NoError(s, err)
				require.Len(s, summaries, 2)
			})
		})
	}
}

// The test's generation is among those that the restored production can have used, or is the one that it has used.
func TestRestoreTakesNothingOfATestOfABackupFromBeforeThePreviousRestore(t *testing.T) {
	for _, testFloor := range []uint32{20_000, 26_000} {
		for _, isShowRunning := range []bool{false, true} {
			t.Run(fmt.Sprint("floor ", testFloor, ", backup in a show ", isShowRunning), func(t *testing.T) {
				requireNoShowOfAnOldBackupsTest(t, testFloor, isShowRunning, false)
			})
		}
	}
}

func TestRestoreTakesNothingOfAnEarlierReleasesTestOfABackupFromBeforeThePreviousRestore(t *testing.T) {
	requireNoShowOfAnOldBackupsTest(t, 26_000, false, true)
}

// The test's generation is among those of a production whose entries have no cluster ID either.
func TestRestoreTakesNothingOfAnEarlierReleasesTestInTheRangeOfAnEarlierRelease(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-41", func(t *testing.T) { requireNoShowOfAnOldBackupsTest(t, 10_000, false, true) })
}

// requireNoShowOfAnOldBackupsTest restores production twice, and tests the first backup in between. With isEarlierRelease, the test's entries lack the cluster ID.
func requireNoShowOfAnOldBackupsTest(t *testing.T, testFloor uint32, isShowRunning, isEarlierRelease bool) {
	runSimulation(t, 0, func(s *simulation, original *simulatedCluster) {
		original.startNodes()
		original.startHost()
		if s.runFor(8 * time.Second); !isShowRunning {
			original.endShow()
			s.runFor(20 * time.Second)
		}
		oldBackup := original.backUpParts()
		original.stopNodes()
		production := original.restoreBackup(oldBackup)
		s.clusters[0] = production
		s.runFor(2 * time.Minute)
		s.runShow(production, 8*time.Second)
		s.runFor(time.Minute)
		backup := production.backUpParts()
		production.stopNodes()

		tested := original.restoreBackupWithFloor(oldBackup, testFloor)
		s.clusters[0], tested.omitsClusterID = tested, isEarlierRelease
		s.runFor(2 * time.Minute)
		s.runShow(tested, 20*time.Second)
		s.runFor(time.Minute)
		tested.stopNodes()

		restored := production.restoreBackupWithFloor(backup, 45_000)
		s.clusters[0] = restored
		s.runFor(time.Minute)
		s.requireRecording(restored, production.entries)
		summaries, err := restored.listShows(2)
		require.NoError(s, err)
		require.Len(s, summaries, 2)
	})
}
