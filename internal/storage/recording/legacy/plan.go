// Package legacy exports what the releases up to 65ef63e have stored. Their late parts have no frame
// numbers, so it infers the identity and the order of frames from their times and their data.
//
// It is frozen: no release writes this format any more, and a change must keep the files in testdata the same.
package legacy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
)

// maxVideoDelay is how far after Range.To an export looks for pictures from before it.
const maxVideoDelay = 12 * time.Second

// Export is a range whose index has been read.
type Export struct {
	store     source.Store
	selection source.Range
	// records are without their audio, which would be most of their size. hasAudio has the indexes of those that had any.
	records  []fileRecord
	hasAudio map[uint64]bool
	// takeovers has the changes of host at which the file has the same time twice.
	takeovers []takeover
	// start is the position of the record with the keyframe at or before Range.From.
	start time.Duration
	// configs has the first configuration of each exported track, video first.
	configs          []media.TrackConfig
	configsByVersion map[uint32]media.TrackConfig
}

// Plan reads the index of selection. The export starts at the last keyframe at or before From.
func Plan(ctx context.Context, store source.Store, selection source.Range) (*Export, error) {
	export := &Export{store: store, selection: selection, hasAudio: map[uint64]bool{}, configsByVersion: map[uint32]media.TrackConfig{}}
	var records []*media.IndexRecord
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
		records = append(records, record)
	}
	if err := export.declareLateTracks(ctx, records); err != nil {
		return nil, err
	}
	removeRepeatedEvents(records)
	scanned := records
	records, err := export.trimAfter(ctx, slices.Clone(scanned))
	if err != nil {
		return nil, err
	}
	export.selectTracks(records)
	startsInHolds, isReplaced, err := export.overlaySessions(ctx, records)
	if err != nil {
		return nil, err
	}
	layout := layOutRecords(records, scanned, startsInHolds)
	records = slices.DeleteFunc(records, func(record *media.IndexRecord) bool { return isReplaced[record.Entry.Index] })
	if records, err = export.trimHolds(ctx, records); err != nil {
		return nil, err
	}
	export.records = joinRecords(layout, records)
	if err := export.measureVideoDelays(ctx); err != nil {
		return nil, err
	}
	if err := export.trimBeforeKeyframe(ctx); err != nil {
		return nil, err
	}
	export.selectTracks(listIndexRecords(export.records))
	if count := len(export.records); count == 0 || !getEndTime(&export.records[count-1].Entry).After(selection.From) {
		return nil, fmt.Errorf("%w of channel %s in the range", source.ErrEmpty, selection.Channel)
	}
	return export, nil
}

// Configs returns the first configuration of each track that the range has, video first.
func (e *Export) Configs() []media.TrackConfig { return e.configs }

// StartTime returns the capture time at which the export starts.
func (e *Export) StartTime() time.Time { return e.records[0].Entry.CaptureTime }

func (e *Export) scanIndex(ctx context.Context) iter.Seq2[*media.IndexRecord, error] {
	from := e.selection.From
	if !from.IsZero() {
		from = from.Add(-source.KeyframeSearchWindow)
	}
	to := e.selection.To
	if !to.IsZero() {
		// An event during an outage is in the first entry after it.
		to = to.Add(maxOutage)
	}
	return e.store.ScanIndex(ctx, e.selection.Channel, from, to)
}

// trimAfter removes the records after the last one that has media or an event from before Range.To.
func (e *Export) trimAfter(ctx context.Context, records []*media.IndexRecord) ([]*media.IndexRecord, error) {
	if e.selection.To.IsZero() {
		return records, nil
	}
	// All generations end at the same time, because their overlap determines the layout.
	end := e.selection.To
	if e.selection.Rendition.IsVideo() {
		_, removed := splitGenerations(records, e.selection.To)
		for _, later := range removed {
			delayedEnd, err := e.findDelayedVideoEnd(ctx, later)
			if err != nil {
				return nil, err
			} else if delayedEnd.After(end) {
				end = delayedEnd
			}
		}
	}
	records, _ = splitGenerations(records, end)
	return records, nil
}

// splitGenerations splits each generation after its last record that starts before to, or has an event before to.
func splitGenerations(records []*media.IndexRecord, to time.Time) (earlier []*media.IndexRecord, laterByGeneration map[uint32][]*media.IndexRecord) {
	endIndexes := map[uint32]uint64{}
	for _, record := range records {
		entry := &record.Entry
		// After a stall, the audio can start more than a frame before its entry.
		start := entry.CaptureTime.Add(min(getEarliestStart(entry)+edgeTolerance-entry.Start, 0))
		if start.Before(to) || slices.ContainsFunc(entry.Events, func(event media.Event) bool { return getEventTime(entry, event).Before(to) }) {
			endIndexes[media.GenerationOf(entry.Index)] = entry.Index + 1
		}
	}
	laterByGeneration = map[uint32][]*media.IndexRecord{}
	for _, record := range records {
		if generation := media.GenerationOf(record.Entry.Index); record.Entry.Index < endIndexes[generation] {
			earlier = append(earlier, record)
		} else {
			laterByGeneration[generation] = append(laterByGeneration[generation], record)
		}
	}
	return earlier, laterByGeneration
}

