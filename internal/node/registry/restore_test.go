package registry

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// startGeneration creates the channel called id, or continues it, and returns its new generation.
func (c *testCluster) startGeneration(id string) uint32 {
	channel, err := c.client.PutChannel(c.t.Context(), id, func(channel *cluster.Channel) error {
		if channel.Revision > 0 {
			channel.Generation++
		}
		return nil
	})
	require.NoError(c.t, err)
	return channel.Generation
}

func (c *testCluster) stopAll() {
	for _, node := range c.Membership.Nodes {
		c.Stop(node.Name)
	}
}

// restoreLog empties every data directory, and starts each member on backup.
func (c *testCluster) restoreLog(backup []byte) {
	c.stopAll()
	for _, node := range c.Membership.Nodes {
		dataDirectory := filepath.Dir(c.getLogPath(node.Name))
		require.NoError(c.t, os.RemoveAll(dataDirectory))
		require.NoError(c.t, os.Mkdir(dataDirectory, 0o700))
		if node.Role == cluster.RoleRegistry {
			require.NoError(c.t, os.WriteFile(c.getLogPath(node.Name), backup, 0o600))
		}
	}
	c.startAll()
}

func (c *testCluster) waitForMembers(id string) {
	for member := range c.members {
		c.requirePriority(member, id, 0)
	}
}

func TestRestoreReusesNoGeneration(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.waitForMembers("earlier")
	require.Zero(t, c.startGeneration("earlier"))
	c.waitForMembers("earlier")
	backup, err := os.ReadFile(c.getLogPath("m0"))
	require.NoError(t, err)

	c.stopAll()
	c.startAll()
	c.waitForMembers("earlier")
	require.EqualValues(t, 1, c.startGeneration("earlier"), "a restart is no restore")
	require.Zero(t, c.startGeneration("later"))

	c.restoreLog(backup)
	// The restore must outlast a restart before the first change.
	c.stopAll()
	c.startAll()
	c.waitForMembers("earlier")
	c.putPriority("earlier", 0)
	require.Zero(t, c.Node("regional").Directory.GetChannelRecord("earlier").Generation, "the backup's generation has its recordings")
	first := c.startGeneration("earlier")
	require.Greater(t, first, uint32(1))
	require.Equal(t, first, c.startGeneration("later"))

	c.Stop("m0")
	for _, member := range []string{"m1", "m2"} {
		c.requirePriority(member, "earlier", 0)
	}
	require.Equal(t, first+1, c.startGeneration("earlier"), "the other members know that the restore is handled")
}

func TestRestoreOnOtherHostsTakesTheirAddresses(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	backup := c.takeBackup()
	c.stopAll()
	c.MoveNodes()
	c.restoreLog(backup)
	c.waitForRestore()
	for _, member := range c.members {
		require.ElementsMatch(t, c.Membership.Nodes, member.state.Members().Nodes)
	}
}

func (c *testCluster) takeBackup() []byte {
	c.waitForMembers("earlier")
	c.startGeneration("earlier")
	c.startGeneration("earlier")
	c.waitForMembers("earlier")
	backup, err := os.ReadFile(c.getLogPath("m0"))
	require.NoError(c.t, err)
	return backup
}

func (c *testCluster) waitForRestore() {
	for member := range c.members {
		require.Eventually(c.t, func() bool { return c.Node(member).CheckReady() == nil }, waitTimeout, tickInterval, "member %s", member)
	}
}

func TestMemberWithAnEmptyDiskReusesNoGenerationAfterARestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.restoreLog(c.takeBackup())
	c.waitForRestore()
	c.Stop("m0")
	require.NoError(t, os.RemoveAll(c.Node("m0").Config.DataDirectory))
	c.start("m0")
	c.waitForMembers("earlier")
	require.GreaterOrEqual(t, c.startGeneration("later"), uint32(minGenerationSkip))
}

