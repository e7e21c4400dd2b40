package timeline

import "github.com/sobel-market/livedge/internal/media"

// The time of frames that a host has left to its backlog gets an entry without
// their track. Inside a present part, silence or a longer picture would hide the gap from viewers.

// skipsFramesAfter reports whether frames are missing between previous and f, and so is their time.
func (f *frame) skipsFramesAfter(previous *frame) bool {
	return f.Number > previous.Number+1 && f.findPosition() >= previous.findEnd()+minCutDuration
}

// startsAfterSkip reports whether frames are missing between the latest entry's part of input and its first pending frame, and so is their time.
func (c *Cutter) startsAfterSkip(input *input, next *cut) bool {
	if len(input.pending) == 0 || input.pending[0].Number <= input.nextInPart || next.isDiscontinuous || !c.wasPresent(input.track) {
		return false
	}
	position := input.pending[0].findPosition()
	if input.track == media.TrackAudio {
		return next.layout[media.TrackAudio] != nil && next.findAudioIndex(position) > 0
	}
	return position >= next.start+minCutDuration
}
