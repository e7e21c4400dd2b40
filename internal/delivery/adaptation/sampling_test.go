package adaptation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// catchUp returns a Controller that has sent a backlog of 1 s of the top rendition, at each
// frame as far as the window allows, over a near path of bitrate. It also returns the time.
func catchUp(bitrate float64) (*Controller, time.Duration) {
	const frameDuration = time.Second / 30
	var sample Sample
	c, now, position := New(0, sample, 0, false), time.Duration(0), -time.Second
	for now < 10*time.Second {
		now += frameDuration
		sample.DeliveredBytes = min(sample.WrittenBytes, sample.DeliveredBytes+int64(bitrate/8*frameDuration.Seconds()))
		c.Update(now, sample, &testLadder, Video{Bitrate: testLadder[0], Backlog: min(now, now-frameDuration-position), KeyframeInterval: time.Second})
		for end := sample.WrittenBytes + int64(c.GetWindow(now, testLadder[0])); position < now && sample.WrittenBytes < end; position += frameDuration {
			sample.WrittenBytes += int64(testLadder[0] / 8 * frameDuration.Seconds())
		}
	}
	return c, now
}

func TestBacklogOfAJoinConstrainsOnlyASlowPath(t *testing.T) {
	for bitrate, expected := range map[float64]bool{1e9: false, 20e6: false, 4e6: true} {
		c, now := catchUp(bitrate)
		assert.Equal(t, expected, c.IsConstrained(now), bitrate)
		assert.Equal(t, !expected, c.IsSteady(now), bitrate)
	}
}

func TestSteadyPathTakesAWholePartOfALowBitrateInOneWrite(t *testing.T) {
	const bitrate = 85_000
	const partSize = bitrate / 8 / 5
	steady, now := catchUp(1e9)
	assert.Greater(t, steady.GetWindow(now, bitrate)+int(steady.path.WrittenBytes-steady.path.DeliveredBytes), partSize)
	assert.Less(t, New(0, Sample{}, AudioOnly, false).GetWindow(0, bitrate), partSize, "the window of a response without video limits its audio")
}
