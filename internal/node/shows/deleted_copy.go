package shows

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/protocol/wire"
	"github.com/sobel-market/livedge/internal/storage/catalog"
)

// Replication does not repair a deleted channel. Each of its replicas copies the slots that the archive lacks from the others, so that they outlast new disks.

const (
	// methodExportDeleted takes an exportRequest. It returns the number of entries that it covers, and their records from Log.ExportDeleted.
	methodExportDeleted = "shows.export_deleted.v1"
	// A call covers up to maxExportedEntries, and no further entry once it has maxExportedBytes.
	maxExportedEntries = 256
	maxExportedBytes   = 1 << 20
)

// exportRequest asks for the slots from the entry at First on that differ from the caller's.
type exportRequest struct {
	channelKey
	First uint64 `json:"first"`
	// Hashes has the results of Log.GetDeletedHash for each entry and track.
	Hashes [][media.TrackCount]uint64 `json:"hashes"`
}

func (s *Service) handleExportDeleted(_ context.Context, request exportRequest) ([]byte, error) {
	var records []byte
	count := 0
	for ; count < len(request.Hashes) && len(records) < maxExportedBytes; count++ {
		for track, hash := range request.Hashes[count] {
			if key := (media.PartKey{Channel: request.ID, Track: media.Track(track), Index: request.First + uint64(count)}); s.log.GetDeletedHash(key) != hash {
				records = s.log.ExportDeleted(records, key)
			}
		}
	}
	return append(binary.AppendUvarint(nil, uint64(count)), records...), nil
}

// copyProgress is how far this node has the slots that one peer has of a deleted channel.
type copyProgress struct {
	// index follows the last cataloged entry that was copied. With isComplete, so were the later ones, up to those of generation.
	index      uint64
	generation uint32
	isComplete bool
}

// listUncopiedPeers returns the peers that may have a slot which the archive and this disk lack. It needs the mutex.
func (c *channel) listUncopiedPeers() []string {
	s, record := c.service, c.getRecord()
	if s.archive == nil || !record.Deleted || !slices.Contains(record.Replicas, s.env.Self.Name) && !c.isInvited() {
		return nil
	}
	return slices.DeleteFunc(c.listPeers(record), func(name string) bool {
		// The catalog can be behind the log, so a peer that answers is asked even if the archive seems to have everything.
		isArchived := c.saved.unarchivedTime.IsZero() && c.hold.Load() == nil
		return c.copies[name] == copyProgress{c.catalog.NextIndex, record.Generation, true} || isArchived && s.env.Transport.Peer(name).Silent
	})
}

// countDeletedRepairs returns the number of deleted channels whose slots this node has not finished copying.
func (s *Service) countDeletedRepairs() (count int) {
	for _, c := range s.listChannels() {
		c.update(func() {
			if len(c.listUncopiedPeers()) > 0 {
				count++
			}
		})
	}
	return count
}

// copyDeletedChannels makes one attempt for each deleted channel and peer.
func (s *Service) copyDeletedChannels(ctx context.Context) {
	for _, c := range s.listChannels() {
		if !c.isDeleted.Load() {
			continue
		}
		var peers []string
		c.update(func() {
			// Before the next step has set the hold, retention could remove the copies at once.
			if c.hold.Load() != nil || c.saved.unarchivedTime.IsZero() {
				peers = c.listUncopiedPeers()
			}
		})
		for _, name := range peers {
			if s.env.Transport.Peer(name).Silent {
				continue
			} else if err := c.copyDeletedSlots(ctx, name); err != nil && ctx.Err() == nil {
				s.warnings.Do(func() {
					s.env.Logger.Warn("cannot copy the parts of a deleted channel", "channel", c.key.ID, "error", err)
				})
			}
		}
		c.promoteSpare()
		c.inviteSpare(ctx)
	}
}

// listUnarchivedEntries returns the entries that the remaining uploads read, in order and without an overlap. It needs the mutex.
func (c *channel) listUnarchivedEntries() (merged []catalog.Span) {
	var spans []catalog.Span
	for _, show := range c.catalog.Shows {
		for index := 0; show.Timeline != nil && index < len(show.Timeline.Segments); index++ {
			if segment := &show.Timeline.Segments[index]; !segment.IsArchived() || segment.MissingCount > 0 {
				plan := show.PlanSegment(show.Timeline.FirstNumber + index)
				spans = append(append(spans, plan.Entries...), plan.Sources...)
			}
		}
	}
	slices.SortFunc(spans, func(a, b catalog.Span) int { return cmp.Compare(a.First, b.First) })
	for _, span := range spans {
		if last := len(merged) - 1; last >= 0 && span.First <= merged[last].Next {
			merged[last].Next = max(merged[last].Next, span.Next)
		} else {
			merged = append(merged, span)
		}
	}
	return merged
}

// copyDeletedSlots completes the copyProgress of the peer called name. A node of an earlier release exports nothing.
func (c *channel) copyDeletedSlots(ctx context.Context, name string) error {
	var spans []catalog.Span
	var index, end uint64
	c.update(func() { spans, index, end = c.listUnarchivedEntries(), c.copies[name].index, c.catalog.NextIndex })
	record := c.getRecord()
	var err error
	for _, span := range spans {
		for index = max(index, span.First); index < span.Next && err == nil; {
			var count uint64
			count, err = c.importSlots(ctx, name, index, min(span.Next-index, maxExportedEntries))
			index += count
		}
		if err != nil {
			break
		}
	}
	if err == nil {
		index, err = end, c.importUncatalogedSlots(ctx, name, record, end)
	}
	if err = transport.IgnoreUnknownMethod(err); err == nil {
		index = end
	}
	c.update(func() { c.copies[name] = copyProgress{index, record.Generation, err == nil} })
	return err
}

// importUncatalogedSlots copies the consecutive entries from index on, and those at the start of each later generation of record.
func (c *channel) importUncatalogedSlots(ctx context.Context, name string, record *cluster.Channel, index uint64) error {
	for isOwnIndex(record, index) {
		count, err := c.importSlots(ctx, name, index, maxExportedEntries)
		if err != nil {
			return err
		} else if index += count; c.service.log.GetDeletedHash(media.PartKey{Channel: c.key.ID, Index: index - 1}) == 0 {
			index = findNextGenerationStart(record, index)
		}
	}
	// The next step holds those entries.
	c.wake()
	return nil
}

// importSlots copies the slots of up to maxCount entries from first on, and returns the number of those entries.
func (c *channel) importSlots(ctx context.Context, name string, first, maxCount uint64) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	log, request := c.service.log, exportRequest{c.key, first, make([][media.TrackCount]uint64, maxCount)}
	for offset := range request.Hashes {
		for track := range media.TrackCount {
			request.Hashes[offset][track] = log.GetDeletedHash(media.PartKey{Channel: c.key.ID, Track: media.Track(track), Index: first + uint64(offset)})
		}
	}
	response, err := call(ctx, c.service.env, name, methodExportDeleted, request)
	if err != nil {
		return 0, fmt.Errorf("ask node %s for the entries from %d on: %w", name, first, err)
	}
	reader := wire.NewReader(response)
	count := reader.ReadUvarint()
	if count == 0 {
		return 0, errors.New("the response covers no entry")
	}
	if err := log.ImportDeleted(ctx, c.key.ID, reader.ReadRemaining()); err != nil {
		return 0, err
	}
	return count, nil
}
