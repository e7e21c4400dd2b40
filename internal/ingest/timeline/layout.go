package timeline

import (
	"cmp"
	"slices"

	"github.com/sobel-market/livedge/internal/media"
)

// layout has the format of each track of an entry, and nil for the other tracks.
type layout [media.TrackCount]*format

func (l *layout) countTracks() (count int) {
	for _, format := range l {
		if format != nil {
			count++
		}
	}
	return count
}

// startCut returns the next entry of a session with an offset, without its end. The layout changes only at a discontinuity.
// A frame with another format starts one, and so does a higher discontinuity number once no track continues with a lower one.
func (c *Cutter) startCut() cut {
	session := c.session
	next := cut{start: c.findHead(), layout: c.layout, isDiscontinuous: session.state == stateAnchored, discontinuity: session.discontinuity}
	var lowest *frame
	for input := range session.listInputs() {
		if len(input.pending) > 0 && input.pending[0].findPosition() < next.start+maxEdgeMismatch {
			first := input.pending[0]
			if next.isDiscontinuous = next.isDiscontinuous || !next.hasFormatOf(first); lowest == nil || first.Discontinuity < lowest.Discontinuity {
				lowest = first
			}
		}
	}
	if lowest != nil && (lowest.Discontinuity > next.discontinuity || c.hasRemovedTrack(lowest.Discontinuity)) {
		next.isDiscontinuous = true
	}
	if next.isDiscontinuous {
		next.layout = layout{}
		for input := range session.listInputs() {
			if next.layout[input.track] = input.format; len(input.pending) > 0 {
				next.layout[input.track], next.discontinuity = input.pending[0].format, max(next.discontinuity, input.pending[0].Discontinuity)
			}
		}
	}
	next.audioStart = c.findAudioStart(next.layout[media.TrackAudio])
	return next
}

// hasRemovedTrack reports whether the layout has a track that the host removed before discontinuity.
func (c *Cutter) hasRemovedTrack(discontinuity uint32) bool {
	return slices.ContainsFunc(c.session.inputs[:], func(input *input) bool {
		return input != nil && c.layout[input.track] != nil && input.format == nil && len(input.pending) == 0 && input.latest.Discontinuity < discontinuity
	})
}

func (n *cut) hasFormatOf(candidate *frame) bool {
	return candidate.format.isSame(n.layout[candidate.Track])
}

// findDeclaredLayout returns the tracks that the session has declared, or has late frames of.
func (c *Cutter) findDeclaredLayout() (declared layout) {
	for track := range declared {
		if input := c.findInput(media.Track(track)); input != nil {
			if declared[track] = input.format; len(input.pending) > 0 {
				declared[track] = input.pending[0].format
			}
		}
	}
	for _, queue := range c.backlog.queues {
		for _, late := range queue {
			declared[late.Track] = cmp.Or(declared[late.Track], late.format)
		}
	}
	return declared
}

// findAudioStart returns the position of the next audio part in samples, if it has format.
// At a new sample rate, the grid of audio frames passes through the first pending one.
func (c *Cutter) findAudioStart(format *format) int64 {
	if format == nil {
		return 0
	}
	sampleRate := format.description.Timescale
	if end, isContinuous := c.findAudioEnd(sampleRate); isContinuous {
		return end
	}
	start := media.DurationToTicks(c.findHead(), sampleRate)
	if audio := c.findInput(media.TrackAudio); audio != nil && len(audio.pending) > 0 && c.session.state != stateUnmapped {
		position := audio.pending[0].findPosition()
		return media.DurationToTicks(position, sampleRate) - max(media.FindAudioFrameIndex(position, start, sampleRate), 0)*media.AudioFrameSamples
	}
	return start
}

// findAudioEnd returns the end of the latest entry's audio in samples, if that has sampleRate.
func (c *Cutter) findAudioEnd(sampleRate uint32) (end int64, found bool) {
	if c.last == nil {
		return 0, false
	}
	audio, _ := c.last.FindTrack(media.TrackAudio)
	return audio.StartTicks + audio.DurationTicks, audio.Timescale == sampleRate
}
