package timing

import "time"

// An origin has no use for an audio frame until it cuts, or streams the next video frame. A host
// therefore sends audio with the next video frame's header, unless a cut is likely to be waiting for it.

const (
	// MaxAudioDeferral is the longest time after a video frame in which audio waits for the next one.
	MaxAudioDeferral = 70 * time.Millisecond
	// cutInterval is the usual distance of the origin's cuts from a keyframe and from each other.
	cutInterval = 200 * time.Millisecond
	// cutTolerance covers frame rates such as 29.97, whose cuts drift from cutInterval by 1 ms a second.
	cutTolerance = 3 * time.Millisecond
)

// CompletesPart reports whether an audio frame that lasts audioDuration, and starts sinceKeyframe after
// the latest keyframe, may be the last of a part. That is the frame whose end is nearest to the cut.
func CompletesPart(sinceKeyframe, audioDuration time.Duration) bool {
	untilCut := cutInterval - sinceKeyframe%cutInterval
	return sinceKeyframe < 0 || (untilCut-audioDuration).Abs() <= audioDuration/2+cutTolerance
}
