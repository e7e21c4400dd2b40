package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

// SendRange implements RangeSender.
func (n *simulatedNode) SendRange(to string, answer RangeAnswer) {
	var stored []Record
	for _, slot := range answer.Slots {
		stored = append(stored, n.read(slot))
	}
	n.Send(to, answer.Complete(slices.DeleteFunc(stored, func(record Record) bool { return record.Size == 0 || n.happens(n.omissionRate) })))
}

// loseDiskOfC records history for duration, and restarts c on an empty disk.
func loseDiskOfC(t *testing.T, duration time.Duration) (*simulation, *simulatedNode) {
	s := startQuietStream(t)
	s.advance(duration)
	node := s.findNode("c")
	node.crash(time.Millisecond)
	node.disk = [2][]Write{}
	return s, node
}

func (s *simulation) waitForRepair(t *testing.T, node *simulatedNode, timeout time.Duration) {
	deadline := s.now + timeout
	for s.advance(simulatedTick); !node.isRepaired(); s.advance(simulatedTick) {
		require.Less(t, s.now, deadline, "%s is not repaired after %s", node.name, timeout)
	}
}

// requireCopies requires that the disk of node has each slot that was saved before endIndex.
func (s *simulation) requireCopies(t *testing.T, node *simulatedNode, endIndex uint64) {
	for slot := range s.confirmed {
		require.True(t, slot.Index >= endIndex || node.hasSavedCopy(slot), "%s lacks %v", node.name, slot)
	}
}

func TestRepairCopiesRangesFromBothPeersAndEachSlotOnce(t *testing.T) {
	s, node := loseDiskOfC(t, 5*time.Minute)
	endIndex, suppliedCounts, copyCounts, singleCount := s.getStatus("a").NextIndex-LiveWindow, map[string]int{}, map[Slot]int{}, 0
	s.onSend = func(from, _ string, message *Message) {
		for position := 0; message.kind == typeRange && position < len(message.Records); position++ {
			suppliedCounts[from]++
			copyCounts[message.Records[position].Slot]++
		}
		if message.kind == typeCopy {
			singleCount++
		}
	}
	s.waitForRepair(t, node, 5*time.Second)
	s.requireCopies(t, node, endIndex)
	require.Greater(t, min(suppliedCounts["a"], suppliedCounts["b"]), len(copyCounts)/5)
	require.Equal(t, len(copyCounts), suppliedCounts["a"]+suppliedCounts["b"])
	require.Less(t, singleCount, 10)
}

func TestRepairWorksWithPeersThatServeNoRanges(t *testing.T) {
	for _, oldNames := range [][]string{{"a"}, {"b"}, {"a", "b"}, {"c"}} {
		s, node := loseDiskOfC(t, time.Minute)
		endIndex := s.getStatus("a").NextIndex - LiveWindow
		s.advance(2 * time.Millisecond)
		for _, name := range oldNames {
			s.findNode(name).machine.SetRangeSender(nil)
		}
		s.waitForRepair(t, node, 4*time.Second)
		s.requireCopies(t, node, endIndex)
	}
}

// rangeDropper loses every range that has records, after the first count.
type rangeDropper struct {
	*simulatedNode
	count int
}

func (d *rangeDropper) SendRange(to string, answer RangeAnswer) {
	if d.count--; d.count >= 0 || len(answer.Slots) == 0 {
		d.simulatedNode.SendRange(to, answer)
	}
}

func TestRepairEndsIfOnePeerStopsSendingRanges(t *testing.T) {
	for _, name := range []string{"a", "b"} {
		s, node := loseDiskOfC(t, time.Minute)
		endIndex := s.getStatus("a").NextIndex - LiveWindow
		s.findNode(name).machine.SetRangeSender(&rangeDropper{s.findNode(name), 3})
		s.waitForRepair(t, node, 3*transferTimeout)
		s.requireCopies(t, node, endIndex)
	}
}

func TestRepairIsNotFinishedWhileItsRangesAreUnflushed(t *testing.T) {
	s, node := loseDiskOfC(t, time.Second)
	s.onSend = func(_, _ string, message *Message) {
		if message.kind == typeFetchRange && node.slowUntil == 0 {
			node.slowUntil = s.now + 3*time.Second
		}
	}
	s.advance(2 * time.Second)
	require.NotZero(t, node.slowUntil)
	require.False(t, node.isRepaired())
	s.waitForRepair(t, node, 3*time.Second)
}

