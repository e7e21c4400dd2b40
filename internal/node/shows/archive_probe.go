package shows

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/system/bytecache"
)

const (
	// An ArchiveProbe waits for a replica for probeTimeout, and keeps its answer for probeLifetime.
	probeTimeout  = 500 * time.Millisecond
	probeLifetime = 10 * time.Second
	// probeCacheBytes holds the answers of several thousand nodes.
	probeCacheBytes = 1 << 20
)

// ArchiveProbe tells a node that serves the API whether a channel has an archive, which its own configuration may lack.
type ArchiveProbe struct {
	env *environment
	// answers is by node name.
	answers *bytecache.Cache[bool]
}

// NewArchiveProbe returns an ArchiveProbe.
func NewArchiveProbe(env *service.Environment) *ArchiveProbe {
	return &ArchiveProbe{newEnvironment(env), bytecache.New[bool](probeCacheBytes)}
}

// HasArchive reports whether this node, or a replica of record that answers, has the setting.
func (p *ArchiveProbe) HasArchive(record *cluster.Channel) bool {
	if p.env.Config.Archive != "" {
		return true
	}
	var hasArchive atomic.Bool
	var calls sync.WaitGroup
	for _, name := range record.Replicas {
		calls.Go(func() {
			if answer, _ := p.answers.Get(name, func() (bytecache.Entry[bool], error) { return p.askNode(name), nil }); answer {
				hasArchive.Store(true)
			}
		})
	}
	calls.Wait()
	return hasArchive.Load()
}

func (p *ArchiveProbe) askNode(name string) bytecache.Entry[bool] {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	answer, _ := callJSON[bool](ctx, p.env, name, methodHasArchive, nil) // Any other replica can answer.
	return bytecache.Entry[bool]{Value: answer, Lifetime: probeLifetime}
}

func (s *Service) handleHasArchive(context.Context, struct{}) ([]byte, error) {
	return strconv.AppendBool(nil, s.archive != nil), nil
}
