package registry

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

const testGenerationFloor = 20_000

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

func (c *testCluster) waitForMembers(id string) {
	for member := range c.members {
		c.requirePriority(member, id, 0)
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

func (c *testCluster) eraseData() {
	for _, node := range c.Membership.Nodes {
		require.NoError(c.t, os.RemoveAll(c.Node(node.Name).Config.DataDirectory))
		require.NoError(c.t, os.Mkdir(c.Node(node.Name).Config.DataDirectory, 0o700))
	}
}

// writeRestoredLogs stops all nodes, and gives them the next cluster ID and members the restored log of backup. It returns that log.
func (c *testCluster) writeRestoredLogs(backup []byte, members ...string) []byte {
	c.stopAll()
	c.SetClusterID(c.Membership.ClusterID + 1)
	state, err := DecodeBackup(backup)
	require.NoError(c.t, err)
	state.Revision++
	state.Membership, state.MembershipRevision = new(c.Membership), state.Revision
	state.Settings = append(state.Settings, NewGenerationFloor(testGenerationFloor, state.Revision))
	content, err := EncodeRestoredLog(state)
	require.NoError(c.t, err)
	for _, member := range members {
		require.NoError(c.t, os.WriteFile(c.getLogPath(member)+".restored", content, 0o600))
	}
	return content
}

// requireRefusal starts member, and requires an error with expected that leaves its log unchanged.
func (c *testCluster) requireRefusal(member, expected string) {
	c.Stop(member)
	before, err := os.ReadFile(c.getLogPath(member))
	require.NoError(c.t, err)
	for range 2 {
		_, err = New(c.Restart(member).Environment)
		require.ErrorContains(c.t, err, expected)
		require.ErrorContains(c.t, err, "livedge restore")
	}
	after, err := os.ReadFile(c.getLogPath(member))
	require.NoError(c.t, err)
	require.Equal(c.t, before, after)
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

	restoredLog := c.writeRestoredLogs(backup, "m0", "m1", "m2")
	c.startAll()
	// The restore must outlast a restart before the first change.
	c.stopAll()
	c.startAll()
	c.waitForMembers("earlier")
	c.putPriority("earlier", 0)
	require.Zero(t, c.Node("regional").Directory.GetChannelRecord("earlier").Generation, "the backup's generation has its recordings")
	require.EqualValues(t, testGenerationFloor, c.startGeneration("earlier"))
	require.EqualValues(t, testGenerationFloor, c.startGeneration("later"))
	archived, err := filepath.Glob(c.getLogPath("m0") + ".replaced-*")
	require.NoError(t, err)
	require.Len(t, archived, 1, "the log from before the restore is kept")

	c.stopAll()
	for member := range c.members {
		require.NoError(t, os.WriteFile(c.getLogPath(member)+".restored", restoredLog, 0o600))
	}
	c.startAll()
	c.waitForMembers("earlier")
	require.EqualValues(t, testGenerationFloor+1, c.startGeneration("earlier"), "a second copy of the restored log undoes nothing")
}

func TestRestoreOnOtherHostsTakesTheirAddresses(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	backup := c.takeBackup()
	c.stopAll()
	c.eraseData()
	c.MoveNodes()
	c.writeRestoredLogs(backup, "m1")
	c.startAll()
	c.waitForRestore()
	c.waitForMembers("earlier")
	for _, member := range c.members {
		require.ElementsMatch(t, c.Membership.Nodes, member.state.Members().Nodes)
	}
}

func TestMemberWithAnEmptyDiskReusesNoGenerationAfterARestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.writeRestoredLogs(c.takeBackup(), "m0", "m1", "m2")
	c.startAll()
	c.waitForRestore()
	c.Stop("m0")
	require.NoError(t, os.RemoveAll(c.Node("m0").Config.DataDirectory))
	c.start("m0")
	c.waitForMembers("earlier")
	require.EqualValues(t, testGenerationFloor, c.startGeneration("later"))
}

func TestMembersWithoutTheRestoredLogStartNoRegistry(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	restoredLog := c.writeRestoredLogs(c.takeBackup())
	c.requireRefusal("m0", "is from before the restore")
	c.eraseData()
	for _, node := range c.Membership.Nodes {
		c.startServices(c.RestartWithMembers(node.Name, c.Membership))
	}
	member := c.members["m0"]
	require.Never(t, func() bool { return member.CheckLeader() == nil }, 40*tickInterval, tickInterval)
	require.ErrorContains(t, member.CheckLeader(), RestoredLogName)

	// The other members have already had a reply from m1, with an empty log.
	c.Stop("m1")
	require.NoError(t, os.WriteFile(c.getLogPath("m1")+".restored", restoredLog, 0o600))
	c.startServices(c.RestartWithMembers("m1", c.Membership))
	c.waitForMembers("earlier")
}

func TestMemberRefusesAMembersFileFromBeforeItsRestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	c.writeRestoredLogs(c.takeBackup(), "m0")
	c.SetClusterID(0)
	c.requireRefusal("m0", "run that again if it was interrupted")
	c.SetClusterID(1)
	c.startAll()
	c.waitForRestore()
	c.SetClusterID(0)
	c.requireRefusal("m0", "has cluster_id 1, but members_file")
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
	c.writeRestoredLogs(backup, "m0")
	c.startAll()
	c.waitForRestore()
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

func TestCopiedBackupRefusesToStart(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	backup := c.takeBackup()
	c.Stop("m1")
	require.NoError(t, os.WriteFile(c.getLogPath("m1"), backup, 0o600))
	c.requireRefusal("m1", "is a copied backup")
	require.NoError(t, os.Remove(c.getLogPath("m1")))
	c.start("m1")
	c.waitForMembers("earlier")

	c.Stop("m0")
	require.NoError(t, os.Remove(c.getLogPath("m0")+sourceSuffix))
	c.requireRefusal("m0", "is a copied backup")
}

func TestOldDiskOnOneMemberRevertsNoAddress(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	backup := c.takeBackup()
	moved := slices.Clone(c.Membership.Nodes)
	moved[1].PeerAddress = servicetest.ReserveAddress(t)
	c.setMembers(moved)
	c.Stop("m0")
	require.NoError(t, os.WriteFile(c.getLogPath("m0"), backup, 0o600))
	c.start("m0")
	c.waitForRestore()
	c.waitForMembers("earlier")
	require.ElementsMatch(t, moved, c.members["m0"].state.Members().Nodes)
}

// downgradeLog gives the stopped member the files of a release without source files, and returns its log.
func (c *testCluster) downgradeLog(member string) []byte {
	content, err := appendRecord([]byte(logHeader), c.members[member].log.getImage())
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(c.getLogPath(member), content, 0o600))
	require.NoError(c.t, os.Remove(c.getLogPath(member)+sourceSuffix))
	return content
}

