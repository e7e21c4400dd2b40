package distribution

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
)

// TestMovesAndJoinsLeaveNoGap changes cuts while viewers come, go and change
// their renditions, with video reordered and no fault. Every demanded track must be complete.
func TestMovesAndJoinsLeaveNoGap(t *testing.T) {
	for seed := range *seedCount {
		simulateCase(t, fmt.Sprint("seed ", seed), 3, func(s *simulation) { runChurn(s, rand.New(rand.NewPCG(seed, 1))) })
	}
}

// A part can reach a cold relay before its entries do, and so before the request for its track.
func TestTrackThatIsDemandedDuringAColdStartIsComplete(t *testing.T) {
	for delay := time.Duration(0); delay < 2*partDuration; delay += partDuration / 4 {
		simulateCase(t, delay.String(), 1, func(s *simulation) {
			h := s.startHost(testChannel)
			time.Sleep(8 * time.Second)
			for _, replica := range replicaNames {
				for _, relay := range []string{"d-0", "d-1"} {
					s.updateLink(replica, relay, func(link *simulatedLink) { link.audioDelay = partDuration })
				}
			}
			first := h.newest.Load() - 1
			v := s.startViewer("d-edge-0", testChannel, Demand{})
			time.Sleep(delay)
			v.SetDemand(topDemand)
			time.Sleep(time.Second)
			v.requireComplete(topTrack, first, h.newest.Load()-3, 2*partDuration)
		})
	}
}

// churningViewer has the first index that it needs of each track that it demands, or 0.
type churningViewer struct {
	*viewer
	firstIndexes [media.TrackCount]uint64
	// changedAt is the newest index at the last change of the demand.
	changedAt uint64
}

func runChurn(s *simulation, random *rand.Rand) {
	h := s.startHost(testChannel)
	h.origin.Store(random.Int32N(3))
	s.setFaults(0, 0, time.Duration(random.IntN(100))*time.Millisecond)
	time.Sleep(8 * time.Second)
	nodes := []string{"b-edge-0", "b-edge-1", "d-edge-0", "d-edge-1"}[random.IntN(3):]
	viewers := make([]churningViewer, len(nodes))
	for range 150 {
		time.Sleep(time.Duration(random.IntN(400_000)) * time.Microsecond)
		position, newest := random.IntN(len(nodes)), h.newest.Load()
		v := &viewers[position]
		for track, first := range v.firstIndexes {
			if first != 0 && v.changedAt+5 < newest {
				require.Empty(s.t, v.listMissing(media.Track(track), first, newest-3), "%s on %s at %d", media.Track(track), nodes[position], newest)
				require.Equal(s.t, allTracks, v.Available())
				require.Zero(s.t, v.getSummary().gapCount)
			}
		}
		switch choice := random.IntN(6); {
		case choice == 0:
			s.setAssignment(plan.Assignment{Cut: plan.Cut(random.IntN(plan.CutCount))}, true)
		case v.viewer == nil:
			v.viewer = s.startViewer(nodes[position], testChannel, Demand{})
		case choice == 1:
			v.Close()
			*v = churningViewer{}
		default:
			v.toggleTrack(topTrack+media.Track(random.IntN(3)), newest, choice == 2)
		}
	}
}

func (v *churningViewer) toggleTrack(track media.Track, newest uint64, shouldBackfill bool) {
	if v.firstIndexes[track] == 0 {
		v.firstIndexes[track] = newest - 3
	} else {
		v.firstIndexes[track] = 0
	}
	v.changedAt = newest
	var demand Demand
	for track, first := range v.firstIndexes {
		if first != 0 {
			demand.Tracks = demand.Tracks.With(media.Track(track))
		}
	}
	if v.SetDemand(demand); shouldBackfill && demand.Tracks.Contains(track) {
		v.firstIndexes[track] = newest - 15
		v.Backfill(track, newest-15)
	}
}
