package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestHostAfterABurstLosesNoFrame(t *testing.T) {
	s := newSimulation(t)
	burst := generateAudio(48000, 0, time.Minute)
	for _, frame := range burst {
		frame.sendAt /= 60
	}
	s.publish(burst)
	assert.WithinDuration(t, s.getTime(), s.cutter.last.CaptureTime, maxCaptureError)
	s.publish(generateAudio(48000, 2*time.Second, 6*time.Second))
	assert.Equal(t, noFrames, s.finish(true).discardedCount)
}

func TestTimelineRecoversFromAClockThatWasAhead(t *testing.T) {
	const step = 10 * time.Minute
	s := newSimulation(t)
	s.now = step
	frames := generateAudio(48000, step, step+6*time.Second)
	s.publish(frames[:100])
	s.advance(s.now + testSaveDelay)
	s.now -= step
	for _, frame := range frames[100:] {
		frame.capturedAt, frame.sendAt = frame.capturedAt-step, frame.sendAt-step
	}
	frames[100].capturedAt += step // The host has not yet seen the step.
	s.sendFrames(frames[100:])
	assert.Equal(t, noFrames, s.finish(true).discardedCount)
}