// findDelayedVideoEnd returns a time just after the start of the last of records whose part has a picture from before Range.To, or zero.
// The origin puts a picture into a later part if its own is closed or is a repeat, and the index does not state that.
func (e *Export) findDelayedVideoEnd(ctx context.Context, records []*media.IndexRecord) (end time.Time, _ error) {
	records = slices.DeleteFunc(records, func(record *media.IndexRecord) bool {
		return record.Entry.CaptureTime.Sub(e.selection.To) > maxVideoDelay || findPartFrames(record, e.selection.Rendition).isRepeat
	})
	for parts, err := range e.readVideoParts(ctx, records) {
		if errors.Is(err, source.ErrRemoved) {
			break
		} else if err != nil {
			return end, err
		}
		frames, err := media.DecodeFrames(nil, parts[0].Payload)
		if err != nil {
			return end, err
		}
		entry := &records[0].Entry
		toTicks := media.DurationToTicks(entry.Start+e.selection.To.Sub(entry.CaptureTime)-frameTolerance, media.VideoTimescale)
		if slices.ContainsFunc(frames, func(frame media.Frame) bool { return frame.DecodeTime+frame.CompositionOffset < toTicks }) {
			end = entry.CaptureTime.Add(time.Nanosecond)
		} else if len(frames) > 0 {
			break
		}
		records = records[1:]
	}
	return end, nil
}

// trimBeforeKeyframe removes the records before the last keyframe at or before Range.From.
func (e *Export) trimBeforeKeyframe(ctx context.Context) error {
	if len(e.records) == 0 {
		return nil
	}
	count := 0
	for count < len(e.records) && !e.records[count].Entry.CaptureTime.After(e.selection.From) {
		count++
	}
	// An entry states the keyframe of a present part only, so the other parts are read.
	var lateRecords []fileRecord
	e.start = e.records[0].getStart()
	for index, record := range slices.Backward(e.records[:count]) {
		video, hasVideo := record.Entry.FindTrack(e.selection.Rendition)
		// Where generations overlap, a stated keyframe may be saved only in an earlier part of the other one.
		overlapping := listOverlapping(e.records, index)
		isStart := video.Keyframe && len(overlapping) == 0
		isAudioOnly := !hasVideo && len(record.Entry.Tracks) > 0 && !slices.ContainsFunc(overlapping, func(other int) bool {
			_, found := e.records[other].Entry.FindTrack(e.selection.Rendition)
			return found && other < index
		})
		if isAudioOnly || isStart || e.selection.Rendition == media.TrackAudio {
			e.start = record.getStart()
			break
		} else if hasVideo && (!video.Present || video.Keyframe) && !findPartFrames(record.IndexRecord, video.Track).isRepeat {
			lateRecords = append(lateRecords, record)
		}
	}
	for parts, err := range e.readParts(ctx, listIndexRecords(lateRecords)) {
		if errors.Is(err, source.ErrRemoved) {
			break
		} else if err != nil {
			return err
		}
		frames, err := media.DecodeFrames(nil, parts[0].Payload)
		if err != nil {
			return err
		}
		entry := &lateRecords[0].Entry
		fromTicks := media.DurationToTicks(entry.Start+e.selection.From.Sub(entry.CaptureTime)+frameTolerance, media.VideoTimescale)
		if slices.ContainsFunc(frames, func(frame media.Frame) bool {
			return frame.Keyframe && frame.DecodeTime+frame.CompositionOffset <= fromTicks
		}) {
			e.start = lateRecords[0].getStart()
			break
		}
		lateRecords = lateRecords[1:]
	}
	e.records = slices.DeleteFunc(e.records, func(record fileRecord) bool {
		return record.getEnd() <= e.start+frameTolerance && record.getStart() < e.start
	})
	return nil
}

// trimHolds removes the hold entries without media or events at the end of each show and of the
// range, which are the wait for a host that did not return, and those that the next generation covers.
func (e *Export) trimHolds(ctx context.Context, records []*media.IndexRecord) ([]*media.IndexRecord, error) {
	recordCount := len(records)
	for end := recordCount; end > 0; end-- {
		var holds []*media.IndexRecord
		for index, record := range slices.Backward(records[:end]) {
			isRemovable := end == recordCount || records[end-1].Entry.EndOfShow
			if !isRemovable && index > 0 && end < len(records) {
				_, isRemovable = findResentPosition(records[index-1], records[end])
				isRemovable = isRemovable && record.Entry.Index == records[index-1].Entry.Index+1
			}
			if !isRemovable || !record.Entry.Hold || len(record.Entry.Events) > 0 || e.hasAudio[record.Entry.Index] {
				break
			}
			holds = append(holds, record)
		}
		emptyCount, err := e.countEmptyHolds(ctx, holds)
		if err != nil {
			return nil, err
		}
		records = slices.Delete(records, end-emptyCount, end)
		end = min(end-len(holds)+1, end)
	}
	return records, nil
}

// countEmptyHolds returns the number of holds before the first that has a part.
func (e *Export) countEmptyHolds(ctx context.Context, holds []*media.IndexRecord) (count int, _ error) {
	for parts, err := range e.readParts(ctx, holds) {
		if err != nil && !errors.Is(err, source.ErrRemoved) {
			return 0, err
		} else if err != nil || parts[0].Payload != nil || parts[1].Payload != nil {
			break
		}
		count++
	}
	return count, nil
}

// selectTracks exports the rendition and the audio, if records have them. Later configurations of a track go in-band.
func (e *Export) selectTracks(records []*media.IndexRecord) {
	e.configs = nil
	for _, track := range slices.Compact([]media.Track{e.selection.Rendition, media.TrackAudio}) {
		for _, record := range records {
			trackEntry, _ := record.Entry.FindTrack(track)
			if config, found := e.configsByVersion[trackEntry.InitVersion]; found {
				config.Track = track
				e.configs = append(e.configs, config)
				break
			}
		}
	}
}

func getEventTime(entry *media.IndexEntry, event media.Event) time.Time {
	return entry.CaptureTime.Add(event.Time - entry.Start)
}

func getEndTime(entry *media.IndexEntry) time.Time { return entry.CaptureTime.Add(entry.Duration) }
