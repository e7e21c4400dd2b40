package recording

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/filler"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
)

const (
	// writeBufferSize is the size at which the file's next bytes are written.
	writeBufferSize = 256 << 10
	// maxWriteAttempts bounds how often a file starts again because its first records have expired.
	maxWriteAttempts = 4
)

// fileWriter is the state of one Export.Write.
type fileWriter struct {
	manifest Manifest
	tracks   []*trackWriter
	buffer   []byte
	records  []fileRecord
	parts    *partBuffer
	// start is the position of the record with the first keyframe. Only another generation's records start before it.
	start            time.Duration
	fragmentCount    uint32
	configsByVersion map[uint32]media.TrackConfig
}

type trackWriter struct {
	id        uint32
	config    media.TrackConfig
	timescale uint32
	// minTicks is the earliest decode time of the next frame.
	minTicks int64
	// endTicks is the end of the last frame in the file.
	endTicks int64
	// reorderTicks is the composition offset of filler, so that presentation times do not go backward after B-frames.
	reorderTicks int64
	// keyframeOffsetTicks is the composition offset of the last keyframe.
	keyframeOffsetTicks  int64
	maxPresentationTicks int64
	// isDecodable reports that the track ends with lastRun, and not with filler.
	isDecodable  bool
	lastRun      *frameRun
	lastKeyframe []byte
	// openGap is 1 + the index in Manifest.Gaps of the gap that the previous part was in.
	openGap int
	// emptyCount is the number of parts without a frame since lastRun.
	emptyCount int
	// runs are the frames of the first queuedCount records that are not written yet, in decode order.
	runs        []*frameRun
	queuedCount int
	// audio is nil for a video track.
	audio *audioConverter
}

func (t *trackWriter) getEnd() time.Duration { return media.TicksToDuration(t.endTicks, t.timescale) }

// Write writes the file to output. Filler replaces parts that are not saved.
// The same saved parts always give the same bytes. Records that expire before the first
// byte is written are left out of the range, and any later expiry is an error.
func (e *Export) Write(ctx context.Context, output io.Writer) (*Manifest, error) {
	for attempt := 1; ; attempt++ {
		writer := &fileWriter{configsByVersion: e.configsByVersion}
		err := e.writeFile(ctx, writer, output)
		if err == nil {
			return &writer.manifest, nil
		} else if !errors.Is(err, errRemoved) || writer.manifest.Size > 0 || attempt == maxWriteAttempts {
			return nil, err
		}
	}
}

func (e *Export) writeFile(ctx context.Context, writer *fileWriter, output io.Writer) error {
	pull, stop := iter.Pull2(e.scanIndex(ctx))
	defer stop()
	audio := &audioReader{pull: pull, isPending: map[uint64]bool{}, payloads: map[uint64][]byte{}}
	if err := audio.advance(); err != nil {
		return err
	}
	records := slices.DeleteFunc(slices.Clone(e.records), func(record fileRecord) bool { return record.Entry.Index < audio.current.Entry.Index })
	if len(records) == 0 {
		return errRemoved
	}
	origin := getEarliestStart(&records[0].Entry) + records[0].shift
	records[0].offAirSince = time.Time{}
	for index, record := range records {
		records[index].shift -= origin
		audio.isPending[record.Entry.Index] = e.hasAudio[record.Entry.Index]
	}
	pullParts, stopParts := iter.Pull2(e.readParts(ctx, listIndexRecords(records)))
	defer stopParts()
	writer.records, writer.start = records, e.start-origin
	writer.parts = &partBuffer{export: e, records: records, pull: pullParts, audio: audio}
	writer.manifest = Manifest{
		Channel: e.selection.Channel, From: records[0].Entry.CaptureTime.UTC(), To: getEndTime(&records[len(records)-1].Entry).UTC(),
		Events: []Event{}, Gaps: []Gap{}, Parts: []Part{},
	}
	var err error
	if writer.buffer, err = fmp4.EncodeInit(e.configs...); err != nil {
		return err
	}
	for index, config := range e.configs {
		description, err := fmp4.Describe(config)
		if err != nil {
			return err
		}
		track := &trackWriter{id: uint32(index + 1), config: config, timescale: description.Timescale}
		if writer.tracks = append(writer.tracks, track); config.Track == media.TrackAudio {
			track.audio = &audioConverter{}
			if err := track.audio.setConfig(config); err != nil {
				return err
			}
		}
	}
	for index, record := range records {
		if err := writer.appendEntry(index); err != nil {
			return fmt.Errorf("export part %d: %w", record.Entry.Index, err)
		}
		if len(writer.buffer) >= writeBufferSize || index == len(records)-1 {
			if _, err := output.Write(writer.buffer); err != nil {
				return err
			}
			writer.manifest.Size += int64(len(writer.buffer))
			writer.buffer = writer.buffer[:0]
		}
	}
	slices.SortStableFunc(writer.manifest.Parts, func(a, b Part) int { return cmp.Compare(a.Offset, b.Offset) })
	return nil
}

