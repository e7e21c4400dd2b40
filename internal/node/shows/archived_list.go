package shows

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/catalog"
)

// The archive has a list of each channel's complete shows, which outlives the replicas' disks.

func (c *channel) formatListName() string {
	return fmt.Sprintf("shows.%d.v1.json", c.key.FirstGeneration)
}

func (c *channel) fetchArchivedList(ctx context.Context) (*catalog.Catalog, error) {
	return c.fetchCatalog(ctx, "", c.formatListName())
}

// fetchCatalog returns an empty catalog if the archive has no such file.
func (c *channel) fetchCatalog(ctx context.Context, showID, name string) (*catalog.Catalog, error) {
	content, err := c.fetchFile(ctx, showID, name)
	if err != nil {
		return nil, fmt.Errorf("read the archive's list of shows: %w", err)
	} else if content == nil {
		return catalog.New(c.key.FirstGeneration), nil
	}
	return decodeCatalog(content)
}

// recoverAfterRestore gives a new or restored catalog what only the archive has: the complete shows, and all that it has of the others.
func (c *channel) recoverAfterRestore(ctx context.Context) error {
	s, record := c.service, c.getRecord()
	clusterID := s.env.Directory.Members().ClusterID
	var isRecovered bool
	if c.update(func() { isRecovered = c.catalog.HasArchivedShows && c.catalog.ClusterID == clusterID }); isRecovered || s.archive == nil || record.Deleted {
		return nil
	}
	list, err := c.fetchArchivedList(ctx)
	if err != nil {
		return err
	}
	// The archive's shows must not make the catalog skip entries that the log still has.
	if err := c.confirmLogEnd(ctx); err != nil {
		return err
	}
	unfinished, err := c.fetchUnfinishedShows(ctx, list)
	if err != nil {
		return err
	}
	var openShowIDs []string
	c.update(func() {
		list.Shows = append(list.Shows, unfinished...)
		c.addListedShows(record, list)
		for _, show := range c.catalog.Shows {
			if show.Timeline != nil && (c.precedesRestore(show) || slices.Contains(unfinished, show)) {
				openShowIDs = append(openShowIDs, show.ID)
			}
			if show != c.catalog.GetLatest() {
				show.MarkEnded()
			}
		}
	})
	for _, showID := range openShowIDs {
		if err := c.updates.run(ctx, func() error { return c.recoverShow(ctx, showID) }); err != nil {
			return err
		}
	}
	c.update(func() {
		c.catalog.HasArchivedShows, c.catalog.ClusterID, c.hasChanged = true, clusterID, c.hasChanged || len(c.catalog.Shows) > 0
	})
	return nil
}

func (c *channel) addListedShows(record *cluster.Channel, list *catalog.Catalog) {
	c.hasChanged = c.catalog.AddArchived(slices.DeleteFunc(list.Shows, func(show *catalog.Show) bool { return !c.isOwnShow(record, show) })) || c.hasChanged
}

// precedesRestore reports whether show has started before the last restore, whose time in Unix microseconds is the cluster's ID.
func (c *channel) precedesRestore(show *catalog.Show) bool {
	return show.Start.Before(time.UnixMicro(int64(c.service.env.Directory.Members().ClusterID)))
}

// hasWholeHistory reports whether the catalog has had every entry of the channel, so that the archive can add nothing to it.
func (c *channel) hasWholeHistory() (isWhole bool) {
	record := c.getRecord()
	oldest := append(slices.Clip(record.EarlierSets), record.ReplicaSet)[0]
	c.update(func() {
		shows := c.catalog.Shows
		isWhole = len(shows) > 0 && shows[0].First == media.FirstIndex(c.key.FirstGeneration) && !c.precedesRestore(shows[0])
	})
	return isWhole || oldest.Generation == c.key.FirstGeneration && oldest.CreatedAt.After(c.service.startedAt)
}

// putArchivedList writes the list, in which the show called completedID is now complete.
func (c *channel) putArchivedList(ctx context.Context, completedID string) error {
	versions, err := c.fetchVersions(ctx, "", c.formatListName())
	if err != nil {
		return err
	}
	list, err := c.fetchArchivedList(ctx)
	if err != nil {
		return err
	}
	var content []byte
	c.update(func() {
		for _, show := range c.catalog.Shows {
			if show.ID == completedID || show.ArchivedRevision > 0 {
				summary := *show
				summary.Timeline, summary.ArchivedRevision, summary.NotifiedRevision, summary.VerificationCount = nil, show.Revision, show.Revision, 0
				list.PutListed(&summary)
			}
		}
		content, err = json.Marshal(list)
	})
	if err != nil {
		return err
	}
	return c.putFile(ctx, versions, "", c.formatListName(), content)
}
