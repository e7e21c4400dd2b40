package registry

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// A restored log does not know the generations that were started after its backup.
// New ones skip them, so that no part URL gets a second content.

const (
	generationFloorKey = "generation-floor"
	// A restore skips minGenerationSkip generations, and fewer than generationSkipRange more at random, so
	// that two restores of one backup differ. Indexes stay below 2^53 for over 100 consecutive restores.
	minGenerationSkip   = 1 << 10
	generationSkipRange = 1 << 14
)

// generationFloor is the value of generationFloorKey.
type generationFloor struct {
	// Generation is the least generation that a channel may start.
	Generation uint32 `json:"generation"`
	// Backups has the hashes of the restored logs that Generation accounts for.
	Backups []string `json:"backups"`
}

func readGenerationFloor(state *cluster.Directory) (floor generationFloor, revision int64) {
	setting := state.FindSetting(generationFloorKey)
	_ = json.Unmarshal(setting.Value, &floor) // The setting may not exist.
	return floor, setting.Revision
}

// raiseGeneration applies the floor to channel if it starts a generation, and reports whether that has changed it.
func raiseGeneration(state *cluster.Directory, channel *cluster.Channel) bool {
	current := state.GetChannelRecord(channel.ID)
	if current.Revision > 0 && current.Generation == channel.Generation {
		return false
	}
	floor, _ := readGenerationFloor(state)
	isBelow := channel.Generation < floor.Generation
	channel.Generation = max(channel.Generation, floor.Generation)
	return isBelow
}

// checkGeneration reports whether channel, which may be nil, respects the floor.
func (s *Service) checkGeneration(ctx context.Context, channel *cluster.Channel) (isValid bool, err error) {
	if channel == nil {
		return true, nil
	}
	if err := s.commitRestore(ctx); err != nil {
		return false, err
	}
	return !raiseGeneration(s.state, new(*channel)), nil
}

// isRestorePending reports whether this member's log is from a backup that state does not account for.
func (s *Service) isRestorePending(state *cluster.Directory) bool {
	floor, _ := readGenerationFloor(state)
	return s.getBackupHash() != "" && !slices.Contains(floor.Backups, s.getBackupHash())
}

func (s *Service) checkRestore() error {
	if s.isRestorePending(s.state) {
		return errors.New("registry has not committed the restore of its log")
	}
	return nil
}

// finishRestore repeats commitRestore until it succeeds or ctx ends. It does not wait
// for a change of a channel, because a member that joins later does not know of the backup.
func (s *Service) finishRestore(ctx context.Context) {
	for ticker := time.NewTicker(recoveryRetryInterval); ctx.Err() == nil && s.commitRestore(ctx) != nil; {
		<-ticker.C
	}
}

// commitRestore commits the addresses of the members file with a new RestoreID, and then a floor above
// every generation of the backup. It does nothing unless a restore is pending.
func (s *Service) commitRestore(ctx context.Context) error {
	for restoreID := uint64(0); s.isRestorePending(s.state); {
		// The read applies every entry of the restored log.
		update, err := s.handleRead(ctx, "", 0)
		state := newState(update)
		if err != nil || !s.isRestorePending(state) {
			return err
		}
		var change command
		if membership, revision := state.GetMembership(); revision <= s.openedIndex && (restoreID == 0 || membership.RestoreID != restoreID) {
			// Cluster time orders two restores of one backup.
			if err := s.env.Transport.WaitForClock(ctx); err != nil {
				return err
			}
			restoreID = max(membership.RestoreID+1, uint64(s.env.Transport.Now().UnixMicro()))
			change = command{Membership: cmp.Or(s.replaceAddresses(state), &membership), MembershipRevision: revision}
			change.Membership.RestoreID = restoreID
		} else {
			floor, revision := readGenerationFloor(state)
			for _, existing := range update.Channels {
				floor.Generation = max(floor.Generation, existing.Generation)
			}
			floor.Generation += minGenerationSkip + rand.Uint32N(generationSkipRange)
			floor.Backups = append(floor.Backups, s.getBackupHash())
			value, _ := json.Marshal(floor) // Numbers and strings always encode.
			change = command{Setting: &cluster.Setting{Key: generationFloorKey, Revision: revision, Value: value}}
		}
		if _, err := s.handleCommit(ctx, "", commitRequest{Command: change, Revision: update.Revision}); err != nil {
			return err
		}
	}
	return nil
}

func newState(update cluster.Update) *cluster.Directory {
	state := cluster.NewDirectory(cluster.Membership{})
	state.Apply(update)
	return state
}

// replaceAddresses returns the membership of state with the addresses of the nodes that the members file has on
// another host. It returns nil if there are none, or if other members have a later membership than the backup.
func (s *Service) replaceAddresses(state *cluster.Directory) *cluster.Membership {
	membership, revision := state.GetMembership()
	if revision > s.openedIndex {
		return nil
	}
	hasChanged := false
	membership.Nodes = slices.Clone(membership.Nodes)
	for index, node := range membership.Nodes {
		moved, _ := s.fileMembers.FindNode(node.Name)
		if moved.Role == node.Role && moved.Region == node.Region && moved.Site == node.Site && moved.PeerAddress != node.PeerAddress {
			moved.Capacity, moved.Draining, moved.PublicURL = node.Capacity, node.Draining, cmp.Or(moved.PublicURL, node.PublicURL)
			membership.Nodes[index], hasChanged = moved, true
		}
	}
	if !hasChanged {
		return nil
	}
	return &membership
}

// applyRecoveredState gives the node's directory committed. Until a restore is committed, only the members file has the current addresses.
func (s *Service) applyRecoveredState(committed cluster.Update) {
	if state := newState(committed); s.isRestorePending(state) {
		committed.Membership = cmp.Or(s.replaceAddresses(state), committed.Membership)
	}
	s.env.Directory.Apply(committed)
}
