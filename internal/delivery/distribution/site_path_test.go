package distribution

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/system/starvation"
)

// blockMedia makes the link between two nodes drop every item, while both ends still hear each other with roundTrip.
func (s *simulation) blockMedia(name, other string, roundTrip time.Duration) {
	for _, pair := range [][2]string{{name, other}, {other, name}} {
		s.updateLink(pair[0], pair[1], func(link *simulatedLink) {
			link.queueDelay, link.intercept = roundTrip/2, func(transport.Message, item) bool { return true }
		})
	}
}

func (v *viewer) requireEntryAfter(index uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	require.NotEmpty(v.t, v.entries)
	require.Greater(v.t, v.entries[len(v.entries)-1].Index, index)
}

// A long queue makes a link withhold audio. Behind a shorter one, heavy loss has the same effect.
func TestNoStreamStaysOnASiteLinkThatCarriesNoMedia(t *testing.T) {
	const edgeCount = 6
	for seed := range max(*seedCount, 8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulateForms(t, edgeCount, []form{formParts}, func(s *simulation) {
				random := rand.New(rand.NewPCG(seed, 0))
				h, edges := s.startHost(testChannel), s.members.InSite(cluster.RoleEdge, "b-edge")
				var viewers []*viewer
				lateJoinIndex := random.IntN(edgeCount)
				for index, edge := range edges {
					if index != lateJoinIndex {
						viewers = append(viewers, s.startViewer(edge.Name, testChannel, topDemand))
					}
				}
				time.Sleep(3 * time.Second)
				for range 1 + random.IntN(2) {
					name, share := edges[random.IntN(edgeCount)].Name, 0.5+random.Float64()
					roundTrip := 150*time.Millisecond + time.Duration(random.Int64N(int64(2*time.Second)))
					s.setStarvation(starvation.Level(random.IntN(int(starvation.Starved)+1)), name)
					for _, other := range edges {
						if other.Name != name && random.Float64() < share {
							s.blockMedia(name, other.Name, roundTrip)
						}
					}
				}
				viewers = append(viewers, s.startViewer(edges[lateJoinIndex].Name, testChannel, topDemand))
				time.Sleep(10 * time.Second)
				for _, v := range viewers {
					v.requireEntryAfter(h.newest.Load() - uint64(time.Second/partDuration))
				}
			})
		})
	}
}

// The node then starts no probe, as in a run where its tunnel was saturated.
func TestStreamsLeaveASlowSitePathWhileEveryOtherPathHasAQueue(t *testing.T) {
	const edgeCount = 5
	for number := range edgeCount {
		name := fmt.Sprint("b-edge-", number)
		simulateCase(t, name, edgeCount, func(s *simulation) {
			h, v := s.startHost(testChannel), s.startViewer(name, testChannel, topDemand)
			time.Sleep(3 * time.Second)
			for _, other := range s.members.Nodes {
				if other.Site == "b-edge" && other.Name != name {
					s.blockMedia(name, other.Name, 2*time.Second)
				} else if other.Name != name {
					s.updateLink(name, other.Name, func(link *simulatedLink) { link.queueDelay = 2 * queueThreshold })
				}
			}
			time.Sleep(2 * time.Second)
			v.requireEntryAfter(h.newest.Load() - uint64(time.Second/partDuration))
		})
	}
}
