package recording

import (
	"context"
	"errors"
	"fmt"
	"iter"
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
			if pending.parts[position], err = e.store.ReadPart(ctx, key); err != nil && !errors.Is(err, replica.ErrAbsent) {
				return fmt.Errorf("read part %s: %w", key, err)
			}
			return nil
		})
	}
	return pending
}

// audioReader scans the index a second time, for the audio that Plan did not keep.
type audioReader struct {
	pull func() (*media.IndexRecord, error, bool)
	// current is nil before the first record.
	current *media.IndexRecord
}

// readAudio returns the audio of the record at index, or nil if it has expired. Indexes must increase.
func (r *audioReader) readAudio(index uint64) ([]byte, error) {
	for r.current == nil || r.current.Entry.Index < index {
		record, err, found := r.pull()
		if err != nil {
			return nil, err
		} else if !found {
			return nil, fmt.Errorf("%w: the index ends before entry %d, which it had when the export started", replica.ErrUnknown, index)
		}
		r.current = record
	}
	if r.current.Entry.Index > index {
		return nil, nil
	}
	return r.current.Audio, nil
}