func TestSoleMemberWithAnEmptyDiskStartsNoSecondRegistry(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	backup := c.takeBackup()
	c.Stop("m0")
	require.NoError(t, os.RemoveAll(c.Node("m0").Config.DataDirectory))
	c.start("m0")
	emptied := c.members["m0"]
	require.Never(t, func() bool { return emptied.CheckLeader() == nil }, 40*tickInterval, tickInterval)
	c.restoreLog(backup)
	c.waitForRestore()
}

func TestBackupOnOneMemberRevertsNoAddress(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	backup := c.takeBackup()
	moved := slices.Clone(c.Membership.Nodes)
	moved[1].PeerAddress = servicetest.ReserveAddress(t)
	c.setMembers(moved)
	c.Stop("m0")
	require.NoError(t, os.Remove(c.getLogPath("m0")+sourceSuffix))
	require.NoError(t, os.WriteFile(c.getLogPath("m0"), backup, 0o600))
	c.start("m0")
	c.waitForRestore()
	require.ElementsMatch(t, moved, c.members["m0"].state.Members().Nodes)
}

func TestSoleMemberWithAnOldDiskStartsNoSecondRegistry(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	earlier := c.takeBackup()
	c.putPriority("later", 1)
	c.Stop("m0")
	current, err := os.ReadFile(c.getLogPath("m0"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(c.getLogPath("m0"), earlier, 0o600))
	c.start("m0")
	outdated := c.members["m0"]
	require.Never(t, func() bool { return outdated.CheckLeader() == nil }, 40*tickInterval, tickInterval)
	c.Stop("m0")
	require.NoError(t, os.WriteFile(c.getLogPath("m0"), current, 0o600))
	c.start("m0")
	c.requirePriority("m0", "later", 1)
}

func TestEachRestoreHasItsOwnID(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	backup, ids := c.takeBackup(), []uint64{0}
	for range 2 {
		c.restoreLog(backup)
		c.waitForRestore()
		id := c.members["m0"].state.Members().RestoreID
		require.NotContains(t, ids, id)
		ids = append(ids, id)
		require.IsIncreasing(t, ids)
		require.Equal(t, c.members["m0"].state.GetChannelRecord("earlier").Revision, c.members["m0"].state.Members().BackupRevision)
	}
}

// downgradeLog gives the stopped member the files of an earlier release, and returns its log.
func (c *testCluster) downgradeLog(member string) []byte {
	content, err := appendRecord([]byte(logHeader), c.members[member].log.getImage())
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(c.getLogPath(member), content, 0o600))
	require.NoError(c.t, os.Remove(c.getLogPath(member)+sourceSuffix))
	return content
}

func TestBackupOfAnEarlierReleaseIsRestoredOnOtherHosts(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 3} {
		t.Run(fmt.Sprint(memberCount, " members"), func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, memberCount)
			c.takeBackup()
			c.stopAll()
			c.MoveNodes()
			c.restoreLog(c.downgradeLog("m0"))
			c.waitForRestore()
			require.NotZero(t, c.members["m0"].state.Members().RestoreID)
			require.GreaterOrEqual(t, c.startGeneration("earlier"), uint32(minGenerationSkip))
		})
	}
}

func TestUpgradeOfMembersWithEqualLogsIsNoRestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.takeBackup()
	require.Eventually(t, func() bool { return c.Node("regional").Directory.Revision() > initialIndex }, waitTimeout, tickInterval)
	c.stopAll()
	content := c.downgradeLog("m0")
	for _, member := range []string{"m1", "m2"} {
		c.downgradeLog(member)
		require.NoError(t, os.WriteFile(c.getLogPath(member), content, 0o600))
	}
	for _, node := range slices.Backward(c.Membership.Nodes) {
		c.startServices(c.RestartWithMembers(node.Name, c.Membership))
	}
	c.waitForRestore()
	for _, member := range c.members {
		require.Empty(t, member.getBackupHash())
	}
}

