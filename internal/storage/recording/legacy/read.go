package legacy

import (
	"context"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
)

// entryParts has the part of each exported track of an entry.
type entryParts [2]source.Part

// readParts iterates over the parts of records. It leaves out audio that is in an index record.
func (e *Export) readParts(ctx context.Context, records []*media.IndexRecord) iter.Seq2[entryParts, error] {
	return source.ReadAhead(ctx, source.ListRequests(records), func(ctx context.Context, record *media.IndexRecord) (parts entryParts, _ int, _ error) {
		var reads errgroup.Group
		for position, config := range e.configs {
			if _, found := record.Entry.FindTrack(config.Track); found && (config.Track != media.TrackAudio || !e.hasAudio[record.Entry.Index]) {
				reads.Go(func() (err error) {
					parts[position], err = source.ReadPart(ctx, e.store, media.PartKey{Channel: e.selection.Channel, Track: config.Track, Index: record.Entry.Index})
					return err
				})
			}
		}
		err := reads.Wait()
		return parts, len(parts[0].Payload) + len(parts[1].Payload), err
	})
}

// readVideoParts is readParts for Range.Rendition alone.
func (e *Export) readVideoParts(ctx context.Context, records []*media.IndexRecord) iter.Seq2[entryParts, error] {
	video := &Export{store: e.store, selection: e.selection, configs: []media.TrackConfig{{Track: e.selection.Rendition}}}
	return video.readParts(ctx, records)
}

func listIndexRecords(records []fileRecord) (indexRecords []*media.IndexRecord) {
	for _, record := range records {
		indexRecords = append(indexRecords, record.IndexRecord)
	}
	return indexRecords
}

// partBuffer holds the parts of a sliding range of records.
type partBuffer struct {
	export  *Export
	records []fileRecord
	pull    func() (entryParts, error, bool)
	audio   *audioReader
	// parts belong to the records from firstIndex on.
	parts      []entryParts
	firstIndex int
}

// readPart returns the part of Export.configs[trackIndex] in records[index].
func (b *partBuffer) readPart(index, trackIndex int) (_ source.Part, err error) {
	for b.firstIndex+len(b.parts) <= index {
		parts, err, _ := b.pull()
		if err != nil {
			return source.Part{}, err
		}
		b.parts = append(b.parts, parts)
	}
	entry, part, track := &b.records[index].Entry, &b.parts[index-b.firstIndex][trackIndex], b.export.configs[trackIndex].Track
	if _, found := entry.FindTrack(track); found && part.Payload == nil && track == media.TrackAudio && b.export.hasAudio[entry.Index] {
		part.Payload, err = b.audio.readAudio(entry.Index)
		part.IsSaved = true
	}
	return *part, err
}

// releaseBefore frees the parts of the records before index, which have been read, up to the first that a later record may overlap.
func (b *partBuffer) releaseBefore(index int) {
	for ; b.firstIndex < index; b.firstIndex++ {
		if slices.ContainsFunc(listOverlapping(b.records, b.firstIndex), func(other int) bool { return other >= index }) {
			return
		}
		b.parts[0], b.parts = entryParts{}, b.parts[1:]
	}
}

// audioReader scans the index a second time, for the audio that Plan did not keep.
type audioReader struct {
	pull    func() (*media.IndexRecord, error, bool)
	current *media.IndexRecord
	// payloads has the audio of the records that the scan has passed and for which isPending is true.
	isPending map[uint64]bool
	payloads  map[uint64][]byte
}

// advance reads the next record, which the plan has.
func (r *audioReader) advance() (err error) {
	var found bool
	if r.current, err, found = r.pull(); !found {
		return source.ErrRemoved
	}
	return err
}

// readAudio returns the audio of the record at index, once.
func (r *audioReader) readAudio(index uint64) ([]byte, error) {
	for {
		if r.isPending[r.current.Entry.Index] {
			r.payloads[r.current.Entry.Index] = r.current.Audio
		}
		if r.current.Entry.Index >= index {
			break
		} else if err := r.advance(); err != nil {
			return nil, err
		}
	}
	payload, found := r.payloads[index]
	if !found {
		return nil, source.ErrRemoved
	}
	delete(r.payloads, index)
	delete(r.isPending, index)
	return payload, nil
}
