package shows

import (
	"context"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/replay"
)

// The source files have every entry of their show, so a catalog takes from them what its log has lost.

const (
	// maxRecoveredFiles bounds the source files in memory.
	maxRecoveredFiles = 64
	// creationTolerance is how far an entry's capture time can precede the creation of its generation.
	creationTolerance = 3 * time.Second
)

// isOwnEntry reports whether this cluster, or one that it was restored from, has written the entry of record at index, which names clusterID.
// Any other is that of another restore, such as a test of a backup. A catalog that took its entries would serve them, or skip its own log.
func (c *channel) isOwnEntry(record *cluster.Channel, index, clusterID uint64) bool {
	directory := c.service.env.Directory
	generation, floor := media.GenerationOf(index), registry.GetGenerationFloor(directory)
	// Only the lineage's first range has clusters that this release has not restored. The entries of any other
	// name their cluster, unless a node was not upgraded, and record must then confirm the generation.
	if clusterID == 0 && generation < floor && generation >= directory.GetLineage(floor)[0].End &&
		!slices.ContainsFunc(append(slices.Clip(record.EarlierSets), record.ReplicaSet), func(set cluster.ReplicaSet) bool { return set.Generation == generation }) {
		return false
	}
	return (generation < floor || generation <= record.Generation) && directory.IsInLineage(clusterID, generation, floor)
}

// isOwnShow reports whether the archived show is of record's log, and not of another cluster with the same archive and channel ID.
func (c *channel) isOwnShow(record *cluster.Channel, show *catalog.Show) bool {
	generation := media.GenerationOf(show.Next - 1)
	return c.isOwnEntry(record, show.Next-1, show.ClusterID) && !slices.ContainsFunc(append(slices.Clip(record.EarlierSets), record.ReplicaSet), func(set cluster.ReplicaSet) bool {
		return set.Generation <= generation && show.LastIndexTime.Add(creationTolerance).Before(set.CreatedAt)
	})
}

// recoverEntries adds to the open show called showID the entries that only its source files have. The catalog must have the log's entries.
func (c *channel) recoverEntries(ctx context.Context, showID string) error {
	return c.updates.run(ctx, func() error { return c.addStoredEntries(ctx, showID) })
}

// addStoredEntries is recoverEntries for the holder of c.updates.
func (c *channel) addStoredEntries(ctx context.Context, showID string) error {
	return c.readSourceFiles(ctx, showID, func(show *catalog.Show) int { return show.Timeline.FindSegmentOfEntry(show.Next - 1) })
}

// recoverShow is addStoredEntries for a show from before a restore. The archive may also be the only copy of segments that the backup's catalog does not know it has.
func (c *channel) recoverShow(ctx context.Context, showID string) error {
	if err := c.readSourceFiles(ctx, showID, func(show *catalog.Show) int {
		listing, _ := c.listArchived(show)
		return show.Timeline.FirstNumber + min(listing.SegmentCount, len(show.Timeline.Segments)-1)
	}); err != nil {
		return err
	}
	return c.addStoredEntries(ctx, showID)
}

