// Package recording exports a range of saved parts as one fragmented MP4 file
// with a manifest of its events, gaps and checksums.
package recording

import (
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

var (
	// ErrEmpty reports a range without saved media.
	ErrEmpty = errors.New("no saved media")
	// ErrAudioFormatChange reports a range that one MP4 audio track cannot hold.
	ErrAudioFormatChange = errors.New("audio format changes")
)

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
	records   []*media.IndexRecord
	// configs has the first configuration of each exported track, video first.
	configs []media.TrackConfig
}

// Plan reads the index of selection. The export starts at the last keyframe at or before From.
func Plan(ctx context.Context, store Store, selection Range) (*Export, error) {
	export := &Export{store: store, selection: selection}
	scanFrom := selection.From
	if !scanFrom.IsZero() {
		scanFrom = scanFrom.Add(-keyframeSearchWindow)
	}
	configs := map[uint32]media.TrackConfig{}
	for record, err := range store.ScanIndex(ctx, selection.Channel, scanFrom, selection.To) {
		if err != nil {
			return nil, fmt.Errorf("read the index of channel %s: %w", selection.Channel, err)
		}
		for _, config := range record.Entry.Configs {
			configs[config.Version()] = config
		}
		video, hasVideo := record.Entry.FindTrack(selection.Rendition)
		if !record.Entry.CaptureTime.After(selection.From) && (!hasVideo || video.Keyframe || !video.Track.IsVideo()) {
			export.records = export.records[:0]
		}
		export.records = append(export.records, record)
	}
	for _, track := range slices.Compact([]media.Track{selection.Rendition, media.TrackAudio}) {
		if err := export.addTrack(track, configs); err != nil {
			return nil, err
		}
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

// trimHolds removes the hold entries without media or events at the end of each
// show and of the range: the wait for a host that did not return.
func (e *Export) trimHolds(ctx context.Context) error {
	recordCount := len(e.records)
	for end := recordCount; end > 0; end-- {
		if end < recordCount && !e.records[end-1].Entry.EndOfShow {
			continue
		}
		start := end
		for start > 0 && e.records[start-1].Entry.Hold && len(e.records[start-1].Entry.Events) == 0 {
			start--
		}
		payloads, err := e.readPayloads(ctx, e.records[start:end])
		if err != nil {
			return err
		}
		for len(payloads) > 0 && payloads[len(payloads)-1][0] == nil && payloads[len(payloads)-1][1] == nil {
			payloads = payloads[:len(payloads)-1]
		}
		e.records = slices.Delete(e.records, start+len(payloads), end)
		end = min(start+1, end)
	}
	return nil
}

// addTrack exports track if the range has it. Video may change its
// configuration, because keyframes repeat it in-band.
func (e *Export) addTrack(track media.Track, configs map[uint32]media.TrackConfig) error {
	var first *media.TrackConfig
	for _, record := range e.records {
		trackEntry, _ := record.Entry.FindTrack(track)
		config, found := configs[trackEntry.InitVersion]
		switch {
		case !found:
		case first == nil:
			config.Track, first = track, &config
			e.configs = append(e.configs, config)
		case track == media.TrackAudio && trackEntry.InitVersion != first.Version():
			return fmt.Errorf("%w at %s: export the ranges before and after that time separately",
				ErrAudioFormatChange, record.Entry.CaptureTime.UTC().Format(time.RFC3339Nano))
		}
	}
	return nil
}

func getEndTime(entry *media.IndexEntry) time.Time { return entry.CaptureTime.Add(entry.Duration) }
