package shows

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/savedshow"
)

var seedCount = flag.Int("seeds", 12, "number of seeds of each simulation")

// simulation runs clusters that share one archive. Its seed decides the faults, but not the order of goroutines.
type simulation struct {
	*testing.T
	random   *rand.Rand
	store    *checkedStore
	clusters []*simulatedCluster
}

// runSimulation calls run with a cluster that has one channel and is not started.
func runSimulation(t *testing.T, seed int, run func(*simulation, *simulatedCluster)) {
	synctest.Test(t, func(t *testing.T) {
		s := &simulation{T: t, random: rand.New(rand.NewPCG(uint64(seed), 0)), store: &checkedStore{t: t, files: map[string][]byte{}, items: map[string][]string{}}}
		s.clusters = []*simulatedCluster{newSimulatedCluster(t, "first", s.store, 0)}
		s.clusters[0].createChannel()
		defer s.logCatalogs()
		run(s, s.clusters[0])
	})
}

// logCatalogs describes each running node's shows if the test has failed.
func (s *simulation) logCatalogs() {
	for _, simulated := range s.clusters {
		for _, node := range simulated.nodes {
			if node.process == nil || !s.Failed() {
				continue
			}
			for _, c := range node.process.service.listChannels() {
				c.update(func() {
					s.Logf("%s/%s has saved %v, unarchived from %s", simulated.name, node.name, c.saved.position, c.saved.unarchivedTime)
					for _, show := range c.catalog.Shows {
						s.Logf("%s/%s at %v: show %s with entries %v, ended %t, revision %d, archived %d", simulated.name, node.name, c.catalog.Position, show.ID, show.Span, show.HasEnded, show.Revision, show.ArchivedRevision)
					}
				})
			}
		}
	}
}

func runSeeds(t *testing.T, run func(*simulation, *simulatedCluster)) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSimulation(t, seed, run)
		})
	}
}

func (s *simulation) runFor(duration time.Duration) {
	for tick, end := 0, time.Now().Add(duration); time.Now().Before(end); tick++ {
		time.Sleep(savedshow.PartDuration)
		for _, c := range s.clusters {
			for c.host != nil && !c.host.nextTime.After(time.Now()) {
				c.saveEntry(false)
			}
			if tick%10 == 0 {
				c.maintainLog()
			}
		}
	}
}

func (s *simulation) runForUpTo(limit time.Duration) {
	s.runFor(time.Duration(s.random.Int64N(int64(limit))))
}

func (s *simulation) logStep(format string, arguments ...any) {
	s.Helper()
	s.Log(time.Now().Format(time.TimeOnly), fmt.Sprintf(format, arguments...))
}

func (c *simulatedCluster) setCut(first, second int, isCut bool) {
	c.update(func() { c.isCut[first][second], c.isCut[second][first] = isCut, isCut })
}

func (c *simulatedCluster) setIsolated(index int, isIsolated bool) {
	c.setCut(index, (index+1)%3, isIsolated)
	c.setCut(index, (index+2)%3, isIsolated)
}

func (c *simulatedCluster) setStoreFault(fault storeFault) {
	for _, node := range c.nodes {
		node.storeFault.Store(int32(fault))
	}
}

// injectFault starts a fault of one node or link, most often of the cataloger, and perhaps one of the store. It returns the ends of both.
func (s *simulation) injectFault(c *simulatedCluster) []func() {
	node, heal := c.nodes[max(s.random.IntN(5)-2, 0)], func() {}
	switch s.random.IntN(5) {
	case 0, 1:
		s.logStep("isolate %s", node.name)
		c.setIsolated(node.index, true)
		heal = func() { c.setIsolated(node.index, false) }
	case 2:
		s.logStep("cut the link after %s", node.name)
		c.setCut(node.index, (node.index+1)%3, true)
		heal = func() { c.setIsolated(node.index, false) }
	case 3:
		s.logStep("stop %s", node.name)
		node.stopProcess()
		heal = node.startProcess
	case 4:
		s.logStep("fill the disk of %s", node.name)
		node.setDiskFull(true)
		heal = func() { node.setDiskFull(false) }
	}
	for _, node := range c.nodes {
		if s.random.IntN(3) == 0 {
			fault := storeFault(s.random.IntN(int(storeFaultCount)))
			s.logStep("give %s store fault %d", node.name, fault)
			node.storeFault.Store(int32(fault))
		}
	}
	ends := []func(){heal, func() { c.setStoreFault(storeWorks) }}
	s.random.Shuffle(2, func(i, j int) { ends[i], ends[j] = ends[j], ends[i] })
	return ends
}

