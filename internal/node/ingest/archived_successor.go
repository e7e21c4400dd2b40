package ingest

import (
	"context"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/node/shows"
)

// successorSearchTimeout is less than the time that a host gives a new origin.
const successorSearchTimeout = time.Second

// successorSearch is the search of the archive for a host that has replaced session. Its lanes and reconnections share it.
type successorSearch struct {
	session      uint64
	hasSuccessor func() bool
}

// wasReplacedBeforeRestore reports whether only a restore has made session the newest. If the archive
// does not answer in time it reports false, so that its outage stops no show that continues through a restore.
func (c *channel) wasReplacedBeforeRestore(ctx context.Context, session uint64) bool {
	env := c.service.env
	if env.Config.Archive == "" || session >= env.Directory.Members().ClusterID {
		return false
	}
	c.mutex.Lock()
	if c.successorSearch.hasSuccessor == nil || c.successorSearch.session != session {
		c.successorSearch = successorSearch{session, sync.OnceValue(func() bool {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), successorSearchTimeout)
			defer cancel()
			record := env.Directory.GetChannelRecord(c.id)
			hasSuccessor, err := shows.HasArchivedSuccessor(ctx, env, &record, session)
			if err != nil {
				env.Logger.Warn("accepting a host from before the restore, although the archive cannot tell whether it was replaced", "channel", c.id, "error", err)
			}
			return hasSuccessor
		})}
	}
	search := c.successorSearch
	c.mutex.Unlock()
	return search.hasSuccessor()
}
