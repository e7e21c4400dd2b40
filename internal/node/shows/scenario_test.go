package shows

import (
	"bytes"
	"encoding/json"
	"maps"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/replay"
	"github.com/sobel-market/livedge/internal/testbed/savedshow"
)

// Single sequences in the simulation.

// runShow returns the ID of a show that has just ended.
func (s *simulation) runShow(c *simulatedCluster, duration time.Duration) string {
	c.startHost()
	s.runFor(duration)
	c.endShow()
	summaries, err := c.listShows(2)
	require.NoError(s, err)
	return summaries[0].ID
}

func (c *simulatedCluster) setRetention(retention time.Duration) {
	for _, node := range c.nodes {
		node.config.Retention = retention
	}
}

func (c *simulatedCluster) readFile(showID, name string) File {
	record := c.getRecord()
	response, err := callReplicas(c.t.Context(), c.nodes[2].process.service.env, &record, methodReadFile, fileRequest{newChannelKey(&record), showID, name})
	require.NoError(c.t, err)
	file, err := decodeFile(response)
	require.NoError(c.t, err)
	return file
}

// rewriteCatalogs applies change to the catalog of each node, which it restarts. The files lose what release 5237dcef did not write.
func (s *simulation) rewriteCatalogs(c *simulatedCluster, change func(*catalog.Catalog)) {
	var channels []*channel
	for _, node := range c.nodes {
		channels = append(channels, node.process.service.listChannels()...)
	}
	c.stopNodes()
	for _, node := range c.nodes {
		require.NoError(s, os.Remove(filepath.Join(node.getShowsDirectory(), deletedVerifiedName)))
	}
	for _, stopped := range channels {
		change(stopped.catalog)
		stopped.catalog.HasArchivedShows = false
		for _, show := range stopped.catalog.Shows {
			show.VerificationCount = 0
		}
		_, err := stopped.save(s.Context())
		require.NoError(s, err)
	}
	c.startNodes()
}

func TestPlaylistsThatAnEarlierReleaseTruncatedAreRepaired(t *testing.T) {
	for name, idleDuration := range map[string]time.Duration{"open": 20 * time.Second, "closed": 10 * time.Minute, "deleted": 15 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
				c.setRetention(10 * time.Second)
				c.startNodes()
				c.startHost()
				s.runFor(20 * time.Second)
				early := s.store.copyFiles()
				s.runFor(20 * time.Second)
				if c.endShow(); name == "deleted" {
					c.deleteChannel()
				}
				s.runFor(idleDuration)
				for name, content := range early {
					if strings.HasSuffix(name, ".m3u8") || path.Base(name) == replay.DescriptionName {
						s.store.overwriteFile(name, content)
					}
				}
				require.Empty(s, s.store.listReplays())
				s.rewriteCatalogs(c, func(*catalog.Catalog) {})
				s.runFor(time.Minute)
				s.requireArchive(c)
			})
		})
	}
}

// Release 5237dcef ended a restored show at its backup, and replaced the last segment, the playlists and the catalogs with that version.
func TestSegmentsThatARestoreByAnEarlierReleaseLeftUnlistedAreRepaired(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, lost *simulatedCluster) {
		lost.startNodes()
		lost.startHost()
		s.runFor(10 * time.Second)
		backup := lost.backUpParts()
		s.runFor(5 * time.Minute)
		lost.host = nil
		lost.stopNodes()
		surviving := s.store.copyFiles()
		for name := range surviving {
			s.store.overwriteFile(name, nil)
		}
		restored := lost.restoreBackup(backup)
		s.clusters[0] = restored
		s.runFor(10 * time.Minute)
		truncated := s.store.copyFiles()
		for name, content := range surviving {
			if truncated[name] == nil {
				s.store.overwriteFile(name, content)
			}
		}
		expected := s.listArchivedEntries(lost.entries)
		require.Greater(s, len(expected), 1400)
		s.rewriteCatalogs(restored, func(*catalog.Catalog) {})
		s.runFor(time.Minute)
		s.requireReplays(listItems(expected))
		s.requireRecording(restored, expected)
	})
}

