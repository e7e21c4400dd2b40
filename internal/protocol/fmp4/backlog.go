package fmp4

import "github.com/sobel-market/livedge/internal/media"

// EncodeBacklog returns the frames of track in an encoded media.BacklogRecord, as one
// fragment for each run. Their times are the publisher's, and the first is at least 0.
func EncodeBacklog(payload []byte, track media.Track) (fragments []byte, _ error) {
	record, err := media.DecodeBacklogRecord(payload)
	if err != nil {
		return nil, err
	}
	for position, run := range record.Runs {
		if run.Config.Track != track {
			continue
		}
		description, err := Describe(run.Config)
		if err != nil {
			return nil, err
		}
		frames := make([]media.Frame, len(run.Frames))
		for index, frame := range run.Frames {
			frames[index] = media.Frame{
				DecodeTime: media.DurationToTicks(frame.DecodeTime, description.Timescale), CompositionOffset: media.DurationToTicks(frame.CompositionOffset, description.Timescale),
				Keyframe: frame.Keyframe, Data: frame.Data,
			}
			// The last frame has the duration of the one before it.
			if index > 0 {
				frames[index-1].Duration = frames[index].DecodeTime - frames[index-1].DecodeTime
				frames[index].Duration = frames[index-1].Duration
			}
		}
		frames[0].DecodeTime = max(frames[0].DecodeTime, 0)
		fragments = AppendFragment(fragments, uint32(position+1), 1, frames)
	}
	return fragments, nil
}
