package link

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryMessageArrivesOnceAndIntactOrIsReported(t *testing.T) {
	t.Parallel()
	content := make([]byte, 200_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for seed := range uint64(20) {
		n := newNetwork(t, seed)
		sender, receiver := n.connect(40 * ms)
		n.during(0, 2*time.Second, conditions{jitter: 20 * ms, reorders: true, loss: 0.2, duplication: 0.1, mbps: 20})
		n.during(3*time.Second, 3*time.Second+time.Duration(seed)*250*ms, conditions{loss: 1})
		type record struct {
			Message
			deliveryCount, dropCount int
		}
		var records []*record
		lastControl := -1
		receiver.onDelivery = func(delivery Delivery) {
			index := int(binary.BigEndian.Uint32(delivery.Header))
			sent := records[index]
			require.True(t, sent.Kind == delivery.Kind && bytes.Equal(sent.Header, delivery.Header) && bytes.Equal(sent.Payload, delivery.Payload), "seed %d, message %d", seed, index)
			if sent.deliveryCount++; sent.Class == Control {
				require.Greater(t, index, lastControl, "seed %d", seed)
				lastControl = index
			}
		}
		for range 500 {
			n.schedule(time.Duration(n.random.Int64N(int64(10*time.Second))), func() {
				next := &record{Message: Message{
					Kind: Kind(n.random.Uint32()), Class: Class(n.random.IntN(int(ClassCount))), ShedRank: uint8(n.random.IntN(25)),
					Header:   append(binary.BigEndian.AppendUint32(nil, uint32(len(records))), content[:n.random.IntN(3000)>>n.random.IntN(12)]...),
					Payload:  content[n.random.IntN(100):][:n.random.IntN(100_000)>>n.random.IntN(18)],
					Deadline: epoch.Add(n.now + time.Duration(n.random.Int64N(int64(7*time.Second)))),
				}}
				next.OnDrop = func() { next.dropCount++ }
				if records = append(records, next); !sender.offer(next.Message) {
					next.dropCount++
				}
			})
		}
		n.runUntil(30 * time.Second)
		deliveryCount := 0
		for index, sent := range records {
			require.True(t, sent.deliveryCount <= 1 && sent.dropCount <= 1 && sent.deliveryCount+sent.dropCount > 0,
				"seed %d, message %d: %d deliveries and %d drops", seed, index, sent.deliveryCount, sent.dropCount)
			deliveryCount += sent.deliveryCount
		}
		require.Greater(t, deliveryCount, len(records)/2, "seed %d", seed)
		for index := range laneCount {
			require.True(t, sender.outboxes[index].open.isEmpty() && receiver.connection.inboxes[index].open.isEmpty(), "seed %d: lane %d holds messages", seed, index)
		}
		require.Equal(t, Never, sender.NextWake(sender.getTime()), "seed %d", seed)
		require.Equal(t, Never, receiver.NextWake(receiver.getTime()), "seed %d", seed)
	}
}

func TestLostControlMessageChangesTheSessionAtBothEnds(t *testing.T) {
	n := newNetwork(t, 0)
	sender, receiver := n.connect(40 * ms)
	n.during(time.Second, 20*time.Second, conditions{loss: 1})
	n.runUntil(2 * time.Second)
	sender.offer(Message{Deadline: epoch.Add(3 * time.Second)})
	n.runUntil(10 * time.Second)
	require.Zero(t, sender.getStatus().Session, "a message's own deadline is no discontinuity")
	sender.offer(Message{})
	n.runUntil(21 * time.Second)
	require.NotZero(t, sender.getStatus().Session)
	require.NotZero(t, receiver.getStatus().Session)
}

func TestNewConnectionSendsOnlyWhatWasNotStarted(t *testing.T) {
	n := newNetwork(t, 0)
	sender, receiver := n.connect(40 * ms)
	var dropped, delivered []Kind
	receiver.onDelivery = func(delivery Delivery) { delivered = append(delivered, delivery.Kind) }
	offer := func(kind Kind) { sender.offer(Message{Kind: kind, OnDrop: func() { dropped = append(dropped, kind) }}) }
	n.during(0, time.Second, conditions{loss: 1})
	n.schedule(100*ms, func() { offer(1) })
	n.schedule(500*ms, func() { sender.Disconnect(); offer(2) })
	n.schedule(2*time.Second, func() {
		for _, end := range []*endpoint{sender, receiver} {
			end.Connect(end.getTime(), 2)
			end.setTimer()
		}
	})
	n.runUntil(3 * time.Second)
	require.Equal(t, []Kind{1}, dropped)
	require.Equal(t, []Kind{2}, delivered)
}

// measureUntil returns the time that passes until condition holds, up to 10 s.
func (n *network) measureUntil(condition func() bool) time.Duration {
	start := n.now
	for !condition() && n.now < start+10*time.Second {
		n.runUntil(n.now + ms)
	}
	return n.now - start
}

func TestPartitionIsDetectedAndHeals(t *testing.T) {
	for name, test := range map[string]struct {
		forward, reverse     float64
		minDetect, maxDetect time.Duration
	}{
		"both directions": {1, 1, 225 * ms, 375 * ms},
		"from the peer":   {0, 1, 225 * ms, 375 * ms},
		"to the peer":     {1, 0, ackSilence - 100*ms, ackSilence + 100*ms},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 0)
			w := n.startWorkload(40 * ms)
			w.addChannels(4, ladder)
			n.runUntil(3 * time.Second)
			n.forward.loss, n.reverse.loss = test.forward, test.reverse
			detection := n.measureUntil(w.sender.IsSilent)
			require.True(t, detection >= test.minDetect && detection <= test.maxDetect, "detected after %s", detection)
			n.runUntil(15 * time.Second)
			before := w.sender.getStatus()
			require.True(t, before.Silent)
			n.runUntil(16 * time.Second)
			require.Less(t, w.sender.getStatus().SentBytes-before.SentBytes, uint64(2*4*5*audioPartBytes), "bytes in a second of the partition")
			n.forward.loss, n.reverse.loss = 0, 0
			require.Less(t, n.measureUntil(func() bool { return w.sender.getStatus().Alive && w.receiver.getStatus().Alive }), 200*ms)
			n.runUntil(20 * time.Second)
			video := summarize([]*workload{w}, Video, 16500*ms, 19*time.Second)
			require.Zero(t, video.missingCount)
			require.Less(t, w.withheldAt, 16500*ms)
		})
	}
}

