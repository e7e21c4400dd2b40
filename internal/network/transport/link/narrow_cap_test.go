package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

const narrowCapSettledAt, narrowCapEnd = faultStart + 20*time.Second, faultStart + 80*time.Second

// runNarrowCap sends one channel out of a capped region. Its audio takes one link, its video two, and idleLinkCount idle links share the cap.
func runNarrowCap(t *testing.T, seed uint64, idleLinkCount int, limit conditions) (loads []*workload) {
	n := newNetwork(t, seed)
	loads = []*workload{n.startWorkload(65 * ms), n.startWorkload(70 * ms)}
	loads[1].omitsAudio = true
	for _, w := range loads {
		w.addChannels(1, []float64{0.11, 0.32, 0.9})
		n.trace(w)
	}
	for range idleLinkCount {
		n.startWorkload(80 * ms)
	}
	n.during(faultStart, narrowCapEnd, limit)
	n.runUntil(narrowCapEnd + recoveryTime)
	return loads
}

func assertAudioIsInTime(t *testing.T, loads []*workload) {
	audio := summarize(loads, Audio, 0, narrowCapEnd)
	assert.Zero(t, audio.missingCount, "audio parts missing")
	assert.LessOrEqual(t, audio.getPercentile(100), maxAudioDelay, "worst audio delay")
}

func TestLinksBehindANarrowCapKeepAudioAndSettleOnOneCutoff(t *testing.T) {
	// Each link has at most two failed raises before its margin is maxMargin.
	const maxStopCount = 4
	for _, mbps := range []float64{0.17, 0.2, 0.25, 0.3, 0.4, 0.5, 0.7, 1} {
		for seed := range max(*seedCount, 3) {
			t.Run(fmt.Sprintf("%g/%d", mbps, seed), func(t *testing.T) {
				t.Parallel()
				loads, stopCount := runNarrowCap(t, seed, 6, conditions{mbps: mbps}), 0
				for _, w := range loads {
					for _, count := range w.countStops(narrowCapSettledAt, narrowCapEnd) {
						stopCount += count
					}
					assert.Equal(t, NoCutoff, w.sender.getStatus().Cutoff, "the cutoff after the recovery")
				}
				assertAudioIsInTime(t, loads)
				assert.LessOrEqual(t, stopCount, maxStopCount, "stops of renditions")
				if mbps >= 0.3 {
					assert.Less(t, summarize(loads, Audio, narrowCapSettledAt, narrowCapEnd).getPercentile(98), 400*ms, "the delay of audio that needs no repair")
				}
				if mbps >= 0.5 {
					assert.Greater(t, summarize(loads, Video, narrowCapSettledAt, narrowCapEnd).rankMbps[0], 0.1, "the lowest rendition in Mbit/s")
				}
			})
		}
	}
}

// Heartbeats, acknowledgements and packet headers of a region's links take about 100 kbit/s in the default topology, as 18 links do here.
func TestRegionWithOneChannelKeepsAudioAtTwiceItsBitrate(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-16", func(t *testing.T) {
		assertAudioIsInTime(t, runNarrowCap(t, 0, 16, conditions{mbps: twiceTheAudio(1)}))
	})
}

func TestLinkRarelyPadsAQueueThatAudioFills(t *testing.T) {
	n := newNetwork(t, 0)
	audio, video := n.startWorkload(65*ms), n.startWorkload(70*ms)
	video.omitsAudio = true
	audio.addChannels(4, nil)
	video.addChannels(1, ladder)
	n.during(faultStart, Never, conditions{mbps: 4 * 0.078})
	n.runUntil(faultStart + onsetTime)
	// A level queue passes for a longer path at times, and the link then probes once.
	paddedSecondCount := 0
	for range 20 {
		previousBytes := video.sender.Counters()[PaddingBytes]
		if n.runUntil(n.now + time.Second); video.sender.Counters()[PaddingBytes] > previousBytes {
			paddedSecondCount++
		}
	}
	assert.Less(t, paddedSecondCount, 10, "of 20 seconds")
}

// newBackoffDemand returns the demand of channelCount channels with two renditions. Each has 100 bytes a second, as has the audio of all.
func newBackoffDemand(channelCount int) *demandMeter {
	demand := &demandMeter{weight: 1, totalTime: 1}
	demand.addDemand(NewPriority(Audio, 0, 0), 100)
	for channel := range uint16(channelCount) {
		for rank := range uint8(2) {
			demand.addDemand(NewPriority(Video, rank, channel<<8), 100)
		}
	}
	return demand
}

func TestMarginGrowsWithFailedRaisesAndEndsWithOneThatLasts(t *testing.T) {
	var backoff raiseBackoff
	now, demand := time.Hour, newBackoffDemand(1)
	backoff.observeChange(now, demand, noCutoffBucket, 0)
	assert.Zero(t, backoff.getMargin(now), "the onset of a cap is no failed raise")
	for _, expected := range []float64{marginStep, maxMargin, maxMargin} {
		backoff.observeChange(now, demand, 0, bucketCount)
		now += time.Second
		backoff.observeChange(now, demand, bucketCount, 0)
		assert.Equal(t, expected, backoff.getMargin(now))
	}
	assert.Zero(t, backoff.findCutoff(now, demand, 0, 340))
	assert.Equal(t, bucketCount, backoff.findCutoff(now, demand, 0, 360))
	assert.Equal(t, maxMargin-marginStep, backoff.getMargin(now+marginDecayTime))
	backoff.observeChange(now, demand, 0, bucketCount)
	assert.Zero(t, backoff.getMargin(now+raiseTrialTime))
}

func TestMarginDoesNotDelayTheLowestRenditionsOfSeveralChannels(t *testing.T) {
	var backoff raiseBackoff
	now, demand := time.Hour, newBackoffDemand(2)
	backoff.observeChange(now, demand, 1, bucketCount)
	backoff.observeChange(now, demand, bucketCount, 1)
	assert.Zero(t, backoff.getMargin(now))
	backoff.observeChange(now, demand, bucketCount, noCutoffBucket)
	backoff.observeChange(now, demand, noCutoffBucket, 0)
	assert.Positive(t, backoff.getMargin(now))
	assert.Equal(t, bucketCount, backoff.findCutoff(now, demand, 0, 310), "the failed raise was of higher renditions")
}

func TestRegionWithOneChannelAndFewLinksKeepsAudioAtTwiceItsBitrate(t *testing.T) {
	assertAudioIsInTime(t, runNarrowCap(t, 0, 6, conditions{mbps: twiceTheAudio(1)}))
}
