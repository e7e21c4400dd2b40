package timeline

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/media"
)

// A host that is short of CPU stalls often and catches up slowly, and its origin changes meanwhile.
func TestRepeatedStallsAndFailoversLoseNoFrame(t *testing.T) {
	t.Parallel()
	const length = 30 * time.Second
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newSimulation(t)
			s.resumesAtNextFrame, s.random = true, rand.New(rand.NewPCG(seed, 2))
			drawDuration := func(limit time.Duration) time.Duration { return time.Duration(s.random.Int64N(int64(limit))) }
			for at := time.Second + drawDuration(time.Second); at < length; at += drawDuration(8 * time.Second) {
				s.failovers = append(s.failovers, at)
			}
			audio, video := generateAudio([]int{44100, 48000}[seed%2], 0, length), generateVideo([]float64{15, 30}[seed/2%2], 30, 0, length)
			frames := slices.Concat(audio, video)
			slices.SortStableFunc(frames, func(a, b *hostFrame) int { return cmp.Compare(a.sendAt, b.sendAt) })
			var freeAt, sendDuration time.Duration
			for _, frame := range frames {
				if frame.sendAt > time.Second && freeAt-frame.sendAt < 2*time.Second && s.random.IntN(100) == 0 {
					freeAt, sendDuration = max(freeAt, frame.sendAt)+drawDuration(3*time.Second), drawDuration(12*time.Millisecond)
				}
				frame.sendAt, frame.dataDelay = max(frame.sendAt, freeAt), drawDuration(300*time.Millisecond)
				freeAt = frame.sendAt + sendDuration + time.Microsecond
			}
			s.publish(audio, video)
			assert.Equal(t, noFrames, s.finish(true).discardedCount)
		})
	}
}

// A host that is descheduled between two readings of its clock gives one frame a wrong capture time.
func TestOneWrongCaptureTimeLosesNoFrame(t *testing.T) {
	s := newSimulation(t)
	audio := generateAudio(48000, 0, showLength)
	audio[200].captureError = -2 * time.Second
	s.publish(audio, generateVideo(30, 30, 0, showLength))
	summary := s.finish(true)
	requireAllLive(t, summary)
	assert.Zero(t, summary.discontinuityCount)
}

func TestHoldEntriesAreCurrentAfterACongestedUplinkFails(t *testing.T) {
	for _, failovers := range [][]time.Duration{nil, {13 * time.Second}} {
		audio := generateAudio(48000, 0, 4*time.Second)
		for _, frame := range audio {
			frame.sendAt += 4 * max(frame.capturedAt-2*time.Second, 0)
		}
		s := newSimulation(t)
		s.failovers, s.resumesAtNextFrame = failovers, true
		s.publish(audio)
		s.advance(16 * time.Second)
		assert.WithinDuration(t, s.getTime(), s.records[len(s.records)-1].Entry.CaptureTime, time.Second, "failovers %v", failovers)
	}
}

func TestHostWithAConstantDelayIsLiveAgainAfterAStall(t *testing.T) {
	s := newSimulation(t)
	s.publish(delayFrames(addLag(generateAudio(48000, 0, showLength), 4*time.Second), 7*time.Second, 10*time.Second))
	assert.False(t, s.records[len(s.records)-1].Entry.Hold)
}

func TestFailoverDoesNotEndAShowWhoseBacklogIsArriving(t *testing.T) {
	audio := generateAudio(48000, 0, 20*time.Second)
	addLag(audio[100:], 4*time.Second)
	s := newSimulation(t)
	s.failovers, s.resumesAtNextFrame = []time.Duration{18 * time.Second}, true
	s.publish(delayFrames(audio, 17900*time.Millisecond, 21*time.Second))
	assert.Zero(t, s.countEntries(func(entry *media.IndexEntry) bool { return entry.EndOfShow }))
}
