package timeline

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
)

const (
	// maxReorderDepth is the number of later pictures that a decoder may need before it outputs one.
	maxReorderDepth = 4
	// maxTranscodeDelay is how long a picture may take beyond that before entries stop naming the transcoder's. Edges wait about as long.
	maxTranscodeDelay = 500 * time.Millisecond
	// delaySmoothing is the number of pictures that the mean delay covers.
	delaySmoothing = 32
	// A transcoder that is late again within maxLatePause of its return only decodes for twice as long as before, from minLatePause on.
	minLatePause = 250 * time.Millisecond
	maxLatePause = 4 * time.Second
)

// TranscoderRun is what a Cutter knows of one transcoder process. Its methods need the Cutter's lock.
//
// A run first decodes the pictures that are already in parts, and encodes one of them, which gives the configurations and shows
// that it has caught up. It is then joined at the start of a part, with a keyframe, and gets each picture as that arrives.
type TranscoderRun struct {
	cutter  *Cutter
	write   func(media.SourcePicture)
	session uint64
	source  media.Track
	outputs []runOutput
	// startsAtAnyPart is false while the run waits for a keyframe of the source.
	startsAtAnyPart bool
	// isLive is true if entries have the run's pictures wherever they have the source's. Entries have named those from firstLive to before namedEnd.
	isLive              bool
	firstLive, namedEnd uint64
	// firstUncut is the first picture that a later entry can name.
	firstUncut uint64
	// nextNumber follows the last picture that the transcoder has got, and writtenCount is their number.
	nextNumber   uint64
	writtenCount int
	hasProbed    bool
	// keyframeNumber and keyframeTime, its presentation time, are those of the latest picture that had to be a keyframe.
	keyframeNumber uint64
	keyframeTime   time.Duration
	latePause      time.Duration
	pausedUntil    time.Time
	meanDelay      time.Duration
}

// runOutput is one rendition of a run.
type runOutput struct {
	bitrate int
	// format is nil until the first picture has arrived.
	format *format
	// The transcoder emits pictures in the order of presentation. The first of awaitedTimes, which are
	// sorted, becomes the first of awaitedFrames, which are in the order of decoding.
	awaitedTimes  []awaitedTime
	awaitedFrames []awaitedFrame
	// encoded has the pictures that wait for the rest of their part, by number. A lost one has no Data.
	encoded map[uint64]encodedPicture
	// parts are those that entries name and that are not saved, in order.
	parts []derivedPart
	// history ends with the last part. It is empty if that was lost.
	history bitstream.PictureHistory
}

type awaitedTime struct {
	presentationTime time.Duration
	// userData is an SEI NAL unit of the source's picture, which the derived one gets too.
	userData []byte
}

type awaitedFrame struct {
	number uint64
	// position is writtenCount at its write. dueAt is when maxReorderDepth more were written, or zero.
	position         int
	dueAt, writtenAt time.Time
}

type encodedPicture struct {
	presentationTime time.Duration
	isKeyframe       bool
	data             []byte
}

type derivedPart struct {
	index uint64
	// source describes the source's part. offset is that of the entry.
	source      media.TrackEntry
	decodeTimes []time.Duration
	offset      time.Duration
	needsIDR    bool
}

// StartTranscoder derives a rendition for each of bitrates, the highest first, from source, a result of DescribeSource. It replaces
// any other run. write must not block. Unless isUrgent is true, the renditions start at a keyframe of the source.
func (c *Cutter) StartTranscoder(source media.VideoSource, write func(media.SourcePicture), bitrates []int, isUrgent bool) *TranscoderRun {
	run := &TranscoderRun{cutter: c, write: write, session: source.Session, source: source.Track, startsAtAnyPart: isUrgent}
	for _, bitrate := range bitrates {
		run.outputs = append(run.outputs, runOutput{bitrate: bitrate, encoded: map[uint64]encodedPicture{}})
	}
	c.derivation.run = run
	run.writePictures()
	return run
}

// Stop ends the pictures for the transcoder. Those that it still emits complete the parts that entries name.
func (r *TranscoderRun) Stop() {
	if r.isLive = false; r.cutter.derivation.run == r {
		r.cutter.derivation.run = nil
	}
}

// IsLive reports whether entries have the run's pictures wherever they have the source's.
func (r *TranscoderRun) IsLive() bool { return r.isLive }

// GetMeanDelay returns the recent time from the write of a picture until a derived one arrived.
func (r *TranscoderRun) GetMeanDelay() time.Duration { return r.meanDelay }

// MeasureDelay returns how long the transcoder has owed a picture.
func (r *TranscoderRun) MeasureDelay(now time.Time) (delay time.Duration) {
	for index := range r.outputs {
		if awaited := r.outputs[index].awaitedFrames; len(awaited) > 0 && !awaited[0].dueAt.IsZero() {
			delay = max(delay, now.Sub(awaited[0].dueAt))
		}
	}
	return delay
}

