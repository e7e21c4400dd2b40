package link

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

var (
	seedCount = flag.Uint64("seeds", 1, "seeds for each fault")
	runsLarge = flag.Bool("large", false, "also run the faults with 2,000 channels")
	traces    = flag.Bool("states", false, "print the state of the first link every 100 ms")
)

const (
	faultStart, faultEnd, runEnd = 4 * time.Second, 24 * time.Second, 33 * time.Second
	// onsetTime is left out of the figures for the steady state.
	onsetTime = 4 * time.Second
	// recoveryTime is the time after a fault in which every link must admit everything again.
	recoveryTime = 5 * time.Second
	// maxAudioDelay keeps audio gaps under 1.5 s even for a player without a buffer.
	maxAudioDelay = 1500 * ms
)

type faultCase struct {
	name                      string
	senderCount, channelCount int
	renditions                []float64
	roundTrip                 time.Duration
	conditions
	// change replaces conditions, which apply in both directions from faultStart to faultEnd.
	change func(n *network, loads []*workload)
	// minMbps is the least video in the steady state. If shedsNothing is set, all video must arrive.
	minMbps      float64
	shedsNothing bool
	// audioDelay replaces maxAudioDelay.
	audioDelay time.Duration
}

func twiceTheAudio(channelCount int) float64 { return 2 * audioMbps * float64(channelCount) }

// during sets the conditions of both directions for an interval.
func (n *network) during(from, to time.Duration, fault conditions) {
	n.schedule(from, func() { n.forward.conditions, n.reverse.conditions = fault, fault })
	n.schedule(to, func() {
		n.forward.conditions, n.reverse.conditions, n.forward.busyUntil, n.reverse.busyUntil = conditions{}, conditions{}, 0, 0
	})
}

func alternate(on, off time.Duration, fault conditions) func(*network, []*workload) {
	return func(n *network, _ []*workload) {
		for start := faultStart; start < faultEnd; start += on + off {
			n.during(start, min(start+on, faultEnd), fault)
		}
	}
}

// lengthenAfterCap is the fault after which the TCP link carried no video for good.
func lengthenAfterCap(added time.Duration, trigger conditions) func(*network, []*workload) {
	return func(n *network, _ []*workload) {
		trigger.delay = added / 2
		n.during(faultEnd-1500*ms, Never, trigger)
		n.during(faultEnd, Never, conditions{delay: added / 2})
	}
}

func pauseRepeatedly(duration time.Duration, getEndpoint func(*workload) *endpoint) func(*network, []*workload) {
	return func(n *network, loads []*workload) {
		for start := faultStart; start < faultEnd; start += 2 * time.Second {
			n.schedule(start, func() { getEndpoint(loads[0]).pausedUntil = n.now + duration })
		}
	}
}

// pausePath is a busy virtual machine. Every few seconds it runs for only a small part of 100 to 400 ms, and then catches up at mbps.
func pausePath(mbps float64) func(*network, []*workload) {
	return func(n *network, _ []*workload) {
		n.during(faultStart, faultEnd, conditions{jitter: 10 * ms})
		n.forward.tunnelMbps = mbps
		draw := func(low, high time.Duration) time.Duration {
			return low + time.Duration(n.random.Int64N(int64(high-low)))
		}
		for start := faultStart; start < faultEnd-time.Second; start += draw(500*ms, 3*time.Second) {
			for end := start + draw(100*ms, 400*ms); start < end; {
				duration := draw(10*ms, 120*ms)
				n.schedule(start, func() { n.forward.pausedUntil = n.now + duration })
				start += duration + draw(ms, 15*ms)
			}
		}
	}
}

// delayReads is a receiver whose threads are busy for 1.5 s at a time. It reads every datagram, up to 150 ms late.
func delayReads(n *network, loads []*workload) {
	for start := faultStart; start < faultEnd-2*time.Second; start += 4 * time.Second {
		for step := range time.Duration(31) {
			n.schedule(start+step*50*ms, func() { loads[0].receiver.readDelay = min(step, 30-step, 10) * 15 * ms })
		}
	}
}

