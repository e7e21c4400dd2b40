package timeline

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func TestCutsReturnToFramesWhenVideoStartsBetweenTwoCuts(t *testing.T) {
	for _, frameRate := range []float64{10, 15, 20, 24, 25} {
		for videoStart := time.Duration(0); videoStart < 100*time.Millisecond; videoStart += 9 * time.Millisecond {
			t.Run(fmt.Sprint(frameRate, " fps from ", videoStart), func(t *testing.T) {
				s, video := newSimulation(t), generateVideo(frameRate, 2*int(frameRate), videoStart, 6*time.Second)
				s.publish(generateAudio(48000, 0, 6*time.Second), video)
				requireAllLive(t, s.finish(true))
				for _, record := range s.records[10 : len(s.records)-3] {
					state, err := record.DecodeOriginState()
					require.NoError(t, err)
					position := state.FindPart(media.TrackVideo0).DecodeTimes[0] + state.Offset
					require.InDelta(t, record.Entry.Start, position, float64(media.TimestampTolerance), "first frame of entry %d", record.Entry.Index)
				}
			})
		}
	}
}