// continuesAt reports whether the next entry, in which source is present, can have the run's pictures without a new keyframe.
func (r *TranscoderRun) continuesAt(source media.TrackEntry, now time.Time) bool {
	if r.isLive && r.MeasureDelay(now) > maxTranscodeDelay {
		if r.latePause = min(2*r.latePause, maxLatePause); now.Sub(r.pausedUntil) > maxLatePause {
			r.latePause = minLatePause
		}
		r.isLive, r.pausedUntil = false, now.Add(r.latePause)
	}
	return r.isLive && (source.FirstFrame == r.namedEnd || source.Keyframe)
}

// canJoinAt reports whether the first picture of the source's next part can be a keyframe of every rendition.
func (r *TranscoderRun) canJoinAt(source media.TrackEntry, now time.Time) bool {
	switch {
	case source.FrameCount == 0, now.Before(r.pausedUntil), r.MeasureDelay(now) > maxTranscodeDelay,
		slices.ContainsFunc(r.outputs, func(output runOutput) bool { return output.format == nil }):
		return false
	case source.Keyframe:
		return r.nextNumber <= source.FirstFrame
	}
	// With B-frames, an earlier picture that is still to come could be presented after this one.
	return r.startsAtAnyPart && r.nextNumber == source.FirstFrame && !slices.ContainsFunc(r.outputs, func(output runOutput) bool { return len(output.awaitedFrames) > 0 })
}

// nameParts takes the source's part in the entry at index.
func (r *TranscoderRun) nameParts(index uint64, source media.TrackEntry, named media.PartFrames) {
	r.namedEnd = source.EndFrame()
	part := derivedPart{index: index, source: source, decodeTimes: named.DecodeTimes, offset: r.cutter.session.offset, needsIDR: source.Keyframe || source.FirstFrame == r.firstLive}
	for rendition := range r.outputs {
		r.outputs[rendition].parts = append(r.outputs[rendition].parts, part)
	}
}

// encodes reports whether an entry names the picture with number, or probably will.
func (r *TranscoderRun) encodes(number uint64) bool {
	return number >= r.firstLive && (r.isLive || number < r.namedEnd)
}

// writePictures passes on the buffered pictures. One that is in no part waits unless the run is live, because a join may need it as a keyframe.
func (r *TranscoderRun) writePictures() {
	buffer, now := &r.cutter.derivation.pictureBuffer, r.cutter.tickedAt
	if buffer.input == nil || buffer.input.session.id != r.session || buffer.input.track != r.source {
		return
	}
	r.firstUncut = buffer.input.nextInPart
	uncut, isLate := buffer.findUncut(), r.MeasureDelay(now) > maxTranscodeDelay
	for position := buffer.search(r.nextNumber); position < len(buffer.pictures); position++ {
		picture := buffer.pictures[position]
		switch {
		case !picture.Keyframe && (r.writtenCount == 0 || picture.number != r.nextNumber):
			continue
		case r.encodes(picture.number):
			// A picture that is presented before the keyframe takes the keyframe's number.
			if picture.Action = media.ActionEncode; picture.Keyframe || picture.number == r.firstLive {
				picture.Action, r.keyframeNumber, r.keyframeTime = media.ActionEncodeKeyframe, picture.number, picture.PresentationTime
			} else if picture.PresentationTime < r.keyframeTime {
				picture.Action = media.ActionEncodeKeyframe
			}
		case position >= uncut || isLate:
			return
		case !r.hasProbed && position == uncut-1, r.hasProbed && picture.Keyframe && r.outputs[0].format == nil:
			picture.Action, r.hasProbed = media.ActionEncodeKeyframe, true
		default:
			picture.Action = media.ActionDecode
		}
		r.nextNumber, r.writtenCount = picture.number+1, r.writtenCount+1
		for index := range r.outputs {
			r.outputs[index].expectPicture(picture, r.writtenCount, now)
		}
		r.write(picture.SourcePicture)
	}
}

// expectPicture takes each picture that is written, with the count so far.
func (o *runOutput) expectPicture(picture bufferedPicture, writtenCount int, now time.Time) {
	for index := len(o.awaitedFrames) - 1; index >= 0 && o.awaitedFrames[index].position >= writtenCount-maxReorderDepth; index-- {
		if o.awaitedFrames[index].position == writtenCount-maxReorderDepth {
			o.awaitedFrames[index].dueAt = now
		}
	}
	if picture.Action != media.ActionDecode {
		index := sort.Search(len(o.awaitedTimes), func(index int) bool { return o.awaitedTimes[index].presentationTime > picture.PresentationTime })
		o.awaitedTimes = slices.Insert(o.awaitedTimes, index, awaitedTime{picture.PresentationTime, bitstream.ExtractUserData(picture.Data)})
		o.awaitedFrames = append(o.awaitedFrames, awaitedFrame{number: picture.number, position: writtenCount, writtenAt: now})
	}
}

