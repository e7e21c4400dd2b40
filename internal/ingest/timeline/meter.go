package timeline

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// bitrateDecay gives measured bitrates a time constant of 50 parts.
	bitrateDecay = 0.98
	// burstWindow is the time constant of burstBitrate. From burstRatio times the mean, it shows that the picture has changed.
	burstWindow = time.Second
	burstRatio  = 1.5
	// inheritedWindow is the weight of an earlier origin's bitrate, which keeps the first keyframe from doubling the mean.
	inheritedWindow = 4 * time.Second
	// minKeyframeWindow is the least time over which the first keyframe counts. It is below any usual keyframe
	// interval, because an encoder at a constant bitrate makes the pictures after that keyframe smaller than later ones.
	minKeyframeWindow = 600 * time.Millisecond
	// frameRateDecay gives the frame rate of a transcoder's source a time constant of 10 parts.
	frameRateDecay = 0.9
	// minLongIntervalCount distinguishes a low frame rate from one gap.
	minLongIntervalCount = 2
)

// trackMeter measures the live frames of one track.
type trackMeter struct {
	// lastDecodeTime is valid if hasFrames is true.
	hasFrames      bool
	lastDecodeTime time.Duration
	// frameInterval is the mean of the last regularCount intervals, which were about equal.
	frameInterval time.Duration
	regularCount  int
	// regularInterval is the latest frameInterval with a regularCount of minRegularCount or more, or 0.
	regularInterval time.Duration
	// longestInterval is a decaying maximum of the frame intervals. It is 0 until the second frame.
	longestInterval time.Duration
	// isReordered is true once a frame had a composition offset.
	isReordered bool
	// longIntervalCount is the number of latest intervals that were longer than a part.
	longIntervalCount int
	// isRecovered is true while lastDecodeTime is an estimate from an earlier origin's entry.
	isRecovered                      bool
	lag                              lagMeter
	lastKeyframeAt, keyframeInterval time.Duration
	// recentBits and recentSeconds are decaying sums over the track's parts.
	recentBits, recentSeconds float64
	// keyframeSize is that of the latest keyframe in a part, in bytes.
	keyframeSize int
	// burstBitrate is the recent bitrate of the pictures that are not keyframes.
	burstBitrate float64
	// countedFrames and countedSeconds are the same with frameRateDecay.
	countedFrames, countedSeconds float64
}

// addFrame takes a frame and the session's largest decode time.
func (m *trackMeter) addFrame(added *frame, lead time.Duration) {
	if !m.hasFrames {
		m.hasFrames, m.lastDecodeTime, m.lastKeyframeAt = true, added.DecodeTime, added.DecodeTime
		// An encoder delays its first picture by a frame interval for each level of B-frames, which are at most two.
		m.longIntervalCount = int(added.CompositionOffset / targetPartDuration)
	} else if added.DecodeTime-m.lastDecodeTime > targetPartDuration {
		m.longIntervalCount++
	} else if !m.isRecovered {
		m.longIntervalCount = 0
	}
	m.lastDecodeTime, m.isRecovered = min(m.lastDecodeTime, added.DecodeTime), false
	m.lag.addFrame(lead, added.DecodeTime, m.lastDecodeTime)
	m.isReordered = m.isReordered || added.CompositionOffset != 0
	interval := added.DecodeTime - m.lastDecodeTime
	if interval == 0 {
		return
	}
	if (interval - m.frameInterval).Abs() > media.TimestampTolerance {
		m.regularCount = 0
	}
	m.regularCount = min(m.regularCount+1, 32)
	m.frameInterval += (interval - m.frameInterval) / time.Duration(m.regularCount)
	if m.regularCount >= minRegularCount {
		m.regularInterval = m.frameInterval
	}
	m.lastDecodeTime = added.DecodeTime
	m.addInterval(interval)
	if sinceKeyframe := added.DecodeTime - m.lastKeyframeAt; added.Track.IsVideo() && added.Keyframe {
		m.keyframeInterval, m.lastKeyframeAt = sinceKeyframe, added.DecodeTime
	} else if added.Track.IsVideo() {
		m.keyframeInterval = max(m.keyframeInterval, sinceKeyframe)
		window := max(interval, burstWindow).Seconds()
		m.burstBitrate += (float64(8*added.Size) - m.burstBitrate*interval.Seconds()) / window
	}
}

// isPushOnly reports whether the track is reordered at a low frame rate. hls.js stalls on its repeats, which stops the audio too.
func (m *trackMeter) isPushOnly() bool {
	return m.isReordered && m.longIntervalCount >= minLongIntervalCount
}

func (m *trackMeter) addInterval(interval time.Duration) {
	m.longestInterval = max(interval, m.longestInterval*7/8)
}

func (m *trackMeter) addPart(frames []*frame, duration time.Duration) {
	m.recentBits, m.recentSeconds = m.recentBits*bitrateDecay, m.recentSeconds*bitrateDecay+duration.Seconds()
	m.countedFrames, m.countedSeconds = m.countedFrames*frameRateDecay+float64(len(frames)), m.countedSeconds*frameRateDecay+duration.Seconds()
	for _, source := range frames {
		if m.recentBits += float64(8 * source.Size); source.Track.IsVideo() && source.Keyframe {
			m.keyframeSize = source.Size
		}
	}
	if m.burstBitrate*m.recentSeconds > burstRatio*m.recentBits {
		// The mean restarts, since the parts of a still picture would keep it too low for 10 s and more.
		m.restartMean(m.burstBitrate, burstWindow)
	}
}

// restartMean replaces the measured parts by duration of media at bitrate.
func (m *trackMeter) restartMean(bitrate float64, duration time.Duration) {
	m.recentBits, m.recentSeconds = bitrate*duration.Seconds(), duration.Seconds()
}

func (m *trackMeter) measureBitrate() int {
	if m.recentSeconds == 0 {
		return 0
	}
	// The first part alone, which is mostly its keyframe, has up to five times the bitrate.
	excessBits := min(float64(8*m.keyframeSize), m.recentBits) * max(0, 1-m.recentSeconds/minKeyframeWindow.Seconds())
	return int((m.recentBits - excessBits) / m.recentSeconds)
}
