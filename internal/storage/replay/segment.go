package replay

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/media/filler"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/protocol/mpegts"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/storage/recording/mp4file"
)

// The causes of a gap, beside recording.CauseNotSaved and recording.CauseNoKeyframe.
const (
	// CauseNoMedia means that no entry names frames of that time, as while the host is silent.
	CauseNoMedia = "no_media"
	// CauseExpired means that retention removed saved media before it was read.
	CauseExpired = "expired"
)

const (
	// minAudioGap is the shortest time without audio that is filled.
	minAudioGap = 100 * time.Millisecond
	// A picture lasts for up to three times the previous frame interval, within these limits. A longer wait is a gap.
	minStillDuration = time.Second
	maxStillDuration = 10 * time.Second
	// defaultFrameInterval is the duration of the picture before a gap.
	defaultFrameInterval = time.Second / 30
	// maxGroupedAudioFrames share one PES packet.
	maxGroupedAudioFrames = 7
)

// sample is a frame of the host, or filler. The positions of a layout are presentation times.
type sample struct {
	media.SourceFrame
	period   int
	position time.Duration
	// config and duration are those of an audio frame.
	config   []byte
	duration time.Duration
}

// emptyRange is the positions of frames that an entry names, and whose slot is empty.
type emptyRange struct {
	first, last time.Duration
	cause       string
	period      int
	numbers     media.FrameRange
}

// trackLayout covers the whole of a segment with the samples of one track.
type trackLayout struct {
	*Input
	track       media.Track
	emptyRanges []emptyRange
	samples     []sample
	gaps        []recording.Gap
}

// BuildSegment returns the transport stream of rendition with the audio and the events, and its gaps.
// It always has both tracks: a slate and silence stand in for what is missing. It reuses the memory of buffer, which may be nil.
func (i *Input) BuildSegment(buffer []byte, rendition media.Track) ([]byte, []recording.Gap, error) {
	video, audio := &trackLayout{Input: i, track: rendition}, &trackLayout{Input: i, track: media.TrackAudio}
	pictures, videoErr := video.mergeFrames()
	sounds, audioErr := audio.mergeFrames()
	if err := cmp.Or(videoErr, audioErr); err != nil {
		return nil, nil, err
	}
	video.layOutVideo(pictures)
	audio.layOutAudio(sounds)
	size := 0
	for _, laidOut := range slices.Concat(video.samples, audio.samples) {
		size += len(laidOut.Data) + 128
	}
	writer := mpegts.NewWriter(buffer, size)
	for _, event := range i.ListEvents() {
		if text, err := json.Marshal(event); err == nil {
			writer.WriteText(toTicks(i.plan.Origin+time.Duration(event.Offset*float64(time.Second))), fmp4.EventScheme, text)
		}
	}
	// A transport stream presents no picture before its decode time, so a negative composition offset advances all decode times.
	var decodeShift time.Duration
	for _, picture := range video.samples {
		decodeShift = min(decodeShift, picture.CompositionOffset)
	}
	minTicks, pending := int64(0), audio.samples
	for _, picture := range video.samples {
		for len(pending) > 0 && pending[0].position < picture.position {
			pending = writeAudioGroup(writer, pending)
		}
		ticks := max(toTicks(picture.position+decodeShift), minTicks)
		writer.WriteVideo(ticks, max(toTicks(picture.position+picture.CompositionOffset), ticks), picture.Keyframe, picture.Data)
		if minTicks = ticks + 1; len(picture.Data) > 0 {
			i.writtenFrames[&picture.Data[0]] = true
		}
	}
	for len(pending) > 0 {
		pending = writeAudioGroup(writer, pending)
	}
	return writer.Bytes(), append(video.gaps, audio.gaps...), nil
}

func toTicks(position time.Duration) int64 {
	return media.DurationToTicks(position, media.VideoTimescale)
}

// ListEvents returns the events of the segment's own entries, with their offsets in the replay.
func (i *Input) ListEvents() []recording.Event {
	events, anchors := []recording.Event{}, i.listAnchors()
	for _, record := range i.ownRecords {
		for _, event := range record.Entry.Events {
			if slices.Contains(i.plan.ReplacedEvents, catalog.EventKey{Index: record.Entry.Index, ID: event.ID}) {
				continue
			}
			eventTime := recording.GetEventTime(&record.Entry, event)
			events = append(events, mp4file.NewEvent(event, eventTime, max(i.findEventPosition(anchors, eventTime, record.FindSession())-i.plan.Origin, 0)))
		}
	}
	return events
}

