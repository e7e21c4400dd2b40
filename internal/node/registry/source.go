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

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/statefile"
	"github.com/sobel-market/livedge/internal/transport"
	"github.com/sobel-market/livedge/internal/wire"
)

const (
	methodGetSource = "registry.get_source"
	// sourceSuffix names the file beside the log that a backup omits. It has the
	// hash of the backup from which the log was restored, or is empty.
	sourceSuffix = ".source"
	// hasSourceFile is the Context of a log's first record. Earlier releases wrote neither it nor that file.
	hasSourceFile = "has source file"
	// unconfirmedPrefix precedes the hash of an earlier release's log until confirmSource has told a restore from an upgrade.
	unconfirmedPrefix = "unconfirmed "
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
		if source = fmt.Sprintf("%016x", xxhash.Sum64(content)); string(image.GetContext()) != hasSourceFile {
			source = unconfirmedPrefix + source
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

func (s *Service) handleGetSource(context.Context, string, struct{}) (string, error) {
	return *s.source.Load(), nil
}

// confirmSource decides whether the log of an earlier release is a backup, unless ctx ends first. In a restore, every
// member has the same log, and no node has a directory until a member that has decided gives it one.
func (s *Service) confirmSource(ctx context.Context) error {
	hash, isUnconfirmed := strings.CutPrefix(*s.source.Load(), unconfirmedPrefix)
	for ticker := time.NewTicker(recoveryRetryInterval); isUnconfirmed && ctx.Err() == nil; <-ticker.C {
		revisions := collectResponses(s.env.Directory.Members().WithRole(cluster.RoleRegional), func(name string) (int64, error) {
			return directory.FetchRevision(ctx, s.env, name)
		})
		hasDirectory := slices.Max(append(revisions, s.env.Directory.Revision())) > 0
		// The members are asked last, so that one whose decision has caused a directory reports it.
		sources := collectResponses(s.env.Directory.Members().WithRole(cluster.RoleRegistry), func(name string) (string, error) {
			ctx, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			return transport.Call[struct{}, string](ctx, s.env.Transport, name, methodGetSource, struct{}{})
		})
		switch {
		case ctx.Err() != nil:
			return nil
		case slices.Contains(sources, hash):
		case hasDirectory || slices.ContainsFunc(sources, func(source string) bool { return source != unconfirmedPrefix+hash }):
			hash = ""
		case len(revisions) == 0:
			continue
		}
		s.source.Store(&hash)
		return statefile.WriteBytes(s.log.path+sourceSuffix, []byte(hash))
	}
	return nil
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
