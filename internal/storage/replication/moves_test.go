package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOriginLeavesASlowNodeForOneThatKeepsUp(t *testing.T) {
	for _, state := range []NodeState{{Lag: 2 * overloadLag}, {EntryLag: 2 * slowDiskLag}, {VideoLag: 2 * videoSaveBudget}} {
		s := startQuietStream(t)
		s.findNode("a").state, s.findNode("b").state = state, NodeState{Lag: overloadLag}
		s.advance(overloadSmoothing / 2)
		require.Equal(t, "a", s.findOrigin().name, "a short delay moves nothing")
		s.advance(time.Second)
		require.Equal(t, "c", s.findOrigin().name)
	}
}

func TestOriginStaysWhenEveryNodeIsSlow(t *testing.T) {
	for _, state := range []NodeState{{Lag: 2 * overloadLag}, {EntryLag: 2 * slowDiskLag}} {
		s := startQuietStream(t)
		epoch := s.getStatus("a").Epoch
		for _, node := range s.nodes {
			node.state = state
		}
		s.advance(10 * time.Second)
		require.False(t, s.findNode("c").machine.TakeOver(simulatedStream))
		require.Equal(t, epoch, s.getStatus("a").Epoch)
	}
}

// handOverCounter implements Effects for a node whose peers never answer.
type handOverCounter struct {
	Effects
	streams map[StreamID]bool
}

func (c *handOverCounter) Send(_ string, message Message) {
	if message.kind == typeHandOver {
		c.streams[message.Stream] = true
	}
}
func (*handOverCounter) OnStatusChange(StreamID) {}

func TestOriginsLeaveAnOverloadedNodeAtABoundedRate(t *testing.T) {
	counter := &handOverCounter{streams: map[StreamID]bool{}}
	machine := NewMachine("a", 1, counter)
	for generation := range uint32(1000) {
		id := StreamID{Generation: generation}
		machine.Configure(id, Config{Replicas: []string{"a", "b", "c"}}, true)
		machine.streams[id].origin = &originState{active: true}
	}
	machine.SetNode(NodeState{Lag: time.Second})
	for now := time.Duration(0); now <= 2*time.Second; now += simulatedTick {
		machine.Tick(now)
	}
	require.Greater(t, len(counter.streams), urgentMoveRate/2)
	require.Less(t, len(counter.streams), 3*urgentMoveRate)
}

func TestOriginWithLateVideoHandsOverToAReplicaThatTheHostReaches(t *testing.T) {
	s := startQuietStream(t)
	s.findNode("a").machine.SetReachable(simulatedStream, []string{"c"}, "")
	s.editLinks("a", func(link *simulatedLink) { link.cappedUntil = time.Hour })
	s.advance(optionalDwell - 3*time.Second)
	require.Equal(t, "a", s.findOrigin().name)
	s.advance(3 * time.Second)
	require.Equal(t, "c", s.findOrigin().name)
}

func TestShowReturnsHomeOnceTheWayThereHasBeenHealthy(t *testing.T) {
	s := startQuietStream(t)
	s.findNode("a").machine.HandOver(simulatedStream, "b")
	s.advance(time.Second)
	s.findNode("b").machine.SetReachable(simulatedStream, []string{"c", "a"}, "a")
	s.findNode("b").links["a"].cappedUntil = s.now + 10*time.Second
	s.advance(returnDwell + 9*time.Second)
	require.Equal(t, "b", s.findOrigin().name)
	s.advance(3 * time.Second)
	require.Equal(t, "a", s.findOrigin().name)
}

func TestNodeTakesOverOnlyIfItWouldSaveSooner(t *testing.T) {
	for name, impair := range map[string]func(*simulation){
		"its own entries are late":    func(s *simulation) { s.findNode("c").machine.entriesLateUntil = s.now + time.Second },
		"it is overloaded":            func(s *simulation) { s.findNode("c").state.Lag = time.Second },
		"the third replica is slow":   func(s *simulation) { s.findNode("b").state.Lag = time.Second },
		"the third replica is silent": func(s *simulation) { s.findNode("b").pausedUntil = time.Hour },
	} {
		s := startQuietStream(t)
		impair(s)
		s.advance(500 * time.Millisecond)
		require.False(t, s.findNode("c").machine.TakeOver(simulatedStream), name)
	}
}

func TestLeavingOriginPrefersAReplicaThatTheHostReaches(t *testing.T) {
	s := startQuietStream(t)
	s.findNode("a").machine.SetReachable(simulatedStream, []string{"c"}, "")
	s.findNode("a").isDraining = true
	s.advance(600 * time.Millisecond)
	require.Equal(t, "c", s.findOrigin().name)
}

func TestFollowerTakesOverFromAnOriginThatIsTooSlowToHandOver(t *testing.T) {
	for expected, lag := range map[string]time.Duration{"b": 0, "c": overloadLag * 3 / 4} {
		s := startQuietStream(t)
		s.advance(overloadDwell)
		s.findNode("a").state.Lag, s.findNode("b").state.Lag = time.Second, lag
		s.findNode("a").machine.urgentMoves.SetBurst(0)
		s.advance(overloadTakeOverDelay - 2*simulatedTick)
		require.Equal(t, "a", s.findOrigin().name)
		s.advance(500 * time.Millisecond)
		require.Equal(t, expected, s.findOrigin().name)
	}
}

func TestOnlyADeepQueueToTheOriginCounts(t *testing.T) {
	machine := startQuietStream(t).findNode("c").machine
	for queueDelay, expected := range map[time.Duration]bool{300 * time.Millisecond: false, time.Second: true} {
		machine.SetPeer("a", PeerState{RoundTrip: simulatedRoundTrip + queueDelay, MinRoundTrip: simulatedRoundTrip})
		require.Equal(t, expected, machine.IsOriginQueued(simulatedStream))
	}
}

func TestOriginsLeaveANodeThatStaysBusyAfterItHasDelayedViewers(t *testing.T) {
	const busyLag = 3 * BusyLag / 2
	for name, test := range map[string]struct {
		initialLag, initialTickInterval, peerLag time.Duration
		expectedCount                            int
	}{
		"after an overload":    {2 * overloadLag, simulatedTick, 0, 1},
		"after slow ticks":     {250 * time.Millisecond, 250 * time.Millisecond, 0, 1},
		"only busy":            {busyLag, simulatedTick, 0, 0},
		"its peers are busy":   {250 * time.Millisecond, 250 * time.Millisecond, busyLag, 0},
		"after a single pause": {busyLag, time.Second, 0, 0},
	} {
		counter := &handOverCounter{streams: map[StreamID]bool{}}
		machine := NewMachine("a", 1, counter)
		machine.Configure(simulatedStream, Config{Replicas: []string{"a", "b", "c"}}, true)
		now := time.Duration(0)
		runSecond := func(lag, tickInterval time.Duration) {
			machine.SetNode(NodeState{Lag: lag})
			for range time.Second / tickInterval {
				machine.SetPeer("b", PeerState{Lag: test.peerLag})
				machine.SetPeer("c", PeerState{Lag: test.peerLag})
				now += tickInterval
				machine.Tick(now)
			}
		}
		runSecond(test.initialLag, test.initialTickInterval)
		runSecond(busyLag, simulatedTick)
		machine.streams[simulatedStream].origin = &originState{active: true, progressAt: now, connectedAt: now}
		runSecond(busyLag, simulatedTick)
		assert.Len(t, counter.streams, test.expectedCount, name)
	}
}
