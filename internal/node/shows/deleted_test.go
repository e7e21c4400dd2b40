package shows

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/storage/replay"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

func (*simulatedProcess) SetDeletedRepairCount(func() int) {}

func (p *simulatedProcess) GetExpiryCutoff() (cutoff time.Time) {
	p.cluster.update(func() { cutoff = p.cutoff })
	return cutoff
}

func (p *simulatedProcess) GetDeletedHash(key media.PartKey) uint64 {
	if payload, _ := p.ReadDeleted(key); payload != nil {
		return uint64(len(payload))
	}
	return 0
}

// ExportDeleted appends only the index, because a simulated disk has all slots of an entry or none.
func (p *simulatedProcess) ExportDeleted(buffer []byte, key media.PartKey) []byte {
	if p.GetDeletedHash(key) == 0 {
		return buffer
	}
	return binary.BigEndian.AppendUint64(buffer, key.Index)
}

func (p *simulatedProcess) ImportDeleted(_ context.Context, _ string, exported []byte) (err error) {
	p.cluster.update(func() {
		for index := range slices.Chunk(exported, 8) {
			if p.isDiskFull {
				err = errors.New("the disk is full")
				return
			}
			p.cluster.findEntry(binary.BigEndian.Uint64(index)).holders[p.index] = true
		}
	})
	return err
}

func (p *simulatedProcess) ListStoredStreams() (streams []replication.StreamID) {
	p.cluster.update(func() {
		for _, entry := range p.cluster.entries {
			if entry.holders[p.index] {
				streams = append(streams, replication.StreamID{Channel: simulatedChannel, Generation: media.GenerationOf(entry.record.Entry.Index)})
			}
		}
	})
	return slices.Compact(streams)
}

// replaceDisk returns once the node is ready and reports no repair, as an operator waits.
func (s *simulation) replaceDisk(node *simulatedNode) {
	node.stopProcess()
	node.eraseDisk()
	node.startProcess()
	for deadline := time.Now().Add(time.Minute); node.process.service.checkReady() != nil || node.process.service.countDeletedRepairs() > 0; s.runFor(time.Millisecond) {
		require.True(s, time.Now().Before(deadline), "node %s does not end its repair", node.name)
	}
}

func TestShowsOfADeletedChannelOutlastNewDisks(t *testing.T) {
	runSeeds(t, func(s *simulation, c *simulatedCluster) {
		c.setRetention(10 * time.Second)
		c.startNodes()
		c.startHost()
		s.runForUpTo(15 * time.Second)
		c.setStoreFault(storeRefuses)
		for range 3 {
			s.runForUpTo(10 * time.Second)
			s.changeHost(c, false)
		}
		if c.deleteChannel(); s.random.IntN(2) == 0 {
			c.createChannel()
		}
		// The first disk can go before any catalog has the last entries.
		s.runFor(time.Duration(s.random.IntN(2)) * 20 * time.Second)
		for _, index := range s.random.Perm(3) {
			s.replaceDisk(c.nodes[index])
		}
		c.setStoreFault(storeWorks)
		s.runFor(settleDuration)
		s.requireReplays(listItems(c.entries))
	})
}

// A restore skips generations, and no catalog has passed them at the deletion.
func TestShowsOfAChannelThatIsDeletedAfterARestoreAreArchived(t *testing.T) {
	runSeeds(t, func(s *simulation, c *simulatedCluster) {
		c.startNodes()
		s.runShow(c, 4*time.Second)
		s.runFor(20 * time.Second)
		for restoreIndex := range uint32(1 + s.random.IntN(2)) {
			backup := c.backUpParts()
			c.backUpCatalogs(backup)
			c.stopNodes()
			c = c.restoreBackupWithFloor(backup, 20_000*(restoreIndex+1))
			s.clusters[0] = c
			c.setStoreFault(storeRefuses)
			for range s.random.IntN(2) {
				c.startGeneration()
			}
			c.startHost()
			s.runFor(time.Second)
			s.runForUpTo(8 * time.Second)
		}
		c.deleteChannel()
		// After 5 later channels with two generations, the directory has no history of the first.
		for range []int{0, 1, 6}[s.random.IntN(3)] {
			c.createChannel()
			c.startGeneration()
			c.deleteChannel()
		}
		s.runFor(15 * time.Second)
		for _, node := range c.nodes {
			require.Zero(s, node.process.service.countDeletedRepairs(), "the repairs of node %s", node.name)
		}
		if s.random.IntN(2) == 0 {
			c.stopNodes()
			c.startNodes()
		}
		if s.random.IntN(2) == 0 {
			s.replaceDisk(c.nodes[s.random.IntN(3)])
		}
		c.setStoreFault(storeWorks)
		s.runFor(settleDuration)
		s.requireReplays(listItems(c.entries))
	})
}

