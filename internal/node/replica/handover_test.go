package replica

import (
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
	f.services["c"].TakeOver(testChannel)
	f.publish(f.waitForOrigin("c"), 3)
	<-origin.Done()
	f.requireSavedPartsReadBack()
}
