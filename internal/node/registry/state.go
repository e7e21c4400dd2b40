package registry

import (
	"bytes"
	"encoding/json"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sobel-market/livedge/internal/cluster"
)

// command is a compare-and-swap of one element. The element's revision is the
// one that it must replace, or 0 if it must not exist.
type command struct {
	// ID matches a log entry to the call that waits for it.
	ID                 uint64              `json:"id"`
	Channel            *cluster.Channel    `json:"channel,omitempty"`
	Setting            *cluster.Setting    `json:"setting,omitempty"`
	Membership         *cluster.Membership `json:"membership,omitempty"`
	MembershipRevision int64               `json:"membership_revision,omitempty"`
	// AssignsIDs gives the members that Membership adds a new Raft ID. It is false
	// in the entries of earlier releases, whose members keep the ID of their name.
	AssignsIDs bool `json:"assigns_ids,omitempty"`
}

// apply runs c as the log entry at index, which becomes the element's revision,
// and reports whether the element now has c's content. A retry of a command
// that was already applied therefore succeeds too.
func (c command) apply(state *cluster.Directory, index int64) bool {
	update := cluster.Update{Revision: index}
	switch {
	case c.Channel != nil:
		current, next := state.GetChannelRecord(c.Channel.ID), *c.Channel
		if current.Revision != next.Revision {
			next.Revision = current.Revision
			return isEqual(current, next)
		}
		next.Revision = index
		update.Channels = []*cluster.Channel{&next}
	case c.Setting != nil:
		if current := state.FindSetting(c.Setting.Key); current.Revision != c.Setting.Revision {
			return isEqual(current.Value, c.Setting.Value)
		}
		update.Settings = []cluster.Setting{{Key: c.Setting.Key, Revision: index, Value: c.Setting.Value}}
	case c.Membership != nil:
		if current, revision := state.GetMembership(); revision != c.MembershipRevision {
			return isEqual(current, c.Membership)
		}
		update.Membership, update.MembershipRevision = c.Membership, index
		if c.AssignsIDs {
			update.Settings = []cluster.Setting{buildIncarnations(state, c.Membership, index)}
		}
	default:
		return false
	}
	state.Apply(update)
	return true
}

// applyCommand applies the command in entry, and returns its ID and the result of command.apply.
func applyCommand(state *cluster.Directory, entry *raftpb.Entry) (id uint64, isApplied bool, err error) {
	var change command
	if err := json.Unmarshal(entry.GetData(), &change); err != nil {
		return 0, false, err
	}
	return change.ID, change.apply(state, int64(entry.GetIndex())), nil
}

func loadSnapshot(state *cluster.Directory, snapshot *raftpb.Snapshot) error {
	var update cluster.Update
	if err := json.Unmarshal(snapshot.GetData(), &update); err != nil {
		return fmt.Errorf("decode the registry snapshot: %w", err)
	}
	state.Apply(update)
	return nil
}

func isEqual(a, b any) bool {
	encodedA, errA := json.Marshal(a)
	encodedB, errB := json.Marshal(b)
	return errA == nil && errB == nil && bytes.Equal(encodedA, encodedB)
}
