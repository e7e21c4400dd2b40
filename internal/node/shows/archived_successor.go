package shows

import (
	"context"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/replay"
)

// A restore forgets the sessions that began after its backup. The archive still tells whether one of them has replaced a host.

// optionalSearchTimeout is how long a host's backlog waits for the archive if the catalog has a successor.
const optionalSearchTimeout = time.Second

// findArchivedSuccessor returns the first session after session that began before the last restore, or 0.
// It changes nothing, and needs no entry of the log, which may wait for a stopped node.
func (c *channel) findArchivedSuccessor(ctx context.Context, session uint64) (successor uint64, _ error) {
	// The cluster's ID is the time of its restore, in the unit of sessions.
	record, restoredAt := c.getRecord(), c.service.env.Directory.Members().ClusterID
	if session >= restoredAt || c.service.archive == nil {
		return 0, nil
	}
	addSessions := func(shows []*catalog.Show) {
		for _, show := range shows {
			if show.Timeline == nil || !c.isOwnShow(record, show) {
				continue
			}
			for _, period := range show.Timeline.Periods {
				if session < period.Session && period.Session < restoredAt && (successor == 0 || period.Session < successor) {
					successor = period.Session
				}
			}
		}
	}
	c.update(func() { addSessions(c.catalog.Shows) })
	complete, err := c.fetchArchivedList(ctx)
	if err != nil {
		return successor, err
	}
	started, err := c.fetchCatalog(ctx, "", c.formatStartedListName())
	if err != nil {
		return successor, err
	}
	unfinished := slices.DeleteFunc(started.Shows, func(show *catalog.Show) bool { return complete.FindShow(show.ID) != nil })
	for position, show := range slices.Concat(complete.Shows, unfinished) {
		name := startCatalogName
		if position < len(complete.Shows) {
			if name = replay.TimelineName; show.End.Before(media.GetSessionStart(session)) || successor != 0 && show.Start.After(media.GetSessionStart(successor)) {
				continue
			}
		}
		stored, err := c.fetchCatalog(ctx, show.ID, name)
		if err != nil {
			return successor, err
		}
		addSessions(stored.Shows)
	}
	return successor, nil
}

// addArchivedSuccessor returns replacedAt, the catalog's result for session, unless an earlier successor is in the archive.
// The start of that session stands in for its takeover.
func (c *channel) addArchivedSuccessor(ctx context.Context, session uint64, replacedAt time.Time) (time.Time, error) {
	if !replacedAt.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, optionalSearchTimeout)
		defer cancel()
	}
	successor, err := c.findArchivedSuccessor(ctx, session)
	// The catalog takes a successor that continues through the restore for one that has only then arrived.
	restoredAt, isCataloged := time.UnixMicro(int64(c.service.env.Directory.Members().ClusterID)), false
	c.update(func() {
		isCataloged = slices.ContainsFunc(c.catalog.Takeovers, func(takeover catalog.Takeover) bool {
			return takeover.Session == successor && takeover.Time.Before(restoredAt)
		})
	})
	switch start := media.GetSessionStart(successor); {
	case successor != 0 && (replacedAt.IsZero() || !isCataloged && start.Before(replacedAt)):
		return start, nil
	case replacedAt.IsZero():
		return replacedAt, err
	}
	return replacedAt, nil
}
