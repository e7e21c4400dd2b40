package shows

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/node/statefile"
)

// Release 5237dcef keeps no history of a reused ID and no record in a catalog's file, and removes that file after unlistedLifetime.
func TestUpgradeArchivesNoGenerationOfADeletedChannelAgain(t *testing.T) {
	for _, hasCatalog := range []bool{true, false} {
		t.Run(fmt.Sprint("the catalog remains ", hasCatalog), func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
				c.startNodes()
				c.startHost()
				for range 2 {
					s.runFor(10 * time.Second)
					c.startGeneration()
				}
				s.runFor(10 * time.Second)
				c.endShow()
				s.runFor(time.Minute)
				c.deleteChannel()
				c.createChannel()
				s.runShow(c, 8*time.Second)
				s.runFor(time.Minute)
				c.deleteChannel()
				s.runFor(time.Minute)
				c.stopNodes()

				record := c.getRecord()
				record.DeletedHistories = nil
				c.putRecord(record)
				for _, node := range c.nodes {
					paths, err := filepath.Glob(filepath.Join(node.getShowsDirectory(), "*"+fileSuffix))
					require.NoError(s, err)
					require.Len(s, paths, 2)
					for _, path := range paths {
						file, err := statefile.Read[catalogFile](path)
						require.NoError(s, err)
						if file.Record = nil; hasCatalog {
							require.NoError(s, statefile.Write(path, file))
						} else {
							require.NoError(s, os.Remove(path))
						}
					}
				}
				c.startNodes()
				s.runFor(2 * time.Minute)
				items := listItems(c.entries)
				require.Len(s, s.requireReplays(items), len(items))
				require.Len(s, c.store.listReplays(), 2)
			})
		})
	}
}