// mergeFrames returns the track's saved frames in the segment, once each and in order.
func (l *trackLayout) mergeFrames() (merged []sample, _ error) {
	for _, run := range l.runs {
		if run.Track != l.plan.SelectTrack(run.Session, l.track) {
			continue
		}
		frames, content, err := run.Read(context.Background(), l.Input, l.channel, media.TrackConfig{Data: l.plan.AudioConfigs[run.InitVersion]})
		if err != nil {
			return nil, err
		}
		period := l.plan.Periods.Find(&run)
		if len(frames) == 0 {
			empty := emptyRange{
				first: l.plan.Periods.GetPresentationTime(period, run.FirstDecodeTime), last: l.plan.Periods.GetPresentationTime(period, run.LastDecodeTime),
				cause: recording.CauseNotSaved, period: period, numbers: media.FrameRange{First: run.First, End: run.First + uint64(run.Count)},
			}
			if errors.Is(l.slots[run.GetSlot(l.channel)].Err, replica.ErrRemoved) {
				empty.cause = CauseExpired
			}
			l.emptyRanges = append(l.emptyRanges, empty)
		}
		for _, frame := range frames {
			// The entry's times select the segment, as in the catalog. Those of an earlier release are estimates.
			namedTime := min(max(frame.DecodeTime, run.FirstDecodeTime), run.LastDecodeTime)
			position, limit := l.plan.Periods.GetPosition(period, namedTime), l.plan.Limits.Get(run.Session)
			if l.plan.Start <= position && position < l.plan.End && limit.First <= namedTime && namedTime < limit.End {
				merged = append(merged, sample{SourceFrame: frame, period: period, position: l.plan.Periods.GetPresentationTime(period, frame.DecodeTime), config: content.Config.Data})
			}
		}
	}
	// The host may have sent the frames of an empty slot again.
	l.emptyRanges = slices.DeleteFunc(l.emptyRanges, func(empty emptyRange) bool {
		return slices.ContainsFunc(merged, func(frame sample) bool {
			return frame.period == empty.period && empty.numbers.First <= frame.Number && frame.Number < empty.numbers.End
		})
	})
	compare := func(a, b sample) int { return cmp.Or(cmp.Compare(a.period, b.period), cmp.Compare(a.Number, b.Number)) }
	slices.SortStableFunc(merged, compare)
	return slices.CompactFunc(merged, func(a, b sample) bool { return compare(a, b) == 0 }), nil
}

// findLoss returns the loss before frames[index], or after the last frame if index is len(frames).
func (l *trackLayout) findLoss(frames []sample, index int) catalog.Loss {
	switch {
	case len(frames) == 0:
	case index == 0 && frames[0].Keyframe && frames[0].position < l.plan.Presentation.Start+defaultFrameInterval:
		// Such a loss is wholly in the previous segment.
	case index == 0:
		return l.plan.Losses[l.track].Start
	case index == len(frames):
		return l.plan.Losses[l.track].End
	case frames[index].period == frames[index-1].period && frames[index].Number != frames[index-1].Number+1:
		return catalog.ShortLoss
	}
	return catalog.NoLoss
}

// findCause returns why the positions from start until end have no frame.
func (l *trackLayout) findCause(start, end time.Duration, loss catalog.Loss) string {
	for _, empty := range l.emptyRanges {
		if empty.last >= start && empty.first < end {
			return empty.cause
		}
	}
	if l.hasLostEntries {
		return CauseExpired
	} else if loss == catalog.ShortLoss {
		return recording.CauseNotSaved
	}
	return CauseNoMedia
}

func (l *trackLayout) addGap(start, end time.Duration, cause string) {
	anchors := l.listAnchors()
	gap := recording.Gap{Track: l.track, From: findCaptureTime(anchors, start), To: findCaptureTime(anchors, end), Offset: (start - l.plan.Origin).Seconds(), Cause: cause}
	if start >= end || !gap.From.Before(gap.To) {
		return
	} else if l.plan.Tracks.Contains(l.track) || cause != CauseNoMedia {
		l.gaps = append(l.gaps, gap)
		return
	}
	// The slate of v0 stands in for every rendition of a pause.
	for track := range l.plan.PausedTracks.All() {
		if gap.Track = track; track.IsVideo() == l.track.IsVideo() {
			l.gaps = append(l.gaps, gap)
		}
	}
}

