package registry

import (
	"encoding/json"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// command is a compare-and-swap of one element. The element's revision is the
// one that it must replace, or 0 if it must not exist.
type command struct {
	// ID matches a log entry to the call that waits for it.
	ID uint64 `json:"id"`
	// RequestID is the same in every attempt at one change. It is 0 in the entries of earlier releases.
	RequestID uint64 `json:"request_id,omitempty"`
	// WaitingSince is the cluster time of the first attempt, in a request that claims priority.
	WaitingSince       time.Time           `json:"waiting_since,omitzero"`
	Channel            *cluster.Channel    `json:"channel,omitempty"`
	Setting            *cluster.Setting    `json:"setting,omitempty"`
	Membership         *cluster.Membership `json:"membership,omitempty"`
	MembershipRevision int64               `json:"membership_revision,omitempty"`
	// AssignsIDs gives the members that Membership adds a new Raft ID. It is false
	// in the entries of earlier releases, whose members keep the ID of their name.
	AssignsIDs bool `json:"assigns_ids,omitempty"`
}

// apply runs c as the log entry at index, which becomes the element's revision,
// and reports whether the comparison succeeded.
func (c command) apply(state *cluster.Directory, index int64) bool {
	update := cluster.Update{Revision: index}
	switch {
	case c.Channel != nil:
		current, next := state.GetChannelRecord(c.Channel.ID), *c.Channel
		if current.Revision != next.Revision {
			return false
		}
		next.Revision = index
		update.Channels = []*cluster.Channel{&next}
	case c.Setting != nil:
		if current := state.FindSetting(c.Setting.Key); current.Revision != c.Setting.Revision {
			return false
		}
		update.Settings = []cluster.Setting{{Key: c.Setting.Key, Revision: index, Value: c.Setting.Value}}
	case c.Membership != nil:
		if _, revision := state.GetMembership(); revision != c.MembershipRevision {
			return false
		}
		update.Membership, update.MembershipRevision = new(*c.Membership), index
		// Only the entries of an earlier release raise RestoreID.
		if c.Membership.RestoreID > state.Members().RestoreID {
			update.Membership.BackupRevision = state.Revision()
		}
		if c.AssignsIDs {
			update.Settings = []cluster.Setting{buildIncarnations(state, c.Membership, index)}
		}
	default:
		return false
	}
	state.Apply(update)
	return true
}

// decodeEntry returns the content of entry. A new leader's first entry has none.
func decodeEntry(entry *raftpb.Entry) (change *command, voterChange *raftpb.ConfChange, err error) {
	switch {
	case entry.GetType() == raftpb.EntryConfChange:
		voterChange = &raftpb.ConfChange{}
		err = proto.Unmarshal(entry.GetData(), voterChange)
	case len(entry.GetData()) > 0:
		err = json.Unmarshal(entry.GetData(), &change)
	}
	return change, voterChange, err
}

func loadSnapshot(state *cluster.Directory, snapshot *raftpb.Snapshot) error {
	var update cluster.Update
	if err := json.Unmarshal(snapshot.GetData(), &update); err != nil {
		return fmt.Errorf("decode the registry snapshot: %w", err)
	}
	state.Apply(update)
	return nil
}
