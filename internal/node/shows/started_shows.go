package shows

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/sobel-market/livedge/internal/storage/catalog"
)

// The list of complete shows lacks the one that ran when its cluster was lost, and a store cannot be listed. The first
// publication of a running show therefore stores its catalog so far, and names it in the list of started shows.

// startCatalogName is a catalog with the start of one show. The source files have the rest.
const startCatalogName = "source/start.v1.json"

func (c *channel) formatStartedListName() string {
	return fmt.Sprintf("started.%d.v1.json", c.key.FirstGeneration)
}

// putStartedShow does nothing if the list of started shows has showID.
func (c *channel) putStartedShow(ctx context.Context, showID string) error {
	listVersions, err := c.fetchVersions(ctx, "", c.formatStartedListName())
	if err != nil {
		return err
	}
	list, err := c.fetchCatalog(ctx, "", c.formatStartedListName())
	if err != nil || list.FindShow(showID) != nil {
		return err
	}
	versions, err := c.fetchVersions(ctx, showID, startCatalogName)
	if err != nil {
		return err
	}
	var content []byte
	c.update(func() {
		if show := c.catalog.FindShow(showID); show != nil {
			list.Shows = append(list.Shows, &catalog.Show{ID: showID, Span: show.Span})
			content, err = json.Marshal(catalog.Catalog{Version: catalog.Version, Shows: []*catalog.Show{show}})
		}
	})
	if content != nil && versions[formatArchiveName(c.key.ID, showID, startCatalogName)] == "" {
		err = c.putFile(ctx, versions, showID, startCatalogName, content)
	}
	if err == nil {
		content, err = json.Marshal(list)
	}
	if err != nil {
		return err
	}
	return c.putFile(ctx, listVersions, "", c.formatStartedListName(), content)
}

// fetchUnfinishedShows returns all that the archive has of each show that is in neither the catalog nor complete, the list of complete shows.
func (c *channel) fetchUnfinishedShows(ctx context.Context, complete *catalog.Catalog) (unfinished []*catalog.Show, _ error) {
	started, err := c.fetchCatalog(ctx, "", c.formatStartedListName())
	if err != nil {
		return nil, err
	}
	for _, named := range started.Shows {
		isKnown := complete.FindShow(named.ID) != nil
		if c.update(func() { isKnown = isKnown || c.catalog.FindShow(named.ID) != nil }); isKnown {
			continue
		}
		// A lifecycle rule may have removed the show.
		start, err := c.fetchCatalog(ctx, named.ID, startCatalogName)
		if err != nil {
			return nil, err
		}
		for _, show := range start.Shows {
			if err := c.extendUnfinishedShow(ctx, show); err != nil {
				return nil, err
			}
			unfinished = append(unfinished, show)
		}
	}
	return unfinished, nil
}

// extendUnfinishedShow gives show its source files before it joins the catalog, which must know where its sessions end.
func (c *channel) extendUnfinishedShow(ctx context.Context, show *catalog.Show) error {
	show.Timeline.IsAdopted = true
	detached := &catalog.Catalog{Shows: []*catalog.Show{show}}
	c.update(func() {
		if next := slices.IndexFunc(c.catalog.Shows, func(known *catalog.Show) bool { return known.First > show.First }); next >= 0 {
			detached.Shows = append(detached.Shows, &catalog.Show{Span: c.catalog.Shows[next].Span})
		}
	})
	for number := show.Timeline.FindSegmentOfEntry(show.Next - 1); ; number += maxRecoveredFiles {
		files, err := c.fetchStoredEntries(ctx, show.ID, number)
		if err != nil || detached.ExtendShow(show, files) < maxRecoveredFiles {
			return err
		}
	}
}
