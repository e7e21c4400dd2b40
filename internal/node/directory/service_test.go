package directory

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/node/statefile"
)

func startService(t *testing.T, role cluster.Role) (*servicetest.Cluster, *Service) {
	nodes := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{{Name: "a", Role: role, Region: "east"}}})
	s, err := New(nodes.Node("a").Environment, nil)
	require.NoError(t, err)
	return nodes, s
}

func TestRestartedEdgeKnowsTheNewRegionalNodes(t *testing.T) {
	nodes, s := startService(t, cluster.RoleEdge)
	nodes.Node("a").Run(s.Run)
	added := cluster.Node{Name: "added", Role: cluster.RoleRegional, Region: "east", PeerAddress: servicetest.ReserveAddress(t)}
	s.env.Directory.Apply(cluster.Update{Revision: 2, MembershipRevision: 2, Membership: &cluster.Membership{Nodes: []cluster.Node{s.env.Self, added}}})
	s, err := New(nodes.Restart("a").Environment, nil)
	require.NoError(t, err)
	require.Equal(t, []cluster.Node{added}, s.listSources())
}

func TestConcurrentWithdrawalsShareWrites(t *testing.T) {
	const recordCount = 200
	_, s := startService(t, cluster.RoleRegional)
	// All requests arrive during one write.
	s.file.mutex.Lock()
	var group errgroup.Group
	files := make([]os.FileInfo, recordCount)
	for index := range recordCount {
		group.Go(func() error {
			_, err := s.handlePutRecord(t.Context(), "a", putRequest{Channel: &cluster.Channel{ID: fmt.Sprint("ch", index), Revision: 2}, IsDurable: true})
			if err == nil {
				files[index], err = os.Stat(s.file.path)
			}
			return err
		})
	}
	require.Eventually(t, func() bool { return s.file.saveCount.Load() == recordCount }, time.Minute, time.Millisecond)
	s.file.mutex.Unlock()
	require.NoError(t, group.Wait())
	for _, file := range files {
		require.True(t, os.SameFile(files[0], file) && files[0].Size() == file.Size(), "the file was written more than once")
	}
	saved, err := statefile.Read[cluster.Update](s.file.path)
	require.NoError(t, err)
	require.Len(t, saved.Channels, recordCount)
}

func TestEdgeDoesNotGetTheWebhookSecret(t *testing.T) {
	nodes := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{
		{Name: "a", Role: cluster.RoleRegional, Region: "east"}, {Name: "b", Role: cluster.RoleRegional, Region: "east"}, {Name: "edge", Role: cluster.RoleEdge, Region: "east"},
	}})
	s, err := New(nodes.Node("a").Environment, nil)
	require.NoError(t, err)
	s.env.Directory.Apply(cluster.Update{Revision: 2, Settings: []cluster.Setting{{Key: cluster.WebhookSettingKey, Revision: 2, Value: []byte(`{"secret":"s"}`)}}})
	for caller, expectedCount := range map[string]int{"b": 1, "edge": 0} {
		response, err := s.handlePoll(t.Context(), caller, 0)
		require.NoError(t, err)
		require.Len(t, response.Update.Settings, expectedCount, "caller %s", caller)
	}
}

func TestStaleEdgeAlsoAsksTheRegistry(t *testing.T) {
	_, s := startService(t, cluster.RoleEdge)
	regional, member := cluster.Node{Name: "replaced", Role: cluster.RoleRegional, Region: "east"}, cluster.Node{Name: "m0", Role: cluster.RoleRegistry, Region: "east"}
	s.env.Directory.Apply(cluster.Update{Revision: 2, MembershipRevision: 2, Membership: &cluster.Membership{Nodes: []cluster.Node{s.env.Self, regional, member}}})
	require.Equal(t, []cluster.Node{regional, member}, s.listSources())
	s.env.Directory.SetCurrentFor(time.Hour)
	require.Equal(t, []cluster.Node{regional}, s.listSources())
}

func TestEdgeCopiesALargeDirectoryFromEveryRelease(t *testing.T) {
	const channelCount = 2*cluster.PageSize + 1
	for _, hasPages := range []bool{true, false} {
		nodes := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{
			{Name: "source", Role: cluster.RoleRegional, Region: "east"}, {Name: "edge", Role: cluster.RoleEdge, Region: "east"},
		}})
		source, update := &Service{env: nodes.Node("source").Environment}, cluster.Update{Revision: 100}
		for number := range channelCount {
			update.Channels = append(update.Channels, &cluster.Channel{ID: fmt.Sprint("ch", number), Revision: 100, Private: true, StreamKeyHash: cluster.HashStreamKey("key")})
		}
		source.env.Directory.Apply(update)
		if transport.Serve(source.env.Transport, methodPoll, source.handlePoll); hasPages {
			transport.Serve(source.env.Transport, methodPollPage, source.handlePollPage)
		}
		edge := &Service{env: nodes.Node("edge").Environment}
		require.Eventually(t, func() bool { _, err := edge.pollSource(t.Context(), "source"); return err == nil }, time.Minute, 10*time.Millisecond)
		require.EqualValues(t, 100, edge.env.Directory.Revision())
		require.Len(t, edge.env.Directory.ListChannels(), channelCount)
		require.Equal(t, cluster.Channel{ID: "ch7", Revision: 100, Private: true}, edge.env.Directory.GetChannelRecord("ch7"))
		require.NotEmpty(t, source.env.Directory.GetChannelRecord("ch7").StreamKeyHash)
	}
}
