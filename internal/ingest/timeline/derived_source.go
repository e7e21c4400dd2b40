package timeline

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
)

const (
	// maxBufferedBytes and maxBufferedPictures limit a pictureBuffer. A transcoder that starts in a longer keyframe interval waits for the next one.
	maxBufferedBytes    = 6 << 20
	maxBufferedPictures = 1024
	// minMeasuredSeconds is the media that the bitrate and the frame rate of a source are at least measured on: two parts.
	minMeasuredSeconds = 0.3
)

// pictureBuffer has the source's decodable pictures from the last keyframe in a part on, so that a transcoder can start at once.
type pictureBuffer struct {
	isDisabled bool
	// input is the source, or nil.
	input    *input
	pictures []bufferedPicture
	size     int
}

type bufferedPicture struct {
	media.SourcePicture
	number uint64
}

// SetPictureBuffering states whether a transcoder may be started. That is the default, and costs a copy of one keyframe interval.
func (c *Cutter) SetPictureBuffering(isEnabled bool) {
	if c.derivation.isDisabled = !isEnabled; !isEnabled {
		c.derivation.pictureBuffer = pictureBuffer{isDisabled: true}
	}
}

// findSource returns the lowest rendition that the host has declared, or nil.
func (c *Cutter) findSource() *input {
	for track := media.Track(media.TrackCount - 1); track.IsVideo(); track-- {
		if input := c.findInput(track); input != nil && input.format != nil {
			return input
		}
	}
	return nil
}

// DescribeSource returns the rendition that a transcoder would get. found is false unless a host is sending one.
func (c *Cutter) DescribeSource() (source media.VideoSource, found bool) {
	input := c.findSource()
	if input == nil || !c.IsLive() || c.last.Hold || c.last.Session != c.session.id || input.countedSeconds < minMeasuredSeconds {
		return source, false
	}
	source = media.VideoSource{
		Session: c.session.id, Track: input.track, FrameRate: input.countedFrames / input.countedSeconds,
		Bitrate: cmp.Or(input.format.config.Bitrate, input.measureBitrate()), KeyframeSize: input.keyframeSize,
	}
	source.Width, source.Height = bitstream.FindDisplaySize(input.format.description.SequenceSet)
	return source, true
}

// collectPicture takes a video frame when its header or its data has arrived.
func (c *Cutter) collectPicture(added *frame) {
	buffer := &c.derivation.pictureBuffer
	if buffer.isDisabled || added.format == nil || added.Data == nil || added.isLate || added.input != c.findSource() {
		return
	} else if buffer.input != added.input {
		*buffer = pictureBuffer{input: added.input}
	}
	if count := len(buffer.pictures); count == 0 && !added.Keyframe {
		return
	} else if count > 0 && added.Number != buffer.pictures[count-1].number+1 && (!added.Keyframe || added.Number <= buffer.pictures[count-1].number) {
		return
	}
	// The Cutter recycles the data of its frames.
	data := bytes.Clone(added.getStoredData())
	buffer.size += len(data)
	buffer.pictures = append(buffer.pictures, bufferedPicture{number: added.Number, SourcePicture: media.SourcePicture{
		DecodeTime: added.DecodeTime, PresentationTime: added.DecodeTime + added.CompositionOffset, Keyframe: added.Keyframe, Data: data,
	}})
	if run := c.derivation.run; run != nil && run.encodes(added.Number) {
		run.writePictures()
	}
	if buffer.size > maxBufferedBytes || len(buffer.pictures) > maxBufferedPictures {
		buffer.dropPictures(len(buffer.pictures) / 2)
	}
}

// dropPassedPictures drops the pictures before the last keyframe that is in a part.
func (b *pictureBuffer) dropPassedPictures() {
	for index := len(b.pictures) - 1; index > 0; index-- {
		if picture := &b.pictures[index]; picture.Keyframe && picture.number < b.input.nextInPart {
			b.dropPictures(index)
			return
		}
	}
}

func (b *pictureBuffer) dropPictures(count int) {
	for _, picture := range b.pictures[:count] {
		b.size -= len(picture.Data)
	}
	b.pictures = slices.Delete(b.pictures, 0, count)
}

// findUncut returns the position of the first picture that is in no part.
func (b *pictureBuffer) findUncut() int { return b.search(b.input.nextInPart) }

// search returns the position of the first picture from number on.
func (b *pictureBuffer) search(number uint64) int {
	position, _ := slices.BinarySearchFunc(b.pictures, number, func(picture bufferedPicture, number uint64) int { return cmp.Compare(picture.number, number) })
	return position
}

func roundPresentationTime(presentationTime time.Duration) time.Duration {
	return presentationTime.Round(time.Millisecond)
}