// getEarliestStart allows for tracks that start up to one frame before their entry.
func getEarliestStart(entry *media.IndexEntry) time.Duration {
	start := entry.Start
	for _, track := range entry.Tracks {
		start = min(start, track.Start())
	}
	return start
}

func (w *fileWriter) appendEntry(index int) error {
	record := w.records[index]
	entry := &record.Entry
	if !record.offAirSince.IsZero() {
		w.addOffAirGaps(record)
	}
	for _, event := range entry.Events {
		offset := findEventOffset(w.records, index, event, w.parts.export.takeovers)
		exported := Event{ID: event.ID, Type: event.Type, Time: getEventTime(entry, event).UTC(), Offset: offset.Seconds(), Data: event.Data}
		message, err := json.Marshal(exported)
		if err != nil {
			return err
		}
		w.manifest.Events = append(w.manifest.Events, exported)
		w.buffer = fmp4.AppendEvent(w.buffer, uint32(len(w.manifest.Events)), uint64(offset.Milliseconds()), "", message)
	}
	lastIndex := slices.Max(append(listOverlapping(w.records, index), index))
	w.parts.releaseBefore(index)
	for _, track := range w.tracks {
		for track.queuedCount <= lastIndex {
			if err := w.queueNextPart(track); err != nil {
				return err
			}
		}
		if err := w.appendPart(index, track); err != nil {
			return err
		}
	}
	return nil
}

// appendPart writes the track's frames up to the last one of w.records[index], or filler if that has none.
func (w *fileWriter) appendPart(index int, track *trackWriter) error {
	isOfRecord := func(run *frameRun) bool { return run.recordIndex == index }
	if !slices.ContainsFunc(track.runs, isOfRecord) {
		return w.fillEmptyPart(index, track)
	}
	for slices.ContainsFunc(track.runs, isOfRecord) {
		run := track.runs[0]
		track.runs = slices.Delete(track.runs, 0, 1)
		if err := w.appendRun(run, track); err != nil {
			return err
		}
	}
	return nil
}

// appendRun writes the decodable frames of run, or filler if it has none.
func (w *fileWriter) appendRun(run *frameRun, track *trackWriter) error {
	frames, last, followsFiller := run.frames, track.lastRun, !track.isDecodable
	if track.audio != nil {
		if err := cmp.Or(w.selectAudioFormat(&run.record.Entry, track.audio), w.convertAudio(&run.record.Entry, track.audio, frames)); err != nil {
			return err
		}
	} else if followsFiller || !track.isContinuedBy(run) {
		for len(frames) > 0 && !frames[0].Keyframe {
			frames = frames[1:]
		}
	}
	if !run.isNumbered && last != nil && last.session == run.session {
		run.firstNumber = max(run.firstNumber, last.getEndNumber())
	}
	track.lastRun, track.emptyCount, track.isDecodable = run, 0, len(frames) > 0
	if len(frames) == 0 {
		if record, found := w.findUncoveredRange(run.recordIndex, track); found {
			return w.appendFiller(record, track, CauseNoKeyframe)
		}
		return nil
	}
	shiftTicks := media.DurationToTicks(run.record.shift, track.timescale)
	if track.audio == nil && len(listOverlapping(w.records, run.recordIndex)) > 0 {
		// The origin has moved a part's first frame to the start of the part.
		excess := min(max(track.endTicks-shiftTicks-frames[0].DecodeTime, 0), frames[0].Duration-1)
		frames[0].DecodeTime, frames[0].Duration = frames[0].DecodeTime+excess, frames[0].Duration-excess
		frames[0].CompositionOffset -= excess
	}
	restoreDecodeTimes(frames, track.minTicks-shiftTicks)
	for index := 0; followsFiller && index < len(frames) && frames[index].CompositionOffset < 0; index++ {
		frames[index].CompositionOffset = 0
	}
	track.openGap = 0
	track.observeFrames(frames, shiftTicks)
	w.appendFragment(track, frames, shiftTicks)
	return nil
}