func TestBackupOnOneMemberCommitsNoAddressOfItsMembersFile(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	backup := c.takeBackup()
	c.Stop("m0")
	require.NoError(t, os.Remove(c.getLogPath("m0")+sourceSuffix))
	require.NoError(t, os.WriteFile(c.getLogPath("m0"), backup, 0o600))
	outdated := slices.Clone(c.Membership.Nodes)
	outdated[1].PeerAddress = servicetest.ReserveAddress(t)
	c.startServices(c.RestartWithMembers("m0", cluster.Membership{Nodes: outdated}))
	c.waitForRestore()
	c.waitForMembers("earlier")
	require.ElementsMatch(t, c.Membership.Nodes, c.members["m1"].state.Members().Nodes)
	require.ElementsMatch(t, c.Membership.Nodes, c.Node("m0").Directory.Members().Nodes)
}

func TestRestoreOnAnotherHostKeepsThePublicURL(t *testing.T) {
	registered := cluster.Node{Name: "edge", PeerAddress: "lost:7000", PublicURL: "https://balancer.example"}
	s := &Service{openedIndex: 2, fileMembers: cluster.NewMembers(cluster.Membership{Nodes: []cluster.Node{{Name: "edge", PeerAddress: "new:7000"}}})}
	restored := s.replaceAddresses(newState(cluster.Update{MembershipRevision: 2, Membership: &cluster.Membership{Nodes: []cluster.Node{registered}}}))
	require.Equal(t, []cluster.Node{{Name: "edge", PeerAddress: "new:7000", PublicURL: registered.PublicURL}}, restored.Nodes)
}

func TestEachRestoreOfOneBackupRaisesTheGeneration(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-13", func(t *testing.T) {
		c := startTestCluster(t, 3)
		backup, generations := c.takeBackup(), []uint32{0}
		for range 5 {
			c.restoreLog(backup)
			c.waitForRestore()
			generations = append(generations, c.startGeneration("earlier"))
			require.IsIncreasing(t, generations)
		}
	})
}

func TestUpgradeBesideAnEmptyRegionalNodeIsNoRestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.takeBackup()
	c.stopAll()
	c.downgradeLog("m0")
	require.NoError(t, os.RemoveAll(c.Node("regional").Config.DataDirectory))
	for _, name := range []string{"regional", "m0"} {
		c.startServices(c.RestartWithMembers(name, c.Membership))
	}
	member := c.members["m0"]
	require.Never(t, func() bool { return member.getBackupHash() != "" }, 20*tickInterval, tickInterval)
}

func TestUpgradedMemberWithAnOutdatedMembersFileBecomesReady(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	c.takeBackup()
	c.Stop("m0")
	c.downgradeLog("m0")
	outdated := slices.Clone(c.Membership.Nodes)
	outdated[0].PeerAddress = servicetest.ReserveAddress(t)
	c.startServices(c.RestartWithMembers("m0", cluster.Membership{Nodes: outdated}))
	c.waitForRestore()
	require.Empty(t, c.members["m0"].getBackupHash())
}

func TestBackupOnOneMemberIsNoRestoreInAColdStartAfterARestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.restoreLog(c.takeBackup())
	backup := c.takeBackup()
	c.stopAll()
	require.NoError(t, os.Remove(c.getLogPath("m0")+sourceSuffix))
	require.NoError(t, os.WriteFile(c.getLogPath("m0"), backup, 0o600))
	c.start("m1")
	c.start("m0")
	member := c.members["m0"]
	require.Eventually(t, func() bool { return !strings.HasPrefix(*member.source.Load(), unconfirmedPrefix) }, waitTimeout, tickInterval)
	require.Empty(t, member.getBackupHash())
}

func TestBackupOfAnEarlierReleaseIsRestoredAfterAMoveThatInitDidNotRecord(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	c.takeBackup()
	c.stopAll()
	c.MoveNodes()
	c.downgradeLog("m0")
	require.NoError(t, os.RemoveAll(c.Node("regional").Config.DataDirectory))
	c.start("regional")
	node := c.Restart("m0")
	node.MembersFile.AddressChanges = nil
	c.startServices(node)
	c.waitForRestore()
	require.NotEmpty(t, c.members["m0"].getBackupHash())
}
