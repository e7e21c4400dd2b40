package recording

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/filler"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/timeline"
)

// readBatchSize is the number of entries whose parts are read concurrently,
// which hides the round trip to a distant replica.
const readBatchSize = 50

// fileWriter is the state of one Export.Write.
type fileWriter struct {
	manifest Manifest
	tracks   []*trackWriter
	buffer   []byte
	// shift maps the channel's timeline to the file's.
	shift    time.Duration
	previous *media.IndexRecord
	// resentFrom has, for each generation whose end the next one repeats, the
	// position on its timeline from which it does.
	resentFrom    map[uint32]time.Duration
	fragmentCount uint32
}

type trackWriter struct {
	id        uint32
	config    media.TrackConfig
	timescale uint32
	// minTicks is the earliest decode time of the next frame.
	minTicks int64
	// endTicks is the end of the last frame in the file. frameEnd is the host's
	// number after that frame, or 0 if it is unknown.
	endTicks int64
	frameEnd uint64
	// reorderTicks is the composition offset of the last keyframe. Filler takes it
	// over, so that presentation times do not go backward after B-frames.
	reorderTicks int64
	// isDecodable reports that the previous part had the host's media.
	isDecodable bool
	// openGap is 1 + the index in Manifest.Gaps of the gap that the previous part was in.
	openGap int
	overlap
}

// Write writes the file to output. Filler replaces parts that are not saved.
// The same saved parts always give the same bytes.
func (e *Export) Write(ctx context.Context, output io.Writer) (*Manifest, error) {
	first, last := &e.records[0].Entry, &e.records[len(e.records)-1].Entry
	writer := &fileWriter{shift: -getEarliestStart(first), resentFrom: findResentRanges(e.records), manifest: Manifest{
		Channel: e.selection.Channel, From: first.CaptureTime.UTC(), To: getEndTime(last).UTC(),
		Events: []Event{}, Gaps: []Gap{}, Parts: []Part{},
	}}
	var err error
	if writer.buffer, err = fmp4.EncodeInit(e.configs...); err != nil {
		return nil, err
	}
	for index, config := range e.configs {
		description, err := fmp4.Describe(config)
		if err != nil {
			return nil, err
		}
		writer.tracks = append(writer.tracks, &trackWriter{id: uint32(index + 1), config: config, timescale: description.Timescale})
	}
	for records := range slices.Chunk(e.records, readBatchSize) {
		payloads, err := e.readPayloads(ctx, records)
		if err != nil {
			return nil, err
		}
		for index, record := range records {
			if err := writer.appendEntry(record, payloads[index]); err != nil {
				return nil, fmt.Errorf("export part %d: %w", record.Entry.Index, err)
			}
		}
		if _, err := output.Write(writer.buffer); err != nil {
			return nil, err
		}
		writer.manifest.Size += int64(len(writer.buffer))
		writer.buffer = writer.buffer[:0]
	}
	return &writer.manifest, nil
}

// readPayloads returns the payload of each record and track, or nil where none is saved.
func (e *Export) readPayloads(ctx context.Context, records []*media.IndexRecord) ([][2][]byte, error) {
	payloads := make([][2][]byte, len(records))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * readBatchSize)
	for recordIndex, record := range records {
		for trackIndex, config := range e.configs {
			payload := &payloads[recordIndex][trackIndex]
			if config.Track == media.TrackAudio && len(record.Audio) > 0 {
				*payload = record.Audio
			} else if _, found := record.Entry.FindTrack(config.Track); found {
				key := media.PartKey{Channel: e.selection.Channel, Track: config.Track, Index: record.Entry.Index}
				group.Go(func() (err error) {
					if *payload, err = e.store.ReadPart(ctx, key); err != nil && !errors.Is(err, replica.ErrAbsent) {
						return fmt.Errorf("read part %s: %w", key, err)
					}
					return nil
				})
			}
		}
	}
	return payloads, group.Wait()
}

// getEarliestStart allows for tracks that start up to one frame before their entry.
func getEarliestStart(entry *media.IndexEntry) time.Duration {
	start := entry.Start
	for _, track := range entry.Tracks {
		start = min(start, track.Start())
	}
	return start
}

// joinTimelines makes the file continue with next, which does not follow previous on one timeline.
func (w *fileWriter) joinTimelines(previous, next *media.IndexRecord) {
	if position, found := findResentPosition(previous, next); found {
		w.shift += position - next.Entry.Start
		for _, track := range w.tracks {
			track.overlap = overlap{isRepeating: true}
		}
		return
	}
	w.shift += previous.Entry.End() - next.Entry.Start
	endedAt := getEndTime(&previous.Entry)
	// A second publisher's first frames may have been captured before the first one's last.
	resumedAt := slices.MaxFunc([]time.Time{endedAt, next.Entry.CaptureTime}, time.Time.Compare)
	for _, track := range w.tracks {
		track.isDecodable, track.openGap, track.overlap = false, 0, overlap{}
		w.manifest.Gaps = append(w.manifest.Gaps, Gap{
			Track: track.config.Track, From: endedAt.UTC(), To: resumedAt.UTC(), Offset: (next.Entry.Start + w.shift).Seconds(), Cause: CauseOffAir,
		})
	}
}

