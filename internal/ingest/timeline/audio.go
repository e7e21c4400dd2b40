package timeline

import "github.com/sobel-market/livedge/internal/media"

const (
	// maxAudioError is the smoothed difference between an audio frame's
	// timestamp and its position at which a frame is inserted or skipped, in
	// samples. It exceeds half a frame, so that corrections cannot alternate.
	maxAudioError = media.AudioFrameSamples * 6 / 10
	// maxAudioJitter is the difference that is corrected without smoothing.
	maxAudioJitter = media.AudioFrameSamples * 5 / 2
	// maxAudioFramesPerSlot is the width of slot.skippedMask.
	maxAudioFramesPerSlot = 64
)

// audioAligner puts audio frames exactly AudioFrameSamples apart, and keeps
// them near their timestamps. It leaves a position empty when the audio
// device's clock is slow, and skips a frame when it is fast. The error
// therefore stays under one frame, however long the show is.
type audioAligner struct {
	// nextTicks is the position after the last frame.
	nextTicks int64
	// nextNumber is the frame that continues at nextTicks, if isContinuous is true.
	nextNumber    uint64
	isContinuous  bool
	smoothedError int64
}

// resumeAtSlot takes added, whose timestamp is at ticks in the mapping with discontinuityIndex, before alignFrame. An origin acknowledges whole
// slots, so a frame after acknowledged ones starts a slot. Rounding its timestamp could give another position than that origin did.
func (a *audioAligner) resumeAtSlot(added *frame, ticks int64, slots []*slot, discontinuityIndex uint64) {
	if !added.followsAcknowledgedFrame || a.isContinuous && a.nextNumber == added.Number {
		return
	}
	minDistance := int64(maxAudioJitter)
	for _, candidate := range slots {
		distance := max(ticks-candidate.startTicks, candidate.startTicks-ticks)
		if distance < minDistance && candidate.count == 0 && candidate.mayTakeFrame(added, discontinuityIndex) {
			*a, minDistance = audioAligner{nextTicks: candidate.startTicks, nextNumber: added.Number, isContinuous: true}, distance
		}
	}
}

// alignFrame sets the position of added, whose timestamp is at ticks.
func (a *audioAligner) alignFrame(added *frame, ticks int64) {
	difference := ticks - a.nextTicks
	switch {
	case !a.isContinuous || added.Number != a.nextNumber || difference > maxAudioJitter:
		a.nextTicks += roundToAudioFrames(difference) * media.AudioFrameSamples
		a.smoothedError = ticks - a.nextTicks
	case difference < -maxAudioJitter:
		added.isSkipped = true
	default:
		a.smoothedError += (difference - a.smoothedError) / 8
		if a.smoothedError > maxAudioError {
			a.nextTicks += media.AudioFrameSamples
			a.smoothedError -= media.AudioFrameSamples
		} else if a.smoothedError < -maxAudioError {
			added.isSkipped = true
			a.smoothedError += media.AudioFrameSamples
		}
	}
	a.isContinuous, a.nextNumber = true, added.Number+1
	if !added.isSkipped {
		a.nextTicks += media.AudioFrameSamples
	}
	added.audioTicks = a.nextTicks - media.AudioFrameSamples
}

// roundToAudioFrames returns the nearest whole number of frames in ticks.
func roundToAudioFrames(ticks int64) int64 {
	if ticks < 0 {
		return -roundToAudioFrames(-ticks)
	}
	return (ticks + media.AudioFrameSamples/2) / media.AudioFrameSamples
}

// encodeAudio returns the payload of an audio slot, with silence at each
// position that has no frame, and records the skipped frames in the slot.
func encodeAudio(target *slot) []byte {
	size := 0
	for _, source := range target.frames {
		size += len(source.Data) + 16
	}
	payload, ticks := make([]byte, 0, size), target.startTicks
	appendFrame := func(data []byte) {
		payload = media.Frame{DecodeTime: ticks, Duration: media.AudioFrameSamples, Keyframe: true, Data: data}.AppendTo(payload)
		ticks += media.AudioFrameSamples
	}
	silentFrame := target.frames[0].format.silentFrame
	for index, source := range target.frames {
		if source.isSkipped || source.audioTicks < ticks {
			target.skippedMask |= 1 << index
			continue
		}
		for ticks < source.audioTicks {
			appendFrame(silentFrame)
		}
		appendFrame(source.Data)
	}
	for ticks < target.endTicks {
		appendFrame(silentFrame)
	}
	return payload
}
