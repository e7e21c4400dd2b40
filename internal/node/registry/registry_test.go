package registry

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

const waitTimeout = 20 * time.Second

type testCluster struct {
	*servicetest.Cluster
	t       *testing.T
	members map[string]*Service
	client  *Client
}

func startTestCluster(t *testing.T, memberCount int) *testCluster {
	c := newTestCluster(t, memberCount)
	c.startAll()
	return c
}

func newTestCluster(t *testing.T, memberCount int) *testCluster {
	nodes := []cluster.Node{{Name: "regional", Role: cluster.RoleRegional, Region: "r0"}, {Name: "edge", Role: cluster.RoleEdge, Region: "r0"}}
	for index := range memberCount {
		nodes = append(nodes, cluster.Node{Name: fmt.Sprint("m", index), Role: cluster.RoleRegistry, Region: fmt.Sprint("r", index)})
	}
	return &testCluster{Cluster: servicetest.Start(t, servicetest.Options{Nodes: nodes}), t: t, members: map[string]*Service{}}
}

func (c *testCluster) startAll() {
	for _, node := range c.Membership.Nodes {
		c.start(node.Name)
	}
	c.client = NewClient(c.Node("regional").Environment)
}

func (c *testCluster) start(name string) {
	c.startServices(c.Restart(name))
}

func (c *testCluster) startServices(node *servicetest.Node) {
	var checkLeader func() error
	if node.Self.Role == cluster.RoleRegistry {
		member, err := New(node.Environment)
		require.NoError(c.t, err)
		c.members[node.Self.Name], checkLeader = member, member.CheckLeader
		node.Run(member.Run)
	}
	follower, err := directory.New(node.Environment, checkLeader)
	require.NoError(c.t, err)
	node.Run(follower.Run)
}

func (c *testCluster) getLogPath(name string) string {
	return filepath.Join(c.Node(name).Config.DataDirectory, "registry.log")
}

func (c *testCluster) putPriority(id string, priority int) {
	_, err := c.client.PutChannel(c.t.Context(), id, func(channel *cluster.Channel) error {
		channel.Priority = priority
		return nil
	})
	require.NoError(c.t, err)
}

// requirePriority reads from the member's own state, not from any cached copy.
func (c *testCluster) requirePriority(member, id string, expected int) {
	require.Eventually(c.t, func() bool {
		_, err := c.members[member].handleRead(c.t.Context(), "", 0)
		return err == nil
	}, waitTimeout, 20*time.Millisecond)
	require.Equal(c.t, expected, c.members[member].state.GetChannelRecord(id).Priority, "member %s", member)
}

func TestConcurrentUpdatesAreSerializedAndReachEdges(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.putPriority("ch0", 1)
	var group errgroup.Group
	for range 20 {
		group.Go(func() error {
			suffix := strconv.Itoa(int(time.Now().UnixNano()))
			_, err := c.client.UpdateChannel(t.Context(), "ch0", func(channel *cluster.Channel) error {
				channel.Replicas = append(channel.Replicas, suffix)
				return nil
			})
			return err
		})
	}
	require.NoError(t, group.Wait())
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	edge := c.Node("edge").Directory
	require.True(t, edge.WaitUntil(ctx, func() bool { return len(edge.GetChannelRecord("ch0").Replicas) == 20 }))

	_, err := c.client.UpdateChannel(t.Context(), "other", func(*cluster.Channel) error { return nil })
	require.ErrorIs(t, err, ErrUnknownChannel)

	// With the registry down, a restarted regional node still supplies a restarted edge.
	for name := range c.members {
		c.Stop(name)
	}
	c.start("regional")
	c.start("edge")
	edge = c.Node("edge").Directory
	require.True(t, edge.WaitUntil(ctx, func() bool { return len(edge.GetChannelRecord("ch0").Replicas) == 20 }))
}

// An unguarded Raft member loses the second write in this sequence: it forgets
// the write, and votes for a member that never had it while the third is down.
func TestBadDiskLosesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(earlier, current []byte) []byte{
		"earlier": func(earlier, _ []byte) []byte { return earlier },
		"empty":   func(_, _ []byte) []byte { return nil },
		"corrupt": func(earlier, current []byte) []byte { current[len(earlier)+5] ^= 1; return current },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 3)
			c.putPriority("ch0", 1)
			for member := range c.members {
				c.requirePriority(member, "ch0", 1)
			}
			c.Stop("m2")
			earlier, err := os.ReadFile(c.getLogPath("m1"))
			require.NoError(t, err)
			c.putPriority("ch0", 2)
			c.Stop("m0")
			c.Stop("m1")
			current, err := os.ReadFile(c.getLogPath("m1"))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(c.getLogPath("m1"), damage(earlier, current), 0o600))

			c.start("m1")
			c.start("m2")
			// The condition can outlive Never, so it must not read c.members.
			damaged, stale := c.members["m1"], c.members["m2"]
			require.Never(t, func() bool { return damaged.CheckLeader() == nil || stale.CheckLeader() == nil },
				2500*time.Millisecond, 50*time.Millisecond)
			c.start("m0")
			for member := range c.members {
				c.requirePriority(member, "ch0", 2)
			}
		})
	}
}

