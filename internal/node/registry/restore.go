package registry

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/node/statefile"
	"github.com/sobel-market/livedge/internal/wire"
)

// A restored log does not know the generations that were started after its backup.
// New ones skip them, so that no part URL gets a second content.

const (
	// sourceSuffix names the file beside the log that a backup omits. It has the
	// hash of the backup from which the log was restored, or is empty.
	sourceSuffix = ".source"
	// hasSourceFile is the Context of a log's first record. Earlier releases wrote neither it nor that file.
	hasSourceFile = "has source file"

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

// identifyBackup returns the hash of the backup from which the log at path was restored, or "". Call it before openLog.
func identifyBackup(path string) (string, error) {
	if source, err := os.ReadFile(path + sourceSuffix); !errors.Is(err, fs.ErrNotExist) {
		return string(source), err
	}
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	reader, image, hash := wire.NewReader(bytes.TrimPrefix(content, []byte(logHeader))), &raftpb.Message{}, ""
	if proto.Unmarshal(reader.ReadBytes(), image) == nil && string(image.GetContext()) == hasSourceFile {
		hash = fmt.Sprintf("%016x", xxhash.Sum64(content))
	}
	return hash, statefile.WriteBytes(path+sourceSuffix, []byte(hash))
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
	return s.backupHash != "" && !slices.Contains(floor.Backups, s.backupHash)
}

func (s *Service) checkRestore() error {
	if s.isRestorePending(s.state) {
		return errors.New("registry has not committed the restore of its log")
	}
	return nil
}

// finishRestore repeats commitRestore until it succeeds or ctx ends. It does not wait
// for a change of a channel, because a member that joins later has no backupHash.
func (s *Service) finishRestore(ctx context.Context) {
	for ticker := time.NewTicker(recoveryRetryInterval); ctx.Err() == nil && s.commitRestore(ctx) != nil; {
		<-ticker.C
	}
}

// commitRestore commits the addresses of the members file with a new RestoreID, and then a floor above
// every generation of the backup. It does nothing unless a restore is pending.
func (s *Service) commitRestore(ctx context.Context) error {
	for restoreID := rand.Uint64() | 1; s.isRestorePending(s.state); {
		// The read applies every entry of the restored log.
		update, err := s.handleRead(ctx, "", 0)
		state := newState(update)
		if err != nil || !s.isRestorePending(state) {
			return err
		}
		var change command
		if membership, revision := state.GetMembership(); revision <= s.openedIndex && membership.RestoreID != restoreID {
			change = command{Membership: cmp.Or(s.replaceAddresses(state), &membership), MembershipRevision: revision}
			change.Membership.RestoreID = restoreID
		} else {
			floor, revision := readGenerationFloor(state)
			for _, existing := range update.Channels {
				floor.Generation = max(floor.Generation, existing.Generation)
			}
			floor.Generation += minGenerationSkip + rand.Uint32N(generationSkipRange)
			floor.Backups = append(floor.Backups, s.backupHash)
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
			moved.Capacity, moved.Draining = node.Capacity, node.Draining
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