var faultCases = []faultCase{
	{name: "none", senderCount: 1, channelCount: 20, renditions: topRendition, roundTrip: 80 * ms, shedsNothing: true, audioDelay: 43 * ms},
	{name: "longer path", senderCount: 1, channelCount: 20, renditions: topRendition, roundTrip: 80 * ms, conditions: conditions{delay: 150 * ms, jitter: 30 * ms}, shedsNothing: true},
	{name: "reordering", senderCount: 1, channelCount: 20, renditions: topRendition, roundTrip: 80 * ms, conditions: conditions{jitter: 30 * ms, reorders: true, duplication: 0.01}, shedsNothing: true},
	{name: "3% loss", senderCount: 1, channelCount: 20, renditions: topRendition, roundTrip: 80 * ms, conditions: conditions{loss: 0.03}, shedsNothing: true},
	{name: "20% loss", senderCount: 2, channelCount: 20, renditions: ladder, roundTrip: 40 * ms, conditions: conditions{loss: 0.2}},
	{name: "8% loss", senderCount: 4, channelCount: 4, renditions: ladder, roundTrip: 80 * ms, conditions: conditions{loss: 0.08}, shedsNothing: true},
	{name: "flapping delay and loss", senderCount: 4, channelCount: 12, renditions: topRendition, roundTrip: 20 * ms, change: alternate(4*time.Second, 4*time.Second, conditions{delay: 200 * ms, loss: 0.03}), minMbps: 27},
	{name: "receiver pauses", senderCount: 1, channelCount: 20, renditions: topRendition, roundTrip: 20 * ms, change: pauseRepeatedly(300*ms, func(w *workload) *endpoint { return w.receiver }), shedsNothing: true},
	{name: "busy receiver", senderCount: 1, channelCount: 20, renditions: topRendition, roundTrip: 20 * ms, change: delayReads, shedsNothing: true},
	{name: "sender pauses", senderCount: 1, channelCount: 20, renditions: topRendition, roundTrip: 20 * ms, change: pauseRepeatedly(300*ms, func(w *workload) *endpoint { return w.sender }), shedsNothing: true},
	{name: "path pauses", senderCount: 2, channelCount: 20, renditions: ladder, roundTrip: 30 * ms, change: pausePath(250), shedsNothing: true},
	{name: "path pauses, far", senderCount: 2, channelCount: 20, renditions: ladder, roundTrip: 160 * ms, change: pausePath(250), shedsNothing: true},
	{name: "path pauses, slow machine", senderCount: 2, channelCount: 20, renditions: ladder, roundTrip: 90 * ms, change: pausePath(150), minMbps: 80},
	{name: "slow receiver", senderCount: 1, channelCount: 20, renditions: ladder, roundTrip: 20 * ms, minMbps: 22, change: func(n *network, loads []*workload) {
		n.schedule(faultStart, func() { loads[0].receiver.receiveCost = 400 * time.Microsecond })
		n.schedule(faultEnd, func() { loads[0].receiver.receiveCost = 0 })
	}},
	{name: "49 Mbit/s, 4 senders", senderCount: 4, channelCount: 20, renditions: topRendition, roundTrip: 20 * ms, conditions: conditions{mbps: 49}, minMbps: 0.75 * 49},
	{name: "15 Mbit/s", senderCount: 1, channelCount: 20, renditions: ladder, roundTrip: 80 * ms, conditions: conditions{mbps: 15}, minMbps: 0.75 * 15},
	{name: "15 Mbit/s, 3% loss, longer path", senderCount: 1, channelCount: 20, renditions: ladder, roundTrip: 80 * ms, conditions: conditions{mbps: 15, loss: 0.03, delay: 50 * ms}, minMbps: 0.75 * 15},
	// The lowest renditions take 10 Mbit/s, and no link's share has room for another.
	{name: "15 Mbit/s, 10 senders", senderCount: 10, channelCount: 20, renditions: ladder, roundTrip: 80 * ms, conditions: conditions{mbps: 15}, minMbps: 7.5},
	{name: "40 Mbit/s, 3% loss, 4 senders", senderCount: 4, channelCount: 40, renditions: ladder, roundTrip: 140 * ms, conditions: conditions{mbps: 40, loss: 0.03}, minMbps: 0.75 * 40},
	{name: "30 Mbit/s, short queue", senderCount: 2, channelCount: 20, renditions: ladder, roundTrip: 80 * ms, conditions: conditions{mbps: 30, queue: 15 * ms}, minMbps: 0.75 * 30},
	{name: "30 Mbit/s, long queue", senderCount: 2, channelCount: 20, renditions: ladder, roundTrip: 80 * ms, conditions: conditions{mbps: 30, queue: 2 * time.Second}, minMbps: 0.75 * 30},
	{name: "30 Mbit/s, jitter", senderCount: 2, channelCount: 20, renditions: ladder, roundTrip: 80 * ms, conditions: conditions{mbps: 30, jitter: 30 * ms}, minMbps: 0.75 * 30},
	{name: "15 Mbit/s, 55 ms queue", senderCount: 1, channelCount: 20, renditions: ladder, roundTrip: 80 * ms, conditions: conditions{mbps: 15, queue: 55 * ms}, minMbps: 0.75 * 15},
	{name: "15 Mbit/s, 55 ms queue, 3% loss", senderCount: 1, channelCount: 20, renditions: ladder, roundTrip: 80 * ms, conditions: conditions{mbps: 15, queue: 55 * ms, loss: 0.03}, minMbps: 0.75 * 15},
	{name: "twice the audio, 55 ms queue", senderCount: 5, channelCount: 20, renditions: ladder, roundTrip: 80 * ms, conditions: conditions{mbps: twiceTheAudio(20), queue: 55 * ms}},
	{name: "audio is 92% of the cap", senderCount: 6, channelCount: 60, renditions: ladder[:1], roundTrip: 140 * ms, conditions: conditions{mbps: 60 * 0.083}},
	{name: "a fifth of the demand, 3 s queue", senderCount: 4, channelCount: 24, renditions: ladder[1:2], roundTrip: 80 * ms, conditions: conditions{mbps: 6, queue: 3 * time.Second}, audioDelay: 2 * time.Second},
	{name: "cap on and off", senderCount: 4, channelCount: 20, renditions: ladder, roundTrip: 80 * ms, change: alternate(2*time.Second, 3*time.Second, conditions{mbps: twiceTheAudio(20)})},
	{name: "twice the audio", senderCount: 1, channelCount: 20, renditions: topRendition, roundTrip: 80 * ms, conditions: conditions{mbps: twiceTheAudio(20)}},
	{name: "twice the audio, 10 senders", senderCount: 10, channelCount: 20, renditions: topRendition, roundTrip: 80 * ms, conditions: conditions{mbps: twiceTheAudio(20)}},
	{name: "twice the audio, 5 senders, far", senderCount: 5, channelCount: 30, renditions: topRendition, roundTrip: 200 * ms, conditions: conditions{mbps: twiceTheAudio(30)}},
	{name: "twice the audio, 3% loss, longer path", senderCount: 1, channelCount: 20, renditions: topRendition, roundTrip: 80 * ms, conditions: conditions{mbps: twiceTheAudio(20), loss: 0.03, delay: 50 * ms}},
	{name: "twice the audio, one channel", senderCount: 1, channelCount: 1, renditions: topRendition, roundTrip: 20 * ms, conditions: conditions{mbps: twiceTheAudio(1)}},
	{name: "twice the audio, one channel a link", senderCount: 20, channelCount: 20, renditions: ladder, roundTrip: 80 * ms, conditions: conditions{mbps: twiceTheAudio(20)}},
	{name: "cap, then 16 to 68 ms", senderCount: 1, channelCount: 20, renditions: ladder, roundTrip: 16 * ms, change: lengthenAfterCap(52*ms, conditions{mbps: 3})},
	{name: "cap, then 32 to 152 ms", senderCount: 1, channelCount: 20, renditions: ladder, roundTrip: 32 * ms, change: lengthenAfterCap(120*ms, conditions{mbps: 3})},
	{name: "cap, then a longer path with jitter", senderCount: 1, channelCount: 20, renditions: ladder, roundTrip: 32 * ms, change: func(n *network, _ []*workload) {
		n.during(faultStart, faultEnd-4*time.Second, conditions{mbps: 10})
		n.during(faultEnd-4*time.Second, Never, conditions{delay: 60 * ms, jitter: 50 * ms})
	}},
	{name: "30% loss, then 32 to 122 ms", senderCount: 1, channelCount: 20, renditions: ladder, roundTrip: 32 * ms, change: lengthenAfterCap(90*ms, conditions{loss: 0.3})},
	{name: "large, twice the audio", senderCount: 80, channelCount: 2000, renditions: topRendition, roundTrip: 200 * ms, conditions: conditions{mbps: twiceTheAudio(2000)}},
	{name: "large, twice the audio, one link", senderCount: 1, channelCount: 2000, renditions: ladder[:1], roundTrip: 200 * ms, conditions: conditions{mbps: twiceTheAudio(2000)}},
	{name: "large, 60% of the demand", senderCount: 80, channelCount: 2000, renditions: topRendition, roundTrip: 200 * ms, conditions: conditions{mbps: 3076}, minMbps: 0.75 * 3076},
}