// readSourceFiles gives the open show called showID its consecutive source files from the result of selectNumber on.
func (c *channel) readSourceFiles(ctx context.Context, showID string, selectNumber func(*catalog.Show) int) error {
	var number int
	c.update(func() {
		if show := c.catalog.FindShow(showID); show != nil && show.Timeline != nil {
			number = selectNumber(show)
		}
	})
	for hasMore := number != 0; hasMore; number += maxRecoveredFiles {
		files, err := c.fetchStoredEntries(ctx, showID, number)
		c.update(func() {
			show := c.catalog.FindShow(showID)
			if hasMore = show != nil && show.Timeline != nil; hasMore {
				next := show.Next
				hasMore = c.catalog.ExtendShow(show, files) == maxRecoveredFiles
				c.hasChanged, c.isUrgent = c.hasChanged || show.Next != next, c.isUrgent || show.Next != next
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// fetchStoredEntries returns the entries of this cluster's log in the consecutive source files from firstNumber on, also with an error.
func (c *channel) fetchStoredEntries(ctx context.Context, showID string, firstNumber int) (files []catalog.StoredEntries, _ error) {
	channelRecord := c.getRecord()
	for number := firstNumber; len(files) < maxRecoveredFiles; number++ {
		file, err := c.newStoredFiles().getSourceFile(ctx, showID, number)
		if file == nil {
			return files, err
		}
		files = append(files, catalog.StoredEntries{Number: number, Records: slices.DeleteFunc(file.ListRecords(), func(record *media.IndexRecord) bool {
			return !c.isOwnEntry(channelRecord, record.Entry.Index, record.FindClusterID())
		})})
	}
	return files, nil
}

// recoverInterruptedShow runs before a gap in the log is passed, which ends at gapEnd. If a restore has cut the latest
// show short, the archive may have more of it and later shows, which must precede the next generation.
func (c *channel) recoverInterruptedShow(ctx context.Context, gapEnd uint64) error {
	var showID string
	c.update(func() {
		show := c.catalog.GetLatest()
		if show != nil && show.Timeline != nil && media.GenerationOf(show.Next) < registry.GetGenerationFloor(c.service.env.Directory) {
			showID = show.ID
		}
	})
	if showID == "" || c.service.archive == nil {
		return nil
	}
	if err := c.addStoredEntries(ctx, showID); err != nil {
		return err
	}
	return c.addShowsOfGap(ctx, gapEnd)
}

// addShowsOfGap adds the archived shows between the catalog's end and gapEnd. The latest show would otherwise take the next entry, and so span them.
func (c *channel) addShowsOfGap(ctx context.Context, gapEnd uint64) error {
	list, err := c.fetchArchivedList(ctx)
	if err != nil {
		return err
	}
	unfinished, err := c.fetchUnfinishedShows(ctx, list)
	if err != nil {
		return err
	}
	record := c.getRecord()
	c.update(func() {
		list.Shows = slices.DeleteFunc(append(list.Shows, unfinished...), func(show *catalog.Show) bool { return show.First < c.catalog.NextIndex || show.Next > gapEnd })
		c.addListedShows(record, list)
	})
	return nil
}

// verifyShows republishes the complete shows whose playlists list less than the archive has.
func (c *channel) verifyShows(ctx context.Context) error {
	var summaries []*catalog.Show
	c.update(func() {
		for _, show := range slices.Backward(c.catalog.Shows) {
			if show.NeedsVerification() && len(summaries) < maxSegmentsPerUpload {
				summaries = append(summaries, &catalog.Show{ID: show.ID, Span: show.Span})
			}
		}
	})
	for _, summary := range summaries {
		if err := c.verifyShow(ctx, summary); err != nil {
			return err
		}
	}
	return nil
}

func (c *channel) verifyShow(ctx context.Context, summary *catalog.Show) error {
	stored, err := c.findTruncated(ctx, summary)
	if err != nil {
		return err
	}
	c.update(func() {
		if show := c.catalog.FindShow(summary.ID); show != nil && show.NeedsVerification() {
			if show.MarkVerified(); stored != nil {
				c.service.env.Logger.Warn("repairing an archived show whose playlists omit segments", "channel", c.key.ID, "show", show.ID)
				show.Reopen(stored)
			}
			c.hasChanged, c.isUrgent = true, true
		}
	})
	return nil
}

// findTruncated returns the archive's copy of the show of summary if that needs a repair, or nil.
func (c *channel) findTruncated(ctx context.Context, summary *catalog.Show) (*catalog.Show, error) {
	content, err := c.fetchFile(ctx, summary.ID, replay.TimelineName)
	var stored *catalog.Show
	// A lifecycle rule may have removed the show.
	if decoded, err := decodeCatalog(content); err == nil {
		stored = decoded.FindVersion(summary)
	}
	if stored == nil || stored.Timeline == nil || !c.isOwnShow(c.getRecord(), stored) {
		return nil, err
	} else if isTruncated, err := c.checkTruncation(ctx, stored); !isTruncated || err != nil {
		return nil, err
	}
	return stored, nil
}

// checkTruncation reports whether the playlists list less than stored, the archive's copy of the show, or the source files have more.
func (c *channel) checkTruncation(ctx context.Context, stored *catalog.Show) (bool, error) {
	listed, err := c.fetchExtent(ctx, stored.ID)
	if err != nil {
		return false, err
	}
	if (replay.Listing{Show: stored, SegmentCount: len(stored.Timeline.Segments)}).IsTruncatedIn(listed) {
		return true, nil
	}
	files, err := c.fetchStoredEntries(ctx, stored.ID, stored.Timeline.FindSegmentOfEntry(stored.Next-1))
	return slices.ContainsFunc(files, func(file catalog.StoredEntries) bool {
		return slices.ContainsFunc(file.Records, func(record *media.IndexRecord) bool { return record.Entry.Index >= stored.Next })
	}), err
}
