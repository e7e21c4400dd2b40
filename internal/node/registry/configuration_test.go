package registry

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

func TestFirstMemberOfAGrownRegistryDoesNotLeadAloneOnAnEmptyDisk(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	nodes := c.Membership.Nodes
	for _, node := range nodes[2:] {
		c.writeInitialLog(node.Name, nodes[:3])
	}
	c.start("regional")
	c.start("m0")
	c.client = NewClient(c.Node("m0").Environment)
	c.requirePriority("m0", "ch0", 0)
	c.start("m1")
	c.start("m2")
	c.putPriority("ch0", 1)
	c.setMembers(nodes)
	require.Eventually(t, func() bool { _, revision := c.Node("regional").Directory.GetMembership(); return revision > 1 }, waitTimeout, tickInterval)
	for _, node := range nodes {
		c.Stop(node.Name)
	}
	require.NoError(t, os.RemoveAll(c.Node("m0").Config.DataDirectory))

	node := c.RestartWithMembers("m0", cluster.Membership{Nodes: nodes[:3]})
	member, err := New(node.Environment)
	require.NoError(t, err)
	c.members["m0"] = member
	node.Run(member.Run)
	isLeading := func() bool { return member.CheckLeader() == nil }
	require.Never(t, isLeading, time.Second, tickInterval, "no other node is running")
	c.start("regional")
	require.Never(t, isLeading, 2*time.Second, tickInterval, "only the regional node is running")
	c.start("m1")
	c.start("m2")
	c.requirePriority("m0", "ch0", 1)
}

// Raft commits with the previous voters until it has applied a change, and recovery does not ask those after the change's commit.
func TestLeaderAppendsNothingBehindAnUnappliedVoterChange(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	c.putPriority("ch0", 1)
	data, err := json.Marshal(command{Channel: &cluster.Channel{ID: "ch1", Priority: 2}})
	require.NoError(t, err)
	var lastType raftpb.EntryType
	require.Eventually(t, func() bool {
		for _, member := range c.members {
			member.mutex.Lock()
			defer member.mutex.Unlock()
			if member.raft == nil || !member.isLeading() {
				continue
			}
			if err = member.raft.ProposeConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &member.id}); err == nil {
				err = member.processReady()
			}
			member.receive(receivedMessage{member.env.Self.Name, &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &member.id, To: &member.id, Entries: []*raftpb.Entry{{Data: data}}}})
			err = errors.Join(err, member.processReady())
			entries := member.log.getImage().GetEntries()
			lastType = entries[len(entries)-1].GetType()
			return true
		}
		return false
	}, waitTimeout, tickInterval)
	require.NoError(t, err)
	require.Equal(t, raftpb.EntryConfChange, lastType)
	require.Eventually(t, func() bool { return c.members["m0"].state.GetChannelRecord("ch1").Priority == 2 }, waitTimeout, tickInterval)
}

func TestDamagedHeaderLosesNoRecord(t *testing.T) {
	path := filepath.Join(t.TempDir(), "registry.log")
	initial, err := newInitialImage(cluster.NewMembers(cluster.Membership{}))
	require.NoError(t, err)
	log, err := openLog(path, "m0", initial)
	require.NoError(t, err)
	require.NoError(t, log.save(&raftpb.Message{Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(2))}}}))
	log.close()
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	reopen := func(content []byte) (lastIndex uint64, err error) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		log, err := openLog(path, "m0", initial)
		if err != nil {
			return 0, err
		}
		defer log.close()
		return log.LastIndex()
	}
	for offset := range len(logHeader) {
		for _, value := range []byte{0, '2'} {
			damaged := bytes.Clone(intact)
			damaged[offset] = value
			lastIndex, err := reopen(damaged)
			require.NoError(t, err, "byte %d is %q", offset, value)
			require.EqualValues(t, 2, lastIndex, "byte %d is %q", offset, value)
		}
	}
	for _, content := range []string{logMagic, logMagic + "1", logMagic + "\x00\x00\x00\x00"} {
		lastIndex, err := reopen([]byte(content))
		require.NoError(t, err, "content %q", content)
		require.EqualValues(t, initialIndex, lastIndex)
	}
	_, err = reopen([]byte(logMagic + "2\nrecords of another format"))
	require.ErrorContains(t, err, "unsupported format version")
}

func TestMembersRestartRightAfterTheRemovalOfADeadOne(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	for name := range c.members {
		c.requirePriority(name, "ch0", 0)
	}
	c.Stop("m2")
	require.NoError(t, c.client.UpdateMembership(t.Context(), func(membership *cluster.Membership) error {
		membership.Nodes = c.Membership.Nodes[:4]
		return nil
	}))
	c.Stop("m0")
	c.Stop("m1")
	c.start("m0")
	c.start("m1")
	c.requirePriority("m0", "ch0", 0)
}

func TestMemberThatIsAddedAgainLearnsItsIDWithoutALeader(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	c.requirePriority("m1", "ch0", 0)
	c.setMembers(c.Membership.Nodes[:3])
	// The leader steps down before the added voter gets one of its heartbeats.
	leader, added := c.members["m0"], c.members["m1"]
	added.env.Transport.Handle(kindRaft, func(string, []byte, []byte) {})
	require.NoError(t, c.client.UpdateMembership(t.Context(), func(membership *cluster.Membership) error {
		membership.Nodes = c.Membership.Nodes
		return nil
	}))
	require.Eventually(t, func() bool { return !leader.IsLeader() }, waitTimeout, tickInterval)
	added.env.Transport.Handle(kindRaft, func(from string, _, payload []byte) {
		if message := (&raftpb.Message{}); proto.Unmarshal(payload, message) == nil {
			enqueueMessage(added.messages, receivedMessage{from, message})
		}
	})
	c.requirePriority("m1", "ch0", 0)
}

// A member that lags behind its own addition is no voter in its log, and others need its reply to recover.
func TestMemberThatIsNoVoterCanBeFenced(t *testing.T) {
	t.Parallel()
	const term = 1000 * fenceTermStep
	c := newTestCluster(t, 2)
	for _, name := range []string{"m0", "m1"} {
		c.writeInitialLog(name, c.Membership.Nodes[:3])
	}
	c.startAll()
	member := c.members["m1"]
	require.Eventually(t, func() bool { return !errors.Is(member.CheckLeader(), errRecovering) }, waitTimeout, tickInterval)
	response, err := member.handleFence(t.Context(), "m0", fenceRequest{Term: term})
	require.NoError(t, err)
	require.EqualValues(t, term, response.Term)
}
