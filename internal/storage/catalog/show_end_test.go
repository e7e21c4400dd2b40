package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/storage/recording"
)

func TestShowEndsAfterTheLastFrameOfAHostThatOutlastsItsSuccessor(t *testing.T) {
	successor := func() *recording.Run { return newRun(4*time.Second, 0, 2*time.Second, false) }
	for name, test := range map[string]struct {
		runs                   []*recording.Run
		writeTime, expectedEnd time.Duration
	}{
		"live frames":         {[]*recording.Run{newRun(0, 0, 10*time.Second, false), successor()}, 11 * time.Second, 10 * time.Second},
		"a backlog":           {[]*recording.Run{newRun(0, 0, 3*time.Second, false), successor(), newRun(0, 3100*time.Millisecond, 10*time.Second, true)}, 11 * time.Second, 10 * time.Second},
		"a step of the clock": {[]*recording.Run{newRun(0, 0, 10*time.Second, false), successor()}, 7 * time.Second, 6 * time.Second},
	} {
		show := &Show{Timeline: newTimeline(0, firstStart)}
		for _, run := range test.runs {
			run.Record.Entry.CaptureTime = firstStart.Add(test.writeTime)
			show.Timeline.addRun(run, true)
			show.updateTimes()
		}
		require.WithinDuration(t, firstStart.Add(test.expectedEnd), show.End, 100*time.Millisecond, name)
	}
}
