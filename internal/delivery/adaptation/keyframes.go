package adaptation

import "time"

// A keyframe is one message, which audio cannot pass. Once audio has waited behind one, the
// rendition counts at the rate that its keyframes need, which can be several times its mean.

const (
	// keyframeMemory is how long a keyframe that has delayed the audio raises its rendition's bitrate.
	keyframeMemory = 2 * time.Minute
	// The lowest rendition needs only lowestKeyframeRatio of that rate, since its keyframes alone are better than no picture.
	// A keyframe is oversized if even that exceeds its rendition's mean, which a constant bitrate with a buffer of 1 s never does.
	lowestKeyframeRatio = 0.5
)

type keyframeLimits struct {
	// bitrates has the rate that each rendition's keyframes need, until expiry.
	bitrates Ladder
	expiry   time.Duration
	// oversized marks the renditions whose keyframes were oversized at the last Update.
	oversized [AudioOnly]bool
	// hasDelayedAudio is true until an Update has compared the path's capacity with the keyframe.
	hasDelayedAudio bool
}

// ObserveDelayedAudio records that audio has waited behind rendition, whose keyframe passes in time at keyframeBitrate.
func (c *Controller) ObserveDelayedAudio(now time.Duration, rendition int, keyframeBitrate float64) {
	if now >= c.keyframes.expiry {
		c.keyframes = keyframeLimits{}
	}
	c.keyframes.bitrates[rendition], c.keyframes.expiry, c.keyframes.hasDelayedAudio = keyframeBitrate, now+keyframeMemory, true
}

// HasOversizedKeyframes reports whether the caller should pass each keyframe of rendition to ObserveKeyframe, also while it sends another.
func (c *Controller) HasOversizedKeyframes(now time.Duration, rendition int) bool {
	return now < c.keyframes.expiry && c.keyframes.oversized[rendition]
}

// ObserveKeyframe renews the limit of a rendition with oversized keyframes, since a trial of them would interrupt the audio.
func (c *Controller) ObserveKeyframe(now time.Duration, rendition int, keyframeBitrate float64) {
	c.keyframes.bitrates[rendition], c.keyframes.expiry = keyframeBitrate, now+keyframeMemory
}

// applyKeyframeLimits returns its arguments with raised bitrates, and leaves a rendition whose next keyframe would interrupt the audio.
func (c *Controller) applyKeyframeLimits(now time.Duration, ladder Ladder, video Video) (*Ladder, Video) {
	limits, lowest := &c.keyframes, ladder.findLowest()
	for rendition, bitrate := range limits.bitrates {
		if ladder[rendition] == 0 {
			continue
		}
		if limits.oversized[rendition] = lowestKeyframeRatio*bitrate > ladder[rendition]; rendition == lowest {
			bitrate *= lowestKeyframeRatio
		}
		if ladder[rendition] = max(ladder[rendition], bitrate); rendition == video.Rendition {
			video.Bitrate = max(video.Bitrate, ladder[rendition])
		}
	}
	if capacity := c.path.getCapacity(now); limits.hasDelayedAudio && capacity > 0 && video.Rendition != AudioOnly {
		needed := limits.bitrates[video.Rendition]
		if limits.hasDelayedAudio = false; video.Rendition == lowest && capacity < needed {
			c.shortTime = now
		}
		if limits.oversized[video.Rendition] && capacity < audioOnlyRatio*lowestKeyframeRatio*needed {
			if video.Rendition >= lowest {
				c.lower(now, AudioOnly)
			} else {
				c.lower(now, ladder.selectRendition(capacity/downHeadroom))
			}
		}
	}
	return &ladder, video
}