// AddPicture takes the transcoder's next picture of one rendition. After an error the caller stops the run.
func (r *TranscoderRun) AddPicture(picture media.DerivedPicture, now time.Time) (err error) {
	if picture.Rendition >= len(r.outputs) {
		return fmt.Errorf("rendition %d of the transcoder must be less than %d", picture.Rendition, len(r.outputs))
	}
	output := &r.outputs[picture.Rendition]
	if len(picture.Config) > 0 {
		config := media.TrackConfig{Track: r.source + 1 + media.Track(picture.Rendition), Data: picture.Config, Bitrate: output.bitrate}
		if output.format, err = reuseFormat(config, output.format); err != nil {
			return fmt.Errorf("configuration from the transcoder: %w", err)
		}
	}
	// The decoder has dropped each earlier picture that is still awaited.
	for len(output.awaitedTimes) > 0 && roundPresentationTime(output.awaitedTimes[0].presentationTime) <= picture.PresentationTime {
		encoded, number := encodedPicture{presentationTime: output.awaitedTimes[0].presentationTime}, output.awaitedFrames[0].number
		if roundPresentationTime(encoded.presentationTime) == picture.PresentationTime {
			if encoded.isKeyframe, encoded.data = len(picture.Config) > 0, slices.Concat(output.awaitedTimes[0].userData, picture.Data); encoded.isKeyframe {
				encoded.data = output.format.addParameterSets(encoded.data)
			}
			if r.isLive {
				r.meanDelay += (max(now.Sub(output.awaitedFrames[0].writtenAt), 0) - r.meanDelay) / delaySmoothing
			}
		}
		if output.awaitedTimes, output.awaitedFrames = output.awaitedTimes[1:], output.awaitedFrames[1:]; r.encodes(number) {
			output.encoded[number] = encoded
		}
		if encoded.data != nil {
			break
		}
	}
	r.saveCompleteParts()
	return nil
}

// saveCompleteParts appends the parts whose pictures have arrived, the lowest rendition first. It leaves a slot empty if one is lost.
func (r *TranscoderRun) saveCompleteParts() {
	for rendition := range slices.Backward(r.outputs) {
		output := &r.outputs[rendition]
		for ; len(output.parts) > 0 && r.hasPassed(output, output.parts[0].source.EndFrame()); output.parts = output.parts[1:] {
			part := &output.parts[0]
			if payload := output.encodePart(part); payload != nil {
				r.cutter.appendSlot(r.source+1+media.Track(rendition), part.index, payload)
			} else if output.history = (bitstream.PictureHistory{}); part.source.FirstFrame >= r.firstLive && r.keyframeNumber < part.source.EndFrame() {
				r.isLive = false // Viewers need a keyframe.
			}
		}
		firstNeeded := r.firstUncut
		if len(output.parts) > 0 {
			firstNeeded = output.parts[0].source.FirstFrame
		}
		maps.DeleteFunc(output.encoded, func(number uint64, _ encodedPicture) bool { return number < firstNeeded })
	}
}

// hasPassed reports whether output will get no further picture with a number below end.
func (r *TranscoderRun) hasPassed(output *runOutput, end uint64) bool {
	return r.nextNumber >= end && (len(output.awaitedFrames) == 0 || output.awaitedFrames[0].number >= end)
}

// encodePart returns the payload of part, or nil if it cannot be what its entry states.
func (o *runOutput) encodePart(part *derivedPart) []byte {
	sequenceSet := o.format.description.SequenceSet
	if len(part.decodeTimes) == 0 {
		if !o.history.HasReference() {
			return nil
		}
		repeat := &videoPart{trackEntry: part.source, named: media.PartFrames{Repeat: o.history.EncodeRepeat()}}
		if part.source.IsBlank {
			repeat.blankFormat = o.format
		}
		return encodeRepeat(repeat)
	}
	frames := make([]media.Frame, len(part.decodeTimes))
	for index, decodeTime := range part.decodeTimes {
		picture := o.encoded[part.source.FirstFrame+uint64(index)]
		if picture.data == nil || index == 0 && part.needsIDR && !picture.isKeyframe {
			return nil
		}
		compositionOffset := picture.presentationTime - decodeTime
		frames[index] = media.Frame{DecodeTime: toVideoTicks(decodeTime + part.offset), CompositionOffset: toVideoTicks(compositionOffset), Keyframe: picture.isKeyframe, Data: picture.data}
		o.history.AddPicture(picture.data, sequenceSet, decodeTime, compositionOffset)
	}
	return media.BuildPayload(part.source, frames)
}
