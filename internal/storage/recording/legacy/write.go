package legacy

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/filler"
	"github.com/sobel-market/livedge/internal/storage/recording/mp4file"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
)

// fileWriter is the state of one Export.Write.
type fileWriter struct {
	file    *mp4file.Writer
	tracks  []*trackWriter
	records []fileRecord
	parts   *partBuffer
	// start is the position of the record with the first keyframe. Only another generation's records start before it.
	start            time.Duration
	configsByVersion map[uint32]media.TrackConfig
}

type trackWriter struct {
	*mp4file.Track
	// isDecodable reports that the track ends with lastRun, and not with filler.
	isDecodable  bool
	lastRun      *frameRun
	lastKeyframe []byte
	// emptyCount is the number of parts without a frame since lastRun.
	emptyCount int
	// runs are the frames of the first queuedCount records that are not written yet, in decode order.
	runs        []*frameRun
	queuedCount int
}

// Write appends the range to file from position on, and returns the capture time at which it ends. Filler
// replaces parts that are not saved. It returns source.ErrRemoved if a record of the plan has expired.
func (e *Export) Write(ctx context.Context, file *mp4file.Writer, position time.Duration) (endTime time.Time, _ error) {
	pull, stop := iter.Pull2(e.scanIndex(ctx))
	defer stop()
	audio := &audioReader{pull: pull, isPending: map[uint64]bool{}, payloads: map[uint64][]byte{}}
	if err := audio.advance(); err != nil {
		return endTime, err
	}
	records := slices.Clone(e.records)
	if position == 0 {
		// At the edge of retention, each scan starts later than the one before.
		if records = slices.DeleteFunc(records, func(record fileRecord) bool { return record.Entry.Index < audio.current.Entry.Index }); len(records) == 0 {
			return endTime, source.ErrRemoved
		}
		file.Manifest.From = records[0].Entry.CaptureTime.UTC()
	}
	origin := getEarliestStart(&records[0].Entry) + records[0].shift - position
	records[0].offAirSince = time.Time{}
	for index, record := range records {
		records[index].shift -= origin
		audio.isPending[record.Entry.Index] = e.hasAudio[record.Entry.Index]
	}
	writer, export := &fileWriter{file: file, records: records, start: e.start - origin, configsByVersion: e.configsByVersion}, *e
	export.configs = nil
	for _, track := range file.Tracks {
		writer.tracks, export.configs = append(writer.tracks, &trackWriter{Track: track}), append(export.configs, track.Config)
	}
	pullParts, stopParts := iter.Pull2(export.readParts(ctx, listIndexRecords(records)))
	defer stopParts()
	writer.parts = &partBuffer{export: &export, records: records, pull: pullParts, audio: audio}
	for index, record := range records {
		if err := writer.appendEntry(index); err != nil {
			return endTime, fmt.Errorf("export part %d: %w", record.Entry.Index, err)
		} else if err := file.FlushIfFull(); err != nil {
			return endTime, err
		}
	}
	return getEndTime(&records[len(records)-1].Entry), nil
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
		if err := w.file.AppendEvent(event, getEventTime(entry, event), offset); err != nil {
			return err
		}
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
	if track.Audio != nil {
		if err := cmp.Or(w.selectAudioFormat(&run.record.Entry, track.Audio), w.file.ConvertAudio(track.Track, frames, run.record.Entry.CaptureTime)); err != nil {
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
			return w.appendFiller(record, track, mp4file.CauseNoKeyframe)
		}
		return nil
	}
	shiftTicks := media.DurationToTicks(run.record.shift, track.Timescale)
	if track.Audio == nil && len(listOverlapping(w.records, run.recordIndex)) > 0 {
		// The origin has moved a part's first frame to the start of the part.
		excess := min(max(track.EndTicks-shiftTicks-frames[0].DecodeTime, 0), frames[0].Duration-1)
		frames[0].DecodeTime, frames[0].Duration = frames[0].DecodeTime+excess, frames[0].Duration-excess
		frames[0].CompositionOffset -= excess
	}
	restoreDecodeTimes(frames, track.MinTicks-shiftTicks)
	for index := 0; followsFiller && index < len(frames) && frames[index].CompositionOffset < 0; index++ {
		frames[index].CompositionOffset = 0
	}
	for _, frame := range frames {
		if frame.Keyframe {
			track.lastKeyframe = frame.Data
		}
	}
	w.file.AppendFrames(track.Track, frames, shiftTicks)
	return nil
}

// appendFiller writes the slate or silence for the time of record.
func (w *fileWriter) appendFiller(record fileRecord, track *trackWriter, cause string) error {
	if track.Audio != nil {
		if err := w.selectAudioFormat(&record.Entry, track.Audio); err != nil {
			return err
		}
	}
	track.isDecodable = false
	w.extendGap(record, track, cause)
	frames, err := track.buildFiller(&record.Entry, record.shift)
	if err == nil && track.Audio != nil {
		err = w.file.ConvertAudio(track.Track, frames, record.Entry.CaptureTime)
	}
	if err == nil && len(frames) > 0 {
		w.file.AppendFiller(track.Track, frames, media.DurationToTicks(record.shift, track.Timescale))
	}
	return err
}

// selectAudioFormat makes the format of entry that of the next frames.
func (w *fileWriter) selectAudioFormat(entry *media.IndexEntry, converter *mp4file.AudioConverter) error {
	trackEntry, _ := entry.FindTrack(media.TrackAudio)
	if config, found := w.configsByVersion[trackEntry.InitVersion]; found {
		return converter.SetConfig(config)
	}
	return nil
}

func (t *trackWriter) buildFiller(entry *media.IndexEntry, shift time.Duration) ([]media.Frame, error) {
	if t.Audio == nil {
		frames, err := media.DecodeFrames(nil, filler.SlatePayload(entry, t.Config.Track))
		for index := range frames {
			frames[index].CompositionOffset = t.ReorderTicks
		}
		return frames, err
	}
	timeRange, found := entry.FindTrack(media.TrackAudio)
	if sampleRate := uint32(t.Audio.Format.SampleRate); !found {
		// Silence continues the track in whole frames, so that its samples add up to its duration.
		timeRange.StartTicks = media.DurationToTicks(media.TicksToDuration(t.EndTicks, t.Timescale)-shift, sampleRate)
		missingTicks := media.DurationToTicks(entry.End(), sampleRate) - timeRange.StartTicks
		timeRange.DurationTicks = (missingTicks + media.AudioFrameSamples/2) / media.AudioFrameSamples * media.AudioFrameSamples
	}
	return media.DecodeFrames(nil, filler.SilencePayload(timeRange, t.Audio.Config))
}