// changeHost starts, ends, drops or moves a show. With mayDelete, it can delete the channel and create it again.
func (s *simulation) changeHost(c *simulatedCluster, mayDelete bool) {
	switch action := s.random.IntN(6); {
	case c.getRecord().Deleted:
		s.logStep("create the channel again")
		c.createChannel()
		c.startHost()
	case action == 0 && mayDelete:
		s.logStep("delete the channel")
		c.deleteChannel()
	case c.host == nil:
		s.logStep("start a host")
		c.startHost()
	case action <= 3:
		s.logStep("end the show")
		c.endShow()
	case action == 4:
		s.logStep("start a generation")
		c.startGeneration()
	default:
		s.logStep("drop the host")
		c.host = nil
	}
}

func (s *simulation) runFaults(c *simulatedCluster, count int, mayDelete bool) {
	for range count {
		s.runForUpTo(10 * time.Second)
		ends := s.injectFault(c)
		for range 1 + s.random.IntN(2) {
			s.runForUpTo(15 * time.Second)
			s.changeHost(c, mayDelete)
		}
		for _, end := range ends {
			s.runForUpTo(20 * time.Second)
			s.logStep("end a fault")
			end()
		}
	}
}

func listItems(entries []savedEntry) (items []string) {
	for _, entry := range entries {
		items = append(items, entry.items...)
	}
	return items
}

// requireReplays requires each of expected in a finished replay, and no replay with items of two incarnations of the channel. It returns the items of all replays.
func (s *simulation) requireReplays(expected []string) (all []string) {
	s.Helper()
	for directory, items := range s.store.listReplays() {
		incarnations := map[string]bool{}
		for _, item := range items {
			incarnation, _, _ := strings.Cut(item, "-")
			incarnations[incarnation] = true
		}
		require.LessOrEqual(s, len(incarnations), 1, "the channels in %s", directory)
		all = append(all, items...)
	}
	if missing := subtractItems(expected, all); len(missing) > 0 {
		s.Fatalf("the replays lack %d of %d items, from %q to %q", len(missing), len(expected), missing[0], missing[len(missing)-1])
	}
	return all
}

// requireEntries requires those of expected that are of the channel's current incarnation in a scan and a read of the log and the archive.
func (s *simulation) requireEntries(c *simulatedCluster, expected []savedEntry) {
	s.Helper()
	record, process := c.getRecord(), c.nodes[2].process
	reader, scanned := &ArchiveReader{env: process.service.env, record: &record, log: process}, map[uint64]bool{}
	for saved, err := range reader.ScanIndex(s.Context(), simulatedChannel, time.Time{}, time.Time{}) {
		require.NoError(s, err)
		require.False(s, scanned[saved.Entry.Index], "the scan repeats entry %d", saved.Entry.Index)
		scanned[saved.Entry.Index] = true
	}
	for position, entry := range expected {
		if index := entry.record.Entry.Index; c.isLive(index) {
			require.True(s, scanned[index], "the scan omits entry %d", index)
			if position%7 == 0 {
				payload, err := reader.ReadPart(s.Context(), media.PartKey{Channel: simulatedChannel, Track: media.TrackVideo0, Index: index})
				require.NoError(s, err, "the video of entry %d", index)
				require.Equal(s, entry.slots[media.TrackVideo0], payload)
			}
		}
	}
}

