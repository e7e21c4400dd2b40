package shows

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *simulatedCluster) setReplicas(replicas, proposed []string) {
	record := c.getRecord()
	record.Replicas, record.ProposedReplicas = replicas, proposed
	c.putRecord(record)
}

// runExpiredShow returns the ID of a show that only the node "a" has, and whose entries have expired. No node has an archive.
func (s *simulation) runExpiredShow(c *simulatedCluster) string {
	for _, node := range c.nodes {
		node.config.Archive = ""
	}
	c.setRetention(10 * time.Second)
	c.setReplicas([]string{"a"}, nil)
	c.startNodes()
	showID := s.runShow(c, 6*time.Second)
	s.runFor(3 * time.Minute)
	return showID
}

func (c *simulatedCluster) listShowIDs() (ids []string) {
	summaries, err := c.listShows(2)
	require.NoError(c.t, err)
	for _, summary := range summaries {
		ids = append(ids, summary.ID)
	}
	return ids
}

func TestSuccessorsListTheShowsWhenEveryReplicaIsReplacedAtOnce(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
		showID := s.runExpiredShow(c)
		c.setReplicas([]string{"a"}, []string{"b", "c"})
		s.runFor(time.Second)
		c.setReplicas([]string{"b", "c"}, nil)
		require.Equal(s, []string{showID}, c.listShowIDs())
	})
}

func TestReplacedReplicaKeepsItsCatalogUntilItsSuccessorsHaveIt(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
		firstID := s.runExpiredShow(c)
		c.setIsolated(0, true)
		c.setReplicas([]string{"b", "c"}, nil)
		// The successors' catalog becomes the later one.
		secondID := s.runShow(c, 6*time.Second)
		s.runFor(2 * unlistedLifetime)
		replaced := c.nodes[0]
		require.Equal(s, 1, replaced.process.service.CountPendingHandovers())
		replaced.stopProcess()
		replaced.startProcess()
		c.setIsolated(0, false)
		s.runFor(2 * retryInterval)
		require.Zero(s, replaced.process.service.CountPendingHandovers())
		c.stopNodes()
		replaced.eraseDisk()
		c.startNodes()
		s.runFor(2 * stepInterval)
		require.Equal(s, []string{secondID, firstID}, c.listShowIDs())
	})
}