func TestSilenceThresholdFollowsRecentGaps(t *testing.T) {
	n := newNetwork(t, 0)
	w := n.startWorkload(40 * ms)
	n.during(2*time.Second, 2300*ms, conditions{loss: 1})
	n.during(5*time.Second, Never, conditions{loss: 1})
	n.runUntil(5 * time.Second)
	require.Greater(t, n.measureUntil(w.sender.IsSilent), 500*ms)
}

func TestOwnPauseIsNotThePeersSilence(t *testing.T) {
	n := newNetwork(t, 0)
	watcher, _ := n.connect(40 * ms)
	watcher.watch()
	n.runUntil(time.Second)
	watcher.pausedUntil = 2 * time.Second
	n.runUntil(3 * time.Second)
	require.Zero(t, watcher.Counters()[Silences])
}

func TestIdleLinkIsCheap(t *testing.T) {
	n := newNetwork(t, 0)
	watcher, watched := n.connect(40 * ms)
	n.runUntil(10 * time.Second)
	require.LessOrEqual(t, watcher.Counters()[SentDatagrams], uint64(2))
	n.repeat(n.now, 100*ms, watcher.watch)
	n.runUntil(20 * time.Second)
	require.LessOrEqual(t, watcher.Counters()[SentDatagrams], uint64(15))
	require.LessOrEqual(t, watched.Counters()[SentDatagrams], uint64(115))
	require.Less(t, watched.Counters()[ProtocolBytes], uint64(8000))
	require.InDelta(t, 40*ms, watcher.getStatus().RTT, float64(ms))
}

