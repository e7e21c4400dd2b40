package registry

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/statefile"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

const (
	methodGetSource = "registry.get_source"
	// sourceSuffix names the file beside the log that a backup omits. It has the
	// hash of the backup from which the log was restored, or is empty.
	sourceSuffix = ".source"
	// hasSourceFile is the Context of a log's first record. Earlier releases wrote neither it nor that file.
	hasSourceFile = "has source file"
	// Until confirmSource has decided, unconfirmedPrefix precedes the hash, and earlierReleaseSuffix follows that of a log without hasSourceFile.
	unconfirmedPrefix    = "unconfirmed "
	earlierReleaseSuffix = " of an earlier release"
	// outdatedFileTimeout is how long a member waits for the nodes of a members file that may be older than its log.
	outdatedFileTimeout = 5 * time.Second
)

// identifySource returns the content of the source file of the log at path, and creates that file if necessary. Call it before openLog.
func identifySource(path string) (string, error) {
	if source, err := os.ReadFile(path + sourceSuffix); !errors.Is(err, fs.ErrNotExist) {
		return string(source), err
	}
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	reader, image, source := wire.NewReader(bytes.TrimPrefix(content, []byte(logHeader))), &raftpb.Message{}, ""
	if proto.Unmarshal(reader.ReadBytes(), image) == nil && image.Snapshot != nil {
		if source = unconfirmedPrefix + fmt.Sprintf("%016x", xxhash.Sum64(content)); string(image.GetContext()) != hasSourceFile {
			source += earlierReleaseSuffix
		}
	}
	return source, statefile.WriteBytes(path+sourceSuffix, []byte(source))
}

// getBackupHash returns the hash of the backup from which the log is known to be restored, or "".
func (s *Service) getBackupHash() string {
	if source := *s.source.Load(); !strings.HasPrefix(source, unconfirmedPrefix) {
		return source
	}
	return ""
}

type sourceResponse struct {
	Source string `json:"source"`
	// IsEstablished reports a log that has changes and is not being restored.
	IsEstablished bool `json:"established,omitempty"`
}

func (s *Service) handleGetSource(context.Context, string, struct{}) (sourceResponse, error) {
	source := *s.source.Load()
	hasOwnLog := s.openedIndex > initialIndex && !strings.HasPrefix(source, unconfirmedPrefix) && !s.isRestorePending(s.replayOwnLog())
	return sourceResponse{source, hasOwnLog || s.CheckLeader() == nil && s.checkRestore() == nil}, nil
}

// confirmSource decides whether a log without a source file is being restored, unless ctx ends first.
// It may also be an upgraded log, or a backup on one member of a registry that goes on, which is like an old disk.
func (s *Service) confirmSource(ctx context.Context) error {
	source := *s.source.Load()
	hash, isUnconfirmed := strings.CutPrefix(strings.TrimSuffix(source, earlierReleaseSuffix), unconfirmedPrefix)
	for startedAt := time.Now(); isUnconfirmed && ctx.Err() == nil; {
		isRestore, isDecided := s.classifySource(ctx, source, hash)
		if !isDecided && strings.HasSuffix(source, earlierReleaseSuffix) && time.Since(startedAt) > outdatedFileTimeout && s.isMembersFileOutdated() {
			isRestore, isDecided = false, true
		}
		if !isDecided || ctx.Err() != nil {
			time.Sleep(recoveryRetryInterval)
			continue
		}
		if !isRestore {
			hash = ""
		}
		s.source.Store(&hash)
		return statefile.WriteBytes(s.log.path+sourceSuffix, []byte(hash))
	}
	return nil
}

// classifySource asks the other nodes once. In a restore, none has a directory until a member that has decided gives it one.
func (s *Service) classifySource(ctx context.Context, source, hash string) (isRestore, isDecided bool) {
	mayBeUpgrade := strings.HasSuffix(source, earlierReleaseSuffix)
	regionalNodes := s.env.Directory.Members().WithRole(cluster.RoleRegional)
	revisions := collectResponses(regionalNodes, func(name string) (int64, error) {
		return directory.FetchRevision(ctx, s.env, name)
	})
	revision := slices.Max(append(revisions, s.env.Directory.Revision()))
	hasQuorum := s.env.Directory.Revision() > initialIndex && s.env.Directory.IsCurrent()
	// The members are asked last, so that one whose decision has caused a directory reports it.
	members := s.env.Directory.Members().WithRole(cluster.RoleRegistry)
	responses := collectResponses(members, func(name string) (sourceResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		return transport.Call[struct{}, sourceResponse](ctx, s.env.Transport, name, methodGetSource, struct{}{})
	})
	var isConfirmed, isEstablished, hasOtherLog bool
	for _, response := range responses {
		isConfirmed, isEstablished, hasOtherLog = isConfirmed || response.Source == hash, isEstablished || response.IsEstablished, hasOtherLog || response.Source != source
	}
	switch {
	case isConfirmed:
		return true, true
	case isEstablished, hasQuorum, mayBeUpgrade && (revision > 0 || hasOtherLog):
		return false, true
	}
	hasMajority := len(responses) > len(members)/2
	if mayBeUpgrade {
		return true, hasMajority && len(revisions) > len(regionalNodes)/2
	}
	return true, hasMajority || len(revisions) > len(regionalNodes)/2 && revision <= initialIndex
}

// isMembersFileOutdated reports whether the log has a regional or registry node at an address that the
// members file has never had. Only the log may then lead to a running node.
func (s *Service) isMembersFileOutdated() bool {
	return slices.ContainsFunc(s.replayOwnLog().Members().Nodes, func(node cluster.Node) bool {
		listed, _ := s.fileMembers.FindNode(node.Name)
		return (node.Role == cluster.RoleRegional || node.Role == cluster.RoleRegistry) && listed.PeerAddress != node.PeerAddress &&
			!slices.ContainsFunc(s.env.MembersFile.AddressChanges, func(change map[string]string) bool { return change[node.Name] == node.PeerAddress })
	})
}

// replayOwnLog returns the committed state of the log, also before recovery. It is empty after an error, which recovery reports.
func (s *Service) replayOwnLog() *cluster.Directory {
	s.mutex.Lock()
	image := s.log.getImage()
	s.mutex.Unlock()
	log, err := replayLog(image)
	if err != nil {
		return newState(cluster.Update{})
	}
	return newState(log.committed)
}

// collectResponses runs call for each of nodes at once, and returns the results of the calls that succeed.
func collectResponses[Response any](nodes []cluster.Node, call func(name string) (Response, error)) (responses []Response) {
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() {
			if response, err := call(node.Name); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				responses = append(responses, response)
			}
		})
	}
	group.Wait()
	return responses
}
