package shows

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/catalog"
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

func TestBacklogFromBeforeARestoreIsListedByItsStart(t *testing.T) {
	newSummary := func(startSeconds int64, hasEnded bool) Summary {
		return Summary{Show: catalog.Show{Start: time.Unix(startSeconds, 0), End: time.Unix(startSeconds+5, 0), HasEnded: hasEnded}}
	}
	// The first two follow the restore, and keep the order of the log under any clock.
	summaries := []Summary{newSummary(200, false), newSummary(300, true), newSummary(20, true), newSummary(30, true), newSummary(10, true)}
	expected := []Summary{summaries[0], summaries[1], summaries[3], summaries[2], summaries[4]}
	sortRestoredShows(summaries, time.Unix(100, 0))
	require.Equal(t, expected, summaries)
}
