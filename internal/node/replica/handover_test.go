package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

// dropVideoFrom makes every replica ignore the video parts that sender proposes, as a link that is capped to audio does.
func (f *fixture) dropVideoFrom(sender string) {
	const maxEntrySize = 1000
	for _, service := range f.services {
		service.env.Transport.Handle(messageKind, func(from string, header, payload []byte) {
			if from != sender || len(payload) < maxEntrySize {
				service.handleMessages(from, header, payload)
			}
		})
	}
}

func TestOriginWithLateVideoHandsOverToAReplicaThatTheHostReaches(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin := f.acquire("a")
	origin.SetReachable([]string{"c"})
	f.publish(origin, 3)
	f.dropVideoFrom("a")
	isDone := func() (isDone bool) {
		index := origin.NextIndex()
		origin.Append(buildEntry(origin, index))
		origin.Append(buildVideo(origin, index))
		select {
		case <-origin.Done():
			return true
		default:
			return false
		}
	}
	f.waitUntil(func() bool {
		require.False(t, isDone(), "the origin moved within lateVideoDwell")
		return f.services["a"].getStatus(origin.stream).VideoLateFor > lateVideoDelay+2*handOverRetryInterval
	})
	origin.withLock(func(*Service) { origin.createdAt = time.Now().Add(-lateVideoDwell) })
	f.waitUntil(isDone)

	successor := f.waitForOrigin("b", "c")
	require.Equal(t, "c", successor.service.env.Self.Name)
	require.Greater(t, successor.NextIndex(), media.FirstIndex(1)+3)
	f.publish(successor, 3)
	f.requireSavedPartsReadBack()
}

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

func TestNodeTakesOverOnlyIfItWouldSaveSooner(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin, service := f.acquire("a"), f.services["c"]
	f.publish(origin, 3)
	canSaveSooner := func() bool {
		service.mutex.Lock()
		defer service.unlock()
		return service.canSaveSooner(origin.stream)
	}
	f.waitUntil(canSaveSooner)
	service.mutex.Lock()
	for range 2 * entryDelaySmoothing {
		service.observeEntrySave(2 * lateEntryDelay)
	}
	service.unlock()
	require.False(t, canSaveSooner(), "its own entries are late")
	f.waitUntil(canSaveSooner)
	f.cluster.Stop("b")
	f.waitUntil(func() bool { return !canSaveSooner() })
}

func TestReplacementsOfALostNodeAreSpreadOverTime(t *testing.T) {
	t.Parallel()
	// No spare exists, so every channel stays in need of a replacement.
	f := newFixture(t, nil, "a", "b", "c")
	for number := range 4*streamsPerReplacement - 1 {
		f.createChannel(fmt.Sprint("other", number), []string{"a", "b", "c"})
	}
	f.cluster.Stop("b")
	f.lengthenSilence("a", "b")
	f.waitUntil(func() bool { return f.services["a"].streamCount.Load() == 4*streamsPerReplacement })
	require.Len(t, f.services["a"].planChanges(), 4)
}
