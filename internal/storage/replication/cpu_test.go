package replication

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

// loadedNode is a replica of streamCount running shows on one core. It implements Effects.
type loadedNode struct {
	Effects
	machine *Machine
	state   NodeState
	// campaigns has the streams for which the node has asked for votes, and resignations those that it has given up.
	campaigns, resignations map[StreamID]bool
}

const (
	loadedStreamCount = 40
	// loadedPartRate is the number of parts a second in loadedStreamCount shows of three renditions.
	loadedPartRate = 800
)

func newLoadedNode() *loadedNode {
	n := &loadedNode{state: NodeState{Cores: 1}, campaigns: map[StreamID]bool{}, resignations: map[StreamID]bool{}}
	n.machine = NewMachine("a", 1, n)
	n.machine.SetNodes([]string{"a", "b", "c", "d"})
	for number := range loadedStreamCount {
		id := StreamID{Channel: fmt.Sprint("ch", number)}
		n.machine.Configure(id, Config{Replicas: []string{"a", "b", "c"}}, true)
		s := n.machine.streams[id]
		s.promised, s.follower.probeAt = s.config.getNextEpoch(0, "b"), time.Hour
		s.log.setRecent([]Record{{Size: 1}})
	}
	return n
}

func (n *loadedNode) Send(_ string, message Message) {
	switch message.kind {
	case typePrepare:
		n.campaigns[message.Stream] = true
	case typeResign:
		n.resignations[message.Stream] = true
	}
}
func (*loadedNode) OnStatusChange(StreamID) {}

// run lets live media take liveUtilization of the core, and with hasBacklog does all the background work that is granted.
func (n *loadedNode) run(duration time.Duration, liveUtilization float64, hasBacklog bool) {
	m := n.machine
	for range duration / timerInterval {
		partCount := loadedPartRate * timerInterval.Seconds()
		m.takeCounts(&partCounts{liveCount: math.Floor(partCount), rankCount: 3})
		if hasBacklog {
			backgroundCount := m.GetTransferRate() * timerInterval.Seconds()
			m.cpu.backgroundCount, partCount = backgroundCount, partCount+backgroundCount
		}
		n.state.CPUTime += time.Duration(partCount * liveUtilization / loadedPartRate * float64(time.Second))
		m.SetNode(n.state)
		m.Tick(m.now + timerInterval)
	}
}

func (n *loadedNode) offerAllOrigins(flags messageFlags) {
	for _, s := range n.machine.order {
		n.machine.Receive("b", Message{Stream: s.id, kind: typeHandOver, epoch: s.promised, flags: flags})
	}
}

func (n *loadedNode) becomeOrigin() *stream {
	s := n.machine.order[0]
	s.origin = &originState{active: true, recovered: true, idle: true, progressAt: n.machine.now, connectedAt: n.machine.now}
	return s
}

func TestBackgroundWorkGetsAThirdOfTheCPUTimeThatLiveMediaLeaves(t *testing.T) {
	for _, liveUtilization := range []float64{0.5, 0.7, 0.9} {
		n := newLoadedNode()
		n.run(5*time.Second, liveUtilization, false)
		for range 50 {
			n.run(timerInterval, liveUtilization, true)
			require.Less(t, n.machine.cpu.utilization, max((1+2*liveUtilization)/3, 0.75)+0.02)
		}
		assert.InDelta(t, max((1+2*liveUtilization)/3, 0.75), n.machine.cpu.utilization, 0.02)
	}
	n := newLoadedNode()
	n.run(5*time.Second, 1, true)
	require.InDelta(t, minSpareShare*loadedPartRate, n.machine.GetTransferRate(), 1)
}

func TestBackgroundWorkLeavesAQuarterOfALightlyLoadedNode(t *testing.T) {
	n := newLoadedNode()
	n.run(10*time.Second, 0.4, true)
	require.InDelta(t, 0.75, n.machine.cpu.utilization, 0.02)
}

func TestNodeAcceptsOnlyTheOriginsThatItHasRoomFor(t *testing.T) {
	for liveUtilization, expectedCount := range map[float64]int{0.2: loadedStreamCount, 0.5: 16, 0.7: 5, 0.89: 0} {
		n := newLoadedNode()
		n.run(5*time.Second, liveUtilization, false)
		n.offerAllOrigins(flagOptional)
		assert.InDelta(t, expectedCount, len(n.campaigns), 1, liveUtilization)
		n.offerAllOrigins(0)
		assert.Len(t, n.campaigns, loadedStreamCount, "an origin that cannot continue is always succeeded")
	}
}