// runRepair lets the node copy as fast as it may for duration, and returns its last repair rate. getState has the effect of a rate.
func (n *loadedNode) runRepair(duration time.Duration, getState func(rate float64) (state NodeState, utilization float64)) float64 {
	m := n.machine
	for range duration / timerInterval {
		state, utilization := getState(m.GetRepairRate())
		state.Cores, state.CPUTime = 1, n.state.CPUTime+time.Duration(utilization*float64(timerInterval))
		n.state, m.cpu.liveCount = state, loadedPartRate*timerInterval.Seconds()
		m.OnRangeRead(int(m.GetRepairRate() * timerInterval.Seconds()))
		m.SetNode(state)
		m.Tick(m.now + timerInterval)
	}
	return m.GetRepairRate()
}

func TestRepairRateSettlesAtTheLimitOfEachResource(t *testing.T) {
	const limit = 300e6
	// A resource delays live media in proportion to the load above half of its limit.
	getDelay := func(rate float64, budget time.Duration) time.Duration {
		return time.Duration(max(2*rate/limit-1, 0) * float64(budget))
	}
	for name, getState := range map[string]func(rate float64) (NodeState, float64){
		"CPU time":   func(rate float64) (NodeState, float64) { return NodeState{}, 0.2 + 0.5*rate/limit },
		"event loop": func(rate float64) (NodeState, float64) { return NodeState{Lag: getDelay(rate, lagBudget)}, 0.2 },
		"disk":       func(rate float64) (NodeState, float64) { return NodeState{EntryLag: getDelay(rate, flushBudget)}, 0.2 },
		"disk with slow flushes": func(rate float64) (NodeState, float64) {
			return NodeState{VideoLag: 100*time.Millisecond + getDelay(rate, flushBudget)}, 0.2
		},
	} {
		n := newLoadedNode()
		n.runRepair(2*time.Second, func(float64) (NodeState, float64) { return getState(0) })
		assert.InEpsilon(t, limit, n.runRepair(8*time.Second, getState), 0.15, name)
		assert.InEpsilon(t, limit, n.runRepair(5*time.Minute, getState), 0.15, "%s, after minutes", name)
	}
}

func TestRepairYieldsWithinASecondAndNeverStops(t *testing.T) {
	for name, state := range map[string]NodeState{"event loop": {Lag: 2 * BusyLag}, "disk": {DiskBehind: true}} {
		n := newLoadedNode()
		fullRate := n.runRepair(5*time.Second, func(rate float64) (NodeState, float64) { return NodeState{}, 0.2 + rate/1e9 })
		getState := func(float64) (NodeState, float64) { return state, 0.2 }
		assert.Less(t, n.runRepair(time.Second, getState), fullRate/100, name)
		assert.GreaterOrEqual(t, n.runRepair(time.Minute, getState), float64(minDiskRate), name)
	}
}

func TestRangeSurvivesItsEncoding(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		answer := RangeAnswer{Stream: simulatedStream, nonce: rapid.Uint64().Draw(t, "nonce"), version: rapid.Uint64().Draw(t, "version")}
		stored := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Record {
			slot := Slot{media.FirstIndex(1) + uint64(rapid.Uint32().Draw(t, "index")), media.Track(rapid.IntRange(0, media.TrackCount-1).Draw(t, "track"))}
			record := NewRecord(slot, rapid.SliceOfN(rapid.Byte(), 1, 200).Draw(t, "payload"), rapid.Int64().Draw(t, "time"))
			record.Epoch, record.Term, record.PreviousTerm = rapid.Uint64().Draw(t, "epoch"), rapid.Uint64().Draw(t, "term"), rapid.Uint64().Draw(t, "previous term")
			return record
		}), 0, 5).Draw(t, "records")
		encoded := answer.Encode(stored, time.Time{})
		var decoded []Message
		require.NoError(t, Decode(encoded.Header, encoded.Payload, func(message Message) { decoded = append(decoded, message) }))
		expected := answer.Complete(append([]Record(nil), stored...))
		expected.Priority = 0
		require.Equal(t, []Message{expected}, decoded)
	})
}

func TestRepairEndsWhileItsSlotsExpire(t *testing.T) {
	for _, names := range [][]string{{"c"}, {"a", "b"}, {"a", "b", "c"}} {
		s, node := loseDiskOfC(t, 5*time.Minute)
		cutoff, endIndex := (1000*time.Hour + 4*time.Minute).Milliseconds(), s.getStatus("a").NextIndex-LiveWindow
		firstIndex, _ := s.findNode("a").machine.FindRange(simulatedStream, cutoff)
		for len(node.disk[1]) == 0 {
			s.advance(simulatedTick)
		}
		require.False(t, node.isRepaired())
		for _, name := range names {
			s.findNode(name).machine.Expire(cutoff)
		}
		s.waitForRepair(t, node, 5*time.Second)
		for slot := range s.confirmed {
			require.True(t, slot.Index < firstIndex || slot.Index >= endIndex || node.hasSavedCopy(slot), "%v", slot)
		}
	}
}
