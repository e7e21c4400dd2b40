package registry

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
)

// methodCheckVote does nothing. The transport refuses it to a caller that is neither a member nor a voter.
const methodCheckVote = "registry.check_vote"

// voterSet is an immutable copy of the Raft IDs that may be voters.
type voterSet struct {
	ids          []uint64
	incarnations map[string]int64
}

// isVoter reports whether name, which is not in the directory, may be a voter. A removed
// member is one until the leader has removed its vote. It does not need the mutex.
func (s *Service) isVoter(name string) bool {
	voters := s.possibleVoters.Load()
	return voters != nil && slices.Contains(voters.ids, getRaftID(name, voters.incarnations))
}

// setVoters needs the mutex.
func (s *Service) setVoters(voters *raftpb.ConfState) {
	s.voters = voters
	s.possibleVoters.Store(&voterSet{slices.Clone(voters.GetVoters()), readIncarnations(s.state)})
}

// hasRemovedVoter reports a voter outside the membership that the leader will remove.
func (s *Service) hasRemovedVoter(ctx context.Context) bool {
	s.mutex.Lock()
	self, incarnations, voters := s.id, readIncarnations(s.state), s.voters.GetVoters()
	members := s.state.Members().WithRole(cluster.RoleRegistry)
	s.mutex.Unlock()
	var ids []uint64
	for _, node := range members {
		ids = append(ids, getRaftID(node.Name, incarnations))
	}
	if !slices.Contains(ids, self) {
		return !slices.Equal(voters, []uint64{self}) && !s.hasLostVote(ctx, members)
	}
	return len(voters) > 1 && slices.ContainsFunc(voters, func(id uint64) bool { return !slices.Contains(ids, id) })
}

// hasLostVote reports whether one of members refuses this removed member, whose own log may never have the removal of its vote.
func (s *Service) hasLostVote(ctx context.Context, members []cluster.Node) bool {
	return slices.ContainsFunc(members, func(member cluster.Node) bool {
		if s.env.Transport.Peer(member.Name).Silent {
			return false
		}
		_, err := transport.Call[struct{}, struct{}](ctx, s.env.Transport, member.Name, methodCheckVote, struct{}{})
		remote, isRemote := errors.AsType[*transport.RemoteError](err)
		return isRemote && remote.IsRefusal
	})
}

// waitForVoterRemoval delays the confirmation of a removal until recovery no longer needs the removed member, which may be lost.
func (s *Service) waitForVoterRemoval(ctx context.Context) error {
	for deadline := time.Now().Add(requestTimeout); s.hasRemovedVoter(ctx); time.Sleep(tickInterval / 5) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return errors.New("the membership is committed, but a removed member is still a voter")
		}
	}
	return nil
}

// isRaftPeer reports whether recovery may use the log of the node called name.
func (s *Service) isRaftPeer(name string) bool {
	role := s.env.Transport.FindRole(name)
	return role == cluster.RoleRegistry || role == transport.RoleVoter
}