// layOutVideo leaves out the pictures that depend on a lost one. Unless they follow a loss, it takes those at the start of the segment to continue the one before.
func (l *trackLayout) layOutVideo(frames []sample) {
	// end follows the last picture, which may stay until stillEnd. lossCause is set while pictures cannot be decoded.
	end, stillEnd, lossCause := l.plan.Presentation.Start, l.plan.Presentation.Start+minStillDuration, ""
	// presentationEnd is later than end after B-frames.
	presentationEnd := end
	for index, frame := range frames {
		loss := l.findLoss(frames, index)
		if cause := l.findCause(end-defaultFrameInterval, frame.position, loss); lossCause == "" && (loss != catalog.NoLoss || index == 0 && cause == recording.CauseNotSaved) {
			lossCause = cause
		}
		if lossCause != "" && !frame.Keyframe {
			continue
		}
		if lossCause != "" || frame.position > stillEnd {
			// A slate would make the pictures that depend on the last one undecodable.
			if l.addGap(end, frame.position, cmp.Or(lossCause, l.findCause(end, frame.position, catalog.NoLoss))); frame.Keyframe {
				l.appendSlate(presentationEnd, frame.position)
			} else if index == 0 {
				l.appendBlanks(l.plan.EarlierPauses, presentationEnd, frame.position)
			}
		}
		stillDuration := maxStillDuration
		if index > 0 {
			stillDuration = min(max(3*(frame.position-frames[index-1].position), minStillDuration), maxStillDuration)
		}
		presentationEnd = max(presentationEnd, frame.position+max(frame.CompositionOffset, 0)+defaultFrameInterval)
		l.samples, end, stillEnd, lossCause = append(l.samples, frame), frame.position+defaultFrameInterval, frame.position+stillDuration, ""
	}
	loss := l.findLoss(frames, len(frames))
	cause := cmp.Or(lossCause, l.findCause(end, l.plan.Presentation.End, loss))
	if (cause != CauseNoMedia || lossCause != "") && !l.hasLostEntries || loss != catalog.NoLoss || l.plan.Presentation.End > stillEnd || len(l.samples) == 0 {
		l.addGap(end, l.plan.Presentation.End, cause)
		if !l.appendBlanks(l.plan.Pauses, presentationEnd, l.plan.Presentation.End) {
			l.appendSlate(presentationEnd, l.plan.Presentation.End)
		}
	}
}

func (l *trackLayout) appendSlate(start, end time.Duration) {
	if end-start < defaultFrameInterval && len(l.samples) > 0 {
		return
	}
	entry := &media.IndexEntry{Index: uint64(l.plan.Number + len(l.samples)), Start: start, Duration: end - start}
	frames, _ := media.DecodeFrames(nil, filler.SlatePayload(entry, media.TrackSlate)) // The payload is valid.
	for _, frame := range frames {
		l.samples = append(l.samples, sample{
			SourceFrame: media.SourceFrame{Keyframe: frame.Keyframe, Data: frame.Data},
			position:    media.TicksToDuration(frame.DecodeTime, media.VideoTimescale),
		})
	}
}

// layOutAudio gives each sample an ADTS header and its duration.
func (l *trackLayout) layOutAudio(frames []sample) {
	format := newAudioFormat(l.plan.AudioConfigs[l.plan.AudioVersion])
	end := l.plan.Presentation.Start
	fillUntil := func(limit time.Duration, loss catalog.Loss) {
		if limit-end < minAudioGap && loss == catalog.NoLoss && (len(l.samples) > 0 || len(frames) > 0) {
			return
		}
		l.addGap(end, limit, l.findCause(end, limit, loss))
		silence := bitstream.AddADTSHeader(format.config, filler.SilentFrame(media.TrackConfig{Data: format.config}))
		for ; end+format.frameDuration/2 < limit; end += format.frameDuration {
			l.samples = append(l.samples, sample{SourceFrame: media.SourceFrame{Data: silence}, position: end, duration: format.frameDuration})
		}
	}
	for index, frame := range frames {
		if config := bitstream.ReadADTSConfig(frame.Data); config != nil {
			frame.config = config
		} else if frame.config != nil {
			frame.Data = bitstream.AddADTSHeader(frame.config, frame.Data)
		}
		if !bitstream.HasADTSHeader(frame.Data) {
			continue // The entry that states its format has expired.
		} else if !slices.Equal(frame.config, format.config) {
			format = newAudioFormat(frame.config)
		}
		fillUntil(frame.position, l.findLoss(frames, index))
		frame.duration = format.frameDuration
		l.samples, end = append(l.samples, frame), frame.position+format.frameDuration
	}
	loss := l.findLoss(frames, len(frames))
	if slices.ContainsFunc(l.emptyRanges, func(empty emptyRange) bool { return empty.last >= end }) {
		loss = catalog.ShortLoss
	}
	fillUntil(l.plan.Presentation.End, loss)
}

type audioFormat struct {
	config        []byte
	frameDuration time.Duration
}

// newAudioFormat returns the format of the silence of a show without audio if config is not valid.
func newAudioFormat(config []byte) audioFormat {
	description, err := fmp4.Describe(media.TrackConfig{Track: media.TrackAudio, Data: config})
	if err != nil {
		return newAudioFormat(filler.SilenceConfig().Data)
	}
	return audioFormat{config, media.TicksToDuration(media.AudioFrameSamples, description.Timescale)}
}

// writeAudioGroup writes the first consecutive samples, and returns the others.
func writeAudioGroup(writer *mpegts.Writer, samples []sample) []sample {
	first := &samples[0]
	data, count := slices.Clip(first.Data), 1
	for ; count < min(len(samples), maxGroupedAudioFrames); count++ {
		next := &samples[count]
		if next.duration != first.duration || (next.position-first.position-time.Duration(count)*first.duration).Abs() > media.TimestampTolerance {
			break
		}
		data = append(data, next.Data...)
	}
	writer.WriteAudio(toTicks(first.position), data)
	return samples[count:]
}
