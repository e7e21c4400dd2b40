package distribution

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
)

var seedCount = flag.Uint64("seeds", 1, "number of schedules that TestRandomFaults runs")

// TestRandomFaults mixes partitions, caps, delays, lost messages, moves and
// changes of demand. The viewers check bytes and order throughout, and must get
// everything again once the faults have ended.
func TestRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulateForms(t, 3, []form{formParts, formImmediate, formSaved}, func(s *simulation) { runRandomFaults(s, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func runRandomFaults(s *simulation, random *rand.Rand) {
	h := s.startHost(testChannel)
	var viewers []*viewer
	for _, node := range []string{"b-edge-0", "b-edge-1", "b-edge-2", "d-edge-0", "d-edge-1", "d-edge-2"} {
		viewers = append(viewers, s.startViewer(node, testChannel, topDemand))
	}
	nodes := append(s.members.WithRole(cluster.RoleRegional)[:8:8], s.members.InSite(cluster.RoleEdge, "d-edge")...)
	nodes = append(nodes, nodes[8:]...) // Half of the faults are inside the site.
	pickNode := func() string { return nodes[random.IntN(len(nodes))].Name }
	pickDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	const maxFaultDuration = 9 * time.Second
	for range 30 {
		time.Sleep(pickDuration(time.Second))
		first, second, undo := pickNode(), pickNode(), func() {}
		switch random.IntN(8) {
		case 0:
			s.setIsolated(true, first)
			undo = func() { s.setIsolated(false, first) }
		case 1:
			if first != second {
				s.setCut(true, first, second)
				undo = func() { s.setCut(false, first, second) }
			}
		case 2:
			setCap := func(bitsPerSecond int64) {
				for _, node := range s.members.Nodes {
					s.updateLink(node.Name, second, func(link *simulatedLink) { link.videoBitsPerSecond = bitsPerSecond })
				}
			}
			setCap(random.Int64N(1_000_000))
			undo = func() { setCap(0) }
		case 3:
			s.setFaults(0.1*random.Float64(), 0.05, pickDuration(300*time.Millisecond))
			undo = func() { s.setFaults(0, 0, 0) }
		case 4:
			s.setAssignment(plan.Assignment{Cut: plan.Cut(random.IntN(plan.CutCount)), RenditionCap: uint8(random.IntN(3))}, true)
		case 5:
			h.origin.Store(random.Int32N(3))
			h.generation.Add(uint32(random.IntN(4) / 3))
		default:
			v, tracks := viewers[random.IntN(len(viewers))], allTracks&newTrackSet(topTrack+media.Track(random.IntN(4)), topTrack+media.Track(random.IntN(4)))
			v.SetDemand(Demand{Tracks: tracks, Playlists: tracks})
			v.Backfill(middleTrack, h.newest.Load()-min(h.newest.Load(), random.Uint64N(25)))
		}
		time.AfterFunc(pickDuration(maxFaultDuration), undo)
	}
	time.Sleep(maxFaultDuration)
	s.setAssignment(plan.Assignment{Cut: plan.Cut(random.IntN(plan.CutCount))}, true)
	for _, v := range viewers {
		v.SetDemand(Demand{Tracks: allTracks})
	}
	time.Sleep(3 * time.Second)
	first := h.newest.Load()
	time.Sleep(5 * time.Second)
	for position, v := range viewers {
		require.Equal(s.t, allTracks, v.Available(), "viewer %d", position)
		for track := range allTracks.All() {
			require.Empty(s.t, v.listMissing(track, first, h.newest.Load()-1), "viewer %d, %s", position, track)
			require.LessOrEqual(s.t, v.getMaxAge(track, first), directDelay+2*regionDelay, "viewer %d, %s", position, track)
			if s.form != formParts {
				// After a return to a shorter route, a part can be sooner than its last chunks would have been.
				require.LessOrEqual(s.t, v.getMaxFrameAge(track, first, h.newest.Load()-1), chunkInterval+directDelay+2*regionDelay, "viewer %d, %s", position, track)
			}
		}
	}
	for name, hub := range s.hubs[TierEdge] {
		require.Zero(s.t, hub.warmUpCount.Load(), name)
		require.Zero(s.t, testutil.ToFloat64(hub.metrics.invalid), name)
	}
}