// requireRecording is requireEntries once every show must be complete.
func (s *simulation) requireRecording(c *simulatedCluster, expected []savedEntry) {
	s.Helper()
	if c.getRecord().Deleted {
		return
	}
	s.requireEntries(c, expected)
	summaries, err := c.listShows(2)
	require.NoError(s, err)
	for _, summary := range summaries {
		require.True(s, summary.IsArchived(), "show %s is not complete", summary.ID)
	}
}

// requireArchive requires each acknowledged frame and bid of c exactly once, a webhook for each show, and no expiry hold.
func (s *simulation) requireArchive(c *simulatedCluster) {
	s.Helper()
	expected := listItems(c.entries)
	require.Equal(s, len(expected), len(s.requireReplays(expected)), "the items in all replays")
	s.requireRecording(c, c.entries)
	c.update(func() {
		for directory := range maps.Keys(s.store.listReplays()) {
			require.True(s, c.notifiedShows[path.Base(directory)], "the webhook of %s", directory)
		}
	})
}

func (s *simulation) requireNoHold(c *simulatedCluster) {
	s.Helper()
	for _, node := range c.nodes {
		_, isHeld := node.process.service.getExpiryHold()
		require.False(s, isHeld, "node %s holds back expiry", node.name)
	}
}

func (s *simulation) drawRetentions(c *simulatedCluster) {
	for _, node := range c.nodes {
		node.config.Retention = []time.Duration{10 * time.Second, time.Minute, time.Hour}[s.random.IntN(3)]
	}
}

// settleDuration is enough for a dropped host's show to end, and for a takeover by the third replica. After closeDuration more, each show is closed.
const settleDuration, closeDuration = 4 * time.Minute, 7 * time.Minute

func TestArchiveHasEveryFrameAfterFaults(t *testing.T) {
	runSeeds(t, func(s *simulation, c *simulatedCluster) {
		s.drawRetentions(c)
		c.startNodes()
		c.startHost()
		s.runFaults(c, 3, true)
		c.endShow()
		s.runFor(settleDuration)
		s.requireArchive(c)
		s.requireNoHold(c)
	})
}

// The fault of one replica lasts until the end.
func TestNoReplicaDecidesForTheOthers(t *testing.T) {
	runSeeds(t, func(s *simulation, c *simulatedCluster) {
		s.drawRetentions(c)
		node, fault := c.nodes[max(s.random.IntN(4)-1, 0)], s.random.IntN(4)
		if s.logStep("node %s has fault %d", node.name, fault); fault == 0 {
			node.config.Archive = ""
		}
		c.startNodes()
		c.startHost()
		if s.runForUpTo(20 * time.Second); fault == 1 {
			node.setDiskFull(true)
		} else if fault == 2 {
			node.storeFault.Store(int32(storeRefuses))
		} else if fault == 3 {
			c.setStoreFault(storeRefuses)
		}
		for range 4 {
			s.runForUpTo(25 * time.Second)
			s.changeHost(c, true)
		}
		if c.endShow(); fault == 3 {
			s.runFor(20 * time.Second)
			node.stopProcess()
			node.eraseDisk()
			node.startProcess()
			c.setStoreFault(storeWorks)
		}
		s.runFor(settleDuration)
		s.requireArchive(c)
	})
}