func TestCopyOfADeletedChannelCountsAsARepairWhileAPeerIsSilent(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
		c.startNodes()
		c.setStoreFault(storeRefuses)
		s.runShow(c, 8*time.Second)
		c.deleteChannel()
		s.runFor(10 * time.Second)
		c.nodes[1].stopProcess()
		c.nodes[0].stopProcess()
		c.nodes[0].eraseDisk()
		c.nodes[0].startProcess()
		s.runFor(time.Minute)
		require.Equal(s, 1, c.nodes[0].process.service.countDeletedRepairs())
		c.nodes[1].startProcess()
		s.runFor(10 * time.Second)
		require.Zero(s, c.nodes[0].process.service.countDeletedRepairs())
	})
}

func TestShowWithoutACheckpointIsArchivedAfterADeletionAndAPowerLoss(t *testing.T) {
	for _, emptyGenerationCount := range []int{0, 1} {
		for _, creationCount := range []int{0, 1, 2} {
			t.Run(fmt.Sprintf("%d empty generations, %d later channels", emptyGenerationCount, creationCount), func(t *testing.T) {
				runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
					c.startNodes()
					for range emptyGenerationCount {
						c.startGeneration()
					}
					c.startHost()
					s.runFor(9 * time.Second)
					c.stopNodes()
					for range max(creationCount, 1) {
						if c.deleteChannel(); creationCount > 0 {
							c.createChannel()
						}
					}
					c.startNodes()
					s.runFor(time.Minute)
					s.requireReplays(listItems(c.entries))
					require.Len(s, c.notifiedShows, 1)

					s.runFor(2 * unlistedLifetime)
					c.stopNodes()
					clear(c.notifiedShows)
					c.startNodes()
					s.runFor(time.Minute)
					c.update(func() { require.Empty(s, c.notifiedShows) })
				})
			})
		}
	}
}

func TestVideoThatADeletedChannelLacksHasItsTrueCause(t *testing.T) {
	for expectedCause, cutoffAge := range map[string]time.Duration{recording.CauseNotSaved: time.Hour, replay.CauseExpired: 0} {
		runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
			c.startNodes()
			c.setStoreFault(storeRefuses)
			c.startHost()
			s.runFor(4 * time.Second)
			c.host.editEntry = func(entry *savedEntry) { delete(entry.slots, media.TrackVideo0) }
			s.runFor(8 * time.Second)
			c.deleteChannel()
			c.setStoreFault(storeWorks)
			c.update(func() {
				for _, node := range c.nodes {
					node.cutoff = time.Now().Add(-cutoffAge)
				}
			})
			time.Sleep(time.Minute)
			causes := map[string]bool{}
			cataloger := c.nodes[0].process.service.listChannels()[0]
			cataloger.update(func() {
				for _, segment := range cataloger.catalog.Shows[0].Timeline.Segments {
					for _, gap := range segment.Gaps {
						causes[gap.Cause] = true
					}
				}
			})
			require.Equal(s, map[string]bool{expectedCause: true}, causes)
		})
	}
}

// A drain waits for CountPendingDeletions. The last part can be saved at any time before the deletion, or never.
func TestDeletedChannelAwaitsNoUnsavedPart(t *testing.T) {
	runSeeds(t, func(s *simulation, c *simulatedCluster) {
		c.startNodes()
		c.startHost()
		s.runFor(4 * time.Second)
		unsaved := map[uint64][]byte{}
		c.host.editEntry = func(entry *savedEntry) {
			unsaved[entry.record.Entry.Index] = entry.slots[media.TrackVideo0]
			delete(entry.slots, media.TrackVideo0)
		}
		s.runFor(8 * time.Second)
		c.endShow()
		s.runForUpTo(time.Minute)
		isSavedLate := s.random.IntN(2) == 0
		if isSavedLate {
			c.update(func() {
				for index, payload := range unsaved {
					c.findEntry(index).slots[media.TrackVideo0] = payload
				}
			})
		}
		c.deleteChannel()
		s.runFor(2 * maxPartWait)
		for _, node := range c.nodes {
			require.Zero(s, node.process.service.CountPendingDeletions(), "node %s", node.name)
		}
		if isSavedLate {
			s.requireArchive(c)
		}
	})
}
