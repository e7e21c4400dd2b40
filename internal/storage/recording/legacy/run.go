package legacy

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/filler"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
)

// frameRun is one or more consecutive frames of a saved part.
type frameRun struct {
	stored source.Part
	record fileRecord
	// recordIndex is the index of record in Export.records.
	recordIndex int
	frames      []media.Frame
	timescale   uint32
	startsPart  bool
	// firstNumber is the host's number of the first video frame if isNumbered, and otherwise a lower bound.
	session     uint64
	firstNumber uint64
	isNumbered  bool
	// silentFrame is the origin's padding of an audio part, and nil for video.
	silentFrame []byte
}

func (r *frameRun) getFileTime(ticks int64) time.Duration {
	return media.TicksToDuration(ticks, r.timescale) + r.record.shift
}

func (r *frameRun) getPresentationTime(frame media.Frame) time.Duration {
	return r.getFileTime(frame.DecodeTime + frame.CompositionOffset)
}

func (r *frameRun) getCaptureTime(frame media.Frame) time.Time {
	return r.record.Entry.CaptureTime.Add(r.getPresentationTime(frame) - r.record.getStart())
}

// getRestoredTime is the decode time of frame, or its presentation time if it missed its own part.
func (r *frameRun) getRestoredTime(frame media.Frame) time.Duration {
	return r.getFileTime(frame.DecodeTime + min(frame.CompositionOffset, 0))
}

func (r *frameRun) getStart() time.Duration { return r.getRestoredTime(r.frames[0]) }
func (r *frameRun) getEndNumber() uint64    { return r.firstNumber + uint64(len(r.frames)) }

func (r *frameRun) isLateHold() bool { return r.record.Entry.Hold && !r.isNumbered }

// getLastFrameTime orders runs that share no frame.
func (r *frameRun) getLastFrameTime() time.Duration {
	if len(r.frames) == 1 && r.startsPart {
		// The origin has moved the decode time of a part's first frame to the start of the part.
		// Its presentation time replaces that, unless reordering puts it after the part.
		frame := r.frames[0]
		return min(r.getPresentationTime(frame), r.getFileTime(frame.DecodeTime+frame.Duration)-frameTolerance)
	}
	return r.getRestoredTime(r.frames[len(r.frames)-1])
}

// readRun returns the part of track in w.records[index], or nil if it has none of the host's frames.
func (w *fileWriter) readRun(index int, track *trackWriter) (*frameRun, error) {
	record := w.records[index]
	part, err := w.parts.readPart(index, slices.Index(w.tracks, track))
	described := findPartFrames(record.IndexRecord, track.Config.Track)
	if err != nil || len(part.Payload) == 0 || described.isRepeat {
		return nil, err
	}
	trackEntry, _ := record.Entry.FindTrack(track.Config.Track)
	run := &frameRun{stored: part, record: record, recordIndex: index, timescale: trackEntry.Timescale, firstNumber: described.first, isNumbered: described.count > 0}
	run.session, _ = findHostTime(record.IndexRecord)
	if track.Audio != nil {
		run.silentFrame = filler.SilentFrame(w.configsByVersion[trackEntry.InitVersion])
	}
	run.frames, err = media.DecodeFrames(nil, part.Payload)
	return run, err
}

// queueNextPart adds the track's next part to the manifest, and those of its frames that the file takes to track.runs.
func (w *fileWriter) queueNextPart(track *trackWriter) error {
	index := track.queuedCount
	track.queuedCount++
	part, err := w.readRun(index, track)
	if err != nil || part == nil {
		return err
	}
	if part.stored.IsSaved {
		if err := w.file.ListPart(track.Config.Track, &part.record.Entry, part.record.getStart(), part.stored.Payload); err != nil {
			return err
		}
	}
	var others []*frameRun
	for _, otherIndex := range listOverlapping(w.records, index) {
		if other, err := w.readRun(otherIndex, track); err != nil {
			return err
		} else if other != nil {
			others = append(others, other)
		}
	}
	for _, run := range part.subtractRuns(others) {
		position := len(track.runs)
		for position > 0 && track.runs[position-1].record.getGeneration() != run.record.getGeneration() &&
			track.runs[position-1].getLastFrameTime() > run.getLastFrameTime()-run.measureSkew(track.runs[position-1]) {
			position--
		}
		track.runs = slices.Insert(track.runs, position, run)
	}
	return nil
}
