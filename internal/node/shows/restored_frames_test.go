package shows

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording"
)

// saveAudioAgain saves the audio of source in a backlog record of a new generation, as an origin does with the frames of a chunk log.
func (c *simulatedCluster) saveAudioAgain(source *media.IndexRecord) {
	runs, err := recording.ListRuns(source)
	require.NoError(c.t, err)
	audio := runs[slices.IndexFunc(runs, func(run recording.Run) bool { return run.Track == media.TrackAudio })]
	c.startHost()
	config := c.host.generator.GetConfig(media.TrackAudio)
	frames, _, err := audio.Read(c.t.Context(), nil, simulatedChannel, config)
	require.NoError(c.t, err)
	backlog := media.BacklogRecord{Runs: []media.BacklogRun{{Session: audio.Session, Config: config, Frames: frames}}}
	state := media.OriginState{Session: audio.Session, Backlog: []media.BacklogRange{backlog.Runs[0].Describe()}, ClusterID: c.directory.Members().ClusterID}
	c.host.editEntry = func(entry *savedEntry) {
		entry.items, entry.record = nil, &media.IndexRecord{
			Entry:       media.IndexEntry{Index: c.nextIndex, CaptureTime: time.Now(), Duration: 40 * time.Millisecond, Hold: true, EndOfShow: true},
			OriginState: state.Encode(),
		}
		entry.slots = map[media.Track][]byte{media.TrackIndex: entry.record.Encode(), media.TrackAudioBacklog: backlog.Encode()}
	}
	c.endShow()
}

func (s *simulation) describeShows(c *simulatedCluster) (descriptions []string) {
	summaries, err := c.listShows(2)
	require.NoError(s, err)
	for _, summary := range summaries {
		descriptions = append(descriptions, fmt.Sprint(summary.ID, summary.Start, summary.End))
	}
	return descriptions
}

func TestFramesOfARestoredChunkLogChangeNoShow(t *testing.T) {
	runSeeds(t, func(s *simulation, lost *simulatedCluster) {
		lost.startNodes()
		lost.startHost()
		s.runFor(12 * time.Second)
		backup := lost.backUpParts()
		if s.random.IntN(2) == 0 {
			lost.backUpCatalogs(backup)
		}
		s.runFor(8 * time.Second)
		lost.endShow()
		for range s.random.IntN(3) {
			s.runShow(lost, 8*time.Second)
		}
		s.runFor(30 * time.Second)
		expected := s.describeShows(lost)
		lost.stopNodes()

		restored := lost.restoreBackup(backup)
		s.clusters[0] = restored
		if s.random.IntN(2) == 0 {
			s.logStep("the store fails until the frames are saved")
			restored.setStoreFault(storeRefuses)
		}
		s.runFor(35 * time.Second)
		restored.saveAudioAgain(backup.entries[len(backup.entries)-1].record)
		restored.setStoreFault(storeWorks)
		s.runFor(settleDuration)
		require.Equal(s, expected, s.describeShows(restored))
		items := listItems(lost.entries)
		require.Len(s, s.requireReplays(items), len(items))
		s.requireRecording(restored, lost.entries)
		s.requireNoHold(restored)
	})
}
