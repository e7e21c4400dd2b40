package distribution

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/system/starvation"
)

// setStarvation makes each of names report level, to itself too.
func (s *simulation) setStarvation(level starvation.Level, names ...string) {
	for _, name := range names {
		for _, node := range s.members.Nodes {
			s.updateLink(node.Name, name, func(link *simulatedLink) { link.peerStarvation = level })
		}
	}
}

// countStreamsFedBy returns the number of streams of other nodes whose primary is name.
func (s *simulation) countStreamsFedBy(name string) (count int) {
	for _, tier := range []Tier{TierRelay, TierEdge} {
		for other, hub := range s.hubs[tier] {
			if other != name {
				count += countStreamsFrom(hub, name)
			}
		}
	}
	return count
}

func TestStreamsLeaveAStarvedNodeUntilItHasRecovered(t *testing.T) {
	const edgeCount = 14
	for role, findNode := range map[string]func(*simulation) string{
		"relay": func(*simulation) string { return "b-0" },
		"owner": func(s *simulation) string { owner, _ := s.findOwner("b"); return owner },
		"parent": func(s *simulation) (parent string) {
			owner, _ := s.findOwner("b")
			for _, node := range s.members.InSite(cluster.RoleEdge, "b-edge") {
				if node.Name != owner && s.countStreamsFedBy(node.Name) > 0 {
					parent = node.Name
				}
			}
			return parent
		},
	} {
		simulateCase(t, role, edgeCount, func(s *simulation) {
			h := s.startHost(testChannel)
			var viewers []*viewer
			for number := range edgeCount {
				viewers = append(viewers, s.startViewer(fmt.Sprint("b-edge-", number), testChannel, topDemand))
			}
			time.Sleep(5 * time.Second)
			name := findNode(s)
			require.NotZero(s.t, s.countStreamsFedBy(name))
			s.setStarvation(starvation.Starved, name)
			time.Sleep(2 * time.Second)
			s.setStarvation(starvation.Recovering, name)
			for range 30 {
				require.Zero(s.t, s.countStreamsFedBy(name))
				time.Sleep(time.Second)
			}
			s.setStarvation(starvation.Suspected, name)
			time.Sleep(2 * time.Second)
			require.True(s.t, role == "parent" || s.countStreamsFedBy(name) > 0)
			for _, v := range viewers {
				v.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, steadyPause)
			}
		})
	}
}

func TestStreamStaysOnAStarvedRelayIfTheOthersAreSuspected(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		s.startHost(testChannel)
		s.startViewer("b-edge-0", testChannel, topDemand)
		time.Sleep(3 * time.Second)
		for _, node := range s.members.WithRole(cluster.RoleRegional) {
			s.setStarvation(starvation.Suspected, node.Name)
		}
		s.setStarvation(starvation.Starved, "b-0")
		time.Sleep(5 * time.Second)
		require.Equal(s.t, "b-0", s.getPrimary(TierEdge, "b-edge-0"))
	})
}

// What one node of a site has listed, all of them must be able to serve.
func TestOwnerThatGetsItsChannelBackHasTheWholeWindow(t *testing.T) {
	simulate(t, 2, func(s *simulation) {
		h := s.startHost(testChannel)
		owner, other := s.findOwner("b")
		s.setStarvation(starvation.Starved, owner)
		time.Sleep(time.Second)
		s.startViewer(other, testChannel, topDemand)
		time.Sleep(10 * time.Second)
		require.Empty(s.t, s.hubs[TierEdge][owner].listStreams())
		s.setStarvation(starvation.None, owner)
		for s.getPrimary(TierEdge, other) != owner {
			time.Sleep(TickInterval)
		}
		v := s.startViewer(owner, testChannel, Demand{})
		time.Sleep(TickInterval)
		v.mutex.Lock()
		defer v.mutex.Unlock()
		require.LessOrEqual(s.t, v.entries[0].Index, h.newest.Load()-uint64(5500*time.Millisecond/partDuration))
	})
}
