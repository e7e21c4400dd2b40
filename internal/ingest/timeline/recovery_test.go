package timeline

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func TestShowContinuesFromTheLastRecordAlone(t *testing.T) {
	for _, hasEnded := range []bool{true, false} {
		t.Run(fmt.Sprint("ended=", hasEnded), func(t *testing.T) {
			s := newSimulation(t)
			s.publish(generateAudio(48000, 0, 2500*time.Millisecond), generateVideo(30, 30, 0, 2500*time.Millisecond))
			s.finish(hasEnded)
			recordCount := len(s.records)
			last := s.records[recordCount-1].Entry
			require.NotZero(t, last.PartInSegment)

			options := s.cutter.options
			options.NextIndex, options.Tail = last.Index+1, s.records[recordCount-1:]
			var err error
			s.cutter, err = NewCutter(options, s.getTime())
			require.NoError(t, err)
			s.publish(generateAudio(48000, 20*time.Second, 23*time.Second), generateVideo(30, 30, 20*time.Second, 23*time.Second))
			requireAllLive(t, s.finish(true))

			next := s.records[recordCount].Entry
			require.Equal(t, last.End(), next.Start)
			require.Equal(t, last.Segment+1, next.Segment)
			require.Equal(t, last.DiscontinuitySequence+1, next.DiscontinuitySequence)
			require.Len(t, next.Configs, 2)
		})
	}
}

func TestFramesResentToANewGenerationAreSavedButNotLive(t *testing.T) {
	const resumedAt = 3 * time.Second
	s := newSimulation(t)
	s.hasChangedGeneration = true
	audio, video := generateAudio(48000, 0, 6*time.Second), generateVideo(30, 30, 0, 6*time.Second)
	for _, frame := range slices.Concat(audio, video) {
		// The backlog takes 1 s to arrive, and the origin fails halfway through it.
		frame.sendAt = max(frame.sendAt, resumedAt+frame.capturedAt/3)
	}
	s.failovers = []time.Duration{resumedAt + 500*time.Millisecond}
	s.publish(audio, video)
	summary := s.finish(true)
	require.Zero(t, summary.discardedCount)
	for _, record := range s.records {
		entry := &record.Entry
		switch capturedAt := entry.CaptureTime.Sub(testStart); {
		case capturedAt < resumedAt:
			require.True(t, entry.Hold && !entry.Tracks[0].Present && !entry.Tracks[1].Present, "entry at %s", capturedAt)
		case capturedAt > resumedAt+900*time.Millisecond && !entry.EndOfShow:
			// The first keyframe after the failover is at 4 s.
			hasPicture := capturedAt+entry.Duration > 4*time.Second+media.TimestampTolerance
			require.True(t, !entry.Hold && entry.Tracks[0].Present && entry.Tracks[1].Present == hasPicture, "entry at %s", capturedAt)
		}
	}
}

func TestLaggingAudioThatIsResentToANewGenerationIsSaved(t *testing.T) {
	for _, jump := range []time.Duration{0, time.Minute} {
		audio, video := addLag(generateAudio(48000, 5*time.Second, showLength), 2*time.Second), generateVideo(30, 30, 5600*time.Millisecond, showLength)
		addTimestampJump(jump, audio, video)
		s := newSimulation(t)
		s.hasChangedGeneration = true
		s.publish(delayFrames(audio, 0, 10*time.Second), delayFrames(video, 0, 10*time.Second))
		require.Zero(t, s.finish(true).discardedCount, "jump %s", jump)
		require.Less(t, s.checkFrames().maxCaptureError, oneFrame, "jump %s", jump)
	}
}
