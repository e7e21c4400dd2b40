package shows

import (
	"fmt"
	"os"
	"slices"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/testbed/savedshow"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// The actions of hosts and operators on a simulatedCluster.

// simulatedHost is one session.
type simulatedHost struct {
	generator *savedshow.Generator
	// label names the channel's incarnation and the cluster in each frame and bid.
	label string
	// nextTime is when the next entry is complete.
	nextTime time.Time
	// editEntry, if set, changes each entry before it is saved.
	editEntry func(*savedEntry)
}

func (c *simulatedCluster) createChannel() {
	previous := c.getRecord()
	set := cluster.ReplicaSet{Replicas: replicaNames, CreatedAt: time.Now(), Generation: registry.GetGenerationFloor(c.directory)}
	if previous.Deleted {
		set.Generation = max(set.Generation, previous.Generation+1)
	}
	c.putRecord(cluster.Channel{ID: simulatedChannel, Region: "a", LastDeletion: previous.LastDeletion, DeletedHistories: previous.ListInheritedHistories(), ReplicaSet: set})
	c.nextIndex = media.FirstIndex(set.Generation)
}

func (c *simulatedCluster) deleteChannel() {
	record := c.getRecord()
	record.Deleted, record.LastDeletion = true, &cluster.Deletion{Generation: record.Generation, Time: time.Now(), Replicas: record.Replicas}
	c.putRecord(record)
	c.host = nil
}

func (c *simulatedCluster) startGeneration() {
	record := c.getRecord()
	record.EarlierSets = append(slices.Clip(record.EarlierSets), record.ReplicaSet)
	record.Generation, record.CreatedAt = max(record.Generation+1, registry.GetGenerationFloor(c.directory)), time.Now()
	c.putRecord(record)
	c.nextIndex = media.FirstIndex(record.Generation)
}

// startHost starts a session, and first a generation if a restore has closed the last one.
func (c *simulatedCluster) startHost() {
	if c.getRecord().Generation < registry.GetGenerationFloor(c.directory) {
		c.startGeneration()
	}
	record := c.getRecord()
	label := fmt.Sprintf("%d-%s", record.GetFirstGeneration(), c.name)
	// Two clusters' sessions differ in their start.
	start := time.Now().Add(time.Duration(len(c.name)) * time.Microsecond)
	generator, err := savedshow.New(synthetic.Options{Channel: label, VideoBitrates: []int{20_000}, AudioBitrate: 16_000, StartTime: start})
	require.NoError(c.t, err)
	c.host = &simulatedHost{generator: generator, label: label, nextTime: time.Now().Add(savedshow.PartDuration)}
}

// saveEntry saves the host's next entry on the largest group of connected nodes. Every fifth has a bid.
func (c *simulatedCluster) saveEntry(endsShow bool) {
	record, parts := c.host.generator.Next()
	entry := savedEntry{record: record}
	if record.Entry.Index, record.Entry.EndOfShow = c.nextIndex, endsShow; c.nextIndex%5 == 2 {
		entry.items = []string{fmt.Sprintf("%s bid %d", c.host.label, c.nextIndex)}
		record.Entry.Events = []media.Event{{ID: entry.items[0], Type: "bid", Time: record.Entry.Start, Data: []byte("1")}}
	}
	if clusterID := c.directory.Members().ClusterID; clusterID != 0 && !c.omitsClusterID {
		state, err := record.DecodeOriginState()
		require.NoError(c.t, err)
		state.ClusterID = clusterID
		record.OriginState = state.Encode()
	}
	entry.slots = map[media.Track][]byte{media.TrackIndex: record.Encode(), media.TrackVideo0: parts[0].Payload}
	for _, track := range []struct {
		payload   []byte
		readStamp func([]byte) (synthetic.Stamp, bool)
	}{{record.Audio, synthetic.ReadAudioStamp}, {parts[0].Payload, synthetic.ReadVideoStamp}} {
		frames, err := media.DecodeFrames(nil, track.payload)
		require.NoError(c.t, err)
		for _, frame := range frames {
			stamp, _ := track.readStamp(frame.Data)
			entry.items = append(entry.items, formatFrame(stamp))
		}
	}
	if c.host.editEntry != nil {
		c.host.editEntry(&entry)
	}
	var holders []*simulatedNode
	c.update(func() {
		for _, node := range c.nodes {
			if reachable := node.listReachable(); len(reachable) > len(holders) {
				holders = reachable
			}
		}
		holders = slices.DeleteFunc(holders, func(node *simulatedNode) bool { return node.isDiskFull })
		for _, node := range holders {
			entry.holders[node.index] = true
		}
		c.entries = append(c.entries, entry)
	})
	require.GreaterOrEqual(c.t, len(holders), 2, "the holders of entry %d", c.nextIndex)
	for _, node := range holders {
		node.process.observer.OnSaved(media.SaveNotice{PartKey: media.PartKey{Channel: simulatedChannel, Index: c.nextIndex}})
	}
	c.nextIndex, c.host.nextTime = c.nextIndex+1, c.host.nextTime.Add(savedshow.PartDuration)
}

func (c *simulatedCluster) endShow() {
	if c.host != nil {
		c.saveEntry(true)
		c.host = nil
	}
}

// simulatedBackup is the registry and the parts of one time, and the catalogs of that or a later time.
type simulatedBackup struct {
	record   cluster.Channel
	entries  []savedEntry
	catalogs [3]string
}

func (c *simulatedCluster) backUpParts() *simulatedBackup {
	backup := &simulatedBackup{record: c.getRecord()}
	c.update(func() { backup.entries = slices.Clone(c.entries) })
	return backup
}

func (c *simulatedCluster) backUpCatalogs(backup *simulatedBackup) {
	for index, node := range c.nodes {
		backup.catalogs[index] = c.t.TempDir()
		// A node may be writing a file.
		synctest.Wait()
		require.NoError(c.t, os.CopyFS(backup.catalogs[index], os.DirFS(node.getShowsDirectory())))
	}
}

// restoreBackup returns a running cluster on new hosts with the same archive.
func (c *simulatedCluster) restoreBackup(backup *simulatedBackup) *simulatedCluster {
	return c.restoreBackupWithFloor(backup, 20_000)
}

func (c *simulatedCluster) restoreBackupWithFloor(backup *simulatedBackup, floor uint32) *simulatedCluster {
	restored := newSimulatedCluster(c.t, "restored", c.store, uint64(time.Now().UnixMicro()))
	revision, previousFloor := restored.directory.Revision()+1, registry.GetGenerationFloor(c.directory)
	lineage := cluster.Lineage{{End: 18_432}, {First: previousFloor, End: previousFloor + 18_432}}
	restored.directory.Apply(cluster.Update{Revision: revision, Settings: []cluster.Setting{
		registry.NewGenerationFloor(floor, revision), cluster.NewLineageSetting(lineage, revision),
		cluster.NewAncestorIDsSetting(append(c.directory.ListAncestorIDs(), c.directory.Members().ClusterID), revision),
	}})
	restored.putRecord(backup.record)
	restored.entries = slices.Clone(backup.entries)
	for index, node := range restored.nodes {
		if node.config.Retention = c.nodes[index].config.Retention; backup.catalogs[index] != "" {
			require.NoError(c.t, os.CopyFS(node.getShowsDirectory(), os.DirFS(backup.catalogs[index])))
		}
	}
	restored.startNodes()
	return restored
}
