package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// A saturated machine forwards a fixed number of packets a second, from a queue of several seconds.
func TestPacketBoundBottleneckWithADeepQueue(t *testing.T) {
	// At 400 packets a second, not even the audio fits.
	for _, expected := range []struct {
		packetRate float64
		maxQueue   time.Duration
	}{{400, 4500 * ms}, {900, 300 * ms}, {2000, 300 * ms}} {
		for seed := range *seedCount {
			t.Run(fmt.Sprintf("%g/%d", expected.packetRate, seed), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, seed)
				var loads []*workload
				for index := range 12 {
					loads = append(loads, n.startWorkload(20*ms, func(config *Config) { config.MaxPacketBytes = 0 }))
					loads[index].addChannels(30, []float64{0.1, 0.25})
				}
				const start, end = 8 * time.Second, 28 * time.Second
				n.during(start, end, conditions{packetRate: expected.packetRate, queue: 6 * time.Second, loss: 0.02})
				n.schedule(start, func() { n.reverse.packetRate = 0 })
				n.trace(loads[0])
				countDatagrams := func(from, to time.Duration) (rate float64) {
					for sign, at := range []time.Duration{from, to} {
						n.runUntil(at)
						for _, w := range loads {
							rate += float64(2*sign-1) * float64(w.sender.Counters()[SentDatagrams]) / (to - from).Seconds()
						}
					}
					return rate
				}
				healthyRate, onsetRate := countDatagrams(start-2*time.Second, start), countDatagrams(start, start+4*time.Second)
				n.runUntil(end - 10*time.Second)
				// The datagrams in the queue arrive at their old times, so the fault lasts until drainedAt.
				var longestQueue, drainedAt time.Duration
				for ; n.now < end; n.runUntil(n.now + 100*ms) {
					longestQueue, drainedAt = max(longestQueue, n.forward.busyUntil-n.now), n.forward.busyUntil
				}
				n.runUntil(drainedAt + recoveryTime + 3*time.Second)
				audio := summarize(loads, Audio, end-10*time.Second, end-2*time.Second)
				t.Logf("datagrams a second: %.0f healthy, %.0f at the onset; queue %s; audio p50 %s, p99 %s, %d missing",
					healthyRate, onsetRate, longestQueue, audio.getPercentile(50), audio.getPercentile(99), audio.missingCount)
				assert.Less(t, onsetRate, healthyRate)
				assert.Less(t, longestQueue, expected.maxQueue)
				for _, w := range loads {
					assert.Equal(t, NoCutoff, w.sender.getStatus().Cutoff)
				}
				for _, class := range []Class{Audio, Video} {
					recovered := summarize(loads, class, drainedAt+recoveryTime, drainedAt+recoveryTime+2*time.Second)
					assert.Zero(t, recovered.missingCount)
					assert.Less(t, recovered.getPercentile(99), 200*ms)
				}
			})
		}
	}
}

func TestStandingQueueOfSecondsIsNoPath(t *testing.T) {
	n := newNetwork(t, 0)
	n.during(0, 20*time.Second, conditions{delay: 1500 * ms})
	w := n.startWorkload(20 * ms)
	w.addChannels(10, ladder)
	n.runUntil(20 * time.Second)
	status := w.sender.getStatus()
	assert.True(t, status.Congested && status.QueueDelay > time.Second && status.MinRTT < time.Second, "status %+v", status)
	assert.Less(t, status.SentBytes, uint64(10e6))
	n.runUntil(n.now + 1500*ms + recoveryTime)
	assert.Equal(t, NoCutoff, w.sender.getStatus().Cutoff)
}
