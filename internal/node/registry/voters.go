package registry

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/transport"
)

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

// hasRemovedVoter reports a voter outside the membership that the leader will remove. It is false
// on a removed member, which may not learn of that.
func (s *Service) hasRemovedVoter() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var ids []uint64
	incarnations, voters := readIncarnations(s.state), s.voters.GetVoters()
	for _, node := range s.state.Members().WithRole(cluster.RoleRegistry) {
		ids = append(ids, getRaftID(node.Name, incarnations))
	}
	return slices.Contains(ids, s.id) && len(voters) > 1 && slices.ContainsFunc(voters, func(id uint64) bool { return !slices.Contains(ids, id) })
}

// waitForVoterRemoval delays the confirmation of a removal until recovery no longer needs the removed member, which may be lost.
func (s *Service) waitForVoterRemoval(ctx context.Context) error {
	for deadline := time.Now().Add(requestTimeout); s.hasRemovedVoter(); time.Sleep(tickInterval / 5) {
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
