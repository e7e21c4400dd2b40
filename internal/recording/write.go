package recording

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/filler"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/timeline"
)

// writeBufferSize is the size at which the file's next bytes are written.
const writeBufferSize = 256 << 10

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
	resentFrom       map[uint32]time.Duration
	fragmentCount    uint32
	configsByVersion map[uint32]media.TrackConfig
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
	// emptyParts are the latest parts of a video track, if the host may have had no
	// picture for them. nextFrame is the host's number after the frames before them.
	emptyParts []*media.IndexRecord
	nextFrame  uint64
	// audio is nil for a video track.
	audio *audioConverter
	overlap
}

// Write writes the file to output. Filler replaces parts that are not saved.
// The same saved parts always give the same bytes.
func (e *Export) Write(ctx context.Context, output io.Writer) (*Manifest, error) {
	first, last := &e.records[0].Entry, &e.records[len(e.records)-1].Entry
	writer := &fileWriter{shift: -getEarliestStart(first), resentFrom: findResentRanges(e.records), configsByVersion: e.configsByVersion, manifest: Manifest{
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
		track := &trackWriter{id: uint32(index + 1), config: config, timescale: description.Timescale}
		if writer.tracks = append(writer.tracks, track); config.Track == media.TrackAudio {
			track.audio = &audioConverter{}
			if err := track.audio.setConfig(config); err != nil {
				return nil, err
			}
		}
	}
	pull, stop := iter.Pull2(e.scanIndex(ctx))
	defer stop()
	audio, records := audioReader{pull: pull}, e.records
	for parts, err := range e.readParts(ctx, e.records) {
		record := records[0]
		records = records[1:]
		if last := len(e.configs) - 1; err == nil && e.configs[last].Track == media.TrackAudio && e.hasAudio[record.Entry.Index] {
			parts[last], err = audio.readAudio(record.Entry.Index)
		}
		if err == nil {
			err = writer.appendEntry(record, parts)
		}
		if err == nil && len(records) == 0 {
			err = writer.fillEmptyParts()
		}
		if err != nil {
			return nil, fmt.Errorf("export part %d: %w", record.Entry.Index, err)
		}
		if len(writer.buffer) >= writeBufferSize || len(records) == 0 {
			if _, err := output.Write(writer.buffer); err != nil {
				return nil, err
			}
			writer.manifest.Size += int64(len(writer.buffer))
			writer.buffer = writer.buffer[:0]
		}
	}
	return &writer.manifest, nil
}

// getEarliestStart allows for tracks that start up to one frame before their entry.
func getEarliestStart(entry *media.IndexEntry) time.Duration {
	start := entry.Start
	for _, track := range entry.Tracks {
		start = min(start, track.Start())
	}
	return start
}

func (w *fileWriter) appendEntry(record *media.IndexRecord, payloads entryParts) error {
	entry := &record.Entry
	if w.previous != nil {
		if err := w.joinRecords(w.previous, record); err != nil {
			return err
		}
	}
	w.previous = record
	for _, event := range entry.Events {
		offset := max(event.Time+w.shift, 0)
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

// appendPart writes frames, or filler if none of them is decodable.
func (w *fileWriter) appendPart(record *media.IndexRecord, track *trackWriter, frames []media.Frame) (err error) {
	entry := &record.Entry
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
	if track.audio != nil {
		if frames, err = w.convertAudio(entry, track.audio, frames); err != nil {
			return err
		}
	}
	shiftTicks, followsFiller := media.DurationToTicks(w.shift, track.timescale), !track.isDecodable
	if track.isRepeating {
		if frames = track.dropRepeatedFrames(record, frames, shiftTicks); track.isRepeating {
			return nil
		}
	}
	for !track.isDecodable && len(frames) > 0 && !frames[0].Keyframe {
		frames, cause = frames[1:], CauseNoKeyframe
	}
	if track.isDecodable = len(frames) > 0; track.isDecodable {
		restoreDecodeTimes(frames, track.minTicks-shiftTicks)
		for index := 0; followsFiller && index < len(frames) && frames[index].CompositionOffset < 0; index++ {
			frames[index].CompositionOffset = 0
		}
		if track.openGap = 0; frames[0].Keyframe {
			track.reorderTicks = max(frames[0].CompositionOffset, 0)
		}
	} else {
		if track.openGap == 0 || w.manifest.Gaps[track.openGap-1].Cause != cause {
			w.manifest.Gaps = append(w.manifest.Gaps, Gap{Track: track.config.Track, From: entry.CaptureTime.UTC(), Offset: offset, Cause: cause})
			track.openGap = len(w.manifest.Gaps)
		}
		w.manifest.Gaps[track.openGap-1].To = getEndTime(entry).UTC()
		if frames, err = track.buildFiller(entry, w.shift); err != nil {
			return err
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

// convertAudio returns frames, which are in the format of entry, in that of the file.
func (w *fileWriter) convertAudio(entry *media.IndexEntry, converter *audioConverter, frames []media.Frame) ([]media.Frame, error) {
	trackEntry, _ := entry.FindTrack(media.TrackAudio)
	if config, found := w.configsByVersion[trackEntry.InitVersion]; found {
		previous := converter.format
		if err := converter.setConfig(config); err != nil {
			return nil, err
		} else if converter.format != previous {
			w.manifest.AudioFormatChanges = append(w.manifest.AudioFormatChanges, entry.CaptureTime.UTC())
		}
	}
	return frames, converter.convertFrames(frames)
}

func (t *trackWriter) buildFiller(entry *media.IndexEntry, shift time.Duration) ([]media.Frame, error) {
	if t.audio == nil {
		frames, err := media.DecodeFrames(nil, filler.SlatePayload(entry, t.config.Track))
		for index := range frames {
			frames[index].CompositionOffset = t.reorderTicks
		}
		return frames, err
	}
	timeRange, found := entry.FindTrack(media.TrackAudio)
	if sampleRate := uint32(t.audio.format.SampleRate); !found {
		// Silence continues the track in whole frames, so that its samples add up to its duration.
		timeRange.StartTicks = media.DurationToTicks(media.TicksToDuration(t.endTicks, t.timescale)-shift, sampleRate)
		missingTicks := media.DurationToTicks(entry.End(), sampleRate) - timeRange.StartTicks
		timeRange.DurationTicks = (missingTicks + media.AudioFrameSamples/2) / media.AudioFrameSamples * media.AudioFrameSamples
	}
	frames, err := media.DecodeFrames(nil, filler.SilencePayload(timeRange, t.audio.config))
	if err != nil {
		return nil, err
	}
	return frames, t.audio.convertFrames(frames)
}
