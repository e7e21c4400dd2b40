package timeline

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

// The uplink is down from 3 s on. The track starts in the same session, or in the next one.
func TestTrackThatStartsInAnOutageIsSavedAtItsCaptureTimes(t *testing.T) {
	t.Parallel()
	const outageStart, end = 3 * time.Second, 36 * time.Second
	for seed := range uint64(300) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newSimulation(t)
			s.random, s.configuresBeforeResend = rand.New(rand.NewPCG(seed, 0)), true
			drawDuration := func(limit time.Duration) time.Duration {
				return time.Duration(s.random.Int64N(int64(limit))).Round(time.Millisecond)
			}
			generateTrack := func(track media.Track, start, end time.Duration) []*hostFrame {
				if track.IsVideo() {
					return generateFrames(newVideoConfig(track, 320, 180), 30, 30, start, end)
				}
				return generateAudio([]int{44100, 48000}[seed/12%2], start, end)
			}
			pair := [][2]media.Track{{media.TrackVideo0, media.TrackAudio}, {media.TrackAudio, media.TrackVideo0}, {media.TrackVideo0, media.VideoTrack(1)}}[seed%3]
			isNewSession, speed := seed/3%2 == 1, time.Duration([]int{2, 100}[s.random.IntN(2)])
			startTime := outageStart + 100*time.Millisecond + drawDuration(3*time.Second)
			connectTime := startTime + 1500*time.Millisecond + drawDuration(10*time.Second)
			if seed/6%2 == 1 {
				s.failovers = []time.Duration{connectTime + drawDuration(4*time.Second) - time.Second/2}
			}
			tracks := [][]*hostFrame{generateTrack(pair[0], 0, end), addLag(generateTrack(pair[1], startTime, end), time.Duration(s.random.IntN(2))*500*time.Millisecond)}
			if isNewSession {
				s.publish(generateTrack(pair[0], 0, outageStart))
				tracks[0] = generateTrack(pair[0], startTime, end)
			}
			for _, frame := range slices.Concat(tracks...) {
				if frame.sendAt > outageStart {
					frame.sendAt = max(frame.sendAt, connectTime+(frame.sendAt-outageStart)/speed)
				}
			}
			s.publish(tracks...)
			require.Equal(t, noFrames, s.finish(true).discardedCount)
			assert.Less(t, s.checkFrames().maxCaptureError, 2*oneFrame)
		})
	}
}
