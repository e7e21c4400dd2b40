package shows

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/storage/replay"
)

// A segment that the archive already has is read before it is written, because any node of any cluster may have written it.

// fetchFile returns nil for an absent file.
func (c *channel) fetchFile(ctx context.Context, showID, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	c.service.metrics.archiveReads.Inc()
	content, err := c.service.archive.Get(ctx, formatArchiveName(c.key.ID, showID, name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(errStore, err)
	}
	return content, nil
}

// storedFiles reads each file of the archive once, and through no cache. It has one goroutine.
type storedFiles struct {
	*channel
	// contents is by show ID and name, and units by the same for transport streams.
	contents map[[2]string][]byte
	units    map[[2]string]replay.NALUnits
}

func (c *channel) newStoredFiles() *storedFiles {
	return &storedFiles{c, map[[2]string][]byte{}, map[[2]string]replay.NALUnits{}}
}

// getFile returns nil for an absent file.
func (f *storedFiles) getFile(ctx context.Context, showID, name string) (content []byte, err error) {
	content, isKnown := f.contents[[2]string{showID, name}]
	if !isKnown {
		if content, err = f.fetchFile(ctx, showID, name); err == nil {
			f.contents[[2]string{showID, name}] = content
		}
	}
	return content, err
}

// getSourceFile returns nil for a file that is absent or damaged.
func (f *storedFiles) getSourceFile(ctx context.Context, showID string, number int) (*replay.SourceFile, error) {
	content, err := f.getFile(ctx, showID, replay.FormatSourceName(number))
	if file, decodeErr := replay.DecodeSourceFile(content); decodeErr == nil {
		return file, nil
	}
	return nil, err
}

// readUnionSlots is a replay.ReadSlots that takes each slot that the log lacks from the stored files, whatever the catalog says of them.
func (f *storedFiles) readUnionSlots(ctx context.Context, keys []media.PartKey) []replay.Slot {
	slots := f.readSlots(ctx, keys)
	for position, key := range keys {
		if own := &slots[position]; own.Err != nil {
			if payload, err := f.readStoredSlot(ctx, key); errors.Is(err, errStore) || payload != nil && (own.Payload == nil || err == nil) {
				*own = replay.Slot{Payload: payload, Err: err}
			} else if errors.Is(own.Err, replay.ErrDamaged) {
				own.Err = replica.ErrRemoved
			}
		}
	}
	return slots
}

func (f *storedFiles) readStoredSlot(ctx context.Context, key media.PartKey) ([]byte, error) {
	var showIDs []string
	var number int
	f.update(func() {
		for _, show := range f.catalog.Shows {
			if show.Timeline != nil && show.First <= key.Index && key.Index < show.Next {
				showIDs, number = slices.DeleteFunc([]string{show.ID, show.Timeline.FormerID}, func(id string) bool { return id == "" }), show.Timeline.FindSegmentOfEntry(key.Index)
			}
		}
	})
	for _, showID := range showIDs {
		if file, err := f.getSourceFile(ctx, showID, number); err != nil {
			return nil, err
		} else if file != nil && file.HasEntry(key.Index) {
			return file.ReadPart(key.Track, key.Index, func() (replay.NALUnits, error) {
				name := [2]string{showID, replay.FormatSegmentName(key.Track, number)}
				stream, err := f.getFile(ctx, name[0], name[1])
				if f.units[name] == nil && err == nil {
					f.units[name] = replay.IndexNALUnits(stream)
				}
				return f.units[name], err
			})
		}
	}
	return nil, replica.ErrAbsent
}

// replacement is a segment as this node would write it, and as the archive has it.
type replacement struct {
	segmentJob
	replay.Difference
	// isLast is true if no segment of the show follows.
	isLast  bool
	input   *replay.Input
	streams map[media.Track][]byte
	gaps    []recording.Gap
	// versions was read before any of stored.
	versions fileVersions
	stored   *storedFiles
}

// replaceSegment writes the files of the segment that are supersets of the stored ones.
func (c *channel) replaceSegment(ctx context.Context, job segmentJob) error {
	planned, err := c.planReplacement(ctx, job)
	if planned != nil && (planned.LacksEntries || planned.LacksFrames) {
		if err = c.recoverEntries(ctx, job.showID); err == nil {
			planned, err = c.planReplacement(ctx, job)
		}
	}
	if planned == nil || err != nil {
		return err
	}
	if c.isOnlyInOtherStore(planned) {
		// Files with a slate would keep a later copy of that store from filling the gap.
		c.markArchived(planned.segmentJob, planned.input, replay.ListExpiredGaps(planned.plan))
		return nil
	}
	if lacksMedia := planned.LacksContent || planned.LacksFrames; lacksMedia && planned.AddsContent || planned.LacksContent && !planned.isLast {
		return c.splitShow(job.showID, job.plan.Number)
	}
	files, err := planned.listFiles(ctx)
	if err == nil {
		err = c.putFiles(ctx, planned.versions, job.showID, files)
	}
	if err != nil {
		return err
	}
	if planned.LacksFrames {
		planned.gaps = planned.plan.Gaps
	}
	c.markArchived(planned.segmentJob, planned.input, planned.gaps)
	return nil
}

// planReplacement returns nil if the catalog no longer has the segment.
func (c *channel) planReplacement(ctx context.Context, job segmentJob) (_ *replacement, err error) {
	planned, number := &replacement{segmentJob: segmentJob{showID: job.showID}, stored: c.newStoredFiles(), streams: map[media.Track][]byte{}}, job.plan.Number
	names := []string{replay.FormatSourceName(number), replay.FormatEventsName(number)}
	for _, rendition := range job.plan.ListRenditions() {
		names = append(names, replay.FormatSegmentName(rendition, number))
	}
	if planned.versions, err = c.prepareReplacement(ctx, job.showID, names); err != nil {
		return nil, err
	}
	c.update(func() {
		if show := c.catalog.FindShow(job.showID); show != nil && show.Timeline != nil && show.Timeline.FindSegment(number) != nil {
			planned.plan, planned.isLast = show.PlanSegment(number), show.Timeline.FindSegment(number+1) == nil
		}
	})
	if planned.plan == nil {
		return nil, nil
	}
	stored := replay.StoredSegment{Streams: map[media.Track][]byte{}}
	if stored.Source, err = planned.stored.getSourceFile(ctx, job.showID, number); err != nil {
		return nil, err
	}
	if planned.input, err = replay.LoadAll(ctx, planned.stored.readUnionSlots, c.key.ID, planned.plan); err != nil {
		return nil, err
	}
	for _, rendition := range planned.plan.ListRenditions() {
		if stream, err := planned.stored.getFile(ctx, job.showID, replay.FormatSegmentName(rendition, number)); err != nil {
			return nil, err
		} else if stream != nil {
			stored.Streams[rendition] = stream
		}
		if planned.streams[rendition], err = c.buildStream(ctx, planned.input, nil, rendition, &planned.gaps); err != nil {
			return nil, err
		}
	}
	return planned, c.service.build(ctx, func() error {
		planned.Difference = planned.input.Compare(planned.streams, stored)
		return nil
	})
}

// listFiles returns the files to write, in their order. If the archive has more than the input, those are only the absent ones.
func (r *replacement) listFiles(ctx context.Context) (changed []archiveFile, _ error) {
	keepsStored, sourceName := r.LacksFrames || r.LacksEntries && !r.AddsContent, replay.FormatSourceName(r.plan.Number)
	var files []archiveFile
	for _, rendition := range r.plan.ListRenditions() {
		files = append(files, archiveFile{replay.FormatSegmentName(rendition, r.plan.Number), r.streams[rendition]})
	}
	if keepsStored || r.MovesFrames {
		// A source file must never refer to a picture that the stored stream lacks, also if the next write fails.
		files = slices.Insert(files, 0, archiveFile{sourceName, r.input.BuildStandaloneSourceFile()})
	} else {
		files = append(files, archiveFile{sourceName, r.input.BuildSourceFile()})
	}
	files, err := appendEventsFile(files, r.plan, r.input)
	for _, file := range files {
		stored, err := r.stored.getFile(ctx, r.showID, file.name)
		if err != nil {
			return nil, err
		} else if stored == nil || !keepsStored && !bytes.Equal(stored, file.content) {
			changed = append(changed, file)
		}
	}
	return changed, err
}

// errSplit ends a round of uploads, whose other plans are outdated.
var errSplit = errors.New("the show continues under a new ID")

// splitShow keeps both versions of a segment of which neither is a superset.
func (c *channel) splitShow(showID string, number int) error {
	c.update(func() {
		if show := c.catalog.FindShow(showID); show != nil && show.Timeline != nil && show.Timeline.FindSegment(number) != nil {
			c.catalog.SplitShow(show, number)
			c.hasChanged, c.isUrgent = true, true
		}
	})
	return fmt.Errorf("show %s has media at segment %d that this cluster's log lacks, so another cluster may use the same archive: %w", showID, number, errSplit)
}
