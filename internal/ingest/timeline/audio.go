package timeline

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// Audio parts are contiguous, so their frames lie on one grid. The host keeps its frames
// a whole number of frame durations apart, and each takes the nearest position on that grid.

func countMaxAudioFrames(sampleRate uint32) int64 {
	return int64(media.MaxPartDuration) * int64(sampleRate) / int64(time.Second) / media.AudioFrameSamples
}

// findAudioIndex returns the index in the entry's audio part of a frame at position.
func (n *cut) findAudioIndex(position time.Duration) int64 {
	return media.FindAudioFrameIndex(position, n.audioStart, n.layout[media.TrackAudio].description.Timescale)
}

// countAudioFrames returns the length of the entry's audio part if the entry ends at end.
func (n *cut) countAudioFrames(end time.Duration) int64 {
	return min(max(n.findAudioIndex(end), 1), countMaxAudioFrames(n.layout[media.TrackAudio].description.Timescale))
}

// measureAudio returns the length of the entry's audio part in frames, and how many pending frames of audio it takes.
// The part ends with the last pending frame, so that the next one is on time.
func (n *cut) measureAudio(audio *input) (length int64, frameCount int) {
	if length = n.countAudioFrames(n.end); n.isHold {
		return length, 0
	}
	for frameCount < len(audio.pending) && n.mayAppend(audio, frameCount) && n.findAudioIndex(audio.pending[frameCount].findPosition()) < length {
		frameCount++
	}
	if frameCount > 0 && frameCount == len(audio.pending) {
		length = n.findAudioIndex(audio.pending[frameCount-1].findPosition()) + 1
	}
	return length, frameCount
}

// encodeAudio returns the payload of the entry's audio part, with silence at each position that has no frame.
func (n *cut) encodeAudio(frames []*frame, trackEntry media.TrackEntry) []byte {
	stored := make([]media.Frame, 0, 24)
	for index := range trackEntry.DurationTicks / media.AudioFrameSamples {
		data := n.layout[media.TrackAudio].silentFrame
		if len(frames) > 0 && n.findAudioIndex(frames[0].findPosition()) == index {
			data, frames = frames[0].Data, frames[1:]
		}
		stored = append(stored, media.Frame{Keyframe: true, Data: data})
	}
	return media.BuildPayload(trackEntry, stored)
}
