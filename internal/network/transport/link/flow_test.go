package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// A flow offers 2 to 20 times the cap, on the link of the audio or beside it. Its producer may ignore IsFlowFull.
func TestFlowBeyondACapDelaysNeitherAudioNorAnotherFlow(t *testing.T) {
	for seed := range max(*seedCount, 24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, seed)
			mbps, callBytes := []float64{0.5, 2, 10}[seed%3], []int{150, 2200, 15_000}[n.random.IntN(3)]
			media, checksFlow := n.startWorkload(70*ms), n.random.IntN(2) == 0
			media.addChannels(int(2*mbps), ladder)
			calls := media
			if n.random.IntN(2) == 0 {
				calls = n.startWorkload(120 * ms)
			}
			n.during(faultStart, Never, conditions{mbps: mbps})
			const floodStart = faultStart + onsetTime
			interval := time.Duration(float64(callBytes) * 8e3 / (mbps * (2 + 18*n.random.Float64())))
			n.repeat(floodStart, max(interval, ms/4), func() {
				if !checksFlow || !calls.sender.IsFlowFull("bid") {
					// The rank only separates these parts from the closes.
					calls.offer(Message{Flow: "bid", ShedRank: 1}, callBytes)
				}
			})
			n.repeat(floodStart, time.Second, func() { calls.offer(Message{Flow: "close"}, 400) })
			n.runUntil(faultEnd + 2*time.Second)

			audio, deliveredBytes := summarize([]*workload{media}, Audio, floodStart, faultEnd), 0
			assert.Zero(t, audio.missingCount, "audio parts missing")
			assert.LessOrEqual(t, audio.getPercentile(100), maxAudioDelay, "worst audio delay")
			for _, sent := range calls.parts {
				if sent.class != Control || sent.sentAt > faultEnd {
					continue
				} else if sent.rank == 0 {
					assert.True(t, sent.arrivedAt != 0 && sent.arrivedAt-sent.sentAt < 2*time.Second, "the close %+v", sent)
				} else if sent.arrivedAt != 0 {
					deliveredBytes += sent.size
				}
			}
			flowMbps := float64(deliveredBytes) * 8e-6 / (faultEnd - floodStart).Seconds()
			t.Logf("cap %g Mbit/s, calls of %d bytes, own link %t, checked %t: flow %.2f Mbit/s, audio %s", mbps, callBytes, calls != media, checksFlow, flowMbps, audio.getPercentile(100))
			assert.Greater(t, flowMbps, 0.05, "the flow in Mbit/s")
		})
	}
}

// The link of the calls is idle until the last seconds of an auction, and video keeps the cap full.
func TestBurstOfCallsPassesAWideCap(t *testing.T) {
	for seed := range max(*seedCount, 6) {
		n := newNetwork(t, seed)
		n.startWorkload(70*ms).addChannels(20, ladder)
		calls := n.startWorkload(120 * ms)
		n.during(faultStart, Never, conditions{mbps: 15})
		n.runUntil(faultStart + 2*onsetTime)
		for range 100 {
			assert.False(t, calls.sender.IsFlowFull("bid"), "seed %d", seed)
			calls.offer(Message{Flow: "bid"}, 300)
			n.runUntil(n.now + 20*ms)
		}
		n.runUntil(n.now + 2*time.Second)
		bids := summarize([]*workload{calls}, Control, 0, n.now)
		assert.Zero(t, bids.missingCount, "seed %d", seed)
		assert.Less(t, bids.getPercentile(100), time.Second, "seed %d", seed)
	}
}

func TestFlowOnAFreeLinkStaysControl(t *testing.T) {
	n := newNetwork(t, 0)
	w := n.startWorkload(70 * ms)
	n.repeat(time.Second, 10*ms, func() {
		assert.False(t, w.sender.IsFlowFull("bid"))
		w.offer(Message{Flow: "bid"}, 2200)
	})
	n.runUntil(3 * time.Second)
	assert.Zero(t, w.sender.Counters()[Bulk])
}

// The calls take a fifth of a cap that video keeps full.
func TestFlowWithinACapIsNotRefused(t *testing.T) {
	for seed := range max(*seedCount, 6) {
		n := newNetwork(t, seed)
		n.startWorkload(70*ms).addChannels(4, ladder)
		calls, refusedCount := n.startWorkload(120*ms), 0
		n.during(faultStart, Never, conditions{mbps: 2.5})
		n.repeat(faultStart+onsetTime, 6*ms, func() {
			if calls.sender.IsFlowFull("bid") {
				refusedCount++
			} else {
				calls.offer(Message{Flow: "bid"}, 350)
			}
		})
		n.runUntil(faultEnd)
		assert.Zero(t, refusedCount, "seed %d", seed)
	}
}
