package registry

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// In each case, a regional node has a change that no member's log has.
func TestMembersWithOutdatedLogsStartNoSecondRegistry(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{3, 5} {
		for _, disk := range []string{"empty", "old", "leftover restored log"} {
			t.Run(fmt.Sprint(memberCount, " members, ", disk), func(t *testing.T) {
				t.Parallel()
				c := startTestCluster(t, memberCount)
				backup, names := c.takeBackup(), slices.Collect(maps.Keys(c.members))
				files := map[string][]byte{}
				switch disk {
				case "leftover restored log":
					files[c.getLogPath("m0")+".restored"] = c.writeRestoredLogs(backup, names...)
					c.startAll()
					c.waitForMembers("earlier")
				case "old":
					files[c.getLogPath("m0")], files[c.getLogPath("m0")+sourceSuffix] = backup, nil
				}
				c.putPriority("later", 1)
				for member := range c.members {
					c.Stop(member)
					require.NoError(t, os.RemoveAll(c.Node(member).Config.DataDirectory))
					require.NoError(t, os.Mkdir(c.Node(member).Config.DataDirectory, 0o700))
				}
				for path, content := range files {
					require.NoError(t, os.WriteFile(path, content, 0o600))
				}
				for member := range c.members {
					c.startServices(c.RestartWithMembers(member, c.Membership))
				}
				for _, member := range c.members {
					require.EventuallyWithT(t, func(t *assert.CollectT) {
						assert.ErrorContains(t, member.CheckLeader(), "older than the regional nodes' directory")
					}, waitTimeout, tickInterval)
				}
				first := c.members["m0"]
				require.Never(t, func() bool { return first.CheckLeader() == nil }, 2*time.Second, tickInterval)
				c.writeRestoredLogs(backup, names...)
				c.startAll()
				c.waitForRestore()
			})
		}
	}
}

func TestRestartOfOneMemberNeedsNoRegionalNode(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.takeBackup()
	c.Stop("regional")
	c.start("m0")
	c.waitForMembers("earlier")
}
