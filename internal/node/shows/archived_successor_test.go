package shows

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func TestRestoreKnowsFromTheArchiveThatAHostWasReplaced(t *testing.T) {
	for _, hasEnded := range []bool{false, true} {
		t.Run(fmt.Sprint("the successor's show has ended ", hasEnded), func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation, lost *simulatedCluster) {
				lost.startNodes()
				backup := &simulatedBackup{record: lost.getRecord()}
				replacedSession := uint64(time.Now().UnixMicro()) + uint64(len(lost.name))
				s.runShow(lost, 8*time.Second)
				s.runFor(20 * time.Second)
				successor := uint64(time.Now().UnixMicro()) + uint64(len(lost.name))
				lost.startHost()
				if s.runFor(40 * time.Second); hasEnded {
					lost.endShow()
					s.runFor(settleDuration)
				}
				continuing := lost.host
				lost.host = nil
				lost.stopNodes()

				restored := lost.restoreBackup(backup)
				s.clusters[0] = restored
				findReplacementTime := func(session uint64, isArchiveOnly bool) (replacedAt time.Time) {
					record := restored.getRecord()
					response, err := callReplicas(s.Context(), restored.nodes[0].process.service.env, &record, methodFindReplacement,
						replacementRequest{newChannelKey(&record), session, isArchiveOnly})
					require.NoError(s, err)
					require.NoError(s, json.Unmarshal(response, &replacedAt))
					return replacedAt
				}
				for _, isArchiveOnly := range []bool{true, false} {
					if !isArchiveOnly && continuing != nil {
						restored.startGeneration()
						restored.host = continuing
						s.runFor(10 * time.Second)
					}
					require.WithinDuration(s, media.GetSessionStart(successor), findReplacementTime(replacedSession, isArchiveOnly), 0)
					require.Zero(s, findReplacementTime(successor, isArchiveOnly), "the last host continues")
				}
			})
		})
	}
}
