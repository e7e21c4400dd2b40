package timeline

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/media"
)

// meteredVideo feeds a trackMeter with pictures whose sizes vary by 30%, and whose keyframes have keyframeShare of the bits.
type meteredVideo struct {
	trackMeter
	random                      *rand.Rand
	frameRate, keyframeDistance int
	keyframeShare               float64
	frameCount                  int
	elapsed                     time.Duration
}

// addMedia returns the highest measurement during duration.
func (v *meteredVideo) addMedia(bitrate float64, duration time.Duration) (highest int) {
	groupBytes := bitrate / 8 * float64(v.keyframeDistance) / float64(v.frameRate)
	for range duration / targetPartDuration {
		v.elapsed += targetPartDuration
		var frames []*frame
		for ; time.Duration(v.frameCount)*time.Second/time.Duration(v.frameRate) < v.elapsed; v.frameCount++ {
			added := &frame{}
			added.Track, added.DecodeTime, added.Keyframe = media.TrackVideo0, time.Duration(v.frameCount)*time.Second/time.Duration(v.frameRate), v.frameCount%v.keyframeDistance == 0
			if added.Size = int(groupBytes * v.keyframeShare); !added.Keyframe {
				added.Size = int(groupBytes * (1 - v.keyframeShare) / float64(v.keyframeDistance-1) * (0.7 + 0.6*v.random.Float64()))
			}
			v.addFrame(added, added.DecodeTime)
			frames = append(frames, added)
		}
		v.addPart(frames, targetPartDuration)
		highest = max(highest, v.measureBitrate())
	}
	return highest
}

func TestMeasuredBitrateFollowsARiseWithinTwoSecondsAndIsSteadyOtherwise(t *testing.T) {
	for _, frameRate := range []int{1, 5, 30, 60} {
		for _, keyframeSeconds := range []int{1, 2, 4} {
			if frameRate*keyframeSeconds < 4 {
				continue
			}
			t.Run(fmt.Sprintf("%d fps, keyframes every %d s", frameRate, keyframeSeconds), func(t *testing.T) {
				video := meteredVideo{random: rand.New(rand.NewPCG(1, uint64(frameRate))), frameRate: frameRate, keyframeDistance: frameRate * keyframeSeconds, keyframeShare: 0.25}
				video.addMedia(15_000, 15*time.Second)
				video.addMedia(2_500_000, 2*time.Second)
				assert.InEpsilon(t, 2_500_000, video.measureBitrate(), 0.5, "2 s after the rise")
				video.addMedia(2_500_000, 20*time.Second)
				assert.InEpsilon(t, 2_500_000, video.addMedia(2_500_000, time.Minute), 0.2, "highest value at a steady bitrate")
			})
		}
	}
}

func TestBitrateIsMeasuredAcrossAFailoverUnlessTheHostDeclaresIt(t *testing.T) {
	const failoverAt, riseAt, pictureSize = 6 * time.Second, 10 * time.Second, 4000
	for _, declaredBitrate := range []int{0, 777_000} {
		video := generateVideo(30, 30, 0, 20*time.Second)
		for _, picture := range video {
			if picture.config.Bitrate, picture.paddingSize = declaredBitrate, pictureSize; picture.capturedAt < riseAt {
				picture.paddingSize /= 10
			}
			if picture.Keyframe {
				picture.paddingSize *= 8
			}
		}
		s := newSimulation(t)
		s.failovers = []time.Duration{failoverAt}
		s.publish(generateAudio(48000, 0, 20*time.Second), video)
		s.finish(true)
		for _, record := range s.records {
			elapsed, expected := record.Entry.CaptureTime.Sub(testStart), 37*8*pictureSize
			if elapsed < riseAt {
				expected /= 10
			}
			if len(record.Entry.Configs) > 0 && (elapsed > 4*time.Second && elapsed < riseAt-time.Second || elapsed > riseAt+5*time.Second) {
				assert.InEpsilon(t, cmp.Or(declaredBitrate, expected), record.Entry.Configs[1].Bitrate, 0.2, "at %v", elapsed)
			}
		}
	}
}

func TestBitrateOfTheFirstPartIsNearThatOfTheShow(t *testing.T) {
	for _, keyframeSeconds := range []int{1, 2, 4} {
		for _, keyframeDuration := range []float64{0.1, 0.3, 0.5} {
			video := meteredVideo{random: rand.New(rand.NewPCG(1, 1)), frameRate: 30, keyframeDistance: 30 * keyframeSeconds, keyframeShare: keyframeDuration / float64(keyframeSeconds)}
			assert.InEpsilon(t, 2_500_000, video.addMedia(2_500_000, targetPartDuration), 0.7, "keyframes of %.1f s every %d s", keyframeDuration, keyframeSeconds)
		}
	}
}
