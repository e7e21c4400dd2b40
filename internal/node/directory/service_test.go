package directory

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/node/statefile"
)

func startService(t *testing.T, role cluster.Role) (*servicetest.Cluster, *Service) {
	nodes := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{{Name: "a", Role: role, Region: "east"}}})
	s, err := New(nodes.Node("a").Environment, nil)
	require.NoError(t, err)
	nodes.Node("a").Run(s.Run)
	return nodes, s
}

func TestRestartedEdgeKnowsTheNewRegionalNodes(t *testing.T) {
	nodes, s := startService(t, cluster.RoleEdge)
	added := cluster.Node{Name: "added", Role: cluster.RoleRegional, Region: "east", PeerAddress: servicetest.ReserveAddress(t)}
	s.env.Directory.Apply(cluster.Update{Revision: 2, MembershipRevision: 2, Membership: &cluster.Membership{Nodes: []cluster.Node{s.env.Self, added}}})
	s, err := New(nodes.Restart("a").Environment, nil)
	require.NoError(t, err)
	require.Equal(t, []cluster.Node{added}, s.listSources())
}

func TestConcurrentWithdrawalsShareWrites(t *testing.T) {
	const recordCount = 5000
	_, s := startService(t, cluster.RoleRegional)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	// All requests arrive during one write.
	s.saveMutex.Lock()
	var group errgroup.Group
	for index := range recordCount {
		group.Go(func() error {
			_, err := s.handlePutRecord(ctx, "a", putRequest{Channel: &cluster.Channel{ID: fmt.Sprint("ch", index), Revision: 2}, IsDurable: true})
			return err
		})
	}
	s.env.Directory.WaitUntil(ctx, func() bool { return len(s.env.Directory.ChangesSince(0).Channels) == recordCount })
	s.saveMutex.Unlock()
	require.NoError(t, group.Wait())
	require.NoError(t, ctx.Err())
	saved, err := statefile.Read[cluster.Update](s.getPath())
	require.NoError(t, err)
	require.Len(t, saved.Channels, recordCount)
}