func TestMemberWithEmptyDiskRejoinsAfterCompaction(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 5)
	c.putPriority("ch0", 7)
	c.Stop("m4")
	var group errgroup.Group
	group.SetLimit(100)
	for index := range compactionEntries + 100 {
		group.Go(func() error {
			return c.client.UpdateSetting(t.Context(), fmt.Sprint("key", index), func(json.RawMessage) (json.RawMessage, error) { return []byte("1"), nil })
		})
	}
	require.NoError(t, group.Wait())
	c.Stop("m0")
	require.NoError(t, os.Remove(c.getLogPath("m0")))
	c.start("m0")
	c.putPriority("ch1", 8)
	c.requirePriority("m0", "ch0", 7)
	c.requirePriority("m0", "ch1", 8)
	require.Len(t, c.members["m0"].state.ChangesSince(0).Settings, compactionEntries+100)
}

func TestVotersFollowMembership(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	setMembers := func(nodes []cluster.Node, voterCount int) {
		require.NoError(t, c.client.UpdateMembership(t.Context(), func(membership *cluster.Membership) error {
			membership.Nodes = nodes
			return nil
		}))
		require.Eventually(t, func() bool {
			member := c.members["m0"]
			member.mutex.Lock()
			defer member.mutex.Unlock()
			return len(member.voters.GetVoters()) == voterCount
		}, waitTimeout, 20*time.Millisecond)
	}
	setMembers(c.Membership.Nodes[:4], 2)
	c.Stop("m2")
	c.putPriority("ch0", 3)
	require.NoError(t, os.Remove(c.getLogPath("m2")))
	c.start("m2")
	setMembers(c.Membership.Nodes, 3)
	c.requirePriority("m2", "ch0", 3)
	c.Stop("m1")
	c.putPriority("ch0", 4)
	c.requirePriority("m2", "ch0", 4)
}

func TestMemberThatIsAddedAgainGetsANewRaftID(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", isRestarted), func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 3)
			listVoters := func() []uint64 {
				member := c.members["m0"]
				member.mutex.Lock()
				defer member.mutex.Unlock()
				return slices.Clone(member.voters.GetVoters())
			}
			c.putPriority("ch0", 1)
			c.requirePriority("m0", "ch0", 1)
			firstVoters := listVoters()
			// The second change does not wait until the leader has removed the voter.
			for _, nodes := range [][]cluster.Node{c.Membership.Nodes[:4], c.Membership.Nodes} {
				require.NoError(t, c.client.UpdateMembership(t.Context(), func(membership *cluster.Membership) error {
					membership.Nodes = nodes
					return nil
				}))
			}
			if isRestarted {
				c.start("m2")
			}
			require.Eventually(t, func() bool {
				voters := listVoters()
				return len(voters) == 3 && len(slices.DeleteFunc(voters, func(id uint64) bool { return slices.Contains(firstVoters, id) })) == 1
			}, waitTimeout, 20*time.Millisecond)
			c.requirePriority("m2", "ch0", 1)

			// A cold start finds the new ID, and the member then counts in a quorum.
			for name := range c.members {
				c.Stop(name)
			}
			for _, name := range []string{"m0", "m1", "m2"} {
				c.start(name)
			}
			c.requirePriority("m2", "ch0", 1)
			c.requirePriority("m0", "ch0", 1)
			c.Stop("m1")
			c.putPriority("ch0", 2)
			c.requirePriority("m2", "ch0", 2)
		})
	}
}

func TestMemberThatAnEarlierReleaseAddedKeepsItsRaftID(t *testing.T) {
	first := cluster.Node{Name: "m0", Role: cluster.RoleRegistry}
	image, err := newInitialImage(cluster.NewMembers(cluster.Membership{Nodes: []cluster.Node{first}}))
	require.NoError(t, err)
	image.Entries = []*raftpb.Entry{{
		Index: new(uint64(2)),
		Data:  []byte(`{"id":1,"membership":{"nodes":[{"name":"m0","role":"registry"},{"name":"m1","role":"registry"}]},"membership_revision":1}`),
	}}
	replayed, err := replayLog(image)
	require.NoError(t, err)
	require.Equal(t, xxhash.Sum64String("m1")>>1|1, getRaftID("m1", replayed.incarnations))
}
