package distribution

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/system/starvation"
)

// Levels and delays remain at the end, since a machine can stay starved for minutes.
func TestNoStreamStopsWhileNodesStayStarved(t *testing.T) {
	const edgeCount = 6
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulateForms(t, edgeCount, []form{formParts}, func(s *simulation) {
				random := rand.New(rand.NewPCG(seed, 0))
				h, edges := s.startHost(testChannel), s.members.InSite(cluster.RoleEdge, "b-edge")
				pickEdge := func() string { return edges[random.IntN(len(edges))].Name }
				viewers := map[string]*viewer{}
				for range 30 {
					time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
					switch name := pickEdge(); random.IntN(6) {
					case 0, 1:
						s.setStarvation(starvation.Level(random.IntN(int(starvation.Starved)+1)), name)
					case 2:
						delay, isPause := time.Duration(random.Int64N(int64(3*time.Second))), random.IntN(2) == 0
						for _, other := range s.members.Nodes {
							for _, pair := range [][2]string{{name, other.Name}, {other.Name, name}} {
								s.updateLink(pair[0], pair[1], func(link *simulatedLink) {
									if isPause {
										link.pausedUntil = time.Now().Add(delay)
									} else if other.Name != name {
										link.audioDelay, link.queueDelay = delay/4, delay/4
									}
								})
							}
						}
					case 3:
						s.setIsolated(true, fmt.Sprint("b-", random.IntN(2)))
					default:
						if viewers[name] == nil {
							viewers[name] = s.startViewer(name, testChannel, topDemand)
						}
					}
				}
				time.Sleep(20 * time.Second)
				for name, v := range viewers {
					v.mutex.Lock()
					entries := v.entries
					v.mutex.Unlock()
					require.NotEmpty(s.t, entries, name)
					require.Greater(s.t, entries[len(entries)-1].Index, h.newest.Load()-uint64(5*time.Second/partDuration), name)
				}
			})
		})
	}
}
