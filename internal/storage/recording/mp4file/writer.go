// Package mp4file is the output of an export: a fragmented MP4 file and its manifest.
package mp4file

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
)

// BufferSize is the size at which a file's next bytes are written.
const BufferSize = 256 << 10

// Writer writes one file.
type Writer struct {
	Manifest Manifest
	Tracks   []*Track
	// OmitsLists leaves Manifest.Parts and Manifest.Events empty, which grow with the file.
	OmitsLists bool

	output                    io.Writer
	buffer                    []byte
	fragmentCount, eventCount uint32
}

// Track is the state of one track of a file.
type Track struct {
	// Config is the track's first configuration. Later ones go in-band.
	Config    media.TrackConfig
	Timescale uint32
	// MinTicks is the earliest decode time of the next frame, and EndTicks is the end of the last one.
	MinTicks, EndTicks int64
	// ReorderTicks is the composition offset of filler, so that presentation times do not go backward after B-frames.
	ReorderTicks         int64
	MaxPresentationTicks int64
	// Audio is nil for a video track.
	Audio *AudioConverter

	id uint32
	// keyframeOffsetTicks is the composition offset of the last keyframe.
	keyframeOffsetTicks int64
	// openGap is 1 + the index in Manifest.Gaps of the gap that the track ends with, or 0.
	openGap int
}

// End returns the position in the file at which the track's last frame ends.
func (t *Track) End() time.Duration { return media.TicksToDuration(t.EndTicks, t.Timescale) }

// NewWriter starts a file with one track for each of configs.
func NewWriter(output io.Writer, channel string, configs []media.TrackConfig) (*Writer, error) {
	buffer, err := fmp4.EncodeInit(configs...)
	if err != nil {
		return nil, err
	}
	writer := &Writer{output: output, buffer: buffer, Manifest: Manifest{Channel: channel, Events: []Event{}, Gaps: []Gap{}, Parts: []Part{}}}
	for index, config := range configs {
		description, err := fmp4.Describe(config)
		if err != nil {
			return nil, err
		}
		track := &Track{id: uint32(index + 1), Config: config, Timescale: description.Timescale}
		if writer.Tracks = append(writer.Tracks, track); config.Track == media.TrackAudio {
			track.Audio = &AudioConverter{}
			if err := track.Audio.SetConfig(config); err != nil {
				return nil, err
			}
		}
	}
	return writer, nil
}

// AppendFrames appends the host's frames, whose times are shiftTicks before those of the file, and ends the track's gap.
func (w *Writer) AppendFrames(track *Track, frames []media.Frame, shiftTicks int64) {
	// A keyframe also has a composition offset if the origin has moved its decode
	// time to the start of its part, so the frames after it limit ReorderTicks.
	track.ReorderTicks, track.openGap = track.keyframeOffsetTicks, 0
	for _, frame := range frames {
		if frame.Keyframe {
			track.keyframeOffsetTicks, track.ReorderTicks = frame.CompositionOffset, frame.CompositionOffset
		}
		decodeTicks := frame.DecodeTime + shiftTicks
		track.MaxPresentationTicks = max(track.MaxPresentationTicks, decodeTicks+frame.CompositionOffset)
		track.ReorderTicks = max(min(track.ReorderTicks, track.MaxPresentationTicks-decodeTicks), 0)
	}
	if last := frames[len(frames)-1]; track.MaxPresentationTicks < last.DecodeTime+last.Duration+shiftTicks {
		track.ReorderTicks = 0
	}
	w.AppendFiller(track, frames, shiftTicks)
}