func TestNodeRemembersTheLoadAtWhichItWasSaturated(t *testing.T) {
	n := newLoadedNode()
	n.state.Lag = 2 * overloadLag
	n.run(3*time.Second, 0.25, false)
	n.state.Lag = 0
	n.run(4*time.Second, 0.25, false)
	require.False(t, n.machine.isShedding())
	n.offerAllOrigins(flagOptional)
	require.Empty(t, n.campaigns)
	n.run(2*capacityDoublingTime, 0.25, false)
	n.offerAllOrigins(flagOptional)
	require.Len(t, n.campaigns, loadedStreamCount)
}

func TestBackgroundWorkYieldsToAnOfferedOrigin(t *testing.T) {
	n := newLoadedNode()
	n.run(5*time.Second, 0.7, true)
	for range 4 {
		n.offerAllOrigins(flagOptional)
		n.run(handOverRetryInterval, 0.7, true)
	}
	require.InDelta(t, 5, len(n.campaigns), 2)
}

func TestWritesThatWaitForTheCPUAreNoStalledDisk(t *testing.T) {
	machine := newLoadedNode().machine
	for lag, expected := range map[time.Duration]bool{0: true, 2 * overloadLag: false} {
		machine.SetNode(NodeState{EntryLag: 2 * stalledDiskLag, Lag: lag})
		require.Equal(t, expected, machine.mustGiveUpOrigins())
	}
}

func TestNodeThatLooksIdleAfterAnInterruptionAcceptsNoOrigin(t *testing.T) {
	for name, interrupt := range map[string]func(*loadedNode){
		"pause": func(n *loadedNode) { n.machine.Tick(n.machine.now + time.Minute) },
		"partition": func(n *loadedNode) {
			for _, isSilent := range []bool{true, false} {
				n.machine.SetPeer("b", PeerState{Silent: isSilent})
				n.machine.SetPeer("c", PeerState{Silent: isSilent})
				n.run(time.Second, 0, false)
			}
		},
	} {
		n := newLoadedNode()
		n.run(5*time.Second, 0.2, false)
		interrupt(n)
		n.offerAllOrigins(flagOptional)
		assert.Empty(t, n.campaigns, name)
		n.run(2*saturationMemory+timerInterval, 0.2, false)
		n.offerAllOrigins(flagOptional)
		assert.NotEmpty(t, n.campaigns, name)
	}
}

func TestOriginResignsOnlyForADelayThatNoLagExplains(t *testing.T) {
	for name, test := range map[string]struct {
		lag, peerLag, pause time.Duration
		expectedCount       int
	}{
		"no lag":            {expectedCount: 1},
		"its own lag":       {lag: time.Second},
		"its followers lag": {peerLag: time.Second},
		"after a pause":     {pause: time.Minute, expectedCount: 1},
	} {
		n := newLoadedNode()
		n.run(time.Second, 0.2, false)
		n.becomeOrigin().origin.unsaved = []*pendingRecord{{}}
		n.state.Lag = test.lag
		n.machine.SetPeer("b", PeerState{Lag: test.peerLag})
		n.machine.SetPeer("c", PeerState{Lag: test.peerLag})
		n.machine.Tick(n.machine.now + test.pause)
		n.run(progressTimeout/2, 0.2, false)
		require.Empty(t, n.resignations, name)
		n.run(progressTimeout, 0.2, false)
		assert.Len(t, n.resignations, test.expectedCount, name)
	}
}

func TestOverloadedNodeShedsFromTheTopRenditionDownAndRestoresAll(t *testing.T) {
	n := newLoadedNode()
	countChannels := func() (byRenditionCount [media.MaxRenditions + 1]int) {
		for _, s := range n.machine.order {
			byRenditionCount[n.machine.GetCutoff().CountRenditions(s.id.Channel)]++
		}
		return byRenditionCount
	}
	n.run(time.Second, 0.5, false)
	n.state.Lag = 2 * overloadLag
	n.run(overloadSmoothing/2, 1, false)
	require.Equal(t, NoCutoff, n.machine.GetCutoff(), "a short delay sheds nothing")
	for range 50 {
		n.run(timerInterval, 1, false)
		counts := countChannels()
		require.Zero(t, counts[3]*(counts[1]+counts[0])+counts[2]*counts[0], "renditions by channel: %v", counts)
	}
	require.Equal(t, loadedStreamCount, countChannels()[0])
	require.InDelta(t, 3, n.machine.MeasureShedRenditions(), 0)
	require.InDelta(t, minSpareShare*loadedPartRate, n.machine.GetTransferRate(), 1)
	n.state.Lag = 0
	n.run(4*time.Second, 0.7, false)
	require.Equal(t, NoCutoff, n.machine.GetCutoff())
}

