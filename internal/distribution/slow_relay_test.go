package distribution

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEdgeLeavesARelayWhoseBacklogGrows(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		const channelCount = 20
		var viewers []*viewer
		for number := range channelCount {
			channel := fmt.Sprint("other", number)
			s.startHost(channel)
			viewers = append(viewers, s.startViewer("d-edge-0", channel, Demand{}))
		}
		// Congestion on every route, which ends before the backlog begins, must not keep the edge there.
		for _, region := range []string{"a", "b", "c", "d"} {
			s.hubs[TierEdge]["d-edge-0"].detours.observeCongestion(region, time.Now())
		}
		time.Sleep(calmDuration)
		// The relays process their input at half of its rate, and their heartbeats are prompt.
		for backlog := time.Duration(0); backlog < 3*time.Second; backlog += TickInterval {
			for _, replica := range replicaNames {
				for _, relay := range []string{"d-0", "d-1"} {
					s.updateLink(replica, relay, func(link *simulatedLink) { link.delay = regionDelay + backlog })
				}
			}
			time.Sleep(TickInterval)
			for number, v := range viewers {
				v.mutex.Lock()
				age := time.Since(v.entries[len(v.entries)-1].CaptureTime)
				v.mutex.Unlock()
				require.Less(t, age, 1500*time.Millisecond, "channel %d at a backlog of %s", number, backlog)
			}
		}
		s.setIsolated(true, "d-0", "d-1")
		time.Sleep(5 * time.Second) // The delayed messages must arrive before the simulation ends.
	})
}

func TestRelayStopsFeedingAnEdgeThatItCannotHear(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		s.startHost(testChannel)
		s.startViewer("b-edge-0", testChannel, topDemand)
		time.Sleep(3 * time.Second)
		relay := s.hubs[TierRelay][s.getPrimary(TierEdge, "b-edge-0")]
		s.setIsolated(true, "b-edge-0")
		time.Sleep(silentSubscriberTimeout + 2*TickInterval)
		require.Empty(t, relay.listStreams())
	})
}

func TestEdgeLeavesARelayWhoseLinkQueuesEntries(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("d-edge-0", testChannel, Demand{})
		time.Sleep(5 * time.Second)
		for _, relay := range []string{"d-0", "d-1"} {
			s.updateLink(relay, "d-edge-0", func(link *simulatedLink) { link.queueDelay = 300 * time.Millisecond })
			for _, replica := range replicaNames {
				s.updateLink(replica, relay, func(link *simulatedLink) { link.delay = 3 * time.Second })
			}
		}
		time.Sleep(8 * time.Second)
		v.mutex.Lock()
		require.Less(t, v.maxPause, edgeStallTimeout+partDuration)
		require.GreaterOrEqual(t, v.entries[len(v.entries)-1].Index+1, h.newest.Load())
		v.mutex.Unlock()
		s.setIsolated(true, "d-0", "d-1")
		time.Sleep(5 * time.Second) // The delayed messages must arrive before the simulation ends.
	})
}
