package shows

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/replay"
	"github.com/sobel-market/livedge/internal/system/bytecache"
)

const (
	// maxConcurrentReads hides the round trip to another replica or to the archive.
	maxConcurrentReads = 16
	// cacheLifetime is that of a file whose key has its revision.
	cacheLifetime = 2 * time.Minute
	// maxEntryDistance bounds the capture time between an entry and the start of the segment after its own.
	maxEntryDistance = catalog.MaxSegmentDuration + 3*time.Second
)

// readSlots is a replay.ReadSlots for this node's disk, then the other replicas, and then the archive.
func (c *channel) readSlots(ctx context.Context, keys []media.PartKey) []replay.Slot {
	return c.readSlotsWith(ctx, keys, c.service.archive != nil)
}

// readLogSlots is readSlots without the archive.
func (c *channel) readLogSlots(ctx context.Context, keys []media.PartKey) []replay.Slot {
	return c.readSlotsWith(ctx, keys, false)
}

func (c *channel) readSlotsWith(ctx context.Context, keys []media.PartKey, usesArchive bool) []replay.Slot {
	slots, record := make([]replay.Slot, len(keys)), c.getRecord()
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentReads)
	for position, key := range keys {
		slot := &slots[position]
		if !record.Deleted {
			if slot.Payload = c.service.log.ReadLocal(key); slot.Payload != nil {
				continue
			}
		}
		reads.Go(func() error {
			if !record.Deleted {
				slot.Payload, slot.Err = c.service.reader.ReadPart(ctx, key)
			}
			// The replicas may also have learned of a deletion during that read.
			if latest := c.getRecord(); latest.Deleted {
				slot.Payload, slot.Err = c.readDeleted(ctx, latest, key)
			}
			if slot.Payload == nil && usesArchive && errors.Is(slot.Err, replica.ErrAbsent) {
				if payload, err := c.readArchivedSlot(ctx, key, !errors.Is(slot.Err, replica.ErrRemoved)); !errors.Is(err, replica.ErrAbsent) || payload != nil {
					slot.Payload, slot.Err = payload, err
				}
			}
			return nil
		})
	}
	_ = reads.Wait() // Each slot has its error.
	return slots
}

// getCached is bytecache.Cache.Get for the values of one type. load is not cancelled with the caller that happens to run it.
func getCached[Value any](ctx context.Context, c *channel, name string, load func(context.Context) (bytecache.Entry[any], error)) (Value, error) {
	cached, err := c.service.cache.Get(c.key.ID+"/"+name, func() (bytecache.Entry[any], error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), storeTimeout)
		defer cancel()
		return load(ctx)
	})
	value, _ := cached.(Value)
	return value, err
}

// getArchived returns a file of the archive in the form that decode gives it. version changes with its content.
func getArchived[Value any](ctx context.Context, c *channel, showID, name, version string, decode func([]byte) (Value, error)) (Value, error) {
	return getCached[Value](ctx, c, fmt.Sprintf("%s/%s %s %T", showID, name, version, *new(Value)), func(ctx context.Context) (entry bytecache.Entry[any], err error) {
		c.service.metrics.archiveReads.Inc()
		content, err := c.service.archive.Get(ctx, formatArchiveName(c.key.ID, showID, name))
		if entry.Size, entry.Lifetime = len(content), cacheLifetime; err == nil {
			entry.Value, err = decode(content)
		}
		return entry, err
	})
}

// wasRemoved reports whether err is that of a file which the store has removed, as a lifecycle rule does. A store
// without the channel's newest files, such as a directory that is not mounted, proves nothing.
func (c *channel) wasRemoved(ctx context.Context, err error) bool {
	if !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	names := []string{formatArchiveName(c.key.ID, "", c.formatListName())}
	c.update(func() {
		if latest := c.catalog.GetLatest(); latest != nil {
			names = append(names, formatArchiveName(c.key.ID, latest.ID, replay.MultivariantName))
		}
	})
	return slices.ContainsFunc(names, func(name string) bool {
		version, _ := c.service.archive.GetVersion(ctx, name) // An error gives no version.
		return version != ""
	})
}

func formatVersion(segment *catalog.Segment) string {
	return fmt.Sprint(segment.ArchivedRevision, segment.MissingCount)
}

// visitShow calls visit with the first show that matches and has a timeline, here or in the archive. visit must not block.
// The show's Timeline is nil if the archive has removed it.
func (c *channel) visitShow(ctx context.Context, matches func(*catalog.Show) bool, visit func(*catalog.Show)) error {
	var closed catalog.Show
	c.update(func() {
		for _, show := range c.catalog.Shows {
			if matches(show) && show.Timeline != nil {
				visit(show)
				return
			} else if matches(show) && show.IsArchived() {
				closed = catalog.Show{ID: show.ID, Span: show.Span}
				return
			}
		}
	})
	if closed.ID == "" {
		return nil
	}
	archived, err := getArchived(ctx, c, closed.ID, replay.TimelineName, "", decodeCatalog)
	if c.wasRemoved(ctx, err) {
		visit(&closed)
		return nil
	} else if err != nil {
		return err
	} else if show := archived.FindVersion(&closed); show != nil && show.Timeline != nil {
		// Another cluster may have continued the show.
		own := *show
		own.Next = min(own.Next, closed.Next)
		visit(&own)
		return nil
	}
	return fmt.Errorf("%s of show %s lacks its timeline", replay.TimelineName, closed.ID)
}

