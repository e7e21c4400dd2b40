package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

func TestTakeOverReplacesALiveOrigin(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin := f.acquire("a")
	f.publish(origin, 3)
	f.waitUntil(func() bool {
		f.services["c"].TakeOver(testChannel)
		return f.services["c"].getStatus(origin.stream).Leading
	})
	f.publish(f.waitForOrigin("c"), 3)
	<-origin.Done()
	f.requireSavedPartsReadBack()
}

func TestReplacementsOfALostNodeAreSpreadOverTime(t *testing.T) {
	t.Parallel()
	// The registry drops every proposed set, so every channel stays in need of a replacement.
	f := newFixture(t, nil, "a", "b", "c", "d")
	f.beforeChange = func(channel *cluster.Channel) { channel.ProposedReplicas = nil }
	for number := range 4*streamsPerReplacement - 1 {
		f.createChannel(fmt.Sprint("other", number), []string{"a", "b", "c"})
	}
	f.cluster.Stop("b")
	f.lengthenSilence("a", "b")
	f.waitUntil(func() bool {
		count := len(f.services["a"].planChanges())
		require.LessOrEqual(t, count, 4)
		return count == 4
	})
}

func TestOriginLeavesANodeThatIsShortOfCPU(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	f.publish(f.acquire("a"), 3)
	f.slowNodes.Store("a", true)
	f.slowNodes.Store("b", true)
	f.publish(f.waitForOrigin("c"), 3)
	f.requireSavedPartsReadBack()
}
