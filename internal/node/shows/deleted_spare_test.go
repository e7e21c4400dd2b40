package shows

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// addSpares starts three nodes that replicate nothing.
func (c *simulatedCluster) addSpares() {
	var membership cluster.Membership
	for index := range maxNodeCount {
		name := string(rune('a' + index))
		if membership.Nodes = append(membership.Nodes, cluster.Node{Name: name, Role: cluster.RoleRegional, Region: name}); index >= len(replicaNames) {
			spare := &simulatedNode{cluster: c, index: index, name: name, config: c.nodes[0].config}
			spare.config.DataDirectory = c.t.TempDir()
			spare.storeFault.Store(c.nodes[0].storeFault.Load())
			c.update(func() { c.nodes = append(c.nodes, spare) })
		}
	}
	revision := c.directory.Revision() + 1
	c.directory.Apply(cluster.Update{Revision: revision, Membership: &membership, MembershipRevision: revision})
	c.startNodes()
}

// deleteChannelDuringStoreOutage leaves shows that the archive lacks, and spares.
func (s *simulation) deleteChannelDuringStoreOutage(c *simulatedCluster) {
	c.setRetention(10 * time.Second)
	c.startNodes()
	c.startHost()
	s.runForUpTo(15 * time.Second)
	c.setStoreFault(storeRefuses)
	for range 3 {
		s.runFor(time.Second)
		s.runForUpTo(10 * time.Second)
		s.changeHost(c, false)
	}
	if c.deleteChannel(); s.random.IntN(2) == 0 {
		c.createChannel()
	}
	s.runFor(time.Duration(s.random.IntN(2)) * 20 * time.Second)
}

func TestShowsOfADeletedChannelOutlastItsReplicas(t *testing.T) {
	runSeeds(t, func(s *simulation, c *simulatedCluster) {
		s.deleteChannelDuringStoreOutage(c)
		if c.addSpares(); s.random.IntN(4) == 0 {
			s.runFor(deletionWait)
		}
		for _, index := range s.random.Perm(len(replicaNames)) {
			c.nodes[index].stopProcess()
			s.runFor(time.Minute)
			c.nodes[index].eraseDisk()
			spare := c.nodes[len(replicaNames)+s.random.IntN(3)]
			spare.stopProcess()
			spare.startProcess()
		}
		c.setStoreFault(storeWorks)
		s.runFor(deletionWait + settleDuration)
		expected := listItems(c.entries)
		require.Len(s, s.requireReplays(expected), len(expected))
		for _, node := range c.nodes[len(replicaNames):] {
			require.Zero(s, node.process.service.CountPendingDeletions(), "node %s", node.name)
			_, isHeld := node.process.service.getExpiryHold()
			require.False(s, isHeld, "node %s holds back expiry", node.name)
		}
	})
}

// The faults end at any point of a spare's copy, and every node returns.
func TestSparesOfADeletedChannelArchiveNoGap(t *testing.T) {
	runSeeds(t, func(s *simulation, c *simulatedCluster) {
		s.deleteChannelDuringStoreOutage(c)
		c.addSpares()
		if s.random.IntN(4) == 0 {
			s.runFor(deletionWait)
		}
		for _, index := range s.random.Perm(maxNodeCount)[:4] {
			c.nodes[index].stopProcess()
			s.runFor(spareDelay)
			s.runForUpTo(10 * time.Second)
		}
		c.setStoreFault(storeWorks)
		s.runForUpTo(2 * time.Minute)
		c.startNodes()
		s.runFor(settleDuration)
		expected := listItems(c.entries)
		require.Len(s, s.requireReplays(expected), len(expected))
		s.requireNoHold(c)
	})
}
