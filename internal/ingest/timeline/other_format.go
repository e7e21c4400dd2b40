package timeline

import (
	"slices"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
)

// Hold entries name the audio format that the host had when it fell silent. If its backlog has another
// one, those frames state it in an ADTS header. Their times are in the entry's timescale, but not on its grid.

// addOtherFormatFrame puts audio in another format than the session's into its open slot, and reports whether it has one.
func (c *Cutter) addOtherFormatFrame(input *input, added *frame) bool {
	added.hasOtherFormat = true
	target := c.session.findOtherFormatSlot(input, added)
	if target != nil {
		input.nextUnassigned = added.Number + 1
		c.addLateFrame(input, target, added)
	}
	return target != nil
}

// findOtherFormatSlot sets the position of added, and returns the open slot that takes it, or nil.
func (s *session) findOtherFormatSlot(input *input, added *frame) *slot {
	timescale := uint32(media.VideoTimescale)
	if s.audioFormat != nil {
		timescale = s.audioFormat.description.Timescale
	}
	added.audioTicks = media.DurationToTicks(added.DecodeTime+s.offset, timescale)
	return input.findOpenSlot(added, 0)
}

func (s *slot) hasOtherFormat() bool {
	return slices.ContainsFunc(s.frames, func(source *frame) bool { return source.hasOtherFormat })
}

// encodeMixedAudio is encodeAudio for a slot with frames in another format. It skips none of them.
func encodeMixedAudio(target *slot) (payload []byte) {
	if target.isUndeclared {
		target.convertToSampleRate()
	}
	measureDuration := func(source *frame) int64 {
		return media.AudioFrameSamples * int64(target.timescale) / int64(source.format.description.Timescale)
	}
	first := target.frames[0]
	ticks := first.audioTicks - max(first.audioTicks-target.startTicks-measureDuration(first)/2, 0)/measureDuration(first)*measureDuration(first)
	appendFrame := func(source *frame, data []byte) {
		if source.hasOtherFormat {
			data = bitstream.AddADTSHeader(source.format.config.Data, data)
		}
		payload = media.Frame{DecodeTime: ticks, Duration: measureDuration(source), Keyframe: true, Data: data}.AppendTo(payload)
		ticks += measureDuration(source)
	}
	appendSilence := func(source *frame, endTicks int64) {
		for ticks+measureDuration(source)*3/4 < endTicks {
			appendFrame(source, source.format.silentFrame)
		}
	}
	for _, source := range target.frames {
		appendSilence(source, source.audioTicks)
		appendFrame(source, source.Data)
	}
	appendSilence(target.frames[len(target.frames)-1], target.endTicks)
	return payload
}
