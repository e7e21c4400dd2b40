package registry

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/statefile"
)

// A member starts only on its own log, or on one that "livedge restore" wrote. Members that
// started on a copied backup would reuse part URLs and accept revoked stream keys.
const (
	logName = "registry.log"
	// RestoredLogName is the file in a member's data directory that replaces its log at the next start.
	RestoredLogName = logName + ".restored"
	// sourceSuffix names the file beside the log that a backup omits.
	sourceSuffix = ".source"
	// anyOwnerMark, or ownerMarkPrefix and a member's name, is the mark of a log that has a source file.
	anyOwnerMark    = "has source file"
	ownerMarkPrefix = anyOwnerMark + " on "
	// unconfirmedSource starts the source file of an unmarked log until checkUnmarkedLog has passed.
	unconfirmedSource = "unconfirmed "
	// unmarkedLogTimeout bounds the wait for the regional nodes in checkUnmarkedLog.
	unmarkedLogTimeout = 5 * time.Second
)

func getLogPath(env *service.Environment) string {
	return filepath.Join(env.Config.DataDirectory, logName)
}

func newCopiedLogError(path string) error {
	return fmt.Errorf("%s is a copied backup: restore the cluster from it with \"livedge restore\", or delete it so that this member copies the log of the running members", path)
}

// logIdentity tells where a log file comes from.
type logIdentity struct {
	// hasChanges is false for a file that is missing, unreadable, or from before the member's first recovery.
	hasChanges bool
	isReadable bool
	clusterID  uint64
	mark       string
}

func identifyLog(path string) (logIdentity, error) {
	decoded, _, err := readLog(path)
	if err != nil {
		return logIdentity{}, err
	}
	image := decoded.getImage()
	if image.GetIndex() == 0 {
		return logIdentity{}, nil
	}
	// The channels would take seconds to decode.
	var state struct{ Membership cluster.Membership }
	if err = json.Unmarshal(image.GetSnapshot().GetData(), &state); err != nil {
		err = fmt.Errorf("decode the registry snapshot: %w", err)
	}
	return logIdentity{hasChanges: image.GetIndex() > initialIndex, isReadable: true, clusterID: state.Membership.ClusterID, mark: decoded.mark}, err
}

// prepareLogFile installs a restored log, and returns an error unless the log then belongs to this member and cluster. Call it before openLog.
func prepareLogFile(env *service.Environment) (isUnmarked bool, err error) {
	if err := installRestoredLog(env); err != nil {
		return false, err
	}
	path, clusterID := getLogPath(env), env.Directory.Members().ClusterID
	log, err := identifyLog(path)
	if err != nil {
		return false, err
	}
	source, err := os.ReadFile(path + sourceSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	hasSource := err == nil
	owner, hasOwner := strings.CutPrefix(log.mark, ownerMarkPrefix)
	switch {
	case log.hasChanges && log.clusterID < clusterID:
		return false, fmt.Errorf("%s is from before the restore with cluster_id %d: copy the %s that \"livedge restore\" wrote for this member into its data_dir, or delete the log so that this member copies that of the running members",
			path, clusterID, RestoredLogName)
	case log.isReadable && log.clusterID != clusterID:
		if err := env.ArchiveStateFile(path, log.clusterID); err != nil {
			return false, err
		}
	case log.hasChanges && log.mark != "" && (!hasSource || hasOwner && owner != env.Self.Name):
		return false, newCopiedLogError(path)
	case log.hasChanges && (!hasSource || strings.HasPrefix(string(source), unconfirmedSource)):
		return true, statefile.WriteBytes(path+sourceSuffix, []byte(unconfirmedSource))
	}
	if hasSource && len(source) == 0 {
		return false, nil
	}
	return false, statefile.WriteBytes(path+sourceSuffix, nil)
}

// installRestoredLog replaces the log with RestoredLogName, if that exists. It can be repeated after a crash at any step.
func installRestoredLog(env *service.Environment) error {
	path, restoredPath := getLogPath(env), filepath.Join(env.Config.DataDirectory, RestoredLogName)
	content, err := os.ReadFile(restoredPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	restored, err := DecodeBackup(content)
	if err != nil {
		return fmt.Errorf("%s: %w", restoredPath, err)
	}
	clusterID := env.Directory.Members().ClusterID
	if restored.GetClusterID() != clusterID {
		return fmt.Errorf("%s has cluster_id %d, but members_file %s has %d: copy both from the last \"livedge restore\", and run that again if it was interrupted",
			restoredPath, restored.GetClusterID(), env.Config.MembersFile, clusterID)
	}
	log, err := identifyLog(path)
	if err != nil {
		return err
	}
	if log.hasChanges && log.clusterID == clusterID {
		// The node's directory was copied to its host again, for example with new certificates.
		return os.Remove(restoredPath)
	}
	if _, err := os.Stat(path); err == nil {
		if err := env.ArchiveStateFile(path, log.clusterID); err != nil {
			return err
		}
	}
	if err := statefile.WriteBytes(path+sourceSuffix, nil); err != nil {
		return err
	}
	// openLog rewrites the log, which flushes the directory.
	return os.Rename(restoredPath, path)
}

// checkUnmarkedLog refuses a copied backup of a release whose logs had no source file. Only the
// other nodes tell it from an upgrade: the procedure of those releases empties their data directories.
func (s *Service) checkUnmarkedLog(ctx context.Context) error {
	if !s.isLogUnmarked {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, unmarkedLogTimeout)
	defer cancel()
	for ticker := time.NewTicker(recoveryRetryInterval); ctx.Err() == nil; <-ticker.C {
		if revision, err := directory.ConfirmMembership(ctx, s.env); err == nil && revision == 0 {
			return newCopiedLogError(s.log.path)
		} else if err == nil {
			break
		}
	}
	if errors.Is(ctx.Err(), context.Canceled) {
		return nil
	}
	return statefile.WriteBytes(s.log.path+sourceSuffix, nil)
}
