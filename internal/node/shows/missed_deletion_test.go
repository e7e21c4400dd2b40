package shows

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReplicaThatReturnsLongAfterADeletionChangesNoArchivedFile(t *testing.T) {
	for _, isReused := range []bool{false, true} {
		for _, generationCount := range []int{0, 1} {
			t.Run(fmt.Sprintf("reused %t, %d later generations", isReused, generationCount), func(t *testing.T) {
				runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
					c.setRetention(20 * time.Second)
					c.startNodes()
					c.startHost()
					s.runFor(18 * time.Second)
					c.nodes[0].stopProcess()
					s.runFor(20 * time.Second)
					for range generationCount {
						c.startGeneration()
					}
					s.runFor(10 * time.Second)
					c.endShow()
					s.runFor(time.Minute)
					if c.deleteChannel(); isReused {
						c.createChannel()
					}
					s.runFor(3 * unlistedLifetime)
					files := c.store.copyFiles()
					c.update(func() { clear(c.notifiedShows) })

					c.nodes[0].startProcess()
					s.runFor(2 * time.Minute)
					for name, content := range c.store.copyFiles() {
						require.Equal(s, string(files[name]), string(content), name)
					}
					c.update(func() { require.Empty(s, c.notifiedShows) })
					s.requireNoHold(c)
				})
			})
		}
	}
}
