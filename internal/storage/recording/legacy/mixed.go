package legacy

import (
	"bytes"
	"context"
	"iter"
	"math/bits"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/media/filler"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
)

// A session that spans an upgrade has entries of both formats. Package recording merges its numbered
// frames, and this file supplies those of the old entries, and the late parts that lie between them.

// IsLegacy reports whether record has no origin state of version 2 or later.
func IsLegacy(record *media.IndexRecord) bool {
	return len(record.OriginState) == 0 || record.OriginState[0] == 1
}

// DescribePart returns the frames of track that record names. Its times are the edges of the part.
func DescribePart(record *media.IndexRecord, track media.Track) media.BacklogRange {
	entry, frames := &record.Entry, findPartFrames(record, track)
	session, decodeTime := findHostTime(record)
	trackEntry, _ := entry.FindTrack(track)
	return media.BacklogRange{
		Session: session, Track: track, First: frames.first, Count: frames.count, InitVersion: trackEntry.InitVersion,
		FirstDecodeTime: decodeTime, LastDecodeTime: decodeTime + entry.Duration - entry.Duration/time.Duration(max(frames.count, 1)),
		CaptureOffset: entry.CaptureTime.Sub(media.GetSessionStart(session)) - decodeTime,
	}
}

// ListUnnamedTracks returns the tracks whose slots can have frames that record does not name. Only an old entry has any.
func ListUnnamedTracks(record *media.IndexRecord) (tracks []media.Track) {
	for track := media.TrackAudio; IsLegacy(record) && int(track) < media.TrackCount; track++ {
		_, isDeclared := record.Entry.FindTrack(track)
		if track != media.TrackSlate && (isDeclared || record.Entry.Hold) && findPartFrames(record, track).count == 0 {
			tracks = append(tracks, track)
		}
	}
	return tracks
}

// RestoreFrames returns the host's frames in the part of run, which is that of track in record.
func RestoreFrames(record *media.IndexRecord, track media.Track, run *source.Run) ([]media.SourceFrame, error) {
	stored, err := media.DecodeFrames(nil, run.Part.Payload)
	state, entry, named := decodeOriginState(record), &record.Entry, findPartFrames(record, track)
	timescale, skippedMask := uint32(media.VideoTimescale), uint64(0)
	if track == media.TrackAudio {
		trackEntry, _ := entry.FindTrack(track)
		timescale, skippedMask = trackEntry.Timescale, state.skippedMask
		if timescale == 0 && len(stored) > 0 {
			description, _ := fmp4.Describe(media.TrackConfig{Track: track, Data: bitstream.ReadADTSConfig(stored[0].Data)})
			timescale = max(description.Timescale, 1)
		}
		// The origin pads a part with silence.
		silentFrame, paddingCount := filler.SilentFrame(run.Config), len(stored)-named.count+bits.OnesCount64(skippedMask)
		stored = slices.DeleteFunc(stored, func(frame media.Frame) bool {
			isPadding := paddingCount > 0 && isSameAudio(frame.Data, silentFrame)
			if isPadding {
				paddingCount--
			}
			return isPadding
		})
	}
	frames, number := make([]media.SourceFrame, len(stored)), named.first
	for index, frame := range stored {
		for skippedMask&(1<<(number-named.first)) != 0 {
			number++
		}
		// A frame that missed its own part has a negative composition offset.
		position := media.TicksToDuration(frame.DecodeTime+min(frame.CompositionOffset, 0), timescale)
		frames[index] = media.SourceFrame{
			Number: number, DecodeTime: position - state.offset, CompositionOffset: media.TicksToDuration(max(frame.CompositionOffset, 0), timescale),
			CaptureTime: entry.CaptureTime.Add(position - entry.Start), Keyframe: frame.Keyframe, Data: frame.Data,
		}
		number++
	}
	return frames, err
}

// Start describes the frames of a track around a capture time.
type Start struct {
	// Keyframe is the last one that is presented at or before that time, the first one that is captured by then, or nil.
	Keyframe       *source.Frame
	HasLaterFrames bool
}

