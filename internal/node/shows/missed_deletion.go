package shows

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/storage/catalog"
)

// The replicas forget a deleted channel unlistedLifetime after they have archived it. A node that was away
// for longer then has the only catalog, and a log whose end the others may have replaced. The archive is ahead of both.

// directoryWaitTimeout is how long after the node's start such a catalog waits for a current directory.
const directoryWaitTimeout = 10 * time.Second

// catchUpWithArchive gives the catalog the archive's complete shows if the channel was deleted while this node was away.
// It must precede the first exchange and upload.
func (c *channel) catchUpWithArchive(ctx context.Context) error {
	s := c.service
	if s.archive == nil || !c.mayHaveMissedDeletion.Load() {
		return nil
	}
	isCurrent, record := s.env.Directory.IsCurrent(), c.getRecord()
	lastActivity := record.EndedAt
	c.update(func() {
		if latest := c.catalog.GetLatest(); latest != nil {
			lastActivity = latest.LastIndexTime
		}
	})
	switch isOld := !lastActivity.IsZero() && s.now().Sub(lastActivity) > unlistedLifetime; {
	case isOld && record.Deleted:
		list, err := c.fetchArchivedList(ctx)
		if err != nil {
			return err
		}
		c.update(func() { c.takeCompleteShows(list.Shows) })
	case isOld && !isCurrent && s.now().Sub(s.startedAt) < directoryWaitTimeout:
		return errors.New("the directory cannot tell yet whether the channel was deleted")
	case isOld && !isCurrent:
		return nil
	}
	c.mayHaveMissedDeletion.Store(false)
	return nil
}

// takeCompleteShows replaces each show that has no more entries than its version in complete. It needs the mutex.
func (c *channel) takeCompleteShows(complete []*catalog.Show) {
	directory := c.service.env.Directory
	// This node's record may lack the channel's last generations, so only the lineage is checked.
	complete = slices.DeleteFunc(complete, func(show *catalog.Show) bool {
		return !directory.IsInLineage(show.ClusterID, media.GenerationOf(show.Next-1), registry.GetGenerationFloor(directory))
	})
	hasChanged := c.catalog.AddArchived(complete)
	for position, own := range c.catalog.Shows {
		index := slices.IndexFunc(complete, func(show *catalog.Show) bool { return show.ID == own.ID && show.Span == own.Span })
		if index >= 0 && !own.IsArchived() {
			c.catalog.Shows[position], hasChanged = complete[index], true
		}
	}
	c.hasChanged, c.isUrgent, c.needsSave = c.hasChanged || hasChanged, c.isUrgent || hasChanged, c.needsSave || hasChanged
}
