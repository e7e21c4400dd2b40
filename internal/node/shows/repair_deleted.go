package shows

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/node/statefile"
)

// No replica keeps the catalog of a deleted channel, so verifyShows does not reach the shows that release 5237dcef has truncated there.

// deletedVerifiedName is an empty file. It shows that the node has verified the archives of the channels that were deleted before.
const deletedVerifiedName = "deleted-verified"

// verifyDeletedChannels runs at the node's start, until it has succeeded once on this disk.
func (s *Service) verifyDeletedChannels(ctx context.Context) {
	path := filepath.Join(s.getDirectory(), deletedVerifiedName)
	if _, err := os.Stat(path); err == nil || s.archive == nil || !s.env.Directory.WaitUntil(ctx, s.env.Directory.IsCurrent) {
		return
	}
	var deleted []channelKey
	for record := range s.env.Directory.Tombstones() {
		isMember := func(name string) bool { return !s.env.Directory.Members().IsRemoved(name) }
		if first := slices.IndexFunc(record.Replicas, isMember); first >= 0 && record.Replicas[first] == s.env.Self.Name {
			deleted = append(deleted, newChannelKey(record))
		}
	}
	for _, key := range deleted {
		for s.restoreTruncatedCatalog(ctx, key) != nil {
			select {
			case <-ctx.Done():
				return
			case <-time.After(maintenanceInterval):
			}
		}
	}
	_ = statefile.WriteBytes(path, nil) // Without it, the next start verifies them again.
}

// restoreTruncatedCatalog gives the deleted channel the archive's shows as its catalog if one of them needs a repair.
func (s *Service) restoreTruncatedCatalog(ctx context.Context, key channelKey) error {
	probe := newChannel(s, key, 0)
	list, err := probe.fetchArchivedList(ctx)
	if err != nil {
		return err
	}
	for _, show := range list.Shows {
		if truncated, err := probe.findTruncated(ctx, show); err != nil {
			return err
		} else if truncated != nil {
			c := s.requireChannel(key)
			c.update(func() { c.addListedShows(c.getRecord(), list) })
			_, err := c.save(ctx)
			return err
		}
	}
	return nil
}