func TestHostGetsCreditAtTheTransferRateUnlessItsBacklogWaits(t *testing.T) {
	n := newLoadedNode()
	n.run(5*time.Second, 0.7, false)
	s, grantedBytes := n.becomeOrigin(), 0
	for range 100 {
		n.run(timerInterval, 0.7, false)
		grantedBytes += n.machine.TakeBacklogCredit(s.id, 1<<30) + n.machine.TakeBacklogCredit(s.id, 1<<30)
	}
	require.InEpsilon(t, 10*n.machine.GetTransferRate()*partBytes, grantedBytes, 0.05)

	n.run(timerInterval, 0.7, false)
	record := Record{Slot: Slot{Track: media.TrackVideoBacklog}, Epoch: s.promised, Size: maxUnsavedBacklogBytes, Rank: RankBackground}
	s.log.pending.set(record.Slot, &pendingRecord{Record: record})
	require.Zero(t, n.machine.TakeBacklogCredit(s.id, 1000))
	s.log.pending.delete(record.Slot)
	require.Equal(t, 1000, n.machine.TakeBacklogCredit(s.id, 1000))
}

func TestBacklogReachesEachFollowerAtTheRateThatItReports(t *testing.T) {
	s := startQuietStream(t)
	for _, name := range []string{"b", "c"} {
		s.findNode(name).state = NodeState{DiskBehind: true}
	}
	s.editLinks("a", func(link *simulatedLink) { link.cappedUntil = s.now + 3*time.Minute })
	s.advance(3 * time.Minute)
	counts := map[string]int{}
	s.onSend = func(_, to string, message *Message) {
		if message.kind == typeAccept && message.Priority == PriorityBackground {
			counts[to]++
		}
	}
	const duration = 6 * time.Second
	s.advance(duration)
	require.Len(t, counts, 2)
	for name, count := range counts {
		require.Less(t, float64(count), 1.1*minTransferShare*minTransferRate*duration.Seconds(), name)
	}
}

func TestStreamingResumesOnlyAfterTheBacklog(t *testing.T) {
	n := newLoadedNode()
	n.run(3*time.Second, 1, false)
	require.Zero(t, n.machine.GetStreamingShare())
	n.run(time.Second, 0.5, true)
	n.run(2*streamingRecoveryTime, 0.5, true)
	require.Less(t, n.machine.GetStreamingShare(), 0.3, "the backlog has the CPU time that chunks would need")
	n.run(2*streamingRecoveryTime, 0.5, false)
	require.EqualValues(t, 1, n.machine.GetStreamingShare())
}

func TestBackgroundWorkStopsWhileANearlyFullNodeIsLate(t *testing.T) {
	for liveUtilization, isStopped := range map[float64]bool{0.2: false, 0.8: true} {
		n := newLoadedNode()
		n.run(5*time.Second, liveUtilization, true)
		n.state.Lag = 2 * BusyLag
		n.run(timerInterval, liveUtilization, true)
		require.Equal(t, isStopped, n.machine.GetTransferRate() < 10, liveUtilization)
	}
}

func TestNodeThatShedsVideoStreamsNothing(t *testing.T) {
	n := newLoadedNode()
	n.run(5*time.Second, 0.3, false)
	for n.state.Lag = 2 * overloadLag; !n.machine.isShedding(); {
		n.run(timerInterval, 0.3, false)
	}
	require.Zero(t, n.machine.GetStreamingShare())
}

func TestNodeThatWasLateAcceptsNoOriginUntilItsLoadHasSettled(t *testing.T) {
	n := newLoadedNode()
	n.run(5*time.Second, 0.2, false)
	n.state.Lag = 2 * BusyLag
	n.run(timerInterval, 0.2, false)
	n.state.Lag = 0
	n.run(time.Second, 0.1, false)
	n.offerAllOrigins(flagOptional)
	require.Empty(t, n.campaigns)
	n.run(saturationMemory, 0.1, false)
	n.offerAllOrigins(flagOptional)
	require.Len(t, n.campaigns, loadedStreamCount)
}