func TestPeerReportsItsLagAndCutoff(t *testing.T) {
	n := newNetwork(t, 0)
	w := n.startWorkload(40 * ms)
	require.Equal(t, NoCutoff, w.receiver.getStatus().PeerCutoff)
	w.sender.SetLag(70 * ms)
	w.sender.SetCeiling(1e6)
	w.addChannels(1, ladder)
	n.runUntil(5 * time.Second)
	require.Equal(t, 70*ms, w.receiver.getStatus().PeerLag)
	require.Equal(t, uint8(1), w.receiver.getStatus().PeerCutoff.Rank())
}

func TestCeilingLimitsEveryByte(t *testing.T) {
	n := newNetwork(t, 0)
	w := n.startWorkload(40 * ms)
	w.sender.SetCeiling(20e6)
	n.during(0, Never, conditions{loss: 0.03})
	w.addChannels(20, ladder)
	w.addBulk()
	n.runUntil(20 * time.Second)
	require.LessOrEqual(t, w.sender.getStatus().SentBytes, uint64(20.05*20e6/8))
	require.Less(t, w.sender.Counters()[PaddingBytes], uint64(100_000))
	require.Greater(t, summarize([]*workload{w}, Video, 4*time.Second, 18*time.Second).mbps, 0.75*20)
}

func TestLaterBandsYieldToLiveVideo(t *testing.T) {
	n := newNetwork(t, 0)
	w := n.startWorkload(40 * ms)
	w.sender.SetCeiling(20e6)
	w.addChannels(4, ladder[:2])
	n.repeat(3*time.Second, 500*ms, func() {
		for key := range uint16(30) {
			w.sender.offer(Message{Class: Video, ShedRank: 2 * RanksPerBand, ShedKey: key << 11, Payload: zeros[:60_000]})
		}
	})
	deliver := w.receiver.onDelivery
	w.receiver.onDelivery = func(delivery Delivery) {
		if len(delivery.Header) > 0 {
			deliver(delivery)
		}
	}
	n.runUntil(15 * time.Second)
	status := w.sender.getStatus()
	require.True(t, status.Cutoff.Rank() == 2*RanksPerBand && !status.Congested, "status %+v", status)
	require.Zero(t, w.withheldAt)
	require.Less(t, summarize([]*workload{w}, Video, 0, 14*time.Second).getPercentile(100), 120*ms)
}

func TestNewLinkCarriesAGigabitWithoutDelay(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 0)
	w := n.startWorkload(200 * ms)
	w.addChannels(5, ladder)
	n.schedule(time.Second, func() { w.addChannels(250, ladder) })
	n.runUntil(2 * time.Second)
	video := summarize([]*workload{w}, Video, 1200*ms, 1800*ms)
	require.Greater(t, video.mbps, 1000.0)
	require.LessOrEqual(t, video.getPercentile(100), 110*ms)
}

// followPathMTUs requires that a link's packet size follows three changes of the path's MTU.
func followPathMTUs(t *testing.T) (*network, *workload) {
	n := newNetwork(t, 0)
	w := n.startWorkload(20*ms, func(config *Config) { config.MaxPacketBytes = 0 })
	w.addChannels(16, ladder)
	for index, step := range []struct{ mtu, expected int }{{9000, 8800}, {1420, 1400}, {32000, 30000}} {
		n.forward.mtu = step.mtu
		n.runUntil(time.Duration(index+1) * 10 * time.Second)
		require.Equal(t, step.expected, w.sender.connection.getPacketSize(), "MTU %d", step.mtu)
		require.Less(t, w.withheldAt, n.now-2*time.Second, "MTU %d", step.mtu)
	}
	return n, w
}

