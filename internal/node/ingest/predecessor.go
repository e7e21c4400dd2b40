package ingest

import (
	"cmp"
	"context"
	"time"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
)

// An outage can end for two sessions at once. A host that does not know publish.Start.IsReplaced
// drops its backlog at the newer one's Start, which therefore waits briefly for that backlog.

const (
	// predecessorConnectTimeout exceeds the interval between a host's connection attempts.
	predecessorConnectTimeout = 500 * time.Millisecond
	// predecessorBacklogTimeout is less than the time that a host gives a new origin.
	predecessorBacklogTimeout = 1500 * time.Millisecond
	predecessorPollInterval   = 20 * time.Millisecond
)

// waitForPredecessor returns at once unless session started during an outage. previousSession is that of the previous generation.
func (c *channel) waitForPredecessor(ctx context.Context, session, previousSession uint64, getTime func() time.Time) {
	sessionStart, waitStart := time.UnixMicro(int64(session)), time.Now()
	expectsBacklog := func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.show == nil || getTime().Sub(sessionStart) < timeline.HoldDelay {
			return false
		}
		switch latest := cmp.Or(c.show.cutter.Session(), previousSession); {
		case latest == 0 || latest >= session:
			return false
		case min(time.Since(waitStart), getTime().Sub(c.show.hostHeardAt)) >= predecessorConnectTimeout:
			return false
		}
		return time.Since(waitStart) < predecessorBacklogTimeout && c.show.cutter.HasBacklog(sessionStart, getTime())
	}
	for ctx.Err() == nil && expectsBacklog() {
		time.Sleep(predecessorPollInterval)
	}
}
