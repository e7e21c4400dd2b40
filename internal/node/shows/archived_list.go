package shows

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/sobel-market/livedge/internal/storage/catalog"
)

// The archive has a list of each channel's complete shows, which outlives the replicas' disks.

func (c *channel) formatListName() string {
	return fmt.Sprintf("shows.%d.v1.json", c.key.FirstGeneration)
}

// mergeArchivedList adds the shows that only the archive's list has to the catalog.
func (c *channel) mergeArchivedList(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	s, list := c.service, catalog.New(c.key.FirstGeneration)
	content, err := s.archive.Get(ctx, formatArchiveName(c.key.ID, "", c.formatListName()))
	if err == nil {
		list, err = decodeCatalog(content)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read the archive's list of shows: %w", err)
	}
	c.update(func() {
		c.hasChanged = c.catalog.AddArchived(list.Shows) || c.hasChanged
		c.catalog.ClusterID = s.env.Directory.Members().ClusterID
	})
	return nil
}

// recoverAfterRestore gives the catalog the shows that were archived after the backup, or whose catalog was not in it.
func (c *channel) recoverAfterRestore(ctx context.Context) error {
	var isRecovered bool
	if c.update(func() { isRecovered = c.catalog.ClusterID == c.service.env.Directory.Members().ClusterID }); isRecovered || c.service.archive == nil {
		return nil
	}
	return c.mergeArchivedList(ctx)
}

// putArchivedList writes the list, in which the show called completedID is now complete.
func (c *channel) putArchivedList(ctx context.Context, completedID string) error {
	versions, err := c.fetchVersions(ctx, "", c.formatListName())
	if err != nil {
		return err
	}
	if err := c.mergeArchivedList(ctx); err != nil {
		return err
	}
	var content []byte
	c.update(func() {
		list := catalog.New(c.key.FirstGeneration)
		for _, show := range c.catalog.Shows {
			if show.ID == completedID || show.ArchivedRevision > 0 {
				summary := *show
				summary.Timeline, summary.ArchivedRevision, summary.NotifiedRevision = nil, show.Revision, show.Revision
				list.Shows = append(list.Shows, &summary)
			}
		}
		content, err = json.Marshal(list)
	})
	if err != nil {
		return err
	}
	return c.putFile(ctx, versions, "", c.formatListName(), content)
}
