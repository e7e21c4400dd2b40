package shows

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