func TestPacketSizeFollowsThePath(t *testing.T) {
	t.Parallel()
	n, w := followPathMTUs(t)
	// A cap makes large packets slow.
	capStart := n.now
	n.forward.mbps = twiceTheAudio(16)
	unqueuedCount := 0
	for n.runUntil(capStart + 2*time.Second); n.now < capStart+5*time.Second; {
		// Only a queue justifies more than 1,500 bytes, because the bottleneck may count packets.
		if n.runUntil(n.now + 10*ms); w.sender.getStatus().QueueDelay < 30*ms {
			unqueuedCount++
			require.LessOrEqual(t, w.sender.connection.getPacketSize(), 1500)
		}
	}
	require.Positive(t, unqueuedCount)
	require.LessOrEqual(t, float64(w.sender.connection.getPacketSize()), n.forward.mbps*125e3*(25*ms).Seconds())
	audio := summarize([]*workload{w}, Audio, capStart, n.now-time.Second)
	require.Zero(t, summarize([]*workload{w}, Audio, 0, n.now-time.Second).missingCount)
	require.Less(t, audio.getPercentile(100), maxAudioDelay)
}

func TestSameSeedGivesTheSameRun(t *testing.T) {
	run := func() []part {
		n := newNetwork(t, 7)
		w := n.startWorkload(40 * ms)
		w.addChannels(4, ladder)
		n.during(time.Second, 3*time.Second, conditions{mbps: 3, loss: 0.03, jitter: 10 * ms})
		n.runUntil(6 * time.Second)
		return w.parts
	}
	require.True(t, slices.Equal(run(), run()))
}

func TestReplayIsIgnored(t *testing.T) {
	var received arrivals
	for _, number := range []uint64{0, 5, 3, windowDatagrams + 4} {
		require.True(t, received.add(0, 0, number, 1), "number %d", number)
		require.False(t, received.add(0, 0, number, 1), "number %d again", number)
	}
	require.False(t, received.add(0, 0, 4, 1), "a number below the window")
	require.True(t, received.add(0, 0, windowDatagrams+3, 1), "a number whose bit an old one has used")
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 0, 9, frameAck, 0, 1, 1, 1, 1, 0})
	f.Add([]byte{0, 0, 0, 0, 0, 9, frameFragment, 0, 9, 2, 0, 1, 7, frameMessage + 1, 3, 0, 2, 1, 0})
	f.Add([]byte{0, 0, 0, 0, 0, 9, frameFloors, 1, 9, 9, 9, 9, 9, 9, 9, 9, 9, frameReport, 1, 1, frameWatch})
	f.Fuzz(func(t *testing.T, datagram []byte) {
		n := newNetwork(t, 0)
		sender, _ := n.connect(40 * ms)
		sender.offer(Message{Payload: zeros[:5000]})
		n.runUntil(10 * ms)
		if _, err := sender.Receive(sender.getTime(), datagram, nil); err == nil {
			sender.AppendDatagram(sender.getTime()+time.Second, nil)
			sender.getStatus()
		}
	})
}

func TestBulkSurvivesPausesOfThePath(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		n := newNetwork(t, seed)
		w := n.startWorkload(30 * ms)
		w.addChannels(10, ladder)
		w.addBulk()
		pausePath(150)(n, nil)
		w.sender.SetCeiling(300e6)
		n.runUntil(faultEnd)
		bulk := summarize([]*workload{w}, Bulk, faultStart+onsetTime, faultEnd)
		require.Greater(t, bulk.mbps, 20.0)
		require.Greater(t, summarize([]*workload{w}, Video, faultStart, faultEnd-time.Second).mbps, 0.9*42)
	}
}

func TestCallGetsThroughALinkThatSheds(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		channelCount int
		mbps         float64
	}{{2, twiceTheAudio(2)}, {20, twiceTheAudio(20)}, {20, 11.5}} {
		n := newNetwork(t, 0)
		w := n.startWorkload(100 * ms)
		w.addChannels(test.channelCount, ladder)
		w.addBulk()
		n.during(time.Second, Never, conditions{mbps: test.mbps})
		n.runUntil(6 * time.Second)
		index := len(w.parts)
		w.offer(Message{Class: Bulk, IsCall: true}, 62_500)
		require.Less(t, n.measureUntil(func() bool { return w.parts[index].arrivedAt != 0 }), 9*time.Second, "%+v", test)
	}
}

