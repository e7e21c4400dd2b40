package restore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

var backupTime = time.Date(2028, time.March, 1, 0, 0, 0, 0, time.UTC)

func newInputs(registered, listed cluster.Membership) inputs {
	channel := &cluster.Channel{ID: "show", Revision: 2, ReplicaSet: cluster.ReplicaSet{Generation: 5, CreatedAt: backupTime, Replicas: []string{"moved", "unlisted", "removed"}}}
	return inputs{
		backup:  cluster.Update{Revision: 2, MembershipRevision: 1, Membership: &registered, Channels: []*cluster.Channel{channel}},
		members: cluster.MembersFile{Membership: listed}, now: backupTime,
	}
}

func TestMembersAreThoseOfTheMembersFile(t *testing.T) {
	member := cluster.Node{Name: "member", Role: cluster.RoleRegistry, PeerAddress: "member:7000", Capacity: cluster.Capacity{CPUCores: 8}}
	moved := cluster.Node{Name: "moved", Role: cluster.RoleRegional, PeerAddress: "lost:7000", PublicURL: "https://balancer.example", Draining: true, Capacity: cluster.Capacity{Viewers: 5}}
	in := newInputs(cluster.Membership{Nodes: []cluster.Node{member, moved, {Name: "unlisted"}}, RemovedNodes: []string{"removed"}}, cluster.Membership{Nodes: []cluster.Node{
		{Name: "added"}, {Name: "member", Role: cluster.RoleRegistry, PeerAddress: "member:7000"}, {Name: "moved", Role: cluster.RoleRegional, PeerAddress: "new:7000"}, {Name: "removed"},
	}})
	state, result, err := buildPlan(in)
	require.NoError(t, err)
	moved.PeerAddress = "new:7000"
	require.Equal(t, []cluster.Node{{Name: "added"}, member, moved}, state.Membership.Nodes)
	require.Equal(t, []string{"removed", "unlisted"}, state.Membership.RemovedNodes)
	require.Equal(t, [][]string{{"added"}, {"moved"}, {"unlisted"}, {"removed"}, {"show"}},
		[][]string{result.AddedNodes, result.MovedNodes, result.RemovedNodes, result.FormerNodes, result.StrandedChannels})

	in.members.Nodes[2].Region = "elsewhere"
	_, _, err = buildPlan(in)
	require.ErrorContains(t, err, "node moved is")
}

func newSoleMemberInputs() inputs {
	membership := cluster.Membership{Nodes: []cluster.Node{{Name: "member", Role: cluster.RoleRegistry}}}
	return newInputs(membership, membership)
}

// The members file is from the backup too, so only the clock tells the second restore of the first.
func TestLaterRestoreHasAHigherFloorWithoutARecordOfTheEarlierOne(t *testing.T) {
	const day = 24 * time.Hour
	for age, interval := range map[time.Duration]time.Duration{0: time.Second, day: 12 * time.Second, 30 * day: 6 * time.Minute, 365 * day: 65 * time.Minute} {
		in := newSoleMemberInputs()
		in.now = backupTime.Add(age)
		_, first, err := buildPlan(in)
		require.NoError(t, err)
		in.now = in.now.Add(interval)
		_, second, err := buildPlan(in)
		require.NoError(t, err)
		require.Greater(t, second.GenerationFloor, first.GenerationFloor, "age %s", age)
		require.Greater(t, second.ClusterID, first.ClusterID)
	}
}

func TestRestoreRaisesTheIDAndTheFloorWithAnEarlierClock(t *testing.T) {
	in := newSoleMemberInputs()
	in.members.ClusterID, in.members.LastRestore.GenerationFloor = uint64(backupTime.Add(time.Hour).UnixMicro()), 100_000
	_, result, err := buildPlan(in)
	require.NoError(t, err)
	require.Greater(t, result.ClusterID, in.members.ClusterID)
	require.EqualValues(t, 100_000+minGenerationSkip, result.GenerationFloor)

	in.members.LastRestore.GenerationFloor = maxGenerationFloor
	_, _, err = buildPlan(in)
	require.ErrorContains(t, err, "generation floor")
}

// computeVersionStep returns by how much the first restore of a cluster raises each replica version.
func computeVersionStep(result *Result) uint64 { return uint64(result.GenerationFloor) * (1<<31 + 1) }

func TestRestoredSetSupersedesThoseOfSurvivingDisks(t *testing.T) {
	for name, later := range map[string]cluster.Channel{
		"deleted":            {Deleted: true, ReplicaSet: cluster.ReplicaSet{Generation: 5, ReplicaVersion: 2}},
		"outdated directory": {ReplicaSet: cluster.ReplicaSet{Generation: 5}},
		"created again":      {ReplicaSet: cluster.ReplicaSet{Generation: 6}},
	} {
		in := newSoleMemberInputs()
		later.ID, later.Revision = "show", 9
		in.survivors = []cluster.Update{{Revision: 9, Membership: in.backup.Membership, Channels: []*cluster.Channel{&later}}}
		state, result, err := buildPlan(in)
		require.NoError(t, err)
		require.Equal(t, computeVersionStep(result)+later.ReplicaVersion, state.Channels[0].ReplicaVersion, name)
	}
}

// buildSite returns a registry member, and edgeCount edges of one site in region that share 900 bit/s of backhaul.
func buildSite(region string, edgeCount int) cluster.Membership {
	membership := cluster.Membership{Nodes: []cluster.Node{{Name: "member", Role: cluster.RoleRegistry}}}
	for index := range edgeCount {
		membership.Nodes = append(membership.Nodes, cluster.Node{Name: fmt.Sprint("edge-", index), Role: cluster.RoleEdge, Region: region, Site: "site"})
	}
	membership.DivideSiteLimits("site", cluster.SiteLimits{BackhaulBitsPerSecond: 900})
	return membership
}

func TestRestoreKeepsTheLimitsOfASiteThatHasChangedItsEdges(t *testing.T) {
	for _, counts := range [][2]int{{1, 3}, {3, 1}, {2, 2}} {
		state, _, err := buildPlan(newInputs(buildSite("east", counts[0]), buildSite("east", counts[1])))
		require.NoError(t, err)
		require.ElementsMatch(t, buildSite("east", counts[1]).Nodes, state.Membership.Nodes)
	}
}

func TestRestoreAcceptsAnEdgeSiteInAnotherRegion(t *testing.T) {
	state, _, err := buildPlan(newInputs(buildSite("east", 2), buildSite("west", 2)))
	require.NoError(t, err)
	require.ElementsMatch(t, buildSite("west", 2).Nodes, state.Membership.Nodes)
}

func TestExpiredGenerationOfRemovedNodesGetsThePresentReplicas(t *testing.T) {
	in := newSoleMemberInputs()
	in.members.Nodes = append(in.members.Nodes, cluster.Node{Name: "a"}, cluster.Node{Name: "b"}, cluster.Node{Name: "c"})
	later := cluster.Channel{ID: "show", Revision: 9, FirstGeneration: new(uint32(5)), ReplicaSet: cluster.ReplicaSet{Generation: 6, Replicas: []string{"a", "b", "c"}}}
	in.survivors = []cluster.Update{{Revision: 9, Membership: in.backup.Membership, Channels: []*cluster.Channel{&later}}}
	state, _, err := buildPlan(in)
	require.NoError(t, err)
	require.Equal(t, later.Replicas, state.Channels[0].EarlierSets[0].Replicas)
}