// FindStart reads frames up to the first that was captured after from.
func FindStart(frames iter.Seq2[*source.Frame, error], from time.Time) (start Start, _ error) {
	for frame, err := range frames {
		if err != nil {
			return start, err
		} else if start.HasLaterFrames = frame.CaptureTime.After(from); start.HasLaterFrames {
			break
		} else if frame.Keyframe && (start.Keyframe == nil || !frame.CaptureTime.Add(frame.CompositionOffset).After(from)) {
			start.Keyframe = frame
		}
	}
	return start, nil
}

// lateFrameInserter is the state of InsertLateFrames.
type lateFrameInserter struct {
	store            source.Store
	selection        source.Range
	configsByVersion map[uint32]media.TrackConfig
	yield            func(*source.Frame, error) bool
	// last is the latest frame of the result. isLate is true if it has no number.
	last         *source.Frame
	isLate       bool
	lastKeyframe []byte
}

// InsertLateFrames adds the late parts of old entries to numbered, which is the frames of selection.Rendition, wherever those skip a number.
func InsertLateFrames(
	ctx context.Context, store source.Store, selection source.Range, configsByVersion map[uint32]media.TrackConfig, numbered iter.Seq2[*source.Frame, error],
) iter.Seq2[*source.Frame, error] {
	return func(yield func(*source.Frame, error) bool) {
		inserter := &lateFrameInserter{store: store, selection: selection, configsByVersion: configsByVersion, yield: yield}
		for frame, err := range numbered {
			if err != nil {
				yield(nil, err)
				return
			}
			if last := inserter.last; (last == nil || frame.FollowsLoss || frame.Session != last.Session) && !inserter.insertBefore(ctx, frame) || !inserter.appendFrame(frame, false) {
				return
			}
		}
		inserter.insertBefore(ctx, nil)
	}
}

// insertBefore yields the late frames between i.last and next, which is nil at the end. It reports whether to go on.
func (i *lateFrameInserter) insertBefore(ctx context.Context, next *source.Frame) bool {
	from, to, track := i.selection.From, i.selection.To, i.selection.Rendition
	if i.last != nil {
		from = i.last.CaptureTime.Add(-maxCaptureError)
	}
	if next != nil {
		to = next.CaptureTime.Add(maxTrackLag)
	}
	var records []*media.IndexRecord
	for record, err := range i.store.ScanIndex(ctx, i.selection.Channel, from, to) {
		if err != nil {
			i.yield(nil, err)
			return false
		}
		_, isDeclared := record.Entry.FindTrack(track)
		if named := findPartFrames(record, track); IsLegacy(record) && (isDeclared || record.Entry.Hold) && named.count == 0 && !named.isRepeat {
			records = append(records, record)
		}
	}
	slices.SortStableFunc(records, func(a, b *media.IndexRecord) int { return a.Entry.CaptureTime.Compare(b.Entry.CaptureTime) })
	for frames, err := range source.ReadAhead(ctx, source.ListRequests(records), i.readLatePart) {
		if err != nil {
			i.yield(nil, err)
			return false
		}
		for _, frame := range frames {
			isInRange := !frame.CaptureTime.Before(i.selection.From) && (i.selection.To.IsZero() || frame.Entry.CaptureTime.Before(i.selection.To))
			if isInRange && i.precedes(i.last, frame) && i.precedes(frame, next) && !i.appendFrame(frame, true) {
				return false
			}
		}
	}
	return true
}

