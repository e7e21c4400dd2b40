// Package restore starts a new cluster identity from a backup of the registry. It works offline, on the
// directory of "livedge init" or "livedge up", and deletes nothing.
package restore

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/provision"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/statefile"
)

// dialTimeout bounds the check for a running node. A lost host does not answer.
const dialTimeout = 2 * time.Second

// Options are the arguments of Run.
type Options struct {
	// BackupFile is a copy of a member's log, or of a regional node's saved directory.
	BackupFile string
	// StateDirectory is an output directory of provision.Write.
	StateDirectory string
	// RegionalDirectories are saved directories of surviving regional nodes, besides those under StateDirectory.
	RegionalDirectories []string
	// KeepStreamKeys suspends neither stream keys nor viewers' access.
	KeepStreamKeys bool
	// AllowRepetition permits the backup of the previous restore.
	AllowRepetition bool
}

// Run writes a restored log for each registry member, and then the members files with a new cluster ID.
// After an error or an interruption, it can be run again.
func Run(ctx context.Context, options Options) (*Result, error) {
	in := inputs{keepStreamKeys: options.KeepStreamKeys, now: time.Now()}
	var err error
	if in.members, err = provision.ReadMembersFile(options.StateDirectory); err != nil {
		return nil, err
	}
	var digest string
	if digest, err = in.readBackup(options.BackupFile); err != nil {
		return nil, err
	}
	if digest == in.members.LastRestore.BackupSHA256 && !options.AllowRepetition {
		return nil, fmt.Errorf("%s was already restored at %s, as cluster_id %d: start the nodes, or add --again to undo every change since",
			options.BackupFile, time.UnixMicro(int64(in.members.ClusterID)).UTC().Format(time.RFC3339), in.members.ClusterID)
	}
	if in.survivors, err = readSurvivors(options, in.members.Nodes); err != nil {
		return nil, err
	}
	state, result, err := buildPlan(in)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", options.BackupFile, err)
	}
	revoked := newDirectory(cluster.Update{Settings: state.Settings}).FindSetting(cluster.RevokedSecretsSettingKey)
	if err := provision.RequireUnrevokedSecrets(options.StateDirectory, cluster.ListRevokedSecrets(revoked.Value)); err != nil {
		return nil, err
	}
	if err := requireStoppedNodes(ctx, in.members.Nodes); err != nil {
		return nil, err
	}
	if result.RestoredLogs, err = writeRestoredLogs(options.StateDirectory, state); err == nil {
		in.members.ClusterID, in.members.LastRestore = result.ClusterID, result.buildRecord(digest)
		err = provision.ReplaceMembersFile(options.StateDirectory, in.members)
	}
	if err != nil {
		return nil, fmt.Errorf("the restore is incomplete, and must be run again: %w", err)
	}
	return result, nil
}

// readBackup takes the registry in the file at path, and returns the file's SHA-256.
func (in *inputs) readBackup(path string) (digest string, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read the backup: %w", err)
	}
	in.backup, err = registry.DecodeBackup(content)
	if in.isBackupADirectory = errors.Is(err, registry.ErrNotALog); in.isBackupADirectory {
		if in.backup, err = readRegionalDirectory(path); err != nil {
			return "", fmt.Errorf("%s is neither a registry.log nor a regional node's %s: %w", path, directory.FileName, err)
		}
	} else if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return fmt.Sprintf("%x", sha256.Sum256(content)), nil
}

func readRegionalDirectory(path string) (cluster.Update, error) {
	state, err := directory.ReadFile(path)
	if errors.Is(err, io.ErrUnexpectedEOF) && state.Revision > 0 {
		err = nil // The file was copied during an append.
	}
	if err == nil && (state.Revision == 0 || state.Membership == nil) {
		err = errors.New("it has no copy of the registry, which only regional nodes save")
	}
	return state, err
}

// readSurvivors returns the directories that options names, and the readable ones of the regional nodes under
// its state directory. It adds those beside them that earlier restores have replaced.
func readSurvivors(options Options, nodes []cluster.Node) (survivors []cluster.Update, err error) {
	var optionalPaths []string
	for _, path := range options.RegionalDirectories {
		state, err := readRegionalDirectory(path)
		if err == nil {
			_, err = buildMembership(state.Membership, cluster.Membership{Nodes: nodes}, &Result{})
		}
		if err != nil {
			return nil, fmt.Errorf("--regional-directory %s: %w", path, err)
		}
		survivors, optionalPaths = append(survivors, state), append(optionalPaths, service.ListReplacedFiles(path)...)
	}
	for _, node := range nodes {
		path := filepath.Join(provision.GetDataDirectory(options.StateDirectory, node.Name), directory.FileName)
		optionalPaths = append(append(optionalPaths, path), service.ListReplacedFiles(path)...)
	}
	for _, path := range optionalPaths {
		// A file that is missing or damaged is no evidence.
		if state, err := readRegionalDirectory(path); err == nil {
			survivors = append(survivors, state)
		}
	}
	return survivors, nil
}

// requireStoppedNodes returns an error if the peer address of one of nodes accepts a connection.
func requireStoppedNodes(ctx context.Context, nodes []cluster.Node) error {
	isRunning := make([]bool, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() {
			if connection, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", node.PeerAddress); err == nil {
				isRunning[index] = true
				connection.Close()
			}
		})
	}
	group.Wait()
	if index := slices.Index(isRunning, true); index >= 0 {
		return fmt.Errorf("node %s is running, since its peer_address %s accepts connections: stop every node first", nodes[index].Name, nodes[index].PeerAddress)
	}
	return ctx.Err()
}

func writeRestoredLogs(stateDirectory string, state cluster.Update) (paths []string, err error) {
	content, err := registry.EncodeRestoredLog(state)
	if err != nil {
		return nil, err
	}
	for _, member := range cluster.NewMembers(*state.Membership).WithRole(cluster.RoleRegistry) {
		path := filepath.Join(provision.GetDataDirectory(stateDirectory, member.Name), registry.RestoredLogName)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return nil, err
		}
		if err := statefile.WriteBytes(path, content); err != nil {
			return nil, err
		}
		paths = append(paths, path)
	}
	return paths, nil
}
