package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countUrgentEntries returns how often each entry crosses the boundary of name at PriorityEntry, in each direction.
func (s *simulation) countUrgentEntries(name string) (sent, received map[Slot]int) {
	sent, received = map[Slot]int{}, map[Slot]int{}
	s.onSend = func(from, to string, message *Message) {
		if message.Priority == PriorityEntry && from == name {
			sent[message.Records[0].Slot]++
		} else if message.Priority == PriorityEntry && to == name {
			received[message.Records[0].Slot]++
		}
	}
	return sent, received
}

func TestOneCopyOfTheAudioCrossesTheCapOfARegion(t *testing.T) {
	for _, capped := range []string{"a", "b", "c"} {
		s := startQuietStream(t)
		for _, node := range s.nodes {
			node.links[capped].cappedUntil, s.findNode(capped).links[node.name].cappedUntil = time.Hour, time.Hour
		}
		s.advance(simulatedTick)
		sent, received := s.countUrgentEntries(capped)
		// The onset of a cap delays everything for longer than the retry interval.
		s.editLinks(capped, func(link *simulatedLink) { link.heldUntil = s.now + 1200*time.Millisecond })
		epoch := s.getStatus("a").Epoch
		s.advance(20 * time.Second)
		require.InDelta(t, 100, len(sent)+len(received), 2, capped)
		for _, counts := range []map[Slot]int{sent, received} {
			for slot, count := range counts {
				require.Equal(t, 1, count, "%s is capped, and %v crossed", capped, slot)
			}
		}
		for _, name := range s.config.Replicas {
			require.GreaterOrEqual(t, s.findNode(name).lastAnnouncedIndex+2, s.getStatus("a").NextIndex, "%s still gets the audio", name)
			require.Equal(t, epoch, s.getStatus(name).Epoch)
		}
	}
}

func TestRepairSlowsDownOnABusyNodeAndStillEnds(t *testing.T) {
	measureRepair := func(state NodeState) time.Duration {
		s := startQuietStream(t)
		s.advance(4 * time.Minute)
		node, startedAt := s.findNode("c"), s.now
		node.crash(time.Millisecond)
		node.disk, node.state = [2][]Write{}, state
		for s.advance(simulatedTick); !node.isRepaired(); s.advance(simulatedTick) {
			require.Less(t, s.now-startedAt, time.Minute)
		}
		duration := s.now - startedAt
		node.state = NodeState{}
		s.advance(transferRecoveryTime)
		require.InDelta(t, 1, node.machine.GetTransferShare(), 0)
		return duration
	}
	idle := measureRepair(NodeState{})
	require.Greater(t, measureRepair(NodeState{Lag: 2 * BusyLag}), 3*idle)
	require.Greater(t, measureRepair(NodeState{DiskBehind: true}), 3*idle)
}
