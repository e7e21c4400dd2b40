package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/health"
)

// The values of NodeStatus.State.
const (
	StateReady       = "ready"
	StateNotReady    = "not_ready"
	StateUnreachable = "unreachable"
)

// NodeStatus is an element of the response of GET /v1/nodes.
type NodeStatus struct {
	cluster.Node
	health.Status
	State string `json:"state"`
	// ReplicaCount is the number of channels of which the node stores any generation.
	ReplicaCount int `json:"replica_count"`
	// Drained is true once a draining node has no replica, host or viewer left.
	Drained bool `json:"drained"`
}

func (s *Server) listNodes(w http.ResponseWriter, r *http.Request) error {
	return httpjson.Write(w, http.StatusOK, map[string]any{
		"nodes": s.describeNodes(r.Context(), s.env.Directory.Members().Nodes), "channels_missing_copies": s.countChannelsMissingCopies(),
	})
}

// countChannelsMissingCopies returns the number of channels that have a removed node as a replica, or have yet to repair the history of one.
func (s *Server) countChannelsMissingCopies() (count int) {
	isRemoved := s.env.Directory.Members().IsRemoved
	for _, sets := range s.listReplicaSets() {
		if slices.ContainsFunc(sets, func(set cluster.ReplicaSet) bool { return slices.ContainsFunc(set.ListHolders(), isRemoved) }) {
			count++
		}
	}
	return count
}

// describeNodes asks each of nodes for its health.
func (s *Server) describeNodes(ctx context.Context, nodes []cluster.Node) []NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, health.CheckTimeout)
	defer cancel()
	replicaCounts := s.countReplicas()
	statuses := make([]NodeStatus, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() {
			status, err := health.GetStatus(ctx, s.env.Transport, node.Name)
			statuses[index] = s.buildNodeStatus(node, status, err == nil, replicaCounts[node.Name])
		})
	}
	group.Wait()
	return statuses
}

// buildNodeStatus describes node, which the registry lists as a holder of listedCount channels.
func (s *Server) buildNodeStatus(node cluster.Node, status health.Status, hasAnswered bool, listedCount int) NodeStatus {
	state := StateReady
	if !hasAnswered {
		state = StateUnreachable
	} else if len(status.Problems) > 0 {
		state = StateNotReady
	}
	replicaCount := listedCount + status.UnlistedChannelCount
	return NodeStatus{
		Node: node, Status: status, State: state, ReplicaCount: replicaCount,
		Drained: node.Draining && hasAnswered && s.env.Directory.IsCurrent() && replicaCount+len(status.Hosts)+status.ViewerCount == 0,
	}
}

// listReplicaSets returns the set of every generation, by channel ID.
func (s *Server) listReplicaSets() map[string][]cluster.ReplicaSet {
	sets := map[string][]cluster.ReplicaSet{}
	for _, channel := range s.env.Directory.ListChannels() {
		sets[channel.ID] = append([]cluster.ReplicaSet{channel.ReplicaSet}, channel.EarlierSets...)
	}
	return sets
}

func (s *Server) countReplicas() map[string]int {
	counts := map[string]int{}
	for _, sets := range s.listReplicaSets() {
		var names []string
		for _, set := range sets {
			names = append(names, set.ListHolders()...)
		}
		slices.Sort(names)
		for _, name := range slices.Compact(names) {
			counts[name]++
		}
	}
	return counts
}

// requireDistinctRegions refuses a new member that is still a replica from before its removal, if another replica is in its region.
func (s *Server) requireDistinctRegions(membership *cluster.Membership, node cluster.Node) error {
	neighbors := cluster.NewMembers(*membership).InRegion(cluster.RoleRegional, node.Region)
	for id, sets := range s.listReplicaSets() {
		for _, set := range sets {
			for _, neighbor := range neighbors {
				if slices.Contains(set.Replicas, node.Name) && slices.Contains(set.Replicas, neighbor.Name) {
					return httpjson.Errorf(http.StatusConflict, "node %q is still a replica of channel %q, whose replica %q is in region %q: use another name", node.Name, id, neighbor.Name, node.Region)
				}
			}
		}
	}
	return nil
}

