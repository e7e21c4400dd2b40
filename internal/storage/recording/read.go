package recording

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
)

// Reading ahead hides the round trip to a distant replica. The number of entries
// in flight follows from maxReadAheadBytes and the size of the recent parts.
const (
	maxReadAheadBytes   = 4 << 20
	maxReadAheadEntries = 32
)

// errRemoved reports a record of the plan that no longer exists, so that it is unknown which of its parts were saved.
var errRemoved = fmt.Errorf("%w: media of the range has expired or was deleted during the export", replica.ErrUnknown)

// entryParts has the payload of each exported track of an entry, or nil where none is saved.
type entryParts [2][]byte

// pendingRead is the parts of one entry, which are valid once reads has ended.
type pendingRead struct {
	parts entryParts
	reads errgroup.Group
}

// readParts iterates over the parts of records. It leaves out audio that is in an index record.
func (e *Export) readParts(ctx context.Context, records []*media.IndexRecord) iter.Seq2[entryParts, error] {
	return func(yield func(entryParts, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		var window []*pendingRead
		// The window starts at one entry and widens while parts are small.
		for expectedSize := maxReadAheadBytes; len(records)+len(window) > 0; {
			for len(records) > 0 && len(window) < min(max(maxReadAheadBytes/(expectedSize+1), 1), maxReadAheadEntries) {
				window, records = append(window, e.startRead(ctx, records[0], &running)), records[1:]
			}
			oldest := window[0]
			window[0], window = nil, window[1:]
			if err := oldest.reads.Wait(); !yield(oldest.parts, err) || err != nil {
				return
			}
			expectedSize = max(len(oldest.parts[0])+len(oldest.parts[1]), expectedSize*3/4)
		}
	}
}

// readVideoParts is readParts for Range.Rendition alone.
func (e *Export) readVideoParts(ctx context.Context, records []*media.IndexRecord) iter.Seq2[entryParts, error] {
	video := &Export{store: e.store, selection: e.selection, configs: []media.TrackConfig{{Track: e.selection.Rendition}}}
	return video.readParts(ctx, records)
}

func (e *Export) startRead(ctx context.Context, record *media.IndexRecord, running *sync.WaitGroup) *pendingRead {
	pending := &pendingRead{}
	for position, config := range e.configs {
		if _, found := record.Entry.FindTrack(config.Track); !found || config.Track == media.TrackAudio && e.hasAudio[record.Entry.Index] {
			continue
		}
		key := media.PartKey{Channel: e.selection.Channel, Track: config.Track, Index: record.Entry.Index}
		running.Add(1)
		pending.reads.Go(func() (err error) {
			defer running.Done()
			if pending.parts[position], err = e.store.ReadPart(ctx, key); errors.Is(err, replica.ErrRemoved) {
				return fmt.Errorf("read part %s: %w", key, errRemoved)
			} else if errors.Is(err, replica.ErrUnsaved) {
				e.unsavedParts.Store(key, true)
			} else if err != nil && !errors.Is(err, replica.ErrAbsent) {
				return fmt.Errorf("read part %s: %w", key, err)
			}
			return nil
		})
	}
	return pending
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

// readPayload returns the part of Export.configs[trackIndex] in records[index], or nil if none is saved.
func (b *partBuffer) readPayload(index, trackIndex int) (_ []byte, err error) {
	for b.firstIndex+len(b.parts) <= index {
		parts, err, _ := b.pull()
		if err != nil {
			return nil, err
		}
		b.parts = append(b.parts, parts)
	}
	entry, payload, track := &b.records[index].Entry, &b.parts[index-b.firstIndex][trackIndex], b.export.configs[trackIndex].Track
	if _, found := entry.FindTrack(track); found && *payload == nil && track == media.TrackAudio && b.export.hasAudio[entry.Index] {
		*payload, err = b.audio.readAudio(entry.Index)
	}
	return *payload, err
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
		return errRemoved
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
		return nil, errRemoved
	}
	delete(r.payloads, index)
	delete(r.isPending, index)
	return payload, nil
}