func TestDeletedChannelTakesNothingOfTheNextOne(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
		c.startNodes()
		c.setStoreFault(storeRefuses)
		for range 3 {
			c.startHost()
			s.runFor(8 * time.Second)
			c.deleteChannel()
			s.runFor(4 * time.Second)
			c.createChannel()
		}
		c.deleteChannel()
		s.runFor(10 * time.Second)
		c.stopNodes()
		c.setStoreFault(storeWorks)
		c.startNodes()
		s.runFor(settleDuration)
		s.requireArchive(c)
		require.Len(s, s.store.listReplays(), 3)
	})
}

func TestChannelThatIsDeletedWhileItsReplicasAreStoppedIsArchived(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
		c.startNodes()
		c.startHost()
		s.runFor(8 * time.Second)
		c.stopNodes()
		c.deleteChannel()
		c.startNodes()
		s.runFor(time.Minute)
		s.requireArchive(c)
	})
}

func TestDeletedChannelKeepsItsReplicasUntilItIsArchivedAndReported(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
		requirePendingCount := func(expected int) {
			for _, node := range c.nodes {
				require.Equal(s, expected, node.process.service.CountPendingDeletions(), "node %s", node.name)
			}
		}
		c.isReceiverFailing = true
		c.startNodes()
		c.setStoreFault(storeRefuses)
		s.runShow(c, 8*time.Second)
		c.deleteChannel()
		s.runFor(20 * time.Second)
		requirePendingCount(1)
		c.setStoreFault(storeWorks)
		s.runFor(time.Hour)
		requirePendingCount(1)
		c.update(func() { c.isReceiverFailing = false })
		s.runFor(time.Minute)
		s.requireArchive(c)
		requirePendingCount(0)
	})
}

func TestShortRetentionOfOneReplicaDropsNoSegment(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
		for _, node := range c.nodes {
			node.config.Archive = ""
		}
		c.nodes[0].config.Retention = 10 * time.Second
		c.startNodes()
		showID := s.runShow(c, 30*time.Second)
		s.runFor(30 * time.Minute)
		require.Contains(s, string(c.readFile(showID, "v0.m3u8").Content), "v0/100.ts")
		require.Equal(s, FileFound, c.readFile(showID, "v0/100.ts").Status)
		s.runFor(40 * time.Minute)
		require.Equal(s, FileExpired, c.readFile(showID, "v0/100.ts").Status)
		cataloger := c.nodes[0].process.service.listChannels()[0]
		cataloger.update(func() { require.Nil(s, cataloger.catalog.Shows[0].Timeline) })
	})
}

func TestReplicasOnEmptyDisksListTheArchivedShows(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
		c.startNodes()
		s.runShow(c, 8*time.Second)
		s.runFor(20 * time.Second)
		c.stopNodes()
		for _, node := range c.nodes {
			node.eraseDisk()
		}
		c.setStoreFault(storeRefuses)
		c.startNodes()
		s.runFor(10 * time.Second)
		_, err := c.listShows(2)
		require.Error(s, err)
		c.setStoreFault(storeWorks)
		s.requireRecording(c, c.entries)
	})
}

func TestNewChannelOfARestoredClusterNeedsNoStore(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, lost *simulatedCluster) {
		lost.deleteChannel()
		restored := lost.restoreBackup(lost.backUpParts())
		s.clusters[0] = restored
		restored.setStoreFault(storeRefuses)
		s.runFor(time.Second)
		restored.createChannel()
		s.runShow(restored, 8*time.Second)
		restored.stopNodes()
		restored.startNodes()
		s.runFor(5 * time.Second)
		s.requireEntries(restored, restored.entries)
	})
}

