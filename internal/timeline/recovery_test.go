package timeline

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
