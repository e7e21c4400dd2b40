package shows

import (
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/replay"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// changeArchive restarts the nodes with another URL, whose store has files. It returns the files of the previous store.
func (s *simulation) changeArchive(c *simulatedCluster, files map[string][]byte) (previous map[string][]byte) {
	c.stopNodes()
	previous = s.store.copyFiles()
	for name := range maps.Keys(previous) {
		s.store.overwriteFile(name, files[name])
	}
	for _, node := range c.nodes {
		node.config.Archive = "s3://moved"
	}
	c.startNodes()
	return previous
}

func TestArchiveAtAnotherURLGetsTheSegmentsThatItLacks(t *testing.T) {
	runSeeds(t, func(s *simulation, c *simulatedCluster) {
		c.startNodes()
		c.startHost()
		s.runForUpTo(40 * time.Second)
		copied := s.store.copyFiles()
		if s.runFor(70 * time.Second); s.random.IntN(3) == 0 {
			s.logStep("end the show before the change")
			c.endShow()
			s.runForUpTo(30 * time.Second)
		}
		s.changeArchive(c, copied)
		s.runFaults(c, s.random.IntN(2), false)
		c.endShow()
		s.runFor(settleDuration)
		s.requireArchive(c)
		s.requireNoHold(c)
	})
}

func TestArchiveAtAnotherURLGetsTheEndOfAShowThatClosedAfterItsCopy(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-53", func(t *testing.T) {
		runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
			c.startNodes()
			c.startHost()
			s.runFor(30 * time.Second)
			copied := s.store.copyFiles()
			s.runFor(30 * time.Second)
			c.endShow()
			s.runFor(settleDuration + closeDuration)
			s.changeArchive(c, copied)
			s.runFor(settleDuration)
			s.requireArchive(c)
		})
	})
}

func TestExpiredSegmentsOfAnotherArchiveAreGapsThatACopyFills(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
		c.setRetention(10 * time.Second)
		c.startNodes()
		c.startHost()
		s.runFor(2 * time.Minute)
		previous := s.changeArchive(c, nil)
		s.runFor(20 * time.Second)
		c.endShow()
		s.runFor(settleDuration + closeDuration)
		summaries, err := c.listShows(2)
		require.NoError(s, err)
		require.True(s, summaries[0].IsArchived())
		require.Positive(s, summaries[0].GapCount)
		s.requireNoHold(c)

		current := s.store.copyFiles()
		for name, content := range previous {
			if current[name] == nil {
				s.store.overwriteFile(name, content)
			}
		}
		s.requireReplays(listItems(c.entries))
	})
}

func TestReplayReportsTheMediaThatARestoredLogLacks(t *testing.T) {
	runSeeds(t, func(s *simulation, lost *simulatedCluster) {
		for _, node := range lost.nodes {
			node.config.Archive = ""
		}
		lost.startNodes()
		wholeID := s.runShow(lost, 10*time.Second)
		lost.startHost()
		s.runFor(time.Second)
		s.runForUpTo(20 * time.Second)
		backup, backupTime := lost.backUpParts(), time.Now()
		s.runFor(2 * time.Second)
		s.runForUpTo(20 * time.Second)
		lost.endShow()
		endTime := time.Now()
		lostID := s.runShow(lost, 10*time.Second)
		s.runFor(5 * time.Second)
		lost.backUpCatalogs(backup)
		lost.stopNodes()
		restored := lost.restoreBackup(backup)
		s.clusters[0] = restored
		restored.stopNodes()
		for _, node := range restored.nodes {
			node.config.Archive = ""
		}
		restored.startNodes()

		readDescription := func(showID string) (description replay.Description) {
			require.NoError(s, json.Unmarshal(restored.readFile(showID, replay.DescriptionName).Content, &description))
			return description
		}
		for range 2 {
			summaries, err := restored.listShows(2)
			require.NoError(s, err)
			summaries = summaries[len(summaries)-3:]
			require.False(s, summaries[0].HasReplay)
			require.Equal(s, FileExpired, restored.readFile(lostID, "v0/100.ts").Status)
			require.Empty(s, readDescription(wholeID).Gaps)
			gaps := readDescription(summaries[1].ID).Gaps
			require.Len(s, gaps, 2, "one gap for each track")
			for _, gap := range gaps {
				require.WithinDuration(s, backupTime, gap.From, time.Second)
				require.WithinDuration(s, endTime, gap.To, time.Second)
			}
			newID := s.runShow(restored, 10*time.Second)
			require.Empty(s, readDescription(newID).Gaps)
			restored.nodes[0].stopProcess()
			s.runFor(5 * time.Second)
			restored.nodes[0].startProcess()
		}
	})
}

// listArchivedViewerSeconds returns the figures of the first show in each complete catalog of the store, by the file's name.
func (s *simulation) listArchivedViewerSeconds() map[string]int64 {
	figures := map[string]int64{}
	for name, content := range s.store.copyFiles() {
		if strings.HasSuffix(name, replay.TimelineName) || strings.HasPrefix(path.Base(name), "shows.") {
			stored, err := decodeCatalog(content)
			require.NoError(s, err)
			figures[name] = stored.Shows[0].Audience.SumViewerSeconds()
		}
	}
	return figures
}

func TestRestoreKeepsTheArchivedAudience(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		t.Run(fmt.Sprint("deleted=", isDeleted), func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation, lost *simulatedCluster) {
				lost.startNodes()
				lost.startHost()
				s.runFor(10 * time.Second)
				sample := &catalog.Sample{Viewers: [media.TrackCount]int{media.TrackVideo0: 34}}
				lost.nodes[0].process.service.audience.Add(simulatedChannel, time.Now().Unix()-1, sample)
				s.runFor(10 * time.Second)
				lost.endShow()
				backup := lost.backUpParts()
				s.runFor(30 * time.Second)
				expected := s.listArchivedViewerSeconds()
				require.Len(s, expected, 2)
				for name, seconds := range expected {
					require.EqualValues(s, 34, seconds, name)
				}
				lost.stopNodes()
				restored := lost.restoreBackup(backup)
				if s.clusters[0] = restored; isDeleted {
					restored.deleteChannel()
				}
				s.runFor(settleDuration)
				require.Equal(s, expected, s.listArchivedViewerSeconds())
				if !isDeleted {
					summaries, err := restored.listShows(2)
					require.NoError(s, err)
					require.EqualValues(s, 34, summaries[0].Audience.SumViewerSeconds())
				}
			})
		})
	}
}
