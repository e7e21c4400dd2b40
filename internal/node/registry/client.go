package registry

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/service"
)

const (
	// operationTimeout covers a few elections.
	operationTimeout = 8 * time.Second
	retryInterval    = 100 * time.Millisecond
)

var (
	// ErrUnavailable reports that no member could reach a quorum. A change may
	// or may not have been committed.
	ErrUnavailable = errors.New("registry has no quorum")
	// ErrUnknownChannel reports a channel that does not exist or is deleted.
	ErrUnknownChannel = errors.New("channel does not exist")
)

// Client reads and changes the registry from any node. After a call returns,
// the node's directory has its result. A change function may run several times.
type Client struct {
	env *service.Environment
	// failures selects the member to call, in order of distance.
	failures atomic.Uint32
}

// NewClient returns a client that calls the nearest member that answers.
func NewClient(env *service.Environment) *Client { return &Client{env: env} }

// GetRevision brings the node's directory up to date and returns its revision.
func (c *Client) GetRevision(ctx context.Context) (int64, error) {
	update, _, err := callMember[cluster.Update](ctx, c, methodRead, c.env.Directory.Revision())
	if err != nil {
		return 0, err
	}
	c.env.Directory.Apply(update)
	return update.Revision, nil
}

// PutChannel applies change to the record of id, which may be a tombstone, or
// empty apart from its ID. It returns the record that it committed.
func (c *Client) PutChannel(ctx context.Context, id string, change func(*cluster.Channel) error) (*cluster.Channel, error) {
	var channel cluster.Channel
	revision, err := c.commit(ctx, func() (command, error) {
		channel = c.env.Directory.GetChannelRecord(id)
		channel.Replicas, channel.ProposedReplicas = slices.Clone(channel.Replicas), slices.Clone(channel.ProposedReplicas)
		channel.EarlierSets = slices.Clone(channel.EarlierSets)
		existed, firstGeneration := channel.Revision > 0 && !channel.Deleted, channel.GetFirstGeneration()
		err := change(&channel)
		if existed && channel.GetFirstGeneration() != firstGeneration {
			channel.FirstGeneration = &firstGeneration
		}
		raiseGeneration(c.env.Directory, &channel)
		return command{Channel: &channel}, err
	})
	if err != nil {
		return nil, err
	}
	if channel.Revision = revision; revision == 0 {
		// A member of an earlier release does not report the revision.
		channel = c.env.Directory.GetChannelRecord(id)
	}
	return &channel, nil
}

// UpdateChannel applies change to an existing channel.
func (c *Client) UpdateChannel(ctx context.Context, id string, change func(*cluster.Channel) error) (*cluster.Channel, error) {
	return c.PutChannel(ctx, id, func(channel *cluster.Channel) error {
		if channel.Revision == 0 || channel.Deleted {
			return fmt.Errorf("%w: %q", ErrUnknownChannel, id)
		}
		return change(channel)
	})
}

// UpdateSetting replaces the value of key, which is nil at first, with the result of change.
func (c *Client) UpdateSetting(ctx context.Context, key string, change func(json.RawMessage) (json.RawMessage, error)) error {
	_, err := c.commit(ctx, func() (command, error) {
		current := c.env.Directory.FindSetting(key)
		value, err := change(current.Value)
		return command{Setting: &cluster.Setting{Key: key, Revision: current.Revision, Value: value}}, err
	})
	return err
}

// UpdateMembership applies change to the membership.
func (c *Client) UpdateMembership(ctx context.Context, change func(*cluster.Membership) error) error {
	_, err := c.commit(ctx, func() (command, error) {
		membership, revision := c.env.Directory.GetMembership()
		membership.Nodes, membership.RoundTrips = slices.Clone(membership.Nodes), slices.Clone(membership.RoundTrips)
		names := slices.Clone(membership.RemovedNodes)
		for _, node := range membership.Nodes {
			names = append(names, node.Name)
		}
		previous := cluster.NewMembers(cluster.Membership{Nodes: slices.Clone(membership.Nodes)})
		err := change(&membership)
		if err == nil {
			err = c.endorseAddedNodes(&membership, previous, revision)
		}
		members := cluster.NewMembers(membership)
		membership.RemovedNodes = slices.DeleteFunc(names, func(name string) bool { _, isMember := members.FindNode(name); return isMember })
		return command{Membership: &membership, MembershipRevision: revision, AssignsIDs: true}, err
	})
	return err
}

// endorseAddedNodes lets the nodes that previous lacks prove their registration to a node that has missed it.
func (c *Client) endorseAddedNodes(membership *cluster.Membership, previous *cluster.Members, revision int64) error {
	for _, node := range membership.Nodes {
		if _, wasMember := previous.FindNode(node.Name); wasMember || node.Role == cluster.RoleEdge {
			continue
		}
		endorsement, err := directory.EndorseNode(c.env.Identity, node.Name, revision)
		if err != nil {
			return err
		}
		membership.Endorsements = append(slices.Clip(membership.Endorsements), endorsement)
	}
	return nil
}

// commit builds a command from the node's directory until one commits, and returns
// its revision. It builds another only if the last one cannot have taken effect.
// It reports an error from build only if the directory was up to date.
func (c *Client) commit(ctx context.Context, build func() (command, error)) (int64, error) {
	requestID, startedAt := rand.Uint64()|1, c.env.Transport.Now()
	for isCurrent := false; ; isCurrent = true {
		revision := c.env.Directory.Revision()
		change, err := build()
		if err != nil {
			if isCurrent {
				return 0, err
			}
			if _, err := c.GetRevision(ctx); err != nil {
				return 0, err
			}
			continue
		}
		if change.RequestID = requestID; c.env.Transport.Now().Sub(startedAt) > starvationTimeout {
			change.WaitingSince = startedAt
		}
		response, wasRetried, err := callMember[commitResponse](ctx, c, methodCommit, commitRequest{Command: change, Revision: revision})
		if err != nil {
			return 0, err
		}
		c.env.Directory.Apply(response.Update)
		if response.Committed {
			return response.Revision, nil
		}
		if wasRetried && !response.IsConflict {
			return 0, fmt.Errorf("%w: the outcome of an earlier attempt is unknown", ErrUnavailable)
		}
	}
}

func callMember[Response, Request any](ctx context.Context, c *Client, method string, request Request) (response Response, wasRetried bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	for ; ; wasRetried = true {
		members := c.env.Directory.Members().ByDistance(cluster.RoleRegistry, c.env.Self.Region, c.env.Self.Name)
		if len(members) == 0 {
			return response, wasRetried, fmt.Errorf("%w: the membership has no registry node", ErrUnavailable)
		}
		failures := c.failures.Load()
		response, err = transport.Download[Request, Response](ctx, c.env.Transport, members[int(failures)%len(members)].Name, method, request, 2*requestTimeout)
		if err == nil {
			return response, wasRetried, nil
		}
		c.failures.CompareAndSwap(failures, failures+1)
		select {
		case <-ctx.Done():
			return response, wasRetried, fmt.Errorf("%w: %w", ErrUnavailable, err)
		case <-time.After(retryInterval):
		}
	}
}