func (s *Server) putNode(w http.ResponseWriter, r *http.Request) error {
	var member struct {
		cluster.Member
		// PublicURL is nil to keep the registered one, which a member.json may not have.
		PublicURL *string `json:"public_url"`
	}
	if err := httpjson.Read(w, r, &member); err != nil {
		return err
	}
	node := member.Node
	if member.PublicURL != nil {
		node.PublicURL = *member.PublicURL
	}
	if node.Name = cmp.Or(node.Name, r.PathValue("name")); node.Name != r.PathValue("name") {
		return httpjson.Errorf(http.StatusBadRequest, "name %.80q in the body differs from %.80q in the path", node.Name, r.PathValue("name"))
	}
	if err := node.Validate(); err != nil {
		return &httpjson.Error{Status: http.StatusBadRequest, Err: err}
	}
	if member.SiteLimits.BackhaulBitsPerSecond < 0 || member.SiteLimits.EgressBitsPerSecond < 0 {
		return httpjson.Errorf(http.StatusBadRequest, "site_limits %+v must not be negative", member.SiteLimits)
	}
	if err := errors.Join(validateCapacity(node.Capacity), validateRoundTrips(member.RoundTrips, node.Region)); err != nil {
		return &httpjson.Error{Status: http.StatusBadRequest, Err: err}
	}
	if err := s.registry.UpdateMembership(r.Context(), func(membership *cluster.Membership) error {
		membership.RoundTrips = mergeRoundTrips(membership.RoundTrips, member.RoundTrips)
		index := slices.IndexFunc(membership.Nodes, func(member cluster.Node) bool { return member.Name == node.Name })
		// A node on a new host is installed from the output of init.
		if index < 0 || membership.Nodes[index].PeerAddress != node.PeerAddress {
			if err := s.requireCurrentSecrets(member.SecretFingerprints); err != nil {
				return err
			}
		}
		if index < 0 {
			if err := s.requireDistinctRegions(membership, node); err != nil {
				return err
			}
			current := membership.SumSiteLimits(node.Site)
			membership.Nodes = append(membership.Nodes, node)
			membership.DivideSiteLimits(node.Site, current)
			membership.DivideSiteLimits(node.Site, member.SiteLimits)
			return nil
		}
		// Replica sets rely on a node's region to put their copies in different regions.
		if current := membership.Nodes[index]; current.Role != node.Role || current.Region != node.Region || current.Site != node.Site {
			return httpjson.Errorf(http.StatusConflict, "node %q is %s in site %q of region %q, and that cannot change", node.Name, current.Role, current.Site, current.Region)
		}
		// A member.json says nothing about a drain, which only DELETE on its own path ends.
		node.Draining = member.Draining || membership.Nodes[index].Draining
		if member.PublicURL == nil {
			node.PublicURL = membership.Nodes[index].PublicURL
		}
		membership.Nodes[index] = node
		membership.DivideSiteLimits(node.Site, member.SiteLimits)
		return nil
	}); err != nil {
		return err
	}
	node, _ = s.env.Directory.Members().FindNode(node.Name)
	return httpjson.Write(w, http.StatusOK, node)
}

// isInPath reports whether the request's path names node or its site.
func isInPath(r *http.Request, node cluster.Node) bool {
	return node.Name == r.PathValue("name") || node.Site == r.PathValue("site")
}

// changeNodes commits change for the node or site of the request's path.
func (s *Server) changeNodes(r *http.Request, change func(membership *cluster.Membership, isSelected func(cluster.Node) bool) error) error {
	name, site := r.PathValue("name"), r.PathValue("site")
	isSelected := func(node cluster.Node) bool { return isInPath(r, node) }
	return s.registry.UpdateMembership(r.Context(), func(membership *cluster.Membership) error {
		if !slices.ContainsFunc(membership.Nodes, isSelected) {
			return httpjson.Errorf(http.StatusNotFound, "no node or site is called %.80q", cmp.Or(name, site))
		}
		return change(membership, isSelected)
	})
}

func (s *Server) setDraining(w http.ResponseWriter, r *http.Request) error {
	if err := s.changeNodes(r, func(membership *cluster.Membership, isSelected func(cluster.Node) bool) error {
		for index, node := range membership.Nodes {
			if isSelected(node) {
				membership.Nodes[index].Draining = r.Method == http.MethodPut
			}
		}
		return nil
	}); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}
