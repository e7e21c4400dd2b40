package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/knownbug"
)

// The proportions are those of scenarios/regional-degradation-without-replica.yaml under its first cap.
func TestLowestRenditionsReturnWithinFiveSecondsOfACapThatTheyFit(t *testing.T) {
	for seed := range uint64(8) {
		require.Less(t, measureLowestRenditionShedding(t, seed), recoveryTime, "seed %d", seed)
	}
}

// Of the first 96 seeds, 7 still miss the limit.
func TestLowestRenditionsReturnWithinFiveSecondsAtEveryOnset(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-6", func(t *testing.T) {
		for seed := range uint64(96) {
			require.Less(t, measureLowestRenditionShedding(t, seed), recoveryTime, "seed %d", seed)
		}
	})
}

// measureLowestRenditionShedding returns the time from a cap's onset until no link sheds a lowest rendition.
func measureLowestRenditionShedding(t *testing.T, seed uint64) (duration time.Duration) {
	const linkCount, channelsPerLink, mbpsPerChannel = 8, 25, 0.16
	n, loads := newNetwork(t, seed), make([]*workload, linkCount)
	for index := range loads {
		loads[index] = n.startWorkload([]time.Duration{146 * ms, 198 * ms}[index%2])
		loads[index].addChannels(channelsPerLink, []float64{0.055, 0.115, 0.24})
	}
	n.during(faultStart, Never, conditions{mbps: linkCount * channelsPerLink * mbpsPerChannel})
	for ; n.now < faultStart+2*recoveryTime; n.runUntil(n.now + 100*ms) {
		for _, w := range loads {
			if w.sender.getStatus().Cutoff < NewPriority(Video, 1, 0) {
				duration = n.now - faultStart
			}
		}
	}
	return duration
}

func TestAudioOfSmallLinksIsAtMostTwoSecondsLateBehindADeepQueue(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-5", func(t *testing.T) {
		fault := faultCase{
			senderCount: 24, channelCount: 24, renditions: ladder[1:2], roundTrip: 200 * ms,
			conditions: conditions{mbps: 6, queue: 3 * time.Second}, audioDelay: 2 * time.Second,
		}
		for seed := range uint64(3) {
			fault.run(t, seed)
		}
	})
}

// Video that has waited for the queue to drain must not fill it again.
func TestSmallLinksResumeGraduallyBehindADeepQueue(t *testing.T) {
	faultCase{
		senderCount: 12, channelCount: 12, renditions: ladder[1:2], roundTrip: 80 * ms,
		conditions: conditions{mbps: 5, queue: 3 * time.Second}, audioDelay: time.Second,
	}.run(t, 0)
}

func TestSmallLinksLoseNoVideoOnALongerPath(t *testing.T) {
	faultCase{
		senderCount: 6, channelCount: 6, renditions: topRendition, roundTrip: 80 * ms,
		conditions: conditions{delay: 150 * ms, jitter: 30 * ms}, shedsNothing: true,
	}.run(t, 0)
	for _, path := range []conditions{{delay: 150 * ms, jitter: 30 * ms}, {delay: 80 * ms, jitter: 80 * ms}} {
		for seed := range uint64(3) {
			faultCase{senderCount: 6, channelCount: 6, renditions: topRendition, roundTrip: 20 * ms, conditions: path, shedsNothing: true}.run(t, seed)
		}
	}
}
