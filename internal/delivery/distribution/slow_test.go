package distribution

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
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
		time.Sleep(5 * time.Second)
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
	})
}

func TestRelayStopsFeedingAnEdgeThatItCannotHear(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		s.startHost(testChannel)
		s.startViewer("b-edge-0", testChannel, topDemand)
		time.Sleep(3 * time.Second)
		relay := s.hubs[TierRelay][s.getPrimary(TierEdge, "b-edge-0")]
		s.setIsolated(true, "b-edge-0")
		time.Sleep(leaseTimeout + 2*TickInterval)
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
		require.Less(t, v.maxPause, time.Second+partDuration)
		require.GreaterOrEqual(t, v.entries[len(v.entries)-1].Index+1, h.newest.Load())
		v.mutex.Unlock()
	})
}

func TestFollowerWithAStalledDiskStillFeedsItsRelays(t *testing.T) {
	// The relay of region b is the stalled follower itself, and that of region d is fed by it.
	for _, edge := range []string{"b-edge-0", "d-edge-0"} {
		simulateCase(t, edge, 1, func(s *simulation) {
			h := s.startHost(testChannel)
			h.origin.Store(2)
			for _, relay := range []string{"d-0", "d-1"} {
				s.updateLink(replicaNames[2], relay, func(link *simulatedLink) { link.delay = 2 * regionDelay })
			}
			v := s.startViewer(edge, testChannel, topDemand)
			time.Sleep(5 * time.Second)
			relay := s.getPrimary(TierEdge, edge)
			follower := s.getPrimary(TierRelay, relay)
			require.NotEqual(s.t, replicaNames[2], follower)
			h.stalledReplica.Store(&follower)
			stalled := h.newest.Load()
			time.Sleep(time.Second)
			settled := h.newest.Load()
			time.Sleep(8 * time.Second)
			require.Less(s.t, v.getMaxAge(topTrack, stalled), 2*partDuration, "an edge waits no longer for video")
			v.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, 3*partDuration)
			require.Less(s.t, v.getMaxAge(topTrack, settled), partDuration)
			require.Equal(s.t, follower, s.getPrimary(TierRelay, relay))
		})
	}
}

// Virtual machines and their tunnels pause for up to 300 ms, and then catch up at once.
func TestPausesStartNoFetchAndNoProbe(t *testing.T) {
	simulate(t, 2, func(s *simulation) {
		h := s.startHost(testChannel)
		s.startAudioChannels(10, "d-edge-0")
		v := s.startViewer("d-edge-0", testChannel, topDemand)
		time.Sleep(3 * time.Second)
		for round := range 24 {
			paused := []string{"d-edge-0", "d-edge-1", "d-0", "d-1"}[round%4]
			for _, node := range s.members.Nodes {
				s.updateLink(node.Name, paused, func(link *simulatedLink) { link.pausedUntil = time.Now().Add(300 * time.Millisecond) })
			}
			time.Sleep(1030 * time.Millisecond)
		}
		v.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, partDuration+300*time.Millisecond)
		for _, tier := range []Tier{TierRelay, TierEdge} {
			for name, hub := range s.hubs[tier] {
				require.Zero(t, testutil.ToFloat64(hub.metrics.fetches), name)
				require.Zero(t, testutil.CollectAndCount(hub.metrics.probes), name)
			}
		}
	})
}

func TestNodeThatWaitsForTheCPUBlamesNoOtherNode(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		s.startAudioChannels(10, "d-edge-0")
		time.Sleep(3 * time.Second)
		s.updateLink("d-edge-0", "d-edge-0", func(link *simulatedLink) { link.peerLag = 2 * queueThreshold })
		for _, relay := range []string{"d-0", "d-1"} {
			s.updateLink(relay, "d-edge-0", func(link *simulatedLink) { link.delay = time.Second })
		}
		time.Sleep(5 * time.Second)
		require.Zero(t, testutil.CollectAndCount(s.hubs[TierEdge]["d-edge-0"].metrics.probes))
	})
}

// When a regional site falls behind, so do the channels that it originates, on every route.
func TestChannelsThatAreLateEverywhereDoNotHoldBackTheOthers(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		var hosts []*host
		var viewers []*viewer
		for number := range 24 {
			channel := fmt.Sprint("other", number)
			hosts, viewers = append(hosts, s.startHost(channel)), append(viewers, s.startViewer("d-edge-0", channel, Demand{}))
		}
		time.Sleep(3 * time.Second)
		for _, h := range hosts[:18] {
			h.isStalled.Store(true)
		}
		for _, replica := range replicaNames {
			for _, relay := range []string{"d-0", "d-1"} {
				s.updateLink(replica, relay, func(link *simulatedLink) { link.delay = 10 * time.Second })
			}
		}
		time.Sleep(8 * time.Second)
		for _, v := range viewers[18:] {
			v.requireComplete(topTrack, 1, 0, 1800*time.Millisecond)
			require.WithinDuration(t, time.Now(), v.lastEntryAt, steadyPause)
		}
	})
}