// listArchivedEntries returns those of entries that a source file has.
func (s *simulation) listArchivedEntries(entries []savedEntry) []savedEntry {
	isArchived := map[string]bool{}
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	for _, items := range s.store.items {
		for _, item := range items {
			isArchived[item] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(entries), func(entry savedEntry) bool { return !isArchived[fmt.Sprint("entry ", entry.record.Entry.Index)] })
}

// takeBackup copies the parts, and perhaps the catalogs, during a show that it may then end.
func (s *simulation) takeBackup(c *simulatedCluster) *simulatedBackup {
	c.startNodes()
	c.startHost()
	s.runFor(time.Second)
	s.runForUpTo(70 * time.Second)
	backup := c.backUpParts()
	if s.runForUpTo(20 * time.Second); s.random.IntN(3) == 0 {
		s.logStep("end the show")
		c.endShow()
		s.runForUpTo(4 * time.Second)
	}
	if s.random.IntN(3) > 0 {
		s.logStep("back up the catalogs")
		c.backUpCatalogs(backup)
	}
	s.runForUpTo(30 * time.Second)
	return backup
}

func TestRestoreKeepsWhatTheArchiveHas(t *testing.T) {
	runSeeds(t, func(s *simulation, lost *simulatedCluster) {
		backup := s.takeBackup(lost)
		lost.host = nil
		lost.stopNodes()
		expected := slices.Concat(backup.entries, s.listArchivedEntries(lost.entries[len(backup.entries):]))
		s.logStep("restore %d of %d entries; the archive has %d", len(backup.entries), len(lost.entries), len(expected))
		restored := lost.restoreBackup(backup)
		s.clusters[0] = restored
		if s.runFor(time.Second); s.random.IntN(2) == 0 {
			s.requireEntries(restored, expected)
		}
		if s.random.IntN(2) == 0 {
			restored.startHost()
		}
		s.runFaults(restored, s.random.IntN(2), false)
		s.runForUpTo(20 * time.Second)
		restored.endShow()
		s.runFor(settleDuration)
		expected = append(expected, restored.entries[len(backup.entries):]...)
		s.requireReplays(listItems(expected))
		s.requireRecording(restored, expected)
		s.runFor(closeDuration)
		s.requireRecording(restored, expected)
		s.requireNoHold(restored)
	})
}

func TestRestoreListsTheRunningShowThatItsBackupLacks(t *testing.T) {
	runSeeds(t, func(s *simulation, lost *simulatedCluster) {
		lost.startNodes()
		if s.random.IntN(2) == 0 {
			s.runShow(lost, 10*time.Second)
			s.runFor(20 * time.Second)
		}
		backup := &simulatedBackup{record: lost.getRecord()}
		if s.random.IntN(2) == 0 {
			backup = lost.backUpParts()
			lost.backUpCatalogs(backup)
		}
		lost.startHost()
		s.runFor(15 * time.Second)
		s.runForUpTo(90 * time.Second)
		lost.host = nil
		lost.stopNodes()
		expected := slices.Concat(backup.entries, s.listArchivedEntries(lost.entries[len(backup.entries):]))
		restored := lost.restoreBackup(backup)
		s.clusters[0] = restored
		if s.runForUpTo(5 * time.Second); s.random.IntN(2) == 0 {
			s.runShow(restored, 10*time.Second)
		}
		// A channel without a show reads the archive at the first request.
		_, err := restored.listShows(2)
		require.NoError(s, err)
		s.runFor(settleDuration)
		expected = append(expected, restored.entries[len(backup.entries):]...)
		s.requireReplays(listItems(expected))
		s.requireRecording(restored, expected)
		s.runFor(closeDuration)
		s.requireRecording(restored, expected)
		s.requireNoHold(restored)
	})
}

// The restored cluster is a test of a backup, or the first one is lost hosts that have returned.
func TestTwoClustersShareAnArchive(t *testing.T) {
	runSeeds(t, func(s *simulation, first *simulatedCluster) {
		s.drawRetentions(first)
		backup := s.takeBackup(first)
		restored := first.restoreBackup(backup)
		s.clusters = append(s.clusters, restored)
		for range 4 {
			c := s.clusters[s.random.IntN(2)]
			s.logStep("in cluster %s", c.name)
			s.changeHost(c, false)
			s.runForUpTo(20 * time.Second)
		}
		first.endShow()
		restored.endShow()
		s.runFor(settleDuration)
		s.requireReplays(listItems(slices.Concat(first.entries, restored.entries)))
		s.runFor(closeDuration)
		s.requireRecording(first, first.entries)
		// Without its catalog, nothing names a running show whose start has expired.
		retainedIndex := slices.IndexFunc(backup.entries, func(entry savedEntry) bool { return slices.Contains(entry.holders[:], true) })
		s.requireRecording(restored, restored.entries[retainedIndex:])
		s.requireNoHold(first)
		s.requireNoHold(restored)
	})
}
