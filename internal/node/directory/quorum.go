package directory

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service"
)

// CallMajority runs call for each of names at once, and returns nil when a majority has succeeded.
func CallMajority(ctx context.Context, names []string, call func(ctx context.Context, name string) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(names))
	for _, name := range names {
		go func() { results <- call(ctx, name) }()
	}
	var failures []error
	for count := range len(names) {
		if err := <-results; err != nil {
			failures = append(failures, err)
		} else if count+1-len(failures) > len(names)/2 {
			return nil
		}
	}
	return errors.Join(failures...)
}

// ConfirmRecord copies the record of channel id from a majority of its replicas. On any node, the
// directory then has every change for which Enforce had succeeded. It does not involve the registry.
func ConfirmRecord(ctx context.Context, env *service.Environment, id string) error {
	var asked []string
	for {
		record := env.Directory.GetChannelRecord(id)
		if record.Deleted || slices.Equal(record.Replicas, asked) {
			return nil
		}
		asked = record.Replicas
		if err := CallMajority(ctx, asked, func(ctx context.Context, name string) error { return copyRecord(ctx, env, name, id) }); err != nil {
			return fmt.Errorf("no majority of the replicas %q has confirmed the record of channel %s: %w", asked, id, err)
		}
	}
}

// methodGetMembership returns the membership and the directory's revision. Earlier releases have only methodPoll, which adds every channel.
const methodGetMembership = "directory.get_membership"

func (s *Service) handleGetMembership(context.Context, string, struct{}) (pollResponse, error) {
	membership, revision := s.env.Directory.GetMembership()
	return pollResponse{Page: cluster.Page{Update: cluster.Update{Revision: s.env.Directory.Revision(), Membership: &membership, MembershipRevision: revision}}}, nil
}

// ConfirmMembership copies the membership from a quorum of the regional nodes, which save it. It does not involve the registry.
// It returns the highest revision of their directories. One site can have half of the nodes, so
// a quorum is a majority of the nodes, or every node in a majority of the regions.
func ConfirmMembership(ctx context.Context, env *service.Environment) (revision int64, err error) {
	nodeRegions, unansweredCounts := map[string]string{}, map[string]int{}
	for _, node := range env.Directory.Members().WithRole(cluster.RoleRegional) {
		nodeRegions[node.Name] = node.Region
		unansweredCounts[node.Region]++
	}
	type answer struct {
		region   string
		revision int64
	}
	answers := make(chan answer, len(nodeRegions))
	err = CallMajority(ctx, slices.Collect(maps.Keys(nodeRegions)), func(ctx context.Context, name string) error {
		response, err := transport.Download[struct{}, pollResponse](ctx, env.Transport, name, methodGetMembership, struct{}{}, transferTimeout)
		if err != nil && transport.IgnoreUnknownMethod(err) == nil {
			// Every directory is newer than revision -1, so the node does not hold the poll.
			response, err = transport.Download[int64, pollResponse](ctx, env.Transport, name, methodPoll, -1, transferTimeout)
		}
		if err == nil {
			env.Directory.Apply(cluster.Update{Membership: response.Update.Membership, MembershipRevision: response.Update.MembershipRevision})
			answers <- answer{nodeRegions[name], response.Update.Revision}
		}
		return err
	})
	completeRegionCount := 0
	for range len(answers) {
		received := <-answers
		revision = max(revision, received.revision)
		if unansweredCounts[received.region]--; unansweredCounts[received.region] == 0 {
			completeRegionCount++
		}
	}
	if completeRegionCount > len(unansweredCounts)/2 {
		return revision, nil
	}
	return revision, err
}
