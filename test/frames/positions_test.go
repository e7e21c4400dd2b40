package frames

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

func TestReleasedPositionBelongsToOneFrame(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) { checkLateFailover(t, rand.New(rand.NewPCG(seed, 5))) })
}

// checkLateFailover loses the origin, whose entries may have stalled before. The election and
// the host are each up to 6 s late, and in a third of the shows the host has a new session.
func checkLateFailover(t *testing.T, random *rand.Rand) {
	runs, options := drawEncoderRuns(random)[:1], drawStreamingOptions(random)
	options.demand, options.changesDemand = map[string]media.TrackSet{"a": allTracks, "b": allTracks, "c": allTracks}, false
	c := newCluster(t, rand.New(rand.NewPCG(random.Uint64(), 0)), options)
	h := &host{cluster: c}
	failedAt, stallDuration := drawDuration(random, 4*time.Second, 5*time.Second), drawOne(random, 0, drawDuration(random, 0, 1500*time.Millisecond))
	electionDelay, hostDelay := drawOne(random, 0, drawDuration(random, 0, 6*time.Second)), drawOne(random, 0, drawDuration(random, 0, 6*time.Second))
	if runs[0].Duration, runs[0].Jump = 16*time.Second, 0; random.IntN(3) == 0 {
		next := runs[0]
		runs[0].Duration, next.Duration, next.Transition = failedAt, 10*time.Second, replaceHost
		runs, h.beforeLoss = append(runs, next), func() {}
	}
	c.logf("entries stall for %s, the election is %s late and the host %s", stallDuration, electionDelay, hostDelay)
	var lost *node
	c.schedule(failedAt-stallDuration, func() {
		lost = c.findOrigin()
		lost.entriesStallUntil = c.startTime.Add(failedAt)
	})
	c.schedule(failedAt, func() {
		for _, n := range c.nodes {
			n.cutFrom, n.cutUntil = time.Now(), time.Now().Add(electionDelay)
		}
		lost.crash(10 * time.Second)
		c.uplink.cutUntil = time.Now().Add(electionDelay + hostDelay)
	})
	h.runShow(t, runs, 10*time.Second)
	h.checkViewers(t)
	h.checkChunks(t)
}
