package directory

import (
	"context"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
)

const (
	// discoveryDelay is how long a directory must be stale before nodes that it does not name are asked.
	discoveryDelay    = 5 * time.Second
	discoveryInterval = 500 * time.Millisecond
	// followerDialInterval is how often a source looks for followers without a link.
	followerDialInterval = 2 * time.Second
	// dialingSourceCount is the number of a follower's sources that may dial it. It allows for the loss of one site.
	dialingSourceCount = 2
)

func isSourceRole(role cluster.Role) bool {
	return role == cluster.RoleRegistry || role == cluster.RoleRegional
}

// follower is a member that this node may have to dial.
type follower struct {
	name string
	// preferredSources are the names of the sources that it tries before this node.
	preferredSources []string
}

// listFollowers returns the members that have the node called source among their first dialingSourceCount sources.
func listFollowers(members *cluster.Members, source string) (followers []follower) {
	for _, node := range members.Nodes {
		var names []string
		for candidate := range iterateSources(members, node) {
			if candidate.Name == source {
				followers = append(followers, follower{node.Name, names})
				break
			} else if names = append(names, candidate.Name); len(names) == dialingSourceCount {
				break
			}
		}
	}
	return followers
}

// dialFollowers dials each member whose first source that is not silent is this node, and that has
// no link to it. A member that has missed the moves of its peers has no address to dial.
func (s *Service) dialFollowers() {
	if members := s.env.Directory.Members(); members != s.followedMembers {
		s.followedMembers, s.followers = members, listFollowers(members, s.env.Self.Name)
	}
	links := map[string]transport.PeerStatus{}
	for _, peer := range s.env.Transport.Peers() {
		links[peer.Name] = peer
	}
	for _, member := range s.followers {
		if !links[member.name].Alive && !slices.ContainsFunc(member.preferredSources, func(name string) bool { return !links[name].Silent }) {
			s.env.Transport.Peer(member.name)
		}
	}
}

// discoverMembers updates the membership of a node that has missed the replacement of its sources, until ctx ends.
// It asks the peers that have connected to it, if its directory names them neither as members nor as removed, or if they have a newer membership.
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
			if peer.Alive && s.isDiscoverySource(peer.Name) {
				s.copyMembership(ctx, peer.Name)
			}
		}
	}
}

func (s *Service) isDiscoverySource(name string) bool {
	members := s.env.Directory.Members()
	if node, isMember := members.FindNode(name); isMember {
		_, revision := s.env.Directory.GetMembership()
		return isSourceRole(node.Role) && s.env.Transport.GetMembershipRevision(name) > revision
	}
	return !members.IsRemoved(name)
}

// copyMembership applies a newer membership of the node called name, if that is an endorsed member in it and no edge.
// All other changes then come from the usual sources.
func (s *Service) copyMembership(ctx context.Context, name string) {
	_, revision := s.env.Directory.GetMembership()
	response, _ := transport.Download[int64, pollResponse](ctx, s.env.Transport, name, methodPoll, revision, 2*pollTimeout) // A failed poll has no membership.
	update := response.Update
	// Revision 1 is the peer's own members file.
	if update.Membership == nil || update.MembershipRevision <= 1 || !s.env.Directory.IsMembershipOlder(update.MembershipRevision) ||
		!s.isDiscoverySource(name) || !s.isEndorsed(name, update.Membership.Endorsements) {
		return
	}
	if source, isMember := cluster.NewMembers(*update.Membership).FindNode(name); isMember && source.Role != cluster.RoleEdge {
		s.env.Directory.Apply(cluster.Update{Membership: update.Membership, MembershipRevision: update.MembershipRevision})
	}
}