func TestFaults(t *testing.T) {
	for _, fault := range faultCases {
		for seed := range *seedCount {
			if fault.channelCount < 2000 || *runsLarge {
				t.Run(fmt.Sprintf("%s/%d", fault.name, seed), func(t *testing.T) {
					t.Parallel()
					fault.run(t, seed)
				})
			}
		}
	}
}

func (n *network) trace(w *workload) {
	if *traces {
		n.repeat(0, 100*ms, func() {
			b := &w.sender.connection.budget
			fmt.Printf("%6s %4s rate %8.2f average %8.2f throughput %7.2f bulk %7.2f queue %4d (true %4d) loss %.2f draining %-5t cutoff %.2f backlog %d+%d\n",
				n.now, w.sender.delay, b.getRate()/125e3, b.averageRate/125e3, b.estimator.Throughput/125e3, b.bulk.Rate()/125e3, b.estimator.QueueDelay/ms, max(n.forward.busyUntil-n.now, 0)/ms,
				b.estimator.RandomLoss, b.total.IsDraining(), float64(w.sender.demand.cutoff)/bucketCount, w.sender.outboxes[laneAudio].pendingBytes, w.sender.outboxes[laneVideo].pendingBytes)
		})
	}
}

func (f faultCase) run(t *testing.T, seed uint64) {
	n := newNetwork(t, seed)
	var loads []*workload
	for index := range f.senderCount {
		loads = append(loads, n.startWorkload(f.roundTrip))
		loads[index].addChannels(f.channelCount/f.senderCount, f.renditions)
	}
	if f.change != nil {
		f.change(n, loads)
	} else {
		n.during(faultStart, faultEnd, f.conditions)
	}
	for _, w := range loads {
		n.trace(w)
	}
	var limitedAt time.Duration
	n.repeat(0, 50*ms, func() {
		for _, w := range loads {
			if w.sender.getStatus().Cutoff != NoCutoff {
				limitedAt = n.now
			}
		}
	})
	n.runUntil(runEnd)

	const lastPart = runEnd - 2*time.Second
	audio, steadyAudio := summarize(loads, Audio, 0, lastPart), summarize(loads, Audio, faultStart+onsetTime, faultEnd)
	video, recovered := summarize(loads, Video, faultStart+onsetTime, faultEnd), summarize(loads, Video, faultEnd+recoveryTime, lastPart)
	shedCount, silenceCount := 0, uint64(0)
	for _, w := range loads {
		silenceCount += w.sender.Counters()[Silences] + w.receiver.Counters()[Silences]
		for _, count := range w.countStops(faultStart+onsetTime, faultEnd) {
			shedCount += count
		}
	}
	t.Logf("audio worst %4d p99 %4d ms; video p50 %4d p99 %4d ms, %6.1f Mbit/s, %3d missing, %3d stops; %2d silences; recovery %4d ms",
		audio.getPercentile(100)/ms, steadyAudio.getPercentile(99)/ms, video.getPercentile(50)/ms, video.getPercentile(99)/ms,
		video.mbps, video.missingCount, shedCount, silenceCount, max(limitedAt-faultEnd, 0)/ms)
	if f.audioDelay == 0 {
		f.audioDelay = maxAudioDelay
	}
	assert.Zero(t, audio.missingCount, "audio parts missing")
	assert.LessOrEqual(t, audio.getPercentile(100), f.audioDelay, "worst audio delay")
	assert.GreaterOrEqual(t, video.mbps, f.minMbps, "video in Mbit/s")
	assert.Less(t, limitedAt, faultEnd+recoveryTime, "last time with a cutoff")
	assert.Zero(t, recovered.missingCount, "video parts missing after the recovery")
	if f.shedsNothing {
		assert.Zero(t, limitedAt, "last time with a cutoff")
		assert.Zero(t, summarize(loads, Video, 0, lastPart).missingCount, "video parts missing")
	}
}
