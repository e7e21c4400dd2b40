package registry

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"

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
// After a restore, it first commits a floor above every generation of the backup.
func (s *Service) checkGeneration(ctx context.Context, channel *cluster.Channel) (isValid bool, err error) {
	if channel == nil {
		return true, nil
	}
	for s.backupHash != "" {
		floor, revision := readGenerationFloor(s.state)
		if slices.Contains(floor.Backups, s.backupHash) {
			break
		}
		// The read applies every entry of the restored log.
		update, err := s.handleRead(ctx, "", 0)
		if err != nil {
			return false, err
		}
		for _, existing := range update.Channels {
			floor.Generation = max(floor.Generation, existing.Generation)
		}
		floor.Generation += minGenerationSkip + rand.Uint32N(generationSkipRange)
		floor.Backups = append(floor.Backups, s.backupHash)
		value, _ := json.Marshal(floor) // Numbers and strings always encode.
		change := command{Setting: &cluster.Setting{Key: generationFloorKey, Revision: revision, Value: value}}
		if _, err := s.handleCommit(ctx, "", commitRequest{Command: change, Revision: update.Revision}); err != nil {
			return false, err
		}
	}
	return !raiseGeneration(s.state, new(*channel)), nil
}