func TestEdgeWhoseOwnIngressIsFullStartsNothingAndStopsBeingTheOwner(t *testing.T) {
	simulate(t, 3, func(s *simulation) {
		s.startHost(testChannel)
		owner, _ := s.findOwner("d")
		viewers := map[string]*viewer{}
		for _, node := range s.members.InSite(cluster.RoleEdge, "d-edge") {
			viewers[node.Name] = s.startViewer(node.Name, testChannel, topDemand)
		}
		time.Sleep(5 * time.Second)
		relay := s.getPrimary(TierEdge, owner)
		// The link takes the queue for a longer path, and an idle link gets through sooner than a loaded one.
		setDelay := func(loaded, idle time.Duration) {
			for _, node := range s.members.WithRole(cluster.RoleRegional) {
				s.updateLink(node.Name, owner, func(link *simulatedLink) { link.delay = idle })
			}
			s.updateLink(relay, owner, func(link *simulatedLink) { link.delay = loaded })
		}
		setDelay(1500*time.Millisecond, 400*time.Millisecond)
		time.Sleep(10 * time.Second)
		require.Zero(t, testutil.CollectAndCount(s.hubs[TierEdge][owner].metrics.probes))
		copyCount := 0
		for name, v := range viewers {
			if name != owner {
				require.Less(t, time.Since(v.getSummary().last.CaptureTime), 3*partDuration, name)
				copyCount += countStreamsFrom(s.hubs[TierEdge][name], "d-0", "d-1", "a-0", "b-0")
			}
		}
		require.Equal(t, 1, copyCount, "the other nodes share one copy")

		setDelay(backhaulDelay, backhaulDelay)
		time.Sleep(6 * time.Second)
		for name := range viewers {
			require.True(t, name == owner || s.getPrimary(TierEdge, name) == owner, name)
		}
	})
}

func TestStreamsLeaveARelayThatTheirReturnMakesBusyAgain(t *testing.T) {
	for expected, idleTime := range map[string]time.Duration{"b-1": 5 * time.Second, "b-0": 15 * time.Second} {
		simulateCase(t, expected, 1, func(s *simulation) {
			h := s.startHost(testChannel)
			v := s.startViewer("b-edge-0", testChannel, topDemand)
			runPhase := func(lag, delay, duration time.Duration) string {
				s.updateLink("b-edge-0", "b-0", func(link *simulatedLink) { link.peerLag = lag })
				s.updateLink("b-0", "b-edge-0", func(link *simulatedLink) { link.delay = backhaulDelay + delay })
				time.Sleep(duration)
				return s.getPrimary(TierEdge, "b-edge-0")
			}
			require.Equal(s.t, "b-0", runPhase(0, 0, 3*time.Second))
			require.Equal(s.t, "b-1", runPhase(2*busyLag, 400*time.Millisecond, 3*time.Second))
			require.Equal(s.t, "b-0", runPhase(0, 0, idleTime))
			first := h.newest.Load()
			require.Equal(s.t, expected, runPhase(2*busyLag, 0, time.Second))
			require.Equal(s.t, "b-0", runPhase(0, 0, 5*time.Second))
			v.requireComplete(topTrack, first, h.newest.Load()-1, time.Second)
		})
	}
}

// The relay is slow only while it feeds the stream, so no probe shows that its fault continues.
// It reports no starvation, like a node that fills its stated cores.
func TestStreamStaysTimelyWhileARelayIsSlowOnlyUnderLoad(t *testing.T) {
	knownbug.ExpectFailure(t, "K50", func(t *testing.T) {
		simulate(t, 1, func(s *simulation) {
			h := s.startHost(testChannel)
			v := s.startViewer("b-edge-0", testChannel, topDemand)
			time.Sleep(3 * time.Second)
			runFault := func(duration time.Duration) {
				for range duration / TickInterval {
					var lag, delay time.Duration
					if s.getPrimary(TierEdge, "b-edge-0") == "b-0" {
						lag, delay = 2*busyLag, 400*time.Millisecond
					}
					s.updateLink("b-edge-0", "b-0", func(link *simulatedLink) { link.peerLag = lag })
					s.updateLink("b-0", "b-edge-0", func(link *simulatedLink) { link.delay = backhaulDelay + delay })
					time.Sleep(TickInterval)
				}
			}
			runFault(5 * time.Second)
			first := h.newest.Load()
			runFault(15 * time.Second)
			v.requireComplete(topTrack, first, h.newest.Load()-5, steadyPause)
		})
	})
}
