package directory

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service"
)

// These methods move one channel's record ahead of the polls.
const (
	methodPutRecord = "directory.put_record"
	methodGetRecord = "directory.get_record"
)

type putRequest struct {
	Channel *cluster.Channel `json:"channel"`
	// IsDurable makes a regional node save its directory before it answers.
	IsDurable bool `json:"durable,omitempty"`
	// ForwardTo names nodes that the sender could not reach.
	ForwardTo []string `json:"forward_to,omitempty"`
}

// outcome is the result of sending a record to a node. A greater one replaces a lesser.
type outcome int

const (
	// outcomeUnreachable is also a node that has the record only in memory. Either calls Refresh before it acts on an older one.
	outcomeUnreachable outcome = iota
	// outcomeUnconfirmed is a node that may be in contact, and did not confirm.
	outcomeUnconfirmed
	outcomeStored
)

func (s *Service) handlePutRecord(ctx context.Context, _ string, request putRequest) (map[string]outcome, error) {
	s.env.Directory.Apply(cluster.Update{Channels: []*cluster.Channel{request.Channel}})
	if names := request.ForwardTo; len(names) > 0 {
		request.ForwardTo = nil
		return putRecord(ctx, s.env, names, request), nil
	}
	if request.IsDurable && s.env.Self.Role == cluster.RoleRegional {
		return nil, s.file.save()
	}
	return nil, nil
}

// putRecord returns the outcome for each of names and of request.ForwardTo.
func putRecord(ctx context.Context, env *service.Environment, names []string, request putRequest) map[string]outcome {
	outcomes := map[string]outcome{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, name := range names {
		group.Go(func() {
			forwarded, err := transport.Call[putRequest, map[string]outcome](ctx, env.Transport, name, methodPutRecord, request)
			isInMemory := false
			if _, hasFailed := errors.AsType[*transport.RemoteError](err); hasFailed && request.IsDurable {
				isInMemory = putRecord(ctx, env, []string{name}, putRequest{Channel: request.Channel})[name] == outcomeStored
			}
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err == nil:
				outcomes[name] = outcomeStored
			case isInMemory || errors.Is(err, transport.ErrUnreachable):
				outcomes[name] = outcomeUnreachable
			default:
				outcomes[name] = outcomeUnconfirmed
			}
			for _, target := range request.ForwardTo {
				result := outcomeUnconfirmed
				if err == nil {
					result = forwarded[target]
				}
				outcomes[target] = max(outcomes[target], result)
			}
		})
	}
	group.Wait()
	return outcomes
}

func listReplicas(channel *cluster.Channel) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(channel.Replicas, channel.ProposedReplicas))))
}

// Announce sends channel to its replicas, so that it can be used at once. A
// replica that does not answer before ctx ends gets it later.
func Announce(ctx context.Context, env *service.Environment, channel *cluster.Channel) {
	putRecord(ctx, env, listReplicas(channel), putRequest{Channel: channel})
}

// convertForEdge returns channel as edges have it. They check no stream key, and take a channel that is being deleted for a tombstone.
func convertForEdge(channel cluster.Channel) *cluster.Channel {
	channel.StreamKeyHash, channel.RecordingVersions, channel.Deleted = "", nil, channel.AppearsDeleted()
	return &channel
}

// AnnounceToEdges is Announce for every edge. It reports whether all of them have confirmed.
func AnnounceToEdges(ctx context.Context, env *service.Environment, channel *cluster.Channel) bool {
	var names []string
	for _, node := range env.Directory.Members().WithRole(cluster.RoleEdge) {
		names = append(names, node.Name)
	}
	outcomes := putRecord(ctx, env, names, putRequest{Channel: convertForEdge(*channel)})
	return !slices.ContainsFunc(names, func(name string) bool { return outcomes[name] != outcomeStored })
}

// Enforce returns nil once no origin can save media under an older record than
// channel. That holds when a majority of the replicas have it on disk and cannot
// reach the others, which then have no quorum. Those call Refresh before they start a show.
func Enforce(ctx context.Context, env *service.Environment, channel *cluster.Channel) error {
	members := env.Directory.Members()
	replicas := slices.DeleteFunc(listReplicas(channel), members.IsRemoved)
	request := putRequest{Channel: channel, IsDurable: true}
	outcomes := putRecord(ctx, env, replicas, request)
	isStored := func(name string) bool { return outcomes[name] == outcomeStored }
	listMissing := func(names []string) []string { return slices.DeleteFunc(slices.Clone(names), isStored) }
	if request.ForwardTo = listMissing(replicas); len(request.ForwardTo) > 0 {
		forwarders := slices.DeleteFunc(slices.Clone(replicas), func(name string) bool { return !isStored(name) })
		forwarded := putRecord(ctx, env, forwarders, request)
		maps.DeleteFunc(forwarded, func(name string, _ outcome) bool { return isStored(name) })
		maps.Copy(outcomes, forwarded)
	}
	isInForce := !slices.ContainsFunc(replicas, func(name string) bool { return outcomes[name] == outcomeUnconfirmed })
	for _, set := range [][]string{channel.Replicas, channel.ProposedReplicas} {
		// A removed replica counts only beside a missing member, which may not know of the removal.
		missing := listMissing(set)
		isInForce = isInForce && (len(missing) <= (len(set)-1)/2 || len(slices.DeleteFunc(missing, members.IsRemoved)) == 0)
	}
	if !isInForce {
		return fmt.Errorf("the change is committed but not yet in force, because nodes %q have not confirmed it: repeat the request", listMissing(replicas))
	}
	return nil
}

func (s *Service) handleGetRecord(_ context.Context, _, id string) (cluster.Channel, error) {
	return s.env.Directory.GetChannelRecord(id), nil
}

// copyRecord applies the record of channel id that the node called name has.
func copyRecord(ctx context.Context, env *service.Environment, name, id string) error {
	record, err := transport.Call[string, cluster.Channel](ctx, env.Transport, name, methodGetRecord, id)
	if err == nil && record.Revision == 0 {
		return fmt.Errorf("node %s has no record of channel %s", name, id)
	}
	if env.Self.Role == cluster.RoleEdge {
		record = *convertForEdge(record)
	}
	if record.Revision > env.Directory.GetChannelRecord(id).Revision {
		env.Directory.Apply(cluster.Update{Channels: []*cluster.Channel{&record}})
	}
	return err
}

// Refresh copies the record of channel id from the first of its other replicas
// that answers. On a replica, the directory then has every change for which
// Enforce had succeeded. It does not involve the registry.
func Refresh(ctx context.Context, env *service.Environment, id string) error {
	current := env.Directory.GetChannelRecord(id)
	others := slices.DeleteFunc(listReplicas(&current), func(name string) bool { return name == env.Self.Name })
	failures := make(chan error, len(others))
	for _, name := range others {
		go func() { failures <- copyRecord(ctx, env, name, id) }()
	}
	var err error
	for range others {
		if err = <-failures; err == nil {
			break
		}
	}
	return err
}
