package fmp4

import (
	"fmt"

	mp4 "github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/sobel-market/livedge/internal/media"
)

// DecodeFragment is the inverse of AppendFragment. It returns no frame for no bytes.
func DecodeFragment(data []byte) (frames []media.Frame, err error) {
	var fragments mp4.Parts
	if err := fragments.Unmarshal(data); err != nil {
		return nil, fmt.Errorf("decode a %d-byte fMP4 fragment: %w", len(data), err)
	}
	for _, fragment := range fragments {
		for _, track := range fragment.Tracks {
			decodeTime := int64(track.BaseTime)
			for _, sample := range track.Samples {
				frames = append(frames, media.Frame{
					DecodeTime: decodeTime, Duration: int64(sample.Duration), CompositionOffset: int64(sample.PTSOffset),
					Keyframe: !sample.IsNonSyncSample, Data: sample.Payload,
				})
				decodeTime += int64(sample.Duration)
			}
		}
	}
	return frames, nil
}