func (w *fileWriter) appendEntry(record *media.IndexRecord, payloads [2][]byte) error {
	entry := &record.Entry
	if previous := w.previous; previous != nil && (previous.Entry.EndOfShow || entry.Index != previous.Entry.Index+1) {
		w.joinTimelines(previous, record)
	}
	w.previous = record
	for _, event := range entry.Events {
		offset := event.Time + w.shift
		exported := Event{ID: event.ID, Type: event.Type, Time: entry.CaptureTime.Add(event.Time - entry.Start).UTC(), Offset: offset.Seconds(), Data: event.Data}
		message, err := json.Marshal(exported)
		if err != nil {
			return err
		}
		w.manifest.Events = append(w.manifest.Events, exported)
		w.buffer = fmp4.AppendEvent(w.buffer, uint32(len(w.manifest.Events)), uint64(offset.Milliseconds()), "", message)
	}
	for index, track := range w.tracks {
		if err := w.appendOrDeferPart(record, track, payloads[index]); err != nil {
			return err
		}
	}
	return nil
}

func (w *fileWriter) appendPart(record *media.IndexRecord, track *trackWriter, payload []byte) error {
	entry := &record.Entry
	frames, err := media.DecodeFrames(nil, payload)
	if err != nil {
		return err
	}
	offset, cause := (entry.Start + w.shift).Seconds(), CauseNotSaved
	if entry.Hold {
		cause = CauseHostOutage
	}
	if len(frames) > 0 {
		checksum := sha256.Sum256(fmp4.AppendPart(nil, entry.Index, frames))
		w.manifest.Parts = append(w.manifest.Parts, Part{
			Track: track.config.Track, Index: entry.Index, Time: entry.CaptureTime.UTC(), Offset: offset, SHA256: hex.EncodeToString(checksum[:]),
		})
	}
	shiftTicks := media.DurationToTicks(w.shift, track.timescale)
	if track.isRepeating {
		if frames = track.dropRepeatedFrames(record, frames, shiftTicks); track.isRepeating {
			return nil
		}
	}
	for !track.isDecodable && len(frames) > 0 && !frames[0].Keyframe {
		frames, cause = frames[1:], CauseNoKeyframe
	}
	if track.isDecodable = len(frames) > 0; track.isDecodable {
		if track.openGap = 0; frames[0].Keyframe {
			track.reorderTicks = frames[0].CompositionOffset
		}
	} else {
		if track.openGap == 0 || w.manifest.Gaps[track.openGap-1].Cause != cause {
			w.manifest.Gaps = append(w.manifest.Gaps, Gap{Track: track.config.Track, From: entry.CaptureTime.UTC(), Offset: offset, Cause: cause})
			track.openGap = len(w.manifest.Gaps)
		}
		w.manifest.Gaps[track.openGap-1].To = getEndTime(entry).UTC()
		if frames, err = media.DecodeFrames(nil, track.encodeFiller(entry)); err != nil {
			return err
		}
		for index := range frames {
			frames[index].CompositionOffset = track.reorderTicks
		}
	}
	if len(frames) == 0 {
		return nil
	}
	last := &frames[len(frames)-1]
	track.endTicks = last.DecodeTime + last.Duration + shiftTicks
	track.frameEnd = timeline.FindFrameEnd(record, track.config.Track)
	// A fragment stores only its first decode time, which must not go backward.
	frames[0].DecodeTime = max(frames[0].DecodeTime+shiftTicks, track.minTicks)
	track.minTicks = frames[0].DecodeTime + 1
	for _, frame := range frames[:len(frames)-1] {
		track.minTicks += frame.Duration
	}
	w.fragmentCount++
	w.buffer = fmp4.AppendFragment(w.buffer, w.fragmentCount, track.id, frames)
	return nil
}

func (t *trackWriter) encodeFiller(entry *media.IndexEntry) []byte {
	if t.config.Track != media.TrackAudio {
		return filler.SlatePayload(entry, t.config.Track)
	}
	timeRange, found := entry.FindTrack(media.TrackAudio)
	if !found {
		timeRange.StartTicks = media.DurationToTicks(entry.Start, t.timescale)
		timeRange.DurationTicks = media.DurationToTicks(entry.End(), t.timescale) - timeRange.StartTicks
	}
	return filler.SilencePayload(timeRange, t.config)
}
