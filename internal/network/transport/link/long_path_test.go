package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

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
