package directory

import (
	"context"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/transport"
)

const (
	// discoveryDelay is how long a directory must be stale before nodes that it does not name are asked.
	discoveryDelay    = 5 * time.Second
	discoveryInterval = 500 * time.Millisecond
)

// discoverMembers updates the membership of a node that has missed the replacement of its sources, until ctx ends.
// It asks the peers that have connected to it, and that its directory names neither as members nor as removed.
func (s *Service) discoverMembers(ctx context.Context) {
	for ticker, currentAt := time.NewTicker(discoveryInterval), time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if s.env.Directory.IsCurrent() {
			currentAt = time.Now()
		}
		if time.Since(currentAt) < discoveryDelay {
			continue
		}
		for _, peer := range s.env.Transport.Peers() {
			if peer.Alive && s.isUnknown(peer.Name) {
				s.copyMembership(ctx, peer.Name)
			}
		}
	}
}

func (s *Service) isUnknown(name string) bool {
	members := s.env.Directory.Members()
	_, isMember := members.FindNode(name)
	return !isMember && !slices.Contains(members.RemovedNodes, name)
}

// copyMembership applies a newer membership of the node called name, if that is an endorsed member in it and no edge.
// All other changes then come from the usual sources.
func (s *Service) copyMembership(ctx context.Context, name string) {
	_, revision := s.env.Directory.GetMembership()
	response, _ := transport.Download[int64, pollResponse](ctx, s.env.Transport, name, methodPoll, revision, 2*pollTimeout) // A failed poll has no membership.
	update := response.Update
	// Revision 1 is the peer's own members file.
	if update.Membership == nil || update.MembershipRevision <= 1 || !s.isUnknown(name) || !s.isEndorsed(name, update.Membership.Endorsements) {
		return
	}
	if source, isMember := cluster.NewMembers(*update.Membership).FindNode(name); isMember && source.Role != cluster.RoleEdge {
		s.env.Directory.Apply(cluster.Update{Membership: update.Membership, MembershipRevision: update.MembershipRevision})
	}
}
