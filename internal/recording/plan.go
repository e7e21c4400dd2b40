// Package recording exports a range of saved parts as one fragmented MP4 file
// with a manifest of its events, gaps and checksums.
package recording

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// keyframeSearchWindow is how far before Range.From an export looks for a keyframe.
const keyframeSearchWindow = 12 * time.Second

// ErrEmpty reports a range without saved media.
var ErrEmpty = errors.New("no saved media")

// Store reads saved parts. ReadPart returns replica.ErrAbsent for a slot that is not saved.
type Store interface {
	ReadPart(ctx context.Context, key media.PartKey) ([]byte, error)
	ScanIndex(ctx context.Context, channel string, from, to time.Time) iter.Seq2[*media.IndexRecord, error]
}

// Range selects media by capture time. A zero From or To is no limit.
type Range struct {
	Channel  string
	From, To time.Time
	// Rendition is a video track, or media.TrackAudio for audio alone.
	Rendition media.Track
}

// Export is a range whose index has been read.
type Export struct {
	store     Store
	selection Range
	// records are without their audio, which would be most of their size. hasAudio has the indexes of those that had any.
	records  []*media.IndexRecord
	hasAudio map[uint64]bool
	// configs has the first configuration of each exported track, video first.
	configs          []media.TrackConfig
	configsByVersion map[uint32]media.TrackConfig
}

// Plan reads the index of selection. The export starts at the last keyframe at or before From.
func Plan(ctx context.Context, store Store, selection Range) (*Export, error) {
	export := &Export{store: store, selection: selection, hasAudio: map[uint64]bool{}, configsByVersion: map[uint32]media.TrackConfig{}}
	for record, err := range export.scanIndex(ctx) {
		if err == nil {
			export.hasAudio[record.Entry.Index] = len(record.Audio) > 0
			// Encoding makes a copy that does not retain the buffer of the whole record.
			record, err = media.DecodeIndexRecord(bytes.Clone((&media.IndexRecord{Entry: record.Entry, OriginState: record.OriginState}).Encode()))
		}
		if err != nil {
			return nil, fmt.Errorf("read the index of channel %s: %w", selection.Channel, err)
		}
		for _, config := range record.Entry.Configs {
			export.configsByVersion[config.Version()] = config
		}
		video, hasVideo := record.Entry.FindTrack(selection.Rendition)
		if !record.Entry.CaptureTime.After(selection.From) && (!hasVideo || video.Keyframe || !video.Track.IsVideo()) {
			export.records = export.records[:0]
		}
		export.records = append(export.records, record)
	}
	for _, track := range slices.Compact([]media.Track{selection.Rendition, media.TrackAudio}) {
		export.addTrack(track)
	}
	if err := export.trimHolds(ctx); err != nil {
		return nil, err
	}
	if count := len(export.records); count == 0 || !getEndTime(&export.records[count-1].Entry).After(selection.From) {
		return nil, fmt.Errorf("%w of channel %s in the range", ErrEmpty, selection.Channel)
	}
	// The default rendition also selects a show that has only audio.
	if len(export.configs) == 0 || selection.Rendition != media.TrackVideo0 && export.configs[0].Track != selection.Rendition {
		return nil, fmt.Errorf("%w of rendition %s of channel %s in the range", ErrEmpty, selection.Rendition, selection.Channel)
	}
	return export, nil
}

func (e *Export) scanIndex(ctx context.Context) iter.Seq2[*media.IndexRecord, error] {
	from := e.selection.From
	if !from.IsZero() {
		from = from.Add(-keyframeSearchWindow)
	}
	return e.store.ScanIndex(ctx, e.selection.Channel, from, e.selection.To)
}

// trimHolds removes the hold entries without media or events at the end of each
// show and of the range: the wait for a host that did not return.
func (e *Export) trimHolds(ctx context.Context) error {
	recordCount := len(e.records)
	for end := recordCount; end > 0; end-- {
		if end < recordCount && !e.records[end-1].Entry.EndOfShow {
			continue
		}
		var holds []*media.IndexRecord
		for _, record := range slices.Backward(e.records[:end]) {
			if !record.Entry.Hold || len(record.Entry.Events) > 0 || e.hasAudio[record.Entry.Index] {
				break
			}
			holds = append(holds, record)
		}
		emptyCount := 0
		for parts, err := range e.readParts(ctx, holds) {
			if err != nil {
				return err
			} else if parts[0] != nil || parts[1] != nil {
				break
			}
			emptyCount++
		}
		e.records = slices.Delete(e.records, end-emptyCount, end)
		end = min(end-len(holds)+1, end)
	}
	return nil
}

// addTrack exports track if the range has it. Later configurations of the track go in-band.
func (e *Export) addTrack(track media.Track) {
	for _, record := range e.records {
		trackEntry, _ := record.Entry.FindTrack(track)
		if config, found := e.configsByVersion[trackEntry.InitVersion]; found {
			config.Track = track
			e.configs = append(e.configs, config)
			return
		}
	}
}

func getEndTime(entry *media.IndexEntry) time.Time { return entry.CaptureTime.Add(entry.Duration) }
