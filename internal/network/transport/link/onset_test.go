package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// The proportions are those of scenarios/regional-degradation-without-replica.yaml under its first cap.
func TestLowestRenditionsReturnWithinFiveSecondsOfACapThatTheyFit(t *testing.T) {
	for seed := range uint64(8) {
		require.Less(t, measureLowestRenditionShedding(t, seed), recoveryTime, "seed %d", seed)
	}
}

func TestLowestRenditionsReturnWithinFiveSecondsAtEveryOnset(t *testing.T) {
	for seed := range uint64(96) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.Less(t, measureLowestRenditionShedding(t, seed), recoveryTime)
		})
	}
}

// Viewers watch the top rendition until the cap sheds it, and then ask for the lowest from its last keyframe.
func TestLowestRenditionsThatACapCausesDemandForReturnWithinFiveSeconds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		n, renditions := newNetwork(t, seed), []float64{0, 0, 0.31}
		n.schedule(faultStart+850*ms, func() { renditions[0] = 3 * 0.055 })
		n.schedule(faultStart+850*ms+partDuration, func() { renditions[0], renditions[1] = 0.055, 0.03 })
		require.Less(t, n.measureShedding(4, 40, renditions, conditions{mbps: 4 * 40 * 0.143, queue: 110 * ms}), recoveryTime, "seed %d", seed)
	}
}

// These are the two of the first 48 seeds that miss the limit.
func TestLowestRenditionsOfSmallLinksReturnWithinFiveSeconds(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-6", func(t *testing.T) {
		for _, seed := range []uint64{28, 36} {
			require.Less(t, newNetwork(t, seed).measureShedding(6, 8, ladder, conditions{mbps: 6 * 8 * 0.72}), recoveryTime, "seed %d", seed)
		}
	})
}

func measureLowestRenditionShedding(t *testing.T, seed uint64) time.Duration {
	return newNetwork(t, seed).measureShedding(8, 25, []float64{0.055, 0.115, 0.24}, conditions{mbps: 8 * 25 * 0.16})
}

// measureShedding returns the time from the onset of fault until no link sheds a lowest rendition.
func (n *network) measureShedding(linkCount, channelsPerLink int, renditions []float64, fault conditions) (duration time.Duration) {
	loads := make([]*workload, linkCount)
	for index := range loads {
		loads[index] = n.startWorkload([]time.Duration{146 * ms, 198 * ms}[index%2])
		loads[index].addChannels(channelsPerLink, renditions)
	}
	n.during(faultStart, Never, fault)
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
