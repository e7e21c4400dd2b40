package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// idleNode is the machine of node a, whose streams have no show. It counts its messages.
type idleNode struct {
	Effects
	machine       *Machine
	messageCounts map[MessageType]int
}

func newIdleNode(streamCount int) *idleNode {
	n := &idleNode{messageCounts: map[MessageType]int{}}
	n.machine = NewMachine("a", 1, n)
	for number := range streamCount {
		n.machine.Configure(StreamID{Channel: fmt.Sprint("ch", number)}, Config{Replicas: []string{"a", "b", "c"}}, true)
	}
	return n
}

func (n *idleNode) Send(_ string, message Message) { n.messageCounts[message.kind]++ }
func (*idleNode) OnStatusChange(StreamID)          {}

// run ticks for duration, and ends each repair round as if its source had the same slots.
func (n *idleNode) run(duration time.Duration) {
	for range duration / timerInterval {
		syncCount := n.messageCounts[typeSync]
		if n.machine.Tick(n.machine.now + timerInterval); n.messageCounts[typeSync] == syncCount {
			continue
		}
		for _, s := range n.machine.order {
			if round := s.repair.round; round != nil {
				n.machine.Receive(round.source.name, Message{Stream: s.id, kind: typeInventory, nonce: round.nonce})
			}
		}
	}
}

func TestIdleStreamSleepsButKeepsItsTimers(t *testing.T) {
	n := newIdleNode(1)
	s := n.machine.order[0]
	n.run(5 * time.Second)
	require.Greater(t, s.sleepsUntil, n.machine.now)

	syncCount := n.messageCounts[typeSync]
	n.run(s.repair.dueAt - n.machine.now + 3*timerInterval)
	require.Equal(t, syncCount+2, n.messageCounts[typeSync], "a repair pass with both peers starts on time")

	n.run(timerInterval)
	require.Greater(t, s.sleepsUntil, n.machine.now+idleTimerInterval/2)
	n.machine.RequestOrigin(s.id)
	prepareCount := n.messageCounts[typePrepare]
	n.run(prepareRetryInterval + timerInterval)
	require.Greater(t, n.messageCounts[typePrepare], prepareCount, "a campaign is repeated on time")
}

// BenchmarkIdleTick measures one second of ticks for each stream.
func BenchmarkIdleTick(b *testing.B) {
	const streamCount = 20_000
	n := newIdleNode(streamCount)
	n.run(5 * time.Second)
	for _, s := range n.machine.order {
		s.repair.dueAt = 1 << 62
	}
	for b.Loop() {
		n.run(time.Second)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/streamCount, "ns/stream-s")
}
