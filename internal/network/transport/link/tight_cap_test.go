package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// Sixteen senders of unequal size and distance feed one relay, with large packets. All of them probe for video at once, which overflows the queue.
func TestAudioThatBarelyFitsASharedCapStaysTimely(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-30", checkAudioUnderATightCap)
}

func checkAudioUnderATightCap(t *testing.T) {
	const audioShare, audioMbpsWithHeaders = 0.93, 0.0715
	n := newNetwork(t, 0)
	var loads []*workload
	totalCount := 0
	for index := range 16 {
		roundTrip, channelCount := []time.Duration{118, 146, 118, 146, 198, 284, 328, 146}[index%8]*ms, []int{50, 50, 40, 40, 5, 4, 3, 20}[index%8]
		w := n.startWorkload(roundTrip, func(config *Config) { config.MaxPacketBytes = 59_000 })
		w.sender.SetBatchInterval(4 * ms)
		w.addChannels(channelCount, []float64{0.066, 0.072, 0.08})
		loads, totalCount = append(loads, w), totalCount+channelCount
	}
	n.during(faultStart, faultEnd, conditions{mbps: float64(totalCount) * audioMbpsWithHeaders / audioShare})
	n.runUntil(faultEnd + 4*time.Second)
	require.LessOrEqual(t, summarize(loads, Audio, faultStart+onsetTime, faultEnd).getPercentile(100), maxAudioDelay)
}