func TestCopiedBackupOfAnEarlierReleaseRefusesToStart(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	c.takeBackup()
	c.stopAll()
	backup := c.downgradeLog("m0")
	c.eraseData()
	require.NoError(t, os.WriteFile(c.getLogPath("m0"), backup, 0o600))
	c.startServices(c.RestartWithMembers("regional", c.Membership))
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	for range 2 {
		member, err := New(c.RestartWithMembers("m0", c.Membership).Environment)
		require.NoError(t, err)
		require.ErrorContains(t, member.Run(ctx), "is a copied backup: restore the cluster from it with \"livedge restore\"")
	}
}

func TestUpgradeOfUnmarkedLogsIsNoRestore(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 3} {
		t.Run(fmt.Sprint(memberCount, " members"), func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, memberCount)
			c.takeBackup()
			c.stopAll()
			require.FileExists(t, filepath.Join(c.Node("regional").Config.DataDirectory, directory.FileName))
			for member := range c.members {
				c.downgradeLog(member)
			}
			for _, node := range slices.Backward(c.Membership.Nodes) {
				c.startServices(c.RestartWithMembers(node.Name, c.Membership))
			}
			c.waitForRestore()
			c.client = NewClient(c.Node("regional").Environment)
			require.EqualValues(t, 2, c.startGeneration("earlier"))
		})
	}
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
}
