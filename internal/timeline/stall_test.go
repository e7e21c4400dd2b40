package timeline

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// A host that is short of CPU stalls often, and its origin changes meanwhile.
func TestRepeatedStallsAndFailoversLoseNoFrame(t *testing.T) {
	t.Parallel()
	const length = 30 * time.Second
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newSimulation(t)
			s.resumesAtNextFrame = true
			s.random = rand.New(rand.NewPCG(seed, 2))
			drawDuration := func(limit time.Duration) time.Duration { return time.Duration(s.random.Int64N(int64(limit))) }
			for at := time.Second + drawDuration(time.Second); at < length; at += drawDuration(8 * time.Second) {
				s.failovers = append(s.failovers, at)
			}
			audio, video := generateAudio([]int{44100, 48000}[seed%2], 0, length), generateVideo(30, 30, 0, length)
			for from := time.Second; from < length-5*time.Second; from += drawDuration(time.Second) {
				until := from + drawDuration(4*time.Second)
				delayFrames(audio, from, until)
				delayFrames(video, from, until)
				from = until
			}
			s.publish(audio, video)
			assert.Equal(t, noFrames, s.finish(true).discardedCount)
		})
	}
}