func TestRebuiltClusterKeepsItsShowsApartFromThoseInTheArchive(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, lost *simulatedCluster) {
		lost.startNodes()
		s.runShow(lost, 30*time.Second)
		s.runFor(time.Minute)
		lost.stopNodes()
		rebuilt := newSimulatedCluster(s.T, "rebuilt", s.store, 0)
		s.clusters[0] = rebuilt
		rebuilt.createChannel()
		rebuilt.startNodes()
		for range 2 {
			s.runShow(rebuilt, 8*time.Second)
			s.runFor(20 * time.Second)
		}
		s.requireReplays(append(listItems(lost.entries), listItems(rebuilt.entries)...))
		summaries, err := rebuilt.listShows(2)
		require.NoError(s, err)
		require.Len(s, summaries, 2)
		var list catalog.Catalog
		require.NoError(s, json.Unmarshal(s.store.copyFiles()["ch0/shows.0.v1.json"], &list))
		require.Len(s, list.Shows, 3)
	})
}

func TestShowThatWaitsForItsHostAfterAnOutageIsNotReportedComplete(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
		c.startNodes()
		c.startHost()
		s.runFor(20 * time.Second)
		c.host = nil
		c.stopNodes()
		s.runFor(2 * time.Minute)
		c.sealedAt = time.Now()
		c.startNodes()
		s.runFor(25 * time.Second)
		summaries, err := c.listShows(2)
		require.NoError(s, err)
		require.False(s, summaries[0].HasEnded)
		require.False(s, bytes.Contains(s.store.copyFiles()[path.Join(simulatedChannel, summaries[0].ID, "v0.m3u8")], []byte(endListTag)))
		s.runFor(30 * time.Second)
		s.requireArchive(c)
	})
}

// The other replicas have little room for a hold.
func TestArchiveKeepsUpWhileTheDiskOfTheCatalogerIsFull(t *testing.T) {
	for name, earlierDuration := range map[string]time.Duration{"before the show": 0, "during the show": 8 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
				c.startNodes()
				c.startHost()
				s.runFor(earlierDuration)
				c.nodes[0].setDiskFull(true)
				for s.runFor(15 * time.Second); len(c.entries) < 500; s.runFor(time.Second) {
					lag := time.Duration(len(c.entries)-len(s.listArchivedEntries(c.entries))) * savedshow.PartDuration
					require.Less(s, lag, 15*time.Second)
				}
			})
		})
	}
}

// Otherwise the caller would ask again for the entries that were saved meanwhile, for as long as the show runs.
func TestScanOfTheArchiveEndsAtARunningShow(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
		c.startNodes()
		c.startHost()
		s.runFor(20 * time.Second)
		c.setStoreFault(storeRefuses)
		request := scanRequest{Span: catalog.Span{First: c.nextIndex - 15, Next: math.MaxInt64}}
		records, next, err := c.nodes[0].process.service.listChannels()[0].scanArchive(s.Context(), request)
		require.NoError(s, err)
		require.Empty(s, records)
		require.Equal(s, request.Next, next)
	})
}

func TestPartsThatAreSavedWithinTheBacklogDelayAreArchived(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
		c.startNodes()
		c.startHost()
		startedAt, unsaved := time.Now(), [][]byte{}
		c.host.editEntry = func(entry *savedEntry) {
			entry.record.Entry.BacklogDelay = time.Since(startedAt).Truncate(time.Second)
			unsaved = append(unsaved, entry.slots[media.TrackVideo0])
			entry.slots = map[media.Track][]byte{media.TrackIndex: entry.record.Encode()}
		}
		s.runFor(7 * time.Minute)
		c.endShow()
		s.runFor(time.Minute)
		saveVideo := func(first int) {
			c.update(func() {
				for index := first; index < len(unsaved); index++ {
					c.entries[index].slots[media.TrackVideo0] = unsaved[index]
				}
			})
			s.runFor(time.Minute)
		}
		// The segments before these are more than one search takes.
		lastEntries := len(unsaved) - 50
		saveVideo(lastEntries)
		require.Subset(s, slices.Concat(slices.Collect(maps.Values(s.store.listReplays()))...), c.entries[len(unsaved)-1].items)
		saveVideo(0)
		s.requireArchive(c)
	})
}
