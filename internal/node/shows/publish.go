package shows

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/replay"
)

// A publication writes the playlist of v0 first, and only if that lists all that the stored one does.
// Of two writers, the one whose versions are older therefore fails before it has replaced a file.

// publication is the playlists and the descriptions of one revision of a show.
type publication struct {
	revision   uint64
	isComplete bool
	gapCount   int
	files      []archiveFile
	extent     replay.Extent
	// coversStored is true if extent has all of the stored one.
	coversStored bool
	// unlistedNumber is that of the first segment that the stored extent lacks, or 0.
	unlistedNumber int
}

// storedPublication is what this node has last read or written of the show called showID.
type storedPublication struct {
	showID   string
	versions fileVersions
	extent   replay.Extent
	// shows has the versions in the file called replay.TimelineName.
	shows []*catalog.Show
}

func (c *channel) publishShows(ctx context.Context) (err error) {
	var showIDs []string
	c.update(func() {
		for _, show := range c.catalog.Shows {
			if show.Timeline == nil || show.IsArchived() {
				continue
			}
			interval := min(minPublishInterval+time.Duration(len(show.Timeline.Segments))*10*time.Millisecond, maxPublishInterval)
			if listing, isComplete := c.listArchived(show); isComplete || listing.SegmentCount > 0 && c.uploader.hasUnpublished && time.Since(c.uploader.publishedAt) >= interval {
				showIDs = append(showIDs, show.ID)
			}
		}
	})
	for _, showID := range showIDs {
		if err = errors.Join(err, c.publishShow(ctx, showID)); err != nil {
			c.uploader.published = nil
		}
	}
	return err
}

// listArchived returns the segments of the open show that the archive has, and whether that is all of the show.
func (c *channel) listArchived(show *catalog.Show) (_ replay.Listing, isComplete bool) {
	now, segments := c.service.now(), show.Timeline.Segments
	listing := replay.Listing{Channel: c.key.ID, Show: show, SegmentCount: show.CountSettledSegments()}
	if first := slices.IndexFunc(segments, func(segment catalog.Segment) bool { return segment.ArchivedRevision == 0 }); first >= 0 {
		listing.SegmentCount = min(listing.SegmentCount, first)
	}
	quietTime := now.Sub(show.Timeline.LastWriteTime)
	return listing, show.HasEnded && quietTime >= quietDuration && !slices.ContainsFunc(segments, func(segment catalog.Segment) bool {
		return !segment.IsArchived() || c.service.isInOtherStore(&segment) || segment.AwaitsParts(now) && quietTime < maxPartWait
	})
}

// fetchExtent returns what the archive lists of the show called showID.
func (c *channel) fetchExtent(ctx context.Context, showID string) (replay.Extent, error) {
	playlist, err := c.fetchFile(ctx, showID, replay.FormatPlaylistName(media.TrackVideo0))
	if playlist == nil {
		return replay.Extent{}, err
	}
	description, err := c.fetchFile(ctx, showID, replay.DescriptionName)
	return replay.ReadExtent(playlist, description), err
}

func (c *channel) fetchPublication(ctx context.Context, showID string) (_ *storedPublication, err error) {
	names := []string{replay.MultivariantName, replay.DescriptionName, replay.TimelineName}
	c.update(func() {
		if show := c.catalog.FindShow(showID); show != nil && show.Timeline != nil {
			for _, rendition := range (replay.Listing{Show: show, SegmentCount: len(show.Timeline.Segments)}).ListRenditions() {
				names = append(names, replay.FormatPlaylistName(rendition))
			}
		}
	})
	stored := &storedPublication{showID: showID}
	if stored.versions, err = c.fetchVersions(ctx, showID, names...); err != nil {
		return nil, err
	} else if stored.versions[formatArchiveName(c.key.ID, showID, replay.FormatPlaylistName(media.TrackVideo0))] == "" {
		return stored, nil
	} else if err := c.confirmLogEnd(ctx); err != nil {
		return nil, err
	}
	timeline, err := c.fetchFile(ctx, showID, replay.TimelineName)
	if err != nil {
		return nil, err
	} else if decoded, err := decodeCatalog(timeline); err == nil {
		stored.shows = decoded.Shows
	}
	stored.extent, err = c.fetchExtent(ctx, showID)
	return stored, err
}

func (c *channel) publishShow(ctx context.Context, showID string) (err error) {
	stored := c.uploader.published
	isFirst := stored == nil || stored.showID != showID
	if isFirst {
		if stored, err = c.fetchPublication(ctx, showID); err != nil {
			return err
		}
	}
	due, err := c.planPublication(stored)
	// A lost cluster may have stored segments that it has not listed.
	if due != nil && (!due.coversStored || due.isComplete) {
		if err = c.recoverEntries(ctx, showID); err == nil {
			due, err = c.planPublication(stored)
		}
	}
	if c.uploader.published = nil; due == nil || err != nil {
		return err
	}
	if !due.coversStored {
		// Another replica is ahead. If this one has finished the show, the other writer has another log, and its playlists stay.
		if due.isComplete && due.unlistedNumber != 0 {
			return c.splitShow(showID, due.unlistedNumber)
		}
		due.files = slices.DeleteFunc(due.files, func(file archiveFile) bool { return file.name != replay.TimelineName })
	}
	if isFirst && !due.isComplete {
		if err := c.putStartedShow(ctx, showID); err != nil {
			return err
		}
	}
	if err := c.putFiles(ctx, stored.versions, showID, due.files); err != nil {
		return err
	}
	if due.isComplete {
		if err := c.putArchivedList(ctx, showID); err != nil {
			return err
		}
	} else if due.coversStored {
		c.uploader.published, stored.extent = stored, due.extent
	}
	c.uploader.publishedAt, c.uploader.hasUnpublished = time.Now(), false
	c.update(func() {
		if show := c.catalog.FindShow(showID); show != nil {
			// Any other publication has replaced the complete one.
			if show.GapCount, show.ArchivedRevision = due.gapCount, 0; due.isComplete {
				show.ArchivedRevision, c.hasChanged, c.isUrgent = due.revision, true, true
			}
		}
	})
	return nil
}

// planPublication returns nil if the show of stored has nothing to publish.
func (c *channel) planPublication(stored *storedPublication) (_ *publication, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	show := c.catalog.FindShow(stored.showID)
	if show == nil || show.Timeline == nil || show.IsArchived() {
		return nil, nil
	}
	listing, isComplete := c.listArchived(show)
	if listing.SegmentCount == 0 {
		return nil, nil
	}
	due := &publication{revision: show.Revision, isComplete: isComplete, gapCount: len(listing.ListGaps())}
	for _, rendition := range listing.ListRenditions() {
		due.files = append(due.files, archiveFile{replay.FormatPlaylistName(rendition), listing.BuildPlaylist(rendition)})
	}
	description, err := listing.BuildDescription()
	due.extent = replay.ReadExtent(due.files[0].content, description)
	due.coversStored = listing.Covers(stored.extent)
	due.unlistedNumber, _ = listing.FindUnlisted(stored.extent)
	due.files = append(due.files, archiveFile{replay.MultivariantName, listing.BuildMultivariant()}, archiveFile{replay.DescriptionName, description})
	if isComplete && err == nil {
		var timeline []byte
		timeline, err = json.Marshal(catalog.AddVersion(stored.shows, show, due.coversStored))
		due.files = append(due.files, archiveFile{replay.TimelineName, timeline})
	}
	return due, err
}
