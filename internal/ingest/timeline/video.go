package timeline

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

func toVideoTicks(position time.Duration) int64 {
	return media.DurationToTicks(position, media.VideoTimescale)
}

// placeVideoFrame returns source on the timeline, without a duration. offset maps its decode time to a position.
func placeVideoFrame(source *frame, offset time.Duration) media.Frame {
	return media.Frame{
		DecodeTime: toVideoTicks(source.DecodeTime + offset), CompositionOffset: toVideoTicks(source.CompositionOffset),
		Keyframe: source.Keyframe, Data: source.getStoredData(),
	}
}

// encodeVideo returns the payload of a complete part.
func encodeVideo(part *videoPart) []byte {
	frames := make([]media.Frame, 0, 16)
	for _, source := range part.frames {
		frames = append(frames, placeVideoFrame(source, part.offset))
	}
	return media.BuildPayload(part.trackEntry, frames)
}

// isDecodable reports whether a live viewer can decode first at the start of the next part.
func (c *Cutter) isDecodable(first *frame) bool { return first.Keyframe || c.continuesPart(first) }

// continuesPart reports whether next follows the last picture that live viewers have got.
func (c *Cutter) continuesPart(next *frame) bool {
	return c.wasPresent(next.Track) && next.Number == next.input.nextInPart && next.Number > 0 && next.format.isSame(c.layout[next.Track])
}

// wasPresent reports whether the latest entry has the host's media on track.
func (c *Cutter) wasPresent(track media.Track) bool {
	if !c.IsLive() {
		return false
	}
	trackEntry, _ := c.last.FindTrack(track)
	return trackEntry.Present && !trackEntry.IsDerived
}

// getStoredData returns the data of f as a part or a backlog record holds it.
func (f *frame) getStoredData() []byte {
	if f.Keyframe && f.Track.IsVideo() {
		return f.format.addParameterSets(f.Data)
	}
	return f.Data
}
