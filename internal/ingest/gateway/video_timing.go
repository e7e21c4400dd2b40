package gateway

import (
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// reorderProbeCount is the number of first pictures in which a track may show that its timestamps are presentation times.
const reorderProbeCount = 64

// videoRetimer gives a track's pictures increasing decode times. Some encoders
// send presentation times as timestamps, with composition offsets of 0.
type videoRetimer struct {
	clock trackClock
	// hasOffsets is true once a composition offset was not 0, and isReordered once a B-frame's timestamp moved back.
	hasOffsets, isReordered bool
	// extractor derives decode times from picture order counts. It is nil after an error.
	extractor      *h264.DTSExtractor
	pictureCount   int
	lastDecodeTime time.Duration
}

// retime returns the times of p, and whether its timestamp was wrong.
func (r *videoRetimer) retime(clock *encoderClock, p *picture) (decodeTime, compositionOffset time.Duration, isRepaired bool) {
	compositionOffset = p.packet.CompositionOffset
	if compositionOffset.Abs() > publish.MaxCompositionOffset {
		compositionOffset = 0
	}
	r.hasOffsets = r.hasOffsets || compositionOffset != 0
	mayPrecede := !r.hasOffsets && p.header.Type == bitstream.SliceB
	r.clock.mayBeReordered = !r.hasOffsets && (r.isReordered || mayPrecede || r.pictureCount < reorderProbeCount)
	timestamp, hasJumped := clock.convert(&r.clock, p.packet.DecodeTime, p.packet.ArrivedAt, mayPrecede)
	r.isReordered = r.isReordered || mayPrecede && timestamp < r.clock.latest
	if decodeTime = timestamp; !r.hasOffsets {
		// The extractor mistakes some irregular order counts for reordering, which would add delay.
		if extracted := r.extractDecodeTime(p, timestamp); r.isReordered || r.pictureCount < reorderProbeCount {
			decodeTime, compositionOffset = extracted, timestamp-extracted
		}
	}
	if earliest := r.lastDecodeTime + time.Millisecond; r.pictureCount > 0 && decodeTime < earliest {
		if r.isReordered || compositionOffset > earliest-decodeTime {
			compositionOffset -= earliest - decodeTime
		}
		decodeTime = earliest
	}
	r.lastDecodeTime = decodeTime
	r.pictureCount++
	return decodeTime, compositionOffset, hasJumped || decodeTime != timestamp
}

func (r *videoRetimer) extractDecodeTime(p *picture, presentationTime time.Duration) time.Duration {
	if r.extractor == nil && p.isJoinPoint {
		r.extractor = &h264.DTSExtractor{}
		r.extractor.Initialize()
	}
	if r.extractor == nil {
		return presentationTime
	}
	presentationTicks := media.DurationToTicks(presentationTime, media.VideoTimescale)
	ticks, err := r.extractor.Extract(p.units, presentationTicks)
	delay := media.TicksToDuration(presentationTicks-ticks, media.VideoTimescale)
	if err != nil || delay.Abs() > publish.MaxCompositionOffset {
		r.extractor = nil
		return presentationTime
	}
	return presentationTime - delay
}
