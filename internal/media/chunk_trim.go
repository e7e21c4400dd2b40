package media

import "fmt"

// TrimBefore returns c without the frames before number, which must be less than EndFrame. It returns c itself if that has none.
func (c *Chunk) TrimBefore(number uint64) (*Chunk, error) {
	if number <= c.FirstFrame {
		return c, nil
	}
	frames, err := DecodeFrames(nil, c.Payload)
	if err != nil {
		return nil, err
	}
	if len(frames) != c.FrameCount {
		return nil, fmt.Errorf("chunk has %d frames, expected FrameCount %d", len(frames), c.FrameCount)
	}
	frames = frames[number-c.FirstFrame:]
	trimmed, removedTicks := *c, frames[0].DecodeTime-c.StartTicks
	trimmed.FirstFrame, trimmed.FrameCount, trimmed.Keyframe, trimmed.Payload = number, len(frames), frames[0].Keyframe, nil
	trimmed.StartTicks, trimmed.DurationTicks = frames[0].DecodeTime, c.DurationTicks-removedTicks
	trimmed.CaptureTime = c.CaptureTime.Add(TicksToDuration(removedTicks, c.Timescale))
	for _, frame := range frames {
		trimmed.Payload = frame.AppendTo(trimmed.Payload)
	}
	return &trimmed, nil
}
