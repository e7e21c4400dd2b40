package registry

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// replayedLog is an image with the members and voters that its entries define.
type replayedLog struct {
	image *raftpb.Message
	// committed is the registry at the image's commit index.
	committed cluster.Update
	// incarnations includes uncommitted entries, since no other node can have used such an ID.
	incarnations map[string]int64
	// names has the node of each Raft ID in the image's memberships.
	names map[uint64]string
	// voterSets has the voters at the commit index and after each later change. Any of them may be in force.
	voterSets [][]uint64
}

func replayLog(image *raftpb.Message) (*replayedLog, error) {
	state := cluster.NewDirectory(cluster.Membership{})
	if err := loadSnapshot(state, image.GetSnapshot()); err != nil {
		return nil, err
	}
	metadata := image.GetSnapshot().GetMetadata()
	l := &replayedLog{image: image, names: map[uint64]string{}, voterSets: [][]uint64{metadata.GetConfState().GetVoters()}}
	recordState := func(index uint64) {
		if _, revision := state.GetMembership(); index == metadata.GetIndex() || index == uint64(revision) {
			l.incarnations = readIncarnations(state)
			for _, node := range state.Members().WithRole(cluster.RoleRegistry) {
				l.names[getRaftID(node.Name, l.incarnations)] = node.Name
			}
		}
		// Members agree on the first snapshot only once an entry follows it.
		if index == image.GetCommit() && index > initialIndex {
			l.committed, l.voterSets = state.ChangesSince(0), l.voterSets[len(l.voterSets)-1:]
		}
	}
	recordState(metadata.GetIndex())
	for _, entry := range image.GetEntries() {
		change, voterChange, err := decodeEntry(entry)
		switch {
		case err != nil:
			return nil, err
		case change != nil:
			change.apply(state, int64(entry.GetIndex()))
		case voterChange != nil:
			voters := slices.DeleteFunc(slices.Clone(l.voterSets[len(l.voterSets)-1]), func(id uint64) bool { return id == voterChange.GetNodeId() })
			if voterChange.GetType() == raftpb.ConfChangeAddNode {
				voters = append(voters, voterChange.GetNodeId())
			}
			l.voterSets = append(l.voterSets, voters)
		}
		recordState(entry.GetIndex())
	}
	return l, nil
}

// hasRecoveryQuorum reports whether every majority of the voters, other than
// self alone, has a member that has replied. A log without entries may come from
// a members file that the cluster never had, so it needs every reply.
func (l *replayedLog) hasRecoveryQuorum(self string, responders []string) bool {
	return !slices.ContainsFunc(l.voterSets, func(voters []uint64) bool {
		missing := l.excludeMembers(voters, responders...)
		return len(l.excludeMembers(missing, self)) > 0 && (len(missing) > len(voters)/2 || l.image.GetIndex() == initialIndex)
	})
}

// excludeMembers returns the voters that none of names has as its ID.
func (l *replayedLog) excludeMembers(voters []uint64, names ...string) []uint64 {
	return slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool {
		return slices.ContainsFunc(names, func(name string) bool { return l.names[id] == name || getRaftID(name, l.incarnations) == id })
	})
}