// AppendFiller is AppendFrames for a slate or silence.
func (w *Writer) AppendFiller(track *Track, frames []media.Frame, shiftTicks int64) {
	last := &frames[len(frames)-1]
	track.EndTicks = last.DecodeTime + last.Duration + shiftTicks
	// A fragment stores only its first decode time, which must not go backward.
	frames[0].DecodeTime = max(frames[0].DecodeTime+shiftTicks, track.MinTicks)
	track.MinTicks = frames[0].DecodeTime + 1
	for _, frame := range frames[:len(frames)-1] {
		track.MinTicks += frame.Duration
	}
	w.fragmentCount++
	w.buffer = fmp4.AppendFragment(w.buffer, w.fragmentCount, track.id, frames)
}

// ConvertAudio changes frames, which were captured at captureTime, to the format of the file.
func (w *Writer) ConvertAudio(track *Track, frames []media.Frame, captureTime time.Time) error {
	changesFormat, err := track.Audio.convertFrames(frames)
	if changesFormat {
		w.Manifest.AudioFormatChanges = append(w.Manifest.AudioFormatChanges, captureTime.UTC())
	}
	return err
}

// AppendEvent appends event, which has the program time eventTime, at the position offset.
func (w *Writer) AppendEvent(event media.Event, eventTime time.Time, offset time.Duration) error {
	exported := NewEvent(event, eventTime, offset)
	message, err := json.Marshal(exported)
	if err != nil {
		return err
	}
	if w.eventCount++; !w.OmitsLists {
		w.Manifest.Events = append(w.Manifest.Events, exported)
	}
	w.buffer = fmp4.AppendEvent(w.buffer, w.eventCount, uint64(offset.Milliseconds()), "", message)
	return nil
}

// ListPart adds the saved part with payload to the manifest. entry is the part's, and starts at the position offset.
func (w *Writer) ListPart(track media.Track, entry *media.IndexEntry, offset time.Duration, payload []byte) error {
	if w.OmitsLists {
		return nil
	}
	content, err := fmp4.EncodePart(entry.Index, payload)
	checksum := sha256.Sum256(content)
	w.Manifest.Parts = append(w.Manifest.Parts, Part{Track: track, Index: entry.Index, Time: entry.CaptureTime.UTC(), Offset: offset.Seconds(), SHA256: hex.EncodeToString(checksum[:])})
	return err
}

// ExtendGap reports that track lacks the host's media during the capture times [from, to), which start at the position offset.
func (w *Writer) ExtendGap(track *Track, from, to time.Time, offset time.Duration, cause string) {
	if track.openGap == 0 || w.Manifest.Gaps[track.openGap-1].Cause != cause {
		w.Manifest.Gaps = append(w.Manifest.Gaps, Gap{Track: track.Config.Track, From: from.UTC(), Offset: offset.Seconds(), Cause: cause})
		track.openGap = len(w.Manifest.Gaps)
	}
	gap := &w.Manifest.Gaps[track.openGap-1]
	gap.To = slices.MaxFunc([]time.Time{gap.From, to.UTC()}, time.Time.Compare)
}

// OmitTime reports that the file leaves out the capture times [from, to) at the position offset.
func (w *Writer) OmitTime(from, to time.Time, offset time.Duration, cause string) {
	for _, track := range w.Tracks {
		track.openGap = 0
		w.Manifest.Gaps = append(w.Manifest.Gaps, Gap{Track: track.Config.Track, From: from.UTC(), To: to.UTC(), Offset: offset.Seconds(), Cause: cause})
	}
}

// FlushIfFull writes the appended bytes once they reach BufferSize.
func (w *Writer) FlushIfFull() error {
	if len(w.buffer) < BufferSize {
		return nil
	}
	return w.flush()
}

// Finish writes the remaining bytes and completes the manifest.
func (w *Writer) Finish() error {
	slices.SortStableFunc(w.Manifest.Parts, func(a, b Part) int { return cmp.Compare(a.Offset, b.Offset) })
	return w.flush()
}

func (w *Writer) flush() error {
	size, err := w.output.Write(w.buffer)
	w.Manifest.Size, w.buffer = w.Manifest.Size+int64(size), w.buffer[:0]
	return err
}
