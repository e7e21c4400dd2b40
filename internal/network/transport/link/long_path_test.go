package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/network/transport/ratecontrol"
)

// The full queue of a narrow cap is level, and its link sends too few datagrams to show the loss.
func TestRoundTripThatRoseGraduallyIsALongPathOnlyAfterSeconds(t *testing.T) {
	const excess, sampleInterval = time.Second, 100 * ms
	for step, expected := range map[time.Duration]time.Duration{excess / 2: longPathTime, excess / 10: gradualPathTime} {
		var detector longPathDetector
		var feedback ratecontrol.Feedback
		for delay := time.Duration(0); !detector.observe(feedback, delay, 1e4); delay = min(delay+step, excess) {
			feedback.SentAt, feedback.SentCount = feedback.SentAt+sampleInterval, feedback.SentCount+2
		}
		assert.Equal(t, expected, feedback.SentAt-excess/step*sampleInterval, "steps of %s", step)
	}
}

func TestMuchLongerPathCarriesAllMedia(t *testing.T) {
	for _, delay := range []time.Duration{550 * ms, 900 * ms, 1200 * ms} {
		for _, channelCount := range []int{1, 10} {
			t.Run(fmt.Sprintf("%s/%d", delay, channelCount), func(t *testing.T) {
				n := newNetwork(t, 0)
				loads := []*workload{n.startWorkload(20 * ms)}
				loads[0].addChannels(channelCount, topRendition)
				n.during(faultStart, faultEnd, conditions{delay: delay, jitter: 10 * ms})
				n.runUntil(runEnd)
				assert.Zero(t, summarize(loads, Audio, 0, runEnd-time.Second).missingCount)
				assert.Less(t, summarize(loads, Audio, faultStart+2*recoveryTime, faultEnd).getPercentile(100), delay+100*ms)
				assert.Less(t, loads[0].withheldAt, faultStart+keyframeParts*partDuration+recoveryTime, "last time at which video was withheld")
			})
		}
	}
}
