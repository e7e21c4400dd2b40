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
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func addLag(frames []*hostFrame, lag time.Duration) []*hostFrame {
	for _, frame := range frames {
		frame.sendAt += lag
	}
	return frames
}

// publishDeclared is publish for a host that declares every track at once.
func (s *simulation) publishDeclared(tracks ...[]*hostFrame) {
	s.declarationWindow = MaxTrackLag
	s.publish(tracks...)
}

func TestConstantLagLosesNoLiveFrameAcrossFailovers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newSimulation(t)
			s.random = rand.New(rand.NewPCG(seed, 1))
			lag := time.Duration(s.random.Int64N(2500)) * time.Millisecond
			for at := lag + time.Second; at < showLength; at += time.Duration(s.random.Int64N(3000)) * time.Millisecond {
				s.failovers = append(s.failovers, at)
			}
			tracks := [][]*hostFrame{generateAudio(48000, 0, showLength), generateVideo(30, 30, 0, showLength)}
			addLag(tracks[seed%2], lag)
			s.publishDeclared(tracks...)
			summary := s.finish(true)
			requireAllLive(t, summary)
			assert.Zero(t, summary.silentCount)
			assert.Zero(t, summary.discontinuityCount)
		})
	}
}

func TestLaggingVideoResumesAtItsFirstKeyframe(t *testing.T) {
	s := newSimulation(t)
	s.publishDeclared(generateAudio(48000, 0, showLength), addLag(removeFrames(generateVideo(30, 30, 0, showLength), 4100*time.Millisecond, 7990*time.Millisecond), time.Second))
	requireAllLive(t, s.finish(true))
	assert.Less(t, s.findLongestPause(), 400*time.Millisecond)
}

func TestOneLateBurstOfVideoDoesNotMakeAudioWaitLater(t *testing.T) {
	s := newSimulation(t)
	video := delayFrames(removeFrames(generateVideo(30, 30, 0, showLength), 6*time.Second, 9*time.Second), 2*time.Second, 4500*time.Millisecond)
	s.publish(generateAudio(48000, 0, showLength), video)
	assert.Equal(t, noFrames, s.finish(true).discardedCount)
	assert.Less(t, s.findLongestPause(), maxTrackJitter+targetPartDuration)
}

func TestAudioThatLagsTooFarIsStillRecorded(t *testing.T) {
	s := newSimulation(t)
	s.declarationWindow = time.Hour
	s.publish(addLag(generateAudio(48000, 0, showLength), 4*time.Second), generateVideo(30, 30, 0, showLength))
	assert.LessOrEqual(t, s.finish(true).discardedCount[media.TrackAudio], 1)
}

func TestLowFrameRateIsPresentWhileDataIsDelayedAndAcrossFailovers(t *testing.T) {
	for _, dataDelay := range []time.Duration{0, 700 * time.Millisecond} {
		s := newSimulation(t)
		// A new origin cannot repeat a picture that is saved before any entry has its repeat.
		s.failovers = []time.Duration{2700 * time.Millisecond, 7600 * time.Millisecond}
		video := generateVideo(1, 100, 0, showLength)
		for _, frame := range video {
			frame.dataDelay, frame.isPSlice = dataDelay, true
		}
		s.publish(generateAudio(48000, 0, showLength), video)
		requireAllLive(t, s.finish(true))
		assert.Zero(t, s.countEntries(func(entry *media.IndexEntry) bool { return !entry.Tracks[1].Present && !entry.Hold }))
	}
}

func TestCaptureTimesAreCorrectedOnlyWhereAPlayerCanStart(t *testing.T) {
	s := newSimulation(t)
	audio, video := generateAudio(48000, 0, showLength), generateVideo(30, 60, 0, showLength)
	for _, frame := range slices.Concat(audio, video) {
		drift := frame.capturedAt / 100
		frame.capturedAt, frame.sendAt = frame.capturedAt+drift, frame.sendAt+drift
	}
	s.publish(audio, video)
	s.finish(false)
	correctionCount := 0
	for position, record := range s.records[1:] {
		if previous, entry := &s.records[position].Entry, &record.Entry; entry.CaptureTime.Sub(previous.CaptureTime.Add(previous.Duration)).Abs() > time.Microsecond {
			assert.True(t, entry.PartInSegment == 0 && entry.Tracks[1].Keyframe, "entry %d", position+1)
			correctionCount++
		}
	}
	assert.Equal(t, 2, correctionCount, "each keyframe interval drifts by 20 ms, which alone is not corrected")
}

func TestKeyframeStartsASegmentUnlessOneJustDid(t *testing.T) {
	s := newSimulation(t)
	s.publish(generateAudio(48000, 0, showLength), generateVideo(30, 36, 0, showLength))
	s.finish(true)
	assert.Zero(t, s.countEntries(func(entry *media.IndexEntry) bool { return entry.Tracks[1].Keyframe && entry.PartInSegment != 0 }))
}

func TestBitrateAboveTheLimitIsRefused(t *testing.T) {
	for bitrate, expectedCount := range map[int]int{140_000_000: 90, 600_000_000: 9} {
		s := newSimulation(t)
		s.cutter.Start(publish.Start{Session: uint64(testStart.UnixMicro())}, testStart)
		require.NoError(t, s.cutter.Configure(*newVideoConfig(media.TrackVideo0, 32, 32)))
		acceptedCount := 0
		for number, frame := range generateVideo(30, 30, 0, 3*time.Second) {
			// The frames arrive at once, as a backlog does.
			frame.Number, frame.Size = uint64(number), bitrate/8/30
			if err := s.cutter.AddFrame(frame.Frame, testStart.Add(3*time.Second)); err != nil {
				assert.ErrorContains(t, err, "exceeds the limit of 150 Mbit/s")
				break
			}
			acceptedCount++
		}
		assert.Equal(t, expectedCount, acceptedCount)
	}
}

func TestReorderedVideoAtALowFrameRateIsLive(t *testing.T) {
	video := generateVideo(1, 250, 0, 15*time.Second)
	for _, frame := range video {
		frame.isPSlice, frame.CompositionOffset = true, 2*time.Second
	}
	s := newSimulation(t)
	s.publish(generateAudio(48000, 0, 15*time.Second), video)
	assert.Equal(t, len(video), s.finish(true).liveCount[media.TrackVideo0])
}

func TestAudioIsAtMostTwoSecondsOldWhileVideoLags(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-5", func(t *testing.T) {
		s := newSimulation(t)
		s.declarationWindow = MaxTrackLag
		s.publish(generateAudio(48000, 0, showLength), addLag(generateVideo(30, 30, 0, showLength), 2500*time.Millisecond))
		s.finish(true)
		assert.Zero(t, s.countEntries(func(entry *media.IndexEntry) bool { return entry.CutDelay > 2*time.Second }))
	})
}