// observeFrames updates lastKeyframe and reorderTicks. A keyframe also has a composition offset if the origin
// has moved its decode time to the start of its part, so the frames after it limit reorderTicks.
func (t *trackWriter) observeFrames(frames []media.Frame, shiftTicks int64) {
	t.reorderTicks = t.keyframeOffsetTicks
	for _, frame := range frames {
		if frame.Keyframe {
			t.lastKeyframe, t.keyframeOffsetTicks, t.reorderTicks = frame.Data, frame.CompositionOffset, frame.CompositionOffset
		}
		decodeTicks := frame.DecodeTime + shiftTicks
		t.maxPresentationTicks = max(t.maxPresentationTicks, decodeTicks+frame.CompositionOffset)
		t.reorderTicks = max(min(t.reorderTicks, t.maxPresentationTicks-decodeTicks), 0)
	}
	if last := frames[len(frames)-1]; t.maxPresentationTicks < last.DecodeTime+last.Duration+shiftTicks {
		t.reorderTicks = 0
	}
}

// appendFiller writes the slate or silence for the time of record.
func (w *fileWriter) appendFiller(record fileRecord, track *trackWriter, cause string) error {
	if track.audio != nil {
		if err := w.selectAudioFormat(&record.Entry, track.audio); err != nil {
			return err
		}
	}
	track.isDecodable = false
	w.extendGap(record, track, cause)
	frames, err := track.buildFiller(&record.Entry, record.shift)
	if err == nil && track.audio != nil {
		err = w.convertAudio(&record.Entry, track.audio, frames)
	}
	if err == nil && len(frames) > 0 {
		w.appendFragment(track, frames, media.DurationToTicks(record.shift, track.timescale))
	}
	return err
}

func (w *fileWriter) appendFragment(track *trackWriter, frames []media.Frame, shiftTicks int64) {
	last := &frames[len(frames)-1]
	track.endTicks = last.DecodeTime + last.Duration + shiftTicks
	// A fragment stores only its first decode time, which must not go backward.
	frames[0].DecodeTime = max(frames[0].DecodeTime+shiftTicks, track.minTicks)
	track.minTicks = frames[0].DecodeTime + 1
	for _, frame := range frames[:len(frames)-1] {
		track.minTicks += frame.Duration
	}
	w.fragmentCount++
	w.buffer = fmp4.AppendFragment(w.buffer, w.fragmentCount, track.id, frames)
}

// selectAudioFormat makes the format of entry that of the next frames.
func (w *fileWriter) selectAudioFormat(entry *media.IndexEntry, converter *audioConverter) error {
	trackEntry, _ := entry.FindTrack(media.TrackAudio)
	if config, found := w.configsByVersion[trackEntry.InitVersion]; found {
		return converter.setConfig(config)
	}
	return nil
}

// convertAudio changes frames of entry to the format of the file.
func (w *fileWriter) convertAudio(entry *media.IndexEntry, converter *audioConverter, frames []media.Frame) error {
	changesFormat, err := converter.convertFrames(frames)
	if changesFormat {
		w.manifest.AudioFormatChanges = append(w.manifest.AudioFormatChanges, entry.CaptureTime.UTC())
	}
	return err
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
	return media.DecodeFrames(nil, filler.SilencePayload(timeRange, t.audio.config))
}
