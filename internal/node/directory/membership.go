package directory

import (
	"context"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service"
)

const (
	// methodPutMembership moves the membership ahead of the polls.
	methodPutMembership  = "directory.put_membership"
	putMembershipTimeout = 2 * time.Second
)

// AnnounceMembership returns once every member that answers has saved this node's membership. The others get it from their sources.
func AnnounceMembership(ctx context.Context, env *service.Environment) {
	ctx, cancel := context.WithTimeout(ctx, putMembershipTimeout)
	defer cancel()
	membership, revision := env.Directory.GetMembership()
	var group sync.WaitGroup
	for _, node := range membership.Nodes {
		group.Go(func() {
			_, _ = transport.Call[cluster.Update, struct{}](ctx, env.Transport, node.Name, methodPutMembership, cluster.Update{Membership: &membership, MembershipRevision: revision})
		})
	}
	group.Wait()
}

func (s *Service) handlePutMembership(_ context.Context, _ string, update cluster.Update) (struct{}, error) {
	s.env.Directory.Apply(cluster.Update{Membership: update.Membership, MembershipRevision: update.MembershipRevision})
	return struct{}{}, s.file.save()
}
