package api

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/health"
)

// describeWithWitnesses is describeNodes for a decision that one bad link must not change. A node is unreachable
// only if no witness reaches it either. If no witness answers, the error has status 503.
func (s *Server) describeWithWitnesses(ctx context.Context, nodes []cluster.Node) ([]NodeStatus, error) {
	statuses := s.describeNodes(ctx, nodes)
	witnesses := slices.DeleteFunc(slices.Clone(s.env.Directory.Members().Nodes), func(witness cluster.Node) bool {
		isDescribed := slices.ContainsFunc(nodes, func(node cluster.Node) bool { return node.Name == witness.Name })
		return isDescribed || witness.Role == cluster.RoleEdge || witness.Name == s.env.Self.Name
	})
	var group errgroup.Group
	for index, node := range statuses {
		// The removal of a controller or an edge loses no state.
		if node.State != StateUnreachable || node.Role != cluster.RoleRegional && node.Role != cluster.RoleRegistry {
			continue
		}
		group.Go(func() error {
			status, err := s.askWitnesses(ctx, witnesses, node.Name)
			if status != nil {
				statuses[index] = s.buildNodeStatus(node.Node, *status, true, node.ReplicaCount)
			}
			return err
		})
	}
	return statuses, group.Wait()
}

// askWitnesses returns the status of the node called name, or nil if none of witnesses reaches it.
func (s *Server) askWitnesses(ctx context.Context, witnesses []cluster.Node, name string) (*health.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*health.CheckTimeout)
	defer cancel()
	statuses, errs := make([]*health.Status, len(witnesses)), make([]error, len(witnesses))
	var group sync.WaitGroup
	for index, witness := range witnesses {
		group.Go(func() {
			if statuses[index], errs[index] = health.GetRelayedStatus(ctx, s.env.Transport, witness.Name, name); statuses[index] != nil {
				cancel()
			}
		})
	}
	group.Wait()
	if index := slices.IndexFunc(statuses, func(status *health.Status) bool { return status != nil }); index >= 0 {
		return statuses[index], nil
	} else if !slices.Contains(errs, nil) {
		return nil, httpjson.Errorf(http.StatusServiceUnavailable, "node %q does not answer, and no other node has confirmed that: repeat the request", name)
	}
	return nil, nil
}