// archivedSegment names the files of a segment in the archive.
type archivedSegment struct {
	showID, version string
	number          int
}

func newArchivedSegment(show *catalog.Show, number int) archivedSegment {
	return archivedSegment{show.ID, formatVersion(show.Timeline.FindSegment(number)), number}
}

// readSourceFile returns nil if the segment is not archived, or was removed.
func (c *channel) readSourceFile(ctx context.Context, segment archivedSegment) (*replay.SourceFile, error) {
	file, err := getArchived(ctx, c, segment.showID, replay.FormatSourceName(segment.number), segment.version, replay.DecodeSourceFile)
	if errors.Is(err, fs.ErrNotExist) && segment.version == formatVersion(&catalog.Segment{}) || c.wasRemoved(ctx, err) {
		return nil, nil
	}
	return file, err
}

// readArchivedSlot has the results of replica.Reader.ReadPart. The error for an entry that the archive lacks is replica.ErrRemoved.
//
// isAbsentFromLog is true if the replicas have called the slot absent, which they also do for one that expired
// before their restart. The store is then not asked for a slot that is more likely still to be saved.
func (c *channel) readArchivedSlot(ctx context.Context, key media.PartKey, isAbsentFromLog bool) ([]byte, error) {
	var segment archivedSegment
	err := c.visitShow(ctx, func(show *catalog.Show) bool { return show.First <= key.Index && key.Index < show.Next }, func(show *catalog.Show) {
		if show.Timeline == nil {
			return
		}
		number := show.Timeline.FindSegmentOfEntry(key.Index)
		if own := show.Timeline.FindSegment(number); own != nil && (!isAbsentFromLog || own.ArchivedRevision > 0 && (!own.AwaitsParts(c.service.now()) || c.hasExpired(own))) {
			segment = newArchivedSegment(show, number)
		}
	})
	var file *replay.SourceFile
	if err == nil && segment.showID != "" {
		file, err = c.readSourceFile(ctx, segment)
	}
	if err != nil {
		return nil, err
	} else if file == nil || !file.HasEntry(key.Index) {
		return nil, replica.ErrRemoved
	}
	payload, err := file.ReadPart(key.Track, key.Index, func() (replay.NALUnits, error) {
		return getArchived(ctx, c, segment.showID, replay.FormatSegmentName(key.Track, segment.number), segment.version, func(content []byte) (replay.NALUnits, error) {
			return replay.IndexNALUnits(content), nil
		})
	})
	if c.wasRemoved(ctx, err) {
		return nil, replica.ErrRemoved
	}
	return payload, err
}

// scanRequest selects the archived entries in Span that may overlap the capture times [From, To). A zero time is no limit.
type scanRequest struct {
	channelKey
	catalog.Span
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// scanArchive returns the first records of request, and the index at which the others start.
func (c *channel) scanArchive(ctx context.Context, request scanRequest) (records [][]byte, next uint64, _ error) {
	var segments []archivedSegment
	next = request.Next
	var latestID string
	c.update(func() {
		if latest := c.catalog.GetLatest(); latest != nil {
			latestID = latest.ID
		}
	})
	err := c.visitShow(ctx, func(show *catalog.Show) bool {
		return show.Next > request.First && show.First < request.Next && !show.LastIndexTime.Before(request.From) && (request.To.IsZero() || show.Start.Before(request.To))
	}, func(show *catalog.Show) {
		timeline := show.Timeline
		if timeline == nil {
			next = show.Next
			return
		} else if slices.ContainsFunc(timeline.Skips, func(skipped catalog.Span) bool { return skipped.First <= request.First && request.Next <= skipped.Next }) {
			return
		}
		earlierCount := sort.Search(len(timeline.Segments), func(index int) bool { return timeline.Segments[index].Time.Add(maxEntryDistance).After(request.From) })
		first := max(request.First, show.First, min(max(timeline.Segments[max(earlierCount-1, 0)].FirstIndex, 1), show.Next)-1)
		// No entry follows the latest show, although it can grow before the caller asks again.
		if next = show.Next; show.ID == latestID {
			next = request.Next
		}
		for number := max(timeline.FindSegmentOfEntry(first), timeline.FirstNumber); timeline.FindSegment(number) != nil; number++ {
			segment := timeline.FindSegment(number)
			if segment.FirstIndex >= request.Next || !request.To.IsZero() && segment.Time.Sub(request.To) > maxEntryDistance {
				return
			} else if len(segments) >= maxConcurrentReads && segment.FirstIndex > first {
				next = min(segment.FirstIndex, show.Next)
				return
			}
			// The log has a recent segment that is not archived, so a scan of retained time needs no store.
			if segment.ArchivedRevision > 0 || c.hasExpired(segment) {
				segments = append(segments, newArchivedSegment(show, number))
			}
		}
	})
	files := make([]*replay.SourceFile, len(segments))
	var reads errgroup.Group
	for position, segment := range segments {
		reads.Go(func() (err error) { files[position], err = c.readSourceFile(ctx, segment); return err })
	}
	if err = errors.Join(err, reads.Wait()); err != nil {
		return nil, 0, err
	}
	for _, file := range files {
		for position := 0; file != nil && position < len(file.Indexes); position++ {
			if index := file.Indexes[position]; request.First <= index && index < min(next, request.Next) {
				record, err := file.ReadPart(media.TrackIndex, index, func() (replay.NALUnits, error) { return nil, nil })
				if records = append(records, record); err != nil {
					return nil, 0, err
				}
			}
		}
	}
	return records, next, nil
}