func TestNewDemandLeavesNoStandingBacklog(t *testing.T) {
	n := newNetwork(t, 0)
	w := n.startWorkload(20 * ms)
	w.sender.SetCeiling(int64(2 * twiceTheAudio(20) * 1e6))
	w.addChannels(10, nil)
	n.schedule(10*time.Second, func() { w.addChannels(10, ladder[:1]) })
	n.runUntil(16 * time.Second)
	video := summarize([]*workload{w}, Video, 11*time.Second, 15*time.Second)
	require.Greater(t, video.mbps, 1.0)
	require.Less(t, video.getPercentile(95), 500*ms)
}

func TestFailedProbesAreRareAndNoLoss(t *testing.T) {
	n := newNetwork(t, 0)
	w := n.startWorkload(20*ms, func(config *Config) { config.MaxPacketBytes = 0 })
	n.forward.mtu = 1450
	w.addChannels(5, ladder)
	n.runUntil(10 * time.Second)
	require.Zero(t, w.sender.Counters()[LostDatagrams])
	require.LessOrEqual(t, w.sender.connection.size.probeCount, 10)
}

func TestBulkRecoversAfterItWasDisplaced(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 0)
	n.startWorkload(40*ms).addChannels(5, ladder)
	w := n.startWorkload(40 * ms)
	n.during(time.Second, 20*time.Second, conditions{mbps: 5})
	n.schedule(3*time.Second, w.addBulk)
	n.during(20*time.Second, Never, conditions{mbps: 100})
	n.runUntil(26 * time.Second)
	require.Less(t, summarize([]*workload{w}, Bulk, 12*time.Second, 20*time.Second).mbps, 0.5)
	require.Greater(t, summarize([]*workload{w}, Bulk, 25*time.Second, 26*time.Second).mbps, 16.0)
}

// The peer hears nothing, and so dials again before an acknowledgement is 2 s overdue.
func TestPeerThatReceivesNothingIsSilentAcrossConnections(t *testing.T) {
	n := newNetwork(t, 0)
	watcher, blocked := n.connect(40 * ms)
	n.repeat(0, 100*ms, watcher.watch)
	n.repeat(0, 100*ms, blocked.watch)
	n.runUntil(time.Second)
	n.forward.loss = 1
	for round := range 4 {
		n.runUntil(n.now + 1450*ms)
		require.Equal(t, round > 0, watcher.IsSilent(), "before connection %d", round+2)
		// No datagram of a connection reaches the next.
		n.reverse.loss = 1
		n.runUntil(n.now + 50*ms)
		n.reverse.loss = 0
		for _, end := range []*endpoint{watcher, blocked} {
			end.Connect(end.getTime(), 1)
			end.setTimer()
		}
	}
	require.EqualValues(t, 1, watcher.Counters()[Silences])
	n.forward.loss = 0
	n.runUntil(n.now + 300*ms)
	require.False(t, watcher.IsSilent())
}

func TestLinkRecoversFromASmallerMTU(t *testing.T) {
	for _, test := range []struct{ before, after int }{{9001, 8500}, {9001, 4000}, {9001, 1500}, {1500, 1476}, {32000, 20000}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 0)
			w := n.startWorkload(20*ms, func(config *Config) { config.MaxPacketBytes = 0 })
			w.addChannels(16, ladder)
			n.forward.mtu = test.before
			n.runUntil(10 * time.Second)
			largest := w.sender.GetDatagramLimit()
			n.forward.mtu = test.after
			n.runUntil(15 * time.Second)
			require.LessOrEqual(t, w.sender.GetDatagramLimit()+overheadBytes, test.after)
			n.runUntil(22 * time.Second)
			require.Zero(t, summarize([]*workload{w}, Video, 10*time.Second+recoveryTime, 20*time.Second).missingCount)
			require.Less(t, summarize([]*workload{w}, Audio, 0, 20*time.Second).getPercentile(100), maxAudioDelay)
			n.forward.mtu = test.before
			n.runUntil(50 * time.Second)
			require.Equal(t, largest, w.sender.GetDatagramLimit())
		})
	}
}
