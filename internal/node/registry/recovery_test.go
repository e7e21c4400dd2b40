package registry

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
)

// writeInitialLog gives a stopped member the log of a first start with nodes in its members file, and then entries.
func (c *testCluster) writeInitialLog(name string, nodes []cluster.Node, entries ...*raftpb.Entry) {
	image, err := newInitialImage(cluster.NewMembers(cluster.Membership{Nodes: nodes}))
	require.NoError(c.t, err)
	image.Entries = entries
	require.NoError(c.t, os.WriteFile(c.getLogPath(name)+sourceSuffix, nil, 0o600))
	log, err := openLog(c.getLogPath(name), name, image)
	require.NoError(c.t, err)
	log.close()
}

// setMembers commits nodes as the membership, and waits until each of its registry nodes has the same voters.
func (c *testCluster) setMembers(nodes []cluster.Node) {
	require.NoError(c.t, c.client.UpdateMembership(c.t.Context(), func(membership *cluster.Membership) error {
		membership.Nodes = nodes
		return nil
	}))
	members := cluster.NewMembers(cluster.Membership{Nodes: nodes}).WithRole(cluster.RoleRegistry)
	for _, node := range members {
		member := c.members[node.Name]
		require.Eventually(c.t, func() bool {
			member.mutex.Lock()
			defer member.mutex.Unlock()
			return len(member.voters.GetVoters()) == len(members) && slices.Contains(member.voters.GetVoters(), member.id)
		}, waitTimeout, 20*time.Millisecond)
	}
}

func (c *testCluster) findFollower() string {
	for name, member := range c.members {
		if !member.IsLeader() {
			return name
		}
	}
	return ""
}

func TestRecoveryQuorumFollowsTheGrownRegistry(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 5)
	nodes := c.Membership.Nodes
	for _, node := range nodes[2:] {
		c.writeInitialLog(node.Name, nodes[:5])
	}
	c.startAll()
	c.setMembers(nodes)
	c.Stop("m1")
	c.Stop("m2")
	c.requirePriority("m0", "ch0", 0)
	c.putPriority("ch0", 2)
	for name := range c.members {
		c.Stop(name)
	}
	require.NoError(t, os.Remove(c.getLogPath("m0")))

	// The first three members start with their original members file, and none has the write.
	for _, name := range []string{"m0", "m1", "m2"} {
		node := c.Restart(name)
		node.Directory = cluster.NewDirectory(cluster.Membership{Nodes: nodes[:5]})
		member, err := New(node.Environment)
		require.NoError(t, err)
		c.members[name] = member
		node.Run(member.Run)
	}
	emptied := c.members["m0"]
	require.Never(t, func() bool { return emptied.CheckLeader() == nil }, 3*time.Second, 50*time.Millisecond)
	c.start("m3")
	for _, name := range []string{"m0", "m1", "m2", "m3"} {
		c.requirePriority(name, "ch0", 2)
	}
}

func TestMemberRestartsAfterOthersWereRemoved(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 5)
	c.setMembers(c.Membership.Nodes[:5])
	c.Stop("m3")
	c.Stop("m4")
	c.putPriority("ch0", 1)
	c.start("m0")
	c.requirePriority("m0", "ch0", 1)
	c.Stop("m1")
	require.NoError(t, os.Remove(c.getLogPath("m1")))
	c.start("m1")
	c.requirePriority("m1", "ch0", 1)
}

func TestFollowerOfTwoMembersCanBeRemoved(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	c.putPriority("ch0", 1)
	follower := c.findFollower()
	c.setMembers(slices.DeleteFunc(slices.Clone(c.Membership.Nodes), func(node cluster.Node) bool { return node.Name == follower }))
	c.Stop(follower)
	c.putPriority("ch0", 2)
}

func TestMembersAgreeOnOneOfTwoMembersFiles(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.writeInitialLog("m1", c.Membership.Nodes[1:])
	c.startAll()
	for name, member := range c.members {
		c.requirePriority(name, "ch0", 0)
		require.Len(t, member.state.Members().Nodes, len(c.Membership.Nodes), "member %s", name)
	}
}

func TestLogThatExceedsAMessageIsRecoveredAndCompacted(t *testing.T) {
	c := newTestCluster(t, 2)
	// The entry is a change of voters without effect, since that is quick to decode.
	_, data, err := raftpb.MarshalConfChange(&raftpb.ConfChange{
		Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(getRaftID("m0", nil)), Context: make([]byte, transport.MaxMessageBytes*3/4),
	})
	require.NoError(t, err)
	c.writeInitialLog("m0", c.Membership.Nodes, &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: new(uint64(1)), Index: new(uint64(2)), Data: data})
	c.startAll()
	require.Eventually(t, func() bool {
		info, err := os.Stat(c.getLogPath("m0"))
		return err == nil && info.Size() < 1<<20
	}, 6*waitTimeout, 20*time.Millisecond)
	c.requirePriority("m1", "ch0", 0)
}

func TestRunningFollowerDownloadsASnapshot(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	for name := range c.members {
		c.requirePriority(name, "ch0", 0)
	}
	follower := c.members["m2"]
	follower.mutex.Lock()
	// The paused follower misses more than the leader keeps.
	for index := range 40 {
		err := c.client.UpdateSetting(t.Context(), "key", func(json.RawMessage) (json.RawMessage, error) {
			return json.Marshal(fmt.Sprint(index, strings.Repeat("x", 1<<17)))
		})
		if err != nil {
			follower.mutex.Unlock()
			require.NoError(t, err)
		}
	}
	for range len(follower.messages) {
		select {
		case <-follower.messages:
		default:
		}
	}
	follower.mutex.Unlock()
	c.putPriority("ch0", 1)
	c.requirePriority("m2", "ch0", 1)
}

func TestChangeWhoseResponseIsLostTakesEffectOnce(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	c.putPriority("ch0", 1)
	member, otherClient := c.members["m0"], NewClient(c.Node("m0").Environment)
	var hasFailed atomic.Bool
	transport.Serve(member.env.Transport, methodCommit, func(ctx context.Context, from string, request commitRequest) (commitResponse, error) {
		response, err := member.handleCommit(ctx, from, request)
		if hasFailed.Swap(true) {
			return response, err
		}
		_, err = otherClient.PutChannel(ctx, "ch0", func(channel *cluster.Channel) error { channel.Deleted = false; return nil })
		return response, errors.Join(err, errors.New("response is lost"))
	})
	committed, err := c.client.UpdateChannel(t.Context(), "ch0", func(channel *cluster.Channel) error { channel.Deleted = true; return nil })
	require.NoError(t, err)
	require.False(t, member.state.GetChannelRecord("ch0").Deleted, "the channel that was created again")
	require.True(t, committed.Deleted)
}
