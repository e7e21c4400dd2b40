package gateway

import (
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	// reorderProbeCount is the number of first pictures in which a track may show that its timestamps are presentation times.
	reorderProbeCount = 64
	// maxReorderDistance is how far a picture's presentation time may be from its decode time. More is a step of the timestamps.
	maxReorderDistance = time.Second
)

// decodeOrder finds the decode times of an encoder that sends presentation times as timestamps, with composition offsets of 0.
type decodeOrder struct {
	// hasOffsets is true once a composition offset was not 0, and isReordered once a B-frame's timestamp moved back.
	hasOffsets, isReordered bool
	// extractor derives decode times from picture order counts. It is nil from an error until the next join point.
	extractor    *h264.DTSExtractor
	pictureCount int
	// timestamp and decodeTime belong to the latest picture, and interval is the time from the one before.
	timestamp, decodeTime, interval time.Duration
}

// mayBeReordered reports whether the latest decode time was derived.
func (o *decodeOrder) mayBeReordered() bool {
	return !o.hasOffsets && (o.isReordered || o.pictureCount <= reorderProbeCount)
}

// findDecodeTime takes each picture of the track.
func (o *decodeOrder) findDecodeTime(p *picture) (decodeTime, compositionOffset time.Duration) {
	timestamp := p.packet.DecodeTime
	if p.packet.CompositionOffset.Abs() <= publish.MaxCompositionOffset {
		compositionOffset = p.packet.CompositionOffset
	}
	if o.hasOffsets = o.hasOffsets || compositionOffset != 0; o.hasOffsets {
		return timestamp, compositionOffset
	}
	o.isReordered = o.isReordered || p.header.Type == bitstream.SliceB && o.pictureCount > 0 && timestamp < o.timestamp
	decodeTime, found := o.extractDecodeTime(p)
	if !found && p.isJoinPoint {
		o.extractor = &h264.DTSExtractor{}
		o.extractor.Initialize()
		decodeTime, found = o.extractDecodeTime(p)
	}
	switch o.pictureCount++; {
	case !found && o.isReordered && (timestamp-o.decodeTime).Abs() < maxReorderDistance:
		decodeTime = o.decodeTime + max(o.interval, time.Millisecond)
	case !found || !o.mayBeReordered():
		// The extractor mistakes some irregular order counts for reordering, which would add delay.
		decodeTime = timestamp
	case !p.isJoinPoint:
		o.interval = decodeTime - o.decodeTime
	}
	o.timestamp, o.decodeTime = timestamp, decodeTime
	return decodeTime, timestamp - decodeTime
}

func (o *decodeOrder) extractDecodeTime(p *picture) (decodeTime time.Duration, found bool) {
	if o.extractor == nil {
		return 0, false
	}
	presentationTicks := media.DurationToTicks(p.packet.DecodeTime, media.VideoTimescale)
	ticks, err := o.extractor.Extract(p.units, presentationTicks)
	delay := media.TicksToDuration(presentationTicks-ticks, media.VideoTimescale)
	if err != nil || delay.Abs() > publish.MaxCompositionOffset {
		o.extractor = nil
		return 0, false
	}
	return p.packet.DecodeTime - delay, true
}
