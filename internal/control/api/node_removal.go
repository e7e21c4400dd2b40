package api

import (
	"context"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/registry"
)

// maxConcurrentSearchChecks limits the generations that one removal checks at once.
const maxConcurrentSearchChecks = 256

func (s *Server) removeNodes(w http.ResponseWriter, r *http.Request) error {
	diskLost, err := httpjson.ReadChoice(r, "disk_lost", "true", "false")
	if err != nil {
		return err
	}
	if err := s.refreshDirectory(r.Context()); err != nil {
		return err
	}
	members := s.env.Directory.Members()
	selected := slices.DeleteFunc(slices.Clone(members.Nodes), func(node cluster.Node) bool { return !isInPath(r, node) })
	var unreachable []string
	// registryStatuses is nil unless a running registry member is selected.
	var registryStatuses []NodeStatus
	statuses, err := s.describeWithWitnesses(r.Context(), selected)
	if err != nil {
		return err
	}
	for _, node := range statuses {
		if node.State == StateUnreachable && node.Role == cluster.RoleRegional {
			unreachable = append(unreachable, node.Name)
		}
		if node.State != StateUnreachable && node.Role == cluster.RoleRegistry {
			registryStatuses = s.describeNodes(r.Context(), members.WithRole(cluster.RoleRegistry))
		}
		if node.UnlistedChannelCount > 0 {
			return httpjson.Errorf(http.StatusConflict, "node %q may have history that the replicas have not copied, or undelivered webhooks: wait until it is drained", node.Name)
		}
		if len(node.Hosts) > 0 && node.ReplicaCount == 0 {
			return httpjson.Errorf(http.StatusConflict, "node %q has %d connected hosts, among them that of channel %q: wait until it is drained", node.Name, len(node.Hosts), node.Hosts[0].Channel)
		}
	}
	isRemaining := map[string]bool{}
	if len(unreachable) > 0 {
		for _, node := range s.describeNodes(r.Context(), members.WithRole(cluster.RoleRegional)) {
			isRemaining[node.Name] = node.State != StateUnreachable && !isInPath(r, node.Node)
		}
	}
	if diskLost != "true" {
		if err := s.requireFinishedSearches(r.Context(), unreachable); err != nil {
			return err
		}
	}
	if err := s.changeNodes(r, func(membership *cluster.Membership, isSelected func(cluster.Node) bool) error {
		remaining := slices.DeleteFunc(slices.Clone(membership.Nodes), func(node cluster.Node) bool { return !isRemaining[node.Name] })
		for _, node := range membership.Nodes {
			if !isSelected(node) {
				continue
			}
			if err := s.requireRemovableReplica(node, slices.Contains(unreachable, node.Name), remaining); err != nil {
				return err
			}
		}
		site := membership.Nodes[slices.IndexFunc(membership.Nodes, isSelected)].Site
		limits := membership.SumSiteLimits(site)
		membership.Nodes = slices.DeleteFunc(membership.Nodes, isSelected)
		membership.DivideSiteLimits(site, limits)
		if !slices.ContainsFunc(membership.Nodes, func(node cluster.Node) bool { return node.Role == cluster.RoleRegistry }) {
			return httpjson.Errorf(http.StatusConflict, "the last registry node cannot be removed")
		} else if registryStatuses != nil {
			return requireQuorum(membership, registryStatuses)
		}
		return nil
	}); err != nil {
		return err
	}
	directory.AnnounceMembership(r.Context(), s.env)
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// requireQuorum returns an error unless statuses show a working majority of the registry members of membership.
func requireQuorum(membership *cluster.Membership, statuses []NodeStatus) error {
	remaining := cluster.NewMembers(*membership).WithRole(cluster.RoleRegistry)
	var failed []string
	for _, node := range remaining {
		if !slices.ContainsFunc(statuses, func(status NodeStatus) bool {
			return status.Name == node.Name && status.State != StateUnreachable && status.Problems[registry.ReadinessCheck] == ""
		}) {
			failed = append(failed, node.Name)
		}
	}
	if len(failed) > (len(remaining)-1)/2 {
		return httpjson.Errorf(http.StatusConflict, "the registry would lose its quorum, because members %q are not ready: start or remove them first", failed)
	}
	return nil
}

// requireFinishedSearches returns an error if one of the unreachable nodes may have the history of a generation
// that does not list it, as after a restore. A node that answers reports that itself.
func (s *Server) requireFinishedSearches(ctx context.Context, unreachable []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSearchChecks)
	for id, sets := range s.listReplicaSets() {
		for _, set := range sets {
			index := slices.IndexFunc(unreachable, func(name string) bool { return !slices.Contains(set.ListHolders(), name) })
			if index < 0 || ctx.Err() != nil {
				continue
			}
			group.Go(func() error {
				if !s.parts.IsSearching(ctx, id, &set) {
					return nil
				}
				return httpjson.Errorf(http.StatusConflict, "node %q is unreachable and may have history of channel %q that the replicas have not copied: start it, or set disk_lost=true", unreachable[index], id)
			})
		}
	}
	return group.Wait()
}

// requireRemovableReplica returns an error if a generation needs node. Removing an unreachable node
// declares that the history on its disk is lost. remaining has the reachable regional nodes that stay members.
func (s *Server) requireRemovableReplica(node cluster.Node, isUnreachable bool, remaining []cluster.Node) error {
	for id, sets := range s.listReplicaSets() {
		for _, set := range sets {
			_, isFormer := set.FormerReplicas[node.Name]
			for _, replicas := range [][]string{set.Replicas, set.ProposedReplicas} {
				isReplica := slices.Contains(replicas, node.Name)
				peers := slices.DeleteFunc(slices.Clone(remaining), func(other cluster.Node) bool { return !slices.Contains(replicas, other.Name) })
				isSpare := func(other cluster.Node) bool {
					return !other.Draining && !slices.ContainsFunc(peers, func(peer cluster.Node) bool { return peer.Region == other.Region })
				}
				switch {
				case isReplica && isUnreachable && len(peers) < replicaCount-1:
					return httpjson.Errorf(http.StatusConflict, "node %q stores channel %q, and another of its replicas %q is unreachable or removed: start one of them", node.Name, id, replicas)
				case (isReplica || isFormer) && !isUnreachable, isReplica && (!node.Draining || slices.ContainsFunc(remaining, isSpare)):
					return httpjson.Errorf(http.StatusConflict, "node %q stores %d channels: drain it and wait until it is drained", node.Name, s.countReplicas()[node.Name])
				}
			}
		}
	}
	return nil
}
