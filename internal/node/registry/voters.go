package registry

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/transport"
)

// unknownMemberDelay is how long a member with an empty disk waits for a copy of the
// registry from the nodes of its members file, before it assumes that all were replaced.
const unknownMemberDelay = 5 * time.Second

// voterSet is an immutable copy of the Raft IDs that may be voters.
type voterSet struct {
	ids          []uint64
	incarnations map[string]int64
}

// isVoter reports whether name, which is not in the directory, may be a voter. A removed
// member is one until the leader has removed its vote. It does not need the mutex.
func (s *Service) isVoter(name string) bool {
	if s.env.Directory.Revision() == 0 && time.Since(s.startedAt) > unknownMemberDelay {
		return true
	}
	voters := s.possibleVoters.Load()
	return voters != nil && slices.Contains(voters.ids, getRaftID(name, voters.incarnations))
}

// setVoters needs the mutex.
func (s *Service) setVoters(voters *raftpb.ConfState) {
	s.voters = voters
	s.possibleVoters.Store(&voterSet{slices.Clone(voters.GetVoters()), readIncarnations(s.state)})
}

// isRaftPeer reports whether recovery may use the log of the node called name.
func (s *Service) isRaftPeer(name string) bool {
	role := s.env.Transport.FindRole(name)
	return role == cluster.RoleRegistry || role == transport.RoleVoter
}