func (i *lateFrameInserter) readLatePart(ctx context.Context, record *media.IndexRecord) (frames []*source.Frame, size int, err error) {
	track := i.selection.Rendition
	trackEntry, _ := record.Entry.FindTrack(track)
	run := &source.Run{Session: findSession(record), Config: i.configsByVersion[trackEntry.InitVersion], Entry: &record.Entry, IsLegacy: true}
	if run.Part, err = source.ReadPart(ctx, i.store, media.PartKey{Channel: i.selection.Channel, Track: track, Index: record.Entry.Index}); err != nil {
		return nil, 0, err
	}
	restored, err := RestoreFrames(record, track, run)
	for _, frame := range restored {
		if track == media.TrackAudio && bitstream.HasADTSHeader(frame.Data) {
			if stated := bitstream.ReadADTSConfig(frame.Data); !bytes.Equal(stated, run.Config.Data) {
				converted := *run
				converted.Config, run = media.TrackConfig{Track: track, Data: stated}, &converted
			}
			frame.Data = frame.Data[bitstream.ADTSHeaderSize:]
		}
		if track.IsVideo() && frame.Keyframe && run.Config.Data == nil {
			run.Config = media.TrackConfig{Track: track, Data: bitstream.ReadInBandConfig(frame.Data)}
		}
		frames = append(frames, &source.Frame{SourceFrame: frame, Run: run})
	}
	return frames, len(run.Part.Payload), err
}

// measureDistance returns how much later b is than a, by their decode times unless those have jumped.
func measureDistance(a, b *source.Frame) time.Duration {
	if a.Session == b.Session && (a.GetCaptureOffset()-b.GetCaptureOffset()).Abs() < maxCaptureError {
		return b.DecodeTime - a.DecodeTime
	}
	return b.CaptureTime.Sub(a.CaptureTime)
}

// precedes reports whether a is an earlier frame than b. Either may be nil. Two origins may put one frame at different times.
func (i *lateFrameInserter) precedes(a, b *source.Frame) bool {
	if a == nil || b == nil {
		return true
	}
	distance := measureDistance(a, b)
	presentationDistance := distance + b.CompositionOffset - a.CompositionOffset
	if bytes.Equal(a.Data, b.Data) {
		// Consecutive frames of silence or of a still picture have the same data.
		return presentationDistance > frameTolerance && (i.selection.Rendition.IsVideo() || distance > edgeTolerance*3/4)
	}
	// The origin has moved a part's first picture to the start of the part, which can be at or before the previous picture.
	isNextInLog := a.IsLegacy && b.IsLegacy && (a.Entry == b.Entry || a.Entry.Index+1 == b.Entry.Index)
	return distance > 0 || isNextInLog || distance > -frameTolerance && presentationDistance > frameTolerance
}

// appendFrame yields frame. A late frame gets the lowest number that it can have.
func (i *lateFrameInserter) appendFrame(frame *source.Frame, isLate bool) bool {
	if last := i.last; last != nil && (isLate || i.isLate) && !frame.IsMissing {
		if frame.FollowsLoss = !i.isContinuedBy(frame, isLate); isLate {
			frame.Number = last.Number + 1
		}
		if !frame.FollowsLoss {
			frame.Interval = measureDistance(last, frame)
		}
	} else if last == nil && frame.CaptureTime.Sub(i.selection.From) < minOutage {
		// The previous frame is before the range, and may be in a late part.
		frame.FollowsLoss = false
	}
	if i.last, i.isLate = frame, isLate; frame.Keyframe {
		i.lastKeyframe = frame.Data
	}
	return i.yield(frame, nil)
}

// isContinuedBy reports whether no frame is lost between i.last and next, of which at least one is late.
func (i *lateFrameInserter) isContinuedBy(next *source.Frame, isLate bool) bool {
	last, distance := i.last, measureDistance(i.last, next)
	switch {
	case last.IsMissing:
		return false
	case last.Entry == next.Entry && isLate, !isLate && next.Number == last.Number+1, distance <= last.Interval+frameTolerance:
		return true
	case next.Entry.Index == last.Entry.Index+1 && !last.IsBacklog && !next.IsBacklog:
		return true
	case i.selection.Rendition.IsVideo() && !next.Keyframe:
		return isNextPicture(i.lastKeyframe, last.Data, next.Data)
	}
	return distance <= media.MaxPartDuration
}
